//go:build !race

package sim

import (
	"testing"
	"time"
)

// Unannounced, these 500 slow keys get bystanders refused (F17). The fault comes first, so it is a successor that must know them.
func TestAnAnnouncementOutlastsFaults(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{Crash, Handover, SplitOrMerge, "new control", "empty disk", "blackout"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := slowCrowd(500)
			s.Announce, s.Traffic.SurgeAt, s.Traffic.Duration = Announced, 12*time.Second, 18*time.Second
			s.Faults = []Fault{{Kind: kind, At: time.Second, For: time.Second}}
			if b := Play(t, s).Bystanders(); b.Refused > 0 || b.Longest > 50*ms {
				t.Errorf("%+v", b)
			}
		})
	}
}

// To rank as hot matters only at a limit, and a window that closes for a failover is none.
// A budget's level can dip for a moment as a cut heals, which refuses a request or two.
func TestAnnouncedKeysThatStayQuietAreServedThroughAFailover(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{Crash, Pause, Cut, Handover} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				s := Scenario{
					Seed: seed, Cluster: Cluster{Nodes: 4, Routers: 2, Ceiling: 500}, ReadBudget: 1000, WriteBudget: 1000, Partitions: 8, Announce: FarTooMany,
					Traffic: Traffic{Duration: 10 * time.Second, Writes: 0.5, Cold: 300, Returning: 0.5},
					Faults:  []Fault{{Kind: kind, Node: int(seed), At: 3 * time.Second, For: 3 * time.Second}},
				}
				if b := Play(t, s, NoBystanders).Bystanders(); b.Refused*1000 > b.Requests {
					t.Errorf("seed %d: %+v", seed, b)
				}
			}
		})
	}
}
