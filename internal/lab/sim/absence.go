package sim

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

// Seeds from firstAbsenceSeed on have machines that stay down.
const firstAbsenceSeed = 6_000_000_000

// Seeds from firstUpheavalSeed on have them too, and are reshaped so often that a machine is likely to go down in the middle of a change.
const firstUpheavalSeed = 9_000_000_000

// serveLimit is how soon a majority must serve once its members are up.
const serveLimit = 5 * time.Second

// restarts are what the survivors of an absence suffer. None costs a disk its proof.
var restarts = []string{"kill", "graceful stop", "rolling restart", "pause", "isolation", "partial cut", "slow disk"}

// absence is a run in which one or two machines stay down until the others have shown that they can do without.
// Ordinary runs end every fault before they look for service, and so would never see a wait for the dead.
func (w *world) absence() {
	// The disks have a past: power cuts and rollbacks that their replicas have recovered from.
	w.faults = &faults{w: w}
	w.faults.schedule(w.faults.drawKinds())
	w.runFor(w.between(time.Second, 5*time.Second))
	w.faults.end()
	if !w.await(Recovers, w.unsettled) {
		return
	}
	w.runFor(time.Second)

	late := w.machines[len(w.machines)-1] // it misses splits and moves, and returns only when it is needed
	if w.oneIn(2) {
		late.crash(false)
		w.troubles.add(late)
		w.runFor(w.between(time.Second, 4*time.Second))
	}
	dead := pick(w, w.machines[:1], w.machines[:1], w.machines[:2])
	for _, t := range w.control.tables { // the dead may be the only ones who know
		for _, status := range w.leaders(t) {
			w.lastKnown = append(w.lastKnown, status.Route.Desc)
		}
	}
	for _, m := range dead {
		w.log("FAULT %s stays down", m.address)
		m.crash(w.oneIn(2))
		m.staysDown = true
		w.troubles.add(m)
	}
	late.start()
	w.faults = &faults{w: w}
	w.faults.schedule(slices.DeleteFunc(slices.Clone(allFaults), func(k fault) bool {
		return k.name != "kill" && (!slices.Contains(restarts, k.name) || w.oneIn(3))
	}))
	w.runFor(w.between(2*time.Second, 8*time.Second))
	w.faults.end()
	w.awaitService(MajorityServes)

	if w.oneIn(2) {
		w.log("FAULT the power is cut, and nothing has a proof")
		w.troubles.add(w.machines...)
		w.faults.blackout(nil)()
		w.runFor(w.between(time.Second, 3*time.Second))
		w.trustDisks()
		if m := pick(w, w.machines...); w.oneIn(2) { // the operator's word must outlast the process
			m.crash(false)
			m.start()
		}
		w.awaitService(OneCommand)
	}
	for _, m := range dead {
		m.staysDown = false
		m.start()
	}
}

func (w *world) trustDisks() {
	w.log("the operator trusts the disks")
	for _, m := range w.machines {
		if p := m.process; p != nil {
			p.trustDisk()
		}
	}
}

func (p *process) trustDisk() {
	for _, k := range p.workers {
		k.shard.DropSeals()
	}
	p.incarnation.Trusted = true
	p.tellConditions()
	p.machine.syncNow(p.incarnation)
}

// callOperator ends the one wait that nothing else can: that of a replica which has rebooted while another lost its disk.
// The operator goes by what has happened, and not by what a node says, so any other wait for one shows as a hang.
// Nor does the operator ever vouch for the machine that has been given another disk.
func (p *process) callOperator(report *wire.NodeReport) {
	w := p.w
	mustWait := func(s *wire.PartitionStatus) bool {
		return strings.HasPrefix(s.WaitingFor, "an operator's word") && w.lacksWitness(s.Route.Desc)
	}
	if p.machine.unproven && w.swapped != p.machine && slices.ContainsFunc(report.Leaderless, mustWait) {
		w.log("the operator trusts the disk of %s", p.machine.address)
		w.counts["disks trusted beside an empty one"]++
		p.trustDisk()
	}
}

// lacksWitness reports whether a voter's disk is gone, and no replica that is up has heard of its refill.
func (w *world) lacksWitness(desc *wire.Descriptor) bool {
	t := &table{id: desc.Table, routes: routeMap{w.control, passingTable}} // unless it is one that clients use
	if i := slices.IndexFunc(w.control.tables, func(t *table) bool { return t.id == desc.Table }); i >= 0 {
		t = w.control.tables[i]
	}
	known := w.descriptors(t, desc.First)
	return slices.ContainsFunc(desc.Members, func(m *wire.Member) bool {
		refilled := func(d *wire.Descriptor) bool {
			replaces := func(n *wire.Member) bool { return n.Replaces == m.Replica && (n.Address == m.Address || n.Refills) }
			return d.Id == desc.Id && d.Generation >= desc.Generation && (d.Member(m.Replica) == nil || slices.ContainsFunc(d.Members, replaces))
		}
		return m.Votes() && w.machine(m.Address).disk.store != m.Store && !slices.ContainsFunc(known, refilled)
	})
}

