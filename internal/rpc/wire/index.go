package wire

import (
	"fmt"
	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
)

// A keyed message has a table's key schema and its indexes.
type keyed interface {
	GetPartitionKey() *KeyAttribute
	GetSortKey() *KeyAttribute
	GetIndexes() []*Index
}

// SchemaOf returns a table's primary key.
func SchemaOf(table keyed) item.Schema {
	return item.Schema{Partition: table.GetPartitionKey().decoded(), Sort: table.GetSortKey().decoded()}
}

func (a *KeyAttribute) decoded() item.KeyAttribute {
	return item.KeyAttribute{Name: a.GetName(), Type: item.TypeNamed(a.GetType())}
}

// IndexesOf returns a table's local indexes, in their order.
func IndexesOf(table keyed) []index.Index {
	if len(table.GetIndexes()) == 0 {
		return nil
	}
	schema, indexes := SchemaOf(table), make([]index.Index, len(table.GetIndexes()))
	for i, x := range table.GetIndexes() {
		indexes[i] = x.On(schema)
	}
	return indexes
}

// On returns the index, local or global, of a table that has this primary key.
func (x *Index) On(table item.Schema) index.Index {
	key, global := item.Schema{Partition: table.Partition}, x.PartitionKey != nil
	if global {
		key.Partition = x.PartitionKey.decoded()
	}
	if x.SortKey != "" {
		key.Sort = item.KeyAttribute{Name: x.SortKey, Type: item.TypeNamed(x.SortType)}
	}
	decoded := index.Whole(x.Name, key, table)
	if x.Projection != Index_ALL {
		decoded = index.Partial(x.Name, key, table, x.Included...)
	}
	decoded.Global = global
	return decoded
}

// Indexed returns what the table's partitions must know of its indexes, or nil if it has none.
func (t *Table) Indexed() *IndexedTable {
	var feeds []*Feed
	for _, g := range t.GlobalIndexes {
		if g.Fed() {
			feeds = append(feeds, &Feed{Table: g.Table, Seed: t.Seed, Index: g.Definition})
		}
	}
	if len(t.Indexes)+len(feeds) == 0 {
		return nil
	}
	return &IndexedTable{PartitionKey: t.PartitionKey, SortKey: t.SortKey, Indexes: t.Indexes, Feeds: feeds}
}

// AddCounts adds one list of counts to another, which it lengthens if need be.
func AddCounts(sum, more []*IndexCount) []*IndexCount {
	for i, c := range more {
		sum = AddCount(sum, i, c.Items, c.Bytes)
	}
	return sum
}

// AddCount changes one index's count in a list, which it lengthens if need be. No count goes below zero, since it may have been an estimate.
func AddCount(counts []*IndexCount, index int, items, bytes int64) []*IndexCount {
	for len(counts) <= index {
		counts = append(counts, new(IndexCount))
	}
	c := counts[index]
	c.Items, c.Bytes = max(0, c.Items+items), max(0, c.Bytes+bytes)
	return counts
}

// IndexCount returns what has been reported of one of the table's indexes. It may be nil.
func (t *Table) IndexCount(index int) *IndexCount {
	if index < len(t.IndexCounts) {
		return t.IndexCounts[index]
	}
	return nil
}

// ItemBytes returns the table's size without its indexes.
func (t *Table) ItemBytes() int64 {
	bytes := t.Bytes
	for _, c := range t.IndexCounts {
		bytes -= c.Bytes
	}
	return max(bytes, 0)
}

// keys returns those that the index defines. Either may have no name.
func (x *Index) keys() []*KeyAttribute {
	return []*KeyAttribute{x.PartitionKey, {Name: x.SortKey, Type: x.SortType}}
}

// Redefinition says why the table can't have the index, if that gives an attribute a second type: no item could then have the attribute.
// An index that is being deleted doesn't count, since control adds another only once that has gone.
func (t *Table) Redefinition(added *Index) (why string) {
	defined := []*KeyAttribute{t.PartitionKey, t.SortKey}
	for _, x := range t.Indexes {
		defined = append(defined, x.keys()...)
	}
	for _, g := range t.GlobalIndexes {
		if g.Stage != GlobalIndex_DROPPING {
			defined = append(defined, g.Definition.keys()...)
		}
	}
	for _, key := range added.keys() {
		for _, old := range defined {
			if key.GetName() == old.GetName() && key.GetType() != old.GetType() {
				return fmt.Sprintf("Attributes cannot be redefined: %q has the type %s, and not %s", key.GetName(), old.GetType(), key.GetType())
			}
		}
	}
	return ""
}
