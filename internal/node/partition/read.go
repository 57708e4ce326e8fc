package partition

import (
	"bytes"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// maxPageBytes is DynamoDB's limit on a page of a Query or a Scan.
const maxPageBytes = 1 << 20

// visitEffort is what it takes to step to the next item, in the steps of package expr.
const visitEffort = 30

// Get answers a GET, given the row that is stored at its Place.
func Get(stored []byte) Outcome {
	var result wire.ReadResult
	if found := decodeRow(stored); found.exists() {
		result.Items, result.Bytes = [][]byte{found.item}, uint32(found.size)
	}
	return outcomeOf(&result)
}

// ReadRange answers a QUERY or a SCAN whose hash lies in the partition. It costs more than maxUnits
// only if its first item alone does. It gives up if the page would take more than maxEffort steps. The budget is only passed on to the router.
func ReadRange(r store.Reader, desc *wire.Descriptor, req *wire.Request, maxUnits uint32, readBudget uint64, maxEffort int) (o Outcome, ok bool) {
	p := page{enoughBytes: maxPageBytes, paidBytes: int(maxUnits) * item.ReadUnitBytes, effortLeft: maxEffort}
	result := p.read(r, desc, req)
	if p.effortLeft < 0 {
		return Outcome{}, false
	}
	if result.Stop == wire.ReadResult_PARTITION {
		result.MaxUnits, result.ReadBudget = maxUnits, readBudget
	}
	return outcomeOf(result), true
}

func outcomeOf(result *wire.ReadResult) Outcome {
	return Outcome{Body: marshal(result), Units: item.ReadUnits(int(result.Bytes))}
}

func (p *page) read(r store.Reader, desc *wire.Descriptor, req *wire.Request) *wire.ReadResult {
	var read wire.RangeRead
	if err := read.UnmarshalVT(req.Body); err != nil {
		return &wire.ReadResult{Invalid: err.Error()}
	}
	if p.limit = int(read.Limit); read.MaxBytes != 0 {
		p.enoughBytes = min(p.enoughBytes, int(read.MaxBytes))
	}
	if p.strict = read.Strict; p.strict {
		p.paidBytes = min(p.paidBytes, p.enoughBytes)
	}
	start := placeOf(desc.Table, req.Hash, read.Start)
	if req.Kind == wire.Request_QUERY {
		p.fill(r, store.Span{Start: start, End: placeOf(desc.Table, req.Hash, read.End)}, read.Reverse)
		return &p.result
	}
	hashes := keyspace.Range{First: req.Hash, Last: min(read.LastHash, desc.Last)}
	p.fill(r, store.Span{Start: start, End: store.Hashes(store.Items.Key(desc.Table), hashes).End}, false)
	if p.result.Stop == wire.ReadResult_END && desc.Last < read.LastHash {
		p.result.Stop, p.result.NextHash = wire.ReadResult_PARTITION, desc.Last+1
	}
	return &p.result
}

type page struct {
	limit       int  // items; zero for no limit
	enoughBytes int  // the item that reaches this is the last
	paidBytes   int  // an item that would pass this is left out, unless it is the first
	strict      bool // even then
	effortLeft  int
	result      wire.ReadResult
}

func (p *page) fill(r store.Reader, span store.Span, reverse bool) {
	if bytes.Compare(span.Start, span.End) >= 0 {
		return
	}
	var last place
	r.Scan(span, reverse, func(key, value []byte) bool {
		if p.effortLeft -= visitEffort + len(value)/bytesPerEffort; p.effortLeft < 0 {
			return false
		}
		next := decodeRow(value)
		total := int(p.result.Bytes) + next.size
		fits := last == nil && !p.strict || total <= p.paidBytes
		if fits {
			p.result.Items, p.result.Bytes = append(p.result.Items, bytes.Clone(next.item)), uint32(total)
			last = append(last[:0], key...)
		}
		if !fits || total >= p.enoughBytes || len(p.result.Items) == p.limit {
			p.result.Stop = wire.ReadResult_FULL
		}
		return p.result.Stop == wire.ReadResult_END
	})
	if last != nil {
		p.result.LastKey, p.result.NextHash = last.key(), last.hash()
	}
}
