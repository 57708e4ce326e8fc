package stream

import (
	"math"
	"slices"

	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// trims is what a shard's partitions have said of the records that are gone.
type trims struct {
	gone       history.Position // the last of them, if that is after the floor
	lastTrimUs uint64           // the timestamp of the latest trim that any answer knows of
	stalestUs  uint64           // the least clock at which one was given
	oldUs      uint64           // every record up to here is past the retention
	outlived   []outlived
}

// outlived is what one partition has said of the rows that its trims have outlived, in any partition.
type outlived struct {
	*wire.Holding
	lastTrimUs uint64
	laterEra   bool
}

var noTrims = trims{stalestUs: math.MaxUint64, oldUs: math.MaxUint64}

func (t *trims) hear(result *wire.HistoryResult) {
	t.gone = later(t.gone, history.Position{TimestampUs: result.TrimmedUs, Home: result.TrimmedHome})
	t.lastTrimUs, t.stalestUs, t.oldUs = max(t.lastTrimUs, result.LastTrimUs), min(t.stalestUs, result.PresentUs), min(t.oldUs, result.OldUs)
	for _, held := range result.Outlived {
		t.outlived = append(t.outlived, outlived{held, result.LastTrimUs, result.LaterEra})
	}
}

// followTrims starts the poll again if it can't go on from what it has heard. Only a further trim can call for a further start.
func (p *Poll) followTrims() {
	switch t := p.trims; {
	case slices.ContainsFunc(p.pieces, func(piece *piece) bool { return piece.state == unread }) && p.err == nil:
		return
	case t.lastTrimUs > max(t.stalestUs, p.floor.TimestampUs):
		// After a merge, a trim may drop one home's mark for another's. Answers from both sides of it could miss both.
		// A clock that has been raised is a leader's of today, and its later records follow all that are gone.
		p.leastUs = t.lastTrimUs
	case t.gone.TimestampUs == 0:
		if p.from.Oldest && slices.ContainsFunc(t.outlived, p.inLaterEra) {
			p.from.ForgivenUs = t.lastTrimUs
		}
		p.passOverOutlived()
		return
	default:
		// What a partition still has from before another's mark is about to go, and is passed over, unless it is within the
		// retention. Timestamps follow wall clocks, so it can be.
		begin := t.gone
		if old := Through(t.oldUs); begin.After(old) {
			begin, p.from.ForgivenUs = later(old, t.allOutlived(p.from)), t.lastTrimUs
		}
		p.floor = later(p.floor, begin)
	}
	p.records, p.full, p.goalUs, p.trims = nil, never, 0, noTrims
	for _, each := range p.pieces {
		*each = piece{hashes: each.hashes, through: p.from.After}
	}
}

// allOutlived returns a position up to which passOverOutlived would leave nothing of the shard.
func (t *trims) allOutlived(from Iterator) (at history.Position) {
	for _, o := range t.outlived {
		if hashes := from.Hashes(); o.First <= hashes.First && hashes.Last <= o.Last {
			at = later(at, Through(o.OutlivedUs))
		}
	}
	return at
}

// inLaterEra reports whether some records may have lost their successors in a later shard, where this one's reader meets no mark.
func (p *Poll) inLaterEra(o outlived) bool {
	return o.laterEra && slices.ContainsFunc(p.records, func(r history.Record) bool { return r.TimestampUs <= o.OutlivedUs })
}

// passOverOutlived drops the records whose successors a forgiven trim may have taken. Any later trim is an error if it takes one.
func (p *Poll) passOverOutlived() {
	for _, o := range p.trims.outlived {
		if o.lastTrimUs <= p.from.ForgivenUs {
			p.records = slices.DeleteFunc(p.records, func(r history.Record) bool {
				return o.First <= r.Hash && r.Hash <= o.Last && r.TimestampUs <= o.OutlivedUs
			})
		}
	}
}
