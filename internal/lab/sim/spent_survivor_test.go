package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// Two of three nodes are up with their disks intact, but one of those disks has no room, and so has missed some writes.
// Writes may be refused. Reads must be served, since a majority is up and one of it has every acknowledged write.
func TestReadsOutliveALeaderBesideASpentDisk(t *testing.T) {
	if knownbug.Fails(t, "H8") {
		return
	}
	t.Parallel()
	const fullAt, killAt, settled = time.Second, 6 * time.Second, 8 * time.Second
	s := Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500},
		ReadBudget: 1000, WriteBudget: 1000, Partitions: 1,
		Traffic: Traffic{Duration: 20 * time.Second, Writes: 0.5, Cold: 100, ColdUnits: []uint32{2}},
		Faults:  []Fault{{Kind: Crash, Node: 0, At: killAt, For: time.Minute}}, // node 0 is the leader
	}
	p := &performance{world: newWorld(s.Seed, nil), Record: &Record{Scenario: s}}
	p.workLimit = 1 << 40
	p.every(func() time.Duration { return 10 * ms }, func() bool {
		if p.began == 0 || p.now < p.began+fullAt {
			return true
		}
		full := p.ranks[1]
		full.fullness = wire.Fullness_SPENT
		full.process.tellConditions()
		return false
	})
	p.judge(p.play)

	var reads, failed int
	for _, o := range p.Outcomes {
		if !o.Write && o.At > settled && o.Decided < s.Traffic.Duration {
			if reads++; !o.Admitted {
				failed++
			}
		}
	}
	if failed > 0 || reads == 0 {
		t.Errorf("%d of %d reads were refused", failed, reads)
	}
}
