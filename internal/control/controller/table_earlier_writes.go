package controller

import (
	"cmp"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

const (
	// maxListedWrites is how many writes are told apart for one name, at 8 bytes each; maxListedInAll, for all names.
	maxListedWrites, maxListedInAll = 1 << 15, 1 << 22
	// barredDatesWait is how long a table stays CREATING after the last date that it bars. A signature is dated to the
	// second, so it then serves at once every client whose clock is less than two seconds slow.
	barredDatesWait = 3 * time.Second
	// shelves is how many records of dates the names share. With only one, a table that took wrong dates would have them barred in every other.
	shelves = 1024
	// forgetNamesEvery paces the walk over all names.
	forgetNamesEvery = time.Minute
)

// earlierWrites remembers, by name, the last writes of tables that have been deleted. A client's write names its table
// only by name, so a late copy of one would find the next table of that name, which has no record of its ID.
//
// Once the signatures have expired, only their dates are kept, as the old partitions would have kept them. Names are
// without number, so they share records. Those have only dates that clients wrote, and bar nothing unless the clocks are set back.
type earlierWrites struct {
	byName     map[string]*wire.EarlierWrites  // replaced, never altered
	forgotten  map[string]*wire.ForgottenDates // by shelfOf; likewise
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
	latecopy.Gather(t.recent, writes, maxListedWrites)
}

// listingLimit returns how many writes one partition may list: twice its share.
func (t *table) listingLimit() uint32 {
	return uint32(min(max(2*maxListedWrites/t.partitions.Len(), 256), maxListedWrites))
}

// add takes the writes of a table that is gone. Those of its predecessors may still matter too.
func (e *earlierWrites) add(now time.Duration, name string, writes *wire.RecentWrites) {
	e.keepDates(name, writes.GetForgotten())
	if len(writes.GetFingerprints()) == 0 && !writes.GetTooMany() {
		return
	}
	before := e.byName[name]
	e.drop(name)
	next := latecopy.AfterDeletion(before, writes, e.date(), min(maxListedWrites, maxListedInAll-e.listed))
	next.StampMs = e.uptime.stamp(now)
	e.load(name, next)
	e.out.put(earlierWritesPrefix+name, next)
}

// until returns the latest date of a write that the next table of that name must refuse, or zero.
func (e *earlierWrites) until(name string) int64 {
	return max(e.byName[name].GetAllUntilMs(), e.byName[name].GetListedUntilMs())
}

// assume is for a table that the catalog had missed, and with it perhaps the list of its predecessor's writes. It refuses all their dates.
func (e *earlierWrites) assume(now time.Duration, meta *wire.Table) {
	if before, until := e.byName[meta.Name], meta.EarlierWritesUntilMs; e.until(meta.Name) != until {
		e.drop(meta.Name)
		writes := &wire.EarlierWrites{StampMs: e.uptime.stamp(now), Signed: before.GetSigned(), AllUntilMs: until, ListedUntilMs: until}
		e.load(meta.Name, writes)
		e.out.put(earlierWritesPrefix+meta.Name, writes)
	}
}

// barUntil is for a name whose earlier tables the catalog may have missed. The next table refuses every write that was signed by that date.
func (e *earlierWrites) barUntil(now time.Duration, name string, dateMs int64) {
	if dateMs <= e.byName[name].GetAllUntilMs() {
		return
	}
	writes := cmp.Or(e.byName[name].CloneVT(), new(wire.EarlierWrites))
	writes.StampMs, writes.AllUntilMs = e.uptime.stamp(now), dateMs
	e.byName[name] = writes
	e.out.put(earlierWritesPrefix+name, writes)
}

func shelfOf(name string) string { return strconv.FormatUint(xxhash.Sum64String(name)%shelves, 10) }

func (e *earlierWrites) keepDates(name string, signed []*wire.DateRange) {
	if len(signed) == 0 {
		return
	}
	shelf := shelfOf(name)
	e.forgotten[shelf] = &wire.ForgottenDates{Signed: latecopy.JoinDates(e.forgotten[shelf].GetSigned(), signed)}
	e.out.put(earlierDatesPrefix+shelf, e.forgotten[shelf])
}

func (e *earlierWrites) load(name string, writes *wire.EarlierWrites) {
	e.byName[name] = writes
	e.listed += len(writes.Fingerprints)
}

func (e *earlierWrites) drop(name string) {
	e.listed -= len(e.byName[name].GetFingerprints())
	delete(e.byName, name)
}

// barredIn returns the writes that the table of that name refuses.
func (e *earlierWrites) barredIn(name string) *wire.EarlierWrites {
	writes := e.byName[name]
	forgotten := e.forgotten[shelfOf(name)]
	if writes == nil && forgotten == nil {
		return nil
	}
	return &wire.EarlierWrites{
		AllUntilMs: writes.GetAllUntilMs(), ListedUntilMs: writes.GetListedUntilMs(), Fingerprints: writes.GetFingerprints(),
		Signed: writes.GetSigned(), Forgotten: forgotten.GetSigned(),
	}
}

// holdsBack reports whether a new table of that name would refuse an honest client's first writes.
func (e *earlierWrites) holdsBack(name string) bool {
	until := e.byName[name].GetAllUntilMs()
	return until != 0 && e.date() < until+barredDatesWait.Milliseconds()
}

// review forgets the names whose writes' signatures have expired.
func (e *earlierWrites) review(now time.Duration) {
	if now < e.nextForget {
		return
	}
	e.nextForget = now + forgetNamesEvery
	for name, writes := range e.byName {
		if e.uptime.since(now, writes.StampMs) >= latecopy.Life {
			e.keepDates(name, writes.Signed)
			e.drop(name)
			e.out.delete(earlierWritesPrefix + name)
		}
	}
}
