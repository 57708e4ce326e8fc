package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
)

// behindABacklog has a new leader's cold keys alone ask for more than its ceiling of 100, while
// each busy key asks 20 times a second. It counts each one's requests served from 0.75 s to 2 s.
func behindABacklog(busyKeys uint64, past string) (served map[uint64]int) {
	n := newLone(1e6, 100)
	n.Lead(n.now, whole, n.now, 0)
	if past == "steady" {
		for key := range busyKeys {
			n.knowsSteady(20, key)
		}
	}
	keys, served := map[*admission.Ticket]uint64{}, map[uint64]int{}
	for step := range 40 {
		finish := func(tk *admission.Ticket, d admission.Decision) {
			if key, busy := keys[tk]; busy && step >= 15 && d.Verdict == admission.Admitted {
				served[key]++
			}
			n.Finish(n.now, tk, 1)
		}
		for range 6 {
			finish(n.cold(1))
		}
		for key := range busyKeys {
			req := write(key, 1)
			if past == "hot" {
				req.Heat = 100
			}
			tk, d := n.offer(req)
			keys[tk] = key
			finish(tk, d)
		}
		n.pass(50 * time.Millisecond)
		for tk, d := range n.resolved {
			finish(tk, d)
		}
		clear(n.resolved)
	}
	return served
}

func TestABacklogShutsOutNoKey(t *testing.T) {
	for _, past := range []string{"unknown", "steady", "hot"} {
		served, total := behindABacklog(6, past), 0
		for _, n := range served {
			total += n
		}
		// Their part is a sixteenth of the ceiling, and can be drawn a second in advance.
		least, most := 6, 15
		if past == "steady" { // they are ordinary keys, and ask for as much as the cold ones: half of 125 is theirs
			least, most = 56, 69
		}
		if len(served) != 6 || total < least || total > most {
			t.Errorf("%s keys were served %v times", past, served)
		}
	}
}

func TestACrowdOfBusyKeysYieldsToABacklog(t *testing.T) {
	want(t, "hot keys served ahead of the backlog", len(behindABacklog(100, "hot")), 0)
}

func TestAKeyThatComesAfterAFailoverWaitsBehindOneRequestOfEachOtherKey(t *testing.T) {
	n := newLone(1e6, 100)
	n.Lead(n.now, whole, n.now, 0)
	for i := range uint64(80) { // ten keys have each sent eight in the last second
		req := write(i%10, 1)
		req.WaitedMs = uint32(1000 - 10*i)
		n.offer(req)
	}
	newcomer, _ := n.cold(1)
	for range 15 {
		n.pass(10 * time.Millisecond)
		for tk := range n.resolved {
			n.Finish(n.now, tk, 1)
		}
	}
	if d, resolved := n.resolved[newcomer]; !resolved || d.Verdict != admission.Admitted {
		t.Errorf("it is not among the first %d", len(n.resolved))
	}
}

// Eight steady keys go on asking for nearly all of the ceiling, so their backlog takes seconds to drain.
func TestAKeyThatKeepsAskingANewLeaderDoesNotWaitOutTheBacklog(t *testing.T) {
	n := newLone(1e6, 120)
	n.Lead(n.now, whole, n.now, 0)
	n.knowsSteady(14, 10, 20, 30, 40, 50, 60, 70, 80)
	for i := range uint64(90) {
		req := write(10*(1+i%8), 1)
		req.WaitedMs = uint32(1000 - 10*i)
		n.offer(req)
	}
	retry := write(1, 1) // it makes the next write a second visit
	retry.WaitedMs = 1000
	n.offer(retry)
	var asked []*admission.Ticket
	for step := range uint64(40) {
		n.offer(write(10*(1+step%8), 1))
		if step%10 == 4 {
			tk, _ := n.offer(write(1, 1))
			asked = append(asked, tk)
		}
		n.pass(10 * time.Millisecond)
		for tk := range n.resolved {
			n.Finish(n.now, tk, 1)
		}
	}
	if d, resolved := n.resolved[asked[0]]; !resolved || d.Verdict != admission.Admitted {
		t.Errorf("its first write is not among the first %d", len(n.resolved))
	}
}
