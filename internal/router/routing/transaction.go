package routing

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
	"heatsink/internal/sys/level"
)

// A Coordinator takes transactions through their steps. Nothing that it holds is needed to finish one: see journal/transactions.md.
//
//	transaction.go   a client's call, from its arrival to its answer
//	attempt.go       one run of two-phase commit
//	anchor.go        which item decides it
//	reservation.go   a hot anchor's admission, which comes before any lock
//	token.go         whether another has used its token
//	cancellation.go  the reasons, if it doesn't commit
//	release.go       its end, after the client has been answered
//	snapshot.go      reads, which first try without locks
type Coordinator struct {
	Gate *level.Gate // the router's

	r       *Router
	ended   []endedStep // whose transactions go on when the present event ends
	crowds  crowds
	forgets forgets
}

type endedStep struct {
	then  func(*wire.Reply)
	reply *wire.Reply
}

// A transaction is one call of a client's.
type transaction struct {
	*Coordinator
	parts    []*part // in the order in which locks may be waited for
	writes   bool
	arrived  time.Duration // at the earliest: it may have lain unread through a pause
	began    time.Duration // to be tried
	deadline time.Duration
	weight   int64
	gone     func() bool
	answer   func(*wire.Reply) // nil once it has been called
	attempts int
	claim    claim
	mayQuote bool // it has yet to ask for its items' true prices
	ofHotKey bool // one of its keys is hot or announced, so the others are that key's cost
	tooLarge bool // for one step to hold a partition's items

	reservation reservation

	digest, otherDigest uint64       // see wire.Step
	reasons             wire.Reasons // once it is known to have been cancelled

	// doubted says that some try has had no answer. It may have recorded a false condition, which a retry would be told of. So no refusal is true any more.
	doubted bool
}

// Of a transaction's items under one key, only so many count toward its heat. Otherwise a large transaction would make the key hot by itself, and never be served.
const visitingItems = 4

// A part is one item of a transaction.
type part struct {
	index  int // among the client's requests
	table  *Table
	req    *wire.Request // as it was given
	result *wire.TransactionResult_Part
	stamp  []byte // that came with the result, if that was read without a lock

	quote      uint32 // its true price, if its leader has been asked
	tablePrice uint32 // see wire.Step
	prepaid    bool   // that has been paid
	follows    bool   // see wire.Step
	begun      bool   // see wire.Step
	visited    bool   // its leader has had a step for it. The next are the router's doing, and don't make the key hotter
	contended  bool   // an attempt has found it locked, or changing
	sentBack   bool   // its leader has called it crowded, and won't be listened to again
}

// Run takes a transaction: requests for different items, each in the table of the same index. They are either all GETs,
// or all WRITEs with the same request ID, date, RandomId and MayRepeat. Each is as it would be for [Router.Send], with the price
// of a call for one item, and with a Digest of its table's name. The digest tells the whole transaction from any other, and depends on no table's schema.
// The caller gives the requests away. Env.Answer follows once, by the deadline:
//
//	DONE               the body is a wire.TransactionResult
//	REFUSED, NO_TABLE  no effect; the reply's Part says which request met that
//	UNKNOWN            only for writes, and only after a fault, or for the retry of a cancellation that was recorded at level 3
//
// A transaction that MayRepeat is refused as over a limit only once no earlier attempt can have committed, or ever will.
// So the caller must not shed that one: it is shed here.
func (co *Coordinator) Run(now time.Duration, tables []*Table, requests []*wire.Request, digest uint64, deadline time.Duration, gone func() bool, answer func(*wire.Reply)) {
	r := co.r
	r.now = now
	defer r.settle()
	t := &transaction{Coordinator: co, writes: requests[0].Kind == wire.Request_WRITE, began: now, deadline: deadline, gone: gone, answer: answer}
	t.arrived = now - r.unread() - time.Duration(requests[0].QueuedMs)*time.Millisecond
	var hottest float32
	for i, req := range requests {
		req.Table = tables[i].id
		r.shedder.Stamp(now, req)
		t.parts, t.weight, hottest = append(t.parts, &part{index: i, table: tables[i], req: req}), t.weight+weigh(req), max(hottest, req.Heat)
		t.ofHotKey = t.ofHotKey || req.PaysFirst() && co.Gate.Allows(level.HotKeysCosts)
	}
	if !r.capacity.enter(t.weight, hottest) {
		r.stats.OverCapacity++
		r.env.Answer(answer, busy)
		return
	}
	slices.SortFunc(t.parts, compareParts)
	for i := visitingItems; i < len(t.parts); i++ {
		t.parts[i].follows = keyOf(t.parts[i]) == keyOf(t.parts[i-visitingItems])
	}
	addUpPrices(t.parts)
	t.digest, t.otherDigest, t.mayQuote = digest, keyedDigest(t.parts), true
	if shed := t.shed(); shed != nil {
		t.refuse(shed, shed.table.ShedReply(now, t.writes))
	} else {
		t.claim.begin(t)
		t.begin()
	}
}

