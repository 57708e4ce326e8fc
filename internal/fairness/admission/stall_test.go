package admission_test

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/rpc/wire"
)

// A stall needn't outlast a token's whole life. Savings are spent oldest first, so they are about to expire anyway.
func TestAnswersKeepToTheBudgetAfterAStall(t *testing.T) {
	const rate = 1000
	const most = 10.88 * rate // a takeover can add the rest of the 110%
	for _, partitions := range []int{1, 12, 40} {
		for _, stall := range []int{50, 100, 250, 790, 2000} {
			t.Run(fmt.Sprintf("%d partitions, %d ms", partitions, stall), func(t *testing.T) {
				t.Parallel()
				n := newLone(rate, 10000)
				var pieces []*wire.Descriptor
				for i, r := range keyspace.All.Divide(partitions) {
					pieces = append(pieces, &wire.Descriptor{Id: uint64(i + 1), First: r.First, Last: r.Last})
				}
				n.Reshape(n.now, pieces...)
				var flying []*admission.Ticket
				// offer makes requests for a millisecond.
				offer := func(requests int) {
					for range requests {
						n.fresh += 0x9e3779b97f4a7c15
						if tk, d := n.offer(write(n.fresh, 1)); d.Verdict == admission.Admitted {
							flying = append(flying, tk)
						}
					}
					n.pass(time.Millisecond)
					for tk, d := range n.resolved {
						if d.Verdict == admission.Admitted {
							flying = append(flying, tk)
						}
					}
					clear(n.resolved)
				}
				offer(rate)
				for range stall - 1 {
					offer(1)
				}
				done := 0
				for range 10_000 {
					for _, tk := range flying {
						n.Finish(n.now, tk, 1)
					}
					done, flying = done+len(flying), nil
					offer(2)
				}
				if done > most || done < 10*rate {
					t.Errorf("%d writes were done in the 10 s after the stall, on a budget of %d", done, rate)
				}
			})
		}
	}
}
