package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/store"
)

// maxStagedBatch is the size up to which staged data is installed as a batch. An ingestion
// costs several syncs and often a flush, and many small ones would swamp the top level.
const maxStagedBatch = 256 << 10

var errFull = errors.New("the disk is full")

// Stage implements store.Engine.
func (e *Engine) Stage(spans []store.Span) store.Staged { return &staged{engine: e, spans: spans} }

// staged holds pairs in memory until there are too many, and from then on writes a table
// file for each span. Each file carries a tombstone for its whole span, which hides what
// was there before but not the file's own pairs.
type staged struct {
	engine *Engine
	spans  []store.Span
	last   []byte

	held []pair
	size int

	files []string
	table *sstable.Writer // the last of files, while it is open
}

type pair struct{ key, value []byte }

func (s *staged) Add(key, value []byte) error {
	if bytes.Compare(key, s.last) <= 0 || !slices.ContainsFunc(s.spans, func(s store.Span) bool { return s.Contains(key) }) {
		return fmt.Errorf("key %x is out of order or outside the staged spans", key)
	}
	if s.engine.full.Load() {
		return errFull
	}
	s.last = append(s.last[:0], key...)
	s.held = append(s.held, pair{bytes.Clone(key), bytes.Clone(value)})
	if s.size += len(key) + len(value); s.size <= maxStagedBatch {
		return nil
	}
	for _, p := range s.held {
		for s.table == nil || !s.spans[len(s.files)-1].Contains(p.key) {
			if err := s.startTable(s.spans[len(s.files)]); err != nil {
				return err
			}
		}
		if err := s.table.Set(p.key, p.value); err != nil {
			return err
		}
	}
	s.held = s.held[:0]
	return nil
}

// startTable ends the open file and begins another, which clears the spans.
func (s *staged) startTable(clears ...store.Span) error {
	if err := s.endTable(); err != nil {
		return err
	}
	e := s.engine
	name := e.path("staging", fmt.Sprintf("%016x.sst", rand.Uint64()))
	file, err := e.fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Written back as it grows: one big sync at the end would hold up the log's syncs.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.pebble.BytesPerSync})
	s.files = append(s.files, name)
	s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.pebble.MakeWriterOptions(0, e.db.TableFormat()))
	for _, span := range clears {
		if err := s.table.DeleteRange(span.Start, span.End); err != nil {
			return err
		}
	}
	return nil
}

func (s *staged) endTable() error {
	if s.table == nil {
		return nil
	}
	defer func() { s.table = nil }()
	return s.table.Close()
}

func (s *staged) Finish() error {
	for s.files != nil && len(s.files) < len(s.spans) {
		if err := s.startTable(s.spans[len(s.files)]); err != nil {
			return err
		}
	}
	return s.endTable()
}

func (s *staged) Install(also func(store.Writer)) {
	e := s.engine
	if s.files == nil {
		b := e.NewBatch()
		for _, span := range s.spans {
			b.DeleteSpan(span)
		}
		for _, p := range s.held {
			b.Set(p.key, p.value)
		}
		also(b)
		b.Commit()
		return
	}
	rest := edits{points: map[string][]byte{}}
	also(&rest)
	e.check(s.Finish())
	e.check(s.writeEdits(&rest))
	// An ingestion may bypass the log, and would then outlive batches committed before it.
	e.Sync()
	e.check(e.db.Ingest(context.Background(), s.files))
	s.files = nil
}

// writeEdits makes a file for each cleared span and each key outside those,
// since files that are ingested together may not overlap.
func (s *staged) writeEdits(rest *edits) error {
	keys := slices.Sorted(maps.Keys(rest.points))
	for _, span := range rest.cover() {
		var clears []store.Span
		if span.cleared {
			clears = append(clears, span.Span)
		}
		err := s.startTable(clears...)
		for ; err == nil && len(keys) > 0 && span.Contains([]byte(keys[0])); keys = keys[1:] {
			if value := rest.points[keys[0]]; value != nil {
				err = s.table.Set([]byte(keys[0]), value)
			} else {
				err = s.table.Delete([]byte(keys[0]))
			}
		}
		if err != nil {
			return err
		}
	}
	return s.endTable()
}

func (s *staged) Discard() {
	_ = s.endTable() // the file is about to go, and whatever stays goes at the next start
	for _, name := range s.files {
		_ = s.engine.fs.Remove(name)
	}
	s.files = nil
}

// edits is a store.Writer that keeps the net effect of its writes, since a table file has no order in time.
type edits struct {
	points map[string][]byte // nil deletes the key
	clears []store.Span
}

func (w *edits) Set(key, value []byte) { w.points[string(key)] = append([]byte{}, value...) }
func (w *edits) Delete(key []byte)     { w.points[string(key)] = nil }

func (w *edits) DeleteSpan(span store.Span) {
	if bytes.Compare(span.Start, span.End) < 0 {
		maps.DeleteFunc(w.points, func(key string, _ []byte) bool { return span.Contains([]byte(key)) })
		w.clears = append(w.clears, store.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
}

type editedSpan struct {
	store.Span
	cleared bool
}

// cover returns, in order, spans that don't overlap and that hold every edit.
func (w *edits) cover() []editedSpan {
	var all, merged []editedSpan
	for _, span := range w.clears {
		all = append(all, editedSpan{span, true})
	}
	for key := range w.points {
		all = append(all, editedSpan{store.Span{Start: []byte(key), End: []byte(key + "\x00")}, false})
	}
	slices.SortStableFunc(all, func(a, b editedSpan) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range all {
		if n := len(merged) - 1; n < 0 || !merged[n].Contains(span.Start) {
			merged = append(merged, span)
		} else if bytes.Compare(merged[n].End, span.End) < 0 {
			merged[n].End = span.End
		}
	}
	return merged
}
