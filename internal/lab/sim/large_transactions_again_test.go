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
	followALargeTransaction(t, "second")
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

func TestALargeTransactionsRetryGoesOnFromWhatItHasPaid(t *testing.T) {
	for _, c := range []struct{ tables, items, kib int }{{1, 3, 300}, {1, 40, 25}, {2, 2, 300}, {2, 24, 25}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			playMarket(t, 1000, func(m market) { m.wantServed(c.kib, m.idleTables(c.tables, c.items, 4000)) })
		})
	}
}

func TestATransactionOfOverAMegabyteInOnePartitionIsServed(t *testing.T) {
	if !knownbug.Fails(t, "H165", "refused at every attempt") {
		playMarket(t, 1000, func(m market) { m.wantServed(25, m.idleTables(1, 60, 4000)) })
	}
}

// Each client gives a transaction ten attempts, and then begins another.
func TestRetriesOfLargeTransactionsGetNoMoreThanTheCeiling(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		const clients, items, kib, seconds, ceiling = 3, 20, 50, 60, 500
		w, table, served := m.w, m.idleTables(1, 1, 4000)[0].table, 0
		end := w.now + seconds*time.Second
		var try func(token string, attempt int)
		try = func(token string, attempt int) {
			var holdings []holding
			for i := range items {
				holdings = append(holdings, holding{table, fmt.Sprint(token, "/", i)})
			}
			m.beginPuts(token, kib, holdings, func(reply *wire.Reply) {
				if w.now >= end {
					return
				} else if reply.Status == wire.Reply_DONE {
					served++
				}
				if attempt++; reply.Status == wire.Reply_DONE || attempt == 10 {
					token, attempt = fmt.Sprint(w.id()), 0
				}
				w.after(100*ms, func() { try(token, attempt) })
			})
		}
		for range clients {
			try(fmt.Sprint(w.id()), 0)
		}
		bystanders := m.over(seconds*time.Second, 10*seconds, func(b *tab, r *router, i int) { m.pay(b, r, holding{table, fmt.Sprint("player", i)}) })
		w.runFor(seconds*time.Second + requestTimeout)
		m.wantAllDone("bystanders", bystanders, 10*seconds)
		units := served * items * kib * wire.TransactionPrice
		if fmt.Fprintln(t.Output(), units, "units"); units > ceiling*(seconds+1) || units < ceiling*seconds/2 {
			t.Errorf("%d units were served in %d s", units, seconds)
		}
	})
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
