package shard

import (
	"testing"
	"time"

	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

// In each story b returns on a copy of its disk that has no replica of a piece, and has forgotten a write that only a and b had.
// It hears of the piece only from c, and must not take it for one that was born since.
func TestAnOldDiskDoesNotCountForAPieceThatItHasForgotten(t *testing.T) {
	before := func(st *stage) *memory.Engine {
		old := st.actors["b"].disk.Clone()
		st.admin(loggedSplitAt, splitOp())
		return old
	}
	between := func(st *stage) *memory.Engine {
		st.kill("b")
		st.admin(loggedSplitAt, splitOp())
		st.outrunLog(1)
		st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.Partition != firstPartition }
		st.resume("b")
		st.run(5 * time.Second)
		st.drop = nil
		return st.actors["b"].disk.Clone()
	}
	missAnotherSplit := func(st *stage) {
		st.kill("b")
		st.admin(loggedSplitAt/2, splitOp())
		st.outrunLog(1)
		st.resume("b")
	}
	for name, story := range map[string]struct {
		splitAndCopy func(*stage) *memory.Engine
		parentWaits  bool
		then         func(*stage)
	}{
		"the parent is still recovering":            {splitAndCopy: before, parentWaits: true},
		"the parent comes by snapshot":              {splitAndCopy: before},
		"and later gives up another range":          {splitAndCopy: before, then: missAnotherSplit},
		"the copy shows that the range was vacated": {splitAndCopy: between},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.rebootAll()
			st.cutLogsEarly()
			old := story.splitAndCopy(st)
			st.wantSettled(loggedSplitAt, "a", "b", "c")
			piece := st.holder("a", loggedSplitAt).name.Partition
			st.handOver(loggedSplitAt, "a")
			st.drop = func(_, to string, m *wire.PeerMessage) bool { return m.Partition == piece && to == "c" }
			st.do(st.increment(loggedSplitAt))
			st.kill("b")
			st.outrunLog(1)

			st.drop = func(from, to string, m *wire.PeerMessage) bool {
				return m.Partition == piece && (from == "a" || to == "a") || m.Partition != piece && story.parentWaits
			}
			st.restart("b", old)
			if st.run(5 * time.Second); story.then != nil {
				story.then(st)
				st.run(5 * time.Second)
			}
			st.kill("a")
			if st.run(time.Minute); st.holder("c", loggedSplitAt).lead != nil {
				t.Fatal("b has elected c, which lacks an acknowledged write")
			}
		})
	}
}
