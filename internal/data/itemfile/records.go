package itemfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"heatsink/internal/data/item"
)

const byteOrderMark = "\ufeff"

// EachRecord hands over the values in a file of DynamoDB JSON or Ion, with the numbers of their lines. Several may share a line,
// and none goes past a line feed. Whatever isn't a value lasts until the next line feed, and is handed over too.
func EachRecord(r io.Reader, take func(line int64, text []byte) error) error {
	records, s := bufio.NewScanner(AsText(r)), splitter{line: 1}
	records.Buffer(make([]byte, 64<<10), MaxLine)
	records.Split(s.split)
	for records.Scan() && records.Err() == nil { // a file that is cut short ends in half a record
		if err := take(s.line, records.Bytes()); err != nil {
			return err
		}
	}
	if err := records.Err(); err != nil {
		return fmt.Errorf("line %d: %w", s.line, err)
	}
	return nil
}

// A splitter finds where records end. It keeps its place in one that has yet to be read whole.
type splitter struct {
	line    int64
	afterCR bool
	record  scan
}

type scan struct {
	at, depth int
	quote     byte // that is open
	closedAt  int  // just after the brace that closed the value, while only blanks have followed
	spoiled   bool // something else has, so only a line feed ends it
}

func (s *splitter) split(data []byte, atEOF bool) (advance int, record []byte, _ error) {
	if s.record.at == 0 {
		advance = s.skipBlanks(data)
	}
	rest := data[advance:]
	if !atEOF && bytes.HasPrefix([]byte(byteOrderMark), rest) {
		return advance, nil, nil
	}
	end := s.record.end(rest)
	if end < 0 && atEOF {
		end = len(rest)
	}
	if end <= 0 {
		return advance, nil, nil
	}
	s.record, s.afterCR = scan{}, false
	return advance + end, rest[:end], nil
}

// skipBlanks also passes over the byte order marks that files bring along when they are joined.
func (s *splitter) skipBlanks(data []byte) (n int) {
	for ; n < len(data); n++ {
		c := data[n]
		switch {
		case c == '\r' || c == '\n' && !s.afterCR:
			s.line++
		case bytes.HasPrefix(data[n:], []byte(byteOrderMark)):
			n += len(byteOrderMark) - 1
		case c != '\n' && c != ' ' && c != '\t' && c != '\f' && c != '\v':
			return n
		}
		s.afterCR = c == '\r'
	}
	return n
}

// end returns the record's length, or -1 if that isn't known yet.
func (s *scan) end(text []byte) int {
	for escaped := false; s.at < len(text); s.at++ {
		switch c := text[s.at]; {
		case s.closedAt > 0 && (c == '\n' || c == '{' || c == ionMarker[0] || c == byteOrderMark[0]):
			return s.closedAt
		case c == '\n':
			return s.at
		case s.spoiled || c == ' ' || c == '\t' || c == '\r':
			escaped = false
		case s.closedAt > 0:
			s.closedAt, s.spoiled = 0, true
		case escaped:
			escaped = false
		case s.quote != 0:
			if c == s.quote {
				s.quote = 0
			} else if escaped = c == '\\'; escaped && s.at+1 == len(text) {
				return -1 // it is looked at again, with what it escapes
			}
		case c == '"' || c == '\'':
			s.quote = c
		case c == '[':
			s.spoiled = s.depth == 0
		case c == '{':
			s.depth++
		case c == '}':
			if s.depth--; s.depth == 0 {
				s.closedAt = s.at + 1
			}
		}
	}
	return -1
}

// malformed is the error of text that is no record at all, unlike one whose item is invalid.
type malformed struct{ error }

func (m malformed) Unwrap() error { return m.error }

var startOfItem = regexp.MustCompile(`\bItem["']?\s*:`)

// EachItem hands over the items that parse finds in the records. One that is wrong comes as an error, and those after it are still read.
// It fails at malformed text that may stand for several items, since it couldn't then say how many were left out.
func EachItem(r io.Reader, parse func([]byte) (item.Item, error), take func(line int64, it item.Item, wrong error) error) error {
	return EachRecord(r, func(line int64, text []byte) error {
		it, wrong := parse(text)
		if _, is := errors.AsType[malformed](wrong); wrong == errSeveralItems || is && len(startOfItem.FindAllIndex(text, 2)) > 1 {
			return fmt.Errorf("line %d has several items that can't be told apart: %w", line, wrong)
		} else if wrong == errOnlyAMarker {
			return nil
		}
		return take(line, it, wrong)
	})
}
