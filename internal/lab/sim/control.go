package sim

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/control/controller"
	"heatsink/internal/control/placement"
	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// As in packages control and node.
const (
	callTimeout   = 3 * time.Second
	adminPatience = 2 * time.Second
	reportEvery   = time.Second
)

var usualPolicy = controller.Policy{SplitBytes: 1 << 30, Grace: 20 * time.Second, MergeAfter: 5 * time.Minute}

// control is a controller.Controller, and what package control does around it. Its catalog is a map, which never fails.
type control struct {
	*controller.Controller
	*host
	w          *world
	policy     controller.Policy
	catalog    map[string][]byte
	founding   uint64
	founded    bool // the operator's command has ended
	elected    time.Duration
	nudged     bool
	restrained bool // its orders to move or merge partitions all fail

	directories map[string][]*wire.AdminOp // that wait for each node's next report
	tables      []*table
	creating    map[uint64]*table
}

// A table is one that has been asked for.
type table struct {
	id        uint64
	name      string
	spec      *wire.Table
	active    bool // its creator has been told so
	routes    routeMap
	forgotten []*wire.Route     // control's last map of it before an old catalog
	event     *wire.Preparation // as routers know it
}

// A routeMap reads control's map of a table.
type routeMap struct {
	control *control
	name    string
}

// all returns the routes, oldest first.
func (m routeMap) all() []*wire.Route { return m.control.Routes(m.name).Routes }

func (m routeMap) Get(hash uint64) (*wire.Route, bool) { return newestRoute(m.all(), hash) }

func newestRoute(oldestFirst []*wire.Route, hash uint64) (*wire.Route, bool) {
	for _, route := range slices.Backward(oldestFirst) {
		if route.Desc.Range().Contains(hash) {
			return route, true
		}
	}
	return nil, false
}

func newControl(w *world, policy controller.Policy) *control {
	c := &control{host: newHost("control", ampleLink), w: w, policy: policy, catalog: map[string][]byte{}, creating: map[uint64]*table{}}
	c.failOver()
	w.every(func() time.Duration { return controller.RetryEvery }, func() bool { c.flush(); return true })
	return c
}

// failOver replaces the controller with one that knows only what was committed.
func (c *control) failOver() {
	successor, err := controller.Open(controller.Config{
		Policy: c.policy, Founding: c.founding, CellSize: c.w.CellSize, Level: cmp.Or(c.w.level, level.NewGate(level.Newest)),
		FirstKey: &wire.AccessKey{Id: "first"},
		Rand:     rand.New(rand.NewPCG(c.w.id(), 0)), Log: slog.New(slog.DiscardHandler), Date: c.w.wallMs,
	}, maps.Clone(c.catalog))
	must(err)
	if c.w.owner != nil {
		clear(c.w.owner.accepted)
	}
	c.Controller, c.elected, c.directories = successor, c.w.now, map[string][]*wire.AdminOp{}
}

// found is one try of the operator's command.
func (c *control) found() {
	if !c.founded {
		_ = controller.Found(c.Controller, c.now(), &wire.Origin{Id: []byte("found")}, placement.Replicas) // it is refused until there are nodes enough
	}
}

func (c *control) now() time.Duration { return c.w.now - c.elected }

// create asks for a table after the delay, and again until it is active.
func (c *control) create(spec *wire.Table, delay time.Duration) *table {
	w := c.w
	spec.PartitionKey = &wire.KeyAttribute{Name: "pk", Type: "S"}
	t := &table{id: w.id(), name: spec.Name, spec: spec, routes: routeMap{c, spec.Name}}
	c.tables, c.creating[t.id] = append(c.tables, t), t
	w.history.Budgets[t.name] = history.Budget{Read: int(spec.Billing.ReadUnits), Write: int(spec.Billing.WriteUnits)}
	w.after(delay, func() {
		w.every(w.around(100*ms), func() bool {
			if !t.active {
				_, _ = c.CreateTable(c.now(), t.id, 0, spec) // it is refused until there are nodes enough
			}
			return !t.active
		})
	})
	return t
}

