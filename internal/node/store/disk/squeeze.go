package disk

import (
	"bytes"
	"context"
	"log/slog"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
)

// stripesInLastRoom allows for their uneven sizes, and for the ballast and the margin.
const stripesInLastRoom = 20

// stripes keep the compactions of a nearly full disk small. One frees nothing until it ends, so it must fit in the room that is left.
//
// Keys are hashed, so each flush overlaps every file of the level below, and Pebble would rewrite that whole level at once.
// While room is short, the files of all levels are made to end at the same keys, and a compaction then takes one stripe at a time.
// Those keys are a sample of where the lowest level's files begin. It is drawn by their checksums, so it hardly changes.
type stripes struct {
	engine *Engine
	open   atomic.Bool // Pebble also flushes as it opens, before the engine has it
}

// policy returns where a file that begins with the key must end, or nil.
func (s *stripes) policy(key []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	e := s.engine
	if !s.open.Load() || !e.room.nearlyFull() || e.room.last == 0 {
		return
	}
	levels := &e.db.DebugCurrentVersion().Levels
	lowest := &levels[len(levels)-1]
	// What a flush is compacted into may have grown to twice its limit.
	count := stripesInLastRoom * min(int64(lowest.TableSize()), 2*e.pebble.LBaseMaxBytes) / e.room.last
	if count < 2 {
		return
	}
	oneIn := uint32(1) << bits.Len64(uint64(int64(lowest.Len())/count))
	tables := lowest.Iter()
	for t := tables.SeekGE(bytes.Compare, key); t != nil; t = tables.Next() {
		if start := t.Smallest().UserKey; bytes.Compare(start, key) > 0 && checksum(start)%oneIn == 0 {
			return pebble.SpanPolicy{}, start, nil
		}
	}
	return
}

// A squeezer frees whatever is dead on a full disk, one file at a time. Pebble compacts only as writes
// call for it, and leaves a tenth of the store above the versions that it replaces. A full disk gets no more writes.
// A round of a large store takes long, so what is known to be dead is compacted directly too (reclaims, cutLogs).
type squeezer struct {
	*Engine
	wanted chan struct{}
}

func (e squeezer) run(ctx context.Context) {
	var from []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.wanted:
		}
		if e.mustSqueeze() && e.room.owed.Load() > minReclaim {
			e.flush(ctx)
		}
		var err error
		for err == nil && ctx.Err() == nil && e.mustSqueeze() {
			span, found := e.nextToSqueeze(from)
			if !found {
				break
			}
			from, err = span.End, e.compact(ctx, span)
		}
		if err != nil && !isNoRoom(err) && ctx.Err() == nil {
			slog.Warn("dead data could not be freed yet", "err", err)
		}
	}
}

func (e squeezer) mustSqueeze() bool {
	e.room.look()
	return e.room.full.Load() && e.room.mayCompact() && !e.WaitingForRoom() && !e.scheduler.resting.Load()
}

// nextToSqueeze returns the span of the next file in the lowest level that has another file above it. It goes round.
func (e squeezer) nextToSqueeze(from []byte) (store.Span, bool) {
	levels, err := e.db.SSTables()
	e.check(err)
	lowest, above := levels[len(levels)-1], slices.Concat(levels[:len(levels)-1]...)
	first := sort.Search(len(lowest), func(i int) bool { return bytes.Compare(lowest[i].Smallest.UserKey, from) >= 0 })
	for i := range lowest {
		span := spanOfTable(lowest[(first+i)%len(lowest)])
		if slices.ContainsFunc(above, func(t pebble.SSTableInfo) bool {
			other := spanOfTable(t)
			return bytes.Compare(span.Start, other.End) < 0 && bytes.Compare(other.Start, span.End) < 0
		}) {
			return span, true
		}
	}
	return store.Span{}, false
}

func spanOfTable(t pebble.SSTableInfo) store.Span {
	return store.Span{Start: t.Smallest.UserKey, End: append(bytes.Clone(t.Largest.UserKey), 0)}
}
