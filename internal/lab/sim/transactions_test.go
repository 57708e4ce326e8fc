package sim

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

func TestSeedsWithTransactions(t *testing.T) {
	runSeeds(t, firstBankSeed+*first, (*seeds+3)/4,
		"transactions committed", "items read in transactions", "attempts condition-failed", "locks settled by nodes", "writes combined", "hang-ups")
}

func TestSeedsWithBackupsOfTransactions(t *testing.T) {
	runSeeds(t, firstBackupSeed+*first, (*seeds+9)/10, "transactions committed", "locks settled by nodes", "writes combined", "backups")
}

// A market is a calm cluster with production's settings, and two tables: "pools", which combines its writes, and "players".
type market struct {
	*bank
	t *testing.T
}

// A tab is what became of some operations, each of which was tried once.
type tab struct {
	outcomes map[string]int
	took     []time.Duration
}

func (b *tab) quantile(q float64) time.Duration {
	slices.Sort(b.took)
	return b.took[int(q*float64(len(b.took)-1))]
}

func (b *tab) String() string {
	return fmt.Sprintf("%v; %v at the median, %v at p99 and %v at most", b.outcomes, b.quantile(0.5), b.quantile(0.99), b.quantile(1))
}

func playMarket(t *testing.T, budget float64, play func(market)) { playMarketOn(t, 6, budget, play) }

func playMarketOn(t *testing.T, nodes int, budget float64, play func(market)) {
	playMarketSeed(t, *first, nodes, budget, play)
}

func playMarketSeed(t *testing.T, seed uint64, nodes int, budget float64, play func(market)) {
	playMarketIn(t, seed, Cluster{Nodes: nodes, Routers: 4, Ceiling: 500}, budget, play)
}

func playMarketIn(t *testing.T, seed uint64, cluster Cluster, budget float64, play func(market)) {
	t.Parallel()
	w := newWorld(seed, nil)
	if w.workLimit, w.bank = 1<<40, (&bank{w: w}); *trace {
		w.trace = os.Stdout
	}
	w.judge(func() {
		w.build(cluster, usualPolicy)
		w.faults = &faults{w: w}
		w.runFor(2 * reportEvery)
		for _, name := range []string{"pools", "players"} {
			spec := specOf(name, min(budget, 1000), budget, 0, true)
			delete(spec.Tags, partitionsTag)
			w.control.create(spec, 0)
		}
		w.control.named("pools").tagForCrowds(w)
		for !w.bank.open() {
			w.runFor(100 * ms)
		}
		w.runFor(idleBefore)
		play(market{w.bank, t})
		w.runFor(requestTimeout)
		w.await(TransactionsEnd, w.bank.leftovers)
	}).check(t)
}

// pay adds to the gold of each holding, in a transaction unless there is only one. It is no part of the history, so items stay small.
func (m market) pay(b *tab, r *router, holdings ...holding) {
	w, id := m.w, fmt.Append(nil, m.w.id())
	var tables []*table
	var requests []*wire.Request
	for _, h := range holdings {
		add := expr.New(expr.Actions, expr.New(expr.Add, expr.Attr("gold"), expr.Const(item.Int(1))))
		body, err := (&wire.Write{Kind: wire.Write_UPDATE, Item: with(nil, "pk", item.String(h.key)), Update: add.Compile()}).MarshalVT()
		must(err)
		t := w.control.named(h.table)
		tables = append(tables, t)
		requests = append(requests, &wire.Request{Kind: wire.Request_WRITE, Key: encoded(h.key), Hash: hashOf(t, h.key), Body: body, Units: 1, RequestId: id, SignedMs: w.wallMs()})
	}
	if len(holdings) == 1 {
		caller{router: r}.send(tables[0], requests[0], b.answer(w))
	} else {
		caller{router: r}.transact(tables, requests, b.answer(w))
	}
}

func (b *tab) answer(w *world) func(*wire.Reply) {
	began := w.now
	return func(reply *wire.Reply) {
		var result wire.TransactionResult
		outcome := reply.Status.String()
		if reply.Refusal != 0 {
			outcome = reply.Refusal.String()
		} else if result.UnmarshalVT(reply.Body) == nil && result.Status != 0 {
			outcome = result.Status.String()
		}
		if b.outcomes == nil {
			b.outcomes = map[string]int{}
		}
		b.outcomes[outcome]++
		b.took = append(b.took, w.now-began)
	}
}

