package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A syncQueue holds the messages that vouch for a write until that write is durable. They leave in the order that they came.
type syncQueue []awaitedSync

type awaitedSync struct {
	ticket   uint64
	since    time.Duration
	messages []*raftpb.Message
}

func (q *syncQueue) await(now time.Duration, ticket uint64, messages []*raftpb.Message) {
	*q = append(*q, awaitedSync{ticket, now, messages})
}

// join puts messages that need no sync of their own behind those that wait, and reports whether there are any.
func (q syncQueue) join(messages []*raftpb.Message) bool {
	if len(q) == 0 {
		return false
	}
	last := &q[len(q)-1]
	last.messages = append(last.messages, messages...)
	return true
}

// release delivers what waited for this ticket or an earlier one.
func (q *syncQueue) release(ticket uint64, deliver func([]*raftpb.Message)) {
	for len(*q) > 0 && (*q)[0].ticket <= ticket {
		deliver((*q)[0].messages)
		*q = (*q)[1:]
	}
	if len(*q) == 0 {
		*q = nil
	}
}

// latest returns the last ticket that is waited for, or zero.
func (q syncQueue) latest() uint64 {
	if len(q) == 0 {
		return 0
	}
	return q[len(q)-1].ticket
}
