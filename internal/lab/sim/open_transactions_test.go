package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

func TestTransactionsOfLargeItemsOverTheBudgetStillGetMostOfIt(t *testing.T) {
	if knownbug.Fails(t, "F44", "the budget has room for") {
		return
	}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { updateLargeItemsOverTheBudget(t, seed) })
	}
}

func updateLargeItemsOverTheBudget(t *testing.T, seed uint64) {
	const budget, seconds, price = 200, 20, 3 * 10 * wire.TransactionPrice
	const fit = budget * seconds / price
	playMarketSeed(t, seed, 6, budget, func(m market) {
		w, players := m.w, m.w.control.named("players")
		puts := m.over(4*seconds*time.Second, 9*fit, func(b *tab, r *router, i int) {
			key := player("a", i).key
			body, err := (&wire.Write{Kind: wire.Write_PUT, Item: with(with(nil, "pk", item.String(key)), "x", item.String(strings.Repeat("x", 10_000)))}).MarshalVT()
			must(err)
			put := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(key), Hash: hashOf(players, key), Body: body, Units: 10, RequestId: fmt.Append(nil, w.id()), SignedMs: w.wallMs()}
			caller{router: r}.send(players, put, b.answer(w))
		})
		w.runFor(5 * seconds * time.Second)
		m.wantAllDone("puts", puts, 9*fit)
		updates := m.over(seconds*time.Second, 3*fit, func(b *tab, r *router, i int) {
			m.pay(b, r, player("a", 3*i), player("a", 3*i+1), player("a", 3*i+2))
		})
		w.runFor(seconds*time.Second + requestTimeout)
		if updates.outcomes["DONE"] < fit*8/10 {
			t.Errorf("the budget has room for %d: %v", fit, updates)
		}
	})
}

func TestATransactionOfTheLargestItemIsServedUnderALowCeiling(t *testing.T) {
	if knownbug.Fails(t, "H164", "refused as PARTITION_CEILING") {
		return
	}
	playMarket(t, 1000, func(m market) {
		if reply := m.putAll("one", 390, m.idleTables(1, 1, 4000)); reply.Status != wire.Reply_DONE {
			t.Errorf("it was refused as %v", reply.Refusal)
		}
	})
}
