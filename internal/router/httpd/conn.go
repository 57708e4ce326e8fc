package httpd

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/wait"
)

// The phases of a connection. In all but serving, the router waits for the client.
const (
	idle int32 = iota
	reading
	serving
	writing
)

const (
	// lastWordsTimeout is how long an evicted client has to take what is being sent to it.
	lastWordsTimeout = 100 * time.Millisecond
	// lingerTimeout is how long the rest of a request that failed is read and dropped. Clients send the
	// whole body before they read, and would otherwise see a reset connection in place of the reason.
	lingerTimeout = 5 * time.Second
)

// A conn is one client's connection.
//
// It has one owner at a time: its goroutine while it is attended, and otherwise an event loop, or
// whoever is to finish its exchange. Only the atomics, and evict, are for others.
type conn struct {
	server    *Server
	slot      int32
	clientSum uint32 // a hash of its address, which is the same at every router
	client    netip.Addr
	socket    net.Conn
	polled    *polled       // the socket, if the event loops watch it
	stream    io.ReadWriter // the socket, or TLS over it
	// Those point here, which spares each request four misses of the cache.
	parts struct {
		turnTaker turnTaker
		polled    polled
	}

	x        *Exchange // nil while it is parked with nothing read
	attended bool      // by a goroutine, which may wait for the socket
	finished chan struct{}

	interrupt chan struct{} // ends a wait for a turn, once it has been evicted for its memory

	sender       uint64        // who last proved that they use it or, until then, who last said so
	era          uint32        // the server's, as it was accepted
	hasTurn      bool          // see turns.go
	turnsHad     uint8         // up to sparedTurns
	answeredOnce bool          // a response has been made for it
	heavy        bool          // the last one was Heavy
	idled        time.Duration // before this request
	delayed      time.Duration // for how long the router has put off reading this request

	phase       atomic.Int32
	since       atomic.Int64 // when the phase began
	trusted     atomic.Bool
	sparedUntil atomic.Int64 // when, as a stranger, it may first be evicted to make room
	evicted     atomic.Pointer[error]
	hurried     atomic.Bool // its writes have a deadline
	dismissed   atomic.Bool // no request was arriving when the server, which is stopping, chose to close it
}

func (c *conn) enter(phase int32) {
	c.since.Store(sinceStart())
	c.phase.Store(phase)
}

// waited returns the nanoseconds since the phase began, and at least one.
func (c *conn) waited(now int64) float64 { return float64(max(now-c.since.Load(), 1)) }

func (c *conn) takesAnAnswer() bool { return c.trusted.Load() && c.phase.Load() == writing }

// evict makes the connection's owner close it. A request that is being served is answered first.
func (c *conn) evict(why error) {
	c.evicted.Store(&why)
	_ = c.socket.SetReadDeadline(start) // it fails only if it is closed already
	// Even reading may wait to write: "100 Continue", or an answer of TLS's.
	if c.phase.Load() != serving && why != ErrStopping && !c.hurried.Swap(true) {
		_ = c.socket.SetWriteDeadline(time.Now().Add(lastWordsTimeout))
	}
	// The budget counts its memory as free already. Others wait for their turns: were their places
	// freed at once, strangers would be replaced faster than an honest one can send a large body.
	if why == ErrNoMemory {
		wait.Wake(c.interrupt)
	}
	if c.polled != nil && c.polled.signal() {
		go c.attend()
	}
}

func (c *conn) exchange() *Exchange {
	if c.x == nil {
		c.x = exchanges.Get().(*Exchange)
		c.x.conn = c
		c.x.in.Reset(c.stream)
	}
	return c.x
}

func (c *conn) dropExchange() {
	c.x.conn = nil
	c.x.in.Reset(nil)
	exchanges.Put(c.x)
	c.x = nil
}

// attend serves the connection for as long as that needs a goroutine.
func (c *conn) attend() {
	c.setAttended(true)
	for (c.phase.Load() == writing || c.serve()) && c.send() {
		if c.polled != nil && c.trusted.Load() {
			c.setAttended(false)
			c.rest()
			return
		}
	}
	c.leaveTurn()
	c.socket.Close()
	c.releaseBody()
	c.x.reset()
	c.dropExchange()
	c.server.roster.remove(c)
}

func (c *conn) setAttended(attended bool) {
	if c.attended = attended; c.polled != nil {
		c.polled.waits = attended
	}
}

