package item

import (
	"encoding/binary"
	"iter"
)

// DynamoDB's limits on an item.
const (
	MaxSize      = 400 << 10
	MaxDepth     = 32 // an attribute's own value is at depth 1
	MaxNameBytes = 65535
)

// The errors of an item that passes those limits.
const (
	ErrTooLarge Invalid = "Item size has exceeded the maximum allowed size"
	ErrTooDeep  Invalid = "Nesting Levels have exceeded supported limits"

	ErrNameTooLong Invalid = "One or more parameter values were invalid: Attribute name is too large, must be less than 65536 bytes"
)

// An Item is named values, in binary form. An empty one stands for no item.
type Item []byte

// All yields the attributes, ordered by name.
func (it Item) All() iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		for rest := []byte(it); len(rest) > 0; {
			var name []byte
			var v Value
			name, rest = cutChunk(rest)
			if v, rest = CutValue(rest); !v.Exists() || !yield(name, v) {
				return
			}
		}
	}
}

// Get returns the value of an attribute, which may be absent.
func (it Item) Get(name string) Value {
	for n, v := range it.All() {
		if string(n) == name {
			return v
		}
	}
	return Value{}
}

// Only returns the attributes that have these names, which must be in order.
func (it Item) Only(names []string) (picked Item) {
	for name, v := range it.All() {
		for len(names) > 0 && names[0] < string(name) {
			names = names[1:]
		}
		if len(names) == 0 {
			break
		}
		if names[0] == string(name) {
			picked = appendAttribute(picked, name, v)
		}
	}
	return picked
}

// Len returns the number of attributes.
func (it Item) Len() int {
	n := 0
	for range it.All() {
		n++
	}
	return n
}

// An Attribute is a name and its value.
type Attribute struct {
	Name  string
	Value Value
}

// With returns a copy of the item in which these attributes are set or, if their
// values are absent, removed. Their names must be distinct and in order.
func (it Item) With(changes ...Attribute) Item {
	const framing = 8 // two lengths and a type
	room := len(it)
	for _, c := range changes {
		room += len(c.Name) + len(c.Value.payload) + framing
	}
	out := make([]byte, 0, room)
	for name, v := range it.All() {
		replaced := false
		for len(changes) > 0 && changes[0].Name <= string(name) {
			replaced = changes[0].Name == string(name)
			out, changes = appendAttribute(out, changes[0].Name, changes[0].Value), changes[1:]
		}
		if !replaced {
			out = appendAttribute(out, name, v)
		}
	}
	for _, c := range changes {
		out = appendAttribute(out, c.Name, c.Value)
	}
	return out
}

func appendAttribute[T string | []byte](dst []byte, name T, v Value) []byte {
	if !v.Exists() {
		return dst
	}
	return v.Append(appendChunk(dst, name))
}

// Validate checks what ParseItem leaves unchecked because it holds only for stored items.
func (it Item) Validate() error {
	for name := range it.All() {
		if len(name) == 0 {
			return BadParameter("Empty attribute name")
		}
		if len(name) > MaxNameBytes {
			return ErrNameTooLong
		}
	}
	if it.Size() > MaxSize {
		return ErrTooLarge
	}
	return nil
}

// Size returns the bytes that DynamoDB counts against its limit and charges for.
func (it Item) Size() int {
	size := 0
	for name, v := range it.All() {
		size += len(name) + v.Size()
	}
	return size
}

// Size returns the value's part in its item's size.
func (v Value) Size() int {
	const perDocument, perElement = 3, 1
	size := 0
	switch v.Type {
	case S, B:
		size = len(v.payload)
	case N:
		size = numberSize(v.payload)
	case BOOL, NULL:
		size = 1
	case SS, NS, BS:
		for member := range v.Elements() {
			size += member.Size()
		}
	case L:
		size = perDocument
		for e := range v.Elements() {
			size += perElement + e.Size()
		}
	case M:
		size = perDocument
		for name, e := range v.Attributes().All() {
			size += perElement + len(name) + e.Size()
		}
	}
	return size
}

// StoredSize is what an item counts toward the 1 MB of a page. DynamoDB doesn't document it, and this follows where its pages
// were seen to end: a name counts one byte, a value has a length before it, and each block of the item has a header and the sort key.
func (s Schema) StoredSize(it Item) int {
	const perItem, perBlock, blockBytes = 2, 18, 3 << 10
	size, header := 0, perBlock
	for name, v := range it.All() {
		var length [binary.MaxVarintLen64]byte
		bytes := v.Size()
		if string(name) == s.Sort.Name {
			header += bytes
		} else {
			size += 1 + binary.PutUvarint(length[:], uint64(bytes)) + bytes
		}
	}
	return perItem + size + header*(1+(size+1)/blockBytes)
}

// Depth is 1 for a value with no list elements or map entries, and otherwise one more than the deepest of them.
func (v Value) Depth() int {
	below := 0
	if v.Type == L {
		for e := range v.Elements() {
			below = max(below, e.Depth())
		}
	}
	for _, e := range v.Attributes().All() {
		below = max(below, e.Depth())
	}
	return 1 + below
}

// The bytes that one unit of a budget pays for.
const (
	WriteUnitBytes = 1 << 10
	ReadUnitBytes  = 4 << 10
)

// WriteUnits returns the price of writing an item of this size.
func WriteUnits(size int) uint32 { return units(size, WriteUnitBytes) }

// ReadUnits returns the price of reading items of this total size.
func ReadUnits(size int) uint32 { return units(size, ReadUnitBytes) }

func units(size, perUnit int) uint32 { return uint32(max(1, (size+perUnit-1)/perUnit)) }
