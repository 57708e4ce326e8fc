package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// The load leaps from a part of what the links can carry to many times that, and no key is hot.
func TestTheOnsetOfAPlateauLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	playOnsets(t, 12)
}

// About one seed in 300 fails, and which ones changes with the code. So it takes many to be sure of showing it.
func TestNoOnsetOfAPlateauLeavesAWriteInDoubt(t *testing.T) {
	if knownbug.FailsSlowly(t, "F15", `writes ended unknown, and there were`) {
		return
	}
	playOnsets(t, 1000)
}

func playOnsets(t *testing.T, seeds uint64) {
	const onset, partitions = 2 * time.Second, 100
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := Play(t, Scenario{
				Seed:       seed,
				Cluster:    Cluster{Nodes: 3, Routers: 4, Ceiling: 10_000, NodeLink: Link{Packets: 1e5, Bytes: float64(60_000 + seed%4*30_000)}},
				ReadBudget: 9000, WriteBudget: 9000, Partitions: partitions,
				Traffic: Traffic{Duration: onset + 7*time.Second, Writes: 0.3, Cold: 100, SurgeAt: onset, Hot: float64(1000 + seed%3*1000), HotKeys: 200_000},
				Faults:  []Fault{{Kind: Burst3, At: onset, For: 7 * time.Second}}, // for which nobody is owed service
			})
			unknown := 0
			for _, o := range r.Outcomes {
				if o.Unknown {
					unknown++
				}
			}
			if elections := r.Counts["elections"] - partitions; unknown > 0 || elections > 0 {
				t.Errorf("%d writes ended unknown, and there were %d elections", unknown, elections)
			}
		})
	}
}

func TestAPacedLinkThatIsNotFullCarriesNearlyAllThatIsAsked(t *testing.T) {
	t.Parallel()
	r := Play(t, Scenario{
		Cluster:    Cluster{Nodes: 3, Routers: 3, Ceiling: 5000},
		ReadBudget: 4000, WriteBudget: 4000, Partitions: 6,
		Traffic: Traffic{Duration: 14 * time.Second, Writes: 0.5, Cold: 1000},
		Faults:  []Fault{{Kind: Lag, At: 2 * time.Second, For: 10 * time.Second, Delay: 100 * ms}},
	})
	if b := r.Bystanders(); b.Refused*50 > b.Requests {
		t.Errorf("%+v", b)
	}
}