func (t *transaction) begin() {
	if t.writes {
		t.try()
	} else {
		readTwice(t)
	}
}

// compareParts orders items in the same way at every router.
func compareParts(a, b *part) int {
	return cmp.Or(cmp.Compare(a.req.Table, b.req.Table), cmp.Compare(a.req.Hash, b.req.Hash), bytes.Compare(a.req.Key, b.req.Key))
}

// shed returns a part whose leader would refuse it anyway, or nil. Each key is asked about once, however many items it has.
func (t *transaction) shed() *part {
	for i, p := range t.parts {
		asked := i > 0 && keyOf(t.parts[i-1]) == keyOf(p)
		if !asked && t.r.shedder.Shed(t.r.now, p.req.Table, p.req.Hash, p.req.Key, t.writes) {
			return p
		}
	}
	return nil
}

// request returns a new one for a step on a part.
func (t *transaction) request(p *part, kind wire.Request_Kind, step *wire.Step) *wire.Request {
	given := p.req
	req := &wire.Request{
		Kind: kind, Step: step, Hash: given.Hash, Key: given.Key, Units: given.Units, Announced: given.Announced,
		RequestId: given.RequestId, SignedMs: given.SignedMs, RandomId: given.RandomId, Strong: kind == wire.Request_GET,
		QueuedMs: uint32(max(t.r.now-t.r.unread()-t.arrived, 0).Milliseconds()), UnreadMs: given.UnreadMs, Attempt: given.Attempt, SdkTry: given.SdkTry,
	}
	if step != nil && step.Role != wire.Step_PAY {
		step.PlainDigest = step.Digest != 0
		req.Noticed, p.visited = p.visited, true
		if t.mayQuote {
			step.Unquoted = uint32(len(t.parts))
		}
		step.OfHotKey = t.ofHotKey && (t.heat(p) == 0 || given.PaysFirst()) // a key that is only contended must be seen to come, or it could never prove hot
		step.Begun = p.begun && kind == wire.Request_GET                    // a step that locks must not wait longer, since its siblings hold their locks meanwhile
		if step.Follows, step.TablePrice = p.follows, p.tablePrice; p.prepaid {
			req.PageStep, req.PageAgeNs = wire.PageStep_LATER_READ, int64(t.r.now-t.arrived) // it pays only the ceiling
		}
	}
	if kind == wire.Request_WRITE || step.Is(wire.Step_READ) {
		req.Body, req.Units = given.Body, p.leastPrice()
	}
	return req
}

func (p *part) leastPrice() uint32 { return max(p.quote, wire.TransactionPrice*max(1, p.req.Units)) }

// send starts a step, which takes the path of any request. Its transaction already has its share of the router's capacity.
func (t *transaction) send(p *part, req *wire.Request, deadline time.Duration, then func(*wire.Reply)) *call {
	c := newCall(t.r, p.table, req, deadline, t.gone, nil)
	c.weight, c.step, c.answer = 0, true, func(reply *wire.Reply) {
		t.doubted = t.doubted || t.writes && c.outcome.inDoubt() && mayRecord(req.Step, reply)
		if reply.ShortOfTokens || reply.Refusal == wire.Refusal_TABLE_BUDGET || reply.Refusal == wire.Refusal_HOT_KEY && req.FollowsHotKey() {
			p.table.shortUntil = t.r.now + crowdLife
		}
		then(reply)
	}
	t.r.route(c)
	return c
}

// each sends a request for each of the parts, and calls then with all their replies.
func (t *transaction) each(parts []*part, deadline time.Duration, request func(*part) *wire.Request, then func([]*wire.Reply)) {
	replies, awaited := make([]*wire.Reply, len(parts)), len(parts)
	if awaited == 0 {
		then(nil)
	}
	for i, p := range parts {
		t.send(p, request(p), deadline, func(reply *wire.Reply) {
			replies[i] = reply
			if awaited--; awaited == 0 {
				then(replies)
			}
		})
	}
}

// proceed carries on the transactions whose steps have ended.
func (co *Coordinator) proceed() {
	for i := 0; i < len(co.ended); i++ { // one may add another
		co.ended[i].then(co.ended[i].reply)
	}
	clear(co.ended)
	co.ended = co.ended[:0]
}

func (t *transaction) end(reply *wire.Reply) {
	invariant.Hold(t.answer != nil, "a transaction is answered once")
	if t.doubted && reply.Status == wire.Reply_REFUSED {
		reply = unanswered
	}
	t.r.capacity.leave(t.weight)
	answer := t.answer
	t.answer = nil
	t.claim.afterTwin(func() { t.r.env.Answer(answer, reply) })
}

