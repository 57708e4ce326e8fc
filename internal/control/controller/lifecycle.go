package controller

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

// A table that isn't ACTIVE is pursued: each partition that hasn't got there is sent what
// it lacks, until all have. This needs nothing but the records, so any successor carries on.

const (
	firstGeneration = 1
	// An errand is repeated at once the first time, since the first answer often names
	// the node to ask. After that the pause doubles up to this.
	longestPause = time.Second
)

// A pursuit is one partition's progress toward its table's state.
type pursuit struct {
	created, creating uint8 // a bit for each of the first members
	asking            bool
	tries             int
	notBefore         time.Duration
}

func (p *pursuit) tried(now time.Duration) {
	if p.tries++; p.tries > 2 {
		p.notBefore = now + min(RetryEvery<<min(p.tries-3, 8), longestPause)
	}
}

// inForce reports whether the table's settings are those that meta and the flags call for.
func (s *Controller) inForce(t *table, meta *wire.Table) bool {
	wanted := s.cfg.settings(meta)
	wanted.Version = t.Settings.Version
	return wanted.EqualVT(t.Settings)
}

// revise replaces the table's description, and sends its partitions any new settings.
func (s *Controller) revise(t *table, meta *wire.Table) {
	if !s.inForce(t, meta) {
		settings := s.cfg.settings(meta)
		settings.Version = t.Settings.Version + 1
		for p := range t.all() {
			settings.Version = max(settings.Version, p.settings+1) // in case the catalog was ever rolled back
			p.tries, p.notBefore = 0, 0
		}
		t.Lowered = t.Lowered || settings.ReadBudget < t.Settings.ReadBudget || settings.WriteBudget < t.Settings.WriteBudget
		t.loggedAt = 0
		if t.Settings = settings; meta.Status == wire.Table_ACTIVE {
			meta.Status = wire.Table_UPDATING
		}
		s.unsettled[t], s.touched[t] = struct{}{}, struct{}{}
	}
	t.Table = meta
	s.announce(t)
}

func (s *Controller) pursue(t *table) {
	if s.tables[t.Table.Id] != t {
		return
	}
	if t.Table.Status != wire.Table_ACTIVE {
		step, arrived := s.configure, true
		if t.Table.Status == wire.Table_CREATING {
			step = s.create
		}
		for p := range t.all() {
			arrived = step(p) && arrived
		}
		if !arrived {
			return
		}
		if t.Table.Status == wire.Table_DELETING {
			s.bury(t)
			return
		}
		if !s.oldTokensExpired(t) {
			return
		}
		t.Table, t.Lowered = t.Table.CloneVT(), false
		t.Table.Status = wire.Table_ACTIVE
		s.settle(t)
		s.save(t)
	}
	if !s.inForce(t, t.Table) { // control's flags have changed
		s.revise(t, t.Table.CloneVT())
	}
}

// oldTokensExpired reports whether a table whose partitions have all logged its settings is bound by them.
// Tokens minted under a larger budget can still be spent, and lent, until their life is over.
func (s *Controller) oldTokensExpired(t *table) bool {
	t.loggedAt = cmp.Or(t.loggedAt, max(s.now, 1))
	return !t.Lowered || s.now-t.loggedAt > budget.Life
}

func (s *Controller) settle(t *table) {
	delete(s.unsettled, t)
	s.out.Settled = append(s.out.Settled, t.Table.Id)
}

