package shard

import (
	"testing"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// Its followers take a refused connection for a crash, and don't wait for its lease to end.
func TestALeaderBehindAFirewallDoesNotDenyItsSuccessorsWrite(t *testing.T) {
	if knownbug.Fails(t, "D80") {
		return
	}
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	for _, name := range []string{"b", "c"} { // a is not told
		st.cut[pair("a", name)] = true
		follower := st.actors[name]
		gone := follower.shard.host.Peer("a")
		gone.Alive, gone.Epoch, gone.LeaseEnds = false, gone.Epoch+1, st.now+replica.LeaseTerm
		follower.do(func() { follower.shard.PeerChanged(st.now, gone) })
	}
	leaseEnds, write := st.now+replica.LeaseTerm, st.increment(1)
	if st.do(write, "a"); st.now >= leaseEnds {
		return // the successor has waited for it
	}
	inquiry := &wire.Request{Table: write.Table, Hash: write.Hash, Kind: wire.Request_INQUIRY, Body: wire.AppendInquired(nil, write)}
	if findings := st.ask("a", inquiry).GetBody(); len(findings) == 1 && findings[0] == wire.Unseen {
		t.Error("a says that the write has not taken effect, so its retry would be throttled")
	}
}
