package disk

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/node/store/ring"
)

// A record is a batch as the ring has it: a header, the writes to Raft's logs, the quotes, and the other writes.
// Both kinds of writes are encoded as Pebble batches.
type record struct {
	link    uint64
	entries []byte
	quotes  []quote
	others  []byte // on the disk it lacks the bytes that are quoted
}

// A quote stands for a value that is already in the ring. An item is logged in an entry and later applied,
// and without quotes the ring would have it twice.
//
// Only an entry that is in the index is quoted. So it lies after the tail of every checkpoint from which the quote could be replayed.
type quote struct {
	Record ring.Position // the entry's
	Offset uint32        // of the value, among that record's entries
	Size   uint32
	At     uint32 // where it belongs among the other writes
}

const (
	recordHeaderSize = 8 + 4 + 4 // the link, and the sizes of the entries and the quotes
	quoteSize        = 8 + 4 + 4 + 4
)

var be = binary.BigEndian

func (r record) appendTo(log *ring.Ring) (at ring.Position, unsynced int) {
	var header [recordHeaderSize]byte
	be.PutUint64(header[:], r.link)
	be.PutUint32(header[8:], uint32(len(r.entries)))
	be.PutUint32(header[12:], uint32(len(r.quotes)*quoteSize))
	if len(r.quotes) == 0 {
		return log.Append(header[:], r.entries, r.others)
	}
	quotes, from := make([]byte, 0, len(r.quotes)*quoteSize), uint32(0)
	parts := append(make([][]byte, 0, len(r.quotes)+4), header[:], r.entries, quotes[:cap(quotes)])
	for _, q := range r.quotes {
		quotes = be.AppendUint32(be.AppendUint32(be.AppendUint32(be.AppendUint64(quotes, uint64(q.Record)), q.Offset), q.Size), q.At)
		parts, from = append(parts, r.others[from:q.At]), q.At+q.Size
	}
	return log.Append(append(parts, r.others[from:])...)
}

// decodeRecord returns nil for what is no record. A ring of another history may have the middle of one at the tail's position.
func decodeRecord(raw []byte) *record {
	if len(raw) < recordHeaderSize {
		return nil
	}
	entries, quotes, rest := int(be.Uint32(raw[8:])), int(be.Uint32(raw[12:])), raw[recordHeaderSize:]
	if entries+quotes > len(rest) || !areEntries(rest[:entries]) {
		return nil
	}
	r := &record{be.Uint64(raw), rest[:entries], make([]quote, quotes/quoteSize), rest[entries+quotes:]}
	_, _ = binary.Decode(rest[entries:], be, r.quotes) // there are enough bytes
	return r
}

// unquoted returns a copy of a decoded record's other writes, whole.
func (r record) unquoted(log *ring.Reader) ([]byte, error) {
	size := len(r.others)
	for _, q := range r.quotes {
		size += int(q.Size)
	}
	whole, rest := make([]byte, 0, size), r.others
	for _, q := range r.quotes {
		value, err := log.Read(q.Record, recordHeaderSize+int(q.Offset), int(q.Size))
		if err != nil {
			return nil, err
		}
		before := int(q.At) - len(whole)
		whole, rest = append(append(whole, rest[:before]...), value...), rest[before:]
	}
	return append(whole, rest...), nil
}

// A source is what a batch was told of an entry. The history believes it only if the entry that it has is the same.
type source struct {
	key       entryKey
	size, sum uint32
}

// A citation says that a value in a batch is part of a source.
type citation struct {
	source
	offset, size, at uint32 // as in a quote, but the offset is in the source
}

// citations gathers those of one batch.
type citations struct {
	list []citation
	from source
	data []byte // the end of that source
}

// QuoteFrom implements store.Quoter.
func (c *citations) QuoteFrom(key, head, data []byte) {
	sum := crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, data)
	c.from, c.data = source{entryKeyAt(key), uint32(len(head) + len(data)), sum}, data
}

// SetJoined implements store.Quoter.
func (b *batch) SetJoined(key []byte, parts ...[]byte) {
	value := slices.Concat(parts...)
	b.Set(key, value)
	if allRows.Contains(key) {
		b.engine.rows.note(len(value))
	}
	end := b.writes.Len() - len(value)
	for _, part := range parts {
		end += len(part)
		b.citations.note(part, end)
	}
}

// note is called for each value that is set, with its end in the batch.
func (c *citations) note(value []byte, end int) {
	offset := cap(c.data) - cap(value) // if it is a slice of the data at all
	if len(value) >= store.MinQuoted && offset >= 0 && offset+len(value) <= len(c.data) && &c.data[offset] == &value[0] {
		head := int(c.from.size) - len(c.data)
		c.list = append(c.list, citation{c.from, uint32(head + offset), uint32(len(value)), uint32(end - len(value))})
	}
}

// quotes returns a quote for each citation whose source is in the ring.
func (x entryIndex) quotes(cited []citation) []quote {
	quotes := make([]quote, 0, len(cited))
	for _, c := range cited {
		if p, ok := x.Get(placed{key: c.key}); ok && c.source == (source{p.key, p.size, p.sum}) {
			quotes = append(quotes, quote{p.record, p.offset + c.offset, c.size, c.at})
		}
	}
	return quotes
}
