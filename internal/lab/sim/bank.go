package sim

import (
	"fmt"
	"slices"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

// In the seeds from firstBankSeed on, transactions move gold between the accounts of two tables, beside plain calls for the same items, while routers
// too pause and die. One seed in two splits and merges all the time. One in three also writes a table with global indexes and expiry in transactions.
const firstBankSeed = 34_000_000_000

// A bank is the load of such a run.
type bank struct {
	w *world
	// Gold moves only among the accounts, of which the first is a pool that a crowd pays into. Wares are also put and deleted.
	accounts, wares, players []holding
	lastSeen                 map[holding]uint64
	archivists               []*archivist
}

type holding struct{ table, key string }

func (h holding) part(kind history.Kind, gold int64) history.Part {
	return history.Part{Table: h.table, Key: h.key, Kind: kind, Gold: gold}
}

func addBank(w *world) {
	b, c := &bank{w: w, lastSeen: map[holding]uint64{}}, w.control
	w.bank = b
	pools := c.addTable("pools", pick(w, 900.0, 900, 200), 0)
	pools.tagForCrowds(w)
	c.flickTag(pools, wire.CombineWritesTag)
	for _, t := range []*table{pools, c.addTable("players", pick(w, 900.0, 900, 200), 0)} {
		for _, key := range []string{"ann", "bob", "guild/1", "guild/2"} {
			b.accounts = append(b.accounts, holding{t.name, key})
		}
		b.wares = append(b.wares, holding{t.name, "sword"}, holding{t.name, "guild/flag"})
		for i := range 40 {
			b.players = append(b.players, holding{t.name, fmt.Sprint("player", i)})
		}
	}
}

func (b *bank) start() {
	w, pace := b.w, pick(b.w, 0.3, 1, 2)
	b.repeat(12*pace, b.trade)
	b.repeat(pick(w, 5.0, 60), b.entry)
	b.repeat(6*pace, b.read)
	b.repeat(30*pace, b.plainCall)
	if w.history.Seed >= firstBackupSeed {
		b.startBackups(faultsEnd)
	}
	pauseRoutersNowAndThen(w)
	w.every(w.around(pick(w, 500*ms, 3*time.Second)), func() bool {
		if i := w.rng.IntN(len(w.routers)); !w.routers[i].paused {
			killRouter(w, i)
		}
		return w.now < faultsEnd-5*time.Second
	})
}

func (b *bank) repeat(perSecond float64, next func() *operation) {
	w := b.w
	w.every(func() time.Duration { return time.Duration(w.rng.ExpFloat64() / perSecond * float64(time.Second)) }, func() bool {
		if b.open() && !w.clients.stopped {
			b.try(next())
		}
		return !w.clients.stopped
	})
}

func (b *bank) open() bool {
	return b.w.control.named("pools").active && b.w.control.named("players").active
}

// some returns from two to four of the holdings.
func (b *bank) some(of []holding) (chosen []holding) {
	for _, i := range b.w.rng.Perm(len(of))[:pick(b.w, 2, 2, 2, 3, 4)] {
		chosen = append(chosen, of[i])
	}
	return chosen
}

// trade has one account pay some others, perhaps on conditions, and perhaps for a ware.
func (b *bank) trade() *operation {
	w, accounts := b.w, b.some(b.accounts)
	var parts []history.Part
	for i, h := range accounts {
		p := h.part(history.Append, 1)
		if i == 0 {
			p.Gold = int64(1 - len(accounts))
		}
		if w.oneIn(6) {
			p.IfLast = b.lastSeen[h]
		}
		parts = append(parts, p)
	}
	if h := pick(w, b.wares...); w.oneIn(2) && b.lastSeen[h] != 0 {
		p := h.part(pick(w, history.ConditionCheck, history.ConditionCheck, history.Put, history.Reset, history.Delete), 0)
		p.IfLast = b.lastSeen[h]
		parts = append(parts, p)
	}
	o := w.clients.newTransaction(parts...)
	o.wire.MayRepeat = w.oneIn(3) // as with a token
	return o
}

// entry has one of many players sign up with the pool.
func (b *bank) entry() *operation {
	return b.w.clients.newTransaction(pick(b.w, b.players...).part(history.Append, 0), b.accounts[0].part(history.Append, 0))
}

func (b *bank) read() *operation {
	if b.w.oneIn(3) {
		return b.audit()
	}
	return b.readOf(b.some(slices.Concat(b.accounts, b.wares, b.players[:4])))
}

func (b *bank) audit() *operation {
	o := b.readOf(b.accounts)
	o.Audit = true
	return o
}

func (b *bank) readOf(holdings []holding) *operation {
	var parts []history.Part
	for _, h := range holdings {
		parts = append(parts, h.part(history.StrongRead, 0))
	}
	return b.w.clients.newTransaction(parts...)
}

func (b *bank) plainCall() *operation {
	w, h := b.w, pick(b.w, b.accounts[:1+b.w.rng.IntN(len(b.accounts))]...)
	kinds := []history.Kind{history.StrongRead, history.StrongRead, history.StrongRead, history.EventualRead, history.Append, history.Reset}
	if w.oneIn(3) {
		h, kinds = pick(w, b.wares...), append(kinds, history.Put, history.Delete)
	}
	return b.callFor(h, pick(w, kinds...))
}

func (b *bank) callFor(h holding, kind history.Kind) *operation {
	t := b.w.control.named(h.table)
	return b.w.clients.operationOn(t, h.key, hashOf(t, h.key), kind, 1)
}

// try sends any of the run's operations through any router, or a plain one perhaps straight to a node. A client may give up on a slow write, and retry it.
func (b *bank) try(o *operation) {
	w, c, r := b.w, b.w.clients, pick(b.w, b.w.routers...)
	if o.Parts == nil && (w.oneIn(2) || !o.table.active) {
		c.tryAt(o, c.aim(o))
		return
	}
	t := c.begin(o, r.host)
	t.attempt.Router = r.address
	client := caller{r, func() bool { return t.ended }}
	if o.Parts == nil {
		req := o.wire.CloneVT()
		r.run(func() { client.send(o.table, req, t.hear) })
	} else {
		tables, requests := c.compile(o)
		r.run(func() { client.transact(tables, requests, t.hear) })
	}
	if r.tries = append(r.tries, t); o.Kind.Writes() && w.oneIn(3) {
		w.after(w.between(2*ms, pick(w, 30*ms, 400*ms)), t.hangUp)
	}
}

// saw takes an attempt that has ended. It accepts nil. A commit is often read at once, while its locks are still there.
func (b *bank) saw(a *history.Attempt) {
	if b == nil || !a.Outcome.Decided() {
		return
	}
	if a.Parts == nil {
		b.lastSeen[holding{a.Table, a.Key}] = a.Saw.Last()
	}
	for i, result := range a.Results {
		if p := a.Parts[i]; result.Saw.Last() != 0 {
			b.lastSeen[holding{p.Table, p.Key}] = result.Saw.Last()
		}
	}
	if w := b.w; a.Kind == history.TransactWrite && !w.clients.stopped && w.oneIn(4) {
		p := pick(w, a.Parts...)
		w.after(time.Microsecond, func() { b.try(b.callFor(holding{p.Table, p.Key}, history.StrongRead)) })
	}
}

// carries reports whether it has sent a write to the table with global indexes, in a transaction that another table decides. It accepts nil.
func (b *bank) carries(t *table, write *wire.Request, then func(*wire.Reply)) bool {
	if b == nil || !b.open() || b.w.oneIn(2) {
		return false
	}
	w, players := b.w, b.w.control.named("players")
	body, err := (&wire.Write{Kind: wire.Write_CHECK}).MarshalVT()
	must(err)
	key, r := fmt.Sprint("officer", w.rng.IntN(100)), pick(w, w.routers...)
	write.RequestId = fmt.Append(nil, "guild", w.id())
	check := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(key), Hash: hashOf(players, key), Body: body, Units: item.WriteUnits(0), RequestId: write.RequestId}
	r.run(func() { caller{router: r}.transact([]*table{t, players}, []*wire.Request{write, check}, then) })
	return true
}

// delay returns how much longer than the others a message is to take. It accepts nil.
// In some runs the nodes are slow to settle transactions, or they would mend a router's mistakes before those could show.
func (b *bank) delay(m *wire.PeerMessage) time.Duration {
	if m.GetSettlement() == nil || !b.w.extremes || b.w.history.Seed%4 != 0 || b.w.now >= faultsEnd {
		return 0
	}
	return b.w.between(2*time.Second, 4*time.Second)
}

// checkEnding reads everything back. It accepts nil.
func (b *bank) checkEnding() bool {
	if b == nil {
		return true
	}
	reads := []*operation{b.audit()}
	for _, h := range slices.Concat(b.wares, b.players) {
		reads = append(reads, b.callFor(h, history.StrongRead))
	}
	return b.w.await(BackupsEnd, b.unfinishedBackups) && b.w.await(TransactionsEnd, b.leftovers) && b.w.clients.readAll(reads) && b.w.await(TransactionsEnd, b.leftovers)
}
