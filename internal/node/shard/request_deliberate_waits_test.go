package shard

import (
	"testing"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// To end either of these waits would risk a wrong answer. Their pages in the journal say why.

func TestARebootedNodeCountsBesideADeadOne(t *testing.T) {
	if knownbug.Fails(t, "K23", `no node would serve hash 1`) {
		return
	}
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.kill("c")
	st.restart("b", nil)
	st.wantCount(1, 1)
}

func TestAnItemIsReadThoughItsTransactionsAnchorIsDown(t *testing.T) {
	if knownbug.Fails(t, "K28", `no node would serve hash 1`) {
		return
	}
	st := newStage(t, "a", "b", "c", "down")
	st.kill("down")
	st.prepare(1, 1, &wire.Party{Table: testTable + 1, Hosts: []string{"down"}})
	st.do(get(1))
}
