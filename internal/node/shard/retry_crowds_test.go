package shard

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// thrice returns each new write three times.
func (st *stage) thrice() func() *wire.Request {
	var write *wire.Request
	sent := 0
	return func() *wire.Request {
		if sent++; sent%3 == 1 {
			write = st.takeSeat(1e6)
		}
		return write
	}
}

func TestEachRetryInACrowdGetsItsFirstAttemptsSeat(t *testing.T) {
	st := combining(t)
	writes := st.flood(100*time.Millisecond, 9, st.thrice())
	st.run(100 * time.Millisecond)
	for i, k := range writes {
		if k.seat() != int64(i/3+1) {
			t.Fatalf("attempt %d got seat %d: %v", i, k.seat(), k.reply)
		}
	}
	st.wantCount(1, int64(len(writes)/3))
}

// H50. A job's writes are chosen in the shard's own turn, for which all of its partitions wait.
func TestRetriesAddLittleToTheTimeThatChoosingACrowdsWritesTakes(t *testing.T) {
	const ids = 1000
	st := combining(t)
	quickest := func(attempts int, request func() *wire.Request) time.Duration {
		least := time.Hour
		for range 5 {
			q := &itemQueue{w: &st.holder("a", 1).lead.writes}
			for range attempts {
				req := request().CloneVT()
				req.RequestId = fmt.Appendf(nil, "%-36s", req.RequestId)
				q.waiting = append(q.waiting, &call{req: req, combines: true})
			}
			began := time.Now()
			if taken := len(q.take(attempts, true)); taken != ids {
				t.Fatalf("%d writes were taken", taken)
			}
			least = min(least, time.Since(began))
		}
		return least
	}
	without, with := quickest(ids, func() *wire.Request { return st.increment(1) }), quickest(3*ids, st.thrice())
	if t.Logf("%v without retries, and %v with them", without, with); with > 100*without {
		t.Fail()
	}
}
