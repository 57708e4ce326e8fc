package dynamo

import (
	"strconv"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// indexes is not a field, since most calls don't need it.
func (t *table) indexes() []index.Index { return wire.IndexesOf(t.Meta()) }

// A price is the units that a call has cost one table, and its local indexes' parts of them.
type price struct {
	units   uint32
	indexes [index.MaxLocal]uint32
	global  []*wire.FeedUnits // on top of the units. An index may be listed many times
	write   bool
	half    bool   // they are an eventually consistent read's
	side    string // the member in which a transaction repeats each figure
}

const readUnits, writeUnits = `,"ReadCapacityUnits":`, `,"WriteCapacityUnits":`

func (p price) appendUnits(out []byte, units uint32) []byte {
	out = strconv.AppendFloat(append(out, `"CapacityUnits":`...), wire.BudgetPrice(float64(units), p.half), 'f', -1, 64)
	if p.side != "" {
		out = strconv.AppendUint(append(out, p.side...), uint64(units), 10)
	}
	return out
}

// priceOf takes the parts as a WriteResult has them.
func priceOf(units uint32, indexes []uint32) price {
	p := price{units: units}
	copy(p.indexes[:], indexes)
	return p
}

func priceOfWrite(reply *wire.Reply, result *wire.WriteResult) price {
	p := priceOf(reply.Units, result.IndexUnits)
	p.global, p.write = result.FeedUnits, true
	return p
}

// charge counts a price toward the table's usage, whether or not the client asked what it was.
func (t *table) charge(p price) { t.Counter().Charge(p.write, p.units, p.half, p.global) }

func (p *price) add(other price) {
	p.units, p.global, p.side, p.write = p.units+other.units, append(p.global, other.global...), other.side, other.write
	for i, units := range other.indexes {
		p.indexes[i] += units
	}
}

func (p price) total() uint32 {
	for _, part := range p.global {
		p.units += part.Units
	}
	return p.units
}

func (p price) ofGlobal(index uint64) (units uint32) {
	for _, part := range p.global {
		if part.Index == index {
			units += part.Units
		}
	}
	return units
}

// appendParts appends the members that ReturnConsumedCapacity INDEXES adds, each after a comma. An index that cost nothing is left out.
func (p price) appendParts(out []byte, t *table) []byte {
	member := func(name string, units uint32) { // no name of an index needs escaping
		out = append(p.appendUnits(append(append(append(out, '"'), name...), `":{`...), units), "},"...)
	}
	own := p.units
	if p.indexes != (price{}).indexes {
		out = append(out, `,"LocalSecondaryIndexes":{`...)
		for i, x := range t.Meta().Indexes {
			if own -= p.indexes[i]; p.indexes[i] > 0 {
				member(x.Name, p.indexes[i])
			}
		}
		out[len(out)-1] = '}'
	}
	before := len(out)
	out = append(out, `,"GlobalSecondaryIndexes":{`...)
	if of := t.Meta().IndexOf; of != nil { // a read of one
		member(of.Definition.Name, own)
		own = 0
	}
	for _, g := range t.Latest().GlobalIndexes {
		if units := p.ofGlobal(g.Table); units > 0 {
			member(g.Definition.Name, units)
		}
	}
	if out[len(out)-1] == ',' {
		out[len(out)-1] = '}'
	} else {
		out = out[:before]
	}
	out = append(out, ',')
	member("Table", own)
	return out[:len(out)-1]
}

// appendCollection appends the ItemCollectionMetrics of a write to a table with local indexes, and a comma.
func (t *table) appendCollection(out []byte, key item.Key, result *wire.WriteResult) []byte {
	out = t.schema.Attributes(key.Partition()).AppendJSON(append(out, `{"ItemCollectionKey":`...))
	out = strconv.AppendUint(append(out, `,"SizeEstimateRangeGB":[`...), uint64(result.CollectionLeastGb), 10)
	out = strconv.AppendUint(append(out, ".0,"...), uint64(result.CollectionMostGb)+1, 10)
	return append(out, ".0]},"...)
}

// appendCollections appends those of a batch, if it has written to any such table, and a comma.
func appendCollections(out []byte, parts []*part) []byte {
	opener := `"ItemCollectionMetrics":{`
	for _, p := range parts {
		listed := map[string]bool{}
		for _, e := range p.entries {
			if key := item.Key(e.compiled.Key).Partition(); e.err == nil && len(p.table.Meta().Indexes) > 0 && !listed[string(key)] {
				if len(listed) == 0 {
					out, opener = append(out, opener+`"`+p.Table+`":[`...), ""
				}
				out, listed[string(key)] = p.table.appendCollection(out, key, resultIn(e.reply)), true
			}
		}
		if len(listed) > 0 {
			out = append(out[:len(out)-1], "],"...)
		}
	}
	if opener == "" {
		out = append(out[:len(out)-1], "},"...)
	}
	return out
}
