package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestAClaimIsAnsweredBeforeItCommitsOnlyIfItsTwinIsNextInLine(t *testing.T) {
	claim := func(digest uint64, hasTwin bool) *wire.Request {
		req := wire.TokenClaim(&wire.Request{RequestId: []byte("order")}, digest)
		req.Table, req.HasTwin = testTable, hasTwin
		return req
	}
	for name, c := range map[string]struct {
		next  []*wire.Request
		early bool
	}{
		"its twin":             {[]*wire.Request{claim(1, false), claim(2, false)}, true},
		"nothing":              {nil, false},
		"another's claim":      {[]*wire.Request{claim(2, false), claim(1, false)}, false},
		"another early answer": {[]*wire.Request{claim(1, true)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.wantSettled(1, "a", "b", "c")
			st.actors["b"].stuck, st.actors["c"].stuck = true, true
			first, next := st.send("a", claim(1, true)), make([]*ticket, len(c.next))
			for i, req := range c.next {
				next[i] = st.send("a", req)
			}
			if st.run(10 * time.Millisecond); c.early != (first.reply != nil) {
				t.Errorf("before the commit, the claim got %v", first.reply)
			}
			for _, other := range next {
				if other.reply != nil {
					t.Errorf("before the commit, a later one got %v", other.reply)
				}
			}
			st.actors["b"].unstick()
			if st.run(10 * time.Millisecond); first.reply.GetStatus() != wire.Reply_DONE || first.reply.TokenIsTaken() {
				t.Errorf("the claim got %v", first.reply)
			}
			for i, other := range next {
				if other.reply.GetStatus() != wire.Reply_DONE || other.reply.TokenIsTaken() != (c.next[i].Digest != 1) {
					t.Errorf("a later one, with the digest %d, got %v", c.next[i].Digest, other.reply)
				}
			}
		})
	}
}