// over does something so many times, at random moments and through any router.
func (m market) over(length time.Duration, times int, do func(b *tab, r *router, i int)) *tab {
	b := new(tab)
	for i := range times {
		m.w.after(m.w.between(0, length), func() { do(b, pick(m.w, m.w.routers...), i) })
	}
	return b
}

// gold reads a holding's, and says how long that took.
func (m market) gold(h holding) (gold int64, took time.Duration) {
	w, t, began := m.w, m.w.control.named(h.table), m.w.now
	caller{router: w.routers[1]}.send(t, &wire.Request{Key: encoded(h.key), Hash: hashOf(t, h.key), Strong: true, Units: 1}, func(reply *wire.Reply) {
		var read wire.ReadResult
		if must(read.UnmarshalVT(reply.Body)); reply.Status != wire.Reply_DONE {
			m.t.Errorf("%v can't be read: %v", h, reply)
		} else if len(read.Items) > 0 {
			gold = valueOf(read.Items[0]).Gold
		}
		took = w.now - began
	})
	m.until(func() bool { return took != 0 })
	return gold, took
}

func (m market) until(happened func() bool) {
	for end := m.w.now + recoveryLimit; !happened(); m.w.runFor(10 * time.Microsecond) {
		if m.w.now > end {
			panic("it never happened")
		}
	}
}

func (m market) wantAllDone(name string, b *tab, count int) {
	m.t.Helper()
	fmt.Fprintf(m.t.Output(), "%s: %v\n", name, b)
	if b.outcomes["DONE"] != count {
		m.t.Errorf("want all %d %s done: %v", count, name, b.outcomes)
	}
}

func player(name string, i int) holding { return holding{"players", fmt.Sprint(name, i)} }

func TestATransactionTakesOneWriteOrTwo(t *testing.T) {
	playMarket(t, 4000, func(m market) {
		const each, length = 300, 3 * time.Second
		alone := m.over(length, each, func(b *tab, r *router, i int) { m.pay(b, r, player("a", i)) })
		within := m.over(length, each, func(b *tab, r *router, i int) {
			m.pay(b, r, holding{"players", fmt.Sprint(i, "/gold")}, holding{"players", fmt.Sprint(i, "/sword")})
		})
		across := m.over(length, each, func(b *tab, r *router, i int) { m.pay(b, r, player("b", i), holding{"pools", fmt.Sprint(i)}) })
		m.w.runFor(length + time.Second)
		m.wantAllDone("writes", alone, each)
		m.wantAllDone("within a partition", within, each)
		m.wantAllDone("across two", across, each)
		if write := alone.quantile(0.5); within.quantile(0.5) > write*12/10 || across.quantile(0.5) > write*25/10 {
			t.Error("want at most 1.2 and 2.5 times a write")
		}
	})
}

func TestFiveThousandPlayersPayIntoOnePool(t *testing.T) {
	for _, table := range []string{"pools", "players"} {
		t.Run("from "+table, func(t *testing.T) {
			playMarket(t, 16_000, func(m market) {
				const players, others, length = 5000, 1000, 2 * time.Second
				pool := holding{"pools", "cup"}
				entries := m.over(length, players, func(b *tab, r *router, i int) { m.pay(b, r, holding{table, fmt.Sprint("p", i)}, pool) })
				bystanders := m.over(length, others, func(b *tab, r *router, i int) { m.pay(b, r, holding{"pools", fmt.Sprint("q", i)}) })
				m.w.runFor(length + requestTimeout)
				m.wantAllDone("entries", entries, players)
				m.wantAllDone("bystanders", bystanders, others)
				if gold, _ := m.gold(pool); gold != players {
					t.Errorf("the pool has %d", gold)
				}
			})
		})
	}
}

// Entries that find the pool locked must not all take to locking it themselves.
func TestAPoolKeepsUpOnSlowDisksThoughSomeLockIt(t *testing.T) { enterPoolsOnSlowDisks(t, 85) }

// On such disks, routers refuse 6% of a pool's plain writes too, since some entries take longer than a hot key may wait.
func TestAPoolOnSlowDisksTakesNearlyAllEntries(t *testing.T) {
	if knownbug.Fails(t, "F90", `want 95% done`) {
		return
	}
	enterPoolsOnSlowDisks(t, 95)
}

