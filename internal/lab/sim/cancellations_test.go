package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// welcome sends a transaction that gives each holding its first gold, on condition that none of them has any.
func (m market) welcome(r *router, token string, holdings []holding, answer func(*wire.Reply)) {
	var tables []*table
	var requests []*wire.Request
	for _, h := range holdings {
		body, err := (&wire.Write{
			Item:      with(with(nil, "pk", item.String(h.key)), "gold", item.Int(100)),
			Condition: expr.New(expr.NotExists, expr.Attr("gold")).Compile(), ReturnOldOnFailure: true,
		}).MarshalVT()
		must(err)
		t := m.w.control.named(h.table)
		req := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(h.key), Hash: hashOf(t, h.key), Body: body, Units: 1}
		req.RequestId, req.SignedMs, req.MayRepeat = []byte(token), m.w.wallMs(), true
		req.Attempt = wire.CountMayRestart
		tables, requests = append(tables, t), append(requests, req)
	}
	caller{router: r}.transact(tables, requests, answer)
}

// wantWelcome checks the answer. For a cancellation, that has the gold that each failed condition found, and a dash for the others.
func (m market) wantWelcome(token string, holdings []holding, want string) {
	m.t.Helper()
	var got string
	m.welcome(pick(m.w, m.w.routers...), token, holdings, func(reply *wire.Reply) {
		var result wire.TransactionResult
		must(result.UnmarshalVT(reply.Body))
		got = result.Status.String()
		if reply.Status != wire.Reply_DONE {
			got = fmt.Sprint(reply.Status, " ", reply.Refusal)
		}
		for _, p := range result.Parts {
			var written wire.WriteResult
			must(written.UnmarshalVT(p.Body))
			if written.Status != wire.WriteResult_OK {
				got += fmt.Sprint(" ", valueOf(written.Item).Gold)
			} else if result.Status == wire.TransactionResult_CANCELLED {
				got += " -"
			}
		}
	})
	m.until(func() bool { return got != "" })
	if got != want {
		m.t.Errorf("%s on %v: got %s, want %s", token, holdings, got, want)
	}
}

// give adds one to the gold of each holding, by a write of its own.
func (m market) give(holdings ...holding) {
	m.t.Helper()
	b := new(tab)
	for i, h := range holdings {
		m.pay(b, m.w.routers[1], h)
		m.until(func() bool { return len(b.took) > i })
	}
	if b.outcomes["DONE"] != len(holdings) {
		m.t.Errorf("gifts: %v", b)
	}
}

// Where a transaction's items may lie. Those of one key share a partition.
var layouts = map[string][]holding{
	"one partition": {{"players", "/a"}, {"players", "/b"}, {"players", "/c"}},
	"one in each":   {{"players", "/a"}, {"pools", "/a"}},
	"two in each":   {{"players", "/a"}, {"pools", "/a"}, {"pools", "/b"}, {"players", "/b"}},
}

// eachFailure plays every layout with each of its items failing in turn.
func eachFailure(t *testing.T, play func(m market, token string, holdings []holding, cancelled string)) {
	for name, layout := range layouts {
		t.Run(name, func(t *testing.T) {
			playMarket(t, 1000, func(m market) {
				for failing := range layout {
					token, holdings := fmt.Sprint("order", failing), slices.Clone(layout)
					for i := range holdings {
						holdings[i].key = token + holdings[i].key
					}
					m.give(holdings[failing])
					play(m, token, holdings, "CANCELLED"+strings.Repeat(" -", failing)+" 1"+strings.Repeat(" -", len(layout)-1-failing))
					m.w.runFor(requestTimeout)
				}
			})
		})
	}
}

func (m market) wantTheCancellationToLast(token string, holdings []holding, cancelled string) {
	m.t.Helper()
	for _, h := range holdings {
		m.wantWelcome(token, []holding{h}, "MISMATCH")
	}
	m.give(holdings...)
	m.wantWelcome(token, holdings, cancelled)
}

func TestACancellationIsRecordedWholeAtEveryItem(t *testing.T) {
	eachFailure(t, func(m market, token string, holdings []holding, cancelled string) {
		m.wantWelcome(token, holdings, cancelled)
		m.wantTheCancellationToLast(token, holdings, cancelled)
	})
}

