package sim

import (
	"testing"
	"time"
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