// create reports whether the partition is at work, and otherwise asks for what it lacks.
// A leader alone proves nothing, since the first member leads from the moment it exists.
func (s *Controller) create(p *partition) bool {
	desc := p.route.Desc
	quorate := bits.OnesCount8(p.created) > placement.Replicas/2
	if desc.Generation > firstGeneration || p.healthy || quorate && p.route.Leader != 0 {
		return true
	}
	if s.now < p.notBefore {
		return false
	}
	if quorate {
		s.ask(p, &wire.AdminOp{Kind: &wire.AdminOp_Describe{Describe: &wire.Empty{}}})
		return false
	}
	op := &wire.AdminOp{Table: desc.Table, Hash: desc.First, Kind: &wire.AdminOp_Create{
		Create: &wire.CreateReplica{Desc: desc, Settings: p.table.Settings, Directory: p.table.Directory},
	}}
	// The founder is last, so that its first messages tend to find the others there.
	for i, m := range slices.Backward(desc.Members) {
		bit := uint8(1) << i
		if (p.created|p.creating)&bit != 0 {
			continue
		}
		p.creating |= bit
		s.send(m.Address, op, func(result *wire.AdminResult) {
			if p.creating &^= bit; succeeded(result) {
				p.created |= bit
			} else {
				p.tried(s.now)
			}
			s.touched[p.table] = struct{}{}
		})
	}
	return false
}

// configure reports whether the partition has logged its table's settings, and otherwise asks it to.
func (s *Controller) configure(p *partition) bool {
	settings := p.table.Settings
	if p.settings >= settings.Version || settings.Deleted && s.beyondRepair(p) {
		return true
	}
	if s.now >= p.notBefore {
		s.ask(p, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	}
	return false
}

// beyondRepair reports whether a majority of the partition's disks are gone for good.
// It can then take no write, and must not keep its table from being deleted.
func (s *Controller) beyondRepair(p *partition) bool {
	voters, gone := 0, 0
	for _, m := range p.route.Desc.Members {
		if m.Votes() {
			voters++
			if slices.Contains(s.lost, m.Store) || s.nodes[m.Address].identity().GetStore() != m.Store {
				gone++
			}
		}
	}
	return gone > voters/2
}

// ask sends an operation to the partition's leader, or if that isn't known to each member in turn.
// Whatever the answer says about the partition is observed.
func (s *Controller) ask(p *partition, op *wire.AdminOp) {
	if p.asking {
		return
	}
	members := p.route.Desc.Members
	to := p.route.Desc.Member(p.route.Leader)
	if to == nil || !s.nodes[to.Address].answers(s.now) || p.tries%4 == 3 {
		for i := range members {
			if to = members[(p.tries+i)%len(members)]; s.nodes[to.Address].answers(s.now) {
				break
			}
		}
	}
	op.Table, op.Hash, p.asking = p.table.Table.Id, p.span.First, true
	s.send(to.Address, op, func(*wire.AdminResult) {
		p.asking = false
		p.tried(s.now)
		s.touched[p.table] = struct{}{}
	})
}

// bury replaces the table with a tombstone, and frees its space. A node that
// misses this is told when it next lists its tables.
func (s *Controller) bury(t *table) {
	id, name := t.Table.Id, t.Table.Name
	for p := range t.all() {
		s.placement.Remove(p.id())
		s.dirty[partitionKey(p.id())] = nil
	}
	i, _ := slices.BinarySearch(s.names, name)
	s.names = slices.Delete(s.names, i, i+1)
	delete(s.tables, id)
	delete(s.byName, name)
	delete(s.wanting, t)
	s.settle(t)

	tombstone := &wire.TableTombstone{Id: id, Name: name, Changed: s.news.next(), DeletedBy: t.DeletedBy}
	s.dirty[tableKey(id)], s.dirty[tombstonePrefix+keyspace.Format(id)] = nil, tombstone
	s.remember(tombstone)
	s.trimNews()
	for _, address := range t.Directory.Hosts {
		s.drop(address, id)
	}
}

func (s *Controller) remember(t *wire.TableTombstone) {
	s.tombstones[t.Id], s.deletedBy[t.DeletedBy] = struct{}{}, t
	s.news.add(notice{t.Changed, &wire.TableChange{Name: t.Name, Id: t.Id, Deleted: true}, t.DeletedBy})
}

func (s *Controller) drop(address string, table uint64) {
	s.tell(address, &wire.AdminOp{Table: table, Kind: &wire.AdminOp_DropTable{DropTable: &wire.Empty{}}})
}
