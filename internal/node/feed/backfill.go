package feed

import (
	"slices"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// portionBytes is about a hundred small entries, as change.bytes counts them. Larger portions are bursts, which slow other requests: see journal/cheaper-repairs.md.
const portionBytes = 64 << 10

// mostSteps lets one step be read while another is delivered. Only the older one sends, or each rest would end in twice the burst.
const mostSteps = 2

// backfills lets few Sources at a time take a step, from its reading to its delivery.
// So a backfill's memory grows neither with the table nor with its number of partitions.
type backfills struct {
	stepping  []*Source
	restUntil time.Duration // as the indexes' nodes have asked
}

func (b *backfills) release(s *Source) {
	b.stepping = slices.DeleteFunc(b.stepping, func(other *Source) bool { return other == s })
}

// A walk is a Source's part in the backfill of one index.
type walk struct {
	reached *wire.Backfill // all before this has been delivered; nil if the partition's state says so too
	step    *step          // nil unless one is under way
	owed    int            // changes that must be delivered before the step goes on
}

// A step is a stretch of items. Their entries are sorted by the index's hashes and sent a portion at a time, so each
// portion makes a few full log entries. All at once, they would make a burst of nearly empty ones in every partition.
type step struct {
	*partition.BackfillStep
	sender *sender
	read   bool
	// overtaken is true for the items that have been given a record since the step began. What it has read of those may be out of date.
	overtaken map[string]bool
	flushed   bool // it has begun to wait for all that the Source holds
}

func (w *walk) unlogged() bool { return w.reached != nil }

func (w *walk) isOver() bool { return w.reached != nil && len(w.reached.Next) == 0 }

func (w *walk) noteLogged(b *wire.Backfill) {
	if w.reached == b {
		w.reached = nil
	}
}

// overtake notes only the step's own items, once it is known which they are.
func (w *walk) overtake(r partition.Record) {
	if st := w.step; st != nil && r.Index == st.sender.feed.Table {
		if _, own := st.overtaken[string(r.Change.Item)]; own || !st.read {
			st.overtaken[string(r.Change.Item)] = true
		}
	}
}

// fill goes on with the backfill of the first index that needs one, and reports whether any does.
func (s *Source) fill(now time.Duration) bool {
	st, w, turns := s.leader.State(), &s.walk, &s.f.backfill
	if w.step != nil && w.step.read && w.owed == 0 && now >= turns.restUntil && turns.stepping[0] == s {
		s.continueStep(now)
	}
	if st.Settings.Restoring { // items are still being loaded, and get no records
		return false
	}
	for _, x := range s.senders {
		position := partition.BackfillPosition(st, x.feed.Table)
		if len(position) == 0 {
			continue
		}
		if w.reached.GetIndex() == x.feed.Table {
			position = w.reached.Next
		}
		if w.step == nil && len(turns.stepping) < mostSteps && !w.isOver() && partition.FollowsFeeds(st) {
			turns.stepping = append(turns.stepping, s)
			w.step = &step{BackfillStep: partition.NextBackfillStep(st, x.feed, position), sender: x, overtaken: map[string]bool{}}
			s.readStep(w.step)
		}
		return true
	}
	return w.step != nil
}

func (s *Source) readStep(st *step) {
	s.leader.Read(partition.BackfillReadWork, st.Read, func(time.Duration) {
		if st.read = st.Whole(); !st.read {
			if !s.closed {
				s.readStep(st)
			}
			return
		}
		for _, r := range st.Records {
			if !st.overtaken[string(r.Change.Item)] {
				st.overtaken[string(r.Change.Item)] = false
			}
		}
	})
}

// continueStep sends the next portion, or ends the step.
func (s *Source) continueStep(now time.Duration) {
	w, st := &s.walk, s.walk.step
	backlog, index := &st.sender.backlog, st.sender.feed.Table
	for room := portionBytes; len(st.Records) > 0 && room > 0; st.Records = st.Records[1:] {
		if r := st.Records[0]; !st.overtaken[string(r.Change.Item)] && (r.Marks() || !backlog.has(r.Change.Item)) { // an item can have several marks
			c := backlog.add(now, s, r)
			c.setOwed(true)
			room -= c.bytes()
		}
	}
	// The walk has passed over items that had changes waiting. The index isn't filled until those have arrived too.
	if len(st.Records) == 0 && len(st.Next) == 0 && !st.flushed {
		st.flushed = true
		for c := range s.waiting {
			c.setOwed(c.Index == index)
		}
	}
	if w.owed == 0 {
		w.reached, w.step = &wire.Backfill{Index: index, Next: st.Next}, nil
		s.f.backfill.release(s)
	}
}

func (c *change) setOwed(owed bool) {
	switch {
	case owed && !c.owed:
		c.source.walk.owed++
	case !owed && c.owed:
		c.source.walk.owed--
	}
	c.owed = owed
}
