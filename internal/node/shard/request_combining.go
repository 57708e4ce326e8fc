package shard

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/rpc/wire"
)

// leastShare is the part of its price that a write which joins a crowd pays the ceiling on admission, as a rule.
// That is 32 bytes' worth, about the size of its record. The rest is settled once the entry's size is known.
const leastShare = 1.0 / 32

// CombinedStats count the log entries that each held more than one write, and those writes.
type CombinedStats struct{ Entries, Writes uint64 }

// A crowd is the writes to one hot key that will share its next log entry.
//
// They are admitted one by one, and wait in their items' queues like any others. So retries, inquiries, splits and failovers
// need no care here. A crowd says only which of those queues are evaluated by one job, and when. See journal/combined-writes.md.
type crowd struct {
	hash   uint64
	due    time.Duration // when its next job may begin
	queues []*itemQueue  // that wait for it
	// share is what its last entry cost beyond the first unit, as a part of its writes' prices. The next writes pay as much
	// on admission, so that those for which there is no room are refused before they are evaluated.
	share float64
	// overhead is the units that would have been saved had its last entry's writes been added to the entry before.
	overhead float64
}

// crowds are those of one leader. Each is forgotten as soon as it is due and nobody waits.
// Every entry costs the ceiling a unit, so they are few.
type crowds []*crowd

// combines reports whether a request that is about to be admitted is a write that is to share a log entry.
func combines(g *group, c *call) bool {
	req := c.req
	wanted := req.Kind == wire.Request_WRITE && (g.replica.State().Settings.CombineWrites || req.Announced)
	return wanted && (req.PaysFirst() || req.Step != nil && c.inThrong() || admission.Crowded(g.s.now, g.table.admission, req.Hash))
}

// price says how much of the ceiling's part a call defers. A write that has no company may stay alone, and defers nothing.
func (cs crowds) price(c *call) {
	switch k := cs.find(c.req.Hash); {
	case c.combines && k != nil:
		c.ticket.Deferred = 1 - min(max(k.share, leastShare), 1)
	case c.combines && c.fellows.older != nil:
		c.ticket.Deferred = 1 - leastShare
	default:
		c.ticket.Deferred = 0
	}
}

func (cs crowds) find(hash uint64) *crowd {
	for _, k := range cs {
		if k.hash == hash {
			return k
		}
	}
	return nil
}

// of returns the key's crowd. A new one is due at once.
func (cs *crowds) of(hash uint64) *crowd {
	k := cs.find(hash)
	if k == nil {
		k = &crowd{hash: hash}
		*cs = append(*cs, k)
	}
	return k
}

// learn takes an entry of so many units, which holds writes of these prices in all.
func (k *crowd) learn(entry *wire.WriteCommand, units, prices float64) {
	k.share, k.overhead = (units-1)/prices, max(0, 1-units)
	if entry != nil { // each repeats its item in full
		k.overhead += float64(len(entry.Key)+entry.Change.SizeVT()-len(entry.Change.GetPatches())) / item.WriteUnitBytes
	}
}

// excuse keeps the wait for the crowd from using up a call's patience.
func (k *crowd) excuse(now time.Duration, c *call) {
	if c.patience != 0 {
		c.patience += max(0, k.due-now)
	}
}

// review has the crowds that are due evaluated, and returns when it must be called again, or zero.
func (cs *crowds) review(s *server) (next time.Duration) {
	*cs = slices.DeleteFunc(*cs, func(k *crowd) bool { return k.due <= s.now && len(k.queues) == 0 })
	for _, k := range *cs {
		switch {
		case len(k.queues) == 0:
		case k.due > s.now:
			next = earliest(next, k.due)
		default:
			s.runnable = append(s.runnable, k)
		}
	}
	return next
}

// evaluate makes a job of all who wait. The more there is to save by fewer entries, the longer the next one waits.
func (k *crowd) evaluate() {
	if len(k.queues) == 0 {
		return
	}
	queues, l := k.queues, k.queues[0].w.l
	k.queues = nil
	j := newWriteJob(l, true)
	for _, q := range queues {
		j.take(q)
	}
	j.gap = l.pace.Gap(cmp.Or(k.overhead, float64(j.dearest)), l.g.replica.State().GetSettings().GetCeiling())
	k.due = l.s.now + j.gap
	j.handOut()
}