func (c *control) nudge() {
	if !c.nudged {
		c.nudged = true
		c.w.after(c.w.between(ms, 5*ms), c.flush)
	}
}

func (c *control) flush() {
	out := c.Flush(c.now())
	if !c.w.extremes {
		c.depositAtOnce(&out)
	}
	c.nudged, c.founded = false, c.founded || c.Escrow.CheckCaughtUp() == nil
	c.w.guilds.followCatalog()
	for key, value := range out.Records {
		c.catalog[key] = value
		if value == nil {
			delete(c.catalog, key)
		}
	}
	if c.w.owner != nil {
		c.w.owner.committed()
	}
	for _, id := range out.Settled {
		if c.w.owner != nil {
			c.w.owner.settled(id)
		}
		if t := c.creating[id]; t != nil {
			t.active = true
			delete(c.creating, id)
		}
	}
	// The controller takes its tables in no order.
	slices.SortStableFunc(out.Commands, func(a, b controller.Command) int { return cmp.Compare(a.Op.Table, b.Op.Table) })
	batches := map[string][]controller.Command{}
	for _, command := range out.Commands {
		if op := command.Op; c.restrained && (op.GetMove() != nil || op.GetMerge() != nil || op.GetTransferToStore() != 0) {
			c.Answer(c.now(), command, &wire.AdminResult{Status: wire.AdminResult_FAILED})
		} else if op.GetSetDirectory() != nil {
			c.directories[command.Address] = append(c.directories[command.Address], command.Op)
		} else {
			batches[command.Address] = append(batches[command.Address], command)
		}
	}
	for _, address := range slices.Sorted(maps.Keys(batches)) {
		c.send(c.w.machine(address), batches[address])
	}
}

// depositAtOnce has the escrow's deposits take no time and no random draws, if their nodes are in reach, and adds what follows to the output.
// It is for scenarios, which measure traffic to the millisecond. In the other runs deposits cross the network, amid the faults.
func (c *control) depositAtOnce(out *controller.Output) {
	for made := true; made; {
		made = false
		out.Commands = slices.DeleteFunc(out.Commands, func(command controller.Command) bool {
			more, m := command.Op.GetKeepDeposits(), c.w.machine(command.Address)
			if more == nil {
				return false
			}
			result := new(wire.AdminResult)
			if m.process != nil && c.w.network.path(c.host, m.host).cuts+c.w.network.path(m.host, c.host).cuts == 0 {
				result = m.process.keepNow(more)
			}
			c.Answer(c.now(), command, result)
			made = made || result.Status == wire.AdminResult_OK
			return true
		})
		if made {
			next := c.Flush(c.now())
			maps.Copy(out.Records, next.Records)
			out.Commands, out.Settled = append(out.Commands, next.Commands...), append(out.Settled, next.Settled...)
		}
	}
}

// send carries commands to a node. They may be obeyed long after the call has timed out.
func (c *control) send(m *machine, commands []controller.Command) {
	w, asker := c.w, c.Controller
	ops := make([]*wire.AdminOp, len(commands))
	for i, command := range commands {
		ops[i] = command.Op.CloneVT()
		w.histories.shorten(ops[i])
	}
	var results []*wire.AdminResult
	w.call(c.host, m.host, callTimeout, func(answer func(bytes int)) {
		if p := m.process; p != nil {
			p.run(func() {
				p.administer(ops, func(r *wire.AdminResponse) {
					results = r.Results
					answer(r.SizeVT())
				})
			})
		} else if !m.dark {
			answer(0) // the connection is refused
		}
	}, func(ok bool) {
		if c.Controller != asker {
			return
		}
		if !ok || results == nil {
			results = make([]*wire.AdminResult, len(commands))
		}
		for i, command := range commands {
			c.Answer(c.now(), command, results[i])
			if command.Op.GetMove() != nil && results[i].GetStatus() == wire.AdminResult_OK {
				w.counts["moves"]++
			}
		}
		c.nudge()
	})
}