func enterPoolsOnSlowDisks(t *testing.T, percentDone int) {
	playMarket(t, 16_000, func(m market) {
		const players, length = 4000, 2 * time.Second
		for _, machine := range m.w.machines {
			machine.syncTime = 20 * ms
		}
		pools := []holding{{"pools", "cup"}, {"pools", "plate"}}
		entries := m.over(length, players, func(b *tab, r *router, i int) {
			m.pay(b, r, holding{"pools", fmt.Sprint("p", i)}, pools[i%2])
		})
		m.over(length, 10, func(b *tab, r *router, _ int) { m.pay(b, r, pools...) })
		m.w.runFor(length + requestTimeout)
		if entries.outcomes["DONE"] < players*percentDone/100 {
			t.Errorf("want %d%% done: %v", percentDone, entries)
		}
	})
}

// The pool's table doesn't combine writes, so nine entries in ten are refused. Each player writes its own item just after trying.
func TestAHotItemCostsItsPlayersNothing(t *testing.T) {
	playMarket(t, 16_000, func(m market) {
		const players, length = 5000, 2 * time.Second
		pool, own := player("pool", 0), new(tab)
		entries := m.over(length, players, func(b *tab, r *router, i int) {
			m.pay(b, r, player("p", i), pool)
			m.w.after(2*ms, func() { m.pay(own, r, player("p", i)) })
		})
		m.w.runFor(length + requestTimeout)
		m.wantAllDone("players' own writes", own, players)
		gold, _ := m.gold(pool)
		if t.Log("entries:", entries); gold != int64(entries.outcomes["DONE"]) || gold < 300 || own.quantile(0.99) > 15*ms {
			t.Errorf("the pool has %d. Want most of its ceiling used, and the players not held up", gold)
		}
	})
}

func TestTooManyTransactionsOnFewItemsStillGetThrough(t *testing.T) {
	playMarket(t, 8000, func(m market) {
		for i := range 8 {
			m.accounts = append(m.accounts, player("account", i))
		}
		trade := func(b *tab, r *router, _ int) { m.pay(b, r, m.some(m.accounts)...) }
		m.over(3*time.Second, 1800, trade)
		m.w.runFor(3 * time.Second)
		traded := m.over(3*time.Second, 1800, trade)
		m.w.runFor(3 * time.Second)
		done := traded.outcomes["DONE"]
		m.w.runFor(requestTimeout)
		if t.Log(done, traded); done < 300 || traded.quantile(0.9) > time.Second {
			t.Errorf("%d were done in time. Want 100 a second, and the others refused soon", done)
		}
	})
}

func TestTransactionsThatMeetTakeTurns(t *testing.T) { tradeOnEightAccounts(t, 300, 20, 4*time.Second) }

func TestTransactionsThatMeetOftenTakeTurns(t *testing.T) {
	if knownbug.Fails(t, "F90", `done: map\[DONE:\d+ HOT_KEY:\d+\]`) {
		return
	}
	tradeOnEightAccounts(t, 600, 50, 3*time.Second)
}

func tradeOnEightAccounts(t *testing.T, trades, audits int, length time.Duration) {
	playMarket(t, 4000, func(m market) {
		for i := range 8 {
			m.accounts = append(m.accounts, player("account", i))
		}
		traded := m.over(length, trades, func(b *tab, r *router, _ int) { m.pay(b, r, m.some(m.accounts)...) })
		audited := m.over(length, audits, func(b *tab, r *router, _ int) {
			tables, requests := m.w.clients.compile(m.readOf(m.accounts))
			caller{router: r}.transact(tables, requests, b.answer(m.w))
		})
		m.w.runFor(length + requestTimeout)
		m.wantAllDone("trades", traded, trades)
		m.wantAllDone("audits", audited, audits)
	})
}

