package shard

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/merge"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// A table's tombstones are shown to control this often. Until then a replica that has missed its end hears of it from its peers.
	tombstoneReview = time.Minute
	// A replica that a message has started, and that has found nobody who knows of its partition, is dropped after this long.
	orphanPatience = 10 * time.Second
	// One report shows about this many.
	maxTombstonesReported = 256
)

// A collector keeps splits and merges from leaving a tombstone on the store for every partition that there ever was.
//
// A tombstone can't simply go. A replica that was away, or an old disk, may call for votes at any time, and a store
// that had forgotten the partition would start an empty replica and give one: two of them could serve stale data.
// So when control names a partition that has replaced dead ones, the store keeps that one descriptor, a range
// tombstone, in place of all of theirs. No replica that it replaces may start here again.
type collector struct {
	host  *host
	queue []dueTable // in order of time; each table at most once
	count int        // of tombstones, as of each table's last turn
}

type dueTable struct {
	table *table
	at    time.Duration
}

// watch is for a table that has, or may have, tombstones.
func (c *collector) watch(now time.Duration, t *table) {
	if !t.watched {
		t.watched = true
		c.queue = append(c.queue, dueTable{t, now + cmp.Or(c.host.cfg.TombstoneReview, tombstoneReview)})
	}
}

// report returns the proofs of the tombstones whose turn has come.
func (c *collector) report(now time.Duration, rng *rand.Rand) (proofs []*wire.Descriptor) {
	for looked := 0; looked+len(proofs) < maxTombstonesReported && len(c.queue) > 0 && c.queue[0].at <= now; looked++ {
		t := c.queue[0].table
		c.queue, t.watched = c.queue[1:], false
		found := replica.Tombstones(c.host.Reader(), t.id)
		if c.count, t.tombstones = c.count+len(found)-t.tombstones, len(found); len(found) > 0 {
			c.watch(now, t)
		}
		rng.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
		for _, d := range found[:min(len(found), maxTombstonesReported)] {
			proofs = append(proofs, &wire.Descriptor{Table: d.Table, Id: d.Id, First: d.First, Generation: d.Generation})
		}
	}
	return proofs
}

// collect swaps the tombstones of the partitions that a later one has replaced for a range tombstone.
func (c *collector) collect(later *wire.Descriptor) {
	dead := slices.DeleteFunc(replica.Tombstones(c.host.Reader(), later.Table), func(d *wire.Descriptor) bool { return !later.Replaces(d) })
	if len(dead) == 0 {
		return
	}
	for _, d := range dead {
		replica.DeleteTombstone(c.host.Batch(), d)
	}
	kept := append(c.ranges(later.Table), &wire.Descriptor{Id: later.Id, First: later.First, Last: later.Last, Generation: later.Generation, Lineage: later.Lineage})
	value, err := (&wire.RangeTombstones{Ranges: uncovered(kept)}).MarshalVT()
	must(err)
	c.host.Batch().Set(tableKey(later.Table, kindRangeTombstones), value)
}

// uncovered drops the descriptors whose hashes all lie in newer ones.
func uncovered(descs []*wire.Descriptor) []*wire.Descriptor {
	slices.SortStableFunc(descs, func(a, b *wire.Descriptor) int { return cmp.Compare(a.Generation, b.Generation) })
	var newest keyspace.Map[*wire.Descriptor]
	for _, d := range descs {
		newest.Set(d.Range(), d)
	}
	showing := map[*wire.Descriptor]bool{}
	for _, d := range newest.Overlapping(keyspace.All) {
		showing[d] = true
	}
	return slices.DeleteFunc(descs, func(d *wire.Descriptor) bool { return !showing[d] })
}

func (c *collector) ranges(table uint64) []*wire.Descriptor {
	var stored wire.RangeTombstones
	value, _ := c.host.Reader().Get(tableKey(table, kindRangeTombstones))
	must(level.Unmarshal(value, &stored))
	return stored.Ranges
}

// dismiss ends an uninitialized replica of a dead partition, and reports whether it did.
// It must come between hearing of a descriptor and sending anything.
func (c *collector) dismiss(g *group) bool {
	if desc := g.replica.Descriptor(); desc == nil {
		if g.s.now >= g.started+orphanPatience { // it has promised nothing and written nothing
			g.retire()
		}
	} else if proof := c.proofAgainst(desc); proof != nil {
		g.destroy(proof)
	}
	return g.retired
}

// answer takes a recovery request for a partition of which the store has no descriptor, and reports whether it has dealt with it.
//
// To say "I know nothing" is to say that this store has promised nothing, and the asker may then go on without it.
// That is false of a partition whose tombstone has been collected. If the asker doesn't say
// which range it means, there is no telling, so it must ask again once it knows.
func (c *collector) answer(from *wire.Identity, m *wire.PeerMessage) bool {
	asked := m.GetRecoveryRequest().Desc
	if asked == nil {
		return len(c.ranges(m.Table)) > 0
	}
	proof := c.proofAgainst(asked)
	if proof != nil {
		c.host.Send(from.Address, replica.RemovalNotice(from, m, proof))
	}
	return proof != nil
}

// proofAgainst returns the proof that a partition has ended, if a range tombstone gives one.
func (c *collector) proofAgainst(desc *wire.Descriptor) *wire.Descriptor {
	for _, later := range c.ranges(desc.Table) {
		if proof := merge.EndedBy(desc, later); proof != nil {
			return proof
		}
	}
	return nil
}
