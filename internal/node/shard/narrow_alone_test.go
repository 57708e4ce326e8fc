package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// A table of 100 units a second has had a key cut out for heat, so one partition is narrow. The wide one loses two of its three nodes.
func TestANarrowPartitionWithAMajorityServesThoughItsWideNeighbourHasNone(t *testing.T) {
	if knownbug.Fails(t, "H14") {
		return
	}
	const narrow = ^uint64(0) - 1<<56 // it has 1 in 256 of the hashes
	st := newStage(t, "a", "b", "c", "d")
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: &wire.Settings{
		Version: 2, ReadBudget: 100, WriteBudget: 100, Ceiling: 500, ReshapeOff: true, SplitBytes: 1 << 40,
	}}})
	st.admin(narrow, splitOp())
	st.run(time.Second)
	st.admin(1, st.moveOp("a", "d"))
	st.run(5 * time.Second)
	st.do(st.increment(narrow))
	st.kill("c")
	st.kill("d")

	var last *wire.Reply
	for i := range uint64(30) { // one read of another key every two seconds
		st.run(2 * time.Second)
		read := get(narrow + i)
		read.TimeoutMs = 4000
		k := st.send(st.leader(narrow), read)
		st.runUntil(5*time.Second, func() bool { return k.reply != nil })
		if last = k.reply; last.GetStatus() == wire.Reply_DONE {
			return
		}
	}
	t.Fatalf("a and b are up, the table is idle, and 30 reads in a row have been refused: %v %v", last.GetStatus(), last.GetRefusal())
}
