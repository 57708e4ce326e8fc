package dynamo

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

const (
	// pageJSON also ends a page, since an item's JSON can be 45 times the size that DynamoDB counts.
	pageJSON = 4 << 20
	// paymentTimeout is how long after its call's start a page may wait for the budget. It is nearly all of the 5 s that are promised:
	// on the least budgets two pages are 11 s apart, and most SDKs make three attempts.
	paymentTimeout = 4700 * time.Millisecond
	// lastRead is the least time that a read is begun with. With less, a page that is only late would be refused as unreachable.
	lastRead = 200 * time.Millisecond
	// leastPause comes before a refused read is sent again.
	leastPause = 20 * time.Millisecond
)

var errPageLate = &refusal{reason: wire.Refusal_BUSY, detail: "The page could not be read in time. A retry goes on with it"}

// A pager fills one page of a Query or a Scan, and then has the budget charged for it. From level.WholeReads each partition
// gives its part in one read, which is thus of one moment. If that is more than its ceiling takes at once, the pager pays the rest.
//
// Where the page ends depends on the data, the request and the table's limits alone. Clients count on that: boto's paginators
// resume by asking for a page again, and many applications look at only one. So every test of whether it is full is made
// item by item, and never for a read as a whole. A page that can't be finished is refused, and the SDK's retry goes on with it.
type pager struct {
	*call
	page          request.Page
	first, cursor request.Cursor
	cost          expr.Cost // of the filter
	pageProgress
}

// pageProgress is what a page's reads have come to, but for its JSON.
type pageProgress struct {
	began            time.Time // the call's first attempt, as far as this router knows
	size             uint32    // at which it is full, as the latest read told; zero before the first
	scanned, matched uint32
	crossed          uint32 // partitions, since a read ahead was last in vain
	bytes            uint32 // of the items that were scanned, as they are priced
	stored           uint32 // and as DynamoDB counts them toward a page's size
	effort           int    // of the filter
	fetched          uint32 // the units of fetching items for an index's entries
	owed             uint32 // the units that the latest read has yet to pay its ceiling
	owedAt           uint64 // the hash that it was sent to
	lastKey          item.Item
	latest           *wire.ReadResult // without its items
	state            pageState
	piecemeal        bool // an attempt has read only a part of it, or paid its ceilings only a part
}

type pageState uint8

const (
	pageOpen pageState = iota
	pageFull
	pageLast     // nothing is left for another page
	pageOutgrown // the budget has been lowered, and can never hold it
)

func (c *call) readPage(kind wire.Request_Kind) error {
	if err := c.openNamed(Read); err != nil {
		return err
	}
	if err := c.enterLane(c.table.flow(), c.params.Work()); err != nil {
		return err
	}
	p := pager{call: c, pageProgress: pageProgress{began: c.start}}
	var err error
	p.page, err = c.params.Page(kind)
	if err := c.opened(err); err != nil {
		return err
	}
	if err := p.openIndex(); err != nil {
		return err
	}
	if p.cursor, err = p.page.Start(p.table.Meta()); err != nil {
		return c.misfit(&c.table, err)
	}
	if kind == wire.Request_QUERY && !c.screened {
		if noteShed(c, c.table.Shed(p.cursor.Hash, nil, false), p.cursor.Hash, nil, false) {
			return &c.shed
		}
	}
	if !c.mayWait {
		return errMustWait
	}

	p.first, p.cost = p.cursor, p.page.Filter.Cost()
	c.put("{")
	if !p.page.CountOnly {
		c.put(`"Items":[`)
	}
	if err := p.attempt(); err != nil {
		return err
	}
	if !p.page.CountOnly {
		c.putEnd("],")
	}
	p.putSummary()
	return nil
}

// attempt goes on from the call's last attempt, and leaves what it can't finish to the next.
// Only an SDK's count shows that there was a last attempt: a client may give one ID to many reads, and each must see the writes before it.
func (p *pager) attempt() error {
	id := sdkID(&p.http.Header)
	if len(id) == 0 {
		return p.fill()
	}
	key := string(digest([]byte(p.caller.Id), binary.AppendUvarint(nil, p.table.id), id, p.body))
	opening := len(p.out)
	if kept := p.server.unfinished.take(time.Now(), key); kept != nil && attemptOf(&p.http.Header) == laterAttempt {
		if p.pageProgress, p.out = kept.pageProgress, append(p.out[:0], kept.out...); p.latest != nil {
			p.cursor.Advance(p.latest)
		}
	}
	err := p.fill()
	// A page that hasn't begun is kept too, for its age. A hot key's isn't, since a flood of those would push out the others.
	if r, refused := err.(*refusal); refused && p.state != pageOutgrown && (p.latest != nil || r.reason != wire.Refusal_HOT_KEY) {
		p.server.unfinished.keep(time.Now(), p.unfinished(key, opening))
	}
	return err
}

