package controller

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A replica was moving when the other two disks were lost, so both ends of the move are left.
func TestTheFresherOfTwoSurvivorsIsSalvaged(t *testing.T) {
	lower := keyspace.All.Divide(2)[0]
	held := func(id, generation uint64, r keyspace.Range, term, index uint64) *wire.HeldLog {
		return &wire.HeldLog{Applied: &wire.Descriptor{Id: id, Generation: generation, First: r.First, Last: r.Last}, LastTerm: term, LastIndex: index}
	}
	for name, c := range map[string]struct {
		older, newer     *wire.HeldLog
		moving           bool // the other half is moving too, and its newcomer has no data
		arrived          bool // or has all of it
		refused          bool // an earlier order went to the older, which refused it
		newerWins, alone bool // alone: the other half is lost too, and has a member on the older
	}{
		"the newcomer has a longer log":                    {older: held(1, 2, lower, 1, 5), newer: held(1, 4, lower, 1, 9), newerWins: true},
		"or a later one":                                   {older: held(1, 2, lower, 1, 9), newer: held(1, 4, lower, 2, 5), newerWins: true},
		"or a shorter one":                                 {older: held(1, 4, lower, 1, 9), newer: held(1, 4, lower, 1, 5)},
		"or no data":                                       {older: held(1, 2, lower, 1, 5)},
		"the other has no data":                            {newer: held(1, 4, lower, 1, 5), newerWins: true},
		"or has missed a split":                            {older: held(2, 1, keyspace.All, 3, 90), newer: held(1, 4, lower, 1, 5), newerWins: true},
		"and is all that another piece has":                {older: held(2, 1, keyspace.All, 3, 90), newer: held(1, 4, lower, 1, 5), alone: true, newerWins: true},
		"even if that is moving too":                       {older: held(2, 1, keyspace.All, 3, 90), newer: held(1, 4, lower, 1, 5), alone: true, moving: true, newerWins: true},
		"unless its newcomer has it":                       {older: held(2, 1, keyspace.All, 3, 90), newer: held(1, 4, lower, 1, 5), alone: true, moving: true, arrived: true, newerWins: true},
		"the other has refused, and then dropped its copy": {newer: held(1, 4, lower, 1, 5), refused: true, newerWins: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6)
			w.activeTable("pool", 1)
			g := w.groups[0]
			holders := w.holders(g)
			spare := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return slices.Contains(holders, h) })
			older, newer := holders[2], spare[0]
			upper := w.split(g)
			if !c.alone {
				for i, m := range upper.amend().Members {
					m.Store, m.Address, upper.created[spare[i].id.Address] = spare[i].id.Store, spare[i].id.Address, true
				}
			}
			beginMove := func(d *wire.Descriptor) {
				d.Members[2].Role = wire.Member_OUTGOING
				d.Members = append(d.Members, &wire.Member{Replica: d.NextReplica, Store: newer.id.Store, Address: newer.id.Address, Role: wire.Member_INCOMING})
			}
			if beginMove(g.amend()); c.moving {
				beginMove(upper.amend())
			}
			w.deliver = func(e Command) bool { return e.Op.GetMove() == nil }
			w.run(time.Second)
			setDown(true, holders[:2]...)
			w.run(2 * silence)
			w.declareLost(holders[:2]...)

			// salvage does what one round of the command does, twice at once, and returns the orders for each half.
			salvage := func(ofOlder, ofNewer *wire.HeldLog) (orders [2][]Command) {
				tell := func(told *wire.SalvageOrders) (lost *wire.LostPartitions) {
					for range 2 {
						var err error
						if lost, err = w.Losses.Salvage(w.clock, told); err != nil || len(lost.Partitions) == 0 {
							t.Fatal(lost, err)
						}
					}
					for queue := w.commit(); len(queue) > 0; queue = append(queue[1:], w.commit()...) {
						e, log := queue[0], ofOlder
						switch {
						case e.Op.GetDescribe() != nil: // of a newcomer that a refused order had named
							log = nil
						case e.Op.GetSalvage() != nil:
							half := min(e.Op.Hash, 1)
							orders[half] = append(orders[half], e)
							w.Answer(w.clock, e, &wire.AdminResult{Error: "refused"})
							continue
						case e.Op.GetDescribeLog() == nil:
							continue
						case e.Address == older.id.Address:
						case e.Op.Hash == 0:
							log = ofNewer
						case c.arrived:
							log = held(3, 4, upper.desc.Range(), 1, 5)
						default:
							log = nil
						}
						w.Answer(w.clock, e, &wire.AdminResult{Status: wire.AdminResult_OK, Log: log})
					}
					return lost
				}
				tell(&wire.SalvageOrders{Choose: []string{"pool"}})
				listed := tell(new(wire.SalvageOrders)).Partitions
				if len(orders[0])+len(orders[1]) > 0 || listed[0].Obstacle != "" || listed[0].Unchosen {
					t.Fatalf("before any approval it has ordered %v, and lists %v", orders, listed)
				}
				tell(&wire.SalvageOrders{Approved: listed})
				return orders
			}
			if c.refused {
				salvage(held(1, 4, lower, 1, 9), c.newer)
			}
			orders := salvage(c.older, c.newer)
			if c.alone && !c.arrived { // the older must first keep the upper half, and only that
				if len(orders[0]) > 0 || len(orders[1]) == 0 {
					t.Fatalf("the lower half hasn't waited for the upper: %v", orders)
				}
				for _, e := range orders[1] {
					if order := e.Op.GetSalvage(); e.Address != older.id.Address || order.LostFirst != upper.desc.First || len(order.Neighbours) > 0 {
						t.Fatalf("%s is told %v", e.Address, order)
					}
				}
				orders = salvage(nil, c.newer)
			}
			var salvaged []string
			for _, e := range orders[0] {
				salvaged = append(salvaged, e.Address)
			}
			want := older
			if c.newerWins {
				want = newer
			}
			if !slices.Equal(slices.Compact(salvaged), []string{want.id.Address}) {
				t.Errorf("the orders went to %v, want %s", salvaged, want.id.Address)
			}
		})
	}
}

