package heat

import (
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// Routers let through surplus times what a key is being served, plus trickle
	// requests a second. The leader must go on refusing some: that is how it knows
	// that shedding isn't what limits the key.
	surplus = 1.3
	trickle = 2
	// Shedding less than this share saves less than the hints cost.
	minShare = 0.2
	// A hint is repeated early when the share to let through has changed by this factor.
	worthTelling = 1.3
	// Above this many requests a second, a hot key is announced even if nothing is
	// refused, so that a failover doesn't find routers and successor unprepared.
	announceRate = 50
)

// told is what routers last heard of a key.
type told struct {
	at    time.Duration
	share [Kinds]float64
}

// Hint returns what routers should now be told of the key, or nil. Call it a few times a
// second, after Age. Steady keys are named only if the table is contended: only then
// would a new leader, which doesn't know their habits, take them for hot.
func (k *Key) Hint(now time.Duration, table uint64, contended bool) *wire.HeatHint {
	hot, changed := k.Rank.Hot && k.hot(k.lasting()), false
	var share [Kinds]float64
	for kind := range Kinds {
		share[kind] = k.flows[kind].steer(hot, k.units/max(k.requests, forgetBelow))
		ratio := (1 - share[kind]) / (1 - k.told.share[kind])
		changed = changed || ratio > worthTelling || ratio < 1/worthTelling || share[kind] == 0 && ratio != 1
	}
	age := now - k.told.at
	switch {
	case changed:
	case hot && age >= hintRepeat && (k.refusals >= 1 || k.requests >= announceRate*memory.Seconds()):
	case !hot && age >= 2*hintRepeat && contended && k.habit.usual() > 0 && k.visits >= fewRequests/2:
	default:
		return nil
	}
	k.told = told{now, share}
	k.informed = true // what routers repeat from now on is this leader's own word
	hint := &wire.HeatHint{
		Table: table, Hash: k.Hash, Usual: float32(k.habit.usual()),
		ShedReads: float32(share[Read]), ShedWrites: float32(share[Write]),
	}
	if hot {
		hint.Heat = float32(max(1, k.heat()))
	}
	return hint
}

// steer returns the share of the flow that routers should shed. What they let through
// follows what is served while the leader refuses some, and doubles while it doesn't.
func (f *flow) steer(hot bool, price float64) float64 {
	if f.balked {
		f.allowed = surplus*max(f.served, f.admitted/memory.Seconds()) + trickle*price
	} else {
		f.allowed *= 2
	}
	f.balked = false
	if !hot || f.allowed >= f.demand*(1-minShare) {
		f.allowed = 0
	}
	if f.allowed == 0 {
		return 0
	}
	return min(1-f.allowed/f.demand, maxShare)
}

// Unshed forgets how little the key was served, because it has just been given more room.
func (k *Key) Unshed() {
	for i := range k.flows {
		k.flows[i].allowed, k.flows[i].balked = 0, false
	}
}
