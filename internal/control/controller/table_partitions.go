package controller

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

const firstGeneration = 1

// A partition is the newest that is known about a span of hashes. The pieces of a split are
// heard of one by one; until then their parent is a placeholder for them, over less than its range.
type partition struct {
	table *table
	span  keyspace.Range
	route *wire.Route
	ledAt time.Duration // when the route was news, or its leader last said that it leads
	// A version that it has logged. Pieces start with their parent's, so a placeholder's holds for them.
	settings uint64
	// This controller has made it, or heard its leader. A follower may have missed the latest settings.
	leaderHeard bool
	deleted     bool      // it has logged its table's deletion, perhaps under a version that the catalog has missed
	cuts        wire.Cuts // the latest that any of its replicas has told of
	figures
	progress
	history  split.History // of its load
	granting uint32        // split credit that it has been sent at this generation
	merging  string        // why it was last told to take in the next
	invited  []string      // the nodes to which it has been told to move a replica at this generation
	dispute  *dispute      // the latest, which may be over
}

// figures are what a partition's leader last reported.
type figures struct {
	healthy, wantsCredit    bool
	bytes, items            int64
	historyBytes            int64
	load                    float32
	indexes                 []*wire.IndexCount // never changed in place
	feeds                   []*wire.FeedStatus
	uncompared, hasDisputes bool
	reported                bool // to this controller, of all its span
}

// vitals are all that a partition's health depends on, besides its nodes and its ledAt.
type vitals struct {
	route                            *wire.Route
	span                             keyspace.Range
	healthy, uncompared, hasDisputes bool
}

func (p *partition) vitals() vitals {
	return vitals{p.route, p.span, p.healthy, p.uncompared, p.hasDisputes}
}

func (p *partition) id() placement.ID {
	return placement.ID{Table: p.table.Table.Id, First: p.span.First}
}

func (p *partition) isPlaceholder() bool { return p.span != p.route.Desc.Range() }

func (p *partition) leader() string { return p.route.Desc.Member(p.route.Leader).GetAddress() }

