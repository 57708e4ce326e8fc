package load

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"heatsink/internal/cli/client"
)

const never = time.Duration(math.MaxInt64)

type itemID struct{ table, key uint32 }

// A span holds the moment at which a write took effect, if it did.
type span struct{ sent, acknowledged time.Duration }

// everyGenerator is no generator's number.
const everyGenerator = 0

// AuditSeries checks the reads of runs that followed one another on the same tables against all the writes before them.
// No two of their generators may have had the same number, and no two in one run may have used the same key.
func AuditSeries(runs [][]Sample, condemn func(*Sample, error)) {
	var all []Sample
	var start, end time.Duration
	for _, run := range runs {
		for _, s := range run {
			s.Sent, s.Done = start+s.Sent, start+s.Done
			all, end = append(all, s), max(end, s.Done)
		}
		start = end + time.Second
	}
	audit(all, everyGenerator, condemn)
}

// audit condemns each read that one generator's own writes prove wrong: it returned
// a write that was refused or not yet sent, or one that had been replaced before it began.
//
// Other generators' writes are left out, as their clocks may be another machine's.
// So this is weaker than a check of linearizability, but it takes n log n.
func audit(samples []Sample, generator uint32, condemn func(*Sample, error)) {
	spans, floors := index(samples, Write)
	for i := range samples {
		s := &samples[i]
		if s.Kind != Read || s.Outcome != client.Done {
			continue
		}
		saw := span{-never, -never} // nothing, or what was filled
		if s.Version > filledVersion {
			if generator != everyGenerator && s.Version>>32 != uint64(generator) {
				continue
			}
			var ok bool
			if saw, ok = spans[s.Version]; !ok || saw.sent > s.Done {
				condemn(s, fmt.Errorf("read version %x, which had been refused or not yet sent", s.Version))
				continue
			}
		}
		earlier := floors[itemID{s.Table, s.Key}]
		n := sort.Search(len(earlier), func(i int) bool { return earlier[i].acknowledged >= s.Sent })
		if n > 0 && saw.acknowledged < earlier[n-1].sent {
			condemn(s, fmt.Errorf("read version %x, though a later write had been acknowledged", s.Version))
		}
	}
}

// index returns the span of every write of this kind that may have taken effect. It also returns each
// item's spans in order of acknowledgement, each with the latest sending time so far.
func index(samples []Sample, kind Kind) (spans map[uint64]span, floors map[itemID][]span) {
	spans, floors = map[uint64]span{}, map[itemID][]span{}
	items := map[uint64]itemID{}
	for i := range samples {
		s := &samples[i]
		if s.Kind != kind || s.Outcome == client.Unsent || s.Outcome.Refused() || s.Outcome == client.Rejected {
			continue
		}
		known, ok := spans[s.Version]
		if !ok {
			known = span{never, never}
		}
		known.sent = min(known.sent, s.Sent)
		if s.Outcome == client.Done {
			known.acknowledged = min(known.acknowledged, s.Done)
			items[s.Version] = itemID{s.Table, s.Key}
		}
		spans[s.Version] = known
	}
	for version, item := range items {
		floors[item] = append(floors[item], spans[version])
	}
	for _, writes := range floors {
		slices.SortFunc(writes, func(a, b span) int { return cmp.Compare(a.acknowledged, b.acknowledged) })
		for i := 1; i < len(writes); i++ {
			writes[i].sent = max(writes[i].sent, writes[i-1].sent)
		}
	}
	return spans, floors
}
