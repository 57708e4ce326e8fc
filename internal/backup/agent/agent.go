// Package agent is a node's part in backups: it copies the items of partitions that the node leads
// into an archive, and back. It works on goroutines of its own and at the pace of the node's background work, and no table's budget pays for it.
package agent

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/fold"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// CallsAtOnce bounds the snapshots that a node holds open for backups, and the files that it holds in memory.
	CallsAtOnce = 4
	// segmentBytes ends a segment, at the next partition key. It is what a failure can cost, and
	// bounds how long a snapshot keeps the disk from dropping what has since been overwritten.
	segmentBytes = 64 << 20
	// stride is the work between two pauses, and the most that one entry of a partition's log loads.
	stride = 64 << 10
	// itemOverhead counts small items for the work that they are.
	itemOverhead = 128
)

// A Node holds partitions. Snapshot and Load fail unless it leads the one that holds the first hash.
type Node interface {
	// Snapshot freezes the table's items from the first hash on, as they were at the cut. If that is nil, they are no older than the call.
	Snapshot(ctx context.Context, table uint64, hashes keyspace.Range, cut *wire.Cut) (Snapshot, error)
	// Load returns once the items are committed.
	Load(ctx context.Context, table uint64, load *wire.LoadCommand) error
	// ForgetIDs is a fold.Host's Forget.
	ForgetIDs(into *wire.Dedup, ids []byte)
}

// A Snapshot is the items of some hashes at one moment.
type Snapshot interface {
	// Hashes may end before those that were asked for.
	Hashes() keyspace.Range
	// Each visits the items in order, with their sizes, until visit returns false. An entry is valid only during its visit.
	Each(visit func(e item.Entry, size int) bool)
	// EachRecord does the same for the records of request IDs up to a hash, in no order. Dedup describes them, and is nil if there are none.
	EachRecord(last uint64, visit func(item.Entry) bool)
	Dedup() *wire.Dedup
	// Clocks returns a base's, as in wire.BackupSegment.
	Clocks() (clockUs, latestUs uint64)
	Close()
}

// An Agent answers control's calls.
type Agent struct {
	wire.UnimplementedBackupAgentServer
	// Exported and Loaded count bytes of items.
	Exported, Loaded atomic.Uint64

	node  Node
	slots *semaphore.Weighted
	pay   func(ctx context.Context, bytes int) error

	mu       sync.Mutex
	location string
	archive  *archive.Archive // the one last used, for its connections and credentials
}

// New returns an agent that calls pay for its work, which returns once more may be done.
func New(node Node, pay func(ctx context.Context, bytes int) error) *Agent {
	return &Agent{node: node, slots: semaphore.NewWeighted(CallsAtOnce), pay: pay}
}

// Stop waits for the calls in progress, whose contexts must have ended, and lets no other begin.
func (a *Agent) Stop() { _ = a.slots.Acquire(context.Background(), CallsAtOnce) }

func (a *Agent) open(ctx context.Context, location string) (*archive.Archive, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.archive == nil || a.location != location {
		opened, err := archive.Open(ctx, location)
		if err != nil {
			return nil, err
		}
		a.location, a.archive = location, opened
	}
	return a.archive, nil
}

func cost(e item.Entry) int { return len(e.Key) + len(e.Item) + itemOverhead }

