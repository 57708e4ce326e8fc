package httpd

// How a connection that has a goroutine reads a request, of any size or form.

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// maxLines bounds a head that package net/http reads. It takes some hundred bytes for each field, however short.
const maxLines = 128

var (
	errLongHead  = errors.New("its headers are too long, or too many")
	errFieldName = errors.New("a header has an invalid name")
	errTrailers  = errors.New("it has trailers, which no signature covers")
)

// receive waits for a whole request.
func (c *conn) receive() error {
	x := c.x
	for {
		text := c.buffered()
		f, head, body := x.Header.parse(text)
		switch {
		case f == unusual:
			whole, err := screenHead(text)
			if err != nil {
				return err
			}
			if whole {
				return c.receiveUnusual()
			}
		case f == plain && head+body <= len(text):
			x.Body, x.taken = text[head:head+body], head+body
			return nil
		case f == plain && head+body > BufferBytes:
			x.taken = len(text) // the buffer must stay as it is, since the header points into it
			return c.receiveBody(io.MultiReader(bytes.NewReader(text[head:]), c.stream), body)
		}
		if _, err := x.in.Peek(len(text) + 1); err == bufio.ErrBufferFull {
			return errLongHead
		} else if err != nil {
			return err
		}
	}
}

// screenHead rejects a head that would take package net/http many times its size to read. Otherwise it reports whether all of it has come.
func screenHead(text []byte) (whole bool, err error) {
	lines := 0
	for line := range bytes.Lines(text) {
		lines++
		switch name, _, isField := bytes.Cut(line, []byte(":")); {
		case string(line) == "\r\n" || string(line) == "\n":
			return true, nil
		case lines > maxLines:
			return false, errLongHead
		case isField && bytes.EqualFold(name, []byte("trailer")): // one such field can announce thousands
			return false, errTrailers
		}
	}
	return false, nil
}

// receiveUnusual reads a request whose whole head is in the buffer.
func (c *conn) receiveUnusual() error {
	x := c.x
	request, err := http.ReadRequest(x.in)
	if err != nil {
		return err
	}
	x.last = request.Close || !request.ProtoAtLeast(1, 1)
	x.Header.fields = append(x.Header.fields[:0], newField([]byte("host"), []byte(request.Host)))
	for name, values := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) { // a proxy may have taken it for another
			return errFieldName
		}
		x.Header.fields = append(x.Header.fields, newField([]byte(strings.ToLower(name)), []byte(values[0])))
	}
	if len(request.TransferEncoding) > 0 { // which it has taken out of the header
		x.Header.fields = append(x.Header.fields, newField([]byte("transfer-encoding"), []byte(request.TransferEncoding[0])))
	}
	length := int(min(request.ContentLength, int64(c.server.Limits.Body)+1))
	if strings.EqualFold(request.Header.Get("Expect"), "100-continue") && length <= c.server.Limits.Body {
		if _, err := io.WriteString(c.stream, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			return err
		}
	}
	if err := c.receiveBody(request.Body, length); err != nil {
		return err
	}
	if len(request.Trailer) > 0 {
		return errTrailers
	}
	if request.Method != http.MethodPost || request.URL.RequestURI() != "/" {
		request.Body, request.RemoteAddr = io.NopCloser(bytes.NewReader(x.Body)), c.socket.RemoteAddr().String()
		if secure, ok := c.stream.(*tls.Conn); ok {
			request.TLS = new(secure.ConnectionState())
		}
		x.Page = request
	}
	return nil
}

// receiveBody reads so many bytes or, if the length is negative, all that there are. Its buffer
// grows only as they arrive, so that a client must send memory to use it, and can't reserve it with a header.
func (c *conn) receiveBody(from io.Reader, length int) error {
	const growth = 4
	x, limit, end := c.x, c.server.Limits.Body, length
	if length > limit {
		return ErrTooLarge
	} else if length < 0 {
		end = limit + 1
	}
	if c.server.Screen != nil && end > BufferBytes {
		if err := c.screen(); err != nil {
			return err
		}
	}
	for len(x.Body) < end {
		if len(x.Body) == cap(x.Body) {
			c.growBody(min(max(growth*len(x.Body), BufferBytes), end))
		}
		n, err := from.Read(x.Body[len(x.Body):min(cap(x.Body), end)])
		switch x.Body = x.Body[:len(x.Body)+n]; {
		case len(x.Body) > limit:
			return ErrTooLarge
		case err == io.EOF && (length < 0 || len(x.Body) == length):
			return nil
		case err != nil:
			return err
		}
	}
	return nil
}

func (c *conn) screen() error {
	c.leaveTurn()
	began := time.Now()
	claimed, err := c.server.Screen(&c.x.Header)
	c.delayed += time.Since(began)
	if !c.trusted.Load() {
		c.sender = claimed
	}
	return err
}

func (c *conn) growBody(bytes int) {
	x := c.x
	larger := borrow(bytes)
	x.Body = append(*larger, x.Body...)
	if x.large != nil {
		giveBack(x.large)
	}
	x.large = larger
	c.server.roster.bodies.hold(c, cap(x.Body))
}

func (c *conn) releaseBody() {
	if x := c.x; x.large != nil {
		giveBack(x.large)
		x.large, x.Body = nil, nil
		c.server.roster.bodies.hold(c, 0)
	}
}
