package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// payFor is pay for an application that names its order, and whose SDK makes up a token for each call.
func (m market) payFor(order int, b *tab, holdings ...holding) {
	w, token := m.w, fmt.Append(nil, m.w.id())
	var tables []*table
	var requests []*wire.Request
	for _, h := range holdings {
		add := expr.New(expr.Actions, expr.New(expr.Add, expr.Attr("gold"), expr.Const(item.Int(1))))
		body, err := (&wire.Write{Kind: wire.Write_UPDATE, Item: with(nil, "pk", item.String(h.key)), Update: add.Compile()}).MarshalVT()
		must(err)
		t := w.control.named(h.table)
		tables, requests = append(tables, t), append(requests, &wire.Request{
			Kind: wire.Request_WRITE, Key: encoded(h.key), Hash: hashOf(t, h.key), Body: body, Units: 1,
			RequestId: token, SecondId: fmt.Append(nil, "order", order), SignedMs: w.wallMs(), MayRepeat: true, Attempt: 1 + wire.CountMayRestart,
		})
	}
	caller{router: pick(w, w.routers...)}.transact(tables, requests, b.answer(w))
}

// The pool is hot, so that the calls also meet in combined entries.
func TestCallsThatShareASecondIDApplyOnceThoughTheyOverlap(t *testing.T) {
	const orders, calls = 400, 3
	for name, first := range map[string]func(int) holding{
		"a hot pool": func(int) holding { return holding{"pools", "cup"} },
		"one table":  func(order int) holding { return player("seller", order) },
	} {
		t.Run(name, func(t *testing.T) {
			playMarket(t, 4000, func(m market) {
				tabs := make([]tab, orders)
				m.over(2*time.Second, orders, func(_ *tab, _ *router, order int) {
					for range calls {
						m.w.after(m.w.between(0, 3*ms), func() { m.payFor(order, &tabs[order], first(order), player("buyer", order)) })
					}
				})
				m.w.runFor(2*time.Second + requestTimeout)
				want := map[holding]int64{}
				for order, b := range tabs {
					if b.outcomes["DONE"] > 0 { // the pool's may all be throttled
						want[first(order)]++
						want[player("buyer", order)]++
					}
				}
				if len(want) < orders/4 {
					t.Errorf("only %d items were paid", len(want))
				}
				for order := 0; order < orders; order += 4 {
					for _, h := range []holding{first(order), player("buyer", order)} {
						if gold, _ := m.gold(h); gold != want[h] {
							t.Errorf("%v has %d, want %d", h, gold, want[h])
						}
					}
				}
			})
		})
	}
}

func TestANewCallIsNotThrottledIfItsSecondIDHasTakenEffect(t *testing.T) {
	playMarket(t, 20, func(m market) {
		paid := new(tab)
		m.payFor(0, paid, layouts["one in each"]...)
		m.w.runFor(2 * time.Second)
		others := m.over(10*time.Second, 1000, func(b *tab, _ *router, i int) { m.payFor(1+i, b, layouts["one in each"]...) })
		again := m.over(10*time.Second, 20, func(b *tab, _ *router, _ int) { m.payFor(0, b, layouts["one in each"]...) })
		m.w.runFor(10*time.Second + requestTimeout)
		m.wantAllDone("the first call", paid, 1)
		if again.outcomes["DONE"]+again.outcomes["BUSY"] != 20 || again.outcomes["DONE"] == 0 || others.outcomes["DONE"] > 500 {
			t.Errorf("its repeats: %v; the others, most of which should be throttled: %v", again, others)
		}
	})
}
