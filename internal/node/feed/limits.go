package feed

import (
	"cmp"
	"math"
	"sync/atomic"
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
	leastRoom = 4 * shortQueue
	// Keys that aren't to blame for that are spared, until it is this many times as far behind.
	mostRooms = 4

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

// limits decides which writes are refused for the sake of one index.
type limits struct {
	refused *refusals         // nil if none are, or need be counted
	demand  *demand           // nil unless a limit has lately made the index late
	event   *wire.Preparation // the index's, as of its last refusal; it may be nil

	reviewAt        time.Duration
	delivered       average
	limitedUntil    time.Duration // it has lately refused changes for being over a limit
	overBudgetUntil time.Duration // and that was its budget
}

// note takes what a partition of the index has done with one key's changes.
func (ls *limits) note(now time.Duration, o *outlet, changes, delivered int, refusal wire.Refusal) {
	o.delivered.add(now, delivered)
	ls.delivered.add(now, delivered)
	if ls.demand != nil {
		ls.demand.taken += float64(changes)
	}
	if refusal.OverALimit() {
		ls.limitedUntil = now + keyLag
	}
	switch refusal {
	case wire.Refusal_TABLE_BUDGET:
		ls.overBudgetUntil = now + keyLag
	case wire.Refusal_PARTITION_CEILING:
		o.atCeilingUntil = now + keyLag
	}
}

// refusals never change once they are made, but for the rations. So any goroutine may ask them.
type refusals struct {
	index uint64
	seed  keyspace.Seed
	keys  map[string]wire.Refusal // for their own queues
	// These two are for the sake of the whole index, so they leave out the lowest ranks of its demand.
	lateKeys    map[string]wire.Refusal
	partitions  keyspace.Map[wire.Refusal]
	demand      *demand
	sparedRanks int
	event       *wire.Preparation
	crowded     bool // half of the room is taken, and the rest is kept from announced keys and the table's hot ones
	// rations are the changes that each key with a long queue may yet take before the next review. A flood that was
	// let in for all that time would come in pulses, each of which holds up the table's other writers.
	rations map[string]*atomic.Int64
}

// of takes a write to a key of the index. One that a hot key of the table makes ranks as an announced key's, whichever key it feeds.
func (r *refusals) of(key item.Key, ofHotKey bool) wire.Refusal {
	hash := r.seed.Hash(key)
	announced := r.event.NamesKey(hash, key)
	var spared bool
	if r.demand != nil {
		rank := hotKeysRank
		if !ofHotKey {
			rank = r.demand.count(hash, announced)
		}
		spared = r.demand.spares(rank, r.sparedRanks)
	}
	if cause := r.keys[string(key)]; cause != 0 {
		return cause
	}
	if ration := r.rations[string(key)]; ration != nil && ration.Add(-1) < 0 {
		return wire.Refusal_HOT_KEY
	}
	if spared {
		return 0
	} else if (announced || ofHotKey) && r.crowded {
		return wire.Refusal_HOT_KEY
	}
	cause, _ := r.partitions.Get(hash)
	return cmp.Or(r.lateKeys[string(key)], cause)
}

func (l *lane) isLate(now time.Duration) bool {
	return l.changes.Len() > 0 && now-l.oldest().queued >= lateAfter
}

func (l *lane) grewSlowly() bool {
	return l.changes.Back().Value.(*change).queued-l.oldest().queued > keyLag
}

// cause says why an outlet's writers are refused, if their key isn't to blame.
func (ls *limits) cause(now time.Duration, o *outlet) wire.Refusal {
	switch {
	case o.leader == "":
	case now < ls.overBudgetUntil:
		return wire.Refusal_TABLE_BUDGET
	case now < o.atCeilingUntil:
		return wire.Refusal_PARTITION_CEILING
	}
	return wire.Refusal_BUSY
}

func (ls *limits) review(now time.Duration, index uint64, b *backlog, tablesIndexes int) {
	if now < ls.reviewAt {
		return
	}
	// A review looks at every lane, and must stay a small part of the shard's time.
	ls.reviewAt = now + max(reviewEvery, time.Duration(len(b.lanes))*5*time.Microsecond)
	late, room := survey(now, b), b.roomBytes()
	promptRoom := max(room, promptBytes/tablesIndexes)
	r := &refusals{index: index, seed: b.seed, keys: map[string]wire.Refusal{}, lateKeys: map[string]wire.Refusal{}, rations: map[string]*atomic.Int64{}}
	r.sparedRanks = ls.reviewDemand(now, b, late)
	r.demand, r.event = ls.demand, ls.event
	full := ls.fullness(now, b, late.weight)
	r.crowded = r.demand != nil && full >= 0.5
	longestAllowed := 2 * shortQueue * (1 - full) // from half full on, that is ever shorter
	for _, l := range b.lanes {
		switch o := b.outlets.at(l.hash); {
		case l.bytes > max((promptRoom-b.bytes)/2, leastKeyBytes):
			r.keys[l.key] = wire.Refusal_HOT_KEY
		case !l.isLate(now):
		case l.weight > shortQueue && late.room(now, o, l) < 0:
			r.keys[l.key] = wire.Refusal_HOT_KEY
			if o.leader == "" && l.grewSlowly() { // as any key's queue does, if nothing is taken
				r.keys[l.key] = ls.cause(now, o)
			}
		case float64(min(l.weight, shortQueue)) <= longestAllowed:
			if l.weight > shortQueue {
				r.rations[l.key] = new(atomic.Int64)
				r.rations[l.key].Store(int64(late.room(now, o, l) * float64(l.changes.Len()) / float64(l.weight)))
			}
		case l.rest > 0:
			r.lateKeys[l.key] = wire.Refusal_HOT_KEY
		default:
			r.lateKeys[l.key] = ls.cause(now, o)
		}
	}
	// A key that has nothing waiting is refused only once keys like it have taken all the room.
	if ls.fullness(now, b, late.coldWeight) >= 1 {
		for hashes, o := range b.outlets.byHash.Overlapping(keyspace.All) {
			if _, isLate := late.longQueues[o]; isLate || b.bytes >= 2*promptRoom {
				r.partitions.Set(hashes, ls.cause(now, o))
			}
		}
	}
	if ls.refused = r; len(r.keys)+len(r.lateKeys)+len(r.rations)+r.partitions.Len() == 0 && r.demand == nil {
		ls.refused = nil
	}
}

// reviewDemand follows the demand for as long as a limit makes the index late, and returns how many of its ranks are spared: -1 if no write is.
func (ls *limits) reviewDemand(now time.Duration, b *backlog, late lateKeys) int {
	if now >= ls.limitedUntil || ls.demand == nil && late.weight == 0 {
		ls.demand = nil
		return 0
	}
	if ls.demand == nil {
		ls.demand = &demand{since: now, faded: now}
	}
	full := min(ls.fullness(now, b, late.weight), float64(late.weight)/max(leastRoom, ls.demand.takes(now)*indexLag.Seconds()))
	switch fitting := ls.demand.review(now); {
	case b.bytes >= b.roomBytes() || full >= mostRooms:
		return -1
	case ls.demand.unsettled(now) && full < mostRooms-1 && b.bytes < b.roomBytes()/2:
		return max(fitting, chanceRanks)
	default:
		return fitting
	}
}

// fullness returns the part of the index's room that is taken, if so much is late.
func (ls *limits) fullness(now time.Duration, b *backlog, lateWeight int) float64 {
	full := float64(b.bytes) / float64(b.roomBytes())
	if now < ls.limitedUntil {
		full = max(full, float64(lateWeight)/max(leastRoom, ls.delivered.read(now)*float64(indexLag/keyLag)))
	}
	return full
}

// lateKeys sums up those of an index.
type lateKeys struct {
	longQueues map[*outlet]int // for each outlet that has any late key
	weight     int             // in which none counts for more than a short queue
	coldWeight int             // of those that aren't hot, and have next to no queue
}

// room returns the weight by which a long queue may yet grow.
func (late lateKeys) room(now time.Duration, o *outlet, l *lane) float64 {
	return o.delivered.read(now)/float64(late.longQueues[o]) - float64(l.weight)
}

func survey(now time.Duration, b *backlog) lateKeys {
	late := lateKeys{longQueues: map[*outlet]int{}}
	for _, l := range b.lanes {
		if !l.isLate(now) {
			continue
		}
		long := 0
		if l.weight > shortQueue {
			long = 1
		} else if l.weight <= maxWeight && l.rest == 0 {
			late.coldWeight += l.weight
		}
		late.weight += min(l.weight, shortQueue)
		late.longQueues[b.outlets.at(l.hash)] += long
	}
	return late
}
