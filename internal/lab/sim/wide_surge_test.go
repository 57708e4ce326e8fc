//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// The brief's tournament: within two seconds, most of a table's traffic lands on a few hundred keys. There is no fault, and
// the table is within its budget. The nodes' links carry the ordinary keys with room to spare, but not the surge as well.
// "Overload costs only the excess, and hot keys pay first." Five seconds are allowed for finding out which keys are hot.
func TestHotKeysPayFirstWhenASurgeOnHundredsOfKeysFillsTheLinks(t *testing.T) {
	if knownbug.Fails(t, "F1") {
		return
	}
	t.Parallel()
	const surgeAt, settled, end = 6 * time.Second, 13 * time.Second, 24 * time.Second
	for _, hotKeys := range []int{20, 100, 300} {
		t.Run(fmt.Sprint(hotKeys, " keys"), func(t *testing.T) {
			t.Parallel()
			r := Play(Scenario{
				Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500, NodeLink: Link{Packets: 1e6, Bytes: 90_000}},
				ReadBudget: 2000, WriteBudget: 2000, Partitions: 16, Reshape: true,
				Traffic: Traffic{Duration: end, Writes: 0.4, Cold: 400, SurgeAt: surgeAt, Ramp: 2 * time.Second, Hot: 1400, HotKeys: hotKeys},
			})
			var bystanders, refused, hotServed int
			for _, o := range r.Outcomes {
				switch {
				case o.At < surgeAt && !o.Admitted:
					t.Fatalf("refused before the surge: %+v", o)
				case o.At < settled:
				case o.Class != Hot:
					if bystanders++; !o.Admitted {
						refused++
					}
				case o.Admitted:
					hotServed++
				}
			}
			if refused > 0 {
				t.Errorf("from %v to %v into the surge, %d of %d bystanders were refused, while hot keys were served %d times",
					settled-surgeAt, end-surgeAt, refused, bystanders, hotServed)
			}
		})
	}
}
