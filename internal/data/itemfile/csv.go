package itemfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"heatsink/internal/data/item"
)

// CSV says how to read such a file. As in DynamoDB, every attribute is a string unless it is a key, and an empty one is left out.
type CSV struct {
	Delimiter byte
	Header    []string             // without one, it is the file's first record
	Keys      []string             // the table's, which the header must name
	KeyTypes  map[string]item.Type // of the table and of its indexes
}

// Each hands over the records. One that is wrong comes as an error, and those after it are still read.
// It fails at a broken record of several lines, since that may have swallowed sound ones.
func (c CSV) Each(r io.Reader, take func(line int64, it item.Item, wrong error) error) error {
	records, header := newCSVReader(r, c.Delimiter), c.Header
	for {
		record, err := records.next()
		if err == io.EOF {
			return nil
		}
		if record.wrong == nil && header != nil && len(record.fields) != len(header) {
			record.wrong = fmt.Errorf("it has %d fields, and the header has %d", len(record.fields), len(header))
		}
		var it item.Item
		switch {
		case err == errOpenQuote && header == nil:
			err = fmt.Errorf("%w in the header: check InputCompressionType", err)
		case err != nil:
		case c.Header == nil && (header == nil || record.startsFile):
			if err = c.checkOwnHeader(record, header); err == nil {
				header = record.fields
				continue
			}
		case record.wrong != nil && record.manyLines:
			err = fmt.Errorf("a broken record spans several lines, so a quote may be left open, or line ends may differ: %w", record.wrong)
		case record.strayCR && len(header) == 1: // with more columns, the count of fields shows a line end
			err = errors.New("a carriage return may end a line, though the first line ends otherwise: make the line ends the same, or quote the field")
		case c.Header == nil && len(header) > 1 && slices.Equal(record.fields, header):
			record.wrong = errors.New("it repeats the header")
		case record.wrong == nil:
			it, record.wrong = c.itemOf(header, record.fields)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", record.line, err)
		} else if err := take(record.line, it, record.wrong); err != nil {
			return err
		}
	}
}

// checkOwnHeader takes the header of the file that this one was joined to, if there is one.
func (c CSV) checkOwnHeader(record csvRecord, earlier []string) error {
	text := strings.Join(record.fields, string(c.Delimiter))
	switch {
	case !utf8.ValidString(text) || strings.ContainsRune(text, 0):
		return errors.New("the header is not text in UTF-8: check InputCompressionType, or save the file as UTF-8")
	case earlier != nil && !slices.Equal(record.fields, earlier):
		return fmt.Errorf("another file begins here, with the other header %.200q", text)
	case record.wrong != nil:
		return fmt.Errorf("the header is broken: %w", record.wrong)
	}
	for _, key := range c.Keys {
		if !slices.Contains(record.fields, key) {
			return fmt.Errorf("the header %.200q doesn't name the table's key %q: check the Delimiter, or give a HeaderList", text, key)
		}
	}
	return CheckHeader(record.fields)
}

// CheckHeader fails unless each column has a name of its own.
func CheckHeader(names []string) error {
	if slices.Contains(names, "") || len(slices.Compact(slices.Sorted(slices.Values(names)))) < len(names) {
		return item.Invalid("each column of the header must have a name, and no two the same")
	}
	return nil
}

func (c CSV) itemOf(header, record []string) (item.Item, error) {
	attributes := map[string]map[string]string{}
	for i, text := range record {
		kind, isKey := c.KeyTypes[header[i]]
		if !isKey {
			kind = item.S
		}
		if !utf8.ValidString(text) {
			return nil, ErrNotUnicode
		} else if text != "" {
			attributes[header[i]] = map[string]string{kind.String(): text}
		}
	}
	text, _ := json.Marshal(attributes) // it holds only strings
	it, err := item.ParseItem(text)
	if err != nil {
		return nil, fmt.Errorf("a key doesn't have its type: %w", err)
	}
	return it, nil
}
