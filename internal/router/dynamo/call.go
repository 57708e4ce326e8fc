package dynamo

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
)

const (
	// maxBody is DynamoDB's limit on a request.
	maxBody = 16 << 20
	// smallBody is as much as a connection may hold of its own. Buffers up to this size are reused.
	smallBody = 32 << 10
	// largeBodyBudget bounds all larger bodies together. When it runs out they are
	// refused, and small ones, which are nearly all, go on as before.
	largeBodyBudget = 512 << 20
)

// A call is one request and its response. Calls are reused, so nothing that is
// given to the Backend may point into one.
type call struct {
	server *Server
	http   *fasthttp.RequestCtx
	start  time.Time
	auth   sigv4.Authorization
	caller *wire.AccessKey // once the signature has been checked

	body    []byte
	charged int64  // to the budget for large bodies
	lanes   []lane // that it holds
	params  request.Params
	out     []byte // the response's body
}

var calls = sync.Pool{New: func() any { return new(call) }}

func (s *Server) newCall(http *fasthttp.RequestCtx) *call {
	c := calls.Get().(*call)
	c.server, c.http, c.start = s, http, http.Time()
	return c
}

func (c *call) release() {
	c.leaveLane()
	if c.charged > 0 {
		c.server.bodies.used.Add(-c.charged)
	}
	c.params.Reset()
	c.server, c.http, c.caller, c.charged = nil, nil, nil, 0
	c.body, c.out = reusable(c.body), reusable(c.out)
	calls.Put(c)
}

func reusable(buffer []byte) []byte {
	if cap(buffer) > smallBody {
		return nil
	}
	return buffer[:0]
}

func (c *call) deadline() time.Time { return c.start.Add(itemTimeout) }

// A bodyBudget counts the bytes held for large bodies.
type bodyBudget struct{ used atomic.Int64 }

func (b *bodyBudget) take(bytes int64) bool {
	if b.used.Add(bytes) > largeBodyBudget {
		b.used.Add(-bytes)
		return false
	}
	return true
}

var errTooLarge = &failure{status: http.StatusRequestEntityTooLarge, kind: kindTooLarge, message: "The request's body is too large: the limit is 16 MiB"}

// readBody lets its buffer grow only as bytes arrive, so that a client must send
// memory to use it, and can't reserve it with a header.
func (c *call) readBody(limit int) error {
	const firstBuffer = 2 << 10
	if c.http.Request.Header.ContentLength() > limit {
		return errTooLarge
	}
	stream, began := c.http.RequestBodyStream(), time.Now()
	for stream != nil {
		if len(c.body) == cap(c.body) {
			more := min(max(len(c.body), firstBuffer), limit+1-len(c.body))
			if len(c.body) >= smallBody {
				if !c.server.bodies.take(int64(more)) {
					return refusal{reason: wire.Refusal_BUSY}
				}
				c.charged += int64(more)
			}
			c.body = slices.Grow(c.body, more)
		}
		n, err := stream.Read(c.body[len(c.body):cap(c.body)])
		if c.body = c.body[:len(c.body)+n]; len(c.body) > limit {
			return errTooLarge
		}
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return errUnreadable(err)
		}
	}
	c.start = c.start.Add(time.Since(began)) // the time that a client takes to send is its own
	return nil
}

// discardBody reads what is left of a request that has failed. Clients send the whole
// body before they read, and would see a reset connection in place of the reason.
func (c *call) discardBody(reason error) error {
	if stream := c.http.RequestBodyStream(); stream != nil {
		_, _ = io.CopyN(io.Discard, stream, 4*maxBody) // if this fails, the library closes the connection
	}
	return reason
}
