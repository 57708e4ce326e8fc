package budget

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// A cell's pool calls on all of its hosts at most this often, which bounds what its keeper sends.
	// It is also how long the table's pool is kept waiting for a host that doesn't answer.
	cellCensusGap = roundGap / 2
	// detour is what tokens must have left besides, since they may pass through two more pools.
	detour = roundGap
	// A keeper that the table's pool has called on speaks for its cell for this long.
	appointmentLife = 3 * roundGap
)

// A CellPool is the pool of one cell, for a table that has too many hosts for one keeper to call on.
//
// To the cell's accounts it is the pool. To the table's pool it is one large account: it asks for what the cell's hosts
// can't spare, and answers a call with a census of them. So a keeper's work follows the size of a cell, or the number of cells.
// Only the table's pool knows the level, and a cell's passes that on.
//
// Any host can keep one, and does so when it is asked or called. Everybody tries a cell's hosts in the same order,
// and accounts follow the keeper that the table's pool calls on. Two pools in one cell only cost messages.
type CellPool struct {
	pool  *Pool
	loans borrower // from the table's pool

	news      news // from the table's pool
	newsUntil time.Duration
	caller    *caller // that waits for an answer
	last      round   // the census before the pool's latest round
}

// A caller is the table's pool, and its call.
type caller struct {
	address string
	m       *wire.AdmissionMessage
	at      time.Duration
	served  bool // a census has begun for it
}

// NewCellPool returns an empty pool for the cell of Terms.Cell.
func NewCellPool(terms *Terms) *CellPool {
	c := &CellPool{pool: NewPool(terms)}
	c.pool.cell = c
	return c
}

// ForCell reports whether a node with these terms should give the message to its CellPool.
func (t *Terms) ForCell(m *wire.AdmissionMessage) bool {
	upward := m.Kind == wire.AdmissionMessage_ASK || m.Kind == wire.AdmissionMessage_SPILL
	return len(t.Cell) > 0 && upward != m.BetweenPools && m.Kind <= wire.AdmissionMessage_SPILL
}

// Receive takes an account's ASK or SPILL, or a LOAN or CALL of the table's pool. Call Tick after it.
func (c *CellPool) Receive(now time.Duration, from string, m *wire.AdmissionMessage) {
	p := c.pool
	if !m.BetweenPools {
		p.Receive(now, from, m)
		return
	}
	p.bucket.expire(now)
	c.news, c.newsUntil = newsOf(now, m), now+levelLife+p.terms.Delay
	if m.Kind == wire.AdmissionMessage_CALL {
		if c.caller != nil {
			c.answer(now)
		}
		p.asked, c.caller = now, &caller{address: from, m: m, at: now}
	} else if m.Boot == p.terms.Boot {
		c.loans.receive(p.terms, from, m, p.bucket.accept(m))
		p.serve(now)
	}
}

// Expired is as Account.Expired.
func (c *CellPool) Expired(now time.Duration) float64 { return c.pool.Expired(now) }

// Forsaken reports whether nobody has any use for it.
func (c *CellPool) Forsaken(now time.Duration) bool {
	return now-c.pool.asked > homesGap || len(c.pool.terms.Cell) == 0
}

// tell returns what the cell's accounts are to believe of the table. A cell that is cut off goes by its own tokens.
func (c *CellPool) tell(now time.Duration) news {
	switch {
	case now < c.newsUntil:
		return c.news
	case !c.loans.inReach(now):
		return news{level: c.pool.levelAt(now), partial: true}
	}
	return news{level: 1}
}

// reserved is what other cells' ordinary keys need. It comes after the cell's own, and before what those only want.
func (c *CellPool) reserved() float64 {
	if c == nil || c.caller == nil {
		return 0
	}
	return c.caller.m.Need
}

// Tick answers the table's pool, calls on the cell's hosts, and borrows what they lack. It says when to call again.
func (c *CellPool) Tick(now time.Duration) time.Duration {
	s := c.pool.shortage(now)
	next := Never
	if c.caller != nil {
		next = c.serveCaller(now, s)
	} else if s.presses() || now >= c.newsUntil && c.tell(now).level < 1 {
		next = c.callHosts(now, s)
	}
	return min(next, c.borrow(now, c.pool.shortage(now)))
}

// censusEnd is when the latest round has had its time, if it is a census.
func (c *CellPool) censusEnd() time.Duration {
	if r := &c.pool.round; r.called == len(c.pool.terms.Cell) {
		return r.at + cellCensusGap + c.pool.terms.Delay
	}
	return 0
}

// callHosts is for the cell's own needs. While the table is contended its pool sets the pace, unless it falls silent.
func (c *CellPool) callHosts(now time.Duration, s shortage) time.Duration {
	p, contended := c.pool, c.tell(now).level < 1
	end := max(p.round.end(contended && !s.urgent)+p.terms.Delay, c.censusEnd())
	if contended && !s.urgent && now < c.newsUntil {
		end += roundGap
	}
	if now < end {
		return end
	}
	c.remember()
	p.begin(now, now-end, contended, s)
	return now + widenGap + p.terms.Delay
}

