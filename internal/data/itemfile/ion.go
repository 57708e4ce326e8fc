package itemfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"heatsink/internal/data/item"
)

// Only Ion's text is read and written, and only as much of it as DynamoDB's exports use: each value within one line, without comments or long strings.
// A number is a decimal, a binary is a blob, a map is a struct, and a set is a list with an annotation that gives its type.

const ionMarker, ionSet = "$ion_1_0", "$dynamodb_"

// AppendIon appends a line of Ion. An incremental export's fields are inside one named Record, which is then the outer name.
func AppendIon(dst []byte, outer string, fields ...Field) []byte {
	var attributes item.Item
	for _, f := range fields {
		if len(f.Item) > 0 {
			attributes = attributes.With(item.Attribute{Name: f.Name, Value: item.Map(f.Item)})
		}
	}
	if outer != "" {
		attributes = item.Item(nil).With(item.Attribute{Name: outer, Value: item.Map(attributes)})
	}
	return append(appendIon(append(dst, ionMarker+" "...), item.Map(attributes)), '\n')
}

var plainSymbol = regexp.MustCompile(`^[A-Za-z_]\w*$`)

func appendIon(dst []byte, v item.Value) []byte {
	separator := ""
	switch v.Type {
	case item.S:
		return appendIonText(dst, v.Bytes(), '"')
	case item.N:
		if dst = append(dst, v.Text()...); !strings.Contains(v.Text(), ".") {
			dst = append(dst, '.')
		}
		return dst
	case item.B:
		return append(append(append(dst, "{{"...), v.Text()...), "}}"...)
	case item.NULL:
		return append(dst, "null"...)
	case item.BOOL:
		return strconv.AppendBool(dst, v.Bytes()[0] != 0)
	case item.M:
		dst = append(dst, '{')
		for name, field := range v.Attributes().All() {
			dst, separator = append(dst, separator...), ","
			if word := string(name); plainSymbol.Match(name) && word != "null" && word != "true" && word != "false" && word != "nan" {
				dst = append(dst, name...)
			} else {
				dst = appendIonText(dst, name, '\'')
			}
			dst = appendIon(append(dst, ':'), field)
		}
		return append(dst, '}')
	}
	if v.Type.IsSet() {
		dst = append(dst, ionSet+v.Type.String()+"::"...)
	}
	dst = append(dst, '[')
	for e := range v.Elements() {
		dst, separator = appendIon(append(dst, separator...), e), ","
	}
	return append(dst, ']')
}

func appendIonText(dst, text []byte, quote byte) []byte {
	dst = append(dst, quote)
	for _, c := range text {
		switch {
		case c == quote || c == '\\':
			dst = append(dst, '\\', c)
		case c < ' ':
			dst = fmt.Appendf(dst, `\x%02x`, c)
		default:
			dst = append(dst, c)
		}
	}
	return append(dst, quote)
}

// errOnlyAMarker is for a line that gives Ion's version, and no item.
var errOnlyAMarker = errors.New("it has only a marker")

// ParseIon returns the item of a line of Ion. It is translated by way of DynamoDB JSON.
func ParseIon(text []byte) (item.Item, error) {
	if item.CheckUnicode(text) != nil {
		return nil, malformed{fmt.Errorf("only Ion's text can be read, and %w", ErrNotUnicode)}
	}
	r := &ionReader{rest: text}
	if r.take(ionMarker); r.atEnd() {
		return nil, errOnlyAMarker
	}
	if !r.take("{") || r.symbol() != "Item" || !r.take(":") || !r.take("{") {
		return nil, malformed{errors.New("each value must be one {Item:{...}}: only a full export can be imported")}
	}
	r.fields(0)
	if r.take(","); !r.take("}") || !r.atEnd() {
		r.fail("the end of the line")
	}
	if r.err != nil {
		return nil, malformed{r.err}
	}
	return item.ParseItem(r.json)
}

// An ionReader goes on after an error as if the text had ended.
type ionReader struct {
	rest, json []byte
	err        error
}

func (r *ionReader) fail(expected string) {
	if r.err == nil {
		r.err = fmt.Errorf("it is not Ion as DynamoDB exports it: expected %s at %.20q", expected, r.rest)
	}
	r.rest = nil
}

func (r *ionReader) atEnd() bool {
	r.rest = bytes.TrimLeft(r.rest, " \t\r")
	return len(r.rest) == 0
}

func (r *ionReader) take(token string) (found bool) {
	if !r.atEnd() {
		r.rest, found = bytes.CutPrefix(r.rest, []byte(token))
	}
	return found
}

// word takes a bare symbol, a number or some base 64.
func (r *ionReader) word() string {
	r.atEnd()
	n := bytes.IndexAny(r.rest, " \t\r,:[]{}()'\"")
	if n < 0 {
		n = len(r.rest)
	}
	word := string(r.rest[:n])
	r.rest = r.rest[n:]
	return word
}

