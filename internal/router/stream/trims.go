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
}

var noTrims = trims{stalestUs: math.MaxUint64, oldUs: math.MaxUint64}

func (t *trims) hear(result *wire.HistoryResult) {
	t.gone = later(t.gone, history.Position{TimestampUs: result.TrimmedUs, Home: result.TrimmedHome})
	t.lastTrimUs, t.stalestUs, t.oldUs = max(t.lastTrimUs, result.LastTrimUs), min(t.stalestUs, result.PresentUs), min(t.oldUs, result.OldUs)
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
		return
	default:
		// What a partition still has from before another's mark is about to go, and is passed over, unless it is within the
		// retention. Timestamps follow wall clocks, so it can be.
		begin := t.gone
		if old := Through(t.oldUs); begin.After(old) {
			begin, p.from.ForgivenUs = old, t.lastTrimUs
		}
		p.floor = later(p.floor, begin)
	}
	p.records, p.full, p.goalUs, p.trims = nil, never, 0, noTrims
	for _, each := range p.pieces {
		*each = piece{hashes: each.hashes, through: p.from.After}
	}
}
