package shard

import (
	"testing"
	"time"
)

func TestNewsOfACommitWaitsForTheNextWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.wantSettled(1, "a", "b", "c")
	const writes = 10
	st.sent = 0
	for range writes {
		st.do(st.increment(1))
		st.run(700 * time.Millisecond)
	}
	if st.sent != 4*writes {
		t.Errorf("%d writes took %d messages, want an append to each follower and its answer", writes, st.sent)
	}
	st.run(time.Second)
	if want := st.holder("a", 1).replica.State(); !st.holder("b", 1).replica.State().EqualVT(want) {
		t.Error("a follower never heard that the last write was committed")
	}
}
