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

// Read answers a GET, a QUERY or a SCAN whose hash lies in the partition.
// It costs more than maxUnits only if its first item alone does.
func Read(r store.Reader, st *wire.PartitionState, req *wire.Request, maxUnits uint32) Outcome {
	var result *wire.ReadResult
	if req.Kind == wire.Request_GET {
		result = get(r, placeOf(st.Desc.Table, req.Hash, req.Key))
	} else {
		result = readRange(r, st.Desc, req, maxUnits)
	}
	return Outcome{Body: marshal(result), Units: item.ReadUnits(int(result.Bytes))}
}

func get(r store.Reader, at place) *wire.ReadResult {
	found := load(r, at)
	if !found.exists() {
		return &wire.ReadResult{}
	}
	return &wire.ReadResult{Items: [][]byte{found.item}, Bytes: uint32(found.size)}
}

func readRange(r store.Reader, desc *wire.Descriptor, req *wire.Request, maxUnits uint32) *wire.ReadResult {
	var read wire.RangeRead
	if err := read.UnmarshalVT(req.Body); err != nil {
		return &wire.ReadResult{Invalid: err.Error()}
	}
	p := page{limit: int(read.Limit), enoughBytes: maxPageBytes, paidBytes: int(maxUnits) * item.ReadUnitBytes}
	if read.MaxBytes != 0 {
		p.enoughBytes = min(p.enoughBytes, int(read.MaxBytes))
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
	limit       int // items; zero for no limit
	enoughBytes int // the item that reaches this is the last
	paidBytes   int // an item that would pass this is left out, unless it is the first
	result      wire.ReadResult
}

func (p *page) fill(r store.Reader, span store.Span, reverse bool) {
	if bytes.Compare(span.Start, span.End) >= 0 {
		return
	}
	var last place
	r.Scan(span, reverse, func(key, value []byte) bool {
		next := decodeRow(value)
		total := int(p.result.Bytes) + next.size
		fits := last == nil || total <= p.paidBytes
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
