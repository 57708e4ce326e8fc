// Package client is a small signed client of Heatsink's routers, for tools.
//
// Applications should use an AWS SDK. This one exists because a load generator
// must cost less than the system that it measures, and must see every attempt:
// Send never retries, and costs a few microseconds besides its system calls.
package client

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/sys/wait"
)

// The prefixes of a call's target.
const (
	Dynamo   = "DynamoDB_20120810."
	Operator = "Heatsink."
)

const (
	// itemTimeout is past the 5 s in which a router answers, so that NoAnswer is never our own haste.
	itemTimeout = 7 * time.Second
	// callTimeout allows for calls that wait for control, or for a split.
	callTimeout = 30 * time.Second
	// idleTimeout drops a connection before a router would, so that no request is sent on a closed one.
	idleTimeout = 30 * time.Second

	callAttempts = 10
	retryPause   = 200 * time.Millisecond
	// silenceMemory is how long calls avoid a router that has left one waiting. Trying it again may cost a callTimeout, so this is far longer.
	silenceMemory = 10 * callTimeout
)

// A Client has its own connections to each of a set of routers. It is safe for concurrent use.
type Client struct {
	routers []*fasthttp.HostClient
	silent  []atomic.Pointer[time.Time] // for each router, when a call last timed out there, unless it has answered since
	signer  *sigv4.Signer
}

// New returns a client of the routers, each given as HOST:PORT or as an http or https URL.
func New(endpoints []string, accessKey, secretKey string) *Client {
	c := &Client{signer: sigv4.NewSigner(accessKey, secretKey), silent: make([]atomic.Pointer[time.Time], len(endpoints))}
	for _, endpoint := range endpoints {
		address, secure := strings.CutPrefix(strings.TrimSuffix(endpoint, "/"), "https://")
		c.routers = append(c.routers, &fasthttp.HostClient{
			Addr:                      fasthttp.AddMissingPort(strings.TrimPrefix(address, "http://"), secure),
			IsTLS:                     secure,
			Dial:                      func(address string) (net.Conn, error) { return net.DialTimeout("tcp", address, itemTimeout) },
			MaxConns:                  math.MaxInt32, // one for each caller; callers bound themselves
			MaxIdleConnDuration:       idleTimeout,
			MaxIdemponentCallAttempts: 1,
			NoDefaultUserAgentHeader:  true,
		})
	}
	return c
}

// Close closes the connections that aren't in use.
func (c *Client) Close() {
	for router := range c.routers {
		c.CloseIdle(router)
	}
}

// CloseIdle does so for one router.
func (c *Client) CloseIdle(router int) { c.routers[router].CloseIdleConnections() }

// A Request is one call, ready to send.
type Request struct {
	Router int    // counted round the client's routers
	Target string // such as Dynamo + "GetItem"
	ID     []byte // a write's request ID, if any
	Body   []byte
	Timed  bool // ask for a Server-Timing header
	Fence  Fence

	// If SDKAttempt isn't zero, the ID is sent as an AWS SDK's own, with this count of its attempts.
	SDKAttempt int
}

// A Fence confines a write to one run of one table's import. The zero Fence is an application's.
type Fence struct {
	TableID  string // routers reject the write for any other table, such as a later one of the same name
	Importer string // leaders refuse it unless this is their table's wire.ImportFence, in hex
}

// Send makes one attempt.
func (c *Client) Send(r Request, answer *Answer) { c.send(r, answer, itemTimeout) }

func (c *Client) send(r Request, answer *Answer, timeout time.Duration) {
	now := time.Now()
	router := c.routers[r.Router%len(c.routers)]
	req := fasthttp.AcquireRequest()
	defer fasthttp.ReleaseRequest(req)
	req.Header.SetMethod(fasthttp.MethodPost)
	host := strings.TrimSuffix(router.Addr, ":80") // as SDKs sign it, since a proxy may drop the default port
	if router.IsTLS {
		host = strings.TrimSuffix(router.Addr, ":443")
	}
	if req.Header.SetHost(host); router.IsTLS {
		req.URI().SetScheme("https")
	}
	if r.Timed {
		req.Header.Set("X-Heatsink-Timing", "1")
	}
	req.SetBodyRaw(r.Body)
	if r.SDKAttempt > 0 {
		c.signer.SignAsSDK(&req.Header, host, r.Target, string(r.ID), r.SDKAttempt, r.Body, now)
	} else {
		c.signer.SignWriteTo(&req.Header, host, r.Target, string(r.ID), r.Fence.TableID, r.Fence.Importer, r.Body, now)
	}

	answer.Outcome = NoAnswer
	if answer.failure = router.DoTimeout(req, &answer.resp, timeout); answer.failure == nil {
		answer.Outcome = classify(&answer.resp)
	}
}

