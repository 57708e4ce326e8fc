package request

import (
	"cmp"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// Capacity is ReturnConsumedCapacity: what a response says of the request's cost.
type Capacity int

// The values of ReturnConsumedCapacity.
const (
	NoCapacity Capacity = iota
	TotalCapacity
	CapacityByIndex
)

func (p *Params) capacity() Capacity {
	if i := p.enum("ReturnConsumedCapacity", "INDEXES", "TOTAL", "NONE"); i >= 0 {
		return [...]Capacity{CapacityByIndex, TotalCapacity, NoCapacity}[i]
	}
	return NoCapacity
}

// collectionMetrics reports whether a write asks for them. Only a table with local indexes has any.
func (p *Params) collectionMetrics() bool {
	return p.enum("ReturnItemCollectionMetrics", "SIZE", "NONE") == 0
}

// A Reading is what every kind of read says about how to read.
type Reading struct {
	Strong     bool
	HalfPrice  bool // the client didn't ask for a strong read
	Projection expr.Projection
}

func (e expressions) reading() Reading {
	strong := e.boolean("ConsistentRead")
	return Reading{Strong: strong, HalfPrice: !strong, Projection: e.projection()}
}

// A Get is a GetItem.
type Get struct {
	Reading
	Capacity Capacity
	Key      item.Item
}

// Get decodes a GetItem, but for its TableName.
func (p *Params) Get() (Get, error) {
	p.require("Key")
	get := Get{Capacity: p.capacity(), Key: p.attributes("Key")}
	e := p.expressions(getStyle)
	get.Reading = e.reading()
	e.end()
	return get, p.finish()
}

// Compile returns the request, without its hash, that reads an item.
func (r Reading) Compile(schema item.Schema, attributes item.Item) (*wire.Request, error) {
	key, err := schema.Key(attributes)
	return &wire.Request{Kind: wire.Request_GET, Key: key, Strong: r.Strong, HalfPrice: r.HalfPrice, Units: 1}, cmp.Or(err, r.Projection.CheckKeyPaths(schema))
}

// A Write is a PutItem, an UpdateItem, a DeleteItem, or an action of a TransactWriteItems.
type Write struct {
	Kind       wire.Write_Kind
	Attributes item.Item // the item to put, or else the key
	Capacity   Capacity
	Metrics    bool // ReturnItemCollectionMetrics

	condition, update  expr.Expr
	returns            wire.Write_Returns
	returnOldOnFailure bool
}

// KeyParam names the parameter in which a write has its key.
func KeyParam(kind wire.Write_Kind) string {
	if kind == wire.Write_PUT {
		return "Item"
	}
	return "Key"
}

// Write decodes a write, but for its TableName.
func (p *Params) Write(kind wire.Write_Kind) (Write, error) {
	w := p.bareWrite(kind)
	w.Capacity, w.Metrics = p.capacity(), p.collectionMetrics()
	w.returnOldOnFailure = p.enum("ReturnValuesOnConditionCheckFailure", "ALL_OLD", "NONE") == 0
	if i := p.enum("ReturnValues", "ALL_NEW", "UPDATED_OLD", "ALL_OLD", "NONE", "UPDATED_NEW"); i >= 0 {
		w.returns = [...]wire.Write_Returns{
			wire.Write_ALL_NEW, wire.Write_UPDATED_OLD, wire.Write_ALL_OLD, wire.Write_NONE, wire.Write_UPDATED_NEW,
		}[i]
	}

	var e expressions
	if kind == wire.Write_UPDATE {
		e = p.expressions(updateStyle)
		w.update = e.update()
	} else {
		if w.returns != wire.Write_NONE && w.returns != wire.Write_ALL_OLD {
			p.fail(item.Invalid("ReturnValues can only be ALL_OLD or NONE"))
		}
		e = p.expressions(putStyle)
	}
	w.condition = e.condition("ConditionExpression", "Expected")
	e.end()
	return w, p.finish()
}

// bareWrite decodes as much of a write as a batch can hold.
func (p *Params) bareWrite(kind wire.Write_Kind) Write {
	p.require(KeyParam(kind))
	w := Write{Kind: kind, Attributes: p.attributes(KeyParam(kind))}
	if kind == wire.Write_PUT {
		p.fail(w.Attributes.Validate())
	}
	return w
}

// Reveals reports whether the write asks for stored attributes in return.
func (w *Write) Reveals() bool { return w.returns != wire.Write_NONE || w.returnOldOnFailure }

func (w *Write) size() int { return w.Attributes.Size() + w.condition.Size() + w.update.Size() }

// maxWriteBytes bounds a compiled write. It has room
// for an item and the largest expressions, but the older parameters have no other limit.
const maxWriteBytes = 4 << 20

// Compile returns the request, without its hash and ID.
func (w *Write) Compile(schema item.Schema, indexes []index.Index) (*wire.Request, error) {
	request := &wire.Request{Kind: wire.Request_WRITE, Units: item.WriteUnits(w.size())}
	body := wire.Write{Kind: w.Kind, Item: w.Attributes, Returns: w.returns, ReturnOldOnFailure: w.returnOldOnFailure}
	var err error
	switch w.Kind {
	case wire.Write_PUT:
		if request.Key, err = schema.KeyOfItem(w.Attributes); err == nil {
			err = index.CheckPut(indexes, w.Attributes) // now, so that a batch is rejected whole
		}
	case wire.Write_UPDATE:
		if request.Key, err = schema.Key(w.Attributes); err == nil {
			err = expr.CheckUpdate(w.update, schema)
		}
	case wire.Write_DELETE, wire.Write_CHECK:
		request.Key, err = schema.Key(w.Attributes)
		body.Item = nil
	}
	if err != nil {
		return nil, err
	}
	body.Condition, body.Update = w.condition.Compile(), w.update.Compile()
	if body.SizeVT() > maxWriteBytes {
		return nil, item.Invalidf("The write, with its conditions and updates, is larger than %d bytes", maxWriteBytes)
	}
	request.Body, err = body.MarshalVT()
	return request, err
}
