package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/short"
)

// Two nodes of one zone have 100 replicas each. One returns empty, and would take over four minutes to refill. The other dies.
func TestADeadNodeIsRebuiltAndASlowRefillIsSpread(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	s := Scenario{
		Cluster: Cluster{Nodes: 12, Zones: 3, Routers: 2, Ceiling: 500}, ReadBudget: 5000, WriteBudget: 5000, Partitions: 400,
		Traffic: Traffic{Duration: 50 * time.Second, Writes: 0.5, Cold: 100},
		Faults:  []Fault{{At: time.Second, For: 100 * ms, Node: 0, Kind: "empty disk"}, {At: 4 * time.Second, For: time.Hour, Node: 3, Kind: Crash}},
	}
	p := &performance{world: newWorld(s.Seed, nil), Record: &Record{Scenario: s}}
	p.workLimit, p.refillTime = 1<<40, 10*time.Second
	p.Result = p.judge(p.play)
	p.Record.check(t)

	emptied, dead := p.ranks[0], p.ranks[3]
	onDead, onLostDisk := 0, 0
	for _, route := range p.control.Routes(p.tables[0].name).Routes {
		for _, m := range route.Desc.Members {
			if m.Address == dead.address {
				onDead++
			} else if m.Address == emptied.address && m.Store != emptied.disk.store {
				onLostDisk++
			}
		}
	}
	t.Logf("%d replicas are still on the dead node, and %d on the lost disk", onDead, onLostDisk)
	if onDead > 0 || onLostDisk > 32 {
		t.Error("want none, and no more than the 32 that a node is given at once")
	}
}
