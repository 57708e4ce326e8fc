package sim

import (
	"flag"
	"testing"
	"time"
)

var hosts = flag.Int("hosts", 0, "play a tournament on one table that has so many hosts")

// wideTournament asks a table for twice its budget, 70% of that on 300 keys. Each node has production's share of the partitions and the budget.
func wideTournament(nodes int) Scenario {
	budget := float64(nodes * 160_000 / 600)
	return Scenario{
		Cluster: Cluster{Nodes: nodes, Routers: 20, Ceiling: 500}, ReadBudget: 0.7 * budget, WriteBudget: 0.3 * budget, Partitions: int(budget / 250), Reshape: true,
		Traffic: Traffic{Duration: 4 * time.Second, Writes: 0.3, Cold: 0.6 * budget, Hot: 1.4 * budget, HotKeys: 300, Skew: 1, SurgeAt: 100 * ms, Ramp: 400 * ms},
	}
}

// With -hosts 600 it takes some minutes.
func TestNoNodeSendsManyMessagesForAWideTable(t *testing.T) {
	if *hosts == 0 {
		t.Skip("needs -hosts")
	}
	r := play(wideTournament(*hosts), nil)
	t.Logf("the busiest node sent %d messages in a second, and all %d in the run; bystanders: %+v; %.0f units a second were served at the end",
		r.Busiest, r.Messages, r.Bystanders(), r.Served(3*time.Second))
	if r.Busiest > 6000 || r.Bystanders().Refused > 0 {
		t.Error("want at most 6,000, and none refused")
	}
}
