package peers

import (
	"testing"
	"time"
)

func TestANodeIsCutFromControlOnlyIfItsPeerHasLongHeardFromThat(t *testing.T) {
	for _, p := range []*pair{newPair(), newQuietPair()} {
		for _, c := range []struct {
			name     string
			seconds  int
			answered []*end
			unfit    bool
			cutOff   bool
		}{
			{name: "both are answered", seconds: 10, answered: []*end{p.a, p.b}},
			{name: "control fails, and a notices first", seconds: 2, answered: []*end{p.b}},
			{name: "control is down", seconds: 20},
			{name: "control returns, and b finds it first", seconds: 2, answered: []*end{p.b}},
			{name: "a never does", seconds: 4, answered: []*end{p.b}, cutOff: true},
			{name: "b can't lead", seconds: 10, answered: []*end{p.b}, unfit: true},
			{name: "b can again", seconds: 6, answered: []*end{p.b}, cutOff: true},
			{name: "the link is mended", seconds: 1, answered: []*end{p.a, p.b}},
		} {
			var closer []string
			for range c.seconds {
				for _, e := range c.answered {
					e.tracker.ControlAnswered(e.clock(), !c.unfit)
				}
				for range time.Second / Interval {
					p.run(Interval)
					closer = p.a.tracker.CloserToControl(p.a.clock())
				}
			}
			if c.cutOff != (len(closer) == 1) {
				t.Errorf("%s: it would hand over to %v", c.name, closer)
			}
		}
	}
}
