package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// approvals are the verdicts on the logs of the partitions that an operator has told control to salvage.
type approvals map[*partition][]*wire.LogVerdict

// Salvage begins to choose survivors, or to rebuild the approved partitions from theirs. It returns every table's that are still lost.
func (s *Losses) Salvage(now time.Duration, orders *wire.SalvageOrders) (*wire.LostPartitions, error) {
	if !s.nodes.warm(now) {
		return nil, errJustElected
	}
	for _, name := range slices.Concat(orders.Choose, orders.Reroute) {
		t, err := s.tables.named(name)
		if err == nil {
			err = t.checkCurrent()
		}
		if err != nil {
			return nil, err
		}
	}
	all := s.reroute(orders.Reroute)
	approved := s.approvals(now, orders.Approved)
	for _, name := range s.tables.names {
		t := s.tables.byName[name]
		for p := range t.all() {
			if !s.nodes.beyondRepair(p.route.Desc) {
				continue
			}
			err := s.checkSalvage(now, p)
			if _, ok := approved[p]; ok {
				if refusal := s.salvage(now, p, approved); refusal != nil {
					p.unsalvaged = status.Convert(refusal).Message()
				}
			} else if err == nil && slices.Contains(orders.Choose, name) {
				s.chooseSurvivor(p)
			}
			survivor, settled := s.survivor(p)
			lost := &wire.LostPartition{
				Table: name, First: p.span.First, Last: p.span.Last, Survivor: survivor.GetAddress(), Unchosen: !settled, Desc: p.route.Desc, Obstacle: p.unsalvaged,
			}
			if err != nil {
				lost.Obstacle = status.Convert(err).Message()
			}
			all.Partitions, all.Tables[name] = append(all.Partitions, lost), t.Table
		}
	}
	return all, nil
}

// approvals leaves out any partition that has changed since it was listed, or that can't be salvaged now.
func (s *Losses) approvals(now time.Duration, listed []*wire.LostPartition) approvals {
	approved := approvals{}
	for _, lost := range listed {
		t, err := s.tables.named(lost.Table)
		if err != nil || t.checkCurrent() != nil {
			continue
		}
		p, found := t.partitions.Get(lost.First)
		if !found || !s.nodes.beyondRepair(p.route.Desc) || s.checkSalvage(now, p) != nil {
			continue
		}
		if survivor, settled := s.survivor(p); settled && survivor.Address == lost.Survivor && p.span == (keyspace.Range{First: lost.First, Last: lost.Last}) && p.route.Desc.EqualVT(lost.Desc) {
			approved[p] = lost.Verdicts
		} else {
			p.unsalvaged = "it has changed since it was reviewed: run this again"
		}
	}
	return approved
}

// reroute has the routers drop their maps of some tables. Two lost members that wake are a majority of
// the old group, and nothing can stop them from serving. But they get no request once no router knows of them.
func (s *Losses) reroute(names []string) *wire.LostPartitions {
	answer := &wire.LostPartitions{Routers: map[string]uint64{}, Tables: map[string]*wire.Table{}}
	for _, name := range names {
		t := s.tables.byName[name]
		meta := t.Table.CloneVT()
		meta.MapVersion++
		s.lifecycle.revise(t, meta)
		answer.ReroutedAt = t.Changed
	}
	for address, p := range s.processes.byAddress {
		if p.Role == wire.Process_ROUTER {
			answer.Routers[address] = p.cursor
		}
	}
	return answer
}

func (s *Losses) checkSalvage(now time.Duration, p *partition) error {
	survivors := s.survivors(p)
	switch {
	case p.table.Table.Hidden():
		return errors.New("it is a global index's, which would stay behind its table: delete the index, and create it again")
	case len(survivors) == 0:
		return errors.New("nothing is left of it, since all its disks are lost: restore a backup")
	case p.table.Table.Restoring(): // one that is only being created may have served, unknown to an old catalog
		return errors.New("its table never opened: delete it, and begin again")
	}
	addresses := p.newcomers()
	for _, m := range survivors {
		addresses = append(addresses, m.Address)
	}
	for _, address := range addresses {
		if n := s.nodes.byAddress[address]; n != nil && !s.nodes.isLost(n) && !(n.up(now) && n.synced) {
			return fmt.Errorf("%s may have a replica, and is down", address)
		}
	}
	for address, router := range s.processes.byAddress {
		if router.Role == wire.Process_ROUTER && !router.up(now) {
			return fmt.Errorf(`router %s is silent, and may still use the lost nodes: bring it back, or stop it and run "heatsink remove %[1]s"`, address)
		}
	}
	return nil
}

// voidImportRuns is for a table that may be about to lose what an import has written. A run may write, and its checkpoint
// counts, only while the table has the key of its tag. So the next run goes through every item.
func (s *Losses) voidImportRuns(t *table) {
	const void = ".void"
	meta := t.Table.CloneVT()
	for key, value := range t.Table.Tags {
		if strings.HasPrefix(key, wire.ImportRunTag) {
			delete(meta.Tags, key)
			meta.Tags[strings.TrimSuffix(key, void)+void] = value
		} else if key == wire.StandbyTag && value == wire.StandbyReady {
			meta.Tags[key] = wire.StandbyStale
		}
	}
	if !meta.EqualVT(t.Table) {
		s.lifecycle.revise(t, meta)
	}
}

