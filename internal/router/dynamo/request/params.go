// Package request turns the bodies of DynamoDB's calls into checked, compiled
// requests. It does no I/O. Its errors are item.Invalid or item.Malformed, worded
// as DynamoDB words them, because applications match on the text.
//
// Calls for items are read in two steps. Params.Read only finds where each
// parameter lies, which is enough to name the table and the key. Items and
// expressions are decoded afterwards, so a refused request never pays for them.
package request

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-faster/jx"

	"heatsink/internal/data/item"
)

// maxParams is more than any call has, and keeps a search of them short.
const maxParams = 32

// Params is a JSON object whose members are decoded when they are asked for. It
// points into the text, but nothing that it returns does unless it says so.
//
// Asking for a member of the wrong shape gives a zero value and an error that is
// kept until finish, which also rejects any member that nobody asked for: DynamoDB
// ignores those, but here each stands for a feature that the client counts on.
type Params struct {
	members     []member
	decoder     jx.Decoder
	err         error
	broken      violations
	length      int    // of the text
	entriesSeen int    // in all lists and maps, those of nested objects included
	key         []byte // room for PartitionKey
}

type member struct {
	name, value []byte
	used        bool
}

// Read checks that the text is a JSON object, and forgets the previous one.
func (p *Params) Read(text []byte) error {
	p.Reset()
	p.length = len(text)
	p.each(text, func(name, value []byte) {
		if len(p.members) == maxParams {
			p.fail(item.Invalid("The request has too many parameters"))
		} else if !isNull(value) {
			p.members = append(p.members, member{name: name, value: value})
		}
	})
	if p.err == nil && p.decoder.Skip() != io.EOF {
		p.fail(item.Malformed("Unexpected text after the request"))
	}
	return p.err
}

// Reset lets go of the text.
func (p *Params) Reset() {
	clear(p.members)
	p.decoder.ResetBytes(nil)
	p.members, p.err, p.broken, p.entriesSeen = p.members[:0], nil, nil, 0
}

func isNull(value []byte) bool { return value[0] == 'n' }

func (p *Params) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *Params) failJSON(what string, err error) {
	if err == nil {
		return
	}
	for errors.Unwrap(err) != nil { // the library wraps it once for each level of nesting
		err = errors.Unwrap(err)
	}
	p.fail(item.Malformed(fmt.Sprintf("Malformed JSON in %s: %v", what, err)))
}

// each visits the members of an object. The visitor may not use p's decoder.
func (p *Params) each(object []byte, visit func(name, value []byte)) {
	p.decoder.ResetBytes(object)
	p.failJSON("the request", p.decoder.ObjBytes(func(d *jx.Decoder, name []byte) error {
		d.Next() // skips white space
		value, err := d.Raw()
		if err != nil {
			return err
		}
		visit(name, value)
		return p.err
	}))
}

// raw returns a member's JSON, or nil. Of a repeated name the last counts.
func (p *Params) raw(name string) (value []byte) {
	for i := range p.members {
		if m := &p.members[i]; string(m.name) == name {
			value, m.used = m.value, true
		}
	}
	return value
}

func (p *Params) has(name string) bool { return p.raw(name) != nil }

// scalar decodes one JSON value, which may be nil.
func scalar[T any](p *Params, what string, value []byte, decode func(*jx.Decoder) (T, error)) (result T) {
	if value != nil {
		var err error
		p.decoder.ResetBytes(value)
		result, err = decode(&p.decoder)
		p.failJSON(what, err)
	}
	return result
}

func (p *Params) text(name string) string {
	return scalar(p, name, p.raw(name), (*jx.Decoder).Str)
}

func (p *Params) boolean(name string) bool {
	return scalar(p, name, p.raw(name), (*jx.Decoder).Bool)
}

func (p *Params) integer(name string) int64 {
	return scalar(p, name, p.raw(name), (*jx.Decoder).Int64)
}

// enum returns the position of a member's text among the choices, or -1 if it is absent.
func (p *Params) enum(name string, choices ...string) int {
	if !p.has(name) {
		return -1
	}
	return p.broken.enum(name, p.text(name), choices)
}

// attributes decodes a member that is an item or a key.
func (p *Params) attributes(name string) item.Item {
	value := p.raw(name)
	if value == nil {
		return nil
	}
	it, err := item.ParseItem(value)
	p.fail(err)
	return it
}

// require notes a member that is missing.
func (p *Params) require(name string) {
	if !p.has(name) {
		p.broken.missing(name)
	}
}

// maxEntries is more than any list or map among the parameters may hold, and maxAllEntries than all of
// them together. They keep a body full of tiny entries from taking many times its size in memory.
const maxEntries, maxAllEntries = 4096, 4 * 4096

// roomFor counts one more entry of a list or map that has so many already.
func (p *Params) roomFor(entries int) bool {
	if p.entriesSeen++; entries >= maxEntries || p.entriesSeen > maxAllEntries {
		p.fail(errTooManyEntries)
		return false
	}
	return true
}

