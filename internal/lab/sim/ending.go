package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/history"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// checkEnding waits for the cluster to be whole, reads everything back, and looks inside.
func (w *world) checkEnding() {
	if !w.await(Recovers, w.unsettled) || !w.readBack() || !w.bank.checkEnding() || !w.guilds.checkEnding() || !w.consumers.checkEnding() || !w.histories.checkEnding() || !w.shipper.checkEnding() {
		return
	}
	w.control.restrained = true // it may have many partitions still to spread, and a group that is being moved is not idle
	w.await(FallsSilent, func() string {
		before := w.groupMessages
		if w.runFor(3 * time.Second); w.groupMessages != before || len(w.clients.pending) > 0 {
			return "messages are still being sent"
		}
		return w.unsettled() // a late order may have begun a move, and a long snapshot is silent too
	})
	for _, m := range w.machines {
		m.process.countStats()
		if m.process.owed != 0 {
			w.breach(AnswersOnce, "%s owes %d replies", m.address, m.process.owed)
		}
	}
	for _, t := range w.control.tables {
		for _, status := range w.leaders(t) {
			w.compareReplicas(status.Route.Desc)
		}
	}
}

func (w *world) unsettled() string {
	if why := w.unwell(); why != "" {
		return why
	}
	return w.untidy()
}

// await lets time pass until there is no complaint.
func (w *world) await(p history.Promise, complaint func() string) bool {
	return w.awaitFor(recoveryLimit, p, complaint)
}

func (w *world) awaitFor(limit time.Duration, p history.Promise, complaint func() string) bool {
	for deadline := w.now + limit; ; w.runFor(250 * ms) {
		why := complaint()
		if why == "" {
			return true
		}
		if w.now >= deadline {
			w.breach(p, "%s", why)
			return false
		}
	}
}

// inspect asks a shard something that changes nothing, behind the back of the network.
func inspect(p *process, op *wire.AdminOp) (known []*wire.PartitionStatus) {
	p.workerOf(op.Table).shard.Admin(p.now(), op, func(r *wire.AdminResult) { known = r.Partitions })
	return known
}

// leaders returns, in hash order, every partition of the table that some node believes it leads.
func (w *world) leaders(t *table) (led []*wire.PartitionStatus) {
	for _, m := range w.machines {
		if m.process != nil {
			led = append(led, inspect(m.process, &wire.AdminOp{Table: t.id, Kind: &wire.AdminOp_DescribeTable{}})...)
		}
	}
	slices.SortStableFunc(led, func(a, b *wire.PartitionStatus) int {
		return cmp.Compare(a.Route.Desc.First, b.Route.Desc.First)
	})
	return led
}

// unwell returns "" if each hash has one leader, and three voters that hold all its data.
func (w *world) unwell() string {
	for _, t := range w.control.tables {
		next, covered := uint64(0), false
		for _, status := range w.leaders(t) {
			desc := status.Route.Desc
			if desc.First != next || covered {
				break
			}
			if !status.Healthy || len(desc.Members) != 3 || desc.Merge != nil || !w.followed(status.Route) {
				return fmt.Sprintf("%s is not healthy:%s", describe(desc), w.opinions(t, next))
			}
			next, covered = desc.Last+1, desc.Last == math.MaxUint64
		}
		if !covered {
			return fmt.Sprintf("hash %s of %s has no leader, or two:%s", keyspace.Format(next), t.name, w.opinions(t, next))
		}
	}
	return ""
}

// followed checks a leader's opinion of its group, which may be out of date, with the members and their disks.
func (w *world) followed(route *wire.Route) bool {
	for _, member := range route.Desc.Members {
		p := w.machine(member.Address).process
		if p == nil || p.self.Store != member.Store {
			return false
		}
		leader := w.machine(route.Desc.Member(route.Leader).Address).process
		known := inspect(p, &wire.AdminOp{Table: route.Desc.Table, Hash: route.Desc.First, Kind: &wire.AdminOp_Describe{}})
		if len(known) == 0 || !known[0].Route.EqualVT(route) || p != leader && !leader.workerOf(route.Desc.Table).view.Current(p.self) {
			return false
		}
	}
	return true
}

