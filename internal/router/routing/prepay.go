package routing

import "heatsink/internal/rpc/wire"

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
// An item that gets no answer keeps its least price, and pays the rest by itself.
func quote(t *transaction) {
	t.mayQuote = false
	ask := func(p *part) *wire.Request {
		req := t.request(p, wire.Request_WRITE, &wire.Step{Role: wire.Step_QUOTE, Reads: !t.writes, Digest: t.digest, OtherDigest: t.otherDigest})
		req.Units, req.Step.TablePrice, req.PageStep, req.PageAgeNs = 1, 0, wire.PageStep_LATER_READ, int64(t.r.now-t.arrived)
		return req
	}
	t.each(t.parts, t.deadline-lastAttempt, ask, func(replies []*wire.Reply) {
		for i, reply := range replies {
			for _, quoted := range resultIn(reply).GetParts() {
				t.parts[i].quote = quoted.Units
			}
		}
		addUpPrices(t.parts)
		t.begin()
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
	pay := func(p *part) *wire.Request {
		req := t.request(p, wire.Request_GET, &wire.Step{Role: wire.Step_PAY, Reads: !t.writes})
		req.PageStep, req.Units, req.Strong = wire.PageStep_PAYMENT, p.tablePrice, false
		return req
	}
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
