// Package fold turns a base, and the changes that were shipped after it, into a table's items as they were at one second.
//
// What comes out is what an ordinary backup of that second would hold, in the same order and form, so a restore loads it in the same way.
// It is never written to the store. See journal/restores-to-a-time.md.
//
// A base is sorted by hash and key, but changes come by the minute. So a fold gathers each item's last change in memory, for
// as many items as fit, merges those with the base, and then reads the sections again for the next items.
package fold

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// memoryBytes bounds the changes that one fold holds. A partition has 1 GiB by default, and gets a new base once it has
	// shipped as much. So at worst its sections are read ten times.
	memoryBytes = 128 << 20
	// changeOverhead is what a change takes in memory, besides its key and its item.
	changeOverhead = 128
	// chunkBytes is about how much is passed on at a time.
	chunkBytes = 1 << 20
)

// Chunks are runs of entries. An error is the last thing that they yield.
type Chunks = iter.Seq2[item.Packed, error]

// A Host gives a fold what only a node knows.
type Host struct {
	// Pay is told the bytes of each section that has been read, and returns once more may be.
	Pay func(ctx context.Context, bytes int) error
	// Forget adds the dates of a row's request IDs to those of which there are no records.
	Forget func(into *wire.Dedup, ids []byte)
}

// A Fold goes once through the hashes of some successive segments of a base.
type Fold struct {
	changes   changes
	host      Host
	maxBytes  int
	forgotten wire.Dedup

	// ready holds, in order, the changes that have yet to be merged among those before the end.
	ready []change
	end   place // of what has been gathered; meaningless once that is everything
	all   bool
}

// A place is an item's hash and key, so that places sort as a base's items do.
type place string

func appendPlace(to []byte, hash uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(to, hash), key...)
}

func (p place) hash() uint64 { return binary.BigEndian.Uint64([]byte(p[:8])) }

// A change is the last that a restore takes of one item.
type change struct {
	at          place
	timestampUs uint64
	item        item.Item // empty if it was deleted
}

func (c change) bytes() int { return len(c.at) + len(c.item) + changeOverhead }

func (c change) appendTo(chunk item.Packed) item.Packed {
	if len(c.item) == 0 {
		return chunk
	}
	return chunk.Append(item.Entry{Hash: c.at.hash(), Key: item.Key(c.at[8:]), Item: c.item})
}

// New returns a fold that has read nothing. The segments are narrowed to the hashes that are wanted.
func New(store *shipped.Store, host Host, segments []*wire.BackupSegment, sections []*wire.ShippedSection, second int64) *Fold {
	return &Fold{
		changes: changes{store: store, pay: host.Pay, segments: segments, sections: sections, second: second},
		host:    host, maxBytes: memoryBytes, end: place(appendPlace(nil, segments[0].First, nil)),
	}
}

// Items takes a segment's files, and returns its hashes' items as they were at the second. It must be called for each segment in turn.
func (f *Fold) Items(ctx context.Context, hashes keyspace.Range, base Chunks) Chunks {
	return func(yield func(item.Packed, error) bool) {
		m := merger{fold: f, yield: yield}
		if err := m.run(ctx, hashes, base); err != nil && !m.stopped {
			yield(nil, err)
		}
	}
}

// A merger is one call of Items.
type merger struct {
	fold    *Fold
	yield   func(item.Packed, error) bool
	chunk   item.Packed
	changed place // the last that a change has been passed on for
	stopped bool  // by whoever takes the chunks
}

func (m *merger) run(ctx context.Context, hashes keyspace.Range, base Chunks) error {
	var at, previous []byte
	for entries, err := range base {
		for err == nil && len(entries) > 0 {
			e, rest, whole := entries.Cut()
			if entries = rest; whole && !hashes.Contains(e.Hash) {
				continue
			}
			if at, previous = appendPlace(previous[:0], e.Hash, e.Key), at; !whole || bytes.Compare(previous, at) >= 0 {
				return fmt.Errorf("%w: a file of a base doesn't hold whole items in order", archive.ErrDamaged)
			}
			err = m.take(ctx, at, e)
		}
		if err != nil {
			return err
		}
	}
	if err := m.addChanges(ctx, func(p place) bool { return p.hash() <= hashes.Last }); err != nil {
		return err
	}
	return m.flush(1)
}

