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
	readAll(t, twice, wire.Step_READ, func(before []*wire.Reply) {
		readAll(t, once, wire.Step_READ, func([]*wire.Reply) {
			readAll(t, twice, wire.Step_STAMP, func(after []*wire.Reply) {
				var moved *part
				for i, p := range twice {
					if len(before[i].Stamp) == 0 || !bytes.Equal(before[i].Stamp, after[i].Stamp) {
						moved, p.contended = p, true
					}
				}
				if moved != nil {
					t.tryAgain(moved)
				} else {
					t.conclude(wire.StepResult_OK)
				}
			})
		})
	})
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
				parts[i].result = &wire.TransactionResult_Part{Body: reply.Body, Units: reply.Units}
			}
		}
		then(replies)
	})
}
