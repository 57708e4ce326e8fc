package replica

import (
	"testing"

	"go.etcd.io/raft/v3"
)

func TestAReadWaitsForARoundThatBeganAfterItAndForTheLog(t *testing.T) {
	var q reads
	early := q.join()
	first := q.start(5)
	late := q.join()
	second := q.start(5)
	if late <= early || q.start(5) != nil {
		t.Fatalf("reads joined rounds %d and %d, or a round began that nobody wanted", early, late)
	}
	if round := q.confirm(5, 19, []raft.ReadState{{Index: 20, RequestCtx: first}}); round != 0 {
		t.Errorf("round %d is answered before its index is applied", round)
	}
	if round := q.confirm(5, 20, []raft.ReadState{{Index: 21, RequestCtx: second}}); round != early {
		t.Errorf("round %d is answered, want %d", round, early)
	}
	if round := q.confirm(5, 21, nil); round != late || q.waiting() {
		t.Errorf("round %d is answered, want %d", round, late)
	}
}

func TestARoundOfAnEarlierTermConfirmsNothing(t *testing.T) {
	var old, q reads
	old.join()
	q.join()
	q.start(6)
	if round := q.confirm(6, 20, []raft.ReadState{{Index: 1, RequestCtx: old.start(5)}}); round != 0 {
		t.Errorf("round %d is answered", round)
	}
	if q.stuck() || !q.stuck() {
		t.Error("it should be stuck from the second inspection on")
	}
}
