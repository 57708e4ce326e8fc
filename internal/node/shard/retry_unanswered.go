package shard

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// unanswered is the writes that a shard has been sent and has yet to answer, wherever they wait: for their leader, for tokens or for the log.
// Any of them may still take effect, even if its client has given up on it and sent it again.
//
// Those of one hash form a list, so that a write joins and leaves with no allocation.
type unanswered map[tableHash]*call

type tableHash struct{ table, hash uint64 }

// fellows is a write's place among the unanswered.
type fellows struct {
	newer, older *call
	name         [16]byte // zero until it is needed
}

func (c *call) writeName() [16]byte {
	if c.fellows.name == [16]byte{} {
		c.fellows.name = wire.WriteName(c.req.Key, c.req.RequestId)
	}
	return c.fellows.name
}

func (u *unanswered) add(c *call) {
	if *u == nil {
		*u = unanswered{}
	}
	key := tableHash{c.req.Table, c.req.Hash}
	if c.fellows.older = (*u)[key]; c.fellows.older != nil {
		c.fellows.older.fellows.newer = c
	}
	(*u)[key] = c
}

func (u unanswered) remove(c *call) {
	if c.req.Kind != wire.Request_WRITE {
		return
	}
	newer, older := c.fellows.newer, c.fellows.older
	c.fellows = fellows{}
	if older != nil {
		older.fellows.newer = newer
	}
	switch key := (tableHash{c.req.Table, c.req.Hash}); {
	case newer != nil:
		newer.fellows.older = older
	case older != nil:
		u[key] = older
	default:
		delete(u, key)
	}
}

// pick returns the writes that pass the test, in an order that a simulation can replay. They are tested in no order.
func (u unanswered) pick(test func(*call) bool) (picked []*call) {
	for _, c := range u {
		for ; c != nil; c = c.fellows.older {
			if test(c) {
				picked = append(picked, c)
			}
		}
	}
	slices.SortStableFunc(picked, func(a, b *call) int {
		return cmp.Or(cmp.Compare(a.req.Table, b.req.Table), cmp.Compare(a.req.Hash, b.req.Hash))
	})
	return picked
}

// redirectStrays follows the loss of any of a table's hashes. Their writes that are still with a job are sent to the next leader now, and not when it ends.
func redirectStrays(s *server, table uint64) {
	stray := func(c *call) bool {
		return c.req.Table == table && !c.inLog() && !s.tables.holder(table, c.req.Hash).leads()
	}
	for _, c := range s.unanswered.pick(stray) {
		s.tell(c, &wire.Reply{Status: wire.Reply_MISADDRESSED}, 0)
	}
}

// has takes a wire.WriteName.
func (u unanswered) has(table, hash uint64, name [16]byte) bool {
	for c := u[tableHash{table, hash}]; c != nil; c = c.fellows.older {
		if c.writeName() == name {
			return true
		}
	}
	return false
}
