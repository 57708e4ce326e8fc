package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
)

// Cold keys take nine tenths of a ceiling, beside a crowd of hot ones. A player comes back so often that it is a suspect, or nearly hot, and then waits for its answers.
func TestASuspectThatGoesQuietIsSoonServed(t *testing.T) {
	const player, crowd, step = 500, 30, 10 * time.Millisecond
	for _, visits := range []int{4, 6} {
		n := newLone(1e6, 100)
		n.drain(1, 50)
		var last *admission.Ticket
		var came, served time.Duration
		for i := range 600 {
			n.pass(step)
			if i%10 != 0 {
				tk, _ := n.cold(1)
				n.Finish(n.now, tk, 1)
			}
			if i%5 == 0 {
				for key := range uint64(crowd) {
					tk, _ := n.offer(write(key, 1))
					n.Finish(n.now, tk, 1)
				}
			}
			if visit := (i - 100) / 5; i >= 100 && i%5 == 0 && visit < visits {
				last, _ = n.offer(write(player, 1))
				came = n.now
			}
			for tk, d := range n.resolved {
				if tk == last && d.Verdict == admission.Admitted {
					served = n.now
				}
				n.Finish(n.now, tk, 1)
				delete(n.resolved, tk)
			}
		}
		if served == 0 || served-came > 1500*time.Millisecond { // its acquittal, and its turn behind its earlier requests
			t.Errorf("the last of %d visits came at %v, and was served at %v (zero for never)", visits, came, served)
		}
	}
}
