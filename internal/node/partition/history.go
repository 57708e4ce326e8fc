package partition

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// A table with a stream or with point-in-time recovery files a row for each entry's writes to an item (package history). The leader has made the row's patches,
// so applying still reads nothing. history_read.go reads the rows, history_ship.go ships them, and history_trim.go deletes them.

// A run is the rows of one home and era.
type run struct{ table, home, era uint64 }

func (r run) key(timestampUs uint64) []byte {
	return store.History.Key(r.table, r.home, r.era, timestampUs)
}

// span includes both timestamps.
func (r run) span(firstUs, lastUs uint64) store.Span {
	return store.Span{Start: r.key(firstUs), End: append(r.key(lastUs), 0)}
}

func parseRowKey(key []byte) (r run, timestampUs uint64) {
	number := func(i int) uint64 { return binary.BigEndian.Uint64(key[1+8*i:]) }
	return run{number(0), number(1), number(2)}, number(3)
}

// runsIn returns the runs whose homes are among some hashes. It reads one key of each.
func runsIn(disk store.Reader, table uint64, homes keyspace.Range) (runs []run) {
	for rest, found := store.Hashes(store.History.Key(table), homes), true; found; {
		found = false
		disk.Scan(rest, false, func(key, _ []byte) bool {
			r, _ := parseRowKey(key)
			runs, rest.Start, found = append(runs, r), r.span(0, math.MaxUint64).End, true
			return false
		})
	}
	return runs
}

// eraOf returns the era in which the partition's next write will be.
func eraOf(st *wire.PartitionState) uint64 {
	return max(st.History.GetEra(), st.Settings.GetHistory().GetEra())
}

func followEra(st *wire.PartitionState) {
	if settings := st.Settings.GetHistory(); settings.GetEra() > st.History.GetEra() {
		beginEra(st, settings.Era, settings.Shards, settings.Images)
	}
	followShipping(st)
}

func beginEra(st *wire.PartitionState, era uint64, shards uint32, images wire.Images) {
	st.Fence++ // evaluations may have been making no patches
	st.History = cmp.Or(st.History, new(wire.HistoryState))
	for _, v := range st.History.Volumes {
		v.Era = cmp.Or(v.Era, st.History.Era)
	}
	if s := st.History.Shipping; s != nil {
		s.EarlierErasUs = st.History.LatestUs
	}
	st.History.Era, st.History.Shards, st.History.Images = era, shards, images
}

func homeOf(hash uint64, partition keyspace.Range, shards uint32) uint64 {
	return max(partition.First, history.Shard(history.ShardOf(hash, int(shards)), int(shards)).First)
}

// fileRow gives a row the next timestamps.
func fileRow(w store.Writer, st *wire.PartitionState, row *wire.HistoryRow) {
	h, firstUs := st.History, st.TimestampUs+1
	st.TimestampUs += uint64(row.Records)
	h.LatestUs = st.TimestampUs
	r := run{st.Desc.Table, homeOf(row.Hash, st.Desc.Range(), max(h.Shards, 1)), h.Era}
	if len(row.Key) == 0 {
		r.era = idsEra
	}
	key, volume := r.key(st.TimestampUs), volumeOfRow(st, firstUs)
	if volume.Bytes += int64(len(key) + row.SizeVT()); h.Shipping != nil {
		volume.LastUs = st.TimestampUs
	}
	setRow(w, key, row)
}

// setRow codes a row around its patches and its item. Those are slices of the log's entry, which the disk then needn't log again.
func setRow(w store.Writer, key []byte, row *wire.HistoryRow) {
	const patchesField, itemField, roomForTags = 6, 9, 16
	patches, it := row.Patches, row.Item
	row.Patches, row.Item = nil, nil
	head := make([]byte, row.SizeVT(), row.SizeVT()+roomForTags)
	_, _ = row.MarshalToSizedBufferVT(head)
	head = protowire.AppendVarint(protowire.AppendTag(head, patchesField, protowire.BytesType), uint64(len(patches)))
	between := protowire.AppendVarint(protowire.AppendTag(head[len(head):], itemField, protowire.BytesType), uint64(len(it)))
	store.SetJoined(w, key, head, patches, between, it)
}

// HistoryBytes returns about how large a partition's history is. It accepts nil.
func HistoryBytes(st *wire.PartitionState) (bytes int64) {
	for _, v := range st.GetHistory().GetVolumes() {
		bytes += v.Bytes
	}
	return bytes
}

// Files reports whether a partition's history grows with its writes. It accepts nil.
func Files(st *wire.PartitionState) bool {
	return st.GetHistory().GetShards() > 0 || st.GetHistory().GetShipping() != nil
}

// imagesOf returns what the partition's rows must have now, for its stream and for recovery.
func imagesOf(h *wire.HistoryState) wire.Images {
	if h.GetShipping() != nil && (h.Shards == 0 || h.Images == wire.Images_NO_IMAGES) {
		return wire.Images_ONLY_NEW_IMAGES
	}
	return h.GetImages()
}

// StoredBytes returns about how large a snapshot of a partition is.
func StoredBytes(st *wire.PartitionState) int64 { return st.Bytes + HistoryBytes(st) }

// estimateHistory turns the bytes that a piece inherited into those of the runs that it holds, as if the parent had filed them all.
func estimateHistory(piece *wire.PartitionState, parent keyspace.Range) {
	if piece.History == nil {
		return
	}
	shards, own := int(max(piece.History.Shards, 1)), piece.Desc.Range()
	end := func(hash uint64) uint64 {
		return min(parent.Last, history.Shard(history.ShardOf(hash, shards), shards).Last)
	}
	filedHere := keyspace.Range{First: own.First, Last: end(own.Last)}
	hasHome := homeOf(own.Last, parent, uint32(shards)) >= own.First
	if own.First != parent.First {
		filedHere.First = end(own.First-1) + 1
	}
	for _, v := range piece.History.Volumes {
		if hasHome {
			v.Bytes = portion(v.Bytes, filedHere, parent)
		} else {
			v.Bytes = 0
		}
	}
}

// joinHistories takes two sides that have the same settings.
func joinHistories(left, right *wire.PartitionState) {
	left.TimestampUs = max(left.TimestampUs, right.TimestampUs)
	for _, sides := range [][2]*wire.PartitionState{{left, right}, {right, left}} {
		if ours, theirs := sides[0], sides[1].History; theirs.GetEra() > ours.History.GetEra() {
			beginEra(ours, theirs.Era, theirs.Shards, theirs.Images)
		}
	}
	h, theirs := left.History, right.History
	if h == nil {
		return
	}
	joinShipping(h.Shipping, theirs.Shipping)
	for _, v := range theirs.Volumes {
		v.LatestMs = left.ClockMs - min(left.ClockMs, right.ClockMs-v.LatestMs) // a merge can only make it younger
	}
	h.Volumes = append(h.Volumes, theirs.Volumes...)
	slices.SortStableFunc(h.Volumes, func(a, b *wire.HistoryVolume) int { return cmp.Compare(a.LatestMs, b.LatestMs) })
	boundVolumes(h)
	h.OutlivedUs = min(h.OutlivedUs, theirs.OutlivedUs)
	h.OldestEra, h.LatestUs, h.LastTrimUs = min(h.OldestEra, theirs.OldestEra), max(h.LatestUs, theirs.LatestUs), max(h.LastTrimUs, theirs.LastTrimUs)
}
