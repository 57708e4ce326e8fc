package request

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/go-faster/jx"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// DynamoDB's limits on a batch, over all its tables.
const maxBatchGets, maxBatchWrites = 100, 25

// A Batch is a BatchGetItem or a BatchWriteItem. It points into the request's text,
// so that what goes unprocessed can be handed back as it came.
type Batch struct {
	Capacity Capacity
	Metrics  bool // ReturnItemCollectionMetrics
	Parts    []Part
}

// A Part is what a batch asks of one table.
type Part struct {
	Table   string   // its name
	Label   []byte   // as the request has it: the name or an ARN
	Entries [][]byte // the JSON of each key or write

	Reading
	Options []byte // the JSON members of a BatchGetItem's part other than Keys, each followed by a comma

	keys   []item.Item
	writes []Write
}

// BatchOutline returns the table that a batch names, unchecked, if there is only one; and no fewer than its entries. It decodes nothing.
func (p *Params) BatchOutline() (table []byte, entries int) {
	items, tables := p.raw("RequestItems"), 0
	p.decoder.ResetBytes(items)
	_ = p.decoder.ObjBytes(func(d *jx.Decoder, name []byte) error { // the decoding will find what is wrong
		if table, tables = name, tables+1; tables > 1 {
			table = nil
		}
		return d.Skip()
	})
	return table, mostEntries(items)
}

func mostEntries(text []byte) int {
	const objectsPerEntry = 2 // at least: a key, and a value in it
	return min(bytes.Count(text, []byte("{"))/objectsPerEntry, max(maxBatchGets, maxActions))
}

// BatchGet decodes a BatchGetItem.
func (p *Params) BatchGet() (Batch, error) {
	var modern, legacy bool // all tables must keep to one style
	return p.batch("BatchGetItem", maxBatchGets, func(part *Part, text []byte) {
		p.within(text, func(inner *Params) {
			inner.keysAndAttributes(part)
			modern, legacy = modern || inner.has("ProjectionExpression"), legacy || inner.has("AttributesToGet")
		})
		if modern && legacy {
			p.fail(errBothStyles("AttributesToGet", "ProjectionExpression"))
		}
	})
}

// BatchWrite decodes a BatchWriteItem.
func (p *Params) BatchWrite() (Batch, error) {
	metrics := p.collectionMetrics()
	batch, err := p.batch("BatchWriteItem", maxBatchWrites, p.writeRequests)
	batch.Metrics = metrics
	return batch, err
}

func (p *Params) batch(call string, most int, read func(*Part, []byte)) (Batch, error) {
	batch := Batch{Capacity: p.capacity()}
	tables := p.entries(p.raw("RequestItems"))
	if len(tables) == 0 && call == "BatchGetItem" && p.has("RequestItems") {
		p.broken.note("", "RequestItems", "Member must have length greater than or equal to 1")
	} else if len(tables) == 0 {
		p.fail(item.Invalid("The requestItems parameter is required for " + call))
	}
	total, seen := 0, map[string]bool{}
	for _, m := range tables {
		name, err := tableName(string(m.name))
		if p.fail(err); seen[name] {
			p.fail(item.Invalid("RequestItems names the table " + name + " twice"))
		}
		if p.err != nil {
			break
		}
		seen[name] = true
		part := Part{Table: name, Label: m.name}
		read(&part, m.value)
		if total += len(part.Entries); total > most {
			p.fail(item.Invalid("Too many items requested for the " + call + " call"))
		}
		batch.Parts = append(batch.Parts, part)
	}
	return batch, p.finish()
}

func (p *Params) keysAndAttributes(part *Part) {
	part.Entries = p.list("Keys", p.raw("Keys"))
	path := "RequestItems." + part.Table + ".member.Keys"
	if len(part.Entries) == 0 {
		p.broken.note("", path, "Member must have length greater than or equal to 1")
	} else if len(part.Entries) > maxBatchGets {
		p.broken.note("", path, fmt.Sprint("Member must have length less than or equal to ", maxBatchGets))
	}
	for _, text := range part.Entries {
		key, err := item.ParseItem(text)
		p.fail(err)
		part.keys = append(part.keys, key)
	}
	e := p.expressions(getStyle)
	part.Reading = e.reading()
	e.end()
	for _, m := range p.members {
		if string(m.name) != "Keys" { // and one that we know, or the request fails
			part.Options = fmt.Appendf(part.Options, `"%s":%s,`, m.name, m.value)
		}
	}
}

func (p *Params) writeRequests(part *Part, text []byte) {
	part.Entries = p.list("RequestItems", text)
	if n := len(part.Entries); n == 0 || n > maxBatchWrites {
		shown := strings.TrimSuffix(strings.Repeat("WriteRequest, ", n), ", ")
		p.broken.note("'{"+part.Table+"=["+shown+"]}' ", "requestItems", fmt.Sprintf("Map value must satisfy constraint: "+
			"[Member must have length less than or equal to %d, Member must have length greater than or equal to 1]", maxBatchWrites))
		return
	}
	for _, entry := range part.Entries {
		p.within(entry, func(either *Params) {
			kind, text := wire.Write_PUT, either.raw("PutRequest")
			if either.has("DeleteRequest") == (text != nil) {
				either.fail(item.Invalid("A WriteRequest must contain exactly one of PutRequest and DeleteRequest"))
			} else if text == nil {
				kind, text = wire.Write_DELETE, either.raw("DeleteRequest")
			}
			either.within(text, func(write *Params) { part.writes = append(part.writes, write.bareWrite(kind)) })
		})
	}
}

// Compile returns a request for each of the part's entries, without its hash or ID.
func (part *Part) Compile(schema item.Schema, indexes []index.Index) ([]*wire.Request, error) {
	requests, seen := make([]*wire.Request, len(part.Entries)), map[string]bool{}
	for i := range requests {
		var err error
		if part.writes != nil {
			requests[i], err = part.writes[i].Compile(schema, indexes)
		} else {
			requests[i], err = part.Reading.Compile(schema, part.keys[i])
		}
		if err != nil {
			return nil, err
		}
		if seen[string(requests[i].Key)] {
			return nil, item.Invalid("Provided list of item keys contains duplicates")
		}
		seen[string(requests[i].Key)] = true
	}
	return requests, nil
}
