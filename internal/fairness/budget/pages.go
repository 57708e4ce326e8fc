package budget

import "time"

const (
	unitBytes = 4 << 10
	// A page is full at 1 MiB, as in DynamoDB. Under a limit of 64 units a second that would take over
	// pageSeconds of it, so the page is smaller, down to leastPageBytes.
	fullPageBytes, leastPageBytes = 1 << 20, 32 << 10
	pageSeconds                   = 4

	// A key that floods leaves nothing to be saved for a page. So once pages have had nothing for floodsTurn, it yields until one is paid for.
	floodsTurn = 3 * time.Second

	// tieMargin is more than the delay of a message. Hosts can't agree which of two pages is older if they are closer than that.
	tieMargin = 50 * time.Millisecond
)

// PageLimits bound a page of a Query or a Scan, and one read of it.
type PageLimits struct {
	// These two say where the page ends, so they depend on the table's settings alone.
	Bytes     int // it ends with the item that reaches this
	MostBytes int // but before one that would pass this, which is all that the budget can ever hold

	// These only say how it is read and paid for.
	ReadBytes  int    // one read stops before an item that would pass this, unless that is its first
	SmallUnits uint32 // a read that is the whole page, and costs no more, pays for it
	PaidUnits  uint32 // if not zero, all that the ceiling has been paid. The read owes the rest, but for its largest item
}

// Uncut returns the limits for a read that was cut at ReadBytes, has paid the ceiling so many units, and is to be made again in one piece.
func (l PageLimits) Uncut(paid uint32) PageLimits {
	l.ReadBytes, l.SmallUnits, l.PaidUnits = l.MostBytes, 0, paid
	return l
}

// PageLimitsOf returns those that follow from a table's read budget and the ceiling.
func PageLimitsOf(readBudget, ceiling uint64) PageLimits {
	bytes := func(units uint64) int { return int(min(units, 1<<16)) * unitBytes } // far more than any page
	return PageLimits{
		Bytes:      min(fullPageBytes, max(leastPageBytes, pageSeconds*bytes(min(readBudget, ceiling)))),
		MostBytes:  MostSeconds * bytes(readBudget),
		SmallUnits: uint32(min(readBudget/4, fullPageBytes/unitBytes)),
	}
}

// Spare returns how many units a hot key's request could have in all, if it has taken some and the level lets it by.
func (c *Ceiling) Spare(now time.Duration, taken float64) float64 {
	c.fill(now)
	return max(c.depth()/10, c.tokens+taken-c.depth()/2)
}

// A Turn makes the pages that wait for a limit take it in order of age. If they shared it, many would be half done when their time ran out,
// and a page that is a little dearer than the others would never be served.
//
// It remembers only the oldest page that has lately been turned down, so that page must keep asking.
type Turn struct{ since, until time.Duration }

// Behind reports whether a page that began then must let an older one go first.
func (t *Turn) Behind(now, since time.Duration) bool { return now < t.until && since > t.since }

// Wait notes a page that has been turned down, and will ask again within the given time.
func (t *Turn) Wait(now, since, again time.Duration) {
	if !t.Behind(now, since) {
		*t = Turn{since, now + again}
	}
}

// PageIsShort reports whether a page, on any node, has waited for floodsTurn and still finds that the table has too little saved for it.
func (a *Account) PageIsShort(now time.Duration) bool { return now < a.pageShortUntil }

// pageMayGather takes another node's survey for a page, and reports whether it is that page's turn.
func (a *Account) pageMayGather(now, age time.Duration, short, draws bool) bool {
	again := levelLife + a.surveyDelay()
	if a.pageTurn.Behind(now, now-age-tieMargin) {
		return false
	}
	a.pageTurn = Turn{now - age, now + again}
	if draws {
		a.pageTurn, a.pageDrawn, a.pageShortUntil = Turn{}, now, 0
	} else if short && min(age, now-a.pageDrawn) > floodsTurn {
		a.pageShortUntil = now + again
	}
	return true
}
