package intake

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestOneRoutersLossIsToldToAllForAMoment(t *testing.T) {
	var l Losses
	l.Hear(time.Second, &wire.RequestBatch{Losing: true})
	l.Hear(time.Second, &wire.RequestBatch{})
	for after, want := range map[time.Duration]bool{lossNews / 2: true, lossNews: false} {
		batch := &wire.ReplyBatch{StampNs: int64(time.Second + after)}
		if l.Tell(batch); batch.Losing != want {
			t.Errorf("after %v: %v", after, batch.Losing)
		}
	}
}
