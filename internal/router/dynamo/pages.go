package dynamo

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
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
	// fixedPageTime is how long a fixed page goes on before it is refused. It leaves the last read some of itemTimeout.
	fixedPageTime = 3 * time.Second
	// A fixed page ends with the partition that takes its cost to fixedPageSeconds of the budget, or its reads to fixedPageReads.
	// Each partition costs a unit and a round trip, so a page without these bounds might never be read in fixedPageTime.
	fixedPageSeconds, fixedPageReads = 2, 256
	// leastPause comes before a refused read of a fixed page is sent again.
	leastPause = 20 * time.Millisecond
)

var errPageLate = &refusal{reason: wire.Refusal_BUSY, detail: "The page could not be read whole in time, and a paginator might give items twice after a shorter one"}

// A pager fills one page from as many reads as it takes. Each read is admitted on
// its own, is kept small by its leader, and stays within one partition.
//
// A caller that may ask again gets a fixed page: the items that one read would return if the table had one partition.
// That depends on the data and the settings, and not on load, nor on splits short of fixedPageSeconds and fixedPageReads.
// If any of its reads fails it is refused, and never cut short, and the SDK's retry goes on with it.
// Other callers may not follow LastEvaluatedKey, and get as much as there is time for.
type pager struct {
	*call
	page   request.Page
	cursor request.Cursor
	cost   expr.Cost // of the filter
	fixed  bool
	// A paginator's pages end wherever whole ones of its Limit would, so a short one leaves the rest of that to the next.
	// Otherwise a page would go past a MaxItems that is a multiple of the Limit. Botocore drops the end of such a page
	// but keeps its LastEvaluatedKey, and a caller that goes on from there skips items.
	keepsStep bool
	pageProgress
}

