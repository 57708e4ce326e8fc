package httpd

import (
	"bufio"
	"math"
	"math/bits"
	"net/http"
	"strconv"
	"sync"
	"time"
	"weak"
)

// BufferBytes is what a connection may hold of its own, each way. It is also the limit on a request's head.
const BufferBytes = 16 << 10

// An Exchange is one request and its response. It is reused once the response
// has been sent, so nothing that outlives that may point into it.
type Exchange struct {
	// Err is why the request couldn't be read. The response should say so, and is the connection's last.
	Err error
	// Page is the request, without its body, if it isn't a POST to "/".
	Page    *http.Request
	Header  Header
	Body    []byte
	Arrived time.Time // the whole of it, or when it could have if the router had not put off reading

	Status int
	Out    []byte // the response's body; empty at first, but with room
	// Heavy says that the request was part of a flood or a crowd. Its connection's next one is read after those of others.
	Heavy bool
	// Onward is the rest of a handler's work, which takes the exchange as a handler that returns false does.
	// A loop calls it once it has handled the round's other requests, so it is the place to use what all requests share.
	Onward func()
	// Sent, unless it is nil, is called once Out has been let go of, whether or not the client took it all.
	Sent func()

	conn     *conn
	in       *bufio.Reader
	taken    int     // the bytes of in that the request is still using
	large    *[]byte // holds the body, if in can't
	last     bool    // on its connection
	fields   []byte  // of the response
	unsent   [2][]byte
	outgoing *[]byte // the response's head, and a small body
}

var exchanges = sync.Pool{New: func() any { return newExchange() }}

// newExchange keeps the parts of a small one side by side. By the time that its reply comes
// they have left the processor's caches, and each page of memory that they lie on costs as much as parsing the headers did.
func newExchange() *Exchange {
	block := new(struct {
		x      Exchange
		in     bufio.Reader
		fields [256]byte
		out    [768]byte
		header [16]field
	})
	block.in = *bufio.NewReaderSize(nil, BufferBytes)
	block.x = Exchange{in: &block.in, fields: block.fields[:0], Out: block.out[:0], Header: Header{block.header[:0]}}
	return &block.x
}

// outgoing holds the buffers in which responses are put together. One is held only during a write, so it stays in the cache.
var outgoing = sync.Pool{New: func() any { return new([]byte) }}

// Trust says that the request proved who sent it. From now on its connection
// is served by the event loops, and is among the last to be evicted.
func (x *Exchange) Trust(sender uint64) {
	if x.conn == nil {
		return
	}
	x.conn.sender = sender
	if !x.conn.trusted.Load() {
		x.conn.trusted.Store(true)
		x.conn.server.roster.strangers.Add(-1)
	}
}

// Sender returns what Trust was last given on the request's connection. Until it is trusted, that is what Screen last returned.
func (x *Exchange) Sender() (sender uint64, trusted bool) {
	return x.conn.sender, x.conn.trusted.Load()
}

// BodyMemory returns what the request's body holds of Limits.Bodies, until it has been answered.
func (x *Exchange) BodyMemory() int {
	if x.large == nil {
		return 0
	}
	return cap(x.Body)
}

// Discard drops what has been made of the response, so that another can take its place.
func (x *Exchange) Discard() {
	x.releaseOut()
	x.Status, x.Out, x.fields = 0, x.Out[:0], x.fields[:0]
}

// AddField adds a header field to the response.
func AddField[Text string | []byte](x *Exchange, name string, value Text) {
	x.fields = append(append(append(append(x.fields, name...), ": "...), value...), "\r\n"...)
}

// From returns the client's address.
func (x *Exchange) From() string { return x.conn.socket.RemoteAddr().String() }

// Connection returns a hash of the client's address, and for how long its connection had been idle. A new one has been for ever.
func (x *Exchange) Connection() (client uint32, idle time.Duration) {
	if c := x.conn; c == nil {
		return 0, math.MaxInt64
	} else if !c.answeredOnce {
		return c.clientSum, math.MaxInt64
	}
	return x.conn.clientSum, x.conn.idled
}

// Finish sends the response. It doesn't wait for the client.
func (x *Exchange) Finish() {
	if c := x.conn; c.attended {
		c.finished <- struct{}{}
	} else {
		c.reply()
	}
}

