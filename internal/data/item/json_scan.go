package item

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"unicode/utf8"
)

// A scanner reads JSON's punctuation and strings. After its first error it reads
// nothing more, so callers check once, at the end.
type scanner struct {
	in  []byte
	err error
}

func (s *scanner) fail(err error) {
	if s.err == nil && err != nil {
		s.in, s.err = nil, err
	}
}

func (s *scanner) expected(what string) {
	const shown = 20
	s.fail(Malformed(fmt.Sprintf("Expected %s at %q", what, s.in[:min(len(s.in), shown)])))
}

func (s *scanner) skipSpace() {
	for len(s.in) > 0 && s.in[0] <= ' ' && (s.in[0] == ' ' || s.in[0] == '\n' || s.in[0] == '\t' || s.in[0] == '\r') {
		s.in = s.in[1:]
	}
}

// take reads the byte if it comes next.
func (s *scanner) take(c byte) bool {
	if s.skipSpace(); len(s.in) == 0 || s.in[0] != c {
		return false
	}
	s.in = s.in[1:]
	return true
}

// takeWord reads the word if it comes next.
func (s *scanner) takeWord(word string) bool {
	if s.skipSpace(); len(s.in) < len(word) || string(s.in[:len(word)]) != word {
		return false
	}
	s.in = s.in[len(word):]
	return true
}

func (s *scanner) need(c byte) {
	if !s.take(c) {
		s.expected(string(c))
	}
}

// open begins an object or array, and reports whether it has a first element.
func (s *scanner) open(opener, closer byte) bool {
	s.need(opener)
	return !s.take(closer) && s.err == nil
}

// more follows an element, and reports whether another comes next.
func (s *scanner) more(closer byte) bool {
	if s.take(',') {
		return true
	}
	s.need(closer)
	return false
}

func (s *scanner) end() {
	if s.skipSpace(); len(s.in) > 0 {
		s.expected("nothing more")
	}
}

func (s *scanner) boolean() bool {
	if s.takeWord("true") {
		return true
	}
	if !s.takeWord("false") {
		s.expected("true or false")
	}
	return false
}

// text reads a string, which is part of the input unless it has escapes.
func (s *scanner) text() []byte {
	s.skipSpace()
	quoted := s.in
	s.need('"')
	escaped := false
	for n := plainPrefix(s.in); n < len(s.in); n += plainPrefix(s.in[n:]) {
		if s.in[n] == '"' {
			text := s.in[:n]
			if s.in = s.in[n+1:]; escaped || !utf8.Valid(text) {
				return s.unquote(quoted[:n+2])
			}
			return text
		}
		escaped, n = true, min(n+2, len(s.in))
	}
	s.expected("the end of a string")
	return nil
}

// unquote leaves the rare and subtle cases, such as surrogate pairs, to the standard library.
func (s *scanner) unquote(quoted []byte) []byte {
	var text string
	if err := json.Unmarshal(quoted, &text); err != nil {
		s.fail(Malformed(err.Error()))
	}
	return []byte(text)
}

// plainPrefix counts the leading bytes that stand for themselves in a JSON string.
// Most of an item is such bytes, so it tests eight at a time.
func plainPrefix(text []byte) int {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	n := 0
	for ; n+8 <= len(text); n += 8 {
		w := binary.LittleEndian.Uint64(text[n:])
		// Subtracting sets the top bit of a byte that was smaller than what is subtracted.
		if ((w-ones*' ')|(w^ones*'"'-ones)|(w^ones*'\\'-ones))&^w&tops != 0 {
			break
		}
	}
	for n < len(text) && text[n] >= ' ' && text[n] != '"' && text[n] != '\\' {
		n++
	}
	return n
}