// call is a remote call. Serve runs at the other end, and done at this one: once, with the answer or without.
func (w *world) call(from, to *host, timeout time.Duration, serve func(answer func(bytes int)), done func(ok bool)) {
	finished := false
	finish := func(ok bool) {
		if !finished {
			finished = true
			done(ok)
		}
	}
	lose := func(bool) { w.after(w.network.latency(), func() { finish(false) }) }
	w.after(timeout, func() { finish(false) })
	w.network.shared(from, to, calls).write(write{bytes: frameBytes, lose: lose, arrive: func() {
		serve(func(bytes int) {
			w.network.shared(to, from, calls).write(write{bytes: frameBytes + bytes, lose: lose, arrive: func() { finish(true) }})
		})
	}})
}

// administer answers once all the operations are done, or have had their time.
func (p *process) administer(ops []*wire.AdminOp, answer func(*wire.AdminResponse)) {
	response := &wire.AdminResponse{Results: slices.Repeat([]*wire.AdminResult{{Error: "not finished yet"}}, len(ops))}
	left, answered := len(ops), false
	conclude := func() {
		if !answered {
			answered = true
			answer(response.CloneVT())
		}
	}
	p.after(adminPatience, conclude)
	for i, op := range ops {
		p.order(op, func(r *wire.AdminResult) {
			response.Results[i] = r
			left--
			if left == 0 {
				conclude()
			}
		})
	}
}

func (p *process) order(op *wire.AdminOp, done func(*wire.AdminResult)) {
	if more := op.GetKeepDeposits(); more != nil {
		p.keep(more, done)
		return
	}
	k := p.workerOf(op.Table)
	k.post(func() { k.shard.Admin(k.now(), op, done) })
}

// report tells control how things stand, now and from then on.
func (p *process) report(full bool) {
	report := &wire.NodeReport{Node: p.self, Zone: p.machine.zone, Full: full, Stopping: p.stopping, DiskFull: p.machine.fullness >= wire.Fullness_FULL}
	report.PaceNs, report.Slow = int64(liveness.Pace(p.tracker.Lateness())), p.tracker.Slow()
	report.Membership = p.machine.membership
	if full {
		report.Nodes, report.Deposits, report.FirstBoot = p.machine.allNodes, p.machine.disk.deposits, p.incarnation.First
	}
	report.AmbientPaceNs = int64(liveness.Pace(p.ambient.Tolerated()))
	report.QueueingNs = int64(max(p.congestion.Queueing(p.now()), p.witnesses.Backlog(p.now())))
	left := len(p.workers)
	for _, k := range p.workers {
		k.post(func() {
			k.shard.Report(k.now(), report)
			left--
			if left == 0 {
				p.callOperator(report)
				p.sendReport(report.CloneVT())
			}
		})
	}
}

func (p *process) sendReport(report *wire.NodeReport) {
	w, c, ack := p.w, p.w.control, &wire.NodeReportAck{}
	var list *wire.NodeList
	w.call(p.machine.host, c.host, callTimeout, func(answer func(bytes int)) {
		if admitted, err := c.Escrow.Admit(c.now(), report); !admitted {
			must(err) // there is only one cluster
			ack.WantFull = true
			answer(ack.SizeVT())
			return
		}
		ack.Ops = c.directories[p.self.Address]
		delete(c.directories, p.self.Address)
		ack.WantFull = c.Report(c.now(), report)
		c.found()
		list = c.NodeListFor(report)
		answer(ack.SizeVT())
	}, func(ok bool) {
		pause := w.between(reportEvery*9/10, reportEvery*11/10)
		full := ok && (p.reportLost || ack.WantFull)
		p.reportLost = !ok
		if full && !report.Full {
			pause = 0
		}
		if ok && list != nil {
			p.machine.allNodes, p.machine.membership = list.Addresses, list.Membership
		}
		if ok {
			for _, op := range ack.Ops {
				p.order(op.CloneVT(), func(*wire.AdminResult) {})
			}
		}
		p.after(pause, func() { p.report(full) })
	})
}
