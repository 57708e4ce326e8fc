// Package item holds DynamoDB's data model: values, items and primary keys.
//
// An item has one form, and it is the binary one. JSON is translated straight
// into it and out of it, and nodes store and compare it without building a tree.
// The form is canonical: names and set members are sorted and numbers have one
// spelling, so two values are equal exactly when their bytes are.
//
//	value   = type chunk(payload)
//	chunk   = uvarint(length) bytes
//	payload = S, B: the bytes    N: see number.go    BOOL: 0 or 1    NULL: nothing
//	          L: value…          M, and an item: (chunk(name) value)…
//	          SS, NS, BS: chunk(a member's payload)…
//
// Values and items are never changed once made, and may share memory. Damaged
// bytes read as a shorter value; they never cause a panic.
package item

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
)

// Invalid is input that breaks a rule: DynamoDB's ValidationException, and its message.
type Invalid string

func (e Invalid) Error() string { return string(e) }

// Invalidf formats an Invalid.
func Invalidf(format string, args ...any) error { return Invalid(fmt.Sprintf(format, args...)) }

// BadParameter formats an Invalid with the opening words that DynamoDB uses for most of them.
func BadParameter(format string, args ...any) error {
	return Invalidf("One or more parameter values were invalid: "+format, args...)
}

// Malformed is JSON of the wrong shape: DynamoDB's SerializationException, and its message.
type Malformed string

func (e Malformed) Error() string { return string(e) }

// A Type is one of DynamoDB's attribute types. Its number is stored on disk.
type Type byte

// The types, under DynamoDB's names for them.
const (
	Absent Type = iota
	S
	N
	B
	SS
	NS
	BS
	BOOL
	NULL
	L
	M
)

var typeNames = [...]string{"", "S", "N", "B", "SS", "NS", "BS", "BOOL", "NULL", "L", "M"}

func (t Type) String() string {
	if t > M {
		return "?"
	}
	return typeNames[t]
}

// TypeNamed returns the type that DynamoDB calls by this name, or Absent.
func TypeNamed(name string) Type {
	for t := S; t <= M; t++ {
		if typeNames[t] == name {
			return t
		}
	}
	return Absent
}

// Ordered reports whether values of the type have an order, and so can be keys.
func (t Type) Ordered() bool { return S <= t && t <= B }

// IsSet reports whether the type is SS, NS or BS.
func (t Type) IsSet() bool { return SS <= t && t <= BS }

// Member returns the type of a set's members.
func (t Type) Member() Type { return t - SS + S }

// A Value is an attribute's value. The zero Value is that of an absent attribute.
type Value struct {
	Type    Type
	payload []byte
}

// String returns a value of type S.
func String(s string) Value { return Value{S, []byte(s)} }

// Binary returns a value of type B.
func Binary(b []byte) Value { return Value{B, b} }

// Map returns a value of type M.
func Map(attributes Item) Value { return Value{M, attributes} }

// List returns a value of type L. Absent elements are left out.
func List(elements ...Value) Value {
	var payload []byte
	for _, e := range elements {
		if e.Exists() {
			payload = e.Append(payload)
		}
	}
	return Value{L, payload}
}

// ListOf returns the list of elements that Append has written one after another.
func ListOf(appended []byte) Value { return Value{L, appended} }

// Concat joins two lists.
func Concat(a, b Value) Value {
	return Value{L, append(bytes.Clone(a.payload), b.payload...)}
}

// Exists reports whether there is a value at all.
func (v Value) Exists() bool { return v.Type != Absent }

// Bytes returns the contents of an S or a B.
func (v Value) Bytes() []byte { return v.payload }

// Attributes returns the contents of an M, and nothing for any other type.
func (v Value) Attributes() Item {
	if v.Type != M {
		return nil
	}
	return v.payload
}

// Elements yields the elements of a list, or the members of a set in ascending order.
func (v Value) Elements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		if v.Type != L && !v.Type.IsSet() {
			return
		}
		for rest := v.payload; len(rest) > 0; {
			var e Value
			if v.Type == L {
				e, rest = CutValue(rest)
			} else {
				e.Type = v.Type.Member()
				e.payload, rest = cutChunk(rest)
			}
			if !e.Exists() || !yield(e) {
				return
			}
		}
	}
}

// Index returns a list's element, if v is a list and has one there.
func (v Value) Index(i int) Value {
	if v.Type == L {
		for e := range v.Elements() {
			if i == 0 {
				return e
			}
			i--
		}
	}
	return Value{}
}

// Equal reports whether two values have the same type and contents.
func (v Value) Equal(o Value) bool { return v.Type == o.Type && bytes.Equal(v.payload, o.payload) }

// Compare orders two values. It fails unless they have the same type, and that type is ordered.
func (v Value) Compare(o Value) (order int, ok bool) {
	return bytes.Compare(v.payload, o.payload), v.Type == o.Type && v.Type.Ordered()
}

// Union returns the members of either of two sets of the same type.
func Union(a, b Value) Value { return merge(a, b, true) }

// Difference returns the members of a that b lacks. No set is empty, so it may be absent.
func Difference(a, b Value) Value { return merge(a, b, false) }

// merge walks two sorted sets together, keeping what only a has and, if keepB, all of b.
func merge(a, b Value, keepB bool) Value {
	var out []byte
	for x, y := a.payload, b.payload; len(x) > 0 || len(y) > 0; {
		fromA, restA := cutChunk(x)
		fromB, restB := cutChunk(y)
		order := bytes.Compare(fromA, fromB)
		if len(y) == 0 || len(x) > 0 && order < 0 {
			out, x = appendChunk(out, fromA), restA
			continue
		}
		if keepB {
			out = appendChunk(out, fromB)
		}
		if y = restB; order == 0 {
			x = restA
		}
	}
	if len(out) == 0 {
		return Value{}
	}
	return Value{a.Type, out}
}

// Append appends the value's binary form.
func (v Value) Append(dst []byte) []byte { return appendChunk(append(dst, byte(v.Type)), v.payload) }

// CutValue reads what Append wrote. If b is damaged, the value is absent and nothing is left.
func CutValue(b []byte) (v Value, rest []byte) {
	if len(b) == 0 || Type(b[0]) == Absent || Type(b[0]) > M {
		return Value{}, nil
	}
	payload, rest := cutChunk(b[1:])
	if payload == nil {
		return Value{}, nil
	}
	return Value{Type(b[0]), payload}, rest
}

func appendChunk[T string | []byte](dst []byte, chunk T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(chunk))), chunk...)
}

// cutChunk returns nil twice if b is damaged.
func cutChunk(b []byte) (chunk, rest []byte) {
	if len(b) > 0 && int(b[0]) < min(len(b), 0x80) { // a length of one byte, as nearly all are
		end := 1 + int(b[0])
		return b[1:end:end], b[end:]
	}
	length, n := binary.Uvarint(b)
	if n <= 0 || length > uint64(len(b)-n) {
		return nil, nil
	}
	end := n + int(length)
	return b[n:end:end], b[end:]
}