func TestNodesFinishADeadRoutersCancellation(t *testing.T) {
	eachFailure(t, func(m market, token string, holdings []holding, cancelled string) {
		answered := false
		m.welcome(m.w.routers[0], token, holdings, func(*wire.Reply) { answered = true })
		m.until(func() bool { return answered || m.has('c') != 0 })
		killRouter(m.w, 0)
		m.wantTheCancellationToLast(token, holdings, cancelled)
	})
}

func TestAThrottledRetryGetsEveryReason(t *testing.T) {
	playMarket(t, 5, func(m market) {
		var holdings []holding
		for i := range 22 {
			holdings = append(holdings, player("veteran", i))
		}
		m.give(holdings[1:]...)
		m.w.runFor(12 * time.Second)
		for range 3 {
			m.wantWelcome("all", holdings, "CANCELLED -"+strings.Repeat(" 1", 21))
		}
	})
}

func TestATokenIsAMismatchOnOtherItemsOfItsTables(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		m.wantWelcome("order", layouts["one in each"], "COMMITTED")
		for i, others := range [][]holding{{{"players", "x"}}, {{"pools", "y"}}, {{"players", "z"}, {"pools", "z"}}} {
			m.wantWelcome("order", others, "MISMATCH")
			m.wantWelcome(fmt.Sprint("another", i), others, "COMMITTED") // so they had no gold yet
		}
		m.wantWelcome("order", layouts["one in each"], "COMMITTED")
	})
}

func TestOfTwoTransactionsThatUseOneTokenAtOnceOneCommits(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		for round := range 20 {
			statuses := map[wire.TransactionResult_Status]int{}
			for i, r := range m.w.routers[:2] {
				m.welcome(r, fmt.Sprint("order", round), []holding{{"players", fmt.Sprint(round, "-", i)}}, func(reply *wire.Reply) {
					var result wire.TransactionResult
					if must(result.UnmarshalVT(reply.Body)); reply.Status != wire.Reply_DONE {
						t.Errorf("got %v", reply)
					}
					statuses[result.Status]++
				})
			}
			m.until(func() bool {
				return statuses[wire.TransactionResult_COMMITTED]+statuses[wire.TransactionResult_MISMATCH] == 2
			})
			if statuses[wire.TransactionResult_COMMITTED] != 1 {
				t.Errorf("round %d: %v", round, statuses)
			}
		}
	})
}

// K21, a limit.
func TestATokenInAnotherTableIsAnotherTransaction(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		first, second := []holding{{"players", "x"}}, []holding{{"pools", "y"}}
		for range 2 { // a second effect would fail the condition
			m.wantWelcome("order", first, "COMMITTED")
			m.wantWelcome("order", second, "COMMITTED")
		}
		m.wantWelcome("order", slices.Concat(first, second), "MISMATCH")
		m.wantWelcome("another", slices.Concat(first, second), "CANCELLED 100 100")
	})
}

func TestATransactionThatGotAMismatchNeverCommits(t *testing.T) {
	t.Run("its key is announced", func(t *testing.T) {
		playMarket(t, 1000, func(m market) {
			w, c, holdings := m.w, m.w.control, []holding{{"players", eventPrefix + "x"}}
			table := c.named("players")
			var claimed *wire.Reply // a claim is all that a refused transaction leaves
			claim := wire.TokenClaim(&wire.Request{RequestId: []byte("order"), SignedMs: w.wallMs()}, wire.WriteDigest([]byte("another")))
			caller{router: w.routers[0]}.send(table, claim, func(reply *wire.Reply) { claimed = reply })
			m.until(func() bool { return claimed != nil })
			m.welcome(w.routers[0], "order", holdings, func(reply *wire.Reply) {
				var result wire.TransactionResult
				if must(result.UnmarshalVT(reply.Body)); result.Status != wire.TransactionResult_MISMATCH {
					t.Errorf("at first the answer is %v", reply)
				}
			})
			w.runFor(requestTimeout)

			table.event = wire.NewPreparation([][]byte{[]byte(eventPrefix)}, nil, 0, w.wallMs()+time.Hour.Milliseconds())
			_, err := c.UpdateTable(c.now(), &wire.TableUpdate{Name: table.name, PreparedTable: table.id, Preparation: table.event})
			must(err)
			w.runFor(10 * time.Second)
			m.wantWelcome("order", holdings, "MISMATCH")
		})
	})
}
