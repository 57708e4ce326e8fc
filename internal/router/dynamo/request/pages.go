package request

import (
	"cmp"
	"math"
	"math/bits"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// maxSegments is DynamoDB's limit on a parallel Scan.
const maxSegments = 1_000_000

// A Page is one call of Query or Scan.
type Page struct {
	Reading
	Capacity  Capacity
	Filter    expr.Expr
	Limit     uint32 // of items read, before the filter; zero for none
	CountOnly bool
	IndexName string
	Source    Source // known after Start

	kind         wire.Request_Kind
	selectsAll   bool
	startKey     item.Item
	keyCondition expr.Expr      // of a Query
	reverse      bool           // of a Query
	segment      keyspace.Range // of a Scan
}

// Page decodes a Query or a Scan, but for its TableName.
func (p *Params) Page(kind wire.Request_Kind) (Page, error) {
	page := Page{kind: kind, Capacity: p.capacity(), startKey: p.attributes("ExclusiveStartKey")}
	if p.has("IndexName") {
		page.IndexName = p.text("IndexName")
		p.broken.tableName("IndexName", page.IndexName)
	}
	if kind == wire.Request_QUERY {
		p.query(&page)
	} else {
		p.scan(&page)
	}
	page.Limit = uint32(min(p.integer("Limit"), math.MaxInt32))
	p.selection(&page)
	return page, p.finish()
}

func (p *Params) query(page *Page) {
	if p.has("Limit") && p.integer("Limit") < 1 {
		p.broken.note("", "Limit", "Member must have value greater than or equal to 1")
	}
	if !p.has("KeyConditionExpression") && !p.has("KeyConditions") {
		p.fail(item.Invalid("Either the KeyConditions or KeyConditionExpression parameter must be specified in the request."))
	}
	page.reverse = p.has("ScanIndexForward") && !p.boolean("ScanIndexForward")
	s := olderQueryStyle
	if p.has("KeyConditionExpression") {
		s = queryStyle
	}
	e := p.expressions(s)
	page.keyCondition = e.condition("KeyConditionExpression", "KeyConditions")
	page.Filter, page.Reading = e.condition("FilterExpression", "QueryFilter"), e.reading()
	e.end()
}

func (p *Params) scan(page *Page) {
	if p.has("Limit") {
		p.broken.between("Limit", p.integer("Limit"), 1, math.MaxInt64)
	}
	page.segment = p.segment()
	e := p.expressions(scanStyle)
	page.Filter, page.Reading = e.condition("FilterExpression", "ScanFilter"), e.reading()
	e.end()
}

// segment returns the hashes that a Scan covers. They don't depend on the partitions,
// so the segments of a parallel Scan meet exactly, whatever splits meanwhile.
func (p *Params) segment() keyspace.Range {
	hasSegment, hasTotal := p.has("Segment"), p.has("TotalSegments")
	segment, total := p.integer("Segment"), p.integer("TotalSegments")
	p.broken.between("Segment", segment, 0, maxSegments-1)
	if hasTotal {
		p.broken.between("TotalSegments", total, 1, maxSegments)
	}
	switch {
	case hasSegment && !hasTotal:
		p.fail(item.Invalid("The TotalSegments parameter is required but was not present in the request when Segment parameter is present"))
	case hasTotal && !hasSegment:
		p.fail(item.Invalid("The Segment parameter is required but was not present in the request when parameter TotalSegments is present"))
	case hasTotal && segment >= total:
		p.fail(item.Invalidf("The Segment parameter is zero-based and must be less than parameter TotalSegments: "+
			"Segment: %d is not less than TotalSegments: %d", segment, total))
	case hasTotal && segment >= 0:
		start := func(i int64) uint64 { // i × 2^64 / total, which wraps to zero at the end
			hash, _ := bits.Div64(uint64(i%total), 0, uint64(total))
			return hash
		}
		return keyspace.Range{First: start(segment), Last: start(segment+1) - 1}
	}
	return keyspace.All
}

func (p *Params) selection(page *Page) {
	const specific, count, all, allProjected = 0, 1, 2, 3
	selected := p.enum("Select", "SPECIFIC_ATTRIBUTES", "COUNT", "ALL_ATTRIBUTES", "ALL_PROJECTED_ATTRIBUTES")
	projection := "ProjectionExpression"
	if p.has("AttributesToGet") {
		projection = "AttributesToGet"
	}
	switch projected := page.Projection != nil; {
	case selected == count && projected:
		p.fail(item.Invalid("Cannot specify the " + projection + " when choosing to get only the Count"))
	case selected >= all && projected:
		p.fail(item.Invalid("Cannot specify the " + projection + " when choosing to get " + p.text("Select")))
	case selected == allProjected && page.IndexName == "":
		p.fail(item.Invalid("ALL_PROJECTED_ATTRIBUTES can be used only when Querying using an IndexName"))
	case selected == specific && !projected:
		const missing = "Must specify the AttributesToGet or ProjectionExpression when choosing to get SPECIFIC_ATTRIBUTES"
		if page.kind == wire.Request_QUERY { // DynamoDB words the two calls' errors differently
			p.fail(violations{missing}.err())
		}
		p.fail(item.Invalid(missing))
	}
	page.CountOnly, page.selectsAll = selected == count, selected == all
}

// LastHash returns the last that a Scan covers.
func (page *Page) LastHash() uint64 { return page.segment.Last }

// Start returns the position at which the page begins. For a global index, the table is that index's hidden table.
func (page *Page) Start(table *wire.Table) (_ Cursor, err error) {
	if page.Source, err = page.sourceOf(table); err != nil {
		return Cursor{}, err
	}
	start := page.startScan
	if page.kind == wire.Request_QUERY {
		start = page.startQuery
	}
	c, err := start(keyspace.Seed(table.Seed))
	schema := page.Source.table
	return c, cmp.Or(err, page.Projection.CheckKeyPaths(schema), page.Filter.CheckKeyPaths(schema))
}

func (page *Page) startScan(seed keyspace.Seed) (Cursor, error) {
	c := Cursor{page: page, Hash: page.segment.First}
	if page.startKey != nil {
		key, err := page.Source.position(page.startKey)
		if err != nil {
			return c, item.Invalidf("%v: %v", errStartKey, err)
		}
		c.Hash, c.keys.Start = seed.Hash(key.Partition()), key.Next()
	}
	if !page.segment.Contains(c.Hash) {
		return c, item.Invalid("The provided starting key is invalid: Invalid ExclusiveStartKey. Please use ExclusiveStartKey with correct Segment.")
	}
	return c, nil
}

func (page *Page) startQuery(seed keyspace.Seed) (Cursor, error) {
	schema := page.Source.key()
	keys, err := expr.KeyRange(page.keyCondition, schema)
	if err != nil {
		return Cursor{}, err
	}
	for _, name := range []string{schema.Partition.Name, schema.Sort.Name} {
		if schema.IsKey(name) && page.Filter.Mentions(name) {
			return Cursor{}, item.Invalid("Filter Expression can only contain non-primary key attributes: Primary key attribute: " + name)
		}
	}
	keys = page.Source.positions(keys)
	c := Cursor{page: page, partition: keys.Start.Partition(), keys: keys}
	c.Hash = seed.Hash(c.partition)
	if page.startKey != nil {
		key, err := page.Source.position(page.startKey)
		if err != nil {
			return c, errStartKey
		}
		if !keys.Contains(key) {
			return c, item.Invalid("The provided starting key is outside query boundaries based on provided conditions")
		}
		c.keys = keys.After(key, page.reverse)
	}
	return c, nil
}

const errStartKey item.Invalid = "The provided starting key is invalid"

// A Cursor is how far a Page has got. It is a hash and a key, never a partition,
// so it means the same after a split.
type Cursor struct {
	Hash      uint64
	page      *Page
	partition item.Key // of a Query
	keys      item.KeyRange
}

// Compile returns the request that reads on from here, for a page that has taken so many bytes. Unless they are zero,
// it stops at so many more items, and with the item that reaches so many more bytes.
func (c *Cursor) Compile(taken, items, bytes uint32) (*wire.Request, error) {
	read := wire.RangeRead{
		Start: c.keys.Start, End: c.keys.End, Reverse: c.page.reverse,
		Index: c.page.Source.through, LastHash: c.page.segment.Last, Limit: items, MaxBytes: bytes, Taken: taken,
	}
	body, err := read.MarshalVT()
	return &wire.Request{Kind: c.page.kind, Hash: c.Hash, Key: c.partition, Body: body, Strong: c.page.Strong, HalfPrice: c.page.HalfPrice, Units: 1}, err
}

// Payment returns the request that charges a page to the budget. The cursor is where the page began.
func (c *Cursor) Payment(units uint32) *wire.Request {
	return &wire.Request{Kind: c.page.kind, Hash: c.Hash, Key: c.partition, Units: units, HalfPrice: c.page.HalfPrice, PageStep: wire.PageStep_PAYMENT}
}

// Instalment returns the request that charges a ceiling for a read of the page that was sent to the hash.
func (c *Cursor) Instalment(hash uint64, owed uint32) *wire.Request {
	req := c.Payment(owed)
	req.Hash, req.PageStep = hash, wire.PageStep_INSTALMENT
	return req
}

// EndsAt reports whether a Query's key condition allows no key after this one. In an index, items can share a key.
func (c *Cursor) EndsAt(key item.Key) bool {
	if c.page.kind != wire.Request_QUERY || c.page.IndexName != "" {
		return false
	}
	rest := c.keys.After(key, c.page.reverse)
	return !c.page.Source.table.HasSort() || string(rest.Start) >= string(rest.End)
}

// Advance moves past what a request read.
func (c *Cursor) Advance(result *wire.ReadResult) {
	switch {
	case c.page.kind == wire.Request_QUERY:
		c.keys = c.keys.After(result.LastKey, c.page.reverse)
	case result.Stop == wire.ReadResult_PARTITION:
		c.Hash, c.keys.Start = result.NextHash, nil
	default:
		c.Hash, c.keys.Start = result.NextHash, item.Key(result.LastKey).Next()
	}
}
