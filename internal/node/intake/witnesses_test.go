package intake

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestOneRoutersLossIsToldToAllForAMoment(t *testing.T) {
	var l Witnesses
	l.Hear(time.Second, new(Witness), &wire.RequestBatch{Losing: true})
	l.Hear(time.Second, new(Witness), &wire.RequestBatch{})
	for after, want := range map[time.Duration]bool{pollSpan / 2: true, pollSpan: false} {
		batch := &wire.ReplyBatch{StampNs: int64(time.Second + after)}
		if l.Tell(batch); batch.Losing != want {
			t.Errorf("after %v: %v", after, batch.Losing)
		}
	}
}

func TestAmongHundredsOfRoutersOnlyALossThatManyShareIsTold(t *testing.T) {
	for losing, want := range map[int]bool{1: false, 20: false, 30: true} {
		var l Witnesses
		routers, now := make([]Witness, 200), time.Second
		for ; now < 3*time.Second; now += 80 * time.Millisecond {
			for i := range routers {
				l.Hear(now, &routers[i], &wire.RequestBatch{Losing: i >= len(routers)-losing})
			}
		}
		batch := &wire.ReplyBatch{StampNs: int64(now)}
		if l.Tell(batch); batch.Losing != want {
			t.Errorf("with %d routers losing packets: %v", losing, batch.Losing)
		}
	}
}

func TestANodeHasABacklogOnlyIfMostOfItsRoutersSaySo(t *testing.T) {
	for saying, want := range map[int]bool{1: false, 100: false, 120: true} {
		var w Witnesses
		routers, now := make([]Witness, 200), time.Second
		for ; now < 3*time.Second; now += 80 * time.Millisecond {
			for i := range routers {
				w.Hear(now, &routers[i], &wire.RequestBatch{FallsBehind: i < saying})
			}
		}
		if got := w.Backlog(now) > 0; got != want || w.Backlog(now+pollSpan) > 0 {
			t.Errorf("with %d routers saying so: %v", saying, got)
		}
	}
}
