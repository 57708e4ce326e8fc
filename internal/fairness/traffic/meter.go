package traffic

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

const (
	// A table's first exactUpTo requests with one outcome are all put down to their keys. After that ever
	// fewer are, with ever more weight, so that a million take the Meter's lock about 2,000 times.
	exactUpTo = 256
	// maxNameBytes is where a key's name is cut.
	maxNameBytes = 128
)

// A Meter counts one router's answers. It is safe for concurrent use, and its zero value is ready.
type Meter struct {
	mu     sync.Mutex
	active []*Counter // so that idle tables cost nothing
	sum    Sum        // of keys

	charged []*account // likewise, since the last TakeUnits
}

// A Counter is one table's part of a Meter. A nil one counts nothing.
type Counter struct {
	meter    *Meter
	table    string
	outcomes [len(Outcomes{})]atomic.Uint32
	account  account
	indexes  sync.Map // the accounts of its global indexes, by ID
}

// Counter returns a new counter. The Meter refers to it only while it has something to report.
func (m *Meter) Counter(table string, id uint64) *Counter {
	return &Counter{meter: m, table: table, account: account{table: id}}
}

// Count counts an answer at the cost of one atomic addition, and returns how many such there have been since the last Take.
func (c *Counter) Count(outcome wire.Refusal) uint32 {
	if c == nil {
		return 0
	}
	n := c.outcomes[min(int(outcome), len(c.outcomes)-1)].Add(1)
	if n == 1 {
		c.meter.mu.Lock()
		c.meter.active = append(c.meter.active, c)
		c.meter.mu.Unlock()
	}
	return n
}

// CountHot is Count for a key that its leader calls hot. The key may be nil, and isn't kept.
func (c *Counter) CountHot(outcome wire.Refusal, hash uint64, key item.Key) {
	weight := 1 + c.Count(outcome)/exactUpTo
	if c == nil || rand.Uint32N(weight) != 0 {
		return
	}
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	k := c.meter.sum.key(keyID{c.table, hash})
	if k.Requests += float64(weight); outcome.OverALimit() {
		k.Refused += float64(weight)
	}
	if k.Name == "" && len(key) > 0 {
		k.Name = nameOf(key)
	}
}

// CountReply counts the answer to a request that was sent.
func (c *Counter) CountReply(req *wire.Request, reply *wire.Reply) {
	outcome := reply.Refusal
	switch {
	case reply.Status == wire.Reply_NO_TABLE:
		return
	case reply.Rationed:
		outcome = wire.Refusal_HOT_KEY
	case reply.Status != wire.Reply_DONE && outcome == wire.Refusal_NOT_REFUSED:
		outcome = wire.Refusal_UNREACHABLE
	}
	c.Refuse(outcome, req.Kind == wire.Request_WRITE, req.Units, req.HalfPrice)
	if req.Kind != wire.Request_SCAN && (req.Heat > 0 || outcome == wire.Refusal_HOT_KEY && reply.Index == "") { // else it is a key of the index that is hot
		c.CountHot(outcome, req.Hash, req.Key)
	} else {
		c.Count(outcome)
	}
}

func nameOf(key item.Key) string {
	name := key.Name()
	if len(name) > maxNameBytes {
		name = name[:maxNameBytes] + "…"
	}
	return strings.ToValidUTF8(name, "")
}

// Take returns what has been counted since it was last called.
func (m *Meter) Take() *Sum {
	m.mu.Lock()
	active, sum := m.active, m.sum
	m.active, m.sum = nil, Sum{}
	m.mu.Unlock()
	for _, c := range active {
		t := sum.table(c.table)
		for i := range c.outcomes {
			n := float64(c.outcomes[i].Swap(0))
			t.Outcomes[i] += n
			sum.total[i] += n
		}
	}
	return &sum
}
