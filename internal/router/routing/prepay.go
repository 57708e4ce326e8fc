package routing

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

// As a rule each step pays for its own item. But a transaction may cost more than its table's budget has at one time. Its first locks would
// then be given up as stale while its last items waited for tokens. So its leaders have it pay the budget first, all at once, as a page does.

// addUpPrices tells each part the least that its table's items cost together, if there are several.
func addUpPrices(parts []*part) {
	for len(parts) > 0 {
		n := inFirstTable(parts)
		total := priceOf(parts[:n])
		for _, p := range parts[:n] {
			if n > 1 {
				p.tablePrice = total
			}
		}
		parts = parts[n:]
	}
}

func priceOf(parts []*part) (total uint32) {
	for _, p := range parts {
		total += p.leastPrice()
	}
	return total
}

// quote asks for every item's true price, which depends on what is stored, and begins the transaction again.
func quote(t *transaction) {
	t.mayQuote = false
	t.askPrices(t.parts, func() {
		addUpPrices(t.parts)
		t.begin()
	})
}

// askPrices has the parts quoted. One that gets no answer keeps its least price, and pays the rest by itself.
func (t *transaction) askPrices(parts []*part, then func()) {
	ask := func(p *part) *wire.Request {
		req := t.request(p, wire.Request_WRITE, &wire.Step{Role: wire.Step_QUOTE, Reads: !t.writes, Digest: t.digest, OtherDigest: t.otherDigest})
		req.Units, req.Step.TablePrice, req.PageStep, req.PageAgeNs = 1, 0, wire.PageStep_LATER_READ, int64(t.r.now-t.arrived)
		return req
	}
	t.each(parts, t.deadline-lastAttempt, ask, func(replies []*wire.Reply) {
		for i, reply := range replies {
			for _, quoted := range resultIn(reply).GetParts() {
				p := parts[i]
				t.notePrice(p, quoted.Units)
				p.prepaid, p.quote = p.prepaid && quoted.Units <= p.leastPrice(), quoted.Units // payForPartners may have paid the lower price
			}
		}
		then()
	})
}

// inFirstTable returns how many of some sorted parts share the first one's table.
func inFirstTable(parts []*part) (n int) {
	for n < len(parts) && parts[n].table == parts[0].table {
		n++
	}
	return n
}

// prepay pays for all the items of a part's table, and of each other table that has several, and begins the transaction again.
// If they paid in turn, each round would prepare the items of those that had paid, and spend their ceilings for nothing.
func prepay(t *transaction, dear *part) {
	payers := []*part{dear}
	for parts := t.parts; len(parts) > 0; parts = parts[inFirstTable(parts):] {
		if p := parts[0]; p.table != dear.table && p.tablePrice > 0 {
			payers = append(payers, p)
		}
	}
	pay := func(p *part) *wire.Request { return t.payment(p, p.tablePrice) }
	t.each(payers, t.deadline-lastAttempt, pay, func(replies []*wire.Reply) {
		for i, reply := range replies {
			if reply.Status != wire.Reply_DONE {
				t.refuse(payers[i], reply)
				return
			}
		}
		for _, p := range t.parts {
			if p.table == dear.table || p.tablePrice > 0 {
				p.prepaid, p.tablePrice = true, 0
			}
		}
		t.begin()
	})
}

// payment asks a part's leader for so many units of its table's budget.
func (t *transaction) payment(p *part, units uint32) *wire.Request {
	req := t.request(p, wire.Request_GET, &wire.Step{Role: wire.Step_PAY, Reads: !t.writes})
	req.PageStep, req.Units, req.Strong = wire.PageStep_PAYMENT, units, false
	return req
}

// payForPartners has a hot key's transaction pay at once for its cold items in a table that is short of tokens, and then carries on preparing.
// They get only what ordinary keys leave. One by one, many transactions would each get a part of that, and hold their locks while they waited for the rest.
// So would they if each paid only a part of its price. Where that is likely they are quoted first, which elsewhere would only slow bystanders.
func (a *attempt) payForPartners() {
	table := a.cold[slices.IndexFunc(a.cold, a.short)].table
	partners := slices.DeleteFunc(slices.Clone(a.cold), func(p *part) bool { return p.table != table || p.prepaid })
	if unquoted := slices.DeleteFunc(slices.Clone(partners), func(p *part) bool { return p.quote > 0 }); a.mayQuote && a.r.now < table.dearUntil && len(unquoted) > 0 {
		for _, p := range unquoted {
			p.quote = p.leastPrice() // so that it is asked only once
		}
		a.askPrices(unquoted, a.prepare)
		return
	}
	payer := partners[a.r.random.IntN(len(partners))]
	req := a.payment(payer, priceOf(partners))
	req.Step.OfHotKey, req.Step.Begun = true, a.reservation.part != nil && a.reservation.part.table == table
	a.send(payer, req, a.deadline-2*lastTry, func(reply *wire.Reply) {
		if reply.Status != wire.Reply_DONE {
			a.stopped, a.refusal = payer, reply
			a.abort()
			a.giveUp()
			return
		}
		for _, p := range partners {
			p.prepaid, p.tablePrice = true, 0
		}
		a.prepare()
	})
}

// notePrice remembers for a while that a table's items can cost more than their requests show.
func (t *transaction) notePrice(p *part, units uint32) {
	if units > wire.TransactionPrice*max(1, p.req.Units) {
		p.table.dearUntil = t.r.now + crowdLife
	}
}
