package routing

import (
	"testing"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// firstCut has calls join a line of a congested link's window at 60 a second, and none leave. It returns when the first is refused.
func firstCut(l wire.Line, refusesHotKeys bool) time.Duration {
	var w window
	for now := time.Duration(0); ; now += time.Second / 60 {
		if refusesHotKeys {
			w.surgeUntil = now + recovery
		}
		c := &call{req: &wire.Request{Table: 1, Hash: uint64(now)}, began: now, weight: 1, rank: heat.Rank{Line: l, Asked: 2}}
		if len(w.wait(now, c, 40, true)) > 0 {
			return now.Round(time.Second)
		}
	}
}

func TestALineIsCutLaterWhileASurgesKeysAreBeingFound(t *testing.T) {
	for name, c := range map[string]struct{ got, want time.Duration }{
		"ordinary keys alone":           {firstCut(wire.Line_ORDINARY, false), standsAfter},
		"ordinary keys beside hot ones": {firstCut(wire.Line_ORDINARY, true), surgeFoundIn},
		"suspects":                      {firstCut(wire.Line_SUSPECTS, false), surgeFoundIn},
	} {
		if c.got != c.want {
			t.Errorf("%s: cut after %v, want %v", name, c.got, c.want)
		}
	}
}
