package item

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
)

// ParseItem translates a JSON object of attribute values. It checks each value,
// but not what only a stored item must obey: see Validate.
// Its errors, like those of the other parsers, are Invalid or Malformed.
func ParseItem(text []byte) (Item, error) {
	out, _, err := translate(nil, text, func(t *translator) { t.attributes(1) })
	return out, err
}

// ParseValue translates one attribute value, such as {"N": "7"}.
func ParseValue(text []byte) (Value, error) {
	out, _, err := translate(nil, text, func(t *translator) { t.value(1) })
	v, _ := CutValue(out)
	return v, err
}

// AppendPartitionKey appends the Key of one attribute value, or returns nil if it isn't one.
func AppendPartitionKey(dst, text []byte) Key {
	out, _, _ := translate(dst, text, func(t *translator) { t.value(1) })
	return out
}

// ParseExpressionValues is ParseItem for ExpressionAttributeValues, whose errors name the value at fault.
func ParseExpressionValues(text []byte) (Item, error) {
	out, culprit, err := translate(nil, text, func(t *translator) { t.attributes(1) })
	if _, invalid := errors.AsType[Invalid](err); invalid {
		err = Invalidf("ExpressionAttributeValues contains invalid value: %v for key %s", err, culprit)
	}
	return out, err
}

// maxTranslated is more than the binary form of any item, and than DynamoDB allows for
// expression values. Stopping there saves sorting millions of members only to reject them.
const maxTranslated = 2 << 20

// maxMembers is more than the sets and maps of an item can have, and stops tiny ones sooner.
const maxMembers = MaxSize / 2

// A translator turns JSON into the binary form in one pass.
type translator struct {
	scanner
	out     []byte
	entries []entry // a stack: those of each map or set that is still open
	spare   []byte  // room for sorting
	current []byte  // the name of the outermost attribute being read
}

// An entry locates in out one member of a set or attribute of a map. Both begin with the chunk they sort by.
type entry struct{ start, end int }

var translators = sync.Pool{New: func() any { return new(translator) }}

func translate(dst, text []byte, read func(*translator)) (out, culprit []byte, err error) {
	t := translators.Get().(*translator)
	t.scanner, t.out = scanner{in: text}, t.out[:0]
	read(t)
	t.end()
	if culprit, err = t.current, t.err; err == nil {
		if dst == nil {
			dst = make([]byte, 0, len(t.out)) // an empty item is not an absent one
		}
		out = append(dst, t.out...)
	}
	t.scanner, t.current = scanner{}, nil
	translators.Put(t)
	return out, culprit, err
}

func (t *translator) attributes(depth int) {
	first := len(t.entries)
	for more := t.open('{', '}'); more; more = t.more('}') {
		start, name := len(t.out), t.text()
		if depth == 1 {
			t.current = name
		}
		t.out = appendChunk(t.out, name)
		t.need(':')
		t.value(depth)
		t.entries = append(t.entries, entry{start, len(t.out)})
	}
	t.sortEntries(first) // of a repeated name the last counts, as is usual in JSON
}

const (
	errNoType    Invalid = "Supplied AttributeValue is empty, must contain exactly one of the supported datatypes"
	errManyTypes Invalid = "Supplied AttributeValue has more than one datatypes set, must contain exactly one of the supported datatypes"
)

func (t *translator) value(depth int) {
	if depth > MaxDepth {
		t.fail(ErrTooDeep)
	}
	start := len(t.out)
	for more := !t.takeWord("null") && t.open('{', '}'); more; more = t.more('}') {
		kind := TypeNamed(string(t.text()))
		t.need(':')
		switch {
		case t.takeWord("null"): // how some clients write the types that it isn't
		case kind == Absent:
			t.fail(errNoType)
		case len(t.out) > start:
			t.fail(errManyTypes)
		default:
			t.out = append(t.out, byte(kind))
			t.payload(kind, depth)
		}
	}
	if len(t.out) == start {
		t.fail(errNoType)
	}
}

