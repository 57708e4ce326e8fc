package routing

import (
	"bytes"
	"slices"

	"heatsink/internal/rpc/wire"
)

// readTwice tries a transaction of reads without locks or log entries. It reads every item, and then asks whether any has been locked or changed since. If none has,
// they all had those values at every moment between the two rounds. A hot item would seldom stand so still, so it is read once, at such a moment.
// If that fails, the transaction takes locks like one that writes, and so can't be starved.
func readTwice(t *transaction) {
	twice, once := t.parts, []*part(nil)
	if anchor := t.anchor(); len(t.parts) == 1 || t.heat(anchor) > 0 {
		twice, once = slices.DeleteFunc(slices.Clone(t.parts), func(p *part) bool { return p == anchor }), []*part{anchor}
	}
	readScoutsFirst(t, twice, func() {
		readAll(t, once, wire.Step_READ, func([]*wire.Reply) {
			readAll(t, twice, wire.Step_STAMP, func(after []*wire.Reply) {
				var moved *part
				for i, p := range twice {
					if len(p.stamp) == 0 || !bytes.Equal(p.stamp, after[i].Stamp) {
						moved, p.contended = p, true
					}
				}
				if moved != nil {
					t.tooLarge = bytesRead(t.parts) > wire.MaxStepBytes
					t.tryAgain(moved)
				} else {
					t.conclude(wire.StepResult_OK)
				}
			})
		})
	})
}

func bytesRead(parts []*part) (total int) {
	for _, p := range parts {
		total += len(p.result.Body)
	}
	return total
}

// readScoutsFirst is the first round. As a rule it has no scouts, and takes one round trip.
//
// Over a budget, each item is refused by chance. A transaction that sent all its items at once would seldom get them all, and the budget
// would go to reads that are thrown away. So a table that is short of tokens is first sent only one item, the scout, whose admission
// decides for the others. Writes have refunds instead. See journal/bugs/f44-wasted-budgets.md.
func readScoutsFirst(t *transaction, parts []*part, then func()) {
	scouts := pickScouts(t, parts)
	readAll(t, scouts, wire.Step_READ, func([]*wire.Reply) {
		for _, p := range t.parts {
			p.begun = slices.ContainsFunc(scouts, func(scout *part) bool { return scout.table == p.table })
		}
		rest := slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return slices.Contains(scouts, p) })
		readAll(t, rest, wire.Step_READ, func([]*wire.Reply) { then() })
	})
}

// pickScouts returns one part for each table that is short of tokens and has several of them.
// It picks at random, or the leaders of the lowest hashes would get all the scouts.
func pickScouts(t *transaction, parts []*part) (scouts []*part) {
	for len(parts) > 0 {
		n := inFirstTable(parts)
		if n > 1 && t.short(parts[0]) {
			scouts = append(scouts, parts[t.r.random.IntN(n)])
		}
		parts = parts[n:]
	}
	return scouts
}

// readAll calls then unless one of the reads is refused, which ends the transaction.
func readAll(t *transaction, parts []*part, role wire.Step_Role, then func([]*wire.Reply)) {
	request := func(p *part) *wire.Request { return t.request(p, wire.Request_GET, &wire.Step{Role: role}) }
	t.each(parts, t.deadline, request, func(replies []*wire.Reply) {
		for i, reply := range replies {
			if reply.Status != wire.Reply_DONE {
				t.refuse(parts[i], reply)
				return
			}
			if role == wire.Step_READ {
				parts[i].result, parts[i].stamp = &wire.TransactionResult_Part{Body: reply.Body, Units: reply.Units}, reply.Stamp
			}
		}
		then(replies)
	})
}
