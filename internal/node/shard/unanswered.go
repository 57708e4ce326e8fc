package shard

import "heatsink/internal/rpc/wire"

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

// has takes a wire.WriteName.
func (u unanswered) has(table, hash uint64, name [16]byte) bool {
	for c := u[tableHash{table, hash}]; c != nil; c = c.fellows.older {
		if c.writeName() == name {
			return true
		}
	}
	return false
}