func (c *CellPool) remember() {
	if c.censusEnd() > 0 {
		c.last = c.pool.round
	}
}

func (c *CellPool) serveCaller(now time.Duration, s shortage) time.Duration {
	p, call := c.pool, c.caller
	if now < c.censusEnd() && (!call.served || p.round.awaited > 0) {
		return c.censusEnd()
	}
	if call.served {
		c.answer(now)
		return c.Tick(now)
	}
	s.unmet, s.needed = s.unmet+max(call.m.Want, call.m.Need), s.needed+call.m.Need
	call.served = true
	c.remember()
	p.begin(now, 0, true, s)
	return c.censusEnd()
}

// answer gives the table's pool what the cell can spare, and the sums of the census. If hosts are slow to answer, it has those of the one before.
func (c *CellPool) answer(now time.Duration) {
	p, call := c.pool, c.caller
	c.caller = nil
	census := p.round
	if census.slice < wholeShare*c.last.slice && census.awaited > 0 && now-c.last.at < askLife+p.terms.Delay {
		census = c.last
	}
	spill := Decline(call.m)
	spill.BetweenPools, spill.Slice, spill.Stock = true, census.slice, census.stock
	p.demand.handOver(now, spill)
	spill.Waiting = census.waiting
	if now < p.mild.until {
		spill.Mild, spill.RefusedKeys = float32(p.mild.Asked), uint32(p.mild.Refused)
	}
	life := now + p.loanLife() + detour
	have := p.bucket.lasting(life)
	spare := max(0, have-poolSeconds*p.lent.rate/2)
	spill.Spare = spare + census.spare
	p.bucket.give(spill, call.at, life, max(min(call.m.Want, spare), call.m.Need))
	p.terms.Send(call.address, spill)
	p.serve(now)
}

// borrow asks the table's pool once a call on all of the cell's hosts has left it short.
func (c *CellPool) borrow(now time.Duration, s shortage) time.Duration {
	p := c.pool
	if !s.presses() || c.censusEnd() == 0 || now-p.round.at > askLife+p.terms.Delay {
		return Never
	}
	due := c.loans.nextAsk
	if p.round.awaited > 0 && now-c.last.at > askLife+p.terms.Delay {
		due = max(due, c.censusEnd())
	}
	if now < due {
		return due
	}
	m := &wire.AdmissionMessage{
		Kind: wire.AdmissionMessage_ASK, BetweenPools: true, Write: p.terms.Write, Boot: p.terms.Boot, StampNs: int64(now),
		Want: s.shortfall(), Need: max(0, s.needed-s.have),
	}
	if i := slices.IndexFunc(p.asks, func(a *ask) bool { return a.least > s.have }); i >= 0 {
		m.Least = p.asks[i].least - s.have
	}
	c.loans.ask(now, p.terms, m, c.loans.askTable)
	return c.loans.nextAsk
}

// firstKeeper is the host of a cell that everybody tries first. A table's two budgets have different ones.
func (t *Terms) firstKeeper(cell []string) string {
	i := t.Table % uint64(len(cell))
	if t.Write {
		i += uint64(len(cell) / 2)
	}
	return cell[i%uint64(len(cell))]
}

// nextKeeper is the host to try after one that doesn't answer. A directory lists them so that it is in another zone.
func nextKeeper(cell []string, silent string) string {
	return cell[(slices.Index(cell, silent)+1)%len(cell)]
}

// keepers are the hosts that a table's pool calls on, one for each cell.
type keepers []keeper

type keeper struct {
	address string
	missed  int // calls since it last answered
}

// call returns whom to call on for a cell, and notes that it is.
func (ks *keepers) call(terms *Terms, i int) string {
	k, cell := ks.of(terms, i), terms.Cells[i].Hosts
	if k.missed++; k.missed > outOfReach {
		*k = keeper{nextKeeper(cell, k.address), 1}
	}
	return k.address
}

func (ks *keepers) of(terms *Terms, i int) *keeper {
	if len(*ks) != len(terms.Cells) {
		*ks = make(keepers, len(terms.Cells))
	}
	k, cell := &(*ks)[i], terms.Cells[i].Hosts
	if !slices.Contains(cell, k.address) {
		*k = keeper{address: terms.firstKeeper(cell)}
	}
	return k
}

// hear takes a cell's answer. A late one brings its sender back, or on a slow network no keeper would last.
func (ks keepers) hear(terms *Terms, from string) {
	i := slices.IndexFunc(ks, func(k keeper) bool { return k.address == from })
	if i < 0 {
		i = slices.IndexFunc(terms.Cells, func(cell *wire.Cell) bool { return slices.Contains(cell.Hosts, from) })
	}
	if i >= 0 && i < len(ks) && ks[i].missed > 0 {
		ks[i] = keeper{address: from}
	}
}
