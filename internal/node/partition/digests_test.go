package partition

import (
	"encoding/binary"
	"testing"

	"heatsink/internal/data/expr"
	"heatsink/internal/rpc/wire"
)

func TestATransactionsRecordIsKnownByEitherDigest(t *testing.T) {
	const plain, keyed = 1, 2
	tb, req := newTable(), increment(key).as("token").request()
	req.Step = &wire.Step{Digest: plain, OtherDigest: keyed, PlainDigest: true}
	const result = `OK {"n":{"N":"1"}} for 2`
	expect(t, describe(tb.serve(req)), result)
	for _, digest := range []uint64{plain, keyed} {
		req.Step = &wire.Step{Digest: digest}
		expect(t, describe(tb.serve(req)), result+" again")
	}

	p := tb.at(req.Hash)
	record, _ := p.disk.Get(requestOf(req).keyIn(p.state.Desc.Table, 0))
	_, n := binary.Uvarint(record[8:])
	expect(t, binary.BigEndian.Uint64(record), keyed)
	expect(t, describe(Outcome{Body: record[8+n:], Units: 2}), result)
}

func TestAQuotedStepPaysForItsIndexesOnce(t *testing.T) {
	tb, req := newIndexedTable(), put(keyOf(1, 1), number("m", 1), number("n", 1), padding(2000)).as("token").request()
	req.Step, req.Units = &wire.Step{Digest: 1, PlainDigest: true, Unquoted: 2}, 1
	quote := tb.evaluate(req, unlimited, unlimited).Units
	expect(t, quote, 12)
	req.Step.Unquoted, req.Units = 0, quote
	e := tb.evaluate(req, quote, unlimited)
	expect(t, e.Underpaid, false)
	expect(t, e.Units, quote)
}

func TestAQuoteCountsARequestThatIsLargerThanItsItem(t *testing.T) {
	tb, swap := newIndexedTable(), put(keyOf(1, 1), number("m", 1), number("n", 1), padding(2000))
	swap.Condition = expr.New(expr.Ne, expr.Attr("old"), expr.Const(padding(4000).Value)).Compile()
	req := swap.as("token").request()
	req.Step, req.Units = &wire.Step{Digest: 1, PlainDigest: true, Unquoted: 2}, 12 // for a request of 6 KB
	unquoted := tb.evaluate(req, unlimited, unlimited).Units
	expect(t, unquoted, 20)
	for _, req.Units = range []uint32{1, unquoted} { // the quote, and the step that follows it
		req.Step.Unquoted = 0
		expect(t, tb.evaluate(req, unlimited, unlimited).Units, unquoted)
	}
}
