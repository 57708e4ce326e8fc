// Package listen bounds what connections to a port can take of a process: its files, memory and time.
//
// Every port uses it but the router's client port, where package httpd keeps the same rules by itself.
// A connection is unauthenticated until its server calls [Trust]. Until then it may send only a few
// bytes, and stay only a short while. At a limit the oldest such connection is closed and the
// new one let in, since a limit that turned newcomers away would belong to whoever reached it first.
package listen

import (
	"container/list"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"heatsink/internal/sys/fdtable"
)

// Limits bound one port.
type Limits struct {
	Connections     int // of both kinds
	Unauthenticated int
	// What each may take until it is trusted. Whatever parses its bytes can then hold only some multiple of them.
	Bytes int
	Time  time.Duration
	// Handshakes says that a caller which has stopped sending can never be trusted, and so isn't worth an answer. A process
	// that was paused for long wakes to thousands of those, and their handshakes would keep the live ones waiting for seconds.
	Handshakes bool
}

// ForMembers returns the limits of a port at which members show their certificates.
func ForMembers() Limits {
	files := fdtable.Limit()
	return Limits{
		Connections:     files / 2,
		Unauthenticated: min(2048, files/8), // room for every member of a large cluster to shake hands at once
		Bytes:           16 << 10,           // a handshake takes about 3 KiB
		Time:            10 * time.Second,
		Handshakes:      true,
	}
}

const (
	// acceptPause follows a failure to accept, which is most likely for want of files.
	acceptPause = 20 * time.Millisecond
	// grace is how long a connection is safe from newer ones, which meanwhile wait their turn in the kernel.
	// Without it, a flood could close each honest connection before it had had time for a handshake.
	grace = 100 * time.Millisecond
)

var errTooManyBytes = errors.New("the connection has sent too much without authenticating")

// TCP listens at an address. Accept fails only once the listener has been closed.
func TCP(address string, limits Limits) (net.Listener, error) {
	inner, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &listener{Listener: inner, limits: limits, warnings: rate.Sometimes{Interval: time.Minute}}, nil
}

type listener struct {
	net.Listener
	limits   Limits
	warnings rate.Sometimes

	mu              sync.Mutex
	open            int
	unauthenticated list.List // of *conn, the oldest first
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		for l.fullOfNewcomers() {
			time.Sleep(time.Millisecond)
		}
		socket, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil {
			l.warn("can't accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		if l.limits.Handshakes && hungUp(socket.(*net.TCPConn)) {
			socket.Close()
			continue
		}
		c := &conn{TCPConn: socket.(*net.TCPConn), listener: l, accepted: time.Now(), bytesLeft: l.limits.Bytes}
		evicted := l.add(c)
		if evicted != nil {
			l.warn("a port has too many connections; closing the oldest that haven't authenticated", "from", evicted.RemoteAddr())
			evicted.Close()
		}
		if evicted != c {
			return c, nil
		}
	}
}

func (l *listener) warn(message string, args ...any) {
	l.warnings.Do(func() { slog.Warn(message, append(args, "port", l.Addr())...) })
}

// fullOfNewcomers reports whether another connection would evict one that is still within its grace.
func (l *listener) fullOfNewcomers() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	full := l.open >= l.limits.Connections || l.unauthenticated.Len() >= l.limits.Unauthenticated
	oldest := l.unauthenticated.Front()
	return full && oldest != nil && time.Since(oldest.Value.(*conn).accepted) < grace
}

// add returns the connection that must be closed to keep within the limits, if any. That is c itself only if all others are trusted.
func (l *listener) add(c *conn) (evicted *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open++
	c.place = l.unauthenticated.PushBack(c)
	c.timeout = time.AfterFunc(l.limits.Time, func() { c.Close() })
	if l.open > l.limits.Connections || l.unauthenticated.Len() > l.limits.Unauthenticated {
		return l.unauthenticated.Front().Value.(*conn)
	}
	return nil
}

type conn struct {
	*net.TCPConn
	listener  *listener
	accepted  time.Time
	trusted   atomic.Bool
	bytesLeft int // belongs to the reader

	// Under the listener's lock:
	place   *list.Element
	timeout *time.Timer
	closed  bool
}

// Trust says that a connection has shown who it is, and lifts its limits.
// It looks through TLS, and through any other wrapper that has a NetConn method.
func Trust(socket net.Conn) {
	switch c := socket.(type) {
	case *conn:
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		c.trusted.Store(true)
		c.unlistLocked()
	case interface{ NetConn() net.Conn }:
		Trust(c.NetConn())
	}
}

// NetConn returns the bare connection. Closing that leaves this one counted.
func (c *conn) NetConn() net.Conn { return c.TCPConn }

func (c *conn) unlistLocked() {
	c.timeout.Stop()
	c.listener.unauthenticated.Remove(c.place) // a second time does nothing
}

func (c *conn) Read(p []byte) (int, error) {
	if c.trusted.Load() {
		return c.TCPConn.Read(p)
	}
	if c.bytesLeft == 0 {
		return 0, errTooManyBytes
	}
	n, err := c.TCPConn.Read(p[:min(len(p), c.bytesLeft)])
	c.bytesLeft -= n
	return n, err
}

func (c *conn) Close() error {
	c.listener.mu.Lock()
	if !c.closed {
		c.closed = true
		c.listener.open--
		c.unlistLocked()
	}
	c.listener.mu.Unlock()
	return c.TCPConn.Close()
}
