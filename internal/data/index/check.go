package index

import (
	"cmp"
	"slices"

	"heatsink/internal/data/item"
)

// CheckPut returns why an item can't be put into a table that has these indexes.
func CheckPut(indexes []Index, it item.Item) error {
	for _, x := range indexes {
		if err := x.checkKey(it); err != nil {
			return err
		}
		if x.overflows(it) {
			return item.ErrTooLarge
		}
	}
	return nil
}

// CheckUpdated is CheckPut for the item that an update leaves, for which DynamoDB has other words.
func CheckUpdated(indexes []Index, it item.Item) error {
	for _, x := range indexes {
		for _, key := range [...]item.KeyAttribute{x.Key.Partition, x.Key.Sort} {
			if key.Type != item.Absent && key.IsEmpty(it.Get(key.Name)) {
				return item.Invalidf(errNotValid+"The update expression attempted to update a secondary index key to a value that is not supported. %s", key.NotEmpty())
			}
		}
	}
	err := CheckPut(indexes, it)
	if err == item.ErrTooLarge {
		return item.Invalid("Item size to update has exceeded the maximum allowed size")
	}
	return err
}

// InOrderOfBlame joins a table's local and global indexes. Of those that an item doesn't fit, DynamoDB names the first in the alphabet.
func InOrderOfBlame(local, global []Index) []Index {
	all := slices.Concat(local, global)
	slices.SortFunc(all, func(a, b Index) int { return cmp.Compare(a.Name, b.Name) })
	return all
}

const errNotValid = "One or more parameter values are not valid. "

func (x Index) checkKey(it item.Item) error {
	partition, sort := x.Key.Partition, x.Key.Sort
	return cmp.Or(x.checkValue(partition, it.Get(partition.Name), item.MaxPartitionKeyBytes), x.checkValue(sort, it.Get(sort.Name), item.MaxSortKeyBytes))
}

func (x Index) checkValue(key item.KeyAttribute, v item.Value, maxBytes int) error {
	switch {
	case !v.Exists(), key.Type == item.Absent:
	case v.Type != key.Type:
		return item.BadParameter("Type mismatch for Index Key %s Expected: %s Actual: %s IndexName: %s", key.Name, key.Type, v.Type, x.Name)
	case key.IsEmpty(v):
		return item.Invalidf(errNotValid+"A value specified for a secondary index key is not supported. %s IndexName: %s, IndexKey: %s", key.NotEmpty(), x.Name, key.Name)
	case len(v.Bytes()) > maxBytes:
		return item.BadParameter("Size limit exceeded for Index Key %s Actual Size: %d bytes Max Size: %d bytes IndexName: %s", key.Name, len(v.Bytes()), maxBytes, x.Name)
	}
	return nil
}

// overflows reports whether an item and its entry in a local index together pass the limit on an item.
func (x Index) overflows(it item.Item) bool {
	const leastBytesToOverflow = item.MaxSize / 4 // no item's size is twice its binary form
	return !x.Global && len(it) > leastBytesToOverflow && it.Get(x.Key.Sort.Name).Exists() && it.Size()+x.Project(it).Size() > item.MaxSize
}