// The locks of a dead router leave a second's backlog, whose transactions hold locks while they wait for more.
func TestABacklogOfTransactionsDrains(t *testing.T) {
	playMarket(t, 4000, func(m market) {
		for i := range 24 {
			m.accounts = append(m.accounts, player("account", i))
		}
		var traded, written *tab
		for second := range 8 {
			traded = m.over(time.Second, 110, func(b *tab, r *router, _ int) { m.pay(b, r, m.some(m.accounts)...) })
			written = m.over(time.Second, 100, func(b *tab, r *router, _ int) { m.pay(b, r, pick(m.w, m.accounts...)) })
			read := m.over(time.Second, 40, func(b *tab, r *router, i int) {
				tables, requests := m.w.clients.compile(m.readOf(m.some(m.accounts)))
				if i%8 == 0 {
					tables, requests = m.w.clients.compile(m.audit())
				}
				caller{router: r}.transact(tables, requests, b.answer(m.w))
			})
			if second == 1 {
				m.pay(new(tab), m.w.routers[0], m.accounts[:6]...)
				m.w.runFor(2 * ms)
				killRouter(m.w, 0)
			}
			m.w.runFor(time.Second)
			defer t.Logf("second %d\ntrades: %v\nreads: %v\nwrites: %v", second, traded, read, written)
		}
		m.w.runFor(requestTimeout)
		m.wantAllDone("last trades", traded, 110)
		m.wantAllDone("last writes", written, 100)
	})
}

// An item that is too large for the cache is read some time after its stamp is taken, and may have changed by then.
func TestASlowReadShowsNoHalfOfATransaction(t *testing.T) {
	playMarket(t, 4000, func(m market) {
		const pairs, length = 400, 10 * time.Second
		w, players, served := m.w, m.w.control.named("players"), 0
		m.over(length, pairs, func(_ *tab, r *router, i int) {
			key := player("large", i).key
			body, err := (&wire.Write{Item: with(with(nil, "pk", item.String(key)), "padding", item.String(strings.Repeat("x", 17<<10)))}).MarshalVT()
			must(err)
			put := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(key), Hash: hashOf(players, key), Body: body, Units: 18, RequestId: []byte("put")}
			caller{router: r}.send(players, put, func(*wire.Reply) {})
		})
		w.runFor(length + time.Second)
		w.extremes, w.faults.single = true, true // so some jobs begin up to 20 ms late
		m.over(length, pairs, func(b *tab, r *router, i int) {
			pair := []holding{{"pools", fmt.Sprint(i)}, player("large", i)}
			w.after(w.between(ms, 3*ms), func() { m.pay(b, r, pair...) })
			tables, requests := w.clients.compile(m.readOf(pair))
			caller{router: r}.transact(tables, requests, func(reply *wire.Reply) {
				read := try{clients: w.clients, attempt: history.Attempt{Request: m.readOf(pair).Request}}
				if reply.Status == wire.Reply_DONE && read.readParts(reply.Body) == history.Done {
					if served++; read.attempt.Results[0].Saw.Gold != read.attempt.Results[1].Saw.Gold {
						t.Errorf("read %v", read.attempt.Results)
					}
				}
			})
		})
		if w.runFor(length + time.Second); served != pairs {
			t.Errorf("only %d reads were served", served)
		}
	})
}

func TestTransactionsOfAHundredItems(t *testing.T) {
	playMarket(t, 4000, func(m market) {
		for _, format := range []string{"one/%d", "many%d"} {
			var all []holding
			for i := range 100 {
				all = append(all, holding{"players", fmt.Sprintf(format, i)})
			}
			b := new(tab)
			for range 3 {
				m.pay(b, m.w.routers[0], all...)
				m.w.runFor(2 * time.Second)
			}
			m.wantAllDone(format, b, 3)
		}
	})
}

// Three times the budget is offered, so most transactions are refused at one of their steps.
func TestATableOverItsBudgetSpendsItOnWholeTransactions(t *testing.T) {
	playMarket(t, 600, func(m market) {
		const length, fit = 10 * time.Second, 10 * 600 / 8
		b := m.over(length, 3*fit, func(b *tab, r *router, i int) {
			m.pay(b, r, player("a", i), player("b", i), player("c", i), player("d", i))
		})
		m.w.runFor(length + requestTimeout)
		if t.Log(fit, b); b.outcomes["DONE"] < fit*8/10 {
			t.Errorf("want most of the %d done that fit", fit)
		}
	})
}

