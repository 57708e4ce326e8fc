package controller

import (
	"slices"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A partition is the newest that is known about a span of hashes. The pieces of a split are
// heard of one by one; until then their parent stands in for them, over less than its range.
type partition struct {
	table *table
	span  keyspace.Range
	route *wire.Route
	// A version that it has logged. Pieces start with their parent's, so a stand-in's holds for them.
	settings uint64
	figures
	pursuit
	granting uint32 // split credit that it has been sent at this generation
}

// figures are what a partition's leader last reported.
type figures struct {
	healthy, wantsCredit bool
	bytes, items         int64
	load                 float32
}

func (p *partition) id() placement.ID {
	return placement.ID{Table: p.table.Table.Id, First: p.span.First}
}

func (p *partition) standsIn() bool { return p.span != p.route.Desc.Range() }

// observe takes one replica's word on its partition. Figures in an answer are used only along with a
// newer route, since an answer can arrive after a later report, which the node would not repeat.
func (s *Controller) observe(status *wire.PartitionStatus, reported bool) {
	desc := status.GetRoute().GetDesc()
	t := s.tables[desc.GetTable()]
	if t == nil {
		return
	}
	var overlapped []*partition
	for _, p := range t.partitions.Overlapping(desc.Range()) {
		overlapped = append(overlapped, p)
	}
	for _, p := range overlapped {
		if desc.Generation < p.route.Desc.Generation {
			continue
		}
		newer := status.Route.Supersedes(p.route)
		if desc.Generation > p.route.Desc.Generation {
			p = s.renew(p, desc)
		}
		if newer {
			p.route = status.Route
		}
		if p.settings = max(p.settings, status.SettingsVersion); t.Table.Status != wire.Table_ACTIVE {
			s.touched[t] = struct{}{}
		}
		if status.Leading && status.Route.Term == p.route.Term && (reported || newer) && !p.standsIn() {
			p.figures = figures{status.Healthy, status.WantsCredit, status.Bytes, status.Items, status.Load}
			if p.wantsCredit {
				s.wanting[t] = struct{}{}
			}
		}
		s.tellPlacement(p)
	}
}

// renew readies the part of p that a newer descriptor covers, and leaves p standing in for the rest.
func (s *Controller) renew(p *partition, desc *wire.Descriptor) *partition {
	old := p.route.Desc
	if p.span.First < desc.First {
		p = s.cut(p, desc.First)
	}
	if p.span.Last > desc.Last {
		s.cut(p, desc.Last+1)
	}
	p.granting, s.dirty[partitionKey(p.id())] = 0, desc
	if !slices.EqualFunc(old.Members, desc.Members, func(a, b *wire.Member) bool { return a.Address == b.Address && a.Role == b.Role }) {
		p.table.membersChanged, s.touched[p.table] = true, struct{}{}
	}
	return p
}

// cut ends p just below a hash, and returns a stand-in for the rest of its span.
func (s *Controller) cut(p *partition, hash uint64) *partition {
	rest := &partition{table: p.table, span: keyspace.Range{First: hash, Last: p.span.Last}, route: p.route, settings: p.settings}
	p.span.Last, p.figures = hash-1, figures{}
	p.table.partitions.Set(rest.span, rest)
	s.dirty[partitionKey(rest.id())] = rest.route.Desc
	s.tellPlacement(p)
	s.tellPlacement(rest)
	return rest
}

// orphan forgets who leads the partition.
func (s *Controller) orphan(p *partition) {
	p.route, p.healthy, p.load = &wire.Route{Desc: p.route.Desc, Term: p.route.Term}, false, 0
	s.tellPlacement(p)
}

func (p *partition) leader() string { return p.route.Desc.Member(p.route.Leader).GetAddress() }

func (s *Controller) tellPlacement(p *partition) {
	known := placement.Partition{Leader: p.leader(), Healthy: p.healthy, Bytes: p.bytes, Load: float64(p.load), Changing: p.standsIn()}
	for _, m := range p.route.Desc.Members {
		switch {
		case m.Role == wire.Member_VOTER || m.Role == wire.Member_OUTGOING:
			known.Voters = append(known.Voters, m.Address)
		case m.Replaces != 0:
			known.Joining = m.Address
		}
		known.Changing = known.Changing || m.Role != wire.Member_VOTER
	}
	s.placement.Set(p.id(), known)
}

// takeStep asks a leader to begin a step that placement has planned.
func (s *Controller) takeStep(step placement.Step) {
	t := s.tables[step.Partition.Table]
	p, _ := t.partitions.Get(step.Partition.First)
	desc, to := p.route.Desc, s.nodes[step.To].identity()
	from := slices.IndexFunc(desc.Members, func(m *wire.Member) bool { return m.Address == step.From })
	then := func(result *wire.AdminResult) {
		if !succeeded(result) {
			s.placement.Abandon(step.Partition, s.now)
		}
	}
	if from < 0 || p.leader() == "" || t.Table.Status == wire.Table_CREATING {
		then(nil)
		return
	}
	op, what := &wire.AdminOp{Table: desc.Table, Hash: desc.First, Generation: desc.Generation}, "moving a leader"
	if op.Kind = (&wire.AdminOp_TransferToStore{TransferToStore: to.Store}); step.Kind == placement.Move {
		op.Kind, what = &wire.AdminOp_Move{Move: &wire.MoveReplica{FromStore: desc.Members[from].Store, To: to}}, "moving a replica"
		t.membersChanged = true
		s.redirect(t)
	}
	s.cfg.Log.Info(what, "table", t.Table.Name, "partition", keyspace.Format(desc.Id), "from", step.From, "to", step.To, "because", step.Reason)
	s.send(p.leader(), op, then)
}

// directory lists the nodes that hold the table, or are about to.
func (s *Controller) directory(t *table, version uint64) *wire.Directory {
	d := &wire.Directory{Table: t.Table.Id, Version: version}
	for p := range t.all() {
		for _, m := range p.route.Desc.Members {
			d.Hosts = append(d.Hosts, m.Address)
		}
		if address := s.placement.Destination(p.id()); address != "" {
			d.Hosts = append(d.Hosts, address)
		}
		if p.span.First == 0 {
			d.PoolHomes = slices.Compact(slices.Sorted(slices.Values(d.Hosts)))
		}
	}
	slices.Sort(d.Hosts)
	d.Hosts = slices.Clone(slices.Compact(d.Hosts))
	return d
}

// redirect sends the table's hosts a new directory, if its members call for one.
func (s *Controller) redirect(t *table) {
	if !t.membersChanged || s.tables[t.Table.Id] != t {
		return
	}
	if t.membersChanged = false; !s.directory(t, t.Directory.Version).EqualVT(t.Directory) {
		s.publishDirectory(t, t.Directory.Version+1)
	}
}

func (s *Controller) publishDirectory(t *table, version uint64) {
	t.Directory = s.directory(t, version)
	s.save(t)
	for _, address := range t.Directory.Hosts {
		s.sendDirectory(address, t)
	}
}

func (s *Controller) sendDirectory(address string, t *table) {
	s.tell(address, &wire.AdminOp{Table: t.Table.Id, Kind: &wire.AdminOp_SetDirectory{SetDirectory: t.Directory}})
}
