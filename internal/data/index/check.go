package index

import "heatsink/internal/data/item"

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
		if key := x.Key.Sort; key.IsEmpty(it.Get(key.Name)) {
			return item.Invalidf(errNotValid+"The update expression attempted to update a secondary index key to a value that is not supported. %s", key.NotEmpty())
		}
	}
	err := CheckPut(indexes, it)
	if err == item.ErrTooLarge {
		return item.Invalid("Item size to update has exceeded the maximum allowed size")
	}
	return err
}

const errNotValid = "One or more parameter values are not valid. "

// checkKey needs to look only at the sort key, since a local index has its table's partition key.
func (x Index) checkKey(it item.Item) error {
	key := x.Key.Sort
	switch v := it.Get(key.Name); {
	case !v.Exists():
	case v.Type != key.Type:
		return item.BadParameter("Type mismatch for Index Key %s Expected: %s Actual: %s IndexName: %s", key.Name, key.Type, v.Type, x.Name)
	case key.IsEmpty(v):
		return item.Invalidf(errNotValid+"A value specified for a secondary index key is not supported. %s IndexName: %s, IndexKey: %s", key.NotEmpty(), x.Name, key.Name)
	case len(v.Bytes()) > item.MaxSortKeyBytes:
		return item.BadParameter("Size limit exceeded for Index Key %s Actual Size: %d bytes Max Size: %d bytes IndexName: %s", key.Name, len(v.Bytes()), item.MaxSortKeyBytes, x.Name)
	}
	return nil
}

// overflows reports whether an item and its entry together pass the limit on an item.
func (x Index) overflows(it item.Item) bool {
	const leastBytesToOverflow = item.MaxSize / 4 // no item's size is twice its binary form
	return len(it) > leastBytesToOverflow && it.Get(x.Key.Sort.Name).Exists() && it.Size()+x.Project(it).Size() > item.MaxSize
}
