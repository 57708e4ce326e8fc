package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// A key floods, and its leader dies with some writes unanswered. Their clients retry after 100 ms, and keep the first connection open.
func TestAHotKeysWriteThatIsInDoubtIsSoonDecided(t *testing.T) {
	playMarket(t, 16_000, func(m market) {
		const writes, length = 6000, 3 * time.Second
		w, table, hot := m.w, m.w.control.named("players"), player("hot", 0)
		hash, stored, attempts := hashOf(table, hot.key), map[int]bool{}, new(tab)
		add := expr.New(expr.Actions, expr.New(expr.Add, expr.Attr("gold"), expr.Const(item.Int(1))))
		body, err := (&wire.Write{Kind: wire.Write_UPDATE, Item: with(nil, "pk", item.String(hot.key)), Update: add.Compile()}).MarshalVT()
		must(err)
		try := func(i int, attempt uint32) (answered *bool) {
			answered, note := new(bool), attempts.answer(w)
			req := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(hot.key), Hash: hash, Body: body, Units: 1, RequestId: fmt.Append(nil, i), SignedMs: w.wallMs()}
			req.Attempt, req.MayRepeat = attempt, attempt > 1
			caller{router: pick(w, w.routers...)}.send(table, req, func(reply *wire.Reply) {
				if *answered = true; reply.Status == wire.Reply_DONE {
					stored[i] = true
				}
				note(reply)
			})
			return answered
		}
		m.over(length, writes, func(_ *tab, _ *router, i int) {
			answered := try(i, 1)
			w.after(100*ms, func() {
				if !*answered {
					try(i, 2)
				}
			})
		})
		w.runFor(length / 2)
		w.faults.inject(allFaults[0], w.clients.claimants(table, hash)[0], 3*length)
		w.runFor(length/2 + requestTimeout)
		gold, _ := m.gold(hot)
		if t.Log(attempts); gold != int64(len(stored)) {
			t.Errorf("%d writes were acknowledged, and %d stored", len(stored), gold)
		}
		if attempts.outcomes["UNKNOWN"] > 0 || attempts.quantile(1) > time.Second {
			t.Error("want every attempt served or refused within a second")
		}
	})
}
