package dynamo

import (
	"sync/atomic"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// A screening is a call for one item, of which nothing but the key may be decoded.
type screening struct {
	call     *call
	keyParam string
}

// shed returns nil unless the call is to be refused as a hot key's. It takes the partition key.
func (s screening) shed(key item.Key, write bool) error {
	c, t := s.call, &s.call.table
	hash := t.hash(key)
	if write && t.HasBans(hash) {
		if attempt := s.write(); attempt != nil {
			refusal, denied := t.ShedWrite(attempt)
			if !noteShed(c, refusal, hash, attempt.Key, true) {
				return nil
			} else if denied {
				return &c.shed
			}
			return s.refuseUnlessSeen()
		}
	}
	if t.schema.HasSort() && t.ShedsByItem(hash) {
		key = c.params.PrimaryKey(s.keyParam, t.schema)
	}
	if noteShed(c, t.Shed(hash, key, write), hash, key, write) {
		return s.refuseUnlessSeen()
	}
	return nil
}

// write returns what tells the call's write from others, or nil if no attempt can have been valid.
func (s screening) write() *wire.Request {
	c := s.call
	key := c.params.PrimaryKey(s.keyParam, c.table.schema)
	id, err := c.requestID()
	if key == nil || err != nil {
		return nil
	}
	return placeAttempt(c, &wire.Request{Hash: c.table.hash(key), Key: key, RequestId: id})
}

// noteShed takes the table's word, and reports whether the call is to be refused with c.shed. A call may ask only once, since each time is another chance to be refused.
func noteShed(c *call, reply *wire.Reply, hash uint64, key item.Key, write bool) bool {
	c.screened = true
	if reply != nil {
		c.table.Counter().CountHot(reply.Refusal, hash, key)
		c.table.Counter().Refuse(reply.Refusal, write, 1, false)
		c.shed = c.table.refusal(reply, write)
	}
	return reply != nil
}

// shedEntry is for an entry of a batch, and answers as Table.ShedWrite does.
func shedEntry(c *call, t *table, req *wire.Request) (refusal *wire.Reply, denied bool) {
	if req.Bannable() && t.HasBans(req.Hash) {
		return t.ShedWrite(placeAttempt(c, req))
	}
	return t.Shed(req.Hash, req.Key, req.Kind == wire.Request_WRITE), false
}

// slowClocks has, by tables' IDs, the Unix second until which their writes are to say wire.Request.SlowClocks.
// Such a client may not have written to a hot key's node yet, so every leader is told. Tables that share a slot share the warning.
type slowClocks [1 << 12]atomic.Int64

const slowClockMemory = time.Minute

func (s *slowClocks) note(now time.Time, table uint64) {
	s[table%uint64(len(s))].Store(now.Add(slowClockMemory).Unix())
}

func (s *slowClocks) seen(now time.Time, table uint64) bool {
	return now.Unix() < s[table%uint64(len(s))].Load()
}