// serve waits for a request and then for its response. It returns false if there is nothing to send.
func (c *conn) serve() bool {
	x := c.exchange()
	if x.Err = c.receive(); x.Err != nil {
		_, networks := errors.AsType[net.Error](x.Err)
		if why := c.evicted.Load(); why != nil {
			x.Err = *why
		} else if networks || x.Err == io.EOF {
			return false
		}
		if c.phase.Load() == idle && x.Err != ErrCrowded || c.dismissed.Load() {
			return false // clients expect an idle connection to be closed
		}
		c.releaseBody()
		x.Page = nil
	}
	if x.Page != nil && !c.takeTurn(0) { // its handler may ask for no signature, so trust earns it nothing
		x.Err, x.Page = *c.evicted.Load(), nil
	}
	x.Arrived = time.Now().Add(-c.delayed) // all of it may have been in the socket meanwhile
	if !c.handle() {
		c.leaveTurn()
		<-c.finished
	}
	c.beginResponse()
	return true
}

// handle shows the request to the handler. Unless that answers it, the caller no longer owns the exchange.
func (c *conn) handle() (answered bool) { return c.show() && !c.passOn() }

// show returns false if the handler has taken the exchange.
func (c *conn) show() bool {
	c.phase.Store(serving)
	return c.server.Handler(c.x)
}

// passOn returns true if the handler takes it now.
func (c *conn) passOn() bool {
	onward := c.x.Onward
	if onward != nil {
		c.x.Onward = nil
		onward()
	}
	return onward != nil
}

func (c *conn) beginResponse() {
	x := c.x
	x.last = x.last || x.Err != nil || c.evicted.Load() != nil || c.era != c.server.era.Load()
	x.format()
	c.releaseBody()
	c.answeredOnce, c.heavy, c.delayed = true, x.Heavy, 0
	if c.hurried.Load() { // that was for the request, and the response has time of its own
		_ = c.socket.SetWriteDeadline(time.Time{})
		c.hurried.Store(false)
	}
	c.enter(writing)
}

// send waits until the response has gone, and reports whether another request may follow.
func (c *conn) send() bool {
	x := c.x
	if c.write() != nil || c.polled != nil && c.polled.flush() != nil {
		return false
	}
	if x.last {
		c.linger()
		return false
	}
	x.reset()
	c.enter(idle)
	return true
}

func (c *conn) write() (err error) {
	for i, part := range c.x.unsent {
		if c.x.unsent[i] = nil; len(part) > 0 && err == nil {
			_, err = c.stream.Write(part)
		}
	}
	return err
}

func (c *conn) linger() {
	if err := c.x.Err; err != nil && err != ErrCrowded && err != ErrGreedyClient && err != ErrStopping {
		select {
		case <-c.interrupt: // that was for the request, like the deadline
		default:
		}
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, c.stream, 4*int64(c.server.Limits.Body))
	}
}

// The rest is what the event loops do. None of it waits.

// step reads what has arrived, and reports whether that is a whole, plain request, which the caller is to handle.
// Otherwise the caller no longer owns the connection.
func (c *conn) step() (whole bool) {
	x := c.exchange()
	c.polled.mayRead = true
	var err error
	for err == nil {
		_, err = x.in.Peek(x.in.Buffered() + 1)
	}
	text := c.buffered()
	f, head, body := x.Header.parse(text)
	switch {
	case f == plain && head+body <= len(text):
		x.Body, x.taken = text[head:head+body], head+body
		x.Arrived = time.Now()
		return true
	case f != unusual && head+body <= BufferBytes && err == evloop.ErrWouldWait:
		c.park()
	default:
		go c.attend()
	}
	return false
}

// buffered returns what has been read and not yet taken.
func (c *conn) buffered() []byte {
	in := c.x.in
	text, _ := in.Peek(in.Buffered())
	request := bytes.TrimLeft(text, "\r\n") // some clients end a body with these
	_, _ = in.Discard(len(text) - len(request))
	if len(request) > 0 && c.phase.Load() == idle {
		c.idled = time.Duration(sinceStart() - c.since.Load())
		c.enter(reading)
	}
	return request
}

// reply sends the response, or leaves that to a goroutine if it would take long.
func (c *conn) reply() {
	x := c.x
	if c.beginResponse(); x.last || len(x.unsent[1]) > 0 || c.write() != nil || !c.polled.flushed() {
		go c.attend()
		return
	}
	x.reset()
	c.enter(idle)
	c.rest()
}

// rest leaves the connection to the loops, between requests.
func (c *conn) rest() {
	switch _, err := c.x.in.Peek(1); err { // TLS may have read ahead
	case evloop.ErrWouldWait:
		c.park()
	case nil:
		go c.stepInTurn()
	default:
		go c.stepAside()
	}
}

func (c *conn) park() {
	if c.x.in.Buffered() == 0 {
		c.dropExchange()
	}
	if !c.polled.park() {
		go c.stepAside()
	}
}

// stepAside takes a step that no loop will, since none will be told of more to read.
func (c *conn) stepAside() {
	if c.step() {
		c.handleAndReply()
	}
}

func (c *conn) handleAndReply() {
	if c.handle() {
		c.reply()
	}
}
