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
	"errors"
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
	// memoryBytes bounds the changes that one fold holds. A partition has 1 GiB by default, so
	// if all of it has changed, its sections are read eleven times.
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

func (p place) entry() item.Entry { return item.Entry{Hash: p.hash(), Key: item.Key(p[8:])} }

// A change is the last that a restore takes of one item.
type change struct {
	at          place
	timestampUs uint64
	commitUs    uint64
	item        item.Item // empty if it was deleted
}

func (c change) bytes() int { return len(c.at) + len(c.item) + changeOverhead }

// New returns a fold that has read nothing. The segments are narrowed to the hashes that are wanted.
func New(store *shipped.Store, host Host, segments []*wire.BackupSegment, sections []*wire.ShippedSection, second int64) *Fold {
	return &Fold{
		changes: changes{store: store, pay: host.Pay, segments: segments, sections: sections, second: second},
		host:    host, maxBytes: memoryBytes, end: place(appendPlace(nil, segments[0].First, nil)),
	}
}

// Items takes a segment's files, and returns its hashes' items as they were at the second. It must be called for each segment in turn.
func (f *Fold) Items(ctx context.Context, hashes keyspace.Range, base Chunks) Chunks {
	return inChunks(func(add func(item.Entry) error) error {
		return f.merge(ctx, hashes, base, func(e item.Entry, c *change) error {
			if c != nil {
				e.Item = c.item
			}
			if len(e.Item) == 0 {
				return nil
			}
			return add(e)
		})
	})
}

// A Difference is an item that has changed between two seconds. It has at least one of its states.
type Difference struct {
	Key      item.Key
	Old, New item.Item
	CommitUs uint64 // of its last change
}

// Since leaves out the changes up to an earlier second. It must come before any other call, and only Differences may follow.
func (f *Fold) Since(second int64) *Fold {
	f.changes.after = second
	return f
}

// Differences is like Items, but takes the items of the second that Since was given.
func (f *Fold) Differences(ctx context.Context, hashes keyspace.Range, old Chunks, visit func(Difference) error) error {
	return f.merge(ctx, hashes, old, func(e item.Entry, c *change) error {
		if c == nil || len(e.Item)+len(c.item) == 0 {
			return nil
		}
		return visit(Difference{e.Key, e.Item, c.item, c.commitUs})
	})
}

// merge visits, in order, each item that is in the base or has changed. The entry has no item unless it is in the base.
func (f *Fold) merge(ctx context.Context, hashes keyspace.Range, base Chunks, visit func(item.Entry, *change) error) error {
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
			changed := false
			err = f.takeChanges(ctx, func(p place) bool { return string(p) <= string(at) }, func(c *change) error {
				if changed = string(c.at) == string(at); changed {
					return visit(e, c)
				}
				return visit(c.at.entry(), c)
			})
			if err == nil && !changed {
				err = visit(e, nil)
			}
		}
		if err != nil {
			return err
		}
	}
	return f.takeChanges(ctx, func(p place) bool { return p.hash() <= hashes.Last }, func(c *change) error { return visit(c.at.entry(), c) })
}

// takeChanges passes on changes for as long as their places are due.
func (f *Fold) takeChanges(ctx context.Context, due func(place) bool, take func(*change) error) (err error) {
	for err == nil {
		switch {
		case len(f.ready) > 0 && due(f.ready[0].at):
			err = take(&f.ready[0])
			f.ready[0], f.ready = change{}, f.ready[1:]
		case len(f.ready) == 0 && !f.all && due(f.end):
			err = f.gather(ctx)
		default:
			return nil
		}
	}
	return err
}

var errNotWanted = errors.New("no more chunks are wanted")

// inChunks yields the entries that fill adds, and then its error.
func inChunks(fill func(add func(item.Entry) error) error) Chunks {
	return func(yield func(item.Packed, error) bool) {
		var chunk item.Packed
		err := fill(func(e item.Entry) error {
			if chunk = chunk.Append(e); len(chunk) < chunkBytes {
				return nil
			}
			full := chunk
			if chunk = nil; !yield(full, nil) {
				return errNotWanted
			}
			return nil
		})
		if err != errNotWanted {
			yield(chunk, err)
		}
	}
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
			found.put(change{place(at), row.TimestampUs, row.CommitUs, row.Item})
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
