package peers

import (
	"math"
	"time"
)

const (
	// A node is starved if work waits this long for a shard, on average over waitMemory, and so many times longer than at most of its peers.
	starvedAt, starvedRatio = 150 * time.Millisecond, 5
	waitMemory              = 500 * time.Millisecond
	// It must also be in a long wait that began soon after another ended. A shard can hand over only once
	// its wait is over, so after a single one, however long, that would cost a failover and cure nothing.
	longWait, recursWithin = 250 * time.Millisecond, 2 * time.Second
	// But a shard that has waited this long, at once or in a row, may get no turn before its requests fail, so the node falls silent, for long enough to be given up.
	stuckAfter, shortestSilence = 2 * time.Second, deadAfter + 2*Interval
)

// shardWaits sum up how long work waits for a node's shards.
type shardWaits struct {
	mean, latest time.Duration
	sampled      time.Duration
	longEnded    time.Duration // when a long wait last did, or zero
	before       time.Duration // the long waits that led straight up to the latest, which a request may have sat through too
	witnessed    time.Duration // as much of the latest as passed while the rest of the process ran
}

func (w *shardWaits) add(now, wait time.Duration) {
	if w.latest >= longWait && wait < w.latest {
		w.longEnded, w.before = now, w.before+w.witnessed
	} else if now-wait-w.longEnded > longWait {
		w.before = 0
	}
	w.mean = wait + time.Duration(float64(w.mean-wait)*math.Exp(-float64(now-w.sampled)/float64(waitMemory)))
	w.witnessed = min(wait, w.witnessed+now-w.sampled)
	w.latest, w.sampled = wait, now
}

func (w *shardWaits) chronic() bool {
	began := w.sampled - w.latest
	return w.mean >= starvedAt && w.latest >= longWait && w.longEnded != 0 && (began-w.longEnded).Abs() < recursWithin
}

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
	if now-t.due > lateTick { // the whole process was held up, which its peers judge by its pings
		t.waits = shardWaits{sampled: now, witnessed: min(wait, t.waits.witnessed)}
	} else {
		t.waits.add(now, wait)
	}
	t.reviewSilence(now, t.waits.witnessed)
}

// reviewSilence has the node fall silent when a shard has waited far too long, and its peers' shards have not.
//
// That happens once for as long as the node stays slow. It leads nothing afterwards, and each
// silence makes work for every group on the node, which could be the next long wait.
func (t *Tracker) reviewSilence(now, wait time.Duration) {
	switch {
	case t.stuck:
		t.stuck = wait >= stuckAfter || now < t.fellSilent+shortestSilence
	case t.fellSilent != 0 && t.Slow():
	case (wait >= stuckAfter || t.Slow() && wait >= longWait && wait+t.waits.before >= stuckAfter) && t.peersWaitUnder(now, starvedAt):
		t.stuck, t.fellSilent = true, now
	default:
		t.fellSilent = 0
	}
}

// Stuck reports whether the node must answer no pings. Its followers have promised not to desert a node that does, and its shard can't hand over.
func (t *Tracker) Stuck() bool { return t.stuck }

// workWaits is how long work waits for a shard, or for a read of the disk.
func (t *Tracker) workWaits() time.Duration { return max(t.waits.mean, t.reads.usual()) }

// starved reports whether the node's shards or its disk are far slower than those of the peers that could lead in its place.
func (t *Tracker) starved(now time.Duration) bool {
	return t.stuck || (t.waits.chronic() || t.reads.usual() >= starvedAt) && t.peersWaitUnder(now, t.workWaits()/starvedRatio)
}

// peersWaitUnder reports whether work waits less than the limit at over two thirds of the live peers, and at two or more.
func (t *Tracker) peersWaitUnder(now, limit time.Duration) bool {
	var prompt, late int
	for _, p := range t.peers {
		switch {
		case !p.Alive || now-p.heardAt > p.patience(now):
		case p.shardWait < limit:
			prompt++
		default:
			late++
		}
	}
	return prompt > max(1, 2*late)
}