// A probe is a strong read, which only a leader that has committed in its term can answer. Each try
// is of another hash in the range: in a table that is over its budget, retrying would make one key hot.
type probe struct {
	table     *table
	hash, end uint64 // the range
	tries     uint64
	served    bool
	last      *wire.Reply
}

func (p *probe) Reply(r *wire.Reply, _ queue.Flow) {
	p.served, p.last = p.served || r.Status == wire.Reply_DONE, r
}

// awaitService wants every partition that has a majority of its members up to serve.
func (w *world) awaitService(promise history.Promise) {
	var probes []*probe
	for _, t := range w.control.tables {
		for hash, last := uint64(0), uint64(0); last != math.MaxUint64; hash = last + 1 {
			last = math.MaxUint64
			for _, desc := range w.descriptors(t, hash) {
				if desc.Range().Contains(hash) { // a replica may have heard of a split that it has yet to apply
					last = min(last, desc.Last)
				}
			}
			probes = append(probes, &probe{table: t, hash: hash, end: last})
		}
	}
	w.counts["partitions probed"] += len(probes)
	began := w.now
	for ; ; w.runFor(250 * ms) {
		probes = slices.DeleteFunc(probes, func(p *probe) bool {
			switch {
			case p.served || (p.hash == p.end || promise == RebootServes) && w.readSince(began, p):
				w.counts["probes served"]++
			case !w.hasMajority(p.table, p.hash):
				w.counts["probes excused for want of a majority"]++
			default:
				return false
			}
			return true
		})
		for _, p := range probes {
			w.sendProbe(p)
		}
		if len(probes) == 0 || w.now >= began+serveLimit {
			break
		}
	}
	for _, p := range probes {
		broken := promise
		if w.starved(p) {
			broken = MajorityHasTokens
		}
		w.breach(broken, "hash %s of %s isn't served (%v):%s", keyspace.Format(p.hash), p.table.name, p.last.GetRefusal(), w.opinions(p.table, p.hash))
	}
}

// starved reports whether a probe's partition has a leader, and next to none of the rest of its table has one.
// Only leaders mint tokens. That breaks another promise, so that a seed which is marked for it still shows a group that hangs.
func (w *world) starved(p *probe) bool {
	const nextToNone = 0.05 // of the hash space
	led, minting := false, 0.0
	for _, status := range w.leaders(p.table) {
		hashes := status.Route.Desc.Range()
		led, minting = led || hashes.Contains(p.hash), minting+hashes.Share()
	}
	return led && minting < nextToNone
}

// readSince reports whether a client's strong read in the probe's range has been served. In a partition of one hot key a probe
// is just another of that key's requests, most of which are refused, and any that gets through proves as much.
// After a reboot that took a partition's majority, a probe is likewise just one of a backlog.
func (w *world) readSince(since time.Duration, p *probe) bool {
	t, hashes := p.table, keyspace.Range{First: p.hash, Last: p.end}
	return slices.ContainsFunc(w.history.Attempts, func(a history.Attempt) bool {
		return a.Sent >= since && a.Kind == history.StrongRead && a.Outcome == history.Done && a.Table == t.name && hashes.Contains(hashOf(t, a.Key))
	})
}

func (w *world) sendProbe(p *probe) {
	p.tries++
	hash, key := p.hash+min(p.tries, p.end-p.hash), item.NewKey(item.String("probe"), item.Value{})
	for _, m := range w.machines {
		if m.process != nil {
			k := m.process.workerOf(p.table.id)
			k.post(func() {
				k.shard.Request(k.now(), p, &wire.Request{Table: p.table.id, Hash: hash, Key: key, Strong: true, Units: 1, TimeoutMs: 1000})
			})
		}
	}
}

// descriptors returns what control, and each node that is up, take to be the hash's partition.
func (w *world) descriptors(t *table, hash uint64) (all []*wire.Descriptor) {
	if route, ok := t.routes.Get(hash); ok {
		all = append(all, route.Desc)
	} else if route, ok := newestRoute(t.forgotten, hash); ok {
		all = append(all, route.Desc)
	}
	for _, m := range w.machines {
		if m.process != nil {
			for _, s := range inspect(m.process, &wire.AdminOp{Table: t.id, Hash: hash, Kind: &wire.AdminOp_Describe{}}) {
				all = append(all, s.Route.Desc)
			}
		}
	}
	return all
}

// hasMajority is false if the hash's partition has two members down, by the newest descriptor that anybody has had.
func (w *world) hasMajority(t *table, hash uint64) bool {
	known := slices.DeleteFunc(append(w.descriptors(t, hash), w.lastKnown...), func(d *wire.Descriptor) bool {
		return d.Table != t.id || !d.Range().Contains(hash)
	})
	newest := slices.MaxFunc(known, func(a, b *wire.Descriptor) int { return cmp.Compare(a.Generation, b.Generation) })
	up := func(m *wire.Member) bool { return !w.machine(m.Address).staysDown }
	return len(slices.DeleteFunc(slices.Clone(newest.Members), up)) <= 1
}