// take passes on the changes up to one of the base's items, and that item unless it has changed.
func (m *merger) take(ctx context.Context, at []byte, e item.Entry) error {
	err := m.addChanges(ctx, func(p place) bool { return string(p) <= string(at) })
	if err == nil && string(m.changed) != string(at) {
		m.chunk = m.chunk.Append(e)
		err = m.flush(chunkBytes)
	}
	return err
}

// addChanges passes on changes for as long as their places are due.
func (m *merger) addChanges(ctx context.Context, due func(place) bool) (err error) {
	for f := m.fold; err == nil; {
		switch {
		case len(f.ready) > 0 && due(f.ready[0].at):
			m.chunk, m.changed = f.ready[0].appendTo(m.chunk), f.ready[0].at
			f.ready[0], f.ready = change{}, f.ready[1:]
			err = m.flush(chunkBytes)
		case len(f.ready) == 0 && !f.all && due(f.end):
			err = f.gather(ctx)
		default:
			return nil
		}
	}
	return err
}

func (m *merger) flush(leastBytes int) error {
	if len(m.chunk) < leastBytes {
		return nil
	}
	chunk := m.chunk
	if m.chunk, m.stopped = nil, !m.yield(chunk, nil); m.stopped {
		return context.Canceled
	}
	return nil
}

// gather finds the last changes of as many items as fit, from the end of those that were gathered before.
func (f *Fold) gather(ctx context.Context) error {
	start, found := f.end, &gathering{last: map[place]change{}}
	wanted := func(s *wire.ShippedSection) bool {
		return s.Last >= start.hash() && (found.end == "" || s.First <= found.end.hash())
	}
	var at []byte
	err := f.changes.each(ctx, wanted, func(row *wire.HistoryRow) error {
		if at = appendPlace(at[:0], row.Hash, row.Key); string(at) < string(start) || found.end != "" && string(at) >= string(found.end) {
			return nil
		}
		if len(row.Ids) > 0 && !f.changes.mayBeRepeated(row.CommitUs) {
			f.host.Forget(&f.forgotten, row.Ids)
		}
		if old := found.last[place(at)]; row.TimestampUs > old.timestampUs {
			found.put(change{place(at), row.TimestampUs, row.Item})
		}
		if found.bytes > f.maxBytes {
			found.shrinkTo(f.maxBytes * 3 / 4)
		}
		return nil
	})
	if err == nil {
		f.ready, f.end, f.all = found.inOrder(), found.end, found.end == ""
	}
	return err
}

// A gathering is the changes that one reading of the sections has found so far.
type gathering struct {
	last  map[place]change
	bytes int
	end   place // the first that it has no room for; empty while it has room for all
}

func (g *gathering) put(c change) {
	if old, ok := g.last[c.at]; ok {
		g.bytes -= old.bytes()
	}
	g.last[c.at], g.bytes = c, g.bytes+c.bytes()
}

func (g *gathering) inOrder() []change {
	all := slices.AppendSeq(make([]change, 0, len(g.last)), maps.Values(g.last))
	sort.Slice(all, func(i, j int) bool { return all[i].at < all[j].at })
	return all
}

// shrinkTo leaves the later items to another reading. It keeps one whatever its size, and can part the items of one hash.
func (g *gathering) shrinkTo(bytes int) {
	for _, c := range slices.Backward(g.inOrder()[1:]) {
		if g.bytes <= bytes {
			return
		}
		delete(g.last, c.at)
		g.bytes, g.end = g.bytes-c.bytes(), c.at
	}
}
