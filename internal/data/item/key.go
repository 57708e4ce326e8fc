package item

import (
	"bytes"
	"encoding/base64"
	"slices"
)

// DynamoDB's limits on a key's attributes.
const (
	MaxPartitionKeyBytes = 2048
	MaxSortKeyBytes      = 1024
)

// ErrKeyMismatch is the error of a key with other attributes than its table's.
const ErrKeyMismatch Invalid = "The provided key element does not match the schema"

// A KeyAttribute is one part of a table's primary key.
type KeyAttribute struct {
	Name string
	Type Type
}

// A Schema is a table's primary key. Sort is zero if there is no sort key.
type Schema struct{ Partition, Sort KeyAttribute }

// HasSort reports whether the table has a sort key.
func (s Schema) HasSort() bool { return s.Sort.Type != Absent }

// IsKey reports whether the attribute is part of the primary key.
func (s Schema) IsKey(name string) bool {
	return name == s.Partition.Name || s.HasSort() && name == s.Sort.Name
}

// A Key is an encoded primary key: the partition key's binary form, then the sort
// key's type and payload, if there is one. The first part is never a prefix of
// another partition key, so keys that share it are adjacent, in sort key order.
type Key []byte

// NewKey encodes a key. The sort key may be absent.
func NewKey(partition, sort Value) Key {
	const framing = 4 // two types and a length
	key := partition.Append(make([]byte, 0, len(partition.payload)+len(sort.payload)+framing))
	if sort.Exists() {
		key = append(append(key, byte(sort.Type)), sort.payload...)
	}
	return key
}

// Key encodes a request's Key parameter, which must hold the key attributes and no others.
func (s Schema) Key(attributes Item) (Key, error) {
	partition, sort, want := attributes.Get(s.Partition.Name), Value{}, 1
	if s.HasSort() {
		sort, want = attributes.Get(s.Sort.Name), 2
	}
	if partition.Type != s.Partition.Type || sort.Type != s.Sort.Type || attributes.Len() != want {
		return nil, ErrKeyMismatch
	}
	return s.KeyOf(partition, sort)
}

// KeyOfItem encodes the key of a whole item.
func (s Schema) KeyOfItem(it Item) (Key, error) {
	partition, err := s.Partition.in(it)
	if err != nil {
		return nil, err
	}
	var sort Value
	if s.HasSort() {
		if sort, err = s.Sort.in(it); err != nil {
			return nil, err
		}
	}
	return s.KeyOf(partition, sort)
}

func (a KeyAttribute) in(it Item) (Value, error) {
	v := it.Get(a.Name)
	if !v.Exists() {
		return v, BadParameter("Missing the key %s in the item", a.Name)
	}
	if v.Type != a.Type {
		return v, BadParameter("Type mismatch for key %s expected: %s actual: %s", a.Name, a.Type, v.Type)
	}
	return v, nil
}

// KeyOf is NewKey for values of the right types whose lengths have yet to be checked.
func (s Schema) KeyOf(partition, sort Value) (Key, error) {
	switch {
	case len(partition.payload) == 0:
		return nil, s.Partition.errEmpty()
	case sort.Exists() && len(sort.payload) == 0:
		return nil, s.Sort.errEmpty()
	case len(partition.payload) > MaxPartitionKeyBytes:
		// The missing space is DynamoDB's.
		return nil, BadParameter("Size of hashkey has exceeded the maximum size limit of%d bytes", MaxPartitionKeyBytes)
	case len(sort.payload) > MaxSortKeyBytes:
		return nil, BadParameter("Aggregated size of all range keys has exceeded the size limit of %d bytes", MaxSortKeyBytes)
	}
	return NewKey(partition, sort), nil
}

// IsEmpty reports whether a value has the attribute's type and no bytes, which no key may.
func (a KeyAttribute) IsEmpty(v Value) bool { return v.Type == a.Type && len(v.payload) == 0 }

// NotEmpty returns the sentence in which DynamoDB says so.
func (a KeyAttribute) NotEmpty() string {
	kind := "string"
	if a.Type == B {
		kind = "binary"
	}
	return "The AttributeValue for a key attribute cannot contain an empty " + kind + " value."
}

func (a KeyAttribute) errEmpty() error {
	return Invalidf("One or more parameter values are not valid. %s Key: %s", a.NotEmpty(), a.Name)
}

// Attributes is the inverse of Key.
func (s Schema) Attributes(key Key) Item {
	partition, sort := key.Values()
	return Item{}.With(Attribute{s.Partition.Name, partition}).With(Attribute{s.Sort.Name, sort})
}

// Values is the inverse of NewKey.
func (k Key) Values() (partition, sort Value) {
	partition, rest := CutValue(k)
	if len(rest) > 0 && Type(rest[0]).Ordered() {
		sort = Value{Type(rest[0]), rest[1:]}
	}
	return partition, sort
}

// Partition returns the part of the key that is hashed, which is itself a key with no sort key.
func (k Key) Partition() Key {
	_, rest := CutValue(k)
	return slices.Clip(k[:len(k)-len(rest)])
}

// Name returns the partition key as an operator would write it.
func (k Key) Name() string {
	partition, _ := k.Values()
	return partition.Text()
}

// Text returns a string, number or binary as JSON has it, without the quotes and escapes.
func (v Value) Text() string {
	switch v.Type {
	case N:
		return string(appendNumberText(nil, v.payload))
	case B:
		return base64.StdEncoding.EncodeToString(v.payload)
	}
	return string(v.payload)
}

// Next returns the least of all greater keys.
func (k Key) Next() Key { return append(slices.Clip(k), 0) }

// A KeyRange runs from Start up to, but not including, End.
type KeyRange struct{ Start, End Key }

// Prefixed returns the keys that start with k: all under a partition key or, if k
// has a sort key of type S or B, those whose sort key begins with that.
func (k Key) Prefixed() KeyRange {
	end := bytes.Clone(k)
	for len(end) > 1 && end[len(end)-1] == 0xff { // stops at the type
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return KeyRange{k, end}
}

// Contains reports whether the key lies in the range.
func (r KeyRange) Contains(k Key) bool {
	return bytes.Compare(r.Start, k) <= 0 && bytes.Compare(k, r.End) < 0
}

// After returns what is left to read of the range once a key in it has been read.
func (r KeyRange) After(k Key, reverse bool) KeyRange {
	if reverse {
		return KeyRange{r.Start, k}
	}
	return KeyRange{k.Next(), r.End}
}
