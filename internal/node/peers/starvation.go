package peers

import (
	"math"
	"time"
)

const (
	// A node is starved if work waits this long for a shard, on average over waitMemory, and so many times longer than at most of its peers.
	// One wait of about half a second is enough, which is longer than peers would bear silence.
	starvedAt, starvedRatio = 150 * time.Millisecond, 5
	waitMemory              = 500 * time.Millisecond
)

// A Pulse tells from outside a shard's thread how long work has waited for it. Pings can't: another thread answers them.
type Pulse struct {
	turns uint64
	since time.Duration // the first look that found work waiting after so many turns, or zero
}

// Look takes the number of turns that the shard has ended, and whether it has work. It returns how long that has waited, at least.
func (p *Pulse) Look(now time.Duration, turns uint64, hasWork bool) time.Duration {
	switch {
	case !hasWork:
		p.since = 0
		return 0
	case p.since == 0 || turns != p.turns:
		p.turns, p.since = turns, now
	}
	return now - p.since
}

// ShardsWaited takes the longest wait that the shards' pulses show. Call it before each Tick.
func (t *Tracker) ShardsWaited(now, wait time.Duration) {
	elapsed := now - t.waitSampled
	if t.waitSampled = now; now-t.due > lateTick {
		return // the whole process was held up, which its peers judge by its pings
	}
	t.shardWait = wait + time.Duration(float64(t.shardWait-wait)*math.Exp(-float64(elapsed)/float64(waitMemory)))
}

// starved reports whether the node's shards are far slower to take up work than those of the peers that could lead in its place.
func (t *Tracker) starved(now time.Duration) bool {
	if t.shardWait < starvedAt {
		return false
	}
	var prompt, late int
	for _, p := range t.peers {
		switch {
		case !p.Alive || now-p.heardAt > p.patience(now):
		case p.shardWait < t.shardWait/starvedRatio:
			prompt++
		default:
			late++
		}
	}
	return prompt > max(1, 2*late)
}
