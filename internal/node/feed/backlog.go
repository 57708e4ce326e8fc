package feed

import (
	"container/list"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

const (
	// changeOverhead is about what a change takes in memory besides its keys and its row.
	changeOverhead = 512
	// maxWeight keeps a few large entries from counting as a long queue.
	maxWeight = 8
)

// A change is the latest record of one item under one key of an index.
type change struct {
	partition.Record
	source *Source
	since  time.Duration // when the oldest record that it stands for was filed
	// renewed is the same among those filed since it was last sent, or zero.
	renewed time.Duration
	// exposed says that the index may have an entry of the item under this key, or may yet get one from a batch that has been sent.
	exposed bool
	owed    bool // see walk
	hot     bool // its item's key was, when its record was filed

	lane   *lane // nil while it waits for the item to be removed from other keys
	place  *list.Element
	queued time.Duration // like since, but not counting that wait
}

func (c *change) removes() bool { return len(c.Change.Order) == 0 }

// clears reports whether it leaves the item with no entry that a read could return under its key. So it need wait for no other.
func (c *change) clears() bool { return c.removes() || c.Marks() }

func (c *change) bytes() int {
	return changeOverhead + len(c.Key) + len(c.Change.Item) + len(c.Change.Order) + len(c.Change.Row)
}

func weightOf(c *wire.FeedChange) int { return int(min(c.Units, maxWeight)) }

// A lane is the changes that can be sent to one key of an index, oldest first. It has one batch under way at most.
type lane struct {
	key           string
	hash          uint64
	changes       list.List
	weight, bytes int
	ordinary      int // changes that aren't hot

	flying  bool
	outlet  *outlet // in whose queue it is, unless it is flying
	place   int
	readyAt time.Duration

	rest    time.Duration // zero unless it has been refused as a hot key, and ever since
	window  int           // the most changes to send at once, since more were refused; zero for no limit
	refused bool          // its first change was
	credit  uint32        // units that its index has been paid in advance
}

func (l *lane) oldest() *change { return l.changes.Front().Value.(*change) }

// itemChanges sums up the changes of one item. It can be given an entry under only one key, and the others remove it, or mark it as disputed.
type itemChanges struct {
	entry    *change
	removals int
}

type changeKey struct{ key, item string }

// A backlog is all the changes that wait for one index.
type backlog struct {
	seed    keyspace.Seed
	outlets *outlets
	room    *Room

	changes map[changeKey]*change
	items   map[string]itemChanges
	lanes   map[string]*lane // each has changes, or is flying
	bytes   int
}

func newBacklog(seed keyspace.Seed, outlets *outlets, room *Room) backlog {
	return backlog{seed: seed, outlets: outlets, room: room, changes: map[changeKey]*change{}, items: map[string]itemChanges{}, lanes: map[string]*lane{}}
}

func (b *backlog) roomBytes() int { return b.room.of(b.bytes) }

func (b *backlog) has(item []byte) bool { return b.items[string(item)] != itemChanges{} }

// add takes an item's next record, and returns the change that stands for it, if one is needed.
func (b *backlog) add(now time.Duration, s *Source, r partition.Record) *change {
	at := changeKey{string(r.Key), string(r.Change.Item)}
	c := b.changes[at]
	if c == nil {
		c = &change{source: s, since: now, exposed: !r.Arrives}
		b.changes[at], s.waiting[c] = c, struct{}{}
	} else {
		invariant.Hold(c.source == s, "one partition at a time feeds an item")
		s.spend(c.Record)
		b.count(c, -1)
	}
	if c.Record, c.hot = r, s.leader.Hot(r.Hash); c.renewed == 0 {
		c.renewed = now
	}
	b.count(c, +1)
	switch {
	case c.removes() && !c.exposed: // it came and went unseen
		b.finish(now, c)
		return nil
	case c.clears() || b.items[at.item].removals == 0:
		b.enqueue(now, c)
	default:
		b.dequeue(c)
	}
	return c
}

// count adds a change to all the sums that it is part of, or takes it out.
func (b *backlog) count(c *change, sign int) {
	it := b.items[string(c.Change.Item)]
	switch {
	case c.clears():
		it.removals += sign
	case sign < 0:
		it.entry = nil
	default:
		invariant.Hold(it.entry == nil, "an item is to have one entry in an index")
		it.entry = c
	}
	if it == (itemChanges{}) {
		delete(b.items, string(c.Change.Item))
	} else {
		b.items[string(c.Change.Item)] = it
	}
	b.bytes += sign * c.bytes()
	b.room.taken.Add(int64(sign * c.bytes()))
	if c.lane != nil {
		c.lane.count(c, sign)
	}
}

func (l *lane) count(c *change, sign int) {
	l.weight, l.bytes = l.weight+sign*weightOf(c.Change), l.bytes+sign*c.bytes()
	if !c.hot {
		l.ordinary += sign
	}
}

// enqueue puts a change at the end of its lane, unless it has a place there.
func (b *backlog) enqueue(now time.Duration, c *change) {
	if c.lane != nil {
		return
	}
	l := b.lanes[string(c.Key)]
	if l == nil {
		l = &lane{key: string(c.Key), hash: b.seed.Hash(c.Key), readyAt: now}
		b.lanes[l.key] = l
		b.outlets.queue(l)
	}
	c.lane, c.place, c.queued = l, l.changes.PushBack(c), now
	l.count(c, +1)
}

func (b *backlog) dequeue(c *change) {
	l := c.lane
	if l == nil {
		return
	}
	l.count(c, -1)
	l.changes.Remove(c.place)
	c.lane, c.place = nil, nil
	if l.changes.Len() == 0 && !l.flying {
		l.outlet.remove(l)
		delete(b.lanes, l.key)
	}
}

// land takes back a lane that has been flying.
func (b *backlog) land(l *lane, readyAt time.Duration) {
	l.flying, l.readyAt = false, readyAt
	if l.changes.Len() > 0 {
		b.outlets.queue(l)
	} else {
		delete(b.lanes, l.key)
	}
}

// delivered takes the news that the index has applied what a change said when it was sent.
func (b *backlog) delivered(now time.Duration, c *change, sent *wire.FeedChange) {
	switch {
	case c.source.closed:
	case c.Change == sent:
		b.finish(now, c)
	case c.lane != nil:
		c.since, c.queued = c.renewed, max(c.queued, c.renewed)
		c.lane.changes.MoveToBack(c.place)
		c.setOwed(false)
	}
}

// finish ends a change that the index has no more need of.
func (b *backlog) finish(now time.Duration, c *change) {
	c.source.spend(c.Record)
	b.forget(c)
	if it := b.items[string(c.Change.Item)]; it.entry != nil && it.removals == 0 {
		b.enqueue(now, it.entry)
	}
}

func (b *backlog) forget(c *change) {
	b.dequeue(c)
	b.count(c, -1)
	c.setOwed(false)
	delete(b.changes, changeKey{string(c.Key), string(c.Change.Item)})
	delete(c.source.waiting, c)
}
