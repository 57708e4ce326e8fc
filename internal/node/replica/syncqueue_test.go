package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestMessagesLeaveInOrderAndOnlyAfterTheirSync(t *testing.T) {
	var q syncQueue
	var sent []uint64
	to := func(id uint64) []*raftpb.Message { return []*raftpb.Message{{To: &id}} }
	deliver := func(messages []*raftpb.Message) {
		for _, m := range messages {
			sent = append(sent, m.GetTo())
		}
	}
	q.await(0, 5, to(1))
	q.join(to(2))
	q.await(0, 7, to(3))
	if q.release(6, deliver); !slices.Equal(sent, []uint64{1, 2}) || q.latest() != 7 {
		t.Errorf("it sent %v, and waits for %d", sent, q.latest())
	}
	if q.release(7, deliver); len(sent) != 3 || q.latest() != 0 || q.join(to(4)) {
		t.Errorf("it sent %v, and still holds %v", sent, q)
	}
}
