package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// putAll sends one attempt of a transaction that puts so many KiB into each holding, and waits for the answer.
func (m market) putAll(token string, kib int, holdings []holding) (reply *wire.Reply) {
	m.beginPuts(token, kib, holdings, func(r *wire.Reply) { reply = r })
	for reply == nil {
		m.w.runFor(ms)
	}
	return reply
}

func (m market) beginPuts(token string, kib int, holdings []holding, answer func(*wire.Reply)) {
	var tables []*table
	var requests []*wire.Request
	for _, h := range holdings {
		body, err := (&wire.Write{Item: with(with(nil, "pk", item.String(h.key)), "x", item.String(strings.Repeat("x", kib<<10-100)))}).MarshalVT()
		must(err)
		t := m.w.control.named(h.table)
		tables, requests = append(tables, t), append(requests, &wire.Request{
			Kind: wire.Request_WRITE, Key: encoded(h.key), Hash: hashOf(t, h.key), Body: body, Units: uint32(kib),
			RequestId: []byte(token), SignedMs: m.w.wallMs(), MayRepeat: true,
		})
	}
	caller{router: pick(m.w, m.w.routers...)}.transact(tables, requests, answer)
}

// idleTables makes tables of one partition each, and returns so many holdings in each.
func (m market) idleTables(tables, items int, budget float64) (holdings []holding) {
	for i := range tables {
		name := fmt.Sprint("saves", i)
		m.w.control.create(specOf(name, budget, budget, 1, false), 0)
		for j := range items {
			holdings = append(holdings, holding{name, fmt.Sprint(j)})
		}
	}
	m.w.runFor(15 * time.Second)
	return holdings
}

func TestALargeTransactionOverSeveralIdleTablesIsServed(t *testing.T) {
	for _, c := range []struct{ tables, items, kib, budget int }{{4, 10, 25, 100}, {6, 15, 1, 5}, {10, 2, 1, 1}, {8, 1, 280, 100}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			playMarket(t, 1000, func(m market) {
				if reply := m.putAll("all", c.kib, m.idleTables(c.tables, c.items, float64(c.budget))); reply.Status != wire.Reply_DONE {
					t.Errorf("it was refused as %v", reply.Refusal)
				}
			})
		})
	}
}

func TestALargeTransactionsPromptRetryGetsItsOutcome(t *testing.T) {
	followALargeTransaction(t, "first")
}

func TestALargeTransactionIsServedRightAfterAnother(t *testing.T) {
	if !knownbug.Fails(t, "H165", "refused at every attempt") {
		followALargeTransaction(t, "second")
	}
}

// wantServed makes as many attempts as an SDK does by default.
func (m market) wantServed(kib int, holdings []holding) {
	for range 3 {
		if m.w.runFor(100 * ms); m.putAll("all", kib, holdings).Status == wire.Reply_DONE {
			return
		}
	}
	m.t.Error("it was refused at every attempt")
}

func TestATransactionOfOverAMegabyteInOnePartitionIsServed(t *testing.T) {
	for _, c := range []struct{ tables, items, kib int }{{1, 3, 300}, {1, 60, 25}, {2, 2, 300}, {2, 24, 25}, {2, 40, 25}} {
		t.Run(fmt.Sprintf("%dx%dx%d", c.tables, c.items, c.kib), func(t *testing.T) {
			if !knownbug.Fails(t, "H165", "refused at every attempt") {
				playMarket(t, 1000, func(m market) { m.wantServed(c.kib, m.idleTables(c.tables, c.items, 4000)) })
			}
		})
	}
}

func followALargeTransaction(t *testing.T, token string) {
	for _, items := range []int{2, 3, 4} {
		t.Run(fmt.Sprint(token, items), func(t *testing.T) {
			playMarket(t, 1000, func(m market) {
				holdings := m.idleTables(1, items, 4000)
				if m.putAll("first", 600/items, holdings).Status != wire.Reply_DONE {
					t.Error("the first was refused")
				}
				attempts := 1 // a retry of one that has committed
				if token != "first" {
					attempts = 3
					for i := range holdings {
						holdings[i].key += token
					}
				}
				for range attempts {
					if m.w.runFor(100 * ms); m.putAll(token, 600/items, holdings).Status == wire.Reply_DONE {
						return
					}
				}
				t.Error("it was refused at every attempt")
			})
		})
	}
}

