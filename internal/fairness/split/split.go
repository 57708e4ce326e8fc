// Package split decides whether a partition should split, and where.
//
// It only decides: every function is pure, and a Plan takes effect when the
// partition's leader logs it.
//
// A split for heat (heat.go) spends the partition's credit, one for each new piece, which
// keeps a table within its limit without asking anyone. A split for capacity is free.
package split

import (
	"fmt"
	"math"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// maxPieces bounds one step, and with it the groups that start at once.
// A partition that needs more splits again.
const maxPieces = 64

// A Plan is a decision to split, or not to.
type Plan struct {
	Pieces      []Piece // in hash order; none means no split
	Reason      string  // for operators
	WantsCredit bool    // it would have split, or into more pieces, with more credit
}

// A Piece is one of the partitions that a split leaves.
type Piece struct {
	keyspace.Range
	Credit uint32 // its Descriptor.SplitCredit
}

// At plans the split that an operator asked for. The hash must be in the range, above its first.
func At(d *wire.Descriptor, hash uint64) Plan {
	return Plan{
		Pieces: share(d.Range().Cut([]uint64{hash}), d.SplitCredit),
		Reason: "an operator asked for a split at " + keyspace.Format(hash),
	}
}

// ForCapacity plans the split that a partition needs whatever its traffic: because it
// has grown too large, or because its slice of the Provision is over half its ceiling.
// Such splits cost no credit. It is cheap when there is nothing to do.
func ForCapacity(d *wire.Descriptor, s *wire.Settings, bytes int64) Plan {
	r := d.Range()
	if s.ReshapeOff || r.First == r.Last {
		return Plan{}
	}
	if n := InitialPartitions(s, r.Share()); n > 1 {
		return evenly(d, n, fmt.Sprintf("its slice of the budget or warm throughput, %.0f units a second, is over half the ceiling of %d",
			slice(s, r.Share()), s.Ceiling))
	}
	if s.SplitBytes > 0 && bytes > int64(s.SplitBytes) {
		return evenly(d, 2, fmt.Sprintf("it holds %d bytes, over the limit of %d", bytes, s.SplitBytes))
	}
	return Plan{}
}

// InitialPartitions is how many equal partitions this share of a table's hash space
// needs, for each one's slice to be at most half the ceiling.
func InitialPartitions(s *wire.Settings, share float64) int {
	if s.Ceiling == 0 {
		return 1
	}
	const rounding = 1e-6 // equal ranges are equal only to the nearest hash
	return int(min(math.MaxInt32, max(1, math.Ceil(slice(s, share)/(float64(s.Ceiling)/2)-rounding))))
}

// EventualPartitions is how many partitions ForCapacity makes of this share for its budget, in all its rounds.
func EventualPartitions(s *wire.Settings, share float64) uint64 {
	if s.ReshapeOff {
		return 1
	}
	return uint64(InitialPartitions(s, share))
}

// Provision is the units a second that a table has partitions for while it is idle: its warm throughput, or else its budgets.
func Provision(s *wire.Settings) uint64 {
	if s.Warm != nil {
		return s.Warm.Sum()
	}
	return s.ReadBudget + s.WriteBudget
}

func slice(s *wire.Settings, share float64) float64 { return float64(Provision(s)) * share }

// evenly plans the first round of cutting a partition into n equal ones. If that takes several rounds, each
// piece is a whole number of the final ones wide, so that they come to n and no more.
func evenly(d *wire.Descriptor, n int, reason string) Plan {
	r := d.Range()
	n = int(min(uint64(n)-1, r.Last-r.First)) + 1
	pieces := min(n, maxPieces)
	starts := make([]uint64, 0, pieces)
	for i := 1; i < pieces; i++ {
		starts = append(starts, r.Start(i*n/pieces, n))
	}
	return Plan{Pieces: share(r.Cut(starts), d.SplitCredit), Reason: reason}
}

// share divides credit equally among the ranges that could ever use it.
// If none could, the first keeps it, so that none is lost.
func share(ranges []keyspace.Range, credit uint32) []Piece {
	pieces := make([]Piece, len(ranges))
	var heirs []*Piece
	for i, r := range ranges {
		pieces[i].Range = r
		if r.First < r.Last {
			heirs = append(heirs, &pieces[i])
		}
	}
	if len(heirs) == 0 {
		heirs = append(heirs, &pieces[0])
	}
	for i, heir := range heirs {
		heir.Credit = credit / uint32(len(heirs)-i)
		credit -= heir.Credit
	}
	return pieces
}