// FinishInTurn is Finish for a caller that is as a rule on a loop, and has more exchanges to finish. Their responses are written after the last.
func (x *Exchange) FinishInTurn() {
	if c := x.conn; c.attended || x.Heavy {
		x.Finish()
	} else {
		c.server.responses.Add(c)
		c.server.Loops.Notify()
	}
}

// FinishAfter lets go of the request's body, and calls Finish after so long.
func (x *Exchange) FinishAfter(pause time.Duration) {
	x.conn.releaseBody()
	time.AfterFunc(pause, x.Finish)
}

// ServePage fills in the response with a handler's answer to Page.
func (x *Exchange) ServePage(handler http.Handler) {
	w := &pageWriter{x: x, header: http.Header{}}
	handler.ServeHTTP(w, x.Page)
	w.WriteHeader(http.StatusOK)
}

type pageWriter struct {
	x      *Exchange
	header http.Header
}

func (w *pageWriter) Header() http.Header { return w.header }

func (w *pageWriter) WriteHeader(status int) {
	if w.x.Status == 0 {
		w.x.Status = status
		_ = w.header.WriteSubset((*appender)(&w.x.fields), map[string]bool{"Content-Length": true, "Connection": true}) // an appender can't fail
	}
}

func (w *pageWriter) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return (*appender)(&w.x.Out).Write(p)
}

type appender []byte

func (a *appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}

// format puts the response in unsent. A small one takes one write.
func (x *Exchange) format() {
	x.outgoing = outgoing.Get().(*[]byte)
	head := strconv.AppendInt(append((*x.outgoing)[:0], "HTTP/1.1 "...), int64(x.Status), 10)
	head = append(append(append(head, ' '), http.StatusText(x.Status)...), "\r\nContent-Length: "...)
	head = append(append(strconv.AppendInt(head, int64(len(x.Out)), 10), "\r\n"...), x.fields...)
	if x.last {
		head = append(head, "Connection: close\r\n"...)
	}
	head, body := append(head, "\r\n"...), x.Out
	if x.Page != nil && x.Page.Method == http.MethodHead {
		body = nil
	}
	if len(body) <= BufferBytes {
		head, body = append(head, body...), nil
		x.releaseOut() // an error may have taken the place of something large
	}
	*x.outgoing, x.unsent = head, [2][]byte{head, body}
}

// Reserve makes room in Out for so many more bytes. Unlike what append finds, it is no garbage afterwards.
func (x *Exchange) Reserve(bytes int) {
	if bytes += len(x.Out); bytes > max(cap(x.Out), BufferBytes) {
		larger := append(*borrow(bytes), x.Out...)
		x.releaseOut()
		x.Out = larger
	}
}

func (x *Exchange) releaseOut() {
	if cap(x.Out) > BufferBytes {
		giveBack(new(x.Out))
		x.Out = nil
	}
}

// reset readies the exchange for its connection's next request.
func (x *Exchange) reset() {
	_, _ = x.in.Discard(x.taken) // they are buffered
	if x.releaseOut(); x.Sent != nil {
		x.Sent()
	}
	if x.outgoing != nil {
		outgoing.Put(x.outgoing)
	}
	clear(x.Header.fields)
	*x = Exchange{conn: x.conn, in: x.in, Header: Header{x.Header.fields[:0]}, Out: x.Out[:0], fields: x.fields[:0]}
}

// buffers holds large ones, by the power of two that they have room for. Were they left to
// the collector, a few clients with large items would have it running all the time, for everybody.
//
// It holds them weakly, until the next collection. No budget counts them, and clients can fill it with a whole budget's worth
// of one size after another. If those were live, the collector would allow as much garbage again.
var buffers [bits.UintSize]sync.Pool

// borrow returns an empty buffer with room for so many bytes.
func borrow(bytes int) *[]byte {
	power := bits.Len(uint(bytes - 1))
	for spare := buffers[power].Get(); spare != nil; spare = buffers[power].Get() {
		if buffer := spare.(weak.Pointer[[]byte]).Value(); buffer != nil {
			return buffer
		}
	}
	return new(make([]byte, 0, 1<<power))
}

func giveBack(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	//lint:ignore SA6002 a weak pointer is one word, and goes into an interface without an allocation
	buffers[bits.Len(uint(cap(*buffer)))-1].Put(weak.Make(buffer))
}