// unfinished returns what the next attempt may use of a refused page, whose JSON has so many bytes before its items.
//
// What passes for that attempt may be a new call under the same ID. So a strong page keeps only its place in line, and is read again,
// unless one attempt wasn't enough to read it: then it might never be served.
func (p *pager) unfinished(key string, opening int) *unfinishedPage {
	p.piecemeal = p.piecemeal || p.state == pageOpen && p.latest != nil || p.owed > 0
	if p.page.Strong && !p.piecemeal {
		return &unfinishedPage{key: key, pageProgress: pageProgress{began: p.began}, out: bytes.Clone(p.out[:opening])}
	}
	return &unfinishedPage{key: key, pageProgress: p.pageProgress, out: bytes.Clone(p.out)}
}

func (p *pager) fill() error {
	for reads := 0; p.state == pageOpen || p.owed > 0; reads++ {
		if reads > 0 && time.Until(p.deadline()) < lastRead {
			return errPageLate
		}
		read := p.readOn
		if p.owed > 0 {
			read = p.payInstalment
		} else if p.partitionsWanted() > 1 {
			read = p.readAhead
		}
		if err := read(); err != nil {
			return err
		}
	}
	if !p.latest.Unpaid {
		return p.holdPage() // now, so that a retry needn't pay again
	}
	reply, err := p.await(p.first.Payment(p.units()), p.start.Add(paymentTimeout))
	if err != nil {
		return err
	}
	return p.paid(reply)
}

// paid takes the reply to a payment or an instalment.
func (p *pager) paid(reply *wire.Reply) error {
	if reply.Least > 0 && p.scanned > 1 { // only a page's first item may pass what the budget held as it was read
		p.state = pageOutgrown
		return &refusal{reason: reply.Refusal, table: p.table.name, detail: "The table's read budget was lowered while the page was being read. A retry gets a smaller page"}
	}
	return p.undone(&p.table, reply, false)
}

func (p *pager) units() uint32 { return item.ReadUnits(int(p.bytes)) }

func (p *pager) payInstalment() error {
	reply, err := p.await(p.first.Instalment(p.owedAt, p.owed), p.deadline())
	if err != nil {
		return err
	}
	if reply.Status == wire.Reply_DONE {
		p.owed -= min(p.owed, max(reply.Units, 1))
	}
	return p.paid(reply)
}

// itemsLeft is zero if there is no Limit.
func (p *pager) itemsLeft() uint32 { return p.page.Limit - min(p.scanned, p.page.Limit) }

func (p *pager) readOn() error {
	compiled, err := p.cursor.Compile(p.bytes, p.itemsLeft(), 0)
	if err != nil {
		return err
	}
	if p.latest != nil {
		compiled.PageStep = wire.PageStep_LATER_READ
	}
	reply, err := p.await(compiled, p.deadline())
	if err != nil {
		return err
	}
	count := func(result *wire.ReadResult) {
		if !result.Unpaid {
			p.table.Counter().CountReply(compiled, reply)
		}
	}
	slot := p.sharedSlot(reply)
	p.http.Heavy = p.http.Heavy || slot != nil
	if slot != nil && p.takeShared(slot, reply) {
		count(p.latest)
		return nil
	}
	result := new(wire.ReadResult)
	if err := p.read(&p.table, reply, result); err != nil {
		return err
	}
	count(result)
	if err = p.accept(result, len(reply.Body)); err == nil && slot != nil {
		p.keepShared(slot, reply)
	}
	return err
}

// accept adds a read to the page. Its reply had so many bytes.
func (p *pager) accept(result *wire.ReadResult, work int) error {
	for _, it := range result.Items {
		work += p.cost.Effort(it) // a step takes about as long as a byte
	}
	if err := p.enterLane(p.table.flow(), min(work, expr.MaxEffort)); err != nil {
		return err
	}
	if result.Stop == wire.ReadResult_PARTITION {
		p.crossed++
	}
	err := p.take(result)
	p.owed, p.owedAt = result.OwedUnits, p.cursor.Hash
	p.cursor.Advance(result)
	p.latest, result.Items = result, nil
	return err
}

