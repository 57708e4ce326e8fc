package expr

import (
	"strings"
	"unicode/utf8"

	"heatsink/internal/data/item"
)

// A token is a word, a number, a placeholder, an operator, or any other single character.
type token struct{ start, end int }

// A lexer looks one token back and one ahead, which is also how much a syntax error quotes.
// After a syntax error it has no more tokens, so the parser unwinds by itself.
type lexer struct {
	text                    string
	previous, current, next token
	syntaxErr               error
}

func newLexer(text string) lexer {
	l := lexer{text: text}
	l.current = l.scan(0)
	l.previous, l.next = l.current, l.scan(l.current.end)
	return l
}

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }
func inWord(c byte) bool   { return isLetter(c) || isDigit(c) || c == '_' }

func (l *lexer) scan(from int) token {
	rest := strings.TrimLeft(l.text[from:], " \t\r\n")
	_, n := utf8.DecodeRuneInString(rest)
	switch {
	case rest == "":
	case isDigit(rest[0]):
		for n < len(rest) && isDigit(rest[n]) {
			n++
		}
	case isLetter(rest[0]) || rest[0] == '#' || rest[0] == ':':
		for n < len(rest) && inWord(rest[n]) {
			n++
		}
	case strings.HasPrefix(rest, "<="), strings.HasPrefix(rest, ">="), strings.HasPrefix(rest, "<>"):
		n = 2
	}
	start := len(l.text) - len(rest)
	return token{start, start + n}
}

// peek returns the current token, which is empty at the end.
func (l *lexer) peek() string { return l.text[l.current.start:l.current.end] }

func (l *lexer) peekNext() string { return l.text[l.next.start:l.next.end] }

func (l *lexer) advance() string {
	word := l.peek()
	l.previous, l.current, l.next = l.current, l.next, l.scan(l.next.end)
	return word
}

// take reads the current token if it is this one, in any case.
func (l *lexer) take(word string) bool {
	if current := l.peek(); len(current) != len(word) || !strings.EqualFold(current, word) {
		return false
	}
	l.advance()
	return true
}

// takeOp reads the current token if it spells one of the operators, and returns that, or zero.
func (l *lexer) takeOp(ops ...Op) Op {
	for _, op := range ops {
		if l.take(op.String()) {
			return op
		}
	}
	return 0
}

func (l *lexer) need(word string) {
	if !l.take(word) {
		l.unexpected()
	}
}

func (l *lexer) unexpected() {
	if l.syntaxErr != nil {
		return
	}
	word := l.peek()
	if word == "" {
		word = "<EOF>"
	}
	near := strings.TrimSpace(l.text[l.previous.start:l.next.end])
	*l = lexer{syntaxErr: item.Invalidf(`Syntax error; token: "%s", near: "%s"`, word, near)}
}
