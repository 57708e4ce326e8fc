package dynamo

import (
	"errors"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/go-faster/jx"

	"heatsink/internal/data/expr"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/router/httpd"
	"heatsink/internal/router/lane"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
)

// A call is one request and its response. Calls are reused, so nothing that is
// given to the Backend may point into one.
//
// It goes in steps, each of which returns the call's error, or nil once it has written
// the response to out, or errMustWait, errReady, errSent or a tableGone.
type call struct {
	server  *Server
	http    *httpd.Exchange
	route   *route // nil for a page
	start   time.Time
	timeout time.Duration // from then
	body    []byte
	out     []byte // the response's body

	mayWait bool         // it has a goroutine to itself
	lanes   []*lane.Lane // that it holds
	work    int          // that decoding and sending it takes
	account account
	deposit deposit
	space   space
	pause   time.Duration // from its start, before which its response is not sent

	// What a call that begins again needn't repeat, or mustn't.
	auth      sigv4.Authorization
	caller    *wire.AccessKey // once the signature has been checked
	charged   int             // the bytes of its body, once they count against the caller
	signedMs  int64           // the signature's date
	slowClock bool            // that is far behind
	screened  bool
	drawnID   []byte // if its client gave it none
	seen      bool   // its leader knows of an earlier attempt
	gone      []tableGone

	// Of a write of many items, for noeffect.go.
	writesTables   int
	mayHaveWritten bool // so whatever it fails for, its outcome is unknown
	ruledOut       bool // no attempt can commit, whatever becomes of its obstacle
	hasToken       bool

	// A call for one item keeps these for its second step.
	table      table
	capacity   request.Capacity
	metrics    bool
	halfPrice  bool
	projection expr.Projection
	sent       *wire.Request // no longer its own, and only to be read
	reply      *wire.Reply
	transmit   func(*call) error
	conclude   func(*call) error

	scratch
}

// scratch is what a call keeps from one use to the next, so that a refusal allocates nothing.
type scratch struct {
	params     request.Params
	shed       refusal
	quoter     jx.Writer
	onReply    func(*wire.Reply) // its own replied
	onward     func()            // takes the step transmit
	clientGone func() bool       // asks its present exchange
}

var (
	// errMustWait ends a step that has had no effect, and can't go on without waiting or working for long.
	errMustWait = errors.New("the call needs a goroutine")
	// errReady ends a step that leaves nothing to do but transmit. See httpd.Exchange.Onward.
	errReady = errors.New("the call is ready to be sent")
	// errSent ends a step that has given the call away. It may have been finished and reused already.
	errSent = errors.New("the call awaits its reply")
)

// A tableGone is the ID of a table that was deleted, and means that this attempt had no effect.
// The name may already belong to another, so the call is made once more.
type tableGone uint64

func (tableGone) Error() string { return "the table was deleted" }

var calls sync.Pool

func (s *Server) newCall(x *httpd.Exchange) *call {
	c, reused := calls.Get().(*call)
	if !reused {
		c = new(call)
		c.onReply = c.replied
		c.onward = func() { c.resume(c.transmit) }
		c.clientGone = func() bool { return c.http.ClientGone() }
	}
	c.server, c.http, c.start, c.body, c.out = s, x, x.Arrived, x.Body, x.Out
	c.space = space{room: s.room, http: x, table: &c.table}
	c.timeout = timeoutOf(x)
	return c
}

// run takes a step, and returns what an httpd.Handler does.
func (c *call) run(step func(*call) error) (answered bool) {
	err := c.guarded(step)
	switch err {
	case errSent:
		return false
	case errReady:
		c.http.Onward = c.onward
		return true
	case errMustWait:
		c.runAside((*call).begin)
		return false
	}
	if gone, ok := err.(tableGone); ok {
		if !slices.Contains(c.gone, gone) {
			c.gone, c.screened, c.seen, c.out = append(c.gone, gone), false, false, c.out[:0]
			c.runAside((*call).begin)
			return false
		}
		err = c.stillGone()
	}
	failed, ok := err.(*failure)
	if ok {
		c.server.auditor.rejected(c, failed)
		failed = admitDoubt(c, failed)
		err = failed
	}
	if err != nil && c.mayHaveWritten && !(ok && failed.kind == kindInternal) {
		err = errWriteUnknown
	}
	var result outcome
	if c.route != nil || err != nil { // a page has been served as it is
		result = c.respond(err)
	}
	if !c.space.settle() {
		c.out = c.space.discard()
		result = c.respond(c.route.noRoom())
	}
	if c.route != nil {
		c.route.meter.record(result, c.start)
	}
	c.leaveLane() // only now, since a failed condition's response may have an item too
	c.dischargeBody()
	c.server.waste.release(c.deposit)
	c.params.Reset()
	if answered = c.pause == 0; !answered {
		c.http.FinishAfter(c.pause - time.Since(c.start))
	}
	*c = call{scratch: c.scratch}
	calls.Put(c)
	return answered
}

// resume takes a step after the first, for which httpd isn't waiting.
func (c *call) resume(step func(*call) error) {
	switch x, onALoop := c.http, !c.mayWait; {
	case !c.run(step):
	case x.Onward != nil:
		x.Onward = nil
		c.onward()
	case onALoop:
		x.FinishInTurn()
	default:
		x.Finish()
	}
}

func (c *call) runAside(step func(*call) error) {
	c.mayWait = true
	go c.resume(step)
}

// guarded turns a panic into one failed request. It may have come after a write was sent.
func (c *call) guarded(step func(*call) error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a request caused a panic", "cause", cause, "stack", string(debug.Stack()))
			err = errUnknown("The router failed while handling the request")
		}
	}()
	return step(c)
}

// send ends the first step of a call for one item. The second is taken when there is a reply.
func (c *call) send(compiled *wire.Request, conclude func(*call) error) error {
	c.leaveLane()
	c.mayWait, c.sent, c.conclude = false, compiled, conclude
	compiled.Hash, compiled.Timed = c.table.hash(compiled.Key), c.wantsTiming()
	compiled.CameOn(c.http.Connection())
	c.server.pacer.noteCompany(c.start)
	c.transmit = func(c *call) error {
		sendFor(c, &c.table, c.sent, c.onReply)
		return errSent
	}
	return errReady
}

// replied may be holding up the replies to other calls.
func (c *call) replied(reply *wire.Reply) {
	c.table.Counter().CountReply(c.sent, reply)
	c.tellTiming(reply.Timing)
	concludeWith(c, reply, c.sent.Kind == wire.Request_WRITE)
}

// concludeWith takes a call's second step: at once, or on a goroutine if the reply is large.
func concludeWith(c *call, reply *wire.Reply, write bool) {
	c.reply, c.http.Heavy = reply, reply.GatherNs != 0
	if c.costly() {
		c.server.waste.note(time.Now(), c.account, c.sent, reply, c.work)
	}
	if len(reply.Body) <= quickBytes {
		c.resume(c.conclude)
		return
	}
	c.runAside(func(c *call) error {
		if !write {
			if err := c.prepareResponse(c.table.flow(), len(reply.Body)); err != nil {
				return err
			}
		} else if c.prepareResponse(c.table.writtenFlow(), len(reply.Body)) != nil {
			return errWriteUnknown // it has been decided, so it can't be refused
		}
		return c.conclude(c)
	})
}

// prepareResponse waits for a turn to write so many bytes of items as JSON. They have been paid for, so it waits for as long as the call may.
func (c *call) prepareResponse(flow queue.Flow, bytes int) error {
	return c.enterLaneWithin(itemTimeout, flow, bytes)
}
