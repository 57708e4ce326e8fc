package workload

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// idleLimit closes a connection before a router would, since a request sent as
	// the router hangs up can't be told from one that it dropped.
	idleLimit = 4 * time.Second
	// From manyConnections on, a new one takes the place of an idle one. In an outage the clients go from router
	// to router, and would leave one behind at each, until the process ran out of files.
	manyConnections = 15_000
)

// A connection carries one attempt at a time, on that attempt's own goroutine. It never sends a request twice.
type connection struct {
	*net.TCPConn
	in     *bufio.Reader
	out    *bufio.Writer
	expiry *time.Timer // closes it while it is idle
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

// A pool holds the idle connections. An http.Transport would do, but for the locks that all its users share.
type pool struct {
	idle map[string]*stack[*connection] // by router
	open atomic.Int64                   // those in use too
}

func newPool(routers []string) *pool {
	p := &pool{idle: map[string]*stack[*connection]{}}
	for _, router := range routers {
		p.idle[router] = new(stack[*connection])
	}
	return p
}

// take returns a connection that is still open, or nil.
func (p *pool) take(router string) *connection {
	for {
		c, found := p.idle[router].pop()
		if !found || c.expiry.Stop() && c.quiet() {
			return c
		}
		p.drop(c)
	}
}

func (p *pool) dial(router string, deadline time.Time) (*connection, error) {
	if p.open.Add(1) > manyConnections {
		p.dropIdle()
	}
	c, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", router)
	if err != nil {
		p.open.Add(-1)
		return nil, err
	}
	return &connection{TCPConn: c.(*net.TCPConn), in: bufio.NewReader(c), out: bufio.NewWriter(c)}, nil
}

func (p *pool) put(router string, c *connection) {
	c.expiry = time.AfterFunc(idleLimit, func() { p.drop(c) })
	p.idle[router].push(c)
}

// drop may be called twice for a connection.
func (p *pool) drop(c *connection) {
	if c.Close() == nil {
		p.open.Add(-1)
	}
}

// dropIdle closes one idle connection, and reports whether there was any.
func (p *pool) dropIdle() bool {
	for router := range p.idle {
		if c := p.take(router); c != nil {
			p.drop(c)
			return true
		}
	}
	return false
}
