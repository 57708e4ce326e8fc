package dynamo

// Responses about items are written straight from the items' binary form. Every
// member and element is followed by a comma, and putEnd takes back the last one.

import (
	"bytes"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// put appends JSON to the response.
func (c *call) put(pieces ...string) {
	for _, piece := range pieces {
		c.out = append(c.out, piece...)
	}
}

func (c *call) putQuoted(text string) {
	c.quoter.Buf = c.out
	c.quoter.Str(text)
	c.out, c.quoter.Buf = c.quoter.Buf, nil
}

// putEnd closes an object or array in which every element is followed by a comma.
func (c *call) putEnd(closer string) {
	c.out = append(bytes.TrimSuffix(c.out, []byte(",")), closer...)
}

// putCapacity writes a ConsumedCapacity, and a comma.
func (c *call) putCapacity(detail request.Capacity, t *table, cost price) {
	c.put(`{"TableName":"`, wire.OwnerOf(t.name), `",`)
	c.out = cost.appendUnits(c.out, cost.total())
	if detail == request.CapacityByIndex {
		c.out = cost.appendParts(c.out, t)
	}
	c.put("},")
}

// finish closes the response of a call on one table, and charges that.
func (c *call) finish(detail request.Capacity, t *table, cost price) {
	t.charge(cost)
	if detail != request.NoCapacity {
		c.put(`"ConsumedCapacity":`)
		c.putCapacity(detail, t, cost)
	}
	c.putEnd("}")
}

// putItem writes an item after a name, if there is one, and then a comma.
func (c *call) putItem(name string, it item.Item) {
	c.http.Out = c.out
	c.http.Reserve(len(name) + it.JSONRoom() + len(`,}`))
	c.out = append(it.AppendJSON(append(c.http.Out, name...)), ',')
}