const errTooManyEntries item.Invalid = "A list or map in the request has too many entries"

// list splits a JSON array, which may be nil, into its elements.
func (p *Params) list(what string, array []byte) (elements [][]byte) {
	if array == nil {
		return nil
	}
	p.decoder.ResetBytes(array)
	p.failJSON(what, p.decoder.Arr(func(d *jx.Decoder) error {
		if !p.roomFor(len(elements)) {
			return p.err
		}
		d.Next()
		element, err := d.Raw()
		elements = append(elements, element)
		return err
	}))
	return elements
}

// entries splits a JSON object, which may be nil, into its members. They are sorted
// by name, so that a request compiles to the same bytes however a client orders its maps.
func (p *Params) entries(object []byte) (members []member) {
	if object == nil {
		return nil
	}
	p.each(object, func(name, value []byte) {
		if p.roomFor(len(members)) {
			members = append(members, member{name: name, value: value})
		}
	})
	slices.SortStableFunc(members, func(a, b member) int { return bytes.Compare(a.name, b.name) })
	return members
}

// within reads an object nested in the request.
func (p *Params) within(object []byte, read func(*Params)) {
	var inner Params
	if inner.Read(object) == nil {
		inner.entriesSeen = p.entriesSeen
		read(&inner)
		p.entriesSeen = inner.entriesSeen
	}
	p.fail(inner.finish())
}

// finish returns what is wrong with the request, once every parameter has been asked for.
func (p *Params) finish() error {
	if _, malformed := p.err.(item.Malformed); malformed {
		return p.err
	}
	if err := p.broken.err(); err != nil {
		return err
	}
	if p.err != nil {
		return p.err
	}
	for _, m := range p.members {
		if !m.used {
			return Unsupported("the parameter " + string(m.name))
		}
	}
	return nil
}

// Unsupported is the error of a request that needs a feature that Heatsink lacks.
func Unsupported(feature string) error { return item.Invalid("Heatsink does not support " + feature) }

// TableName returns the table that the request names.
func (p *Params) TableName() (string, error) {
	if !p.has("TableName") {
		p.broken.missing("TableName")
		return "", p.broken.err()
	}
	name := p.text("TableName")
	if p.err != nil {
		return "", p.err
	}
	return tableName(name)
}

// PlainTableName returns TableName as the text has it, unchecked. If that is a table's name, it is what TableName would return.
func (p *Params) PlainTableName() []byte {
	if quoted := p.raw("TableName"); len(quoted) > 0 && quoted[0] == '"' {
		return quoted[1 : len(quoted)-1]
	}
	return nil
}

// Work bounds the bytes that decoding the request handles. Each use of a placeholder is filled in with a copy.
func (p *Params) Work() int {
	uses, placeholders := 0, 0
	for _, m := range p.members {
		if bytes.HasSuffix(m.name, []byte("Expression")) {
			for _, mark := range [...]byte{':', '#', '\\'} { // a backslash may hide either of the others
				uses += bytes.Count(m.value, []byte{mark})
			}
		} else if bytes.HasPrefix(m.name, []byte("ExpressionAttribute")) {
			placeholders += len(m.value)
		}
	}
	return p.length + min(uses*placeholders, maxWriteBytes)/copiesPerDecoding
}

// copiesPerDecoding is about how many bytes can be copied in the time that decoding one takes.
const copiesPerDecoding = 8

// PartitionKey finds one attribute in the parameter Key or Item, and decodes nothing
// else. It returns nil if that fails, and leaves the reason for the full decoding to find.
// The key is good until the next call.
func (p *Params) PartitionKey(param, attribute string) item.Key {
	p.key = item.AppendPartitionKey(p.key[:0], p.keyAttribute(param, attribute))
	return p.key
}

// PrimaryKey is PartitionKey for the whole key, which the caller may keep.
func (p *Params) PrimaryKey(param string, schema item.Schema) item.Key {
	partition, err := item.ParseValue(p.keyAttribute(param, schema.Partition.Name))
	var sort item.Value
	if err == nil && schema.HasSort() {
		sort, err = item.ParseValue(p.keyAttribute(param, schema.Sort.Name))
	}
	if err != nil {
		return nil
	}
	return item.NewKey(partition, sort)
}

// keyAttribute returns the JSON of one attribute, or nil if it is missing or too long for a key.
func (p *Params) keyAttribute(param, attribute string) []byte {
	const longest = 16 << 10 // a key of 2 KiB, with every byte escaped
	var found []byte
	p.decoder.ResetBytes(p.raw(param))
	_ = p.decoder.ObjBytes(func(d *jx.Decoder, name []byte) (err error) {
		if string(name) != attribute {
			return d.Skip()
		}
		found, err = d.Raw()
		return err
	})
	if len(found) > longest {
		return nil
	}
	return found
}
