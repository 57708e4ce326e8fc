package httpd

import (
	"bytes"

	"heatsink/internal/rpc/sigv4"
)

// maxFields is twice the headers that any SDK sends.
const maxFields = 48

// A Header is a request's header fields. Each value is held in the form in which it is signed,
// and in no other, so what a signature vouches for is exactly what the handler reads.
type Header struct{ fields []field }

type field struct{ name, value []byte } // the name is in lower case

func newField(name, value []byte) field { return field{name, sigv4.Normalize(value)} }

// Get returns the first value of a field, named in lower case.
func (h *Header) Get(name string) []byte { return h.PeekBytes([]byte(name)) }

// PeekBytes is Get, for a name that is itself part of a request.
func (h *Header) PeekBytes(name []byte) []byte {
	for i := range h.fields {
		if f := &h.fields[i]; bytes.Equal(f.name, name) {
			return f.value
		}
	}
	return nil
}

// A form is what the start of a request turns out to be.
type form int

const (
	unfinished form = iota // it may yet be plain
	plain
	unusual // which isn't to say valid
)

// parse reads the head of a plain request: a POST to "/" that has one Content-Length and asks nothing else
// of the server. It takes only what has one possible reading, and leaves all doubt to package net/http.
//
// The fields point into the text, in which their names are put in lower case.
func (h *Header) parse(text []byte) (f form, headBytes, bodyBytes int) {
	const requestLine = "POST / HTTP/1.1\r\n"
	if n := min(len(text), len(requestLine)); string(text[:n]) != requestLine[:n] {
		return unusual, 0, 0
	} else if n < len(requestLine) {
		return unfinished, 0, 0
	}
	h.fields, bodyBytes = h.fields[:0], -1
	for rest := text[len(requestLine):]; ; {
		end := bytes.IndexByte(rest, '\n')
		if end < 0 {
			return unfinished, 0, 0
		}
		line, proper := bytes.CutSuffix(rest[:end], []byte("\r"))
		if rest = rest[end+1:]; proper && len(line) == 0 && bodyBytes >= 0 {
			return plain, len(text) - len(rest), bodyBytes
		}
		f, ok := parseField(line)
		if !ok {
			return unusual, 0, 0
		}
		switch string(f.name) {
		case "content-length":
			repeated := bodyBytes >= 0
			bodyBytes = parseLength(f.value)
			ok = !repeated && bodyBytes >= 0
		case "connection":
			ok = bytes.EqualFold(f.value, []byte("keep-alive"))
		case "transfer-encoding", "expect":
			ok = false
		}
		if !ok || !proper || len(h.fields) == maxFields {
			return unusual, 0, 0
		}
		h.fields = append(h.fields, f)
	}
}

func parseField(line []byte) (f field, ok bool) {
	for i, c := range line {
		switch {
		case 'a' <= c && c <= 'z' || c == '-' || '0' <= c && c <= '9':
		case 'A' <= c && c <= 'Z':
			line[i] += 'a' - 'A'
		case c == ':' && i > 0:
			return newField(line[:i], line[i+1:]), bytes.IndexByte(line[i:], '\r') < 0 // a proxy may have ended the line there
		default:
			return f, false
		}
	}
	return f, false
}

// parseLength returns -1 unless the text is a few digits.
func parseLength(digits []byte) (n int) {
	const mostDigits = 9 // which any int can hold
	if len(digits) == 0 || len(digits) > mostDigits {
		return -1
	}
	for _, c := range digits {
		if c < '0' || c > '9' {
			return -1
		}
		n = n*10 + int(c-'0')
	}
	return n
}
