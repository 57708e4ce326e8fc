package shard

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const testTable = 7

// A stage plays one story on a few shards. Nothing on it is left to chance: messages
// and syncs take no time, and nodes learn of a fault when the story says so.
// (Chance is the business of the simulation in lab/sim.)
type stage struct {
	gate   *level.Gate
	t      *testing.T
	now    time.Duration
	actors map[string]*actor
	names  []string
	events []func()
	cut    map[[2]string]bool
	epochs map[[2]string]uint64
	drop   func(from, to string, m *wire.PeerMessage) bool
	rand   *rand.Rand
	sent   int // Raft messages
	ids    int
}

type actor struct {
	st        *stage
	self      *wire.Identity
	firstBoot uint64 // of its incarnation
	disk      *memory.Engine
	shard     *Shard // nil while it is down
	due       time.Duration
	stuck     bool // its syncs don't finish
	ticket    uint64
	lateness  time.Duration         // that it reports to others
	clocks    map[string]int64      // the wall clocks that it knows, where they aren't the stage's
	cluster   map[string]groupClock // likewise the cluster's, with its offset from the stage's; one that isn't timed is missing

	cramped bool // no snapshot fits on its disk
	slow    bool // its snapshots wait in sending
	sending []func()
	needs   []string

	ingested func(*wire.SnapshotHeader) // called before the installation
	holdsJob func(*Job) bool
	jobs     []*Job // those that it has held
}

// newStage starts the nodes, and a table of one partition on the first three. The first one leads.
func newStage(t *testing.T, names ...string) *stage { return newStageAt(t, nil, names...) }

// newStageAt is newStage for a cluster at the gate's level.
func newStageAt(t *testing.T, gate *level.Gate, names ...string) *stage {
	st := &stage{
		t: t, gate: gate, now: time.Second, names: names, actors: map[string]*actor{}, rand: rand.New(rand.NewPCG(1, 2)),
		cut: map[[2]string]bool{}, epochs: map[[2]string]uint64{},
	}
	for _, name := range names {
		st.actors[name] = &actor{st: st}
		st.format(name)
	}
	desc := &wire.Descriptor{Table: testTable, Id: 1, Last: keyspace.All.Last, Generation: 1, NextReplica: 4}
	for i, name := range names[:3] {
		self := st.actors[name].self
		desc.Members = append(desc.Members, &wire.Member{Replica: uint64(i + 1), Store: self.Store, Address: name, Boot: self.Boot})
	}
	create := &wire.CreateReplica{
		Desc:      desc,
		Settings:  &wire.Settings{Version: 1, ReadBudget: 1e6, WriteBudget: 1e6, Ceiling: 1e7, ReshapeOff: true, SplitBytes: 1 << 40},
		Directory: &wire.Directory{Table: testTable, Version: 1, Hosts: names, PoolHomes: names},
	}
	for _, name := range names[:3] {
		st.actors[name].shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_Create{Create: create}}, func(*wire.AdminResult) {})
		st.actors[name].flush()
	}
	st.run(time.Second)
	return st
}

// format starts the node on an empty disk.
func (st *stage) format(name string) {
	id := st.rand.Uint64()
	st.boot(id, name, memory.New(), &wire.Identity{Address: name, Store: id, Boot: id})
}

// restart starts the node on this disk, or on what a power cut left of its own.
func (st *stage) restart(name string, disk *memory.Engine) {
	a := st.actors[name]
	if disk == nil {
		disk = a.disk.Crash(0)
	}
	boot := st.rand.Uint64()
	st.boot(boot, name, disk, &wire.Identity{Address: name, Store: a.self.Store, Boot: boot})
}

func (st *stage) boot(firstBoot uint64, name string, disk *memory.Engine, self *wire.Identity) {
	st.actors[name].shard = nil
	a := &actor{st: st, self: self, firstBoot: firstBoot, disk: disk}
	st.actors[name] = a
	a.shard = Open(st.now, Config{
		Self: self, Level: st.gate, FirstBoot: firstBoot, Count: 1, ItemCache: 1 << 20, Engine: disk, Env: a, Hints: new(heat.Bulletin), Rand: st.rand, Log: slog.New(slog.DiscardHandler),
	})
	a.flush()
	st.announce(name, st.names...)
}

