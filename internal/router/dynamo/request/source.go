package request

import (
	"slices"
	"strings"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// A Source is what a page reads: a table, or one of its indexes. It has all that differs between the two.
type Source struct {
	table   item.Schema
	index   *index.Index    // nil for the table itself
	through *wire.IndexRead // nil for a global index too, whose entries are the rows of its hidden table
	trims   bool            // items are fetched only for the filter, and the client is to get their entries
}

// sourceOf has items fetched from the table only if the page needs an attribute that its index doesn't project.
func (page *Page) sourceOf(meta *wire.Table) (Source, error) {
	if meta.Hidden() {
		return page.globalSource(meta.IndexOf)
	}
	table := wire.SchemaOf(meta)
	if page.IndexName == "" {
		return Source{table: table}, nil
	}
	indexes := wire.IndexesOf(meta)
	i := slices.IndexFunc(indexes, func(x index.Index) bool { return x.Name == page.IndexName })
	if i < 0 {
		return Source{}, NoSuchIndex(page.IndexName)
	}
	x := &indexes[i]
	fetch := page.selectsAll && !x.IsWhole() || page.Projection.Outside(x.Projects) != nil || page.Filter.Outside(x.Projects) != nil
	return Source{table, x, &wire.IndexRead{Index: uint32(i), Fetch: fetch}, fetch && !page.selectsAll && page.Projection == nil}, nil
}

// globalSource never fetches, so it rejects a page that names an attribute which the index doesn't project. That would pass for missing.
func (page *Page) globalSource(of *wire.IndexOf) (Source, error) {
	x := of.Definition.On(wire.SchemaOf(&wire.Table{PartitionKey: of.PartitionKey, SortKey: of.SortKey}))
	wanted, filtered := page.Projection.Outside(x.Projects), page.Filter.Outside(x.Projects)
	switch {
	case page.Strong:
		return Source{}, item.Invalid("Consistent reads are not supported on global secondary indexes")
	case page.selectsAll && !x.IsWhole():
		return Source{}, item.BadParameter("Select type ALL_ATTRIBUTES is not supported for global secondary index %s because its projection type is not ALL", x.Name)
	case wanted != nil:
		return Source{}, item.BadParameter("Global secondary index %s does not project [%s]", x.Name, listed(wanted))
	case filtered != nil:
		return Source{}, item.BadParameter("Secondary index %s does not project one or more filter attributes: [%s]", x.Name, listed(filtered))
	case of.Backfilling:
		return Source{}, item.Invalid("Cannot read from backfilling global secondary index: " + x.Name)
	}
	page.Strong = true // of the hidden table: a leader that has been replaced would take the index back in time
	return Source{table: x.Table, index: &x}, nil
}

// listed words attributes' names for an error, each once.
func listed(names []string) string {
	for i, name := range names {
		names[i] = item.Excerpt(name)
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ", ")
}

// NoSuchIndex is the error of a read that names an index which its table lacks.
func NoSuchIndex(name string) error {
	return item.Invalid("The table does not have the specified index: " + name)
}

// key returns the attributes that a key condition is on.
func (s Source) key() item.Schema {
	if s.index != nil {
		return s.index.Key
	}
	return s.table
}

// positions returns where the items lie that a key condition selects.
func (s Source) positions(keys item.KeyRange) item.KeyRange {
	if s.index != nil {
		return index.Entries(keys)
	}
	return keys
}

// position returns where an ExclusiveStartKey lies.
func (s Source) position(startKey item.Item) (item.Key, error) {
	if s.index != nil {
		return s.index.KeyAt(startKey)
	}
	return s.table.Key(startKey)
}

// EvaluatedKey returns the LastEvaluatedKey of a page that ends with this item.
func (s Source) EvaluatedKey(it item.Item) item.Item {
	if s.index != nil {
		return s.index.Position(it)
	}
	return index.Whole("", s.table, s.table).Position(it)
}

// Selected returns what a client gets of an item that was read, before its projection.
func (s Source) Selected(it item.Item) item.Item {
	if s.trims {
		return s.index.Project(it)
	}
	return it
}

// Weigh returns what an item counts toward the size of its page, and the units that it took to fetch.
func (s Source) Weigh(it item.Item) (stored int, fetched uint32) {
	if s.through.GetFetch() {
		return s.Priced(it), item.ReadUnits(it.Size())
	}
	return s.table.StoredSize(it), 0
}

// Priced returns the bytes that reading an item is charged for.
func (s Source) Priced(it item.Item) int {
	if s.through.GetFetch() {
		return index.FetchedSize(s.index.Project(it).Size(), it.Size())
	}
	return it.Size()
}

// IndexUnits divides a page's price as a WriteResult does. A local index bears all but the fetches.
func (s Source) IndexUnits(units, fetched uint32) []uint32 {
	if s.through == nil {
		return nil
	}
	return append(make([]uint32, s.through.Index), units-fetched)
}
