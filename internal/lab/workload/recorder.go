// Package workload is the clients of a test: they send requests to routers, raw and
// through the unmodified AWS SDK, and write every attempt into a history.
//
// Both kinds of client send through one recording HTTP client, so the SDK's own
// retries are recorded one by one, and answers are judged as they were on the wire.
package workload

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/sigv4"
)

// patience is well past the promised answer, so that a late one is seen to be late.
const patience = 2 * history.AnswerLimit

// A Recorder sends requests and keeps their history. It is safe for concurrent use.
type Recorder struct {
	routers []string
	signer  *sigv4.Signer
	sdk     *dynamodb.Client
	pool    *pool
	began   time.Time
	run     string // keeps this run's request IDs apart from any other's
	lastOp  atomic.Uint64
	unfiled stack[history.Attempt] // on their way to attempts

	mu       sync.Mutex
	faults   []history.Fault
	attempts ledger
}

// New returns a recorder for the routers, given as HOST:PORT.
func New(routers []string, accessKey, secretKey string) *Recorder {
	rec := &Recorder{
		routers: routers,
		signer:  sigv4.NewSigner(accessKey, secretKey),
		pool:    newPool(routers),
		began:   time.Now(),
		run:     rand.Text()[:8],
	}
	rec.sdk = newSDK(rec, accessKey, secretKey)
	return rec
}

func (rec *Recorder) now() time.Duration { return time.Since(rec.began) }

// At returns a time as the history gives it.
func (rec *Recorder) At(t time.Time) time.Duration { return t.Sub(rec.began) }

// Fault records that a fault begins. Call the result once it has been undone.
func (rec *Recorder) Fault(kind string, targets ...string) (over func()) {
	return rec.Begin(history.Fault{Kind: kind, Targets: targets})
}

// Begin is Fault, for one of which more is known. It fills in the times.
func (rec *Recorder) Begin(f history.Fault) (over func()) {
	f.From = rec.now()
	return func() {
		rec.mu.Lock()
		defer rec.mu.Unlock()
		f.To = rec.now()
		rec.faults = append(rec.faults, f)
	}
}

// History returns what has been recorded so far.
func (rec *Recorder) History() *history.History {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.fileLocked()
	return &history.History{
		Faults:   slices.Clone(rec.faults),
		Attempts: rec.attempts.all(),
	}
}

// Close drops the idle connections.
func (rec *Recorder) Close() {
	for rec.pool.dropIdle() {
	}
}

// exchange makes one attempt and records it. The response is nil if there was none.
func (rec *Recorder) exchange(via string, r Request, req *http.Request) (history.Attempt, *http.Response) {
	a := history.Attempt{Request: r.Request, Client: via, Router: req.URL.Host, Sent: rec.now()}
	response, body, err := rec.roundTrip(&a, req)
	a.Ended = rec.now()
	var failure *net.OpError
	switch {
	case errors.As(err, &failure) && failure.Op == "dial":
		a.Outcome, a.Detail = history.Unsent, err.Error()
	case err != nil:
		a.Outcome, a.Detail = history.Unanswered, err.Error()
	default:
		judge(&a, response, body)
	}
	if a.Outcome == history.Done && a.Kind.Writes() && a.Kind != history.Delete {
		a.Units = r.writeUnits()
	}
	rec.add(a)
	return a, response
}

// add never waits. If the record is in use, the attempt is filed by whoever comes next.
func (rec *Recorder) add(a history.Attempt) {
	if rec.unfiled.push(a); rec.mu.TryLock() {
		defer rec.mu.Unlock()
		rec.fileLocked()
	}
}

func (rec *Recorder) fileLocked() {
	for _, a := range rec.unfiled.drain() {
		rec.attempts.add(a)
	}
}

// roundTrip sends the attempt's request, and notes how long it took to connect.
func (rec *Recorder) roundTrip(a *history.Attempt, req *http.Request) (response *http.Response, body []byte, err error) {
	deadline := rec.began.Add(a.Sent + patience)
	c := rec.pool.take(a.Router)
	if c == nil {
		c, err = rec.pool.dial(a.Router, deadline)
		if a.Connecting = rec.now() - a.Sent; err != nil {
			return nil, nil, err
		}
	}
	if response, body, err = c.roundTrip(req, deadline); err != nil || response.Close {
		rec.pool.drop(c)
	} else {
		rec.pool.put(a.Router, c)
	}
	return response, body, err
}

// signed returns a request to a router. It has no context: giving up on an attempt
// would leave a gap in the record, and patience ends it soon enough.
func (rec *Recorder) signed(router int, target string, body []byte) *http.Request {
	host := rec.routers[router%len(rec.routers)]
	req, err := http.NewRequest(http.MethodPost, "http://"+host+"/", bytes.NewReader(body))
	if err != nil {
		panic(err) // only a router's address that isn't HOST:PORT
	}
	req.Header.Set("Content-Type", "application/x-amz-json-1.0")
	req.Header.Set("X-Amz-Target", target)
	rec.signer.Sign(req.Header, host, target, body, time.Now())
	return req
}
