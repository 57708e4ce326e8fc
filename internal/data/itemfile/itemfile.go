// Package itemfile reads and writes the text in which DynamoDB exports and imports items: DynamoDB JSON, Amazon Ion and CSV.
package itemfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
)

// DynamoDB lists an export's files of items in one manifest, and describes the export in the other.
const ManifestName, SummaryName = "manifest-files.json", "manifest-summary.json"

// StartedName is the empty file that an export begins with.
const StartedName = "_started"

// OwnFiles are what DynamoDB puts beside an export's folder of data. It writes the manifests last.
// Any of them shows that the export wasn't made by hand, and so isn't whole without its list of files.
var OwnFiles = []string{StartedName, ManifestName, SummaryName, "manifest-files.md5", "manifest-summary.md5"}

// A ListedFile is a line of the manifest.
type ListedFile struct {
	ItemCount     int64  `json:"itemCount"`
	MD5Checksum   string `json:"md5Checksum"` // in base 64
	ETag          string `json:"etag"`
	DataFileS3Key string `json:"dataFileS3Key"`
}

// MaxLine has room for any item of 400 KB. The longest is a list of tiny numbers, whose 3 bytes each take about 140 as text.
const MaxLine = 32 << 20

// AsText drops a byte order mark, and turns the UTF-16 that one announces into UTF-8. It leaves other bytes as they are.
func AsText(r io.Reader) io.Reader {
	in, decoder := bufio.NewReader(r), unicode.BOMOverride(transform.Nop)
	if mark, _ := in.Peek(2); string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff" {
		// The decoder puts U+FFFD for what is damaged, which could make two keys one.
		decoder = transform.Chain(decoder, runes.If(runes.Predicate(func(c rune) bool { return c == utf8.RuneError }), notUnicode{}, nil))
	}
	return transform.NewReader(in, decoder)
}

type notUnicode struct{ transform.NopResetter }

func (notUnicode) Transform(_, src []byte, _ bool) (_, _ int, err error) {
	if len(src) > 0 {
		err = ErrNotUnicode
	}
	return 0, 0, err
}

// ErrNotUnicode is the error of a file in another encoding.
var ErrNotUnicode = errors.New("it has bytes that are not UTF-8, or half of a surrogate pair: save the file as UTF-8")

// A Line is one of DynamoDB JSON, which is just what BatchWriteItem takes as a PutRequest.
type Line struct{ Item json.RawMessage }

var errSeveralItems = errors.New("one record has the key Item more than once")

// onlyItem refuses a second value, where package json would keep the last.
type onlyItem json.RawMessage

func (o *onlyItem) UnmarshalJSON(text []byte) error {
	if *o != nil {
		return errSeveralItems
	}
	*o = bytes.Clone(text)
	return nil
}

// ParseLine doesn't look into the item.
func ParseLine(text []byte) (l Line, err error) {
	var parsed struct{ Item onlyItem }
	err = json.Unmarshal(text, &parsed)
	if l.Item = json.RawMessage(parsed.Item); errors.Is(err, errSeveralItems) {
		err = errSeveralItems
	} else if err != nil {
		err = malformed{fmt.Errorf(`each item must be one {"Item":{...}} within one line, in DynamoDB JSON, and this is %.60q: %w`, text, err)}
	} else if l.Item == nil {
		err = errors.New("it has no Item: only a full export can be imported, not an incremental one")
	}
	return l, err
}

// ParseJSON returns the item of a line of DynamoDB JSON.
func ParseJSON(text []byte) (item.Item, error) {
	l, err := ParseLine(text)
	if notUnicode := item.CheckUnicode(text) != nil; notUnicode && err != nil {
		return nil, malformed{ErrNotUnicode}
	} else if notUnicode {
		return nil, ErrNotUnicode
	} else if err != nil {
		return nil, err
	}
	it, err := item.ParseItem(l.Item)
	if err != nil {
		return nil, fmt.Errorf("its Item is not valid DynamoDB JSON: %w", err)
	}
	return it, nil
}

// Check returns an item's key, unless PutItem would reject it.
func Check(it item.Item, schema item.Schema, indexes []index.Index) (item.Key, error) {
	key, err := schema.KeyOfItem(it)
	if err != nil {
		return nil, fmt.Errorf("it doesn't fit the keys that were given for the table: %w", err)
	}
	return key, cmp.Or(it.Validate(), index.CheckPut(indexes, it))
}

// A Field is a part of a line that is written: "Item" in a full export, and several others in an incremental one.
type Field struct {
	Name string
	Item item.Item // the field is left out if this is empty
}

// AppendJSON appends a line of DynamoDB JSON.
func AppendJSON(dst []byte, fields ...Field) []byte {
	opener := byte('{')
	for _, f := range fields {
		if len(f.Item) > 0 {
			dst, opener = f.Item.AppendJSON(append(append(append(dst, opener, '"'), f.Name...), `":`...)), ','
		}
	}
	return append(dst, "}\n"...)
}
