package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/split"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// A scanSplitHost leads every piece, and carries out each split that is asked for.
type scanSplitHost struct {
	*lone
	pieces map[uint64]*wire.Descriptor
}

func (h *scanSplitHost) Split(_, partition uint64, plan split.Plan) {
	var pieces []*wire.Descriptor
	for i, p := range plan.Pieces {
		d := &wire.Descriptor{Id: partition, First: p.First, Last: p.Last, SplitCredit: p.Credit}
		if i > 0 {
			d.Id = uint64(len(h.pieces)) + 1
		}
		h.pieces[d.Id], pieces = d, append(pieces, d)
	}
	h.Reshape(h.now, pieces...)
}

// Every Scan starts at hash 0, so no boundary can divide the demand of their first pages. Like one key
// that is over the ceiling, it must end up alone, or be left where it is, and cause no further split.
func TestScansThatAllStartAtOneHashDoNotSplitWithoutEnd(t *testing.T) {
	if knownbug.Fails(t, "F8") {
		return
	}
	const credit = 1000
	first := &wire.Descriptor{Id: 1, Last: keyspace.All.Last, SplitCredit: credit}
	h := &scanSplitHost{lone: newLone(1, 1), pieces: map[uint64]*wire.Descriptor{1: first}}
	h.gate = admission.New(admission.Config{Address: "a", Boot: 1}, h)
	h.Table = h.gate.Table(1)
	h.Configure(0, &wire.Settings{Version: 1, ReadBudget: 2000, WriteBudget: 50, Ceiling: 500})
	h.Lead(0, first, 0, 0)
	for range 60 * 600 {
		h.pass(time.Second / 600)
		for tk := range h.resolved {
			h.Finish(h.now, tk, 1)
			delete(h.resolved, tk)
		}
		if tk, d := h.offer(&wire.Request{Kind: wire.Request_SCAN, Units: 1}); d.Verdict == admission.Admitted {
			h.Finish(h.now, tk, 1)
		}
	}
	if len(h.pieces) > 3 {
		t.Errorf("600 scans a second cut one partition into %d. The first ends at %s, and has %d of the credit of %d left",
			len(h.pieces), keyspace.Format(h.pieces[1].Last), h.pieces[1].SplitCredit, credit)
	}
}