func (w *world) opinions(t *table, hash uint64) (text string) {
	for _, m := range w.machines {
		if m.process == nil {
			continue
		}
		for _, s := range inspect(m.process, &wire.AdminOp{Table: t.id, Hash: hash, Kind: &wire.AdminOp_Describe{}}) {
			text += fmt.Sprintf("\n\t%s has %s, led by %d in term %d %s", m.address, describe(s.Route.Desc), s.Route.Leader, s.Route.Term, s.WaitingFor)
		}
	}
	return text
}

// untidy returns "" if no node holds a replica that its group has done with, and no comparison is owed.
func (w *world) untidy() string {
	wanted, held := 0, 0
	for _, t := range w.control.tables {
		for _, status := range w.leaders(t) {
			if wanted += 3; status.Uncompared {
				return describe(status.Route.Desc) + " has yet to compare its replicas"
			}
		}
	}
	for _, m := range w.machines {
		for _, k := range m.process.workers {
			s := k.shard.Stats()
			if held += s.Replicas; s.Waiting+s.Leaderless > 0 {
				return fmt.Sprintf("%s has %d replicas waiting and %d without a leader", m.address, s.Waiting, s.Leaderless)
			}
		}
	}
	if held != wanted {
		return fmt.Sprintf("%d replicas are held, and %d wanted", held, wanted)
	}
	return ""
}

// readBack ends the history with a strong read of each key, so that a lost write shows.
func (w *world) readBack() bool {
	var reads []*operation
	for _, t := range w.control.tables {
		if t.spec.Hidden() {
			continue
		}
		for key := range keysPerTable {
			reads = append(reads, w.clients.newOperation(t, key, history.StrongRead))
		}
	}
	return w.clients.readAll(reads)
}

func (c *clients) readAll(reads []*operation) bool {
	return c.w.await(Recovers, func() string {
		if reads = slices.DeleteFunc(reads, func(o *operation) bool { return o.decided }); len(reads) == 0 {
			return ""
		}
		for _, o := range reads {
			c.try(o)
		}
		return fmt.Sprintf("%s of %s can't be read", reads[0].Key, reads[0].Table)
	})
}

func (w *world) compareReplicas(desc *wire.Descriptor) {
	var first []string
	for i, member := range desc.Members {
		var pairs []string
		w.machine(member.Address).disk.View(partition.Spans(&wire.PartitionState{Desc: desc, History: new(wire.HistoryState)})).Each(func(key, value []byte) bool {
			pairs = append(pairs, string(key), string(value))
			return true
		})
		if i == 0 {
			first = pairs
		} else if !slices.Equal(pairs, first) {
			w.breach(Agrees, "in %s, %s differs from %s", describe(desc), member.Address, desc.Members[0].Address)
		}
	}
}

func describeMessage(m *wire.PeerMessage) string {
	text := fmt.Sprintf("p%04x %d>%d ", m.Partition>>48, m.From, m.To)
	if r := m.GetRaft(); r != nil {
		return text + fmt.Sprintf("%v term %d at %d/%d +%d commit %d reject %v",
			raftpb.MessageType(r.Type), r.Term, r.LogTerm, r.Index, len(r.Entries), r.Commit, r.Reject)
	}
	if b := m.GetFeedBatch(); b != nil {
		return fmt.Sprintf("FeedBatch %04x for %04x, epoch %d, %d parts", uint16(b.Id), m.Table>>48, b.Epoch, len(b.Parts))
	}
	if r := m.GetFeedReceipt(); r != nil {
		return fmt.Sprintf("FeedReceipt %04x, epoch %d, %v, %d routes", uint16(r.Id), r.Epoch, r.Parts, len(r.Routes))
	}
	if entry := m.GetCommitted(); entry != nil {
		return text + fmt.Sprintf("Committed %d/%d", entry.Term, entry.Index)
	}
	if index := m.GetCannotLog(); index != 0 {
		return text + fmt.Sprint("CannotLog ", index)
	}
	if m.GetSealRequest() != nil || m.GetSealOffer() != nil {
		return text + fmt.Sprintf("Seal %04x", m.GetSealOffer().GetNumber()>>48)
	}
	if m.GetRecoveryResponse().GetSealIntact() {
		text += "SealIntact "
	}
	if t := m.GetRecoveryResponse(); t != nil {
		return text + fmt.Sprintf("RecoveryResponse term %d last %d/%d leading %v match %d/%d %s",
			t.Term, t.LastTerm, t.LastIndex, t.Leading, t.MatchTerm, t.MatchIndex, describe(t.Desc))
	}
	return text + "RecoveryRequest"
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