// done returns a reply with the parts' results.
func (t *transaction) done(status wire.TransactionResult_Status, replayed bool) *wire.Reply {
	result := &wire.TransactionResult{Status: status, Replayed: replayed}
	if status != wire.TransactionResult_MISMATCH {
		result.Parts = make([]*wire.TransactionResult_Part, len(t.parts))
		for _, p := range t.parts {
			if result.Parts[p.index] = p.result; p.result == nil {
				result.Parts[p.index] = &wire.TransactionResult_Part{Units: p.leastPrice()}
			}
		}
	}
	body, _ := result.MarshalVT() // generated code, which can't fail
	return &wire.Reply{Status: wire.Reply_DONE, Body: body}
}

// conclude answers with what a step has found to hold for every attempt under the transaction's ID.
func (t *transaction) conclude(status wire.StepResult_Status) {
	switch {
	case t.reasons != nil && len(t.reasons) != len(t.parts): // another transaction has the same digest
		t.end(t.done(wire.TransactionResult_MISMATCH, false))
	case t.reasons != nil:
		t.cancelled(status == wire.StepResult_DECIDED)
	case status == wire.StepResult_FAILED: // a record from level 3, which lacks the other items' reasons
		t.end(unanswered)
	case status == wire.StepResult_REJECTED:
		t.end(t.done(wire.TransactionResult_TOO_LATE, false))
	case status == wire.StepResult_MISMATCH:
		t.end(t.done(wire.TransactionResult_MISMATCH, false))
	default:
		t.end(t.done(wire.TransactionResult_COMMITTED, status == wire.StepResult_REPLAYED))
	}
}

// refuse ends a transaction that has had no effect, with a part's reply.
func (t *transaction) refuse(p *part, reply *wire.Reply) {
	if reply.PayFirst && t.mayQuote && reply.Least == 0 { // or else even its least price will be refused
		quote(t)
		return
	} else if reply.PayFirst {
		prepay(t, p)
		return
	}
	if reply.Status == wire.Reply_UNKNOWN {
		reply = unreachable
	}
	if reply = blame(p, reply); reply.Refusal.OverALimit() {
		t.denyUnlessSeen(reply)
	} else {
		t.end(reply)
	}
}

// blame returns the answer for a step that isn't DONE.
func blame(p *part, reply *wire.Reply) *wire.Reply {
	reply = reply.CloneVT()
	reply.Part = uint32(p.index)
	return reply
}

// denyUnlessSeen gives an answer from which a client concludes that the transaction never took effect.
// An earlier attempt may have had any of the items for its anchor, so all their leaders are asked about it first (inquiry.go).
func (t *transaction) denyUnlessSeen(denial *wire.Reply) {
	if t.doubted {
		t.end(unanswered)
		return
	}
	if !t.writes || !t.parts[0].req.MayRepeat {
		t.end(denial)
		return
	}
	ask := func(p *part) *wire.Request {
		inquiry := t.request(p, wire.Request_INQUIRY, nil)
		inquiry.Grounds = []wire.Refusal{cmp.Or(denial.Refusal, wire.Refusal_BUSY)} // a conflict is no refusal
		inquiry.LastAttempt, inquiry.Client = p.req.LastAttempt, p.req.Client
		return inquiry
	}
	t.each(t.parts, t.deadline, ask, func(replies []*wire.Reply) {
		if i := slices.IndexFunc(replies, func(r *wire.Reply) bool { return r.Status == wire.Reply_DONE }); i >= 0 {
			t.consult(t.parts[i])
		} else if i := slices.IndexFunc(replies, func(r *wire.Reply) bool { return !r.Refusal.OverALimit() }); i >= 0 {
			t.end(blame(t.parts[i], replies[i]))
		} else {
			t.end(denial)
		}
	})
}

// consult asks an item that has seen the transaction's ID for the result. If that is still on its way, the client must try again.
func (t *transaction) consult(p *part) {
	t.send(p, t.recall(p), t.deadline, func(reply *wire.Reply) {
		result := resultIn(reply)
		if result == nil || !final(result.Status) {
			t.end(blame(p, unasked))
			return
		}
		t.forgetResults()
		p.result = result.Parts[0]
		t.hear(result)
		t.conclude(result.Status)
	})
}

func (t *transaction) forgetResults() {
	for _, p := range t.parts {
		p.result = nil
	}
}

// resultIn returns nil unless the reply to a step is DONE.
func resultIn(reply *wire.Reply) *wire.StepResult {
	result := new(wire.StepResult)
	if reply.Status != wire.Reply_DONE || result.UnmarshalVT(reply.Body) != nil {
		return nil
	}
	return result
}

// final reports whether a status leaves no reason for another attempt, whichever step met it.
func final(status wire.StepResult_Status) bool {
	return status == wire.StepResult_FAILED || wire.StepResult_REJECTED <= status && status <= wire.StepResult_DECIDED
}