func TestLargeWritesThatMeetALockPayTheCeilingOnce(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		w, holdings := m.w, m.idleTables(2, 1, 4000)
		m.pay(new(tab), w.routers[0], holdings...)
		m.until(func() bool { return m.has('l') != 0 })
		killRouter(w, 0)
		puts := new(tab)
		for _, h := range slices.Repeat(holdings, 2) {
			body, err := (&wire.Write{Item: with(with(nil, "pk", item.String(h.key)), "x", item.String(strings.Repeat("x", 300<<10-100)))}).MarshalVT()
			must(err)
			in := w.control.named(h.table)
			put := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(h.key), Hash: hashOf(in, h.key), Body: body, Units: 300, RequestId: fmt.Append(nil, w.id())}
			caller{router: w.routers[1]}.send(in, put, puts.answer(w))
		}
		w.runFor(2 * requestTimeout)
		if m.wantAllDone("puts", puts, 4); puts.quantile(1) > 1200*ms {
			t.Errorf("they should end as the lock goes, after a second: %v", puts)
		}
	})
}

// Each transaction locks an item of the first table for about two seconds, while its others wait for their own table's ceiling.
func TestAStrongScanIsServedThoughLongLocksOverlap(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		const transactions, items, gap = 14, 24, 500 * ms
		w, holdings := m.w, m.idleTables(1+transactions, items, 4000)
		puts, scans := new(tab), new(tab)
		for i := range transactions {
			own := append([]holding{holdings[i]}, holdings[(1+i)*items:][:items]...)
			w.after(time.Duration(i)*gap, func() { m.beginPuts(fmt.Sprint("save", i), 25, own, puts.answer(w)) })
		}
		w.runFor(2*gap + 100*ms)
		body, err := (&wire.RangeRead{LastHash: keyspace.All.Last, Limit: 1}).MarshalVT()
		must(err)
		scan := &wire.Request{Kind: wire.Request_SCAN, Body: body, Strong: true, Units: 1}
		caller{router: w.routers[0]}.send(w.control.named(holdings[0].table), scan, scans.answer(w))
		w.runFor(transactions*gap + requestTimeout)
		m.wantAllDone("transactions", puts, transactions)
		m.wantAllDone("scans", scans, 1)
	})
}

func TestATransactionOnAnnouncedKeysIsServedInAnIdleTable(t *testing.T) {
	if knownbug.Fails(t, "H178", "refused at every attempt") {
		return
	}
	for _, kib := range []int{2, 4, 7, 10, 12, 20} {
		t.Run(fmt.Sprint(kib), func(t *testing.T) {
			playMarket(t, 1000, func(m market) {
				w, c, holdings := m.w, m.w.control, m.idleTables(1, 10, 2000)
				for i := range holdings {
					holdings[i].key = eventPrefix + holdings[i].key
				}
				table := c.named(holdings[0].table)
				event := wire.NewPreparation([][]byte{[]byte(eventPrefix)}, nil, 0, w.wallMs()+time.Hour.Milliseconds())
				_, err := c.UpdateTable(c.now(), &wire.TableUpdate{Name: table.name, PreparedTable: table.id, Preparation: event})
				must(err)
				w.runFor(10 * time.Second)
				m.wantServed(kib, holdings)
			})
		})
	}
}

func TestATransactionIsServedAfterAnUpdateOfOneOfItsLargeItems(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		w, holdings := m.w, m.idleTables(1, 3, 25)
		for i := range holdings {
			holdings[i].key = "ann/" + holdings[i].key
			m.wantAllDone("puts", m.over(ms, 1, func(b *tab, _ *router, _ int) {
				m.beginPuts(fmt.Sprint("put", i), 30, holdings[i:i+1], b.answer(w))
			}).after(w, 15*time.Second), 1)
		}
		m.wantAllDone("updates", m.over(ms, 1, func(b *tab, r *router, _ int) { m.pay(b, r, holdings[0]) }).after(w, time.Second), 1)
		tries := new(tab)
		for range 10 {
			m.pay(tries, w.routers[0], holdings...)
			for answered := len(tries.took); len(tries.took) == answered; {
				w.runFor(100 * ms)
			}
			if w.runFor(300 * ms); tries.outcomes["DONE"] > 0 {
				return
			}
		}
		t.Errorf("it was refused at every attempt: %v", tries.outcomes)
	})
}

// after returns the tab once so much time has passed.
func (b *tab) after(w *world, d time.Duration) *tab {
	w.runFor(d)
	return b
}

// The probes are those that a router sends for writes whose keys don't fit their table.
func TestEveryProbeOfAFloodOfMisfitsIsAnswered(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		const misfits = 1200
		w, table := m.w, m.w.control.named(m.idleTables(1, 1, 4000)[0].table)
		probes := m.over(3*time.Second, misfits, func(b *tab, r *router, i int) {
			caller{router: r}.send(table, &wire.Request{Kind: wire.Request_PROBE, Hash: uint64(i)}, b.answer(w))
		})
		m.wantAllDone("misfits", probes.after(w, 3*time.Second+requestTimeout), misfits)
	})
}
