package controller

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// maxListedWrites is how many writes are told apart for one name, at 4 bytes each; maxListedInAll, for all names.
	maxListedWrites, maxListedInAll = 1 << 15, 1 << 22
	// barredDatesWait is how long a table stays CREATING if it inherits a bar on dates. A signature is dated to the
	// second, so it then serves at once every client whose clock is less than two seconds slow.
	barredDatesWait = 3 * time.Second
	// forgetNamesEvery paces the walk over all names.
	forgetNamesEvery = time.Minute
)

// earlierWrites remembers, by name, the last writes of tables that have been deleted. A client's write names its table
// only by name, so a late copy of one would find the next table of that name, which has no record of its ID.
//
// Routers refuse such copies. Dates alone would also shut out a client whose clock is slow, so the writes are listed.
// Only if there are too many are all dates barred, up to the deletion's or the latest that a write bore.
type earlierWrites struct {
	byName     map[string]*wire.EarlierWrites // replaced, never altered
	listed     int
	nextForget time.Duration

	uptime *uptime
	date   func() int64
	out    *outbox
}

// take adds one partition's writes to those of its table, which is being deleted.
func (t *table) take(writes *wire.RecentWrites) {
	if t.recent == nil {
		t.recent = new(wire.RecentWrites)
	}
	r := t.recent
	r.LatestSignedMs, r.AheadMs = max(r.LatestSignedMs, writes.LatestSignedMs), max(r.AheadMs, writes.AheadMs)
	r.Fingerprints = append(r.Fingerprints, writes.Fingerprints...)
	if r.TooMany || writes.TooMany || len(r.Fingerprints) > maxListedWrites {
		r.Fingerprints, r.TooMany = nil, true
	}
}

// listingLimit returns how many writes one partition may list: twice its share, but no more than the table has room for.
func (t *table) listingLimit() uint32 {
	if t.recent.GetTooMany() {
		return 0
	}
	return uint32(min(max(2*maxListedWrites/t.partitions.Len(), 256), maxListedWrites-len(t.recent.GetFingerprints())))
}

// add takes the writes of a table that is gone. Those of its predecessors may still matter too.
func (e *earlierWrites) add(now time.Duration, name string, writes *wire.RecentWrites) {
	if len(writes.GetFingerprints()) == 0 && !writes.GetTooMany() {
		return
	}
	before, date := e.byName[name], e.date()
	next := &wire.EarlierWrites{
		StampMs:       e.uptime.stamp(now),
		AllUntilMs:    before.GetAllUntilMs(),
		ListedUntilMs: max(before.GetListedUntilMs(), writes.LatestSignedMs, date+int64(writes.AheadMs)), // a retry is signed anew
		Fingerprints:  slices.Concat(before.GetFingerprints(), writes.Fingerprints),
	}
	slices.Sort(next.Fingerprints)
	next.Fingerprints = slices.Compact(next.Fingerprints)
	e.drop(name)
	if n := len(next.Fingerprints); writes.TooMany || n > maxListedWrites || e.listed+n > maxListedInAll {
		next.AllUntilMs, next.Fingerprints = max(next.AllUntilMs, before.GetListedUntilMs(), writes.LatestSignedMs, date), nil
		next.ListedUntilMs = 0
	}
	e.load(name, next)
	e.out.put(earlierWritesPrefix+name, next)
}

func (e *earlierWrites) load(name string, writes *wire.EarlierWrites) {
	e.byName[name] = writes
	e.listed += len(writes.Fingerprints)
}

func (e *earlierWrites) drop(name string) {
	e.listed -= len(e.byName[name].GetFingerprints())
	delete(e.byName, name)
}

// holdsBack reports whether a new table of that name would refuse an honest client's first writes.
func (e *earlierWrites) holdsBack(now time.Duration, name string) bool {
	writes := e.byName[name]
	return writes.GetAllUntilMs() != 0 && e.uptime.since(now, writes.StampMs) < barredDatesWait
}

// review forgets the names whose writes' signatures have expired.
func (e *earlierWrites) review(now time.Duration) {
	if now < e.nextForget {
		return
	}
	e.nextForget = now + forgetNamesEvery
	for name, writes := range e.byName {
		if e.uptime.since(now, writes.StampMs) >= wire.LateCopyLife {
			e.drop(name)
			e.out.delete(earlierWritesPrefix + name)
		}
	}
}
