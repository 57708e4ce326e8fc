package shard

const (
	// maxTails bounds the entries that a shard's logs keep in memory. A follower that catches up can log far ahead of what it applies.
	maxTails = 16 << 20
	// maxBatch is the size from which the batch is committed between two groups' turns.
	// Only what one turn writes must take effect together, since any other turn might have come in a later Flush.
	maxBatch = 1 << 20
)

// A footprint is the bytes of entries that one group has in memory, or all of a shard's.
// Each partition's part is small, but thousands can catch up at once.
type footprint struct {
	tails     uint64 // bounded by maxTails
	readAhead uint64 // bounded by maxReadAhead
}

// recount brings the shard's sum up to date with one group. If the tails are then too long, it is this group's that is shortened.
func (sum *footprint) recount(g *group) {
	sum.tails -= g.footprint.tails
	sum.readAhead -= g.footprint.readAhead
	g.footprint = footprint{}
	if g.retired {
		return
	}
	g.replica.ShortenTail(maxTails - sum.tails)
	g.footprint = footprint{g.replica.TailBytes(), g.replica.ReadAheadBytes()}
	sum.tails += g.footprint.tails
	sum.readAhead += g.footprint.readAhead
}
