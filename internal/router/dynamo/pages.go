package dynamo

import (
	"strconv"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

const (
	// pageBytes is how much a Query or Scan reads before it returns, as in DynamoDB.
	pageBytes = 1 << 20
	// pageJSON also ends one, since an item's JSON can be 45 times the size that DynamoDB counts.
	pageJSON = 4 * pageBytes
	// pageTime is how long it goes on. A shorter page is better than a late one.
	pageTime = time.Second
)

// A pager fills one page from as many reads as it takes. Each read is admitted on
// its own, is kept small by its leader, and stays within one partition.
type pager struct {
	*call
	page   request.Page
	cursor request.Cursor
	cost   expr.Cost // of the filter

	reads, scanned, matched uint32
	bytes, units            uint32
	stored                  uint32 // the bytes of the items that were scanned, as DynamoDB counts them toward pageBytes
	effort                  int    // of the filter
	lastKey                 item.Key
	ended                   bool // nothing is left for another page
}

func (c *call) readPage(kind wire.Request_Kind) error {
	if err := c.openNamed(Read); err != nil {
		return err
	}
	if err := c.enterLane(c.table.flow(), c.params.Work()); err != nil {
		return err
	}
	p := pager{call: c}
	var err error
	p.page, err = c.params.Page(kind)
	if err := c.opened(err); err != nil {
		return err
	}
	if p.cursor, err = p.page.Start(p.table.schema, p.table.seed); err != nil {
		return c.misfit(&c.table, err)
	}
	if kind == wire.Request_QUERY && !c.screened {
		if err := c.askToShed(p.cursor.Hash, nil, false); err != nil {
			return err
		}
	}
	if !c.mayWait {
		return errMustWait
	}

	p.cost = p.page.Filter.Cost()
	c.put("{")
	if !p.page.CountOnly {
		c.put(`"Items":[`)
	}
	for !p.ended && !p.full() && p.hold() {
		if err := p.readOn(); err != nil {
			if p.reads == 0 {
				return err
			}
			break // What was read has been paid for. If the trouble lasts, the next page reports it.
		}
	}
	if !p.page.CountOnly {
		c.putEnd("],")
	}
	p.putSummary()
	return nil
}

func (p *pager) atLimit() bool {
	return p.page.Limit > 0 && p.scanned >= p.page.Limit || p.stored >= pageBytes
}

// room returns about how many more bytes of items the page can take, so that few are read and paid for in vain.
func (p *pager) room() uint32 {
	if p.stored <= p.bytes {
		return pageBytes - p.bytes
	}
	return 1 + uint32(uint64(pageBytes-p.stored)*uint64(p.bytes)/uint64(p.stored))
}

func (p *pager) full() bool {
	return p.atLimit() || p.bytes >= pageBytes || len(p.out) >= pageJSON || p.effort > expr.MaxEffort || p.reads > 0 && time.Since(p.start) > pageTime
}

// hold reports whether the router has room to keep the page while it waits for another read.
func (p *pager) hold() bool {
	p.http.Out = p.out
	return p.http.HoldOut()
}

func (p *pager) readOn() error {
	var items uint32
	if p.page.Limit > 0 {
		items = p.page.Limit - p.scanned
	}
	compiled, err := p.cursor.Compile(items, p.room())
	if err != nil {
		return err
	}
	reply := p.await(compiled)
	var result wire.ReadResult
	if err := p.read(&p.table, reply, &result); err != nil {
		return err
	}
	work := len(reply.Body)
	for _, it := range result.Items {
		work += p.cost.Effort(it) // a step takes about as long as a byte
	}
	if err := p.enterLane(p.table.flow(), min(work, expr.MaxEffort)); err != nil {
		return err
	}
	taken, err := p.take(result.Items)
	if err != nil {
		return err
	}
	p.reads++
	p.bytes += result.Bytes
	p.units += reply.Units
	// Like DynamoDB, a page that stops at its Limit or its size doesn't say whether more follows.
	p.ended = result.Stop == wire.ReadResult_END && taken == len(result.Items) && !p.atLimit()
	p.cursor.Advance(&result)
	return nil
}

func (p *pager) await(compiled *wire.Request) *wire.Reply {
	p.leaveLane()
	replies, send := make(chan *wire.Reply, 1), p.table.send
	if p.reads == 0 { // it has been screened
		send = p.table.Send
	}
	send(compiled, p.deadline(), func(reply *wire.Reply) { replies <- reply })
	reply := <-replies
	p.table.Counter().CountReply(compiled, reply)
	return reply
}

// take filters items into the page for as long as its size and the filter's effort allow, and returns how many.
func (p *pager) take(items [][]byte) (taken int, err error) {
	for _, it := range items {
		p.effort += p.cost.Effort(it)
		if p.effort > expr.MaxEffort || p.stored >= pageBytes || len(p.out) >= pageJSON {
			break
		}
		p.stored += uint32(p.table.schema.StoredSize(it))
		if taken++; p.page.Filter.Holds(it) {
			if p.matched++; !p.page.CountOnly {
				p.putItem("", p.page.Projection.Apply(it))
			}
		}
	}
	switch p.scanned += uint32(taken); {
	case taken > 0:
		p.lastKey, err = p.table.schema.KeyOfItem(items[taken-1])
	case p.scanned == 0 && len(items) > 0:
		err = expr.ErrEffort // no page could get past this item
	}
	return taken, err
}

func (p *pager) putSummary() {
	p.put(`"Count":`, strconv.Itoa(int(p.matched)), `,"ScannedCount":`, strconv.Itoa(int(p.scanned)), ",")
	switch {
	case p.ended:
	case p.lastKey != nil:
		p.putItem(`"LastEvaluatedKey":`, p.table.schema.Attributes(p.lastKey))
	default:
		p.putItem(`"LastEvaluatedKey":`, item.Item{}.With(item.Attribute{
			Name: request.ResumeAttribute, Value: item.String(keyspace.Format(p.cursor.Hash)),
		}))
	}
	p.finish(p.page.Capacity, p.table.name, p.units)
}

// send is Shed and Send for a request that has already been decoded.
func (t *table) send(compiled *wire.Request, deadline time.Time, answer func(*wire.Reply)) {
	if compiled.Kind != wire.Request_SCAN {
		if reply := t.Shed(compiled.Hash, compiled.Kind == wire.Request_WRITE); reply != nil {
			answer(reply)
			return
		}
	}
	t.Send(compiled, deadline, answer)
}