// salvage sends the order. The answer brings the new descriptor into the map.
func (s *Losses) salvage(now time.Duration, p *partition, approved approvals) error {
	if err := s.checkTurn(now, p); err != nil {
		return err
	}
	survivor, _ := s.survivor(p)
	newcomers, err := s.nodes.placement.Fellows(survivor.Address)
	if err != nil {
		return err
	}
	if !p.eraLeft {
		s.streams.breakOff(p.table)
		s.voidImportRuns(p.table)
		for other := range approved {
			other.eraLeft = other.eraLeft || other.table == p.table
		}
	}
	lost, generation := s.lostAround(now, p, survivor.Store, approved)
	neighbours, theirs := s.neighbours(now, p, survivor.Store, approved)
	order := &wire.Salvage{
		Last: p.span.Last, LostFirst: lost.First, LostLast: lost.Last, Generation: max(generation, theirs) + wire.SalvageLeap,
		Slice: sliceOf(p), Neighbours: neighbours, Verdicts: approved[p],
		Voters: []*wire.Identity{s.nodes.byAddress[survivor.Address].identity()}, DateMs: s.date(), Settings: p.table.Settings,
	}
	for _, address := range newcomers {
		order.Voters = append(order.Voters, s.nodes.byAddress[address].identity())
		s.partitions.invite(p, address)
	}
	if s.nodes.history.allows(level.RecordedSalvages) {
		p.table.SalvagedGeneration = max(p.table.SalvagedGeneration, order.Generation)
		s.tables.save(p.table)
	}
	s.directories.refresh(now, p.table)
	op := &wire.AdminOp{Table: p.table.Table.Id, Hash: p.span.First, Generation: p.route.Desc.Generation, Kind: &wire.AdminOp_Salvage{Salvage: order}}
	p.unsalvaged = ""
	s.out.send(survivor.Address, op, func(_ time.Duration, result *wire.AdminResult) {
		if succeeded(result) {
			s.nodes.history.note(wire.Event_MOVE, p.table.Table.Name, "an operator salvaged %s from its last replica, on %s", keyspace.Format(p.route.Desc.Id), survivor.Address)
		} else {
			p.unsalvaged = cmp.Or(result.GetError(), survivor.Address+" didn't answer")
		}
	})
	return nil
}

// lostAround returns the widest range around a partition that is to be salvaged from this store, and the highest generation in it.
func (s *Losses) lostAround(now time.Duration, p *partition, store uint64, approved approvals) (lost keyspace.Range, generation uint64) {
	for other := range p.table.all() {
		switch {
		case s.source(other, approved) == store && s.checkTurn(now, other) == nil:
			lost.Last, generation = other.span.Last, max(generation, other.route.Desc.Generation)
		case other.span.First > p.span.First:
			return lost, generation
		default:
			lost.First, generation = other.span.Last+1, 0
		}
	}
	return lost, generation
}

// source returns the store from which a partition is to be salvaged, or zero if it isn't.
func (s *Losses) source(p *partition, approved approvals) uint64 {
	if _, ok := approved[p]; !ok {
		return 0
	}
	survivor, _ := s.survivor(p)
	return survivor.Store
}

// salvageReach is how many of a store's partitions an order names on each side. Without a limit, a table's orders would grow with the square of its size.
const salvageReach = 128

// neighbours returns the table's other partitions that have a member on the store, and the highest generation of those that are lost.
// A survivor that has missed a split may hold their only copy too. Those that are to be salvaged from a later copy are left out.
func (s *Losses) neighbours(now time.Duration, p *partition, store uint64, approved approvals) (all []*wire.SalvageNeighbour, generation uint64) {
	var held []*partition
	for other := range p.table.all() {
		if source := s.source(other, approved); other.route.Desc.MemberOn(store) != nil && (source == 0 || source == store) {
			held = append(held, other)
		}
	}
	at := slices.Index(held, p)
	from, to := max(at-salvageReach, 0), min(at+salvageReach+1, len(held))
	if from > 0 {
		all = append(all, &wire.SalvageNeighbour{Last: held[from-1].span.Last})
	}
	if to < len(held) {
		all = append(all, &wire.SalvageNeighbour{First: held[to].span.First, Last: keyspace.All.Last})
	}
	for _, other := range held[from:to] {
		if other == p {
			continue
		}
		lost := s.source(other, approved) == store && s.checkTurn(now, other) == nil
		all = append(all, &wire.SalvageNeighbour{First: other.span.First, Last: other.span.Last, Slice: sliceOf(other), Lost: lost})
		if lost {
			generation = max(generation, other.route.Desc.Generation)
		}
	}
	return all, generation
}

// sliceOf returns a partition's share of the budget. A placeholder has a part of its descriptor's.
func sliceOf(p *partition) float64 {
	return p.route.Desc.BudgetShare() * p.span.Share() / p.route.Desc.Range().Share()
}

// endIfOverruled deletes a leader that lost disks have elected since a salvage. It passes that on to its followers.
// A leader reports only changes, so its node is asked for all again, until that one is gone.
// A high generation alone is no proof of a salvage, since an impostor can put one into the map.
func (s *Losses) endIfOverruled(now time.Duration, n *node, t *table, led *wire.Descriptor) {
	if p, _ := t.partitions.Get(led.First); p.route.Desc.Overrules(led) && led.Generation < t.SalvagedGeneration {
		n.behind = true
		if address := n.identity().Address; s.confirmations.heardOthers(now, t, address) {
			s.nodes.tell(now, address, collect(p.route.Desc))
		}
	}
}
