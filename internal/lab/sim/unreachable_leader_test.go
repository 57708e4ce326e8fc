package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// One node of six can't be reached by routers for a minute, while nodes and control reach it as usual.
// Its partitions are handed to others within two seconds. They must then stay there: one fault costs one failover.
func TestANodeThatRoutersCannotReachIsGivenNoLeaders(t *testing.T) {
	if knownbug.Fails(t, "H18") {
		return
	}
	t.Parallel()
	const cutAt, settled, lasting = 2 * time.Second, 6 * time.Second, 60 * time.Second
	for name, cutRouters := range map[string]int{"all routers": 3, "one router": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := Scenario{
				Seed: 1, Cluster: Cluster{Nodes: 6, Routers: 3, Ceiling: 500},
				ReadBudget: 1000, WriteBudget: 1000, Partitions: 24,
				Traffic: Traffic{Duration: cutAt + lasting, Writes: 0.5, Cold: 200},
			}
			p := &performance{world: newWorld(s.Seed, nil), Record: &Record{Scenario: s}}
			p.workLimit = 1 << 40
			p.every(func() time.Duration { return 10 * ms }, func() bool {
				if p.began == 0 || p.now < p.began+cutAt {
					return true
				}
				victim := p.ranks[1]
				p.troubles.add(victim)
				for _, r := range p.routers[:cutRouters] {
					p.faults.later(lasting, p.faults.cutBothWays(victim.host, r.host))
				}
				return false
			})
			p.judge(p.play)

			var failed, slow int
			var longest, last time.Duration
			for _, o := range p.Outcomes {
				if took := o.Decided - o.At; o.At > settled && (!o.Admitted || took > 1500*ms) {
					slow, longest, last = slow+1, max(longest, took), o.At
					if !o.Admitted {
						failed++
					}
				}
			}
			if slow > 0 {
				t.Errorf("long after the cut began, %d of %d requests took over 1.5 s or failed (%d failed). The longest took %v, and the last came %v into the cut",
					slow, len(p.Outcomes), failed, longest.Round(ms), (last - cutAt).Round(ms))
			}
		})
	}
}