// pageProgress is what a page's reads have come to, but for the items and the cursor.
type pageProgress struct {
	size                    uint32 // the bytes of items at which it is full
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
	may, sure := asksAgain(c.http.Header.Get("user-agent"))
	p := pager{call: c, fixed: may, keepsStep: sure, pageProgress: pageProgress{size: pageBytes}}
	var err error
	p.page, err = c.params.Page(kind)
	if err := c.opened(err); err != nil {
		return err
	}
	if p.cursor, err = p.page.Start(p.table.schema, p.table.seed); err != nil {
		return c.misfit(&c.table, err)
	}
	if p.keepsStep && p.page.Rest > 0 {
		p.page.Limit = min(p.page.Limit, p.page.Rest)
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
	fill := p.fill
	if p.fixed {
		fill = p.fillFixed
	}
	if err := fill(); err != nil {
		return err
	}
	if !p.page.CountOnly {
		c.putEnd("],")
	}
	p.putSummary()
	return nil
}

func (p *pager) fill() error {
	for !p.ended && !p.full() && (p.reads == 0 || time.Since(p.start) <= pageTime) && p.hold() {
		if err := p.readOn(); err != nil {
			if p.reads == 0 {
				return err
			}
			break // What was read has been paid for. If the trouble lasts, the next page reports it.
		}
	}
	return nil
}

// fillFixed goes on from the call's last attempt, and leaves what it can't finish to the next.
func (p *pager) fillFixed() error {
	id := p.http.Header.Get(sdkIDHeader)
	if len(id) == 0 {
		return p.readWhole()
	}
	key := string(digest([]byte(p.caller.Id), binary.AppendUvarint(nil, p.table.id), id, p.body))
	if kept := p.server.unfinished.take(time.Now(), key); kept != nil {
		p.pageProgress, p.out = kept.pageProgress, append(p.out[:0], kept.out...)
		p.cursor.Advance(&wire.ReadResult{Stop: wire.ReadResult_PARTITION, NextHash: kept.nextHash})
	}
	err := p.readWhole()
	if _, refused := err.(*refusal); refused && p.reads > 0 { // it is at the start of a partition, since any other read ends the page
		p.lastKey = bytes.Clone(p.lastKey)
		p.server.unfinished.keep(time.Now(), &unfinishedPage{key: key, pageProgress: p.pageProgress, nextHash: p.cursor.Hash, out: bytes.Clone(p.out)})
	}
	return err
}

func (p *pager) readWhole() error {
	for began := p.reads; !p.ended && !p.full(); {
		if p.reads > began && p.timeLeft() < 0 || !p.hold() {
			return errPageLate
		}
		if err := p.readOn(); err != nil {
			return err
		}
	}
	return nil
}

// asksAgain reports whether the caller may be, and whether it surely is, a paginator of botocore, on which boto3 and the AWS CLI are built. To resume in the middle
// of a page, that asks for the page again and drops the items that it has given out. If the page is shorter, it gives some out twice.
// Its features are listed as in "m/D,C,Z", where C is for a paginator. Version 2 of the CLI has its own copy of botocore, and doesn't name it.
// Older releases list no features. The CLI then may be one, since it pages unless it is told not to, and boto3 most likely isn't.
func asksAgain(userAgent []byte) (may, sure bool) {
	_, rest, listed := bytes.Cut(userAgent, []byte(" m/"))
	features, _, _ := bytes.Cut(rest, []byte(" "))
	cli := bytes.HasPrefix(userAgent, []byte("aws-cli/"))
	botocore := cli || bytes.Contains(bytes.ToLower(userAgent), []byte("botocore/"))
	sure = botocore && slices.ContainsFunc(bytes.Split(features, []byte(",")), func(feature []byte) bool { return string(feature) == "C" })
	return sure || cli && !listed, sure
}

func (p *pager) atLimit() bool {
	return p.page.Limit > 0 && p.scanned >= p.page.Limit || p.stored >= pageBytes
}

// room returns about how many more bytes of items the page can take, so that few are read and paid for in vain.
func (p *pager) room() uint32 {
	if p.stored <= p.bytes || p.fixed {
		return p.size - p.bytes
	}
	return 1 + uint32(uint64(pageBytes-p.stored)*uint64(p.bytes)/uint64(p.stored))
}

func (p *pager) full() bool {
	return p.atLimit() || p.bytes >= p.size || len(p.out) >= pageJSON || p.effort > expr.MaxEffort
}

// timeLeft is for a fixed page.
func (p *pager) timeLeft() time.Duration { return fixedPageTime - time.Since(p.start) }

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
	compiled, err := p.cursor.Compile(items, p.room(), p.fixed && p.scanned > 0)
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
	if p.fixed {
		p.fit(&result, reply.Units)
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

// fit learns a fixed page's size from a read.
func (p *pager) fit(result *wire.ReadResult, units uint32) {
	if result.Stop == wire.ReadResult_PARTITION {
		p.size = min(p.size, result.MaxUnits*item.ReadUnitBytes)
		if uint64(p.units+units) >= fixedPageSeconds*result.ReadBudget || p.reads+1 >= fixedPageReads {
			p.size = 0
		}
		return
	}
	p.size = 0 // nothing more fits, or nothing is left
}

func (p *pager) await(compiled *wire.Request) *wire.Reply {
	p.leaveLane()
	replies, send := make(chan *wire.Reply, 1), p.table.send
	if p.reads == 0 { // it has been screened
		send = p.table.Send
	}
	for {
		sent := compiled.CloneVT() // Send keeps what it is given
		send(sent, p.deadline(), func(reply *wire.Reply) { replies <- reply })
		reply := <-replies
		pause := max(leastPause, time.Duration(reply.RetryAfterMs)*time.Millisecond)
		if !p.fixed || p.reads == 0 || !lacksTokens(reply) || pause > p.timeLeft() {
			p.table.Counter().CountReply(sent, reply)
			return reply
		}
		time.Sleep(pause)
	}
}

// lacksTokens reports whether a read was refused only until there are tokens. An overloaded cluster isn't asked twice.
func lacksTokens(reply *wire.Reply) bool {
	return reply.Status == wire.Reply_REFUSED && reply.Least == 0 &&
		(reply.Refusal == wire.Refusal_HOT_KEY || reply.Refusal == wire.Refusal_PARTITION_CEILING || reply.Refusal == wire.Refusal_TABLE_BUDGET)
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
	if !p.ended {
		p.putItem(`"LastEvaluatedKey":`, p.position())
	}
	p.finish(p.page.Capacity, &p.table, price{units: p.units})
}

// position returns where the next page begins.
func (p *pager) position() (key item.Item) {
	if p.lastKey != nil {
		key = p.table.schema.Attributes(p.lastKey)
	} else {
		key = request.ResumeKey(p.cursor.Hash, p.table.schema, p.table.seed)
	}
	if p.keepsStep && p.scanned < p.page.Limit {
		key = request.WithRest(key, p.page.Limit-p.scanned, p.table.schema)
	}
	return key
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
