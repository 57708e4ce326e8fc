package feed

import (
	"math"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// These bound what one node holds for one index. Lengths of queues are weights: see weightOf.
const (
	reviewEvery = 50 * time.Millisecond

	// A key is late once a change has waited for lateAfter. Its writers are then refused if its queue
	// is longer than shortQueue, and than its part of what its partition has taken in the last keyLag.
	lateAfter  = 500 * time.Millisecond
	shortQueue = 64
	keyLag     = 2 * time.Second

	// An index that is at its budget or a ceiling may fall behind by indexLag, or by leastRoom if that is more.
	indexLag  = 10 * time.Second
	leastRoom = 512

	// Whatever holds it up, it may fall behind by roomBytes. Beyond that, only its partitions that keep up are fed, and beyond twice that, none.
	roomBytes = 32 << 20
	// One key may take half of the room that is free, or leastKeyBytes.
	leastKeyBytes = 512 << 10
)

// An average is a sum over about the last keyLag.
type average struct {
	sum float64
	at  time.Duration
}

func (a *average) read(now time.Duration) float64 {
	return a.sum * math.Exp(float64(a.at-now)/float64(keyLag))
}

func (a *average) add(now time.Duration, n int) { a.sum, a.at = a.read(now)+float64(n), now }

// A trouble is the limit of its own at which an index has lately refused changes.
type trouble struct {
	cause wire.Refusal
	until time.Duration
}

// limits decides which writes are refused for the sake of one index.
type limits struct {
	refused *refusals // nil if none are

	reviewAt     time.Duration
	delivered    average
	limitedUntil time.Duration // it has lately refused changes for being over a limit
}

// note takes what a partition of the index has done with one key's changes.
func (ls *limits) note(now time.Duration, o *outlet, delivered int, refusal wire.Refusal) {
	o.delivered.add(now, delivered)
	ls.delivered.add(now, delivered)
	if refusal.OverALimit() {
		ls.limitedUntil = now + keyLag
		if refusal != wire.Refusal_HOT_KEY {
			o.trouble = trouble{refusal, now + keyLag}
		}
	}
}

// refusals never change once they are made, so any goroutine may read them.
type refusals struct {
	index      uint64
	seed       keyspace.Seed
	keys       map[string]wire.Refusal
	partitions keyspace.Map[wire.Refusal]
}

func (r *refusals) of(key item.Key) wire.Refusal {
	if cause := r.keys[string(key)]; cause != 0 {
		return cause
	}
	cause, _ := r.partitions.Get(r.seed.Hash(key))
	return cause
}

func (l *lane) isLate(now time.Duration) bool {
	return l.changes.Len() > 0 && now-l.oldest().queued >= lateAfter
}

// cause says why the outlet's writers are refused, if their key isn't to blame.
func (o *outlet) cause(now time.Duration) wire.Refusal {
	if now < o.trouble.until {
		return o.trouble.cause
	}
	return wire.Refusal_BUSY
}

func (ls *limits) review(now time.Duration, index uint64, b *backlog) {
	if now < ls.reviewAt {
		return
	}
	// A review looks at every lane, and must stay a small part of the shard's time.
	ls.reviewAt = now + max(reviewEvery, time.Duration(len(b.lanes))*5*time.Microsecond)
	longQueues, full := ls.survey(now, b)
	r := &refusals{index: index, seed: b.seed, keys: map[string]wire.Refusal{}}
	for _, l := range b.lanes {
		switch o := b.outlets.at(l.hash); {
		case l.bytes > max((roomBytes-b.bytes)/2, leastKeyBytes):
			r.keys[l.key] = wire.Refusal_HOT_KEY
		case !l.isLate(now):
		case l.weight > shortQueue && float64(l.weight*longQueues[o]) > o.delivered.read(now):
			r.keys[l.key] = wire.Refusal_HOT_KEY
		case float64(min(l.weight, shortQueue)) > 2*shortQueue*(1-full): // from half full on, ever shorter queues
			r.keys[l.key] = o.cause(now)
		}
	}
	if full >= 1 {
		for hashes, o := range b.outlets.byHash.Overlapping(keyspace.All) {
			if _, late := longQueues[o]; late || b.bytes >= 2*roomBytes {
				r.partitions.Set(hashes, o.cause(now))
			}
		}
	}
	if ls.refused = r; len(r.keys) == 0 && r.partitions.Len() == 0 {
		ls.refused = nil
	}
}

// survey returns the outlets that have late keys, with how many of those have long queues, and the part of the index's room that is taken.
// No key counts for more than a short queue, so a few hot ones can't fill that room.
func (ls *limits) survey(now time.Duration, b *backlog) (longQueues map[*outlet]int, full float64) {
	longQueues = map[*outlet]int{}
	behind := 0
	for _, l := range b.lanes {
		if l.isLate(now) {
			behind += min(l.weight, shortQueue)
			longQueues[b.outlets.at(l.hash)] += min(l.weight/(shortQueue+1), 1)
		}
	}
	if full = float64(b.bytes) / roomBytes; now < ls.limitedUntil {
		full = max(full, float64(behind)/max(leastRoom, ls.delivered.read(now)*float64(indexLag/keyLag)))
	}
	return longQueues, full
}
