package itemfile

import (
	"bufio"
	"errors"
	"io"
)

// A csvReader cuts a file into records. Package csv can't, since it ends no line at a carriage return, changes the line ends
// between quotes, and takes a quote that is left open for one bad record, however many it has swallowed.
type csvReader struct {
	in        *bufio.Reader
	delimiter byte
	line      int64
	// The first line end says whether a carriage return alone ends a line. Otherwise one is a part of its field.
	lineEnded, endsInCR bool
}

func newCSVReader(r io.Reader, delimiter byte) *csvReader {
	return &csvReader{in: bufio.NewReader(AsText(r)), delimiter: delimiter, line: 1}
}

// A csvRecord has at least one field.
type csvRecord struct {
	fields     []string
	line       int64 // on which it begins
	manyLines  bool  // it holds a line feed or a carriage return
	strayCR    bool  // a carriage return outside quotes has been taken for text
	startsFile bool  // a byte order mark came before it, as where two files were joined
	wrong      error
}

var (
	errOpenQuote  = errors.New("a quote is never closed")
	errEndless    = errors.New("a record has no end: is a quote left open?")
	errStrayQuote = errors.New("a quote may only enclose a whole field, and must be doubled inside one")
)

// next passes over blank lines. It returns io.EOF after the last record.
func (r *csvReader) next() (csvRecord, error) {
	for {
		record := csvRecord{line: r.line}
		if mark, _ := r.in.Peek(len(byteOrderMark)); string(mark) == byteOrderMark {
			record.startsFile, r.lineEnded = true, false
			_, _ = r.in.Discard(len(mark)) // it is buffered
		}
		if err := r.read(&record); err != nil || record.fields != nil {
			return record, err
		}
	}
}

// read leaves the record without fields if its line is blank.
func (r *csvReader) read(record *csvRecord) error {
	var field []byte
	inQuotes, wasQuoted := false, false
	end := func() {
		if len(field) > 0 || wasQuoted || record.fields != nil {
			record.fields = append(record.fields, string(field))
		}
	}
	for range MaxLine {
		c, err := r.in.ReadByte()
		switch {
		case err == io.EOF && inQuotes:
			return errOpenQuote
		case err != nil:
			if end(); err == io.EOF && record.fields != nil {
				return nil
			}
			return err
		case inQuotes && c == '"' && !r.take('"'):
			inQuotes = false
			continue
		case inQuotes:
		case c == r.delimiter:
			record.fields, field, wasQuoted = append(record.fields, string(field)), field[:0], false
			continue
		case r.endsLine(c):
			end()
			return nil
		case c == '"' && len(field) == 0 && !wasQuoted:
			inQuotes, wasQuoted = true, true
			continue
		case c == '"' || wasQuoted:
			record.wrong = errStrayQuote
		}
		if field = append(field, c); c == '\n' || c == '\r' {
			record.manyLines, record.strayCR = true, record.strayCR || !inQuotes
			if (c == '\r') == r.endsInCR {
				r.line++
			}
		}
	}
	return errEndless
}

func (r *csvReader) take(c byte) bool {
	next, _ := r.in.Peek(1) // an error comes again
	if len(next) == 0 || next[0] != c {
		return false
	}
	_, _ = r.in.Discard(1)
	return true
}

// endsLine takes the rest of the line end that the byte begins, if it begins one. Programs on Windows write CR CR LF by mistake.
func (r *csvReader) endsLine(c byte) bool {
	if c != '\n' && c != '\r' {
		return false
	}
	alone := c == '\r'
	if alone {
		next, _ := r.in.Peek(2)
		if string(next) == "\r\n" {
			r.take('\r')
		}
		if alone = !r.take('\n'); alone && len(next) > 0 && r.lineEnded && !r.endsInCR {
			return false
		}
	}
	if !r.lineEnded {
		r.lineEnded, r.endsInCR = true, alone
	}
	r.line++
	return true
}
