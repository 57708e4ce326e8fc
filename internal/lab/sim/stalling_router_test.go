//go:build !race

package sim

import (
	"testing"
	"time"
)

// Promise 6. One router of three is paused for 0.7 s in every 1.7 s. Those who use the other two should notice nothing of that.
func TestARouterThatKeepsStallingKeepsNoOtherRoutersBystandersWaiting(t *testing.T) {
	t.Parallel()
	var stalls []Fault
	for at := time.Second; at < 17*time.Second; at += 1700 * ms {
		stalls = append(stalls, Fault{Kind: RouterPause, At: at, For: 700 * ms})
	}
	wantFewWaitsBesideASlowCrowd(t, stalls)
}

// The control: the same surge, with no stalls.
func TestFewBystandersWaitBesideACrowdThatOverloadsTheBudget(t *testing.T) {
	t.Parallel()
	wantFewWaitsBesideASlowCrowd(t, nil)
}

// wantFewWaitsBesideASlowCrowd sends 250 keys two writes a second each, on a budget of 200. It leaves out the first router's requests.
// The limit is far from both results: in 16 seeds, up to 7% waited for over a second with no stalls, and 30% or more with them.
func wantFewWaitsBesideASlowCrowd(t *testing.T, faults []Fault) {
	const surgeAt, mostPercent = 6 * time.Second, 15
	var asked, slow int
	var excuses []Excuse
	if faults != nil { // the stalling router's own requests are late
		excuses = append(excuses, OpenBug("F17", 60, NotKeptWaiting))
	}
	for seed := range uint64(3) {
		r := Play(t, Scenario{
			Seed: seed, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500},
			ReadBudget: 200, WriteBudget: 200, Partitions: 4, Faults: faults,
			Traffic: Traffic{Duration: 18 * time.Second, Writes: 1, Cold: 66, BurstShare: 0.55, BurstSize: 3, SurgeAt: surgeAt, Hot: 500, HotKeys: 250},
		}, excuses...)
		for _, o := range r.Outcomes {
			if o.Class != Hot && o.Router != 0 && o.At > surgeAt {
				if asked++; o.Decided-o.At > time.Second || !o.Admitted {
					slow++
				}
			}
		}
	}
	if t.Logf("%d of the bystanders' %d writes were refused, or waited for over a second", slow, asked); 100*slow > mostPercent*asked {
		t.Errorf("that is over %d%%", mostPercent)
	}
}
