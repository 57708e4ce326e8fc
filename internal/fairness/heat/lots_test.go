package heat

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

func TestALotHasLostThroughoutOnlyIfEveryHintOfItsAgeShedIt(t *testing.T) {
	s := NewShedder(nil)
	for i, share := range []float32{0.5, 0.9, 0.9} {
		s.Hear(time.Duration(10+i)*time.Second, []*wire.HeatHint{{Table: 1, Hash: 2, Heat: 1, ShedWrites: share}})
	}
	for name, c := range map[string]struct {
		lot              float64
		age              time.Duration
		shed, throughout bool
	}{
		"wins":                          {0.95, time.Second, false, false},
		"may win by a newer hint":       {0.89, time.Second, true, false},
		"loses":                         {0.7, time.Second, true, true},
		"won by an earlier hint":        {0.7, 2 * time.Second, true, false},
		"lost by that too":              {0.1, 2 * time.Second, true, true},
		"is older than its key's surge": {0.1, 3 * time.Second, true, false},
	} {
		if shed, throughout := s.ShedByLot(12500*time.Millisecond, 1, 2, nil, c.lot, c.age); shed != c.shed || throughout != c.throughout {
			t.Errorf("a lot that %s: shed is %v, and throughout %v", name, shed, throughout)
		}
	}
}

func TestNoRouterIsSureOfALotThatAnotherLetsThrough(t *testing.T) {
	if knownbug.Fails(t, "K16", "its copy is throttled unchecked") {
		return
	}
	informed, justStarted := NewShedder(nil), NewShedder(nil)
	informed.Hear(time.Second, []*wire.HeatHint{{Table: 1, Hash: 2, Heat: 1, ShedWrites: 0.9}})
	shed, _ := justStarted.ShedByLot(3*time.Second, 1, 2, nil, 0.1, time.Second)
	if _, sure := informed.ShedByLot(3*time.Second, 1, 2, nil, 0.1, time.Second); sure && !shed {
		t.Error("a write reaches its leader, and its copy is throttled unchecked")
	}
}