func (st *stage) kill(name string) {
	st.actors[name].shard = nil
	st.announce(name, st.names...)
}

// tell gives nodes new conditions.
func (st *stage) tell(c Conditions, names ...string) {
	for _, name := range names {
		a := st.actors[name]
		a.do(func() { a.shard.SetConditions(st.now, c) })
	}
}

// sever cuts the links between a node and others, and tells both ends.
func (st *stage) sever(name string, others ...string) { st.link(true, name, others) }
func (st *stage) heal(name string, others ...string)  { st.link(false, name, others) }

func (st *stage) link(cut bool, name string, others []string) {
	for _, other := range others {
		st.cut[pair(name, other)] = cut
	}
	st.announce(name, others...)
}

func pair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (st *stage) announce(name string, to ...string) {
	for _, other := range to {
		if other != name && st.actors[other] != nil && st.actors[other].self != nil {
			st.epochs[pair(name, other)]++
			st.actors[other].learn(name)
			st.actors[name].learn(other)
		}
	}
}

func (a *actor) learn(name string) {
	st, other := a.st, a.st.actors[name]
	p := replica.Peer{Address: name, Epoch: st.epochs[pair(a.self.Address, name)]}
	if p.Alive = other.shard != nil && !st.cut[pair(a.self.Address, name)]; p.Alive {
		p.Store, p.Boot = other.self.Store, other.self.Boot
	} else if a.shard != nil {
		p.Store, p.Boot = a.shard.host.Peer(name).Store, a.shard.host.Peer(name).Boot
		if other.shard == nil { // as after a refused connection
			p.LeaseEnds = st.now + replica.LeaseTerm
		}
	}
	a.do(func() { a.shard.PeerChanged(st.now, p) })
}

// do queues a call of the shard, which is dropped if the node goes down first.
func (a *actor) do(f func()) {
	a.st.events = append(a.st.events, func() {
		if a.shard != nil {
			f()
			a.flush()
		}
	})
}

func (a *actor) flush() { a.due = a.shard.Flush(a.st.now) }

func (a *actor) Send(address string, m *wire.PeerMessage) {
	st, to := a.st, a.st.actors[address]
	if st.cut[pair(a.self.Address, address)] || st.drop != nil && st.drop(a.self.Address, address, m) {
		return
	}
	if m.GetAdmission() == nil {
		st.sent++
	}
	m = m.CloneVT()
	to.do(func() { to.shard.Deliver(st.now, a.self, m) })
}

func (a *actor) Watch(address string, on bool) {
	if on {
		a.do(func() { a.learn(address) })
	}
}

func (a *actor) Need(address string, hold time.Duration) {
	a.needs = append(a.needs, fmt.Sprint(address, " ", hold))
}

func (a *actor) Lease(address string) (uint64, time.Duration) {
	p := a.shard.host.Peer(address)
	if !p.Alive {
		return p.Epoch, 0
	}
	return p.Epoch, a.st.now + 600*time.Millisecond
}

func (a *actor) Lateness() time.Duration { return 0 }

func (a *actor) ExcessLateness() time.Duration { return 0 }

func (a *actor) LatenessTo(address string) time.Duration { return a.st.actors[address].lateness }

func (a *actor) WallClock(address string) int64 {
	if ms, ok := a.clocks[address]; ok {
		return ms
	}
	return a.st.now.Milliseconds()
}

func (a *actor) PassedDate(string) int64 { return a.st.now.Milliseconds() }

func (a *actor) ClusterClock(address string) (us int64, setting uint64) {
	c, other := a.cluster[address]
	if other && !c.timed {
		return 0, c.setting
	}
	return 1000*a.st.now.Milliseconds() + int64(c.us), c.setting
}

func (a *actor) ClockLeadUs() int64 { return 0 }

func (a *actor) Elapsed() time.Duration { return a.st.now }

func (a *actor) Sync(ticket uint64) {
	if a.ticket = ticket; !a.stuck {
		a.do(func() { a.disk.Sync(); a.shard.Synced(a.st.now, ticket) })
	}
}

