package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// An Ingestion puts a snapshot's data in place ahead of its installation, on another goroutine than the shard's.
// That is the slow part: it takes several syncs, and may wait for a flush.
//
// It is possible where no replica here holds any of the range, as in every move and rebuild. The range is then reserved,
// so nobody reads or writes it. A mark is written with the data, and goes when a replica takes them over.
// If a restart finds the mark, the data belong to nobody and are deleted.
type Ingestion struct {
	host  *host
	table *table
	state *wire.PartitionState
	data  store.Staged
}

// BeginIngestion returns nil if InstallSnapshot must do all the work. Otherwise Write
// must be called, and then the Ingestion be installed or discarded in place of the data.
func (s *Shard) BeginIngestion(now time.Duration, h *wire.SnapshotHeader, data store.Staged) *Ingestion {
	s.Flush(now) // nothing written earlier may land on top of it
	g, err := s.receiver(h, nil)
	if err != nil {
		return nil
	}
	for range g.table.ranges.Overlapping(h.State.Desc.Range()) {
		return nil
	}
	in := &Ingestion{s.host, g.table, h.State, data}
	g.table.ingesting = append(g.table.ingesting, in)
	return in
}

// Write is the only method that is not for the shard's goroutine.
func (in *Ingestion) Write() {
	mark, err := in.state.MarshalVT()
	must(err)
	in.data.Install(func(w store.Writer) { w.Set(ingestionKey(in.state.Desc), mark) })
}

// Install implements store.Installable.
func (in *Ingestion) Install(also func(store.Writer)) {
	batch := in.host.Batch()
	also(batch)
	batch.Delete(ingestionKey(in.state.Desc))
	in.table.ingesting = slices.DeleteFunc(in.table.ingesting, func(other *Ingestion) bool { return other == in })
}

// Discard implements store.Installable.
func (in *Ingestion) Discard() { in.Install(func(w store.Writer) { replica.Discard(w, in.state) }) }

// reserved reports whether any of the range is being ingested, other than by own.
func (t *table) reserved(r keyspace.Range, own store.Installable) bool {
	return slices.ContainsFunc(t.ingesting, func(in *Ingestion) bool { return own != in && in.state.Desc.Range().Overlaps(r) })
}

func ingestionKey(desc *wire.Descriptor) []byte {
	return append(store.Tables.Key(desc.Table, desc.First), kindIngestion)
}

// undoIngestions deletes the data of those that an earlier run didn't finish.
func undoIngestions(h *host, mine func(table uint64) bool) {
	h.cfg.Engine.Scan(store.Under(store.Tables.Key()), false, func(key, value []byte) bool {
		if key[len(key)-1] == kindIngestion && mine(binary.BigEndian.Uint64(key[1:])) {
			state := new(wire.PartitionState)
			must(level.Unmarshal(value, state))
			replica.Discard(h.Batch(), state)
			h.Batch().Delete(key)
		}
		return true
	})
}
