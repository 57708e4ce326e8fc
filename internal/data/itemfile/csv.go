package itemfile

import (
	"bytes"
	"encoding/csv"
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
	Delimiter rune
	Header    []string             // without one, it is the file's first record
	KeyTypes  map[string]item.Type // of the table and of its indexes
}

// Each hands over the records. One that is wrong comes as an error, and those after it are still read.
func (c CSV) Each(r io.Reader, take func(line int64, it item.Item, wrong error) error) error {
	limited := &io.LimitedReader{R: AsText(r)}
	var unread bytes.Buffer
	records, header := csv.NewReader(io.TeeReader(limited, &unread)), c.Header
	records.Comma, records.FieldsPerRecord = c.Delimiter, len(header)
	for {
		limited.N = MaxLine
		start := records.InputOffset()
		record, err := records.Read()
		restoreLineEnds(record, unread.Next(int(records.InputOffset()-start)))
		wrong, isWrong := errors.AsType[*csv.ParseError](err)
		switch {
		case limited.N <= 0:
			return errors.New("a record has no end: is a quote left open?")
		case err == io.EOF:
			return nil
		case isWrong && header != nil:
			err = take(int64(wrong.StartLine), nil, wrong.Err)
		case err != nil:
		case header == nil:
			header, err = record, CheckHeader(record)
		default:
			line, _ := records.FieldPos(0)
			it, wrong := c.itemOf(header, record)
			err = take(int64(line), it, wrong)
		}
		if err != nil {
			return err
		}
	}
}

// restoreLineEnds takes a record and the text that it was read from, since package csv turns CRLF into LF even between quotes.
func restoreLineEnds(record []string, text []byte) {
	if text = bytes.TrimLeft(text, "\r\n"); !bytes.ContainsRune(text, '"') { // blank lines come before it
		return
	}
	for i, field := range record {
		lines := strings.Split(field, "\n")
		for j := range lines[1:] {
			var line []byte
			if line, text, _ = bytes.Cut(text, []byte("\n")); bytes.HasSuffix(line, []byte("\r")) {
				lines[j] += "\r"
			}
		}
		record[i] = strings.Join(lines, "\n")
	}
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
		if !utf8.ValidString(text) || !utf8.ValidString(header[i]) {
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