// payload appends a value's contents as a chunk.
func (t *translator) payload(kind Type, depth int) {
	if len(t.out) > maxTranslated || len(t.entries) > maxMembers {
		t.fail(ErrTooLarge)
	}
	if kind == S {
		t.out = appendChunk(t.out, t.text())
		return
	}
	t.out = append(t.out, 0) // most lengths fit in one byte
	start := len(t.out)
	t.contents(kind, depth)
	var room [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(room[:0], uint64(len(t.out)-start))
	t.out = slices.Replace(t.out, start-1, start, length...)
}

func (t *translator) contents(kind Type, depth int) {
	var err error
	switch kind {
	case N:
		t.out, err = appendNumber(t.out, t.text())
	case B:
		if t.out, err = base64.StdEncoding.AppendDecode(t.out, t.text()); err != nil {
			err = Malformed("Invalid Base64 in a binary value: " + err.Error())
		}
	case BOOL:
		if t.out = append(t.out, 0); t.boolean() {
			t.out[len(t.out)-1] = 1
		}
	case NULL:
		if !t.boolean() {
			err = BadParameter("Null attribute value types must have the value of true")
		}
	case SS, NS, BS:
		err = t.set(kind)
	case L:
		for more := t.open('[', ']'); more; more = t.more(']') {
			t.value(depth + 1)
		}
	case M:
		t.attributes(depth + 1)
	}
	t.fail(err)
}

func (t *translator) set(kind Type) error {
	first, source := len(t.entries), t.in
	for more := t.open('[', ']'); more; more = t.more(']') {
		start := len(t.out)
		t.payload(kind.Member(), 0)
		t.entries = append(t.entries, entry{start, len(t.out)})
	}
	if len(t.entries) == first {
		return errEmptySet(kind)
	}
	if t.sortEntries(first) {
		return errDuplicates(kind, source)
	}
	return nil
}

// The grammar and spacing of these messages are DynamoDB's.
func errEmptySet(kind Type) error {
	switch kind {
	case SS:
		return BadParameter("An string set  may not be empty")
	case NS:
		return BadParameter("An number set  may not be empty")
	}
	return BadParameter("Binary sets should not be empty")
}

func errDuplicates(kind Type, source []byte) error {
	const mostShown = 1000 // more than an error has room for
	var members []string
	s := scanner{in: source}
	for more := s.open('[', ']'); more && len(members) < mostShown; more = s.more(']') {
		members = append(members, Excerpt(string(s.text())))
	}
	switch kind {
	case SS:
		return BadParameter("Input collection [%s] contains duplicates.", strings.Join(members, ", "))
	case NS:
		return Invalid("Input collection contains duplicates")
	}
	return BadParameter("Input collection [%s]of type BS contains duplicates.", strings.Join(members, ", "))
}

// sortEntries pops the entries from first on, which end out, and puts them in order
// there. Of equal ones it keeps the last, and it reports whether there were any.
func (t *translator) sortEntries(first int) (duplicates bool) {
	entries := t.entries[first:]
	t.entries = t.entries[:first]
	compare := func(a, b entry) int {
		x, _ := cutChunk(t.out[a.start:a.end])
		y, _ := cutChunk(t.out[b.start:b.end])
		return bytes.Compare(x, y)
	}
	ascending := true
	for i := 1; i < len(entries) && ascending; i++ {
		ascending = compare(entries[i-1], entries[i]) < 0
	}
	if ascending || t.err != nil {
		return false
	}
	start := entries[0].start
	slices.SortFunc(entries, func(a, b entry) int {
		if order := compare(a, b); order != 0 {
			return order
		}
		return a.start - b.start
	})
	t.spare = t.spare[:0]
	for i, e := range entries {
		if i+1 < len(entries) && compare(e, entries[i+1]) == 0 {
			duplicates = true
		} else {
			t.spare = append(t.spare, t.out[e.start:e.end]...)
		}
	}
	t.out = append(t.out[:start], t.spare...)
	return duplicates
}
