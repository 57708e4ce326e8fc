package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A kept write is sent again long after it was done. Each of its keys is a counter that nothing else touches.
type keptWrite struct {
	call, id string
	body     object
	keys     []string
	signed   time.Time
	dated    bool // its ID is a UUIDv7
}

func uuidV7(at time.Time) string {
	ms := at.UnixMilli()
	return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x", ms>>16, ms&0xffff, rand.IntN(1<<12), rand.IntN(1<<12), rand.Int64N(1<<48))
}

// keepWrites makes updates and transactions, with both kinds of ID, from clients whose clocks are right, slow and fast.
func (r *Run) keepWrites(table string) (writes []keptWrite) {
	for i := range 60 {
		name, skew := fmt.Sprint("kept", r.serial.Add(1)), []time.Duration{0, -4 * time.Minute, 4 * time.Minute}[i%3]
		w := keptWrite{"UpdateItem", name, addOne(table, name), []string{name}, time.Now().Add(skew), i%2 == 0}
		if w.dated {
			w.id = uuidV7(w.signed)
		}
		if i%4 >= 2 {
			w.call, w.body, w.keys = "TransactWriteItems", transaction(w.id, w.body, addOne(table, name+"b")), []string{name, name + "b"}
		}
		a := r.resend(w, w.signed)
		r.judge(13, a.Outcome == Done, "a new %s from a clock that is %v ahead: %s %s", w.call, skew, a.Outcome, a.Reason)
		writes = append(writes, w)
	}
	return writes
}

func (r *Run) resend(w keptWrite, date time.Time) (a answer) {
	r.await(20*time.Second, func() bool {
		router := r.soundRouter()
		a = r.send(router, w.call, signer{accessKey, secretKey, time.Until(date)}.sign(router.Address, w.call, w.body, []string{idHeader, w.id}))
		return a.settled()
	})
	return a
}

// outliveIDs sends every earlier write again each minute, until IDs have been forgotten.
func (r *Run) outliveIDs() {
	t := r.table("counters", false, 1000, 1000, "partitions", "4", "reshape", "off")
	r.reshape(t)
	var writes []keptWrite
	for minute := range unless(r, 44, 1) {
		if minute%10 == 0 || minute > 30 {
			writes = append(writes, r.keepWrites(t.Name)...)
		}
		forgotten := 0
		for i, w := range writes {
			date := w.signed // a captured copy
			if w.dated && minute >= 32 && i%8 < 4 {
				date = time.Now()
			}
			if r.control {
				w.id = uuidV7(time.Now())
			}
			a := r.resend(w, date)
			if a.is("ValidationException") {
				forgotten++
			}
			if minute < 10 {
				r.judge(7, a.Outcome == Done, "%s %s was %s after %d minutes: %s", w.call, w.id, a.Outcome, minute, a.Reason)
			}
			for _, key := range w.keys {
				n := r.stored(t.Name, key)["n"].N
				r.judge(7, n == "1", "%s %s has applied %s times after %d minutes", w.call, w.id, n, minute)
			}
		}
		r.say("%d of %d IDs are forgotten", forgotten, len(writes))
		if minute%5 == 2 {
			r.kill(time.Second, r.leader(t))
		}
		r.rest(time.Duration(unless(r, minute+1, 0))*time.Minute - r.now())
	}
}

// awaitForgetting leaves some writes alone, so that nothing prolongs their IDs' lives, and then signs them afresh.
func (r *Run) awaitForgetting() {
	t := r.table("counters", false, 1000, 1000, "partitions", "4", "reshape", "off")
	writes := slices.DeleteFunc(r.keepWrites(t.Name), func(w keptWrite) bool { return !w.dated })
	r.rest(unless(r, 33*time.Minute, 0))
	r.reshape(t)
	for range 3 {
		forgotten := 0
		for _, w := range writes {
			if r.control {
				w.id = uuidV7(time.Now())
			}
			if r.resend(w, time.Now()).is("ValidationException") {
				forgotten++
			}
			for _, key := range w.keys {
				n := r.stored(t.Name, key)["n"].N
				r.judge(7, n == "1", "%s %s has applied %s times", w.call, w.id, n)
			}
		}
		r.say("%d of %d IDs are forgotten", forgotten, len(writes))
		r.spoil("empty", r.leader(t))
	}
}

func init() {
	scenarios = append(scenarios, &Scenario{Name: "idle-ids", Play: (*Run).awaitForgetting, Nodes: 3,
		About: "writes and transactions under UUIDv7s are sent again after 33 idle minutes; control: under new IDs, which must fail"})
	scenarios = append(scenarios, &Scenario{Name: "forgotten-ids", Play: (*Run).outliveIDs, Nodes: 4,
		About: "writes and transactions are sent again until their IDs are forgotten (45 minutes); control: under new IDs, which must fail"})
}