func TestCancelledTransactionsStayWithinTheBudget(t *testing.T) {
	playMarket(t, 600, func(m market) {
		const length, fit = 20 * time.Second, 20 * 600 / 10
		b := m.over(length, 3*fit, func(b *tab, r *router, i int) {
			var parts []history.Part
			for _, name := range []string{"a", "b", "c", "d", "e"} {
				parts = append(parts, player(name, i).part(history.Append, 0))
			}
			parts[0].IfLast = 1
			tables, requests := m.w.clients.compile(m.w.clients.newTransaction(parts...))
			caller{router: r}.transact(tables, requests, b.answer(m.w))
		})
		m.w.runFor(length)
		if t.Log(fit, b); b.outcomes["CANCELLED"] > fit*11/10 || b.outcomes["CANCELLED"] < fit/2 {
			t.Errorf("want about the %d cancelled that fit", fit)
		}
	})
}

func TestATableOverItsBudgetKeepsNoOtherTablesItemsLocked(t *testing.T) {
	for rich, poor := range map[string]string{"pools": "players", "players": "pools"} {
		t.Run(poor, func(t *testing.T) {
			playMarket(t, 300, func(m market) {
				const length, purchases = 4 * time.Second, 100
				m.over(2*length, 8*330, func(b *tab, r *router, i int) { m.pay(b, r, holding{poor, fmt.Sprint("other", i)}) })
				m.w.runFor(length / 2)
				own := new(tab)
				m.over(length/2, purchases, func(b *tab, r *router, i int) {
					m.pay(b, r, holding{rich, fmt.Sprint("o", i)}, holding{poor, fmt.Sprint("o", i)})
				})
				m.w.runFor(length / 2)
				bought := m.over(length, purchases, func(b *tab, r *router, i int) {
					m.pay(b, r, holding{rich, fmt.Sprint(i)}, holding{poor, fmt.Sprint(i)})
					m.w.after(10*ms, func() { m.pay(own, r, holding{rich, fmt.Sprint(i)}) })
				})
				m.w.runFor(length + requestTimeout)
				m.wantAllDone("players' own writes", own, purchases)
				if t.Log(bought); own.quantile(0.95) > 50*ms {
					t.Error("they were held up")
				}
			})
		})
	}
}

func TestATransactionMayCostSecondsOfItsBudget(t *testing.T) {
	for _, c := range []struct {
		budget, items int
		want          string
	}{{10, 4, "DONE"}, {10, 10, "DONE"}, {10, 20, "DONE"}, {100, 100, "DONE"}, {10, 100, "TABLE_BUDGET"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			playMarket(t, float64(c.budget), func(m market) {
				var all []holding
				for i := range c.items {
					all = append(all, player("p", i))
				}
				b := new(tab)
				m.pay(b, m.w.routers[0], append(all, holding{"pools", "cup"})...)
				tables, requests := m.w.clients.compile(m.readOf(all))
				caller{router: m.w.routers[0]}.transact(tables, requests, b.answer(m.w))
				m.w.runFor(requestTimeout)
				if t.Log(b); b.outcomes[c.want] != 2 || c.want != "DONE" && b.quantile(1) > 50*ms {
					t.Errorf("want %s for the write and the read, and any refusal at once", c.want)
				}
			})
		})
	}
}

// has returns a table that has a record of this kind on some disk, or zero. The kind is l for a lock, or c for a commitment.
func (m market) has(kind byte) (table uint64) {
	for _, machine := range m.w.machines {
		machine.disk.Scan(store.Under(store.Transactions.Key()), false, func(key, _ []byte) bool {
			if key[17] == kind {
				table = binary.BigEndian.Uint64(key[1:])
			}
			return table == 0
		})
	}
	return table
}

// orphan has a router die as soon as its transaction has left a record of a kind. It returns the holding that has that, and the other.
func (m market) orphan(kind byte) (marked, other holding) {
	marked, other = holding{"pools", "cup"}, holding{"players", "ann"}
	m.pay(new(tab), m.w.routers[0], marked, other)
	m.until(func() bool { return m.has(kind) != 0 })
	killRouter(m.w, 0)
	if m.has(kind) != m.w.control.named(marked.table).id {
		return other, marked
	}
	return marked, other
}

func TestNodesFinishWhatADeadRouterBegan(t *testing.T) {
	for kind, want := range map[byte]int64{'l': 0, 'c': 1} {
		t.Run(string(kind), func(t *testing.T) {
			playMarket(t, 1000, func(m market) {
				a, b := m.orphan(kind)
				first, took := m.gold(a)
				second, more := m.gold(b)
				if took += more; first != want || second != want || took < 500*ms || took > 2*time.Second {
					t.Errorf("read %d and %d after %v; want %d twice, after a wait of at most 2 s", first, second, took, want)
				}
			})
		})
	}
}

