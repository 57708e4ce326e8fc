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
	rejected   rejectedWrites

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
	next.StampMs, next.InheritedUntilMs = e.uptime.stamp(now), before.GetInheritedUntilMs()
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
	if meta.Restore.GetUnrecordedMs() != 0 {
		e.assumeUnrecorded(now, meta)
	}
}

// assumeUnrecorded bars again the retries of the writes whose effects a table was restored with, and whose request IDs it lacks.
func (e *earlierWrites) assumeUnrecorded(now time.Duration, meta *wire.Table) {
	r := meta.Restore
	if !r.UnrecordedListed {
		e.barUntil(now, meta.Name, r.UnrecordedMs)
	}
	if e.byName[meta.Name].GetAllUntilMs() == 0 { // the catalog has the whole list, or there was nothing to list
		return
	}
	writes := latecopy.AfterRestore(e.byName[meta.Name], r.UnrecordedMs, r.UnrecordedListed)
	lastSignedMs := min(meta.EarlierWritesUntilMs, r.UnrecordedMs+latecopy.MaxSkewMs) // in place of the dates that were lost with the list
	writes.RetriesUntilMs = max(writes.RetriesUntilMs, lastSignedMs+latecopy.RetrySpanMs)
	e.byName[meta.Name] = writes
	e.out.put(earlierWritesPrefix+meta.Name, writes)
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

// barRetries is for a table that is restored with the effects of writes up to a date, and without their request IDs.
func (e *earlierWrites) barRetries(name string, unrecordedMs int64, fastOnesListed bool) {
	writes := e.byName[name]
	if writes.GetAllUntilMs() == 0 {
		return
	}
	writes = latecopy.AfterRestore(writes, unrecordedMs, fastOnesListed)
	e.byName[name] = writes
	e.out.put(earlierWritesPrefix+name, writes)
}

// latestUUID returns the latest date of a UUIDv7 that a write to the name can have had, if it took effect by then.
// Such an ID is safe for ever, so the restored table must count it as forgotten.
func (e *earlierWrites) latestUUID(name string, tookEffectMs int64) uint64 {
	latest := tookEffectMs + latecopy.MaxUUIDLeadMs
	if writes := e.byName[name]; writes.GetRetriesUntilMs() == 0 { // the table will serve such IDs at once, and their dates were listed
		latest = min(latest, max(e.date(), writes.GetListedUntilMs(), int64(writes.GetNewestUuidMs())))
	}
	return uint64(latest)
}

// notice tells an operator which writes a restored table refuses for now, if any.
func (e *earlierWrites) notice(meta *wire.Table) string {
	writes := e.byName[meta.Name]
	if meta.Restore.GetUnrecordedMs() == 0 || !latecopy.BarsRetriesAt(writes, e.date()) {
		return ""
	}
	return latecopy.WhyRetriesAreBarred(writes)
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

// barredIn returns the writes that the table refuses. One that may hold their effects without their records
// also refuses retries of the listed ones that are signed after the deletion, for as long as an ID lasts.
func (e *earlierWrites) barredIn(meta *wire.Table) *wire.EarlierWrites {
	writes := e.byName[meta.Name]
	forgotten := e.forgotten[shelfOf(meta.Name)]
	rejected := e.rejected.of(meta.Name).CloneVT()
	if writes == nil && forgotten == nil && rejected == nil {
		return nil
	}
	barred := &wire.EarlierWrites{
		AllUntilMs: writes.GetAllUntilMs(), ListedUntilMs: writes.GetListedUntilMs(), Fingerprints: writes.GetFingerprints(),
		Signed: writes.GetSigned(), Forgotten: forgotten.GetSigned(), Rejected: rejected,
	}
	if writes != nil && lacksRecords(meta) {
		barred.ListedUntilMs += latecopy.RetrySpanMs
	}
	if meta.Restore != nil {
		barred.ListedUntilMs = max(barred.ListedUntilMs, writes.GetInheritedUntilMs())
	}
	if meta.Restore.GetUnrecordedMs() != 0 {
		barred.RetriesUntilMs, barred.CopiesUntilMs = writes.GetRetriesUntilMs(), writes.GetCopiesUntilMs()
	}
	return barred
}

// lacksRecords reports whether a table was restored without request IDs: by release 0.2, from one of its backups, or under another name.
func lacksRecords(meta *wire.Table) bool {
	r := meta.Restore
	return r != nil && (!r.BarsSet || r.UnrecordedMs != 0 || r.Backup.GetTable() != meta.Name)
}

// inherit has a table that is being restored refuse the same retries as the one that was backed up, since it lacks the same records.
//
// A catalog that has lost the list refuses every write up to the list's date. So that date is left alone if the source has no need of it:
// if it records its former names, by which assume knows whether to bar retries, or was restored before any write that can still come.
func (e *earlierWrites) inherit(meta, source *wire.Table, mayRecord bool) {
	writes := e.byName[meta.Name].CloneVT()
	if writes == nil || !lacksRecords(source) || lacksRecords(meta) {
		return
	}
	until := writes.ListedUntilMs + latecopy.RetrySpanMs
	if mayRecord && (len(source.Restore.FormerNames) > 0 || e.date()-source.CreatedMs > latecopy.Life.Milliseconds()) {
		writes.InheritedUntilMs = max(writes.InheritedUntilMs, until)
	} else {
		writes.ListedUntilMs = until
	}
	e.byName[meta.Name] = writes
	e.out.put(earlierWritesPrefix+meta.Name, writes)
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
	e.rejected.forget(now)
	for name, writes := range e.byName {
		if e.uptime.since(now, writes.StampMs) >= latecopy.Life {
			e.keepDates(name, writes.Signed)
			e.drop(name)
			e.out.delete(earlierWritesPrefix + name)
		}
	}
}
