package shard

import (
	"errors"
	"slices"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

var errRangeHeld = errors.New("the range is still held by a replica that has yet to split, or to be removed")

// LargeSpans returns the spans of the items of each replica that has at least so many bytes.
func (s *Shard) LargeSpans(least int64) (spans []store.Span) {
	for g := range s.tables.groups {
		if st := g.replica.State(); st.GetBytes() >= least {
			spans = append(spans, store.Hashes(store.Items.Key(st.Desc.Table), st.Desc.Range()))
		}
	}
	return spans
}

// SnapshotSent answers Env.SendSnapshot.
func (s *Shard) SnapshotSent(now time.Duration, snap *Snapshot, err error) {
	s.now = now
	s.snapshots.sent(snap, err)
}

// OfferSnapshot decides whether a snapshot is worth receiving, and returns the spans to stage it in.
func (s *Shard) OfferSnapshot(now time.Duration, h *wire.SnapshotHeader) ([]store.Span, error) {
	s.now = now
	s.hearOf(h.State.Desc)
	s.tellCommitted(h.Sender, h.From, h.State.Desc)
	_, err := s.receiver(h, nil)
	if errors.Is(err, errRangeHeld) {
		s.tables.group(h.State.Desc.Table, h.State.Desc.Id).clearWay(h.State.Desc)
		_, err = s.receiver(h, nil)
	}
	if err != nil {
		s.askForHolders(h)
		return nil, err
	}
	return partition.Spans(h.State), nil
}

// InstallSnapshot installs finished data, or discards it and says why.
// Time has passed since it was offered, so every check is made again.
func (s *Shard) InstallSnapshot(now time.Duration, h *wire.SnapshotHeader, data store.Installable) error {
	if g := s.tables.group(h.State.Desc.Table, h.State.Desc.Id); g != nil {
		g.vacate(g.applied(), h.State.Desc)
	}
	s.Flush(now) // nothing written earlier may land on top of it
	g, err := s.receiver(h, data)
	if err != nil {
		data.Discard()
		return err
	}
	if _, ingested := data.(*Ingestion); !ingested {
		s.host.disk.Forget()
	}
	s.readings.spoil(g)
	g.replica.ReceiveSnapshot(h, data)
	g.flush()
	if g.replica.EndSnapshot() {
		s.stats.Snapshots++
	}
	s.tables.setDirectory(g.name.Table, h.Directory)
	return nil
}

func (s *Shard) receiver(h *wire.SnapshotHeader, data store.Installable) (*group, error) {
	desc := h.State.Desc
	switch g := s.tables.group(desc.Table, desc.Id); {
	case h.ToStore != s.cfg.Self.Store || g == nil || g.name.Replica != h.To:
		return nil, errors.New("no such replica here")
	case s.host.conditions.DiskFull() && !(h.Needed && s.host.conditions.Disk == wire.Fullness_FULL):
		return nil, errors.New("the disk is full")
	case slices.ContainsFunc(g.table.othersIn(desc), func(other *group) bool { return !other.yieldsTo(desc) }):
		return nil, errRangeHeld
	case g.table.reserved(desc.Range(), data):
		return nil, errors.New("another snapshot is being written to the range")
	default:
		s.runQueue.add(g)
		return g, g.replica.WantsSnapshot(h)
	}
}
