package controller

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A MapRebuild replaces the catalog's map of a table with what its leaders say, on an operator's word.
// It is for a map that nothing else can correct, so it takes nothing from it, not even which nodes to ask.
type MapRebuild struct {
	// Done is closed once every node that is up has answered, or failed to.
	Done <-chan struct{}

	table *table
	led   []*wire.PartitionStatus
}

// BeginMapRebuild asks the nodes. It changes nothing, unless the name is a stray's: that is then adopted.
func (s *Controller) BeginMapRebuild(now time.Duration, name string) (*MapRebuild, error) {
	if err := s.Escrow.CheckCaughtUp(); err != nil {
		return nil, err
	}
	if stray := s.strays.named(name); stray != nil {
		s.strays.believe(stray) // the caller tries again, and finds a table
	}
	t, err := s.tables.named(name)
	if err != nil {
		return nil, err
	}
	done, pending := make(chan struct{}), 0
	r := &MapRebuild{Done: done, table: t}
	op := &wire.AdminOp{Table: t.Table.Id, Kind: &wire.AdminOp_DescribeTable{DescribeTable: &wire.Empty{}}}
	for address, n := range s.nodes.byAddress {
		if !n.up(now) {
			continue
		}
		pending++
		s.out.send(address, op, func(_ time.Duration, result *wire.AdminResult) {
			r.led = append(r.led, result.GetPartitions()...)
			if pending--; pending == 0 {
				close(done)
			}
		})
	}
	if pending == 0 {
		close(done)
	}
	return r, nil
}

// FinishMapRebuild replaces the map if leaders have spoken for every hash, and returns the table.
func (s *Controller) FinishMapRebuild(now time.Duration, r *MapRebuild) (*wire.Table, error) {
	t := r.table
	if !s.tables.holds(t) {
		return nil, status.Error(codes.NotFound, "the table has been deleted")
	}
	led, err := tile(r.led)
	if err != nil {
		return nil, err
	}
	s.partitions.replace(now, t, led)
	s.nodes.resync(s.directories.build(t, 0).Hosts) // what they have reported since they answered went with the old map
	s.catchUp.watch(t)
	meta := t.Table.CloneVT()
	meta.MapVersion++
	s.lifecycle.revise(t, meta)
	s.lifecycle.wake(t)
	s.directories.invalidate(t)
	s.merger.consider(t)
	s.cfg.Log.Warn("an operator has had a table's map rebuilt from the nodes", "table", meta.Name, "partitions", len(led))
	return t.describe(), nil
}

// tile returns the newest of the statuses, in hash order. They must cover every hash, each with its whole range.
func tile(statuses []*wire.PartitionStatus) (tiles []*wire.PartitionStatus, _ error) {
	latest := newest(statuses)
	for hash := keyspace.All.First; ; {
		s, found := latest.Get(hash)
		if !found || s.Route.Desc.First != hash || !newestThroughout(latest, s) {
			return nil, status.Errorf(codes.FailedPrecondition, "no leader has answered for the partition at %s, so the map is unchanged; try again once it has one", keyspace.Format(hash))
		}
		tiles = append(tiles, s)
		if s.Route.Desc.Last == keyspace.All.Last {
			return tiles, nil
		}
		hash = s.Route.Desc.Last + 1
	}
}

// newest returns the newest status for each hash that any covers.
func newest(statuses []*wire.PartitionStatus) *keyspace.Map[*wire.PartitionStatus] {
	latest := new(keyspace.Map[*wire.PartitionStatus])
	for _, s := range slices.SortedStableFunc(slices.Values(statuses), compareRoutes) {
		latest.Set(s.Route.Desc.Range(), s)
	}
	return latest
}

// newestThroughout reports whether the status is the newest for all of its range.
func newestThroughout(newest *keyspace.Map[*wire.PartitionStatus], s *wire.PartitionStatus) bool {
	for _, other := range newest.Overlapping(s.Route.Desc.Range()) {
		if other != s {
			return false
		}
	}
	return true
}

func compareRoutes(a, b *wire.PartitionStatus) int {
	return cmp.Or(cmp.Compare(a.Route.Desc.Generation, b.Route.Desc.Generation), cmp.Compare(a.Route.Term, b.Route.Term))
}