// Most of these nodes share no partition, and so don't ping each other.
func TestNodesThatAreStrangersFinishADeadRoutersEntries(t *testing.T) {
	playMarketOn(t, 90, 16_000, func(m market) {
		pool := holding{"pools", "cup"}
		m.over(300*ms, 1000, func(b *tab, _ *router, i int) { m.pay(b, m.w.routers[0], player("p", i), pool) })
		m.w.runFor(200 * ms)
		killRouter(m.w, 0)
		if m.w.runFor(900 * ms); m.has('l') == 0 {
			t.Error("the router left no lock")
		}
		if m.w.runFor(1100 * ms); m.has('l') != 0 {
			t.Error("a lock has lasted for 2 s")
		}
		if m.w.runFor(3 * time.Second); m.has('c') != 0 {
			t.Error("a commitment has lasted for 5 s")
		}
	})
}

func TestNothingIsLockedForAPartitionThatIsKnownToBeDown(t *testing.T) {
	playMarket(t, 4000, func(m market) {
		w, r, pool := m.w, m.w.routers[0], holding{"pools", "cup"}
		hosts := func(h holding) []string {
			table := w.control.named(h.table)
			route, _ := table.routes.Get(hashOf(table, h.key))
			return route.Desc.Addresses()
		}
		down := hosts(pool)[:2]
		for _, address := range down {
			w.faults.inject(allFaults[0], w.machine(address), 12*time.Second)
		}
		m.pay(new(tab), r, pool)
		w.runFor(5 * time.Second)
		entries, own := new(tab), new(tab)
		for i := range 40 {
			h := holding{pick(w, "pools", "players"), fmt.Sprint(i)}
			if !slices.Contains(hosts(h), down[0]) || !slices.Contains(hosts(h), down[1]) {
				m.pay(entries, r, h, pool)
				w.after(200*ms, func() { m.pay(own, r, h) })
			}
		}
		w.runFor(requestTimeout)
		m.wantAllDone("players' own writes", own, entries.outcomes["UNREACHABLE"])
		if own.quantile(1) > 200*ms {
			t.Error("they were held up")
		}
	})
}

func TestACommitUsesTheLastOfTheDisks(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		_, locked := m.orphan('c')
		for _, machine := range m.w.machines {
			machine.fullness = wire.Fullness_SPENT
			machine.process.tellConditions()
		}
		if gold, took := m.gold(locked); gold != 1 || took > 2*time.Second {
			t.Errorf("read %d after %v", gold, took)
		}
	})
}

func TestATableIsNotDroppedWhileALockNeedsItsDecision(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		c := m.w.control
		anchor, locked := m.orphan('c')
		doomed := c.named(anchor.table)
		_, err := c.DeleteTable(c.now(), m.w.id(), doomed.name)
		must(err)
		m.until(func() bool { return c.Deleted(doomed.id) })
		if gold, _ := m.gold(locked); gold != 1 {
			t.Error("the other table has lost its part of a transaction that had committed")
		}
	})
}

func TestALockGoesThoughItsAnchorsTableHasGone(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		c := m.w.control
		locked, anchor := m.orphan('l')
		_, err := c.DeleteTable(c.now(), m.w.id(), anchor.table)
		must(err)
		if gold, took := m.gold(locked); gold != 0 || took > 2*time.Second {
			t.Errorf("read %d after %v", gold, took)
		}
	})
}

func TestABackupWaitsForWhatHasCommitted(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		_, locked := m.orphan('c')
		table := m.w.control.named(locked.table)
		hash, items := hashOf(table, locked.key), -1
		k := m.w.clients.claimants(table, hash)[0].process.workerOf(table.id)
		k.post(func() {
			k.shard.SnapshotItems(k.now(), table.id, keyspace.Range{First: hash, Last: hash}, nil, func(s *partition.Snapshot, err error) {
				must(err)
				defer s.Close()
				items = 0
				s.Each(func(item.Entry, int) bool { items++; return true })
			})
		})
		if m.until(func() bool { return items >= 0 }); items != 1 {
			t.Errorf("the snapshot has %d items", items)
		}
	})
}
