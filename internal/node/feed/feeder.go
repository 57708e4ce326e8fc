// Package feed carries changes from a table's leaders to its global indexes, each of which is a hidden table.
//
// A write files records beside its item (package partition). The leader keeps a copy of them in memory, in which a later
// change of an item replaces one that still waits. It sends them in batches, and logs the deletion of those that have arrived.
//
//	Feeder   one table on one node: its epoch, and the turns of all the rest   feeder.go
//	Source   one partition, for as long as one leader has the same hashes      source.go, backfill.go
//	backlog  the changes that wait for one index, in a lane for each key       backlog.go
//	sender   the batches that are on their way to one index                    sender.go
//	outlet   one partition of an index, and the search for its leader          outlets.go
//	limits   which writes to refuse                                            limits.go, demand.go
//	Room     the memory that a node's backlogs share                           room.go
//	Delivery a batch at the index's leader, while it is paid for               delivery.go
//
// # Why an index never goes back
//
// Each batch bears an epoch, and a partition of an index takes none whose epoch is lower than one that it has taken.
// So it is enough that two changes of one item under one key are never under way with the same epoch:
//
//  1. A Source sends only under an epoch that it has logged itself, above all that its hashes have had before.
//  2. A key has one batch under way at a time. If no receipt comes for that, the next has a higher epoch.
//
// An item that moves to another key is removed from the old one before it is sent to the new, so it never has two entries.
// No clock has a part in any of this. journal/feeding-indexes.md has the whole argument, and the designs that lost.
package feed

import (
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// Period is how often a Feeder that has work must have a turn. What comes meanwhile shares packets, log entries and syncs.
const Period = 10 * time.Millisecond

// A Host is the node as a Feeder sees it. No method may call the Feeder.
type Host interface {
	// Send queues a batch for a node. It may be lost or late, but not repeated.
	Send(address string, index uint64, b *wire.FeedBatch)
	// Hosts returns the nodes that may know where an index's partitions are, or those that hold the table itself.
	Hosts(index uint64) []string
	// Wake asks for calls of Turn, until one returns false.
	Wake()
}

// A Feeder feeds a table's global indexes from all its partitions that one node leads.
type Feeder struct {
	host   Host
	table  uint64
	random *rand.Rand
	room   *Room
	// epoch is the one under which batches are sent. A Source's changes wait until it has logged that.
	epoch     uint64
	lastBatch uint64

	senders  []*sender
	busy     []*Source // that have something to deliver, log or read
	backfill backfills
}

// New returns a Feeder. Its batches are numbered from a random start, so that no receipt for an earlier run's is taken for one of its own.
func New(host Host, table uint64, random *rand.Rand, room *Room) *Feeder {
	return &Feeder{host: host, table: table, random: random, room: room, lastBatch: random.Uint64() >> 1}
}

// about returns a rest that is so long on average. Nodes that all rested alike would keep their order, and the last would always find the tokens gone.
func (f *Feeder) about(rest time.Duration) time.Duration {
	return time.Duration(2 * f.random.Float64() * float64(rest))
}

// sender returns an index's, or nil.
func (f *Feeder) sender(index uint64) *sender { return find(f.senders, index) }

func find(senders []*sender, index uint64) *sender {
	for _, x := range senders {
		if x.feed.Table == index {
			return x
		}
	}
	return nil
}

// Turn does what is due, and reports whether another turn is needed.
func (f *Feeder) Turn(now time.Duration) (more bool) {
	f.busy = slices.DeleteFunc(f.busy, func(s *Source) bool {
		s.busy = s.turn(now)
		return !s.busy
	})
	f.senders = slices.DeleteFunc(f.senders, func(x *sender) bool { return x.sources == 0 })
	for _, x := range f.senders {
		x.turn(now)
		more = more || len(x.flights) > 0 || x.limits.refused != nil
	}
	return more || len(f.busy) > 0
}

// Receive takes a node's answer to a batch.
func (f *Feeder) Receive(now time.Duration, from string, r *wire.FeedReceipt) {
	if x := f.sender(r.Index); x != nil {
		f.epoch = max(f.epoch, r.Epoch)
		f.backfill.restUntil = max(f.backfill.restUntil, now+time.Duration(r.RestNs))
		x.receive(now, from, r)
	}
}

// Backlog returns which writes are to be refused at present, for any goroutine to ask. It may return nil if none are, and does if f is nil.
func (f *Feeder) Backlog() partition.Backlog {
	if f == nil {
		return nil
	}
	if f.room.exhausted() {
		return func(uint64, item.Key, int, bool) wire.Refusal { return wire.Refusal_BUSY }
	}
	type state struct {
		index   uint64
		waiting int
		refused *refusals
	}
	var all []state
	most, scarce := f.room.scarce()
	for _, x := range f.senders {
		if scarce || x.limits.refused != nil {
			all = append(all, state{x.feed.Table, x.backlog.bytes, x.limits.refused})
		}
	}
	if all == nil {
		return nil
	}
	return func(index uint64, key item.Key, bytes int, ofHotKey bool) wire.Refusal {
		for _, x := range all {
			switch {
			case x.index != index:
			case scarce && x.waiting+bytes > most:
				return wire.Refusal_BUSY
			case x.refused != nil:
				return x.refused.of(key, ofHotKey)
			}
		}
		return 0
	}
}

// Crowded reports whether an index is so far behind that work which can wait, such as expiry, shouldn't add to that. It accepts nil.
func (f *Feeder) Crowded() bool {
	behind := func(x *sender) bool { return x.backlog.bytes >= x.backlog.roomBytes()/4 }
	return f != nil && (f.room.exhausted() || slices.ContainsFunc(f.senders, behind))
}
