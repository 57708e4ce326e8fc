package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/rpc/wire"
)

const queueBudget, queueLength = 200, 4000

// withLongQueue returns a node at which twenty seconds of the budget wait, and those requests in their order.
func withLongQueue() (n *lone, waiting []*admission.Ticket) {
	n = newLone(queueBudget, 100_000)
	for len(waiting) < queueLength {
		if tk, d := n.cold(1); d.Verdict == admission.Waiting {
			waiting = append(waiting, tk)
		} else {
			n.Finish(n.now, tk, 1)
		}
		n.now += time.Microsecond
	}
	return n, waiting
}

// work lets time pass, and at once finishes each request that is admitted. It returns those.
func (n *lone) work(d time.Duration) map[*admission.Ticket]bool {
	served := map[*admission.Ticket]bool{}
	for end := n.now + d; n.now < end; n.pass(time.Millisecond) {
		for tk, d := range n.resolved {
			if d.Verdict == admission.Admitted {
				served[tk] = true
				n.Finish(n.now, tk, 1)
			}
		}
		clear(n.resolved)
	}
	return served
}

func TestALongQueueIsServedInOrderThoughFewOfItAreTriedAtEachPass(t *testing.T) {
	n, waiting := withLongQueue()
	n.tries = 0
	served := n.work(time.Second)
	if len(served) < queueBudget*95/100 || n.tries > 20*queueLength {
		t.Errorf("%d were served in a second, and each request was tried %d times", len(served), n.tries/queueLength)
	}
	for i, tk := range waiting[:len(served)] {
		if !served[tk] {
			t.Fatalf("request %d was passed over", i)
		}
	}
}

func TestThoseFarBackInAQueueAreServedAsSoonAsThereAreTokens(t *testing.T) {
	n, waiting := withLongQueue()
	served := len(n.work(10 * time.Millisecond))
	n.Configure(n.now, &wire.Settings{Version: 2, ReadBudget: 1_000_000, WriteBudget: 1_000_000, Ceiling: 1_000_000})
	want(t, "served within 30 ms of a raise", served+len(n.work(30*time.Millisecond)), len(waiting))
}

func BenchmarkASecondOfALongQueue(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		n, _ := withLongQueue()
		b.StartTimer()
		n.work(time.Second)
	}
}
