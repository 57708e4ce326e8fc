package heat

import (
	"iter"
	"math"
	"slices"
	"time"
)

const (
	// MaxKeys bounds the keys tracked for one table on one node, at about 1 MiB.
	// When it is reached, a new key replaces the coolest of evictionSample.
	MaxKeys        = 4096
	evictionSample = 8

	// A key's first request leaves only a glimpse, kept for one to two generations.
	// A generation ends after glimpseTime, or at maxGlimpses under a flood of
	// distinct keys, when a key must come back sooner to be noticed.
	glimpseTime = 2 * time.Second
	maxGlimpses = 8192

	// A key is forgotten when its recent requests have faded to this.
	forgetBelow = 0.5
)

// A Tracker follows the keys of one table on one node. Its counts are exact, so
// no cold key is ever mistaken for a hot one; its memory is bounded by forgetting
// the coolest. The zero Tracker is empty, and needs SetCeiling.
type Tracker struct {
	octaves float64
	keys    []*Key
	byHash  map[uint64]*Key
	hand    int // where the next search for a key to evict starts
	busy    int // keys, at the last Age

	glimpses, older map[uint64]glimpse
	generation      time.Duration // when glimpses began
}

type glimpse struct {
	at       time.Duration
	units    uint32
	waitedMs uint16
	write    bool
}

// An Offer is a request as heat sees it.
type Offer struct {
	Hash   uint64
	Kind   Kind
	Units  uint32        // the least that it can cost
	Shed   float64       // requests that a router refused for this one
	Waited time.Duration // at its router
	// Contended is for how long its partition or its budget has been at the limit, or zero.
	Contended time.Duration
	// Watched is for how long this node has been seeing its partition's traffic.
	Watched time.Duration
	// NewLeader says that the key's past was seen by another node, which said this of it.
	NewLeader   bool
	Heat, Usual float64
}

// SetCeiling scales grades so that a key which is served at the ceiling is near MaxGrade.
func (t *Tracker) SetCeiling(ceiling float64) {
	t.octaves = max(8, math.Log2(1+ceiling*memory.Seconds()))
}

// Observe counts a request and ranks it. It returns nil for a cold key's first request.
func (t *Tracker) Observe(now time.Duration, o Offer) *Key {
	k := t.byHash[o.Hash]
	if k == nil {
		if _, seen := t.glimpse(o.Hash); !seen && o.Heat == 0 && o.Usual == 0 && o.Shed == 0 {
			t.note(now, o)
			return nil
		}
		k = t.Track(now, o.Hash)
	}
	k.fade(now)
	k.inherit(o)
	if k.refusals >= usualRefusals && k.lasting() >= losingSurprise {
		k.habit = newHabit(now)
	} else if o.Contended > 0 {
		k.habit.interrupt(now, now-o.Contended)
	}
	k.habit.date(now-o.Contended, o.Watched-o.Contended)
	k.Rank = k.rank(now, t.octaves)
	// It may be a steady key, whose requests piled up while there was no leader.
	doubted := o.NewLeader && o.Heat == 0 && k.refusals < 1 && k.requests < usualLimit*usualEpoch.Seconds()
	if doubted && k.Rank.Hot && !k.Rank.Suspect {
		k.Rank = suspect(1)
	}
	if visits := k.offer(now, o); o.Contended == 0 {
		k.habit.count(now, visits)
	}
	return k
}

// inherit takes an earlier leader's word for a key, once.
func (k *Key) inherit(o Offer) {
	if k.informed || o.Heat == 0 && o.Usual == 0 {
		return
	}
	k.informed = true
	if o.Usual > 0 && o.Heat == 0 {
		k.habit.inherit(o.Usual)
	}
	if missing := o.Heat - k.heat(); missing > 0 {
		k.requests, k.visits, k.run = max(k.requests, 2*manyVisits), max(k.visits, 2*manyVisits), 0
		for i := range k.flows {
			k.flows[i].admitted += missing / float64(Kinds)
		}
	}
}

// Find returns the key with this hash, or nil if it isn't followed.
func (t *Tracker) Find(hash uint64) *Key { return t.byHash[hash] }

// Track returns the key with this hash, which it starts to follow if need be.
func (t *Tracker) Track(now time.Duration, hash uint64) *Key {
	if k := t.byHash[hash]; k != nil {
		return k
	}
	k := &Key{Hash: hash, at: now, habit: newHabit(now)}
	if g, seen := t.glimpse(hash); seen {
		first := Offer{Kind: Read, Units: g.units, Waited: time.Duration(g.waitedMs) * time.Millisecond}
		if g.write {
			first.Kind = Write
		}
		k.at, k.habit, k.Turn[first.Kind] = g.at, newHabit(g.at), g.at
		k.habit.visits = k.offer(g.at, first)
		k.Admit(first.Kind, float64(g.units))
	}
	if t.byHash == nil {
		t.byHash = map[uint64]*Key{}
	}
	t.byHash[hash] = k
	if len(t.keys) < MaxKeys {
		t.keys = append(t.keys, k)
	} else {
		i := t.coolest(now)
		delete(t.byHash, t.keys[i].Hash)
		t.keys[i] = k
	}
	return k
}

func (t *Tracker) coolest(now time.Duration) int {
	best := t.hand
	for range evictionSample {
		t.keys[t.hand].fade(now)
		if t.keys[t.hand].requests < t.keys[best].requests {
			best = t.hand
		}
		t.hand = (t.hand + 1) % MaxKeys
	}
	return best
}

func (t *Tracker) glimpse(hash uint64) (glimpse, bool) {
	g, seen := t.glimpses[hash]
	if !seen {
		g, seen = t.older[hash]
	}
	return g, seen
}

func (t *Tracker) note(now time.Duration, o Offer) {
	if len(t.glimpses) >= maxGlimpses {
		t.rotate(now)
	}
	if t.glimpses == nil {
		t.glimpses = make(map[uint64]glimpse, len(t.older))
	}
	t.glimpses[o.Hash] = glimpse{now, o.Units, uint16(min(o.Waited, recent).Milliseconds()), o.Kind == Write}
}

func (t *Tracker) rotate(now time.Duration) {
	t.older, t.glimpses, t.generation = t.glimpses, nil, now
}

// Age brings every key's counts up to date, and forgets the keys that have cooled.
// Call it a few times a second.
func (t *Tracker) Age(now time.Duration) {
	if now-t.generation >= glimpseTime {
		t.rotate(now)
	}
	t.busy = 0
	t.keys = slices.DeleteFunc(t.keys, func(k *Key) bool {
		k.fade(now)
		k.flows[Read].relent()
		k.flows[Write].relent()
		cooled := k.requests < forgetBelow && k.InFlight == 0
		if cooled {
			delete(t.byHash, k.Hash)
		} else if k.Busy() {
			t.busy++
		}
		return cooled
	})
}

// Keys yields the keys being followed, as of the last Age or their last request.
func (t *Tracker) Keys() iter.Seq[*Key] { return slices.Values(t.keys) }

// Busy counts the keys that were busy at the last Age.
func (t *Tracker) Busy() int { return t.busy }

// Empty reports whether the Tracker remembers nothing.
func (t *Tracker) Empty() bool { return len(t.keys)+len(t.glimpses)+len(t.older) == 0 }
