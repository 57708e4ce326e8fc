package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
)

// maxStagedBatch is the size up to which staged data is installed as a batch. An ingestion
// costs several syncs, and many small ones would swamp the top level.
const maxStagedBatch = 256 << 10

var errFull = errors.New("the disk is full")

// Stage implements store.Engine.
func (e *Engine) Stage(spans []store.Span) store.Staged {
	return &staged{engine: e, id: fmt.Sprintf("%016x", rand.Uint64()), spans: spans}
}

// StageInReserve is Stage for data that may take the reserve of a full disk, though not its last room. It fails if about so many bytes wouldn't fit.
func (e *Engine) StageInReserve(spans []store.Span, bytes int64) (store.Staged, error) {
	if e.room.look()-bytes < e.room.last {
		return nil, errFull
	}
	s := e.Stage(spans).(*staged)
	s.inReserve = true
	return s, nil
}

// staged holds pairs in memory until there are too many, and from then on writes a table
// file for each span. Each file carries a tombstone for its whole span, which hides what
// was there before but not the file's own pairs.
type staged struct {
	engine *Engine
	id     string
	spans  []store.Span
	last   []byte

	inReserve bool

	held []pair
	size int

	files []string
	table *sstable.Writer // the last of files, while it is open
	kept  int             // how many have second names
}

type pair struct{ key, value []byte }

func (s *staged) Add(key, value []byte) error {
	if bytes.Compare(key, s.last) <= 0 || !slices.ContainsFunc(s.spans, func(s store.Span) bool { return s.Contains(key) }) {
		return fmt.Errorf("key %x is out of order or outside the staged spans", key)
	}
	if room := s.engine.room; room.full.Load() && (!s.inReserve || room.free.Load() < room.last) {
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
	name := e.installs.stagedPath(s.id, len(s.files))
	file, err := e.fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = &slicedFile{File: file} // the transfer sets the pace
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
	if s.files == nil {
		return nil
	}
	if err := s.seal(); err != nil || s.kept > 0 || s.engine.history.ring.Load() == nil {
		return err
	}
	s.kept = len(s.files)
	return s.engine.installs.keep(s.id, s.kept)
}

// seal ends the files with one that holds the receipt, unless that has been done.
func (s *staged) seal() error {
	if len(s.files) > len(s.spans) {
		return nil
	}
	for len(s.files) < len(s.spans) {
		if err := s.startTable(s.spans[len(s.files)]); err != nil {
			return err
		}
	}
	if err := s.startTable(); err != nil {
		return err
	}
	return errors.Join(s.table.Set(s.receiptKey(), nil), s.endTable())
}

func (s *staged) intentKey() []byte  { return []byte(intents + s.id) }
func (s *staged) receiptKey() []byte { return []byte(receipts + s.id) }
func (s *staged) outcomeKey() []byte { return []byte(outcomes + s.id) }

// Install keeps the writes of also out of the files. They are to keys that were written lately, and Pebble
// can ingest over those only by closing its log and flushing, which holds up every partition on the node.
//
// So they are logged first as an intent, and made afterwards as a batch. A receipt is ingested
// with the data, and tells the next start on which side of the ingestion a crash fell.
func (s *staged) Install(also func(store.Writer)) {
	e := s.engine
	b := e.newBatch()
	if s.files == nil {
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
	e.installing.Add(1)
	defer e.installing.Add(-1)
	defer e.pacer.hurry()() // data that was written lately must be flushed before it can be replaced
	e.installs.underWay.RLock()
	defer e.installs.underWay.RUnlock()
	e.check(s.Finish())
	also(b)
	// The sync is also for earlier batches: an ingestion may bypass the log, and would then outlive them.
	e.put(s.intentKey(), b.encode())
	e.installs.undurable.Add(1)
	e.check(e.db.Ingest(context.Background(), s.files))
	e.installs.kept.Store(s.id, s.kept)
	e.keeper.treeChanged()
	b.citations = citations{} // an inspection must be able to read the outcome
	b.Delete(s.intentKey())
	b.Set(s.outcomeKey(), []byte(strconv.Itoa(len(s.files))))
	s.files = nil
	b.Commit() // not deferred: after a panic it would record data that was never ingested
}

func (s *staged) Discard() {
	_ = s.endTable() // the file is about to go, and whatever stays goes at the next start
	for _, name := range s.files {
		_ = s.engine.fs.Remove(name)
	}
	s.engine.installs.drop(s.id, s.kept)
	s.files = nil
}
