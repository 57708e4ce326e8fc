package main

import (
	"slices"
	"syscall"
	"time"
)

// savedDates restarts processes while their clocks are ahead, so that nodes have only what they saved to go by.
func (r *Run) savedDates() {
	check := r.leases()
	for _, ahead := range []time.Duration{time.Hour, year} {
		up := r.down(syscall.SIGKILL, r.controls...)
		r.setClocks(ahead, r.nodes...)
		r.kill(0, r.nodes...)
		time.Sleep(5 * time.Second)
		r.setClocks(ahead, r.routers...)
		up()
		r.setClocks(ahead, r.controls...)
		r.kill(0, r.routers...)
		time.Sleep(17 * time.Second) // the nodes save the date again
		up = r.down(syscall.SIGKILL, r.controls...)
		r.kill(0, r.nodes...)
		time.Sleep(5 * time.Second)
		up()
		r.reboot(r.nodes...)()
		time.Sleep(8 * time.Second)
		r.setClocks(0, r.members()...)
		r.kill(0, r.members()...)
		check("after restarts with clocks ahead by " + ahead.String())
	}
}

// jumpingClocks sets the clocks of random members, and kills or reboots others, faster than a vote on the date lapses.
func (r *Run) jumpingClocks() {
	check := r.leases()
	some := func() []*Member {
		return slices.DeleteFunc(slices.Clone(r.members()), func(*Member) bool { return r.random.IntN(2) == 0 })
	}
	for range 25 {
		r.setClocks(pick(r.random, []time.Duration{time.Hour, time.Hour, year, -time.Hour, 0}), some()...)
		switch r.random.IntN(3) {
		case 0:
			r.kill(0, some()...)
		case 1:
			r.reboot(pick(r.random, r.members()))()
		}
		time.Sleep(time.Duration(r.random.IntN(4000)) * time.Millisecond)
	}
	r.setClocks(0, r.members()...)
	r.kill(0, r.members()...)
	check("after many jumps and restarts")
}

func init() {
	addCase("saved-dates", "nodes restart with clocks ahead, with control down and up", 3, (*Run).savedDates).Shows = map[int][]int{10: {58}}
	addCase("jumping-clocks", "clocks jump at random, while members are killed and rebooted", 3, (*Run).jumpingClocks).Shows = map[int][]int{10: {58}}
}
