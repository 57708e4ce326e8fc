package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/history"
)

// One node of six can't be reached by routers for a minute, while nodes and control reach it as usual.
// Its partitions are handed to others within two seconds. They must then stay there: one fault costs one failover.
func TestANodeThatRoutersCannotReachIsGivenNoLeaders(t *testing.T) {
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
			p.judge(p.play).check(t)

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

// playLastingFault has something befall a cluster of six for good, two seconds into half a minute of ordinary traffic.
func playLastingFault(t *testing.T, begin func(p *performance, victim *machine), excuses ...Excuse) *performance {
	t.Helper()
	s := Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 6, Routers: 3, Ceiling: 500},
		ReadBudget: 1000, WriteBudget: 1000, Partitions: 24,
		Traffic: Traffic{Duration: 30 * time.Second, Writes: 0.5, Cold: 200},
	}
	p := playWithLastingFault(s, begin)
	p.check(t, excuses...)
	return p
}

func playWithLastingFault(s Scenario, begin func(p *performance, victim *machine)) *performance {
	p := &performance{world: newWorld(s.Seed, nil), Record: &Record{Scenario: s}}
	p.workLimit = 1 << 40
	p.every(func() time.Duration { return 10 * ms }, func() bool {
		waiting := p.began == 0 || p.now < p.began+2*time.Second
		if !waiting {
			p.troubles.add(p.ranks[1])
			begin(p, p.ranks[1])
		}
		return waiting
	})
	p.Result = p.judge(p.play)
	return p
}

// Each of these nodes answers its peers' pings on time.
func TestALeaderThatIsOnlySlowIsReplacedAndNotGivenTheJobAgain(t *testing.T) {
	t.Parallel()
	const settled, prompt = 8 * time.Second, 250 * ms
	for name, begin := range map[string]func(*performance, *machine){
		"its shards are starved": func(_ *performance, m *machine) { m.stall = time.Second },
		"its link to a router is bad": func(p *performance, m *machine) {
			p.network.path(m.host, p.routers[0].host).delay = 700 * ms
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := playLastingFault(t, begin)
			slow, last := 0, time.Duration(0)
			for _, o := range p.Outcomes {
				if o.At > settled && (!o.Admitted || o.Decided-o.At > prompt) {
					slow, last = slow+1, o.At
				}
			}
			if slow > 0 {
				t.Errorf("%d of %d requests failed or took over %v, the last at %v", slow, len(p.Outcomes), prompt, last.Round(ms))
			}
		})
	}
}

func TestLeadersThatAreAllEquallySlowStay(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*performance, *machine){
		"all shards are starved": func(_ *performance, m *machine) { m.stall = 600 * ms },
		"all of a router's links are bad": func(p *performance, m *machine) {
			p.network.path(m.host, p.routers[0].host).delay = 700 * ms
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var before int
			p := playLastingFault(t, func(p *performance, _ *machine) {
				before, p.control.restrained = p.votes, true
				for _, m := range p.machines {
					begin(p, m)
				}
			}, OpenBug("F11", 250, history.NotRefused), OpenBug("F11", 1000, NotKeptWaiting)) // the load is light: only the delay refuses anybody
			if votes := p.votes - before; votes > 0 {
				t.Errorf("%d votes were asked for", votes)
			}
		})
	}
}

// Each node's link to one of the routers is bad, so wherever a leader goes, some router complains of it.
func TestLeadersStayIfEveryNodeHasABadLink(t *testing.T) {
	var before int
	p := playLastingFault(t, func(p *performance, _ *machine) {
		before = p.votes
		for i, m := range p.machines {
			p.network.path(m.host, p.routers[i%len(p.routers)].host).delay = 300 * ms
		}
	})
	const oneHandover = 2 // votes
	if votes := p.votes - before; votes > oneHandover*p.Scenario.Partitions {
		t.Errorf("%d votes were asked for", votes)
	}
}

// By the time of the cut, the node's leaders have come to it because of bad links, and ignore complaints of its own.
func TestALeaderWhoseBadLinkFallsSilentIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	const cutAt, failover = 20 * time.Second, 2 * time.Second
	p := playLastingFault(t, func(p *performance, victim *machine) {
		for i, m := range p.machines {
			router := p.routers[i%len(p.routers)]
			p.network.path(m.host, router.host).delay = 300 * ms
			if m == victim {
				p.after(p.began+cutAt-p.now, func() { p.faults.later(time.Minute, p.faults.cutBothWays(m.host, router.host)) })
			}
		}
	})
	for _, o := range p.Outcomes {
		if o.At > cutAt && (!o.Admitted || o.Decided-o.At > failover) {
			t.Fatalf("a request at %v failed, or took %v", o.At.Round(ms), (o.Decided - o.At).Round(ms))
		}
	}
}

// The node is too late for one link to be blamed, and not late enough to blame itself.
func TestALeaderThatIsALittleLateToAllAndVeryLateToARouterIsReplaced(t *testing.T) {
	t.Parallel()
	p := playLastingFault(t, func(p *performance, victim *machine) {
		for _, m := range p.machines {
			p.network.path(victim.host, m.host).delay = 120 * ms
		}
		p.network.path(victim.host, p.routers[0].host).delay = 700 * ms
	}, OpenBug("F9", 100, NotKeptWaiting, history.NotRefused))
	for _, o := range p.Outcomes {
		if o.At > 20*time.Second && (!o.Admitted || o.Decided-o.At > 700*ms) {
			t.Fatalf("a request at %v failed, or took %v", o.At.Round(ms), (o.Decided - o.At).Round(ms))
		}
	}
}

// Its followers don't desert a node that answers pings, and its shard's turns are seconds apart.
func TestALeaderThatSeldomGetsATurnIsReplacedBeforeRequestsFail(t *testing.T) {
	t.Parallel()
	p := playLastingFault(t, func(_ *performance, m *machine) { m.stall = 15 * time.Second })
	if b := p.Bystanders(); b.Refused > 0 {
		t.Errorf("%d of %d requests failed", b.Refused, b.Requests)
	}
}

// A request takes several turns. So the node must fall silent for waits that are too long only together.
func TestNoRequestFailsAsALeadersTurnsBecomeASecondOrTwoApart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s := Scenario{
			Seed: seed + 1, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500},
			ReadBudget: 1000, WriteBudget: 1000, Partitions: 24,
			Traffic: Traffic{Duration: 10 * time.Second, Writes: 0.5, Cold: 200},
		}
		if b := playWithLastingFault(s, func(_ *performance, m *machine) { m.stall = 3 * time.Second }).Bystanders(); b.Refused > 0 {
			t.Fatalf("seed %d: %d of %d requests failed", s.Seed, b.Refused, b.Requests)
		}
	}
}