// H440. A replica is moved off a node that is down, and the other two disks are lost before any report tells of that.
// Replicas in this world never report unless they lead, as in their first seconds without a leader.
func TestASalvageFindsTheNewcomerOfAMoveThatEndedUnheard(t *testing.T) {
	for name, c := range map[string]struct{ moves, splits, controlRestarts bool }{
		"the order was lost":       {},
		"the move ended":           {moves: true},
		"and control restarted":    {moves: true, controlRestarts: true},
		"and the partition split":  {moves: true, splits: true},
		"and both of those happen": {moves: true, splits: true, controlRestarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6)
			w.activeTable("pool", 1)
			g := w.groups[0]
			holders := w.holders(g)
			stale := holders[2]
			newcomer := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return !slices.Contains(holders, h) })]
			move := &wire.PartitionMove{Table: "pool", Partition: g.desc.Id, From: stale.id.Address, To: newcomer.id.Address}
			if err := w.MovePartition(w.clock, move); err != nil {
				t.Fatal(err)
			}
			for _, e := range w.commit() {
				if c.moves {
					w.perform(w.host(e.Address), e.Op)
				}
				w.Answer(w.clock, e, nil)
			}
			if c.splits {
				w.split(g)
			}
			setDown(true, holders[:2]...)
			if w.forgetful = true; c.controlRestarts {
				w.failOver()
			}
			w.run(2 * silence)
			w.declareLost(holders[:2]...)

			tell := func(orders *wire.SalvageOrders) []*wire.LostPartition {
				lost, err := w.Losses.Salvage(w.clock, orders)
				if err != nil {
					t.Fatal(err)
				}
				return lost.Partitions
			}
			tell(&wire.SalvageOrders{Choose: []string{"pool"}})
			w.round()
			w.round()
			tell(&wire.SalvageOrders{Approved: tell(new(wire.SalvageOrders))})
			var salvaged []string
			for _, e := range w.commit() {
				if e.Op.GetSalvage() != nil {
					salvaged = append(salvaged, e.Address)
				}
			}
			want := stale
			if c.moves {
				want = newcomer
			}
			if !slices.Equal(salvaged, slices.Repeat([]string{want.id.Address}, len(w.groups))) {
				t.Errorf("the orders for %d partitions went to %v, want %s", len(w.groups), salvaged, want.id.Address)
			}
		})
	}
}

// D1000. The lost disks have returned with a piece of a split that the survivor never knew, and have elected a leader.
func TestALeaderThatASalvageHasOverruledIsDeleted(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("pool", 1)
	g := w.groups[0]
	piece := g.desc.CloneVT()
	piece.Id, piece.First, piece.Generation = piece.Id+1, 1<<63, piece.Generation+1
	lost := w.holders(g)[1]
	g.amend().Generation += wire.SalvageLeap
	w.run(2 * silence)
	led := &wire.PartitionStatus{Route: &wire.Route{Desc: piece, Leader: piece.MemberOn(lost.id.Store).Replica, Term: 3}, Leading: true}
	isTold := func() bool {
		w.Report(w.clock, &wire.NodeReport{Node: lost.id, Zone: lost.zone, Led: []*wire.PartitionStatus{led}})
		return slices.ContainsFunc(w.commit(), func(c Command) bool { return c.Address == lost.id.Address && c.Op.GetCollect().EqualVT(g.desc) })
	}
	if isTold() { // D1303
		t.Error("it is deleted, though no operator has salvaged the table")
	}
	if w.tables.byName["pool"].SalvagedGeneration = g.desc.Generation; !isTold() {
		t.Error("its node isn't told of the salvaged partition")
	}
	if !w.nodes.byAddress[lost.id.Address].wantsFull(w.clock + resyncEvery) {
		t.Error("were that order lost, nothing would repeat it")
	}
}
