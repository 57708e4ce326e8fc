//go:build !race

package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// The verdict holds the promises: no write is unknown without a fault, and no retry is throttled whose write took effect.
// Each fault here outlasts a request's deadline, while hot keys' writes are refused all around it and tried again.
func TestARetryOfAHotKeysWriteIsNotThrottledIfItTookEffect(t *testing.T) {
	t.Parallel()
	t.Run("as shedding begins", func(t *testing.T) { retryHotKeysAroundFaults(t, 4*time.Second) })
	t.Run("once it has settled", func(t *testing.T) { retryHotKeysAroundFaults(t, 6*time.Second) })
}

func retryHotKeysAroundFaults(t *testing.T, at time.Duration) {
	t.Parallel()
	const long = 4100 * ms
	pause := func(node int, d time.Duration) Fault { return Fault{Kind: Pause, Node: node, At: at, For: d} }
	for name, faults := range map[string][]Fault{
		"the followers pause": {pause(1, long), pause(2, long)},
		"all pause":           {pause(0, long), pause(1, long), pause(2, long)},
		"the leader crashes while its followers pause": {pause(1, long), pause(2, long), {Kind: Crash, At: at + time.Second, For: time.Minute}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A leader may find its followers silent before it has logged another write. If their disks are slow first, some write is sure to be in its log.
			slow := func(node int) Fault { return Fault{Kind: "slow disk", Node: node, At: at - 200*ms, For: 200 * ms} }
			inquired, unknown := false, false
			for _, faults := range [][]Fault{faults, append([]Fault{slow(1), slow(2)}, faults...)} {
				r := Play(t, Scenario{
					Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 100}, ReadBudget: 1000, WriteBudget: 1000, Partitions: 1, Faults: faults,
					Traffic: Traffic{Duration: at + 6*time.Second, Writes: 1, Hot: 600, HotKeys: 2, Retries: 60},
				})
				inquired, unknown = r.Counts["request IDs inquired about"] > 0, r.Report.Outcomes["unknown"] > 0
			}
			if !inquired || !unknown {
				t.Errorf("the story with slow disks needs writes that were unknown (%t), and retries that were refused (%t)", unknown, inquired)
			}
		})
	}
}

// This is the second run of TestSeedsWithAColdDisk, with no time allowed for the check of a throttled write.
func TestACheckedRefusalWaitsForOnlyOneReadOfAColdDisk(t *testing.T) {
	if knownbug.Fails(t, "F330", "a hot key's request does not wait long") {
		return
	}
	s, _ := scenarioOf(firstColdSeed + 1)
	s.CheckTime = 0
	Play(t, s)
}