// Call sends in as JSON and decodes the answer into out, unless that is nil.
// It retries through other routers for a while, under one request ID.
// A failure that came from a router, or from reaching one, is an *Error.
func (c *Client) Call(ctx context.Context, target string, in, out any) error {
	return c.CallAs(ctx, cryptorand.Text(), target, in, out)
}

// Insist is Call that goes on until the call is served or rejected, or the context ends.
func (c *Client) Insist(ctx context.Context, target string, in, out any) error {
	for id := cryptorand.Text(); ; {
		err := c.CallAs(ctx, id, target, in, out)
		if failure, ok := errors.AsType[*Error](err); !ok || !failure.Retryable() || !wait.For(ctx, retryPause) {
			return err
		}
	}
}

// CallAs is Call under the given request ID, for a caller that may repeat the call.
func (c *Client) CallAs(ctx context.Context, id, target string, in, out any) error {
	return c.CallUnder(ctx, Fence{}, id, target, in, out)
}

// CallUnder is CallAs for a write that has a fence.
func (c *Client) CallUnder(ctx context.Context, fence Fence, id, target string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	var answer Answer
	var refusal error // the last that a router gave, which says more than that time ran out
	router, failed := rand.IntN(len(c.routers)), make([]bool, len(c.routers))
	for attempt := 1; ; attempt++ {
		if err := ctx.Err(); errors.Is(err, context.DeadlineExceeded) && refusal != nil {
			return &TimedOut{refusal}
		} else if err != nil {
			return err
		}
		timeout := callTimeout
		if deadline, ok := ctx.Deadline(); ok {
			timeout = min(timeout, time.Until(deadline)/time.Duration(min(len(c.routers), 2))) // a silent router must leave time for another
		}
		router = c.nextRouter(router, failed)
		began := time.Now()
		c.send(Request{Router: router, Target: target, ID: []byte(id), Body: body, Fence: fence}, &answer, timeout)
		if answer.fromBalancer() {
			answer.Outcome = NoAnswer
		}
		if failed[router] = !answer.Outcome.OverLimit(); answer.Outcome != NoAnswer {
			c.silent[router].Store(nil)
		} else if time.Since(began) > min(timeout, itemTimeout)/2 {
			c.silent[router].Store(new(time.Now()))
		}
		if !answer.Outcome.Retryable() || attempt == callAttempts {
			break
		}
		if answer.Outcome != NoAnswer {
			refusal = answer.Err()
		}
		wait.For(ctx, retryPause)
	}
	if err := answer.Err(); err != nil || out == nil {
		return err
	}
	return json.Unmarshal(answer.Body(), out)
}

// TimedOut is context.DeadlineExceeded, for a call that a router had answered before. A later attempt may have taken effect.
type TimedOut struct{ Refusal error }

func (t *TimedOut) Error() string {
	return context.DeadlineExceeded.Error() + ", after: " + t.Refusal.Error()
}
func (t *TimedOut) Unwrap() error { return context.DeadlineExceeded }

// nextRouter returns one that hasn't failed the call. One that has lately left a call waiting comes last. Once all have failed, it begins again.
func (c *Client) nextRouter(last int, failed []bool) (chosen int) {
	if !slices.Contains(failed, false) {
		clear(failed)
	}
	for i := range c.routers {
		if next := (last + 1 + i) % len(c.routers); !failed[next] {
			if at := c.silent[next].Load(); at == nil || time.Since(*at) > silenceMemory {
				return next
			}
			chosen = next
		}
	}
	return chosen
}

// IsType reports whether the error is a router's, of the given DynamoDB type.
func IsType(err error, errorType string) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Type == errorType
}
