package liveness

import (
	"testing"
	"time"
)

func TestOnlyARetransmissionThatWasNeededIsALoss(t *testing.T) {
	var c LossCounter
	for i, step := range []struct {
		kernel Retransmissions
		want   int
	}{{Retransmissions{2, 0}, 0}, {Retransmissions{2, 2}, 0}, {Retransmissions{5, 2}, 0}, {Retransmissions{5, 3}, 2}, {Retransmissions{5, 3}, 0}} {
		now := time.Duration(i) * countGap
		if got := c.Take(now, func() Retransmissions { return step.kernel }); got != step.want {
			t.Errorf("count %d found %d", i, got)
		}
		c.Take(now+countGap/2, func() Retransmissions { panic("it asked too soon") })
	}
}