// newcomers returns the nodes that may have become voters unknown to control.
func (p *partition) newcomers() []string {
	addresses := slices.Clone(p.invited)
	for _, m := range p.route.Desc.Members {
		if !m.Votes() {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

// The partitionMap follows what replicas say of their partitions. It alone changes
// a table's spans, routes and figures, and it keeps their records and placement in step.
type partitionMap struct {
	window    time.Duration // of the histories
	tables    *tableSet
	placement *placement.Cluster
	history   *history
	out       *outbox
}

// An observation is what a replica's word has brought that the rest of the controller must act on.
type observation struct{ current, split, membersChanged, wantsCredit bool }

// observe takes one replica's word on its partition. Figures in an answer are used only along with a
// newer route, since an answer can arrive after a later report, which the node would not repeat.
func (m *partitionMap) observe(now time.Duration, t *table, status *wire.PartitionStatus, reported bool) (seen observation) {
	desc := status.Route.Desc
	var overlapped []*partition
	for _, p := range t.partitions.Overlapping(desc.Range()) {
		overlapped = append(overlapped, p)
	}
	for _, p := range overlapped {
		if desc.Generation < p.route.Desc.Generation {
			continue
		}
		before := p.vitals()
		newer, term := status.Route.Supersedes(p.route), p.route.Term
		if desc.Generation > p.route.Desc.Generation {
			seen.membersChanged = seen.membersChanged || !sameMembers(p.route.Desc, desc)
			if p.span.First < desc.First || p.span.Last > desc.Last {
				seen.split = true
				m.noteSplit(p, status.SplitReason)
			}
			p = m.renew(now, p, desc)
		}
		if newer {
			deposed := t.unsure && status.Route.Term > term // the leader that was heard may have missed a later record
			p.route, p.leaderHeard = status.Route, p.leaderHeard && !deposed
		}
		if newer || status.Leading && status.Route.Term == p.route.Term {
			p.ledAt = now
		}
		p.settings, seen.current = max(p.settings, status.SettingsVersion), true
		t.edited = t.edited || status.Edited
		p.deleted, t.doomed = p.deleted || status.Deleted, t.doomed || status.Deleted
		p.leaderHeard = p.leaderHeard || status.Leading && !status.CatchingUp && status.Route.Term == p.route.Term
		if status.Leading && status.Route.Term == p.route.Term && (reported || newer) && !p.isPlaceholder() {
			p.figures = figures{status.Healthy, status.WantsCredit, status.Bytes, status.Items, status.HistoryBytes, status.Load, status.Indexes, status.Feeds, status.Uncompared, status.Disputed, true}
			p.history.Note(now, m.window, float64(p.load))
			seen.wantsCredit = seen.wantsCredit || p.wantsCredit
		}
		if p.vitals() != before || t.counted.leaderless > 0 { // a leader that has come back may only have spoken again
			t.counted.era = 0
		}
		m.tellPlacement(p)
	}
	return seen
}

// noteSplit is called for each piece that is heard of, and notes the first.
func (m *partitionMap) noteSplit(p *partition, reason string) {
	if !p.isPlaceholder() {
		m.history.note(wire.Event_SPLIT, p.table.Table.Name, "split %s", because(p.span, reason))
	}
}

func because(span keyspace.Range, reason string) string {
	return strings.TrimSuffix(keyspace.Format(span.First)+"-"+keyspace.Format(span.Last)+": "+reason, ": ")
}

func sameMembers(a, b *wire.Descriptor) bool {
	return slices.EqualFunc(a.Members, b.Members, func(a, b *wire.Member) bool { return a.Address == b.Address && a.Role == b.Role })
}

// renew readies the part of p that a newer descriptor covers, and leaves p as a placeholder for the rest.
// If the partition before it has that descriptor too, they have merged.
func (m *partitionMap) renew(now time.Duration, p *partition, desc *wire.Descriptor) *partition {
	if p.span.First < desc.First {
		p = m.cut(now, p, desc.First)
	}
	if p.span.Last > desc.Last {
		m.cut(now, p, desc.Last+1)
	}
	if before, ok := p.table.partitions.Get(p.span.First - 1); ok && p.span.First > desc.First && before.route.Desc.Generation == desc.Generation {
		p = m.join(now, before, p)
	}
	p.granting, p.invited, p.chosen, p.eraLeft = 0, nil, nil, false
	m.out.put(partitionKey(p.id()), desc)
	return p
}

// cut ends p just below a hash, and returns a placeholder for the rest of its span.
func (m *partitionMap) cut(now time.Duration, p *partition, hash uint64) *partition {
	rest := &partition{table: p.table, span: keyspace.Range{First: hash, Last: p.span.Last}, route: p.route, ledAt: p.ledAt}
	rest.settings, rest.leaderHeard, rest.invited = p.settings, p.leaderHeard, slices.Clone(p.invited)
	p.span.Last, p.figures = hash-1, figures{}
	p.history, rest.history = split.NewHistory(now), split.NewHistory(now)
	p.table.partitions.Set(rest.span, rest)
	m.tables.touch(p.table)
	m.record(rest)
	m.tellPlacement(p)
	m.tellPlacement(rest)
	return rest
}

// join widens a partition over the next, and returns it.
func (m *partitionMap) join(now time.Duration, p, next *partition) *partition {
	m.placement.Remove(next.id())
	m.out.delete(partitionKey(next.id()))
	p.span.Last, p.settings = next.span.Last, max(p.settings, next.settings)
	p.deleted, p.reported = p.deleted && next.deleted, p.reported && next.reported
	p.listed, p.leaderHeard = p.listed && next.listed, p.leaderHeard && next.leaderHeard
	p.uncompared, p.hasDisputes = p.uncompared || next.uncompared, p.hasDisputes || next.hasDisputes
	p.bytes, p.items, p.historyBytes = p.bytes+next.bytes, p.items+next.items, p.historyBytes+next.historyBytes
	p.indexes = wire.AddCounts(wire.AddCounts(nil, p.indexes), next.indexes)
	p.feeds = nil // the next may not have been backfilled
	p.history.Join(now, m.window, next.history)
	p.table.partitions.Set(p.span, p)
	m.tables.touch(p.table)
	m.history.note(wire.Event_MERGE, p.table.Table.Name, "merged into %s", because(p.span, p.merging))
	return p
}

// invite records a move before it is ordered. The move may end, and both of the voters
// that made it forget it, before any report tells of it. Only the newcomer would then know.
func (m *partitionMap) invite(p *partition, address string) {
	if slices.Contains(p.invited, address) {
		return
	}
	p.invited = append(p.invited, address)
	m.record(p)
}

func (m *partitionMap) record(p *partition) {
	record := p.route.Desc.CloneVT()
	record.Invited = p.invited
	m.out.put(partitionKey(p.id()), record)
}

// forgetLeader forgets who leads the partition.
func (m *partitionMap) forgetLeader(p *partition) {
	p.route, p.healthy, p.load = &wire.Route{Desc: p.route.Desc, Term: p.route.Term}, false, 0
	p.table.counted.era = 0
	m.tellPlacement(p)
}

func (m *partitionMap) tellPlacement(p *partition) {
	known := placement.Partition{Leader: p.leader(), Healthy: p.healthy, Bytes: p.bytes + p.historyBytes, Load: float64(p.load)}
	known.Changing = p.isPlaceholder() || p.route.Desc.Merge != nil
	for _, m := range p.route.Desc.Members {
		switch {
		case m.Role == wire.Member_VOTER || m.Role == wire.Member_OUTGOING:
			known.Voters = append(known.Voters, m.Address)
		case m.Replaces != 0:
			known.Joining = m.Address
		}
		known.Changing = known.Changing || m.Role != wire.Member_VOTER
	}
	m.placement.Set(p.id(), known)
}

// place makes the table's first descriptors. They are committed with it, so that
// whoever repeats the creation of a replica says exactly the same.
func (m *partitionMap) place(t *table, bytes int64, nodes *nodeSet, random *rand.Rand) error {
	spans := keyspace.All.Divide(initialPartitions(t.Table, t.Settings, bytes))
	ids := make([]placement.ID, len(spans))
	for i, span := range spans {
		ids[i] = placement.ID{Table: t.Table.Id, First: span.First}
	}
	placed, err := m.placement.Place(ids)
	if err != nil {
		return err
	}
	credit := firstCredit(t.Settings, len(spans))
	for i, span := range spans {
		desc := &wire.Descriptor{
			Table: t.Table.Id, Id: max(random.Uint64(), 1), First: span.First, Last: span.Last,
			Generation: firstGeneration, NextReplica: placement.Replicas + 1, SplitCredit: credit,
		}
		for j, address := range placed[i] {
			id := nodes.byAddress[address].identity()
			desc.Members = append(desc.Members, &wire.Member{Replica: uint64(j + 1), Store: id.GetStore(), Address: address, Boot: id.GetBoot()})
		}
		t.partitions.Set(span, &partition{table: t, span: span, route: &wire.Route{Desc: desc}, leaderHeard: true})
		m.out.put(partitionKey(ids[i]), desc)
	}
	return nil
}

// remove forgets the partitions of a table that is gone.
func (m *partitionMap) remove(t *table) {
	for p := range t.all() {
		m.placement.Remove(p.id())
		m.out.delete(partitionKey(p.id()))
	}
}

// replace forgets all that was known of the table's partitions. The statuses cover every hash.
func (m *partitionMap) replace(now time.Duration, t *table, statuses []*wire.PartitionStatus) {
	m.remove(t)
	m.tables.touch(t)
	t.counted.era = 0
	for span, status := range newest(statuses).Overlapping(keyspace.All) {
		p := &partition{table: t, span: span, route: status.Route, ledAt: now, history: split.NewHistory(now)}
		t.partitions.Set(span, p)
		m.out.put(partitionKey(p.id()), status.Route.Desc)
	}
	for _, status := range statuses {
		m.observe(now, t, status, true)
	}
}
