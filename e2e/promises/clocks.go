package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

const year = 365 * 24 * time.Hour

// shiftClock sets the wall clock that one of our own children sees. Its monotonic clock, its file and the machine stay as they are.
//
// Go reads the time without a system call, so only the process's memory can be changed. On amd64, time.now ends
// in a branch for kernels without a vDSO. That never runs, and becomes a detour which adds the seconds.
func shiftClock(bin string, process *os.Process, ahead time.Duration) {
	program, err := elf.Open(bin)
	must(err)
	defer program.Close()
	symbols, _ := program.Symbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "time.now" })
	need(i >= 0 && program.Type == elf.ET_EXEC && program.Machine == elf.EM_X86_64, "clocks need an amd64 build with symbols, at a fixed address")
	for tries := 0; ; tries++ { // until env and nsenter have made way for it
		if running, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", process.Pid)); running == bin {
			break
		}
		need(tries < 5000, "%s has not started", bin)
		time.Sleep(time.Millisecond)
	}
	process.Signal(syscall.SIGSTOP)
	defer process.Signal(syscall.SIGCONT)
	time.Sleep(50 * time.Millisecond)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", process.Pid), os.O_RDWR, 0)
	must(err)
	defer memory.Close()
	code := make([]byte, symbols[i].Size)
	text := program.Section(".text")
	_, err = text.ReadAt(code, int64(symbols[i].Value-text.Addr))
	must(err)
	loadSeconds, loadCallNumber := []byte{0x48, 0x8b, 0x44, 0x24, 0x10}, []byte{0x48, 0xc7, 0xc0, 0xe4, 0, 0, 0}
	load, detour := bytes.Index(code, loadSeconds), bytes.Index(code, loadCallNumber)
	need(0 < load && load < detour, "time.now is not that of Go 1.26")
	with := func(operand int, opcode ...byte) []byte {
		return binary.LittleEndian.AppendUint32(opcode, uint32(operand))
	}
	added := slices.Concat(loadSeconds, with(int(ahead/time.Second), 0x48, 0x05))
	copy(code[detour:], append(added, with(load-detour-len(added), 0xe9)...))
	copy(code[load:], with(detour-load-len(loadSeconds), 0xe9))
	_, err = memory.WriteAt(code, int64(symbols[i].Value))
	must(err)
}

// setClocks holds for the members' later starts too.
func (r *Run) setClocks(ahead time.Duration, members ...*Member) {
	defer r.out(fmt.Sprint("clocks are set ahead by ", ahead), members...)()
	each(members, func(m *Member) {
		m.ahead = ahead
		shiftClock(r.bin, m.process, ahead)
	})
}

// leases writes items that expire in half an hour, and returns what expects them all to be there.
func (r *Run) leases() (check func(when string)) {
	const count = 100
	t := r.newTable("leases", false, 500, 500, "partitions", "6", "reshape", "off")
	r.admin("UpdateTimeToLive", object{"TableName": t.Name, "TimeToLiveSpecification": object{"Enabled": true, "AttributeName": "expires"}}, nil)
	r.putMany(t, count+25, func(i int) object {
		return object{"pk": str(fmt.Sprint("k", i)), "expires": num(int(time.Now().Unix()) + map[bool]int{true: 1800}[i < count])}
	})
	need(r.await(30*time.Second, func() bool { return len(r.contents(t.Name, "")) == count }), "items that are due don't expire")
	return func(when string) {
		time.Sleep(6 * time.Second)
		if items := r.contents(t.Name, ""); r.judge(10, items != nil, "a table can't be read %s", when) {
			r.judge(58, len(items) == count, "%s, %d of %d items are left that had half an hour to live", when, len(items), count)
		}
	}
}

func init() {
	scenarios = append(scenarios, &Scenario{Name: "tx-clocks", Followed: true, About: "transactions, indexes, backups and expiry, while one machine's clock jumps, and it restarts with that clock", Nodes: 3,
		Shows: map[int][]int{10: append([]int{13, 23, 39, 58, 82, 93}, ledgerSafety...)},
		Play: func(r *Run) {
			check := r.leases()
			gold, _ := r.market(Trade{Rate: 150, Keys: 8, Lifetime: 3 * time.Second, Hasty: true})
			r.backUpLedger(gold)
			for _, ahead := range []time.Duration{time.Hour, -time.Hour, 50 * time.Second, year, -20 * year} {
				machine := []*Member{r.leader(gold), r.elected(), pick(r.random, r.routers)}
				r.setClocks(ahead, machine...)
				r.rest(3 * time.Second)
				r.reboot(machine...)()
				check(fmt.Sprint("with a clock ahead by ", ahead))
				log, _ := os.ReadFile(machine[0].log)
				need(ahead.Abs() < time.Hour || bytes.Contains(log, []byte("clock is wrong")), "%s has not noticed its clock", machine[0].Name)
				r.setClocks(0, machine...)
			}
		}})
	addCase("early-expiry", "all clocks jump an hour ahead, and all machines reboot; control: all processes only restart", 3, func(r *Run) {
		check := r.leases()
		r.setClocks(time.Hour, r.members()...)
		time.Sleep(5 * time.Second)
		if r.control {
			r.kill(0, r.members()...)
		} else {
			r.reboot(r.members()...)()
		}
		time.Sleep(10 * time.Second)
		r.setClocks(0, r.members()...)
		r.reboot(r.members()...)()
		check("once the clocks are right again")
	}).Shows = map[int][]int{10: {58}}
}
