package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// onCrowdedHosts has every node always about 40 ms late. Each stream carries 28 requests a second, as to a tournament's leader in production.
func onCrowdedHosts() Scenario {
	return Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 6, Routers: 8, Zones: 3, Ceiling: 10_000, Delay: 2 * ms}, Hosts: Hosts{Jitter: 50 * ms, Withheld: 0.35},
		ReadBudget: 8000, WriteBudget: 4000, Partitions: 24,
		Traffic: Traffic{Duration: 14 * time.Second, Writes: 0.3, Cold: 1350},
	}
}

// Promise 9. One node's shards get their turns up to 300 ms late. It is no later than its peers by any measure of its own.
func TestANodeThatFallsBehindOnCrowdedHostsHandsOverBeforeManyAreRefused(t *testing.T) {
	t.Parallel()
	p := playWithLastingFault(onCrowdedHosts(), func(p *performance, m *machine) { p.after(4*time.Second, func() { m.stall = 300 * ms }) })
	if b := p.Bystanders(); b.Refused*50 > b.Requests {
		t.Errorf("%d of %d were refused", b.Refused, b.Requests)
	}
}

// Promise 9. The same befalls every node, so there is nobody to hand over to. But nothing is full, and no packet is lost.
func TestADelayThatAllNodesShareOnCrowdedHostsRefusesLittle(t *testing.T) {
	t.Parallel()
	s := onCrowdedHosts()
	s.Hosts, s.Traffic.Duration = CrowdedHosts, 20*time.Second
	s.Faults = []Fault{{Kind: Lag, At: 4 * time.Second, For: s.Traffic.Duration, Delay: 150 * ms}}
	if b := playWithLastingFault(s, func(*performance, *machine) {}).Bystanders(); b.Refused*10 > b.Requests {
		t.Errorf("%d of %d were refused", b.Refused, b.Requests)
	} else {
		t.Logf("%d of %d were refused", b.Refused, b.Requests)
	}
}

// Promise 9. All that one router sends or receives is up to 250 ms late, as when its machine's network is short of CPU. Nothing is full.
func TestARouterWhoseOwnNetworkIsLateRefusesNobody(t *testing.T) {
	if knownbug.Fails(t, "F14", "were refused") {
		return
	}
	t.Parallel()
	p := playWithLastingFault(onCrowdedHosts(), func(p *performance, _ *machine) {
		for _, m := range p.machines {
			raise(&p.network.path(m.host, p.routers[0].host).delay, 250*ms)
			raise(&p.network.path(p.routers[0].host, m.host).delay, 250*ms)
		}
	})
	if b := p.Bystanders(); b.Refused > 0 {
		t.Errorf("%d of %d were refused", b.Refused, b.Requests)
	}
}
