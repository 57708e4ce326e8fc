package sim

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// Each new cut voids the attempts that are under way, which no client may notice.
func TestBackupsWithoutAPauseGetNobodyRefused(t *testing.T) {
	playMarket(t, 4000, func(m market) {
		play := func(when string) {
			entries := m.over(3*time.Second, 1500, func(b *tab, r *router, i int) { m.pay(b, r, player("entrant", i), holding{"pools", "cup"}) })
			gifts := m.over(3*time.Second, 300, func(b *tab, r *router, i int) { m.pay(b, r, player("giver", i), player("taker", i)) })
			writes := m.over(3*time.Second, 900, func(b *tab, r *router, i int) { m.pay(b, r, player("loner", i)) })
			m.w.runFor(4 * time.Second)
			m.wantAllDone("entries "+when, entries, 1500)
			m.wantAllDone("gifts "+when, gifts, 300)
			m.wantAllDone("writes "+when, writes, 900)
		}
		play("before")
		m.startBackups(m.w.now + 5*time.Second)
		m.w.runFor(2 * time.Second)
		play("during backups")
		if m.w.await(BackupsEnd, m.unfinishedBackups); m.w.counts["backups"] < 3 {
			t.Errorf("only %d backups were made", m.w.counts["backups"])
		}
	})
}

// No router knows of the backup's cut, and neither budget could pay for a second attempt.
func TestAnAttemptThatACutVoidsCostsNoBudget(t *testing.T) {
	for _, backedUp := range []string{"pools", "players"} {
		t.Run(backedUp, func(t *testing.T) {
			playMarket(t, 100, func(m market) {
				w, b := m.w, new(tab)
				(&archivist{bank: m.bank, tables: []*table{w.control.named(backedUp)}, until: w.now + 1}).step()
				for _, r := range w.routers {
					w.runFor(11 * time.Second)
					tables := []*table{w.control.named("pools"), w.control.named("players")}
					var requests []*wire.Request
					it := with(with(nil, "pk", item.String("k")), "save", item.String(strings.Repeat("x", 200_000)))
					body, err := (&wire.Write{Item: it}).MarshalVT()
					must(err)
					for _, t := range tables {
						requests = append(requests, &wire.Request{Kind: wire.Request_WRITE, Key: encoded("k"), Hash: hashOf(t, "k"), Body: body, Units: item.WriteUnits(it.Size()), RequestId: []byte(r.address)})
					}
					caller{router: r}.transact(tables, requests, b.answer(w))
				}
				w.runFor(requestTimeout)
				m.wantAllDone("large transactions", b, len(w.routers))
			})
		})
	}
}
