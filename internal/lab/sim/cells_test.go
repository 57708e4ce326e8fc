package sim

import (
	"flag"
	"fmt"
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

// With -hosts 600 it takes four minutes. By default the cells are a tenth of their size, and so is the limit, but for the work that each of them makes.
func TestNoNodeSendsManyMessagesForAWideTable(t *testing.T) {
	t.Parallel()
	s, most := wideTournament(*hosts), 6000
	if *hosts == 0 {
		s, most = wideTournament(24), 1000
		s.CellSize = 6
	}
	r := Play(t, s)
	t.Logf("the busiest node sent %d messages in a second, and all %d in the run; bystanders: %+v; %.0f units a second were served at the end",
		r.Busiest, r.Messages, r.Bystanders(), r.Served(3*time.Second))
	if r.Busiest > most {
		t.Errorf("want at most %d", most)
	}
}

// Ordinary keys wait for tokens, and a pool then calls as often as it may. 48 hosts are the most that a table's pool calls on.
func TestALoneKeeperSendsFewMessagesThoughOrdinaryKeysAreOverTheBudget(t *testing.T) {
	t.Parallel()
	s := wideTournament(48)
	s.ReadBudget, s.WriteBudget = 1400, 600
	s.Traffic = Traffic{Duration: 4 * time.Second, Writes: 0.3, Cold: 3000}
	r := Play(t, s, NoBystanders)
	served := r.Served(2*time.Second) / (s.ReadBudget + s.WriteBudget)
	t.Logf("the busiest node sent %d messages in a second, and %.2f of the budget was served", r.Busiest, served)
	if r.Busiest > 6000 || served < 0.95 {
		t.Error("want at most 6,000, and 0.95")
	}
}

func TestSeedsWithSmallCells(t *testing.T) {
	runSeeds(t, firstCellSeed+*first, (*seeds+7)/8, "messages between pools")
}

// celled has three cells of six nodes in three zones, and a table that lives in all of them.
func celled(traffic Traffic) Scenario {
	traffic.Writes = 1
	return Scenario{
		Cluster: Cluster{Nodes: 18, Zones: 3, CellSize: 6, Routers: 3, Ceiling: 2000}, ReadBudget: 1, WriteBudget: 1000, Partitions: 54, Traffic: traffic,
	}
}

func TestOneKeyBorrowsTheWholeBudgetFromAllCellsAndNoMore(t *testing.T) {
	t.Parallel()
	r := Play(t, celled(Traffic{Duration: 13 * time.Second, Cold: 50, SurgeAt: time.Second, Hot: 1800, HotKeys: 1}))
	served, peak := r.Served(3*time.Second)/r.Scenario.WriteBudget, r.PeakShare()
	t.Logf("served %.3f of the budget, and at most %.3f in 10 s", served, peak)
	if served < 0.95 || peak > 1.1 || r.Counts["messages between pools"] == 0 {
		t.Error("want 0.95 to 1.1, through the pools of cells")
	}
}

// Among the three zones are the keepers of every cell's pool and of the table's.
func TestLosingAZoneAndItsKeepersRefusesNoBystander(t *testing.T) {
	for zone := range 3 {
		for _, kind := range []string{Crash, Cut} {
			t.Run(fmt.Sprint(kind, zone), func(t *testing.T) {
				t.Parallel()
				s := celled(Traffic{Duration: 8 * time.Second, Cold: 400, SurgeAt: time.Second, Hot: 1500, HotKeys: 30})
				for node := zone; node < s.Nodes; node += s.Zones {
					s.Faults = append(s.Faults, Fault{At: 3 * time.Second, For: time.Minute, Node: node, Kind: kind})
				}
				r := Play(t, s)
				b, served := r.Bystanders(), r.Served(6*time.Second)/s.WriteBudget
				t.Logf("bystanders: %+v; then %.2f of the budget was served", b, served)
				if b.Refused > 0 || served < 0.9 {
					t.Error("want none refused, and 0.9")
				}
			})
		}
	}
}
