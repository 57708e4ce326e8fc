package workload

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"
)

// idleLimit closes a connection before a router would, since a request sent as
// the router hangs up can't be told from one that it dropped.
const idleLimit = 4 * time.Second

// A connection carries one attempt at a time, on that attempt's own goroutine. It never sends a request twice.
type connection struct {
	*net.TCPConn
	in     *bufio.Reader
	out    *bufio.Writer
	expiry *time.Timer // closes it while it is idle
}

func dial(address string, deadline time.Time) (*connection, error) {
	c, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	return &connection{TCPConn: c.(*net.TCPConn), in: bufio.NewReader(c), out: bufio.NewWriter(c)}, nil
}

// roundTrip returns the response with its whole body, which can also be read from it again.
func (c *connection) roundTrip(req *http.Request, deadline time.Time) (*http.Response, []byte, error) {
	if err := c.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	if err := req.Write(c.out); err != nil {
		return nil, nil, err
	}
	if err := c.out.Flush(); err != nil {
		return nil, nil, err
	}
	response, err := http.ReadResponse(c.in, req)
	if err != nil {
		return nil, nil, err
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, body, nil
}

// quiet reports whether the router has neither hung up nor sent anything since its last answer.
func (c *connection) quiet() (quiet bool) {
	if raw, err := c.SyscallConn(); err == nil && c.in.Buffered() == 0 {
		_ = raw.Control(func(fd uintptr) { // which fails only if the connection is closed
			_, err := syscall.Read(int(fd), make([]byte, 1))
			quiet = err == syscall.EAGAIN
		})
	}
	return quiet
}

// A pool holds the idle connections to one router. An http.Transport would do, but for the locks that all its users share.
type pool struct{ idle stack[*connection] }

func (p *pool) put(c *connection) {
	c.expiry = time.AfterFunc(idleLimit, func() { c.Close() })
	p.idle.push(c)
}

// take returns a connection that is still open, or nil.
func (p *pool) take() *connection {
	for {
		c, found := p.idle.pop()
		if !found || c.expiry.Stop() && c.quiet() {
			return c
		}
		c.Close()
	}
}

func (p *pool) close() {
	for c := p.take(); c != nil; c = p.take() {
		c.Close()
	}
}