// Export writes one segment.
func (a *Agent) Export(ctx context.Context, req *wire.ExportRequest) (*wire.BackupSegment, error) {
	if err := a.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.slots.Release(1)
	to, err := a.open(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	if err := to.CheckBegun(ctx, req.Backup); err != nil {
		return nil, err
	}
	snapshot, err := a.node.Snapshot(ctx, req.Table, keyspace.Range{First: req.First, Last: req.Last}, req.Cut)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	segment, err := a.export(ctx, snapshot, to.NewWriter(req.Backup), segmentBytes)
	if shipped.IsBase(req.Backup) {
		segment.ClockUs, segment.LatestUs = snapshot.Clocks()
	}
	return segment, err
}

// export never stops within a hash, so that the items of one partition key are all of one moment.
func (a *Agent) export(ctx context.Context, snapshot Snapshot, w *archive.Writer, enough int64) (_ *wire.BackupSegment, err error) {
	segment := &wire.BackupSegment{First: snapshot.Hashes().First, Last: snapshot.Hashes().Last, Dedup: snapshot.Dedup()}
	var previous uint64
	unpaid := 0
	add := func(e item.Entry) bool {
		err = w.Add(ctx, e)
		if unpaid += cost(e); err == nil && unpaid >= stride {
			err, unpaid = a.pay(ctx, unpaid), 0
		}
		return err == nil
	}
	snapshot.Each(func(e item.Entry, size int) bool {
		if segment.Bytes >= enough && e.Hash != previous {
			segment.Last = e.Hash - 1
			return false
		}
		previous, segment.Items, segment.Bytes = e.Hash, segment.Items+1, segment.Bytes+int64(size)
		a.Exported.Add(uint64(size))
		return add(e)
	})
	if err == nil {
		segment.Files, err = w.Close(ctx)
	}
	if err == nil {
		snapshot.EachRecord(segment.Last, add)
	}
	if err == nil {
		err = a.pay(ctx, unpaid)
	}
	if err == nil {
		segment.RecordFiles, err = w.Close(ctx)
	}
	return segment, err
}

// Load reads one segment back.
func (a *Agent) Load(ctx context.Context, req *wire.LoadRequest) (*wire.LoadResult, error) {
	if err := a.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.slots.Release(1)
	from, err := a.open(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	if req.Fold != nil {
		return a.loadFolded(ctx, from, req)
	}
	items, err := a.loadSegment(ctx, from, req, req.Segment, func(files fold.Chunks) fold.Chunks { return files })
	return &wire.LoadResult{Items: items}, err
}

// loadSegment loads what a filter makes of the segment's items, and returns how many of those there were.
func (a *Agent) loadSegment(ctx context.Context, from *archive.Archive, req *wire.LoadRequest, segment *wire.BackupSegment, filter func(fold.Chunks) fold.Chunks) (count int64, _ error) {
	hashes := keyspace.Range{First: segment.GetFirst(), Last: segment.GetLast()}
	files := func(list []*wire.BackupFile) fold.Chunks { return read(ctx, from, req.Backup, list, hashes) }
	err := a.loadAll(ctx, filter(counting(files(segment.GetFiles()), hashes, &count)), hashes, func(hashes keyspace.Range, items item.Packed) error {
		bytes := 0
		for e, rest, ok := items.Cut(); ok; e, rest, ok = rest.Cut() {
			bytes += e.Item.Size()
		}
		if err := a.node.Load(ctx, req.Table, &wire.LoadCommand{First: hashes.First, Last: hashes.Last, Items: items}); err != nil {
			return err
		}
		a.Loaded.Add(uint64(bytes))
		return nil
	})
	if err != nil {
		return 0, err
	}
	if segment.GetDedup() == nil { // there are no records, or release 0.4 doesn't want them. But a damaged backup must not pass for whole
		return count, a.loadAll(ctx, files(segment.GetRecordFiles()), hashes, func(keyspace.Range, item.Packed) error { return nil })
	}
	loadRecords := func(hashes keyspace.Range, records item.Packed) error {
		return a.node.Load(ctx, req.Table, &wire.LoadCommand{First: hashes.First, Last: hashes.Last, Records: records, Dedup: segment.Dedup})
	}
	if err := a.loadAll(ctx, files(segment.RecordFiles), hashes, loadRecords); err != nil {
		return 0, err
	}
	// The dates of forgotten IDs are for every hash, even where there is no record.
	return count, loadRecords(hashes, nil)
}

// read yields the files that may have some of the hashes.
func read(ctx context.Context, from *archive.Archive, backup string, files []*wire.BackupFile, hashes keyspace.Range) fold.Chunks {
	return func(yield func(item.Packed, error) bool) {
		for _, file := range files {
			if file.Last < hashes.First || file.First > hashes.Last {
				continue
			}
			if entries, err := from.Items(ctx, backup, file); !yield(entries, err) || err != nil {
				return
			}
		}
	}
}

// counting counts the entries of some hashes as they go by.
func counting(chunks fold.Chunks, hashes keyspace.Range, count *int64) fold.Chunks {
	return func(yield func(item.Packed, error) bool) {
		chunks(func(entries item.Packed, err error) bool {
			for e, rest, ok := entries.Cut(); ok; e, rest, ok = rest.Cut() {
				if hashes.Contains(e.Hash) {
					*count++
				}
			}
			return yield(entries, err)
		})
	}
}

// loadAll passes on the entries of some hashes. It does so one stride at a time and waits, so it never gets ahead of a majority's disks.
func (a *Agent) loadAll(ctx context.Context, chunks fold.Chunks, hashes keyspace.Range, load func(keyspace.Range, item.Packed) error) error {
	for entries, err := range chunks {
		if err == nil {
			err = a.inStrides(ctx, entries, hashes, load)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Agent) inStrides(ctx context.Context, entries item.Packed, hashes keyspace.Range, load func(keyspace.Range, item.Packed) error) error {
	for len(entries) > 0 {
		var some item.Packed
		span, work := keyspace.Range{First: hashes.Last, Last: hashes.First}, 0
		for len(entries) > 0 && work < stride {
			e, rest, ok := entries.Cut()
			if !ok {
				return fmt.Errorf("%w: a file ends within an item", archive.ErrDamaged)
			}
			if entries = rest; !hashes.Contains(e.Hash) {
				continue
			}
			span.First, span.Last = min(span.First, e.Hash), max(span.Last, e.Hash)
			some, work = some.Append(e), work+cost(e)
		}
		if work == 0 {
			break
		}
		if err := a.pay(ctx, work); err != nil {
			return err
		}
		if err := load(span, some); err != nil {
			return err
		}
	}
	return nil
}