// Run does the jobs at once, unless the story wants to say when.
func (a *actor) Run(jobs []*Job) {
	for _, j := range jobs {
		if a.holdsJob != nil && a.holdsJob(j) {
			a.jobs = append(a.jobs, j)
		} else {
			a.do(func() { a.runJob(j); a.shard.JobDone(a.st.now, j) })
		}
	}
}

func (a *actor) runJob(j *Job) {
	for !j.Run(a.disk) {
	}
}

func (a *actor) Progress() {}

func (a *actor) unstick() { a.stuck = false; a.Sync(a.ticket) }

func (a *actor) SendSnapshot(snap *Snapshot) {
	a.sending = append(a.sending, func() {
		defer snap.View.Close()
		a.shard.SnapshotSent(a.st.now, snap, a.st.actors[snap.Address].takeSnapshot(snap))
	})
	if !a.slow {
		a.finishSnapshots()
	}
}

func (a *actor) finishSnapshots() {
	for _, finish := range a.sending {
		a.do(finish)
	}
	a.sending = nil
}

func (a *actor) takeSnapshot(snap *Snapshot) error {
	if a.shard == nil || a.st.cut[pair(a.self.Address, snap.Header.Sender.Address)] {
		return fmt.Errorf("%s can't be reached", snap.Address)
	}
	defer a.flush()
	spans, err := a.shard.OfferSnapshot(a.st.now, snap.Header)
	if err != nil {
		return err
	}
	if a.cramped {
		return fmt.Errorf("%s ran out of room", snap.Address)
	}
	staged := a.disk.Stage(spans)
	snap.View.Each(func(key, value []byte) bool { must(staged.Add(key, value)); return true })
	must(staged.Finish())
	ingestion := a.shard.BeginIngestion(a.st.now, snap.Header, staged)
	if ingestion == nil {
		return a.shard.InstallSnapshot(a.st.now, snap.Header, staged)
	}
	if ingestion.Write(); a.ingested != nil {
		a.ingested(snap.Header)
	}
	return a.shard.InstallSnapshot(a.st.now, snap.Header, ingestion)
}

// run lets this much time pass.
func (st *stage) run(d time.Duration) { st.runUntil(d, func() bool { return false }) }

// runUntil stops at the first step after which the condition holds, and reports whether there was one.
func (st *stage) runUntil(limit time.Duration, done func() bool) bool {
	for end := st.now + limit; !done(); {
		if len(st.events) > 0 {
			event := st.events[0]
			st.events = st.events[1:]
			event()
			continue
		}
		var next *actor
		for _, name := range st.names {
			if a := st.actors[name]; a.shard != nil && a.due != 0 && (next == nil || a.due < next.due) {
				next = a
			}
		}
		if next == nil || next.due > end {
			st.now = end
			return false
		}
		st.now = max(st.now+time.Microsecond, next.due)
		next.flush()
	}
	return true
}

// A ticket is a request that has been sent.
type ticket struct{ reply *wire.Reply }

func (k *ticket) Reply(r *wire.Reply, _ queue.Flow) {
	if k.reply != nil {
		panic("a request was answered twice")
	}
	k.reply = r
}

func (st *stage) send(name string, req *wire.Request) *ticket {
	k, a := new(ticket), st.actors[name]
	a.do(func() { a.shard.Request(st.now, k, req.CloneVT()) })
	return k
}

// ask sends a request to one node and waits for up to a second.
func (st *stage) ask(name string, req *wire.Request) *wire.Reply {
	k := st.send(name, req)
	st.runUntil(time.Second, func() bool { return k.reply != nil })
	return k.reply
}

// do tries a request on every node, as a router would, until it is done.
func (st *stage) do(req *wire.Request, except ...string) *wire.Reply {
	st.t.Helper()
	for range 100 {
		for _, name := range st.names {
			if st.actors[name].shard != nil && !slices.Contains(except, name) {
				if r := st.ask(name, req); r.GetStatus() == wire.Reply_DONE {
					return r
				}
			}
		}
		st.run(50 * time.Millisecond)
	}
	st.t.Fatalf("no node would serve hash %x", req.Hash)
	return nil
}

