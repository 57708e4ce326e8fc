package partition

import (
	"encoding/binary"
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestATransactionsRecordIsKnownByEitherDigestAndToRelease03(t *testing.T) {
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
