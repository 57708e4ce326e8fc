package sim

import (
	"testing"
	"time"
)

// Waits are longer on links that may be full. A moment's lateness, seconds earlier, must not put off a failover beyond what is promised.
func TestAFailoverIsPromptAfterAHiccupOfTheNetwork(t *testing.T) {
	t.Parallel()
	const hiccupAt, cutAt, lasting, promised = 2 * time.Second, 6 * time.Second, 5 * time.Second, 1500 * ms
	for name, cut := range map[string]func(p *performance, victim *machine){
		"the leader hears nobody": func(p *performance, victim *machine) {
			for _, m := range p.machines {
				if m != victim {
					p.faults.later(lasting, p.network.cut(m.host, victim.host))
				}
			}
			for _, r := range p.routers {
				p.faults.later(lasting, p.network.cut(r.host, victim.host))
			}
		},
		"routers can't reach it": func(p *performance, victim *machine) {
			for _, r := range p.routers {
				p.faults.later(lasting, p.faults.cutBothWays(victim.host, r.host))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := Scenario{
				Seed: 1, Cluster: Cluster{Nodes: 6, Routers: 2, Ceiling: 500},
				ReadBudget: 2000, WriteBudget: 2000, Partitions: 12,
				Traffic: Traffic{Duration: cutAt + lasting, Writes: 0.5, Cold: 200},
				Faults:  []Fault{{Kind: Lag, At: hiccupAt, For: 400 * ms, Delay: 150 * ms}},
			}
			p := &performance{world: newWorld(s.Seed, nil), Record: &Record{Scenario: s}}
			p.workLimit = 1 << 40
			p.every(func() time.Duration { return 10 * ms }, func() bool {
				waiting := p.began == 0 || p.now < p.began+cutAt
				if !waiting {
					p.troubles.add(p.ranks[1])
					cut(p, p.ranks[1])
				}
				return waiting
			})
			p.judge(p.play)
			var longest time.Duration
			for _, o := range p.Outcomes {
				longest = max(longest, o.Decided-o.At)
			}
			if t.Logf("the longest wait was %v", longest); longest > promised {
				t.Errorf("%v are promised", promised)
			}
		})
	}
}