var testKey = item.NewKey(item.String("k"), item.Value{})

// increment returns a request, under a new ID, that adds one to the hash's counter.
func (st *stage) increment(hash uint64) *wire.Request {
	st.ids++
	body, err := (&wire.Write{
		Kind: wire.Write_UPDATE, Item: item.Item(nil).With(item.Attribute{Name: "pk", Value: item.String("k")}),
		Update: expr.New(expr.Actions, expr.New(expr.Add, expr.Attr("n"), expr.Const(item.Int(1)))).Compile(),
	}).MarshalVT()
	must(err)
	return &wire.Request{Table: testTable, Hash: hash, Kind: wire.Request_WRITE, Key: testKey, Body: body, Units: 1, RequestId: fmt.Append(nil, st.ids)}
}

func get(hash uint64) *wire.Request {
	return &wire.Request{Table: testTable, Hash: hash, Key: testKey, Strong: true, Units: 1}
}

func (st *stage) wantCount(hash uint64, want int64, except ...string) {
	st.t.Helper()
	var result wire.ReadResult
	must(result.UnmarshalVT(st.do(get(hash), except...).Body))
	var n int64
	if len(result.Items) > 0 {
		n, _ = item.Item(result.Items[0]).Get("n").Whole()
	}
	if n != want {
		st.t.Fatalf("the counter at %x is %d, want %d", hash, n, want)
	}
}

// leader returns the node that leads the hash, or "".
func (st *stage) leader(hash uint64) string {
	for _, name := range st.names {
		if s := st.actors[name].shard; s != nil && s.tables.holder(testTable, hash).leads() {
			return name
		}
	}
	return ""
}

func (st *stage) holder(name string, hash uint64) *group {
	return st.actors[name].shard.tables.holder(testTable, hash)
}

// order gives an operation to the hash's leader, without waiting for the result.
func (st *stage) order(hash uint64, op *wire.AdminOp) (result *wire.AdminResult) {
	op.Table, op.Hash, result = testTable, hash, new(wire.AdminResult)
	a := st.actors[st.leader(hash)]
	a.do(func() { a.shard.Admin(st.now, op, func(r *wire.AdminResult) { result.Status = r.Status }) })
	return result
}

func (st *stage) admin(hash uint64, op *wire.AdminOp) {
	st.t.Helper()
	result := st.order(hash, op)
	if !st.runUntil(time.Second, func() bool { return result.Status == wire.AdminResult_OK }) {
		st.t.Fatalf("%v was not carried out", op)
	}
}

func splitOp() *wire.AdminOp { return &wire.AdminOp{Kind: &wire.AdminOp_Split{Split: &wire.Empty{}}} }

func (st *stage) moveOp(from, to string) *wire.AdminOp {
	return &wire.AdminOp{Kind: &wire.AdminOp_Move{Move: &wire.MoveReplica{FromStore: st.actors[from].self.Store, To: st.actors[to].self}}}
}

// wantSettled waits until the hash is held by just these nodes, all voters and all up to date.
func (st *stage) wantSettled(hash uint64, names ...string) {
	st.t.Helper()
	st.run(15 * time.Second)
	leader := st.leader(hash)
	if leader == "" || !st.holder(leader, hash).replica.AsLeader().Healthy() {
		st.t.Fatalf("hash %x has no healthy leader (%q)", hash, leader)
	}
	want := st.holder(leader, hash).replica.State()
	if len(want.Desc.Members) != len(names) {
		st.t.Fatalf("hash %x has members %v, want %v", hash, want.Desc.Members, names)
	}
	for _, name := range st.names {
		switch {
		case st.actors[name].shard == nil:
		case !slices.Contains(names, name):
			if st.holder(name, hash) != nil {
				st.t.Fatalf("%s still holds hash %x", name, hash)
			}
		case st.holder(name, hash) == nil || !st.holder(name, hash).replica.State().EqualVT(want):
			st.t.Fatalf("%s is not up to date with hash %x", name, hash)
		}
	}
}
