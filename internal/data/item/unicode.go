package item

import (
	"bytes"
	"encoding/hex"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// ErrNotUnicode is the error of JSON with a string that stands for no sequence of characters.
const ErrNotUnicode Invalid = "A string in the request is not valid Unicode: it has bytes that are not UTF-8, or half of a surrogate pair"

// CheckUnicode fails if any string in the JSON isn't valid Unicode. Decoders put U+FFFD in place of
// what they can't read, so two different keys, names or members of a set would silently become one.
func CheckUnicode(json []byte) error {
	if !utf8.Valid(json) {
		return ErrNotUnicode
	}
	for {
		at := bytes.IndexByte(json, '\\')
		if at < 0 {
			return nil
		}
		var unit rune
		if unit, json = cutEscape(json[at:]); !utf16.IsSurrogate(unit) {
			continue
		}
		var second rune
		if second, json = cutEscape(json); utf16.DecodeRune(unit, second) == unicode.ReplacementChar {
			return ErrNotUnicode
		}
	}
}

// cutEscape takes an escape off the front of the text, if there is one. The unit is that of \uXXXX, and otherwise zero.
func cutEscape(text []byte) (unit rune, rest []byte) {
	const short, long = len(`\n`), len(`\u0000`)
	if len(text) == 0 || text[0] != '\\' {
		return 0, text
	}
	if len(text) >= long && text[1] == 'u' {
		var digits [2]byte
		if _, err := hex.Decode(digits[:], text[short:long]); err == nil {
			return rune(digits[0])<<8 | rune(digits[1]), text[long:]
		}
	}
	return 0, text[min(short, len(text)):]
}
