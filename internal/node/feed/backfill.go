package feed

import (
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// backfills lets one Source at a time take a step, from its reading to its delivery.
// So a backfill's memory grows neither with the table nor with its number of partitions.
type backfills struct {
	stepping  *Source
	restUntil time.Duration // as the indexes' nodes have asked
}

func (b *backfills) release(s *Source) {
	if b.stepping == s {
		b.stepping = nil
	}
}

// A walk is a Source's part in the backfill of one index.
type walk struct {
	reached *wire.Backfill // all before this has been delivered; nil if the partition's state says so too
	step    *wire.Backfill // where the step under way will have reached

	// While the step is being read: the items that have been given a record since it began, whose entries it may have seen too early.
	overtaken map[string]bool
	// From then on: the changes that must be delivered before it is over.
	owed int
}

func (w *walk) unlogged() bool { return w.reached != nil }

func (w *walk) isOver() bool { return w.reached != nil && len(w.reached.Next) == 0 }

func (w *walk) noteLogged(b *wire.Backfill) {
	if w.reached == b {
		w.reached = nil
	}
}

func (w *walk) overtake(r partition.Record) {
	if w.overtaken != nil && r.Index == w.step.Index {
		w.overtaken[string(r.Change.Item)] = true
	}
}

// fill goes on with the backfill of the first index that needs one, and reports whether any does.
func (s *Source) fill(now time.Duration) bool {
	st, w, turns := s.leader.State(), &s.walk, &s.f.backfill
	if w.step != nil && w.overtaken == nil && w.owed == 0 {
		w.reached, w.step = w.step, nil
		turns.release(s)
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
		if turns.stepping == nil && now >= turns.restUntil && !w.isOver() && partition.FollowsFeeds(st) {
			turns.stepping = s
			s.takeStep(x, partition.NextBackfillStep(st, x.feed, position))
		}
		return true
	}
	return w.step != nil
}

func (s *Source) takeStep(x *sender, step *partition.BackfillStep) {
	w := &s.walk
	w.step, w.overtaken = &wire.Backfill{Index: x.feed.Table}, map[string]bool{}
	s.leader.Read(partition.StepWork, step.Read, func(now time.Duration) {
		if s.closed {
			return
		}
		for _, r := range step.Records {
			if !w.overtaken[string(r.Change.Item)] && !x.backlog.has(r.Change.Item) {
				x.backlog.add(now, s, r).setOwed(true)
			}
		}
		// The walk has passed over items that had changes waiting. The index isn't filled until those have arrived too.
		if len(step.Next) == 0 {
			for c := range s.waiting {
				c.setOwed(c.Index == x.feed.Table)
			}
		}
		w.step.Next, w.overtaken = step.Next, nil
	})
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
