// Package index says what a secondary index holds of an item, and in what order.
//
// An item has one entry in each index whose key attributes it has. The entry is the item's projection, under a key
// that sorts by the index's key and then by the table's, since many items may share the first:
//
//	local:   the partition key,          escape(the index's sort key),          0 1,  the table's sort key
//	global:  the index's partition key,  escape(the index's sort key, if any),  0 1,  the table's whole key
//
// Each part is as in an item.Key. Escaping turns each 0 into 0 255, so a sort key comes before those that it is a prefix of.
package index

import (
	"bytes"
	"iter"
	"slices"

	"heatsink/internal/data/item"
)

// DynamoDB's limits on a table's indexes.
const (
	MaxLocal        = 5
	MaxGlobal       = 20
	MaxAllIncluded  = 100 // NonKeyAttributes of all its indexes together
	MaxIncluded     = 20  // NonKeyAttributes of one index
	MaxCollectionGB = 10  // the items under one partition key and their entries, if the table has a local index
)

var (
	zero        = []byte{0}
	escapedZero = []byte{0, 255}
	separator   = []byte{0, 1}
)

// An Index is the definition of a secondary index.
type Index struct {
	Name  string
	Key   item.Schema
	Table item.Schema // its table's primary key
	// Global says that the entries are in a table of their own, and not beside their items.
	Global bool

	projected []string // in order; nil for all attributes
}

// Whole returns an index that projects all attributes.
func Whole(name string, key, table item.Schema) Index {
	return Index{Name: name, Key: key, Table: table}
}

// Partial returns an index that projects the attributes of both keys, and those that it includes.
func Partial(name string, key, table item.Schema, included ...string) Index {
	x := Whole(name, key, table)
	x.projected = append(x.keyNames(), included...)
	slices.Sort(x.projected)
	return x
}

// keyNames returns the attributes of both keys, in order.
func (x Index) keyNames() []string {
	names := []string{x.Key.Partition.Name, x.Key.Sort.Name, x.Table.Partition.Name, x.Table.Sort.Name}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// IsWhole reports whether the index projects all attributes.
func (x Index) IsWhole() bool { return x.projected == nil }

// Projects reports whether the index's entries have this attribute of their items.
func (x Index) Projects(name string) bool { return x.IsWhole() || slices.Contains(x.projected, name) }

// Project returns what the index keeps of an item.
func (x Index) Project(it item.Item) item.Item {
	if x.IsWhole() {
		return it
	}
	return it.Only(x.projected)
}

// EntryKey returns the key of an item's entry, or nil if it has none.
// An item that is older than a global index may have values that can't be its keys, and is then left out.
func (x Index) EntryKey(key item.Key, it item.Item) item.Key {
	var order []byte
	if x.Key.HasSort() {
		sort := it.Get(x.Key.Sort.Name)
		if !sort.Exists() || x.checkValue(x.Key.Sort, sort, item.MaxSortKeyBytes) != nil {
			return nil
		}
		order = append([]byte{byte(sort.Type)}, escape(sort.Bytes())...)
	}
	if !x.Global {
		partition := key.Partition()
		return slices.Concat(partition, order, separator, key[len(partition):])
	}
	partition := it.Get(x.Key.Partition.Name)
	if !partition.Exists() || x.checkValue(x.Key.Partition, partition, item.MaxPartitionKeyBytes) != nil {
		return nil
	}
	return slices.Concat(item.NewKey(partition, item.Value{}), order, separator, key)
}

// Cut returns the three parts that make up an entry's key. The order ends with the separator, so it is never empty.
// In a global index, the rest is the item's key.
func Cut(entry item.Key) (partition item.Key, order, rest []byte) {
	partition = entry.Partition()
	end := len(partition) + bytes.Index(entry[len(partition):], separator) + len(separator)
	return partition, entry[len(partition):end:end], entry[end:]
}

// Orders takes any number of them, one after another, and yields each.
func Orders(joined []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for order := range bytes.SplitAfterSeq(joined, separator) {
			if len(order) > 0 && !yield(order) {
				return
			}
		}
	}
}

// ItemKey returns the key of the item that a local index's entry is for.
func ItemKey(entry item.Key) item.Key {
	partition, _, sort := Cut(entry)
	return append(partition, sort...)
}

func escape(b []byte) []byte {
	if bytes.IndexByte(b, 0) < 0 {
		return b
	}
	return bytes.ReplaceAll(b, zero, escapedZero)
}

// Entries returns where the entries lie whose keys by Index.Key are in a range under one partition key.
func Entries(r item.KeyRange) item.KeyRange {
	partition := r.Start.Partition()
	bound := func(key item.Key) item.Key {
		if sort, within := bytes.CutPrefix(key, partition); within {
			return slices.Concat(partition, escape(sort))
		}
		return key
	}
	return item.KeyRange{Start: bound(r.Start), End: bound(r.End)}
}

// Position returns the attributes by which a client knows an item's entry, as in LastEvaluatedKey.
func (x Index) Position(it item.Item) item.Item { return it.Only(x.keyNames()) }

// KeyAt returns the key of the entry at a Position, which must hold no other attributes.
func (x Index) KeyAt(position item.Item) (item.Key, error) {
	key, err := x.Table.KeyOfItem(position)
	if err != nil || position.Len() != len(x.keyNames()) {
		return nil, item.ErrKeyMismatch
	}
	if key = x.EntryKey(key, position); key == nil {
		return nil, item.ErrKeyMismatch
	}
	return key, nil
}

// FetchedSize returns the bytes that reading an entry and then its item count for, toward a page's price and its size.
// As in DynamoDB, each item is rounded up to whole units, while the entries are added up first.
func FetchedSize(entrySize, itemSize int) int {
	return entrySize + int(item.ReadUnits(itemSize))*item.ReadUnitBytes
}
