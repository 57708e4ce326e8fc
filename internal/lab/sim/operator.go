package sim

import (
	"fmt"
	"time"

	"heatsink/internal/rpc/wire"
)

const partitionsTag, reshapeTag = "heatsink:partitions", "heatsink:reshape"

func specOf(name string, readBudget, writeBudget float64, partitions int, reshape bool) *wire.Table {
	spec := &wire.Table{Name: name, Billing: &wire.Billing{ReadUnits: uint64(readBudget), WriteUnits: uint64(writeBudget)}}
	spec.Tags = map[string]string{partitionsTag: fmt.Sprint(partitions)}
	if !reshape {
		spec.Tags[reshapeTag] = "off"
	}
	return spec
}

func (c *control) addTables() {
	w := c.w
	c.addTable("roomy", 150, 0)
	c.addTable("tight", 50, pick(w, 0, 0, w.between(0, 3*time.Second)))
	if among(w.history.Seed, firstCrowdSeed) {
		c.addCrowdedTable()
	} else if among(w.history.Seed, firstBankSeed) {
		addBank(w)
	} else if w.sharesReads {
		c.addWatchedTable()
	}
}

func (c *control) addTable(name string, budget float64, delay time.Duration) *table {
	return c.create(specOf(name, budget, budget, 1+c.w.rng.IntN(3), !c.w.oneIn(3)), delay)
}

// meddle plays an operator who splits, merges and moves partitions at random, far more often than control would.
func (w *world) meddle() {
	reshapes, merges := []time.Duration{300 * ms, time.Second, 3 * time.Second}, []time.Duration{100 * ms, 400 * ms, 2 * time.Second}
	if seed := w.history.Seed; among(seed, firstUpheavalSeed) || (among(seed, firstIndexSeed) || among(seed, firstGlobalIndexSeed) || w.bank != nil) && seed%2 == 1 || (among(seed, firstCrowdSeed) || among(seed, firstRebootSeed)) && seed%3 == 0 {
		reshapes, merges = []time.Duration{10 * ms, 30 * ms, 100 * ms}, []time.Duration{20 * ms, 60 * ms, 200 * ms}
	}
	w.every(w.around(pick(w, reshapes...)), func() bool {
		w.reshape()
		return w.now < faultsEnd
	})
	w.every(w.around(pick(w, merges...)), func() bool {
		w.merge()
		return w.now < faultsEnd
	})
}

// somePartition returns nil if it finds none. It favours no partition for its width, since the narrow ones hold the hot keys.
func (w *world) somePartition() *wire.Route {
	if routes := pick(w, w.control.tables...).routes.all(); len(routes) > 0 {
		return pick(w, routes...)
	}
	return nil
}

func (w *world) reshape() {
	const enoughPartitions = 8
	c, t := w.control, pick(w, w.control.tables...)
	led := w.leaders(t)
	if len(led) == 0 {
		return
	}
	desc := pick(w, led...).Route.Desc
	op, member := &wire.AdminOp{Table: t.id, Hash: desc.First}, pick(w, desc.Members...)
	switch w.rng.IntN(4) {
	case 0:
		if desc.First < desc.Last && len(led) < enoughPartitions {
			op.Hash += 1 + w.rng.Uint64N(desc.Last-desc.First)
			op.Kind = &wire.AdminOp_Split{Split: &wire.Empty{}}
			w.orderLeader(desc, op, "splits ordered")
		}
	case 1:
		op.Kind = &wire.AdminOp_TransferToStore{TransferToStore: member.Store}
		w.orderLeader(desc, op, "transfers")
	default:
		for _, i := range w.rng.Perm(len(w.machines)) {
			if c.MovePartition(c.now(), &wire.PartitionMove{Table: t.name, Partition: desc.Id, From: member.Address, To: w.machines[i].address}) == nil {
				c.nudge()
				return
			}
		}
	}
}

// merge has control take a step toward joining two partitions. It also tells the left one to begin, whatever control would think of that.
func (w *world) merge() {
	c, t := w.control, pick(w, w.control.tables...)
	led := w.leaders(t)
	if len(led) < 2 {
		return
	}
	left := pick(w, led[:len(led)-1]...).Route.Desc
	if merge, err := c.AcceptMerge(&wire.PartitionBoundary{Table: t.name, Hash: left.Last + 1}); err == nil {
		_, _ = c.StepMerge(c.now(), merge) // it has only just been checked
		c.nudge()
	}
	w.orderLeader(left, &wire.AdminOp{Table: t.id, Hash: left.First, Kind: &wire.AdminOp_Merge{Merge: &wire.MergeOrder{}}}, "merges ordered")
}

func (w *world) orderLeader(desc *wire.Descriptor, op *wire.AdminOp, kind string) {
	for _, m := range desc.Members { // only the leader obeys
		if p := w.machine(m.Address).process; p != nil {
			p.after(w.network.latency(), func() {
				p.order(op.CloneVT(), func(r *wire.AdminResult) {
					if r.Status == wire.AdminResult_OK {
						w.log("%s obeys: %s of %s", m.Address, kind, describe(desc))
						w.counts[kind]++
					}
				})
			})
		}
	}
}
