package partition

import (
	"bytes"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/cached"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// visitEffort is what it takes to step to the next item, in the steps of package expr.
const visitEffort = 30

// Get answers a GET, given the row that is stored at its Place.
func Get(stored []byte) Outcome {
	if isDisputed(stored) {
		return disputed
	}
	var result wire.ReadResult
	if found := decodeRow(stored); found.exists() {
		result.Items, result.Bytes = [][]byte{found.item}, uint32(found.size)
	}
	return outcomeOf(&result)
}

// WalkOf returns the walk that a QUERY will make, or nil for any other request.
func WalkOf(table uint64, req *wire.Request) *cached.Walk {
	var read wire.RangeRead
	if req.Kind != wire.Request_QUERY || level.Unmarshal(req.Body, &read) != nil {
		return nil
	}
	return &cached.Walk{Span: sourceOf(table, read.Index).queried(req.Hash, &read), Reverse: read.Reverse}
}

// ReadRange answers a QUERY or a SCAN whose hash lies in the partition. It gives up if that would take more than maxEffort steps.
// The walk is the request's WalkOf, which has been begun, or else nil.
func ReadRange(r store.Engine, desc *wire.Descriptor, req *wire.Request, walk *cached.Walk, limits budget.PageLimits, maxEffort int) (o Outcome, ok bool) {
	p := page{PageLimits: limits, effortLeft: maxEffort, walk: walk}
	result := p.read(r, desc, req)
	if p.effortLeft < 0 {
		return Outcome{}, false
	} else if p.disputed {
		return disputed, true
	}
	isWhole := req.PageStep == wire.PageStep_FIRST_READ && (result.Stop == wire.ReadResult_END || result.Stop == wire.ReadResult_FULL)
	result.PageBytes, result.Unpaid = uint32(limits.Bytes), !isWhole || item.ReadUnits(int(result.Bytes)) > limits.SmallUnits
	if units := item.ReadUnits(int(result.Bytes)); limits.PaidUnits > 0 {
		result.OwedUnits = units - min(units, max(limits.PaidUnits, item.ReadUnits(p.largest)))
	}
	o = outcomeOf(result)
	o.Cut = result.Stop == wire.ReadResult_MORE && p.enoughBytes == 0
	return o, true
}

func outcomeOf(result *wire.ReadResult) Outcome {
	return Outcome{Body: marshal(result), Units: item.ReadUnits(int(result.Bytes)) - result.OwedUnits, Unpaid: result.Unpaid}
}

func (p *page) read(engine store.Engine, desc *wire.Descriptor, req *wire.Request) *wire.ReadResult {
	var read wire.RangeRead
	if err := level.Unmarshal(req.Body, &read); err != nil {
		return &wire.ReadResult{Invalid: err.Error()}
	}
	p.limit, p.taken, p.enoughBytes = int(read.Limit), int(read.Taken), int(read.MaxBytes)
	p.source = openSource(engine, desc.Table, read.Index)
	defer p.source.close()
	if req.Kind == wire.Request_QUERY {
		p.fill(p.source.queried(req.Hash, &read), read.Reverse)
		return &p.result
	}
	hashes := keyspace.Range{First: req.Hash, Last: min(read.LastHash, desc.Last)}
	p.fill(store.Span{Start: p.source.key(req.Hash, read.Start), End: store.Hashes(p.source.prefix, hashes).End}, false)
	if p.result.Stop == wire.ReadResult_END && desc.Last < read.LastHash {
		p.result.Stop, p.result.NextHash = wire.ReadResult_PARTITION, desc.Last+1
	}
	return &p.result
}

// A page is one read's part of one.
type page struct {
	budget.PageLimits
	limit       int // items; zero for no limit
	taken       int // the bytes of the page's earlier reads
	enoughBytes int // if not zero, the item that reaches this is the read's last
	largest     int // of its items
	effortLeft  int
	source      source
	walk        *cached.Walk
	result      wire.ReadResult
	disputed    bool // it has come to such an item, and so has no result
}

// before says whether to stop before an item of this size. A page's first item is always read, and admission refuses it if it is too large.
func (p *page) before(size int) wire.ReadResult_Stop {
	switch read := int(p.result.Bytes); {
	case p.taken+read > 0 && p.taken+read+size > p.MostBytes:
		return wire.ReadResult_FULL
	case read > 0 && (read+size > p.ReadBytes || p.enoughBytes > 0 && read >= p.enoughBytes):
		return wire.ReadResult_MORE
	}
	return wire.ReadResult_END
}

func (p *page) fill(span store.Span, reverse bool) {
	if bytes.Compare(span.Start, span.End) >= 0 {
		return
	}
	var last []byte
	visit := func(key, value []byte) bool {
		if p.disputed = isDisputed(value); p.disputed {
			return false
		}
		next, effort := p.source.row(key, value)
		if p.effortLeft -= effort; p.effortLeft < 0 {
			return false
		}
		if !next.exists() {
			p.result.Invalid = "The index has an entry for an item that doesn't exist, so its data is damaged"
			return false
		}
		if p.result.Stop = p.before(next.size); p.result.Stop != wire.ReadResult_END {
			return false
		}
		p.result.Items, p.result.Bytes = append(p.result.Items, bytes.Clone(next.item)), p.result.Bytes+uint32(next.size)
		last, p.largest = append(last[:0], key...), max(p.largest, next.size)
		if p.taken+int(p.result.Bytes) >= p.Bytes || len(p.result.Items) == p.limit {
			p.result.Stop = wire.ReadResult_FULL
		}
		return p.result.Stop == wire.ReadResult_END
	}
	if p.walk != nil {
		p.walk.Scan(p.source.Reader, visit)
	} else {
		p.source.Scan(span, reverse, visit)
	}
	if last != nil {
		p.result.NextHash, p.result.LastKey = p.source.split(last)
	}
}
