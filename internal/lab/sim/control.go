package sim

import (
	"fmt"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

// ceiling is low enough for the busiest keys to cause splits.
const ceiling = 120

// control makes tables, keeps their directories, and splits, merges and moves their partitions at random.
// Like the real one, it knows only what nodes have reported, and its orders may come late or twice.
type control struct {
	w      *world
	tables []*table
}

type table struct {
	id        uint64
	name      string
	settings  *wire.Settings
	directory *wire.Directory
	first     []*wire.Descriptor // as created
	routes    routeMap
	uncreated int // replicas that have yet to be
}

// A routeMap holds the newest route heard of for each hash.
type routeMap struct{ keyspace.Map[*wire.Route] }

func (m *routeMap) learn(route *wire.Route) {
	for _, old := range m.Overlapping(route.Desc.Range()) {
		if old.Supersedes(route) {
			return
		}
	}
	m.Set(route.Desc.Range(), route)
}

func newControl(w *world) *control {
	c := &control{w: w}
	c.addTable("roomy", 150, 0)
	c.addTable("tight", 50, pick(w, 0, 0, w.between(0, 3*time.Second)))
	if w.sharesReads {
		c.addWatchedTable()
	}
	for _, m := range w.machines {
		w.every(w.around(time.Second), func() bool { c.takeReport(m); return true })
	}
	w.every(w.around(time.Second), func() bool { c.sendDirectories(); return true })
	w.every(w.around(pick(w, 300*ms, time.Second, 3*time.Second)), func() bool {
		c.reshape()
		return w.now < faultsEnd
	})
	w.every(w.around(pick(w, 100*ms, 400*ms, 2*time.Second)), func() bool {
		c.merge()
		return w.now < faultsEnd
	})
	return c
}

func (c *control) addTable(name string, budget int, delay time.Duration) {
	w := c.w
	t := &table{id: w.id(), name: name}
	t.settings = &wire.Settings{Version: 1, ReadBudget: uint64(budget), WriteBudget: uint64(budget), Ceiling: ceiling, ReshapeOff: w.oneIn(3)}
	t.directory = &wire.Directory{Table: t.id}
	for _, m := range w.machines {
		t.directory.Hosts = append(t.directory.Hosts, m.address)
	}
	for _, r := range keyspace.All.Divide(1 + w.rng.IntN(3)) {
		desc := &wire.Descriptor{Table: t.id, Id: w.id(), First: r.First, Last: r.Last, Generation: 1, NextReplica: 4, SplitCredit: 2}
		for i, index := range w.rng.Perm(machines)[:3] {
			self := w.machines[index].process.self
			desc.Members = append(desc.Members, &wire.Member{Replica: uint64(i + 1), Store: self.Store, Address: self.Address, Boot: self.Boot})
		}
		t.first = append(t.first, desc)
		t.routes.learn(&wire.Route{Desc: desc})
	}
	t.updateDirectory()
	for _, desc := range t.first {
		for _, member := range desc.Members {
			t.uncreated++
			w.after(delay+w.between(0, pick(w, ms, 200*ms)), func() { c.create(t, desc, member) })
		}
	}
	c.tables = append(c.tables, t)
	w.history.Budgets[name] = history.Budget{Read: budget, Write: budget}
}

func (c *control) create(t *table, desc *wire.Descriptor, member *wire.Member) {
	op := &wire.AdminOp{Table: t.id, Kind: &wire.AdminOp_Create{Create: &wire.CreateReplica{Desc: desc, Settings: t.settings, Directory: t.directory}}}
	created := false
	c.w.every(c.w.around(500*ms), func() bool {
		if !created {
			c.order(member.Address, op, func(*wire.AdminResult) {
				if !created {
					created = true
					t.uncreated--
				}
			})
		}
		return !created
	})
}

func (c *control) order(address string, op *wire.AdminOp, done func(*wire.AdminResult)) {
	p := c.w.machine(address).process
	if p == nil {
		return
	}
	p.after(c.w.network.latency(), func() {
		k := p.workerOf(op.Table)
		k.post(func() { k.shard.Admin(k.now(), op.CloneVT(), done) })
	})
}

func ignore(*wire.AdminResult) {}

func (c *control) table(id uint64) *table {
	return c.tables[slices.IndexFunc(c.tables, func(t *table) bool { return t.id == id })]
}

func (c *control) takeReport(m *machine) {
	if m.process == nil {
		return
	}
	for _, k := range m.process.workers {
		k.post(func() {
			var report wire.NodeReport
			k.shard.Report(k.now(), &report)
			for _, status := range report.Led {
				c.table(status.Route.Desc.Table).routes.learn(status.Route)
			}
			for _, status := range report.Leaderless {
				c.table(status.Route.Desc.Table).routes.learn(status.Route) // as the controller does
				c.collect(m, status.Route.Desc)
			}
			for _, dead := range report.Tombstones {
				c.collect(m, dead)
			}
		})
	}
}

// collect shows a replica that has lost its group the newest descriptor: it may have been removed or merged away, or need it to recover.
func (c *control) collect(m *machine, desc *wire.Descriptor) {
	if route, ok := c.table(desc.Table).routes.Get(desc.First); ok && (route.Desc.Id == desc.Id || route.Desc.Replaces(desc)) {
		c.order(m.address, &wire.AdminOp{Table: desc.Table, Kind: &wire.AdminOp_Collect{Collect: route.Desc}}, ignore)
	}
}

func (t *table) updateDirectory() {
	lowest, _ := t.routes.Get(0)
	var homes []string
	for _, m := range lowest.Desc.Members {
		homes = append(homes, m.Address)
	}
	if !slices.Equal(homes, t.directory.PoolHomes) {
		t.directory = &wire.Directory{Table: t.id, Version: t.directory.Version + 1, Hosts: t.directory.Hosts, PoolHomes: homes}
	}
}

func (c *control) sendDirectories() {
	for _, t := range c.tables {
		t.updateDirectory()
		for _, address := range t.directory.Hosts {
			c.order(address, &wire.AdminOp{Table: t.id, Kind: &wire.AdminOp_SetDirectory{SetDirectory: t.directory}}, ignore)
		}
	}
}

// somePartition favours no partition for its width, since the narrow ones hold the hot keys.
func (c *control) somePartition() (*table, *wire.Route) {
	t := pick(c.w, c.tables...)
	var routes []*wire.Route
	for _, route := range t.routes.Overlapping(keyspace.All) {
		routes = append(routes, route)
	}
	return t, pick(c.w, routes...)
}

func (c *control) reshape() {
	const enoughPartitions = 8
	w := c.w
	t, route := c.somePartition()
	desc, to := route.Desc, pick(w, w.machines...).process
	op, kind := &wire.AdminOp{Table: t.id, Hash: desc.First}, ""
	switch member := pick(w, desc.Members...); w.rng.IntN(4) {
	case 0:
		if desc.First == desc.Last || t.routes.Len() >= enoughPartitions {
			return
		}
		op.Hash += 1 + w.rng.Uint64N(desc.Last-desc.First)
		op.Kind, kind = &wire.AdminOp_Split{Split: &wire.Empty{}}, "splits ordered"
	case 1:
		op.Kind, kind = &wire.AdminOp_TransferToStore{TransferToStore: member.Store}, "transfers"
	default:
		if to == nil || slices.ContainsFunc(desc.Members, func(m *wire.Member) bool { return m.Address == to.self.Address }) {
			return
		}
		op.Generation = desc.Generation
		op.Kind, kind = &wire.AdminOp_Move{Move: &wire.MoveReplica{FromStore: member.Store, To: to.self}}, "moves"
	}
	c.orderLeader(t, desc, op, kind)
}

// merge joins a partition to the next, or takes a step toward having them on the same nodes.
func (c *control) merge() {
	t, route := c.somePartition()
	next, _ := t.routes.Get(route.Desc.Last + 1)
	left, right := route.Desc, next.Desc
	if right.First <= left.Last {
		return
	}
	only := func(in, notIn *wire.Descriptor) *wire.Member {
		if i := slices.IndexFunc(in.Members, func(m *wire.Member) bool { return notIn.MemberOn(m.Store) == nil }); i >= 0 {
			return in.Members[i]
		}
		return nil
	}
	from, to := only(right, left), only(left, right)
	if from == nil || to == nil {
		c.orderLeader(t, left, &wire.AdminOp{Table: t.id, Hash: left.First, Kind: &wire.AdminOp_Merge{Merge: &wire.MergeOrder{}}}, "merges ordered")
	} else if p := c.w.machine(to.Address).process; p != nil {
		move := &wire.AdminOp_Move{Move: &wire.MoveReplica{FromStore: from.Store, To: p.self}}
		c.orderLeader(t, right, &wire.AdminOp{Table: t.id, Hash: right.First, Generation: right.Generation, Kind: move}, "moves")
	}
}

func (c *control) orderLeader(t *table, desc *wire.Descriptor, op *wire.AdminOp, kind string) {
	w := c.w
	for _, m := range desc.Members { // only the leader obeys
		c.order(m.Address, op, func(r *wire.AdminResult) {
			if r.Status == wire.AdminResult_OK {
				w.log("%s obeys: %s of %s", m.Address, kind, describe(desc))
				w.counts[kind]++
			}
			for _, status := range r.Partitions {
				t.routes.learn(status.Route)
			}
		})
	}
}

func describe(d *wire.Descriptor) string {
	if d == nil {
		return "nothing"
	}
	text := fmt.Sprintf("p%04x[%04x-%04x g%d", d.Id>>48, d.First>>48, d.Last>>48, d.Generation)
	for _, m := range d.Members {
		text += fmt.Sprintf(" %d:%s/%04x%.1s", m.Replica, m.Address, m.Store>>48, m.Role)
	}
	if m := d.Merge; m != nil {
		text += fmt.Sprintf(" merging p%04x+p%04x", m.Left>>48, m.Right>>48)
	}
	return text + "]"
}