func (r *ionReader) symbol() string {
	switch {
	case r.take(`"`):
		return r.quoted('"')
	case r.take("'"):
		return r.quoted('\'')
	}
	return r.word()
}

var ionEscapes = map[byte]byte{'0': 0, 'a': '\a', 'b': '\b', 't': '\t', 'n': '\n', 'f': '\f', 'r': '\r', 'v': '\v', '?': '?', '/': '/', '"': '"', '\'': '\'', '\\': '\\'}

// quoted reads on to the closing quote.
func (r *ionReader) quoted(quote byte) string {
	var text []byte
	for len(r.rest) > 0 {
		c, size := r.rest[0], 1
		switch {
		case c == quote:
			r.rest = r.rest[1:]
			return string(text)
		case c != '\\':
			text = append(text, c)
		default:
			var meant string
			if meant, size = unescape(r.rest); size == 0 {
				r.fail("an escape")
			}
			text = append(text, meant...)
		}
		r.rest = r.rest[size:]
	}
	r.fail("a closing quote")
	return ""
}

// unescape takes text that begins with a backslash. The size is zero if that begins no escape.
func unescape(text []byte) (meant string, size int) {
	start := string(text[:min(len(text), len(`\uD83D\uDE00`))])
	if len(start) < 2 {
		return "", 0
	} else if c, simple := ionEscapes[start[1]]; simple {
		return string(c), 2
	}
	if c, _, tail, err := strconv.UnquoteChar(start, 0); err == nil && strings.Contains("xuU", start[1:2]) {
		return string(c), len(start) - len(tail)
	}
	if json.Unmarshal([]byte(`"`+start+`"`), &meant) == nil && len(meant) == 4 { // a surrogate pair
		return meant, len(start)
	}
	return "", 0
}

func (r *ionReader) emit(text string) { r.json = append(r.json, text...) }

func (r *ionReader) emitQuoted(text string) {
	quoted, _ := json.Marshal(text) // a string can't fail
	r.json = append(r.json, quoted...)
}

// each reads the members of what has just been opened. Ion allows a comma after the last.
func (r *ionReader) each(closer string, member func()) {
	for first := true; r.err == nil && !r.take(closer); first = false {
		if !first && !r.take(",") {
			r.fail("a comma or " + closer)
		} else if !first && r.take(closer) {
			break
		} else if !first {
			r.emit(",")
		}
		member()
	}
	r.emit(closer)
}

func (r *ionReader) fields(depth int) {
	r.emit("{")
	r.each("}", func() {
		if r.emitQuoted(r.symbol()); !r.take(":") {
			r.fail("a colon")
		}
		r.emit(":")
		r.value(depth + 1)
	})
}

// tooDeep only bounds the stack. An item's own limit is checked later.
const tooDeep = 100

func (r *ionReader) value(depth int) {
	before := r.rest
	switch {
	case depth > tooDeep:
		r.fail("less nesting")
	case r.take("["):
		r.emit(`{"L":[`)
		r.each("]", func() { r.value(depth + 1) })
	case !bytes.HasPrefix(r.rest, []byte("{{")) && r.take("{"):
		r.emit(`{"M":`)
		r.fields(depth)
	default:
		if kind := item.TypeNamed(strings.TrimPrefix(r.symbol(), ionSet)); kind.IsSet() && r.take("::") && r.take("[") {
			r.members(kind)
			break
		}
		r.rest = before
		kind, text := r.scalar()
		if r.emit(`{"` + kind.String() + `":`); kind.Ordered() {
			r.emitQuoted(text)
		} else {
			r.emit(text)
		}
	}
	r.emit("}")
}

func (r *ionReader) members(set item.Type) {
	r.emit(`{"` + set.String() + `":[`)
	r.each("]", func() {
		kind, text := r.scalar()
		if kind != set.Member() {
			r.fail("members of the set's type")
		}
		r.emitQuoted(text)
	})
}

var ionDecimal = regexp.MustCompile(`^-?\d+(\.\d*)?([dD][+-]?\d+)?$`)

func (r *ionReader) scalar() (item.Type, string) {
	before := r.rest
	if r.take(`"`) {
		return item.S, r.quoted('"')
	} else if r.take("{{") {
		if text := r.word(); r.take("}}") {
			return item.B, text
		}
	} else if word := r.word(); word == "true" || word == "false" {
		return item.BOOL, word
	} else if word == "null" || strings.HasPrefix(word, "null.") {
		return item.NULL, "true"
	} else if ionDecimal.MatchString(word) {
		return item.N, strings.Replace(strings.ToLower(word), "d", "e", 1)
	}
	r.rest = before
	r.fail("a string, decimal, blob, boolean or null")
	return item.Absent, ""
}
