package partition

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A bar is a record of a request ID that has no result. It refuses the attempts under that ID that were signed up to some date,
// so a router can say that none which is still on its way will take effect. A later attempt is served, and its result then counts instead.
//
// A clock can go back, so a later date doesn't show that the client has heard of its unprocessed items. A smaller batch does.
type bar struct {
	refusal    wire.Refusal // zero if there is no bar
	untilMs    int64
	batchItems uint32 // batches of so many items or more are refused at any date, unless it is zero
	// mismatched has the digests of the transactions that were told that another has their token. That one may yet come to this item, and is served.
	mismatched []uint64
}

// maxMismatched bounds a bar's record. Once so many have reused a token on one item, all that has no result there is a mismatch.
const maxMismatched = 16

// barMark is set in the record of a bar, above the bits of its units. The record's result is then the bar.
const barMark = 1 << 33

func (b bar) encode() []byte {
	result := append(binary.BigEndian.AppendUint64(nil, uint64(b.untilMs)), byte(b.refusal), byte(b.batchItems))
	for _, digest := range b.mismatched {
		result = binary.BigEndian.AppendUint64(result, digest)
	}
	return result
}

func decodeBar(result []byte) bar {
	b := bar{refusal: wire.Refusal(result[8]), untilMs: int64(binary.BigEndian.Uint64(result))}
	if len(result) > 9 { // release 0.3 wrote none
		b.batchItems = uint32(result[9])
		for digest := range slices.Chunk(result[10:], 8) {
			b.mismatched = append(b.mismatched, binary.BigEndian.Uint64(digest))
		}
	}
	return b
}

func (b bar) stops(write *wire.Request) bool {
	return b.refusal != 0 && (write.SignedMs <= b.untilMs || b.batchItems != 0 && write.BatchItems >= b.batchItems)
}

func (b bar) mismatches(digest uint64) bool {
	return len(b.mismatched) >= maxMismatched || slices.Contains(b.mismatched, digest)
}

// join returns a bar that stops all that either does.
func (b bar) join(other bar) bar {
	items := cmp.Or(min(b.batchItems, other.batchItems), b.batchItems, other.batchItems)
	mismatched := slices.Concat(b.mismatched, other.mismatched)
	slices.Sort(mismatched)
	if b.refusal == 0 || b.untilMs < other.untilMs {
		b = other
	}
	b.batchItems, b.mismatched = items, slices.Compact(mismatched)
	return b
}

// asWritten returns what a bar is told of a success that returned no item, or false for any other result.
// That result may be empty, and so would say that the bar had been logged.
func asWritten(body []byte) ([]byte, bool) {
	var result wire.WriteResult
	if result.UnmarshalVT(body) != nil || result.Status != wire.WriteResult_OK || len(result.Item) > 0 {
		return nil, false
	}
	result.Status = wire.WriteResult_WRITTEN
	return marshal(&result), true
}

// evaluateBar works out a probe that asks for a bar. The outcome has a body if the ID has, or may have had, a result.
// A bar that is there already is logged again, since only the log shows that no other leader has recorded a result.
// If the write has succeeded, the probe is its replay, so that a late copy of this attempt is stopped just as after any other.
func (b Basis) evaluateBar(disk store.Reader, req *wire.Request) Evaluation {
	q := identify(req.Hash, req.Key, req.RequestId, req.Digest)
	first, found, old := q.recall(disk, b)
	if written, ok := asWritten(first.Body); found && ok {
		e := b.replay(disk, q, req, first)
		e.Body = written
		return e
	} else if found {
		if bytes.Equal(first.Body, mismatch) && (old.mismatches(q.digest) || q.hasPlainDigest(disk, b)) {
			first.Body = otherTransaction
		}
		return Evaluation{Outcome: first, Effort: lookupEffort}
	}
	if err := b.checkForgotten(req); err != nil {
		return Evaluation{Outcome: Outcome{Body: marshal(invalid(err))}, Effort: lookupEffort}
	}
	if len(req.BarResult) > 0 {
		return Evaluation{Command: b.command(q, req, 0, req.BarResult), Effort: lookupEffort}
	}
	asked := bar{refusal: req.Bar, untilMs: req.SignedMs, batchItems: req.BatchItems}
	if req.BarDigest {
		asked.untilMs, asked.mismatched = math.MinInt64, []uint64{req.Digest}
	} else if req.BarAnyDate {
		asked.untilMs = math.MaxInt64
	}
	cmd := b.command(q, req, 0, old.join(asked).encode())
	cmd.Bar = true
	return Evaluation{Command: cmd, Effort: lookupEffort}
}

// probe tells whether the ID has a record of any kind, or may have had one.
func (b Basis) probe(disk store.Reader, req *wire.Request) (Outcome, bool) {
	if _, found, old := identify(req.Hash, req.Key, req.RequestId, 0).recall(disk, b); found || old.refusal != 0 {
		return Outcome{Body: mismatch, Replayed: true}, true
	}
	if err := b.checkSigned(req.SignedMs); err != nil {
		return Outcome{Body: marshal(invalid(err))}, true
	}
	return Outcome{}, false
}
