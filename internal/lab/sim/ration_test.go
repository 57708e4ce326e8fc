//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// writeStorm has five keys written far beyond their table's budget, from 1 s to 5 s. At its level, every throttle needs a question.
func writeStorm(routers int, rate float64) Scenario {
	return Scenario{
		Seed: 1, Level: 5, Cluster: Cluster{Nodes: 3, Routers: routers, Ceiling: 20_000}, ReadBudget: 20_000, WriteBudget: 180, Partitions: 1,
		Traffic: Traffic{Duration: 5 * time.Second, Writes: 0.3, Cold: 400, SurgeAt: time.Second, Hot: rate, HotKeys: 5},
		Amend: func(_ Traffic, requests []Request) []Request {
			for i, r := range requests {
				requests[i].Write = r.Write || r.Class == Hot
			}
			return requests
		},
	}
}

// Ordinary requests take about 500 packets a second, and a packet for each throttle would add 3,000.
func TestThrottlesCostALeaderFewPacketsHoweverManyRoutersAsk(t *testing.T) {
	t.Parallel()
	for _, routers := range []int{8, 32, 128} {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			t.Parallel()
			s := writeStorm(routers, 3000)
			s.GameServers = 40
			r := Play(t, s)
			asked, unasked := r.Counts["request IDs inquired about"], r.Counts["writes refused unasked"]
			if packets := r.Packets["requests"]; packets > 1400 || asked < 2000 || routers == 8 && unasked > 0 {
				t.Errorf("routers sent %d packets in a second; they asked about %d writes, and gave %d a 503", packets, asked, unasked)
			}
		})
	}
}

// The one pool is about half full with throttles that don't wait.
func TestRationedInquiriesStarveNoPool(t *testing.T) {
	t.Parallel()
	for _, routers := range []int{8, 128} {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			t.Parallel()
			s := writeStorm(routers, 6000)
			s.GameServers = 1
			var waits []time.Duration
			for _, o := range Play(t, s).Outcomes {
				if o.Class != Hot && o.At > 3*time.Second {
					waits = append(waits, o.Decided-o.At)
				}
			}
			if slices.Sort(waits); waits[len(waits)*9/10] > 20*ms {
				t.Errorf("a tenth of the pool's other requests took %v or more", waits[len(waits)*9/10])
			}
		})
	}
}