// prepareToWait gives up the call's lane, and counts what it has read against the router's memory.
func (p *pager) prepareToWait() error {
	p.leaveLane()
	return p.holdPage()
}

func (p *pager) holdPage() error {
	if !p.space.hold(cap(p.out)) {
		return errNoRoom
	}
	return nil
}

// await sends a request for the page, and waits for the reply.
func (p *pager) await(compiled *wire.Request, deadline time.Time) (*wire.Reply, error) {
	if err := p.prepareToWait(); err != nil {
		return nil, err
	}
	for replies := make(chan *wire.Reply, 1); ; {
		sent := compiled.CloneVT() // Send keeps what it is given
		sent.PageAgeNs = int64(time.Since(p.began))
		p.table.Send(sent, deadline, nil, func(reply *wire.Reply) { replies <- reply })
		reply := <-replies
		pause := max(leastPause, time.Duration(reply.RetryAfterMs)*time.Millisecond)
		begun := compiled.PageStep == wire.PageStep_LATER_READ || compiled.PageStep == wire.PageStep_INSTALMENT
		if begun && lacksTokens(reply) && pause+lastRead < time.Until(deadline) {
			time.Sleep(pause)
			continue
		}
		if reply.Status != wire.Reply_DONE || compiled.PageStep == wire.PageStep_PAYMENT { // the call's last
			p.table.Counter().CountReply(sent, reply)
		}
		return reply, nil
	}
}

// lacksTokens reports whether a read was refused only until there are tokens. An overloaded cluster isn't asked twice.
func lacksTokens(reply *wire.Reply) bool {
	return reply.Status == wire.Reply_REFUSED && reply.Least == 0 &&
		(reply.Refusal == wire.Refusal_HOT_KEY || reply.Refusal == wire.Refusal_PARTITION_CEILING || reply.Refusal == wire.Refusal_TABLE_BUDGET)
}

// take filters a read's items into the page, until that is full.
func (p *pager) take(result *wire.ReadResult) (err error) {
	p.size, p.bytes = result.PageBytes, p.bytes+result.Bytes
	taken := 0
	for _, it := range result.Items {
		if p.effort += p.cost.Effort(it); p.full() {
			break
		}
		stored, fetched := p.page.Source.Weigh(it)
		p.stored, p.fetched = p.stored+uint32(stored), p.fetched+fetched
		if taken++; p.page.Filter.Holds(it) {
			if p.matched++; !p.page.CountOnly {
				p.putItem("", p.page.Projection.Apply(p.page.Source.Selected(it)))
			}
		}
	}
	for _, it := range result.Items[taken:] {
		p.bytes -= uint32(p.page.Source.Priced(it))
	}
	// Like DynamoDB, a page that stops at its Limit or its size doesn't say whether more follows, unless nothing could.
	if taken > 0 && taken == len(result.Items) && p.cursor.EndsAt(result.LastKey) {
		p.state = pageLast
	} else if p.full() || result.Stop == wire.ReadResult_FULL {
		p.state = pageFull
	} else if result.Stop == wire.ReadResult_END {
		p.state = pageLast
	}
	switch p.scanned += uint32(taken); {
	case taken > 0:
		p.lastKey = p.page.Source.EvaluatedKey(result.Items[taken-1])
	case p.scanned == 0 && len(result.Items) > 0:
		err = expr.ErrEffort // no page could get past this item
	}
	return err
}

// full applies the bounds that leaders can't. They end the page at its Limit, and by the bytes that it is priced by.
func (p *pager) full() bool {
	return p.stored >= p.size || len(p.out) >= pageJSON || p.effort > expr.MaxEffort
}

func (p *pager) putSummary() {
	p.put(`"Count":`, strconv.Itoa(int(p.matched)), `,"ScannedCount":`, strconv.Itoa(int(p.scanned)), ",")
	if p.state == pageFull {
		p.putItem(`"LastEvaluatedKey":`, p.lastKey)
	}
	cost := priceOf(p.units(), p.page.Source.IndexUnits(p.units(), p.fetched))
	cost.half = p.page.HalfPrice
	p.finish(p.page.Capacity, &p.table, cost)
}
