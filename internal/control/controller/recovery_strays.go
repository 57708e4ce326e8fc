package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// maxUnexpected bounds the strays of nodes that the roll call wasn't waiting for, since any node can make some up.
const maxUnexpected = 256

// strays are the tables that nodes hold and the catalog doesn't know, because they were made after the copy that it has gone back to.
// Each keeps its name from being given out. It is adopted once its nodes have described every partition.
//
// Only the roll call's answers are believed that far. A table that any other report names waits for an operator's
// word, so that a stolen node's certificate can't add tables to the catalog at will.
type strays struct {
	byID     map[uint64]*stray
	byName   map[string][]*stray
	due      map[*stray]struct{}
	awaited  map[*node]map[*stray]struct{} // for each node that is answering the roll call, the strays that it has yet to describe
	adopting map[*stray]struct{}           // that are believed, and whose nodes are being asked

	tables      *tableSet
	nodes       *nodeSet
	partitions  *partitionMap
	directories *directories
	earlier     *earlierWrites
	roll        *rollCall
	strangers   strangers
	catchUp     *catchUp
	out         *outbox
	log         *slog.Logger
}

type stray struct {
	*wire.StrayTable
	meta    *wire.Table                        // nil until a node has described it
	hosts   []string                           // that may hold it, in order
	answers map[string][]*wire.PartitionStatus // by address: its replicas there
	asking  map[string]bool
	ready   bool // to be adopted, once its name is free
}

func strayKey(id uint64) string { return strayPrefix + keyspace.Format(id) }

func (ss *strays) add(record *wire.StrayTable) *stray {
	s := &stray{StrayTable: record, answers: map[string][]*wire.PartitionStatus{}, asking: map[string]bool{}}
	ss.byID[s.Id], ss.due[s] = s, struct{}{}
	s.addHosts(record.Directory.GetHosts()...)
	if ss.name(s, describedIn(record.Settings)); s.Believed {
		ss.adopting[s] = struct{}{}
	}
	return s
}

func (ss *strays) name(s *stray, meta *wire.Table) {
	if s.meta == nil && meta != nil {
		ss.byName[meta.Name] = append(ss.byName[meta.Name], s)
	}
	s.meta = meta
}

func (s *stray) addHosts(addresses ...string) {
	for _, address := range addresses {
		if i, found := slices.BinarySearch(s.hosts, address); !found {
			s.hosts = slices.Insert(s.hosts, i, address)
		}
	}
}

// hear takes the tables in a node's full report that the catalog has never heard of.
func (ss *strays) hear(n *node, unknown []uint64) {
	address, expected, awaited := n.identity().Address, ss.roll.awaits(n), map[*stray]struct{}{}
	for _, id := range unknown {
		s := ss.byID[id]
		if s == nil && !expected && len(ss.byID) >= maxUnexpected {
			continue
		} else if s == nil {
			s = ss.add(&wire.StrayTable{Id: id})
		}
		s.addHosts(address)
		delete(s.answers, address)
		if ss.due[s], awaited[s] = struct{}{}, struct{}{}; expected {
			ss.believe(s)
		}
	}
	ss.awaited[n] = awaited
	ss.described(n, nil)
}

// hearOfDropped takes the tables that a node dropped last. If the catalog has missed the whole life of any table on that node,
// it has missed the end of one of these too, and nothing else would show that it has forgotten calls and writes.
func (ss *strays) hearOfDropped(now time.Duration, n *node, dropped []uint64) {
	if !ss.roll.awaits(n) {
		return
	}
	for _, id := range dropped[:min(len(dropped), maxUnexpected)] {
		if ss.tables.deleted(id) {
			continue
		}
		ss.catchUp.decisions.noteMissed(now)
		if s := ss.byID[id]; s != nil { // whoever listed it may not know its other nodes
			s.addHosts(n.identity().Address)
		} else if ss.tables.byID[id] == nil { // one that the catalog has ends when its nodes are asked
			ss.log.Warn("the catalog had missed that a table was made and deleted", "id", keyspace.Format(id))
			ss.tables.entomb(&wire.TableTombstone{Id: id}) // so that the next founding doesn't take it for news
		}
	}
}

// hearOfPending takes the escrow's record of a table that the catalog lacks. A creation is carried on, since some partitions may be on no node yet.
func (ss *strays) hearOfPending(meta *wire.Table, pending *wire.PendingTable) {
	s := ss.byID[meta.Id]
	if s == nil {
		s = ss.add(&wire.StrayTable{Id: meta.Id})
	}
	if pending.Settings.Version >= s.Settings.GetVersion() {
		s.Settings, s.Planned, s.Amended, s.Ordered = pending.Settings, pending.Partitions, pending.Amended, true
		ss.name(s, meta)
	}
	if pending.Directory.GetVersion() > s.Directory.GetVersion() {
		s.Directory = pending.Directory
	}
	s.addHosts(pending.Directory.GetHosts()...)
	ss.believe(s)
}

// described counts a node as having answered the roll call once the names of all its strays are on record.
func (ss *strays) described(n *node, s *stray) {
	if awaited := ss.awaited[n]; awaited != nil {
		if delete(awaited, s); len(awaited) == 0 {
			delete(ss.awaited, n)
			ss.roll.answered(n)
		}
	}
}

func (ss *strays) believe(s *stray) {
	s.Believed, ss.due[s], ss.adopting[s] = true, struct{}{}, struct{}{}
	ss.save(s)
}

func (ss *strays) save(s *stray) {
	if s.meta != nil {
		ss.out.put(strayKey(s.Id), s.StrayTable)
	}
}

func (ss *strays) review() {
	for _, s := range ss.byID {
		ss.due[s] = struct{}{}
	}
}

func (ss *strays) flush(now time.Duration) {
	if len(ss.due) == 0 {
		return
	}
	due, warm := slices.SortedFunc(maps.Keys(ss.due), compareStrays), ss.nodes.warm(now)
	ss.due = map[*stray]struct{}{}
	for _, s := range due {
		if ss.byID[s.Id] != s {
			continue
		}
		for _, address := range s.hosts {
			if n := ss.nodes.byAddress[address]; !s.heardFrom(address) && !s.asking[address] && n.answers(now) && n.synced {
				ss.ask(n, s)
			}
		}
		// Until its other nodes have had time to report, a lone replica may be what is left of a table that they know to be deleted.
		if len(s.asking) > 0 || !warm && !slices.ContainsFunc(s.replicas(), (*wire.PartitionStatus).GetLeading) {
			continue
		}
		delete(ss.adopting, s)
		ss.displace(s)
		if s.ready = s.Believed && s.meta != nil && s.whole() && !ss.foreign(s); s.ready && ss.tables.byName[s.meta.Name] == nil && !ss.mayBeUnfinished(now, s) {
			ss.forget(s)
			ss.adopt(now, s)
		}
	}
}

// foreign reports whether the stray is another cluster's. That one's leaders refill a node that has been emptied, until it joins this one.
func (ss *strays) foreign(s *stray) bool {
	for _, status := range newest(s.replicas()).Overlapping(keyspace.All) {
		for _, m := range status.Route.Desc.Members {
			if other := ss.strangers[m.Address]; other.foreign && other.store == m.Store {
				return true
			}
		}
	}
	return false
}

// displace frees the name of a stray that is later than the catalog's table of that name, unless that one serves.
// It was then deleted, or never made. Nothing is dropped: if nodes hold any of it, it becomes a stray in turn.
func (ss *strays) displace(s *stray) {
	t := ss.tables.byName[s.meta.GetName()]
	if t == nil || !s.Believed || !t.unsure || s.meta.CreatedMs <= t.Table.CreatedMs {
		return
	}
	if t.Table.Status == wire.Table_CREATING || ss.catchUp.looked(t) && !t.vouchedFor() {
		ss.log.Warn("the catalog had missed that a table's name has been given to another", "table", t.Table.Name)
		ss.partitions.remove(t)
		ss.tables.withdraw(t)
		ss.catchUp.lifecycle.settle(t)
		ss.nodes.resync(t.Directory.Hosts)
	}
}

// compareStrays puts the newest first, since of two with one name the older must have been deleted.
func compareStrays(a, b *stray) int {
	return cmp.Or(cmp.Compare(b.meta.GetCreatedMs(), a.meta.GetCreatedMs()), cmp.Compare(a.Id, b.Id))
}

func (s *stray) heardFrom(address string) bool {
	_, heard := s.answers[address]
	return heard
}

func (ss *strays) ask(n *node, s *stray) {
	address := n.identity().Address
	s.asking[address] = true
	ss.out.send(address, recall(s.Id, s.Settings.GetVersion()), func(now time.Duration, result *wire.AdminResult) {
		if delete(s.asking, address); result == nil {
			ss.due[s] = struct{}{} // the others may be enough
		}
		if !succeeded(result) || ss.byID[s.Id] != s {
			return
		}
		if result.TableDropped {
			ss.bury(now, s)
			return
		}
		ss.learn(s, address, result)
		ss.described(n, s)
		ss.due[s] = struct{}{}
	})
}

func (ss *strays) learn(s *stray, address string, result *wire.AdminResult) {
	s.answers[address] = result.Partitions
	for _, status := range result.Partitions {
		for _, m := range status.Route.Desc.Members {
			s.addHosts(m.Address)
		}
	}
	if result.Directory.GetVersion() > s.Directory.GetVersion() {
		s.Directory = result.Directory
		s.addHosts(s.Directory.Hosts...)
	}
	switch meta := describedIn(result.Settings); {
	case result.Settings.GetVersion() <= s.Settings.GetVersion():
	case wellFormed(result.Settings, meta, s.Id) && (s.meta == nil || s.meta.Name == meta.Name):
		s.Settings, s.Planned, s.Amended = result.Settings, nil, nil // a table has no second record until it has been created
		ss.name(s, meta)
	case s.meta == nil:
		ss.log.Warn("a node holds a table that the catalog has never heard of, and that has no record of its name; leaving it alone", "node", address, "id", keyspace.Format(s.Id))
	}
	ss.save(s)
}

// replicas returns all that its nodes have described, and all that were to be made.
func (s *stray) replicas() (all []*wire.PartitionStatus) {
	for _, desc := range s.Planned {
		all = append(all, &wire.PartitionStatus{Route: &wire.Route{Desc: desc}})
	}
	for _, address := range s.hosts {
		all = append(all, s.answers[address]...)
	}
	return all
}

// whole reports whether every hash is in some replica.
func (s *stray) whole() bool {
	next := keyspace.All.First
	for span := range newest(s.replicas()).Overlapping(keyspace.All) {
		if span.First != next || span.Last == keyspace.All.Last {
			return span.First == next
		}
		next = span.Last + 1
	}
	return false
}

// unfinished reports whether its creation was cut short: a partition in its first generation has no leader, and lacks a replica.
func (ss *strays) unfinished(s *stray) bool {
	return s.Planned != nil || ss.lacksReplicaOn(s, s.heardFrom)
}

// mayBeUnfinished reports whether only a node that is up, and whose answer was lost, could show that it is. Taken for finished, it would never get its replicas.
func (ss *strays) mayBeUnfinished(now time.Duration, s *stray) bool {
	return !ss.unfinished(s) && ss.lacksReplicaOn(s, func(address string) bool { return ss.nodes.byAddress[address].up(now) })
}

// lacksReplicaOn reports whether a replica was never made. A new disk says nothing of that, and a table with items has been whole.
func (ss *strays) lacksReplicaOn(s *stray, counts func(address string) bool) bool {
	if slices.ContainsFunc(s.replicas(), func(r *wire.PartitionStatus) bool { return r.Items > 0 }) {
		return false
	}
	for _, status := range newest(s.replicas()).Overlapping(keyspace.All) {
		desc := status.Route.Desc
		same := func(other *wire.PartitionStatus) bool { return other.Route.Desc.Id == desc.Id }
		lacksIt := func(m *wire.Member) bool {
			return counts(m.Address) && !ss.nodes.gone(m) && !slices.ContainsFunc(s.answers[m.Address], same)
		}
		if desc.Generation == firstGeneration && !status.Healthy && slices.ContainsFunc(desc.Members, lacksIt) {
			return true
		}
	}
	return false
}

func (ss *strays) forget(s *stray) {
	delete(ss.byID, s.Id)
	delete(ss.adopting, s)
	for n := range ss.awaited {
		ss.described(n, s)
	}
	if s.meta == nil {
		return
	}
	ss.out.delete(strayKey(s.Id))
	if ss.byName[s.meta.Name] = slices.DeleteFunc(ss.byName[s.meta.Name], func(other *stray) bool { return other == s }); len(ss.byName[s.meta.Name]) == 0 {
		delete(ss.byName, s.meta.Name)
	}
}

// bury has the nodes drop a stray, and leaves its tombstone for those that are away.
func (ss *strays) bury(now time.Duration, s *stray) {
	ss.forget(s)
	ss.tables.entomb(&wire.TableTombstone{Id: s.Id, Name: s.meta.GetName()})
	for _, address := range s.hosts {
		ss.nodes.tell(now, address, ss.tables.dropOrder(s.Id))
	}
}

// named returns the stray that keeps a name from being used, or nil.
func (ss *strays) named(name string) *stray {
	if len(ss.byName[name]) == 0 || ss.tables.byName[name] != nil {
		return nil
	}
	return slices.MinFunc(ss.byName[name], compareStrays)
}

// mayDiscard reports whether an owner's DeleteTable may bury the stray: it won't be adopted by itself, and no node that is away can be serving it.
func (ss *strays) mayDiscard(s *stray) bool {
	away := func(address string) bool {
		n := ss.nodes.byAddress[address]
		return n != nil && !ss.nodes.isLost(n) && !s.heardFrom(address)
	}
	return ss.roll.sure && !ss.foreign(s) && !slices.ContainsFunc(s.hosts, away) && !(s.whole() && (s.Believed || s.meta.DeletionProtection))
}

// checkAllKnown returns an error while the catalog may lack tables that it will find.
func (ss *strays) checkAllKnown() error {
	if why := ss.roll.waitingFor(); why != "" {
		return status.Error(codes.Unavailable, why)
	}
	adopting := len(ss.adopting) > 0
	for name, all := range ss.byName {
		adopting = adopting || ss.tables.byName[name] == nil && slices.ContainsFunc(all, func(s *stray) bool { return s.ready })
	}
	if adopting {
		return status.Error(codes.Unavailable, "it is taking from the nodes the tables that the catalog had missed")
	}
	return nil
}

// checkFree must pass before anyone is told that no table has the name, or is given it.
func (ss *strays) checkFree(name string) error {
	if s := ss.named(name); s != nil {
		return status.Error(codes.Unavailable, ss.explain(s))
	}
	if why := ss.roll.waitingFor(); why != "" {
		return status.Error(codes.Unavailable, why)
	}
	return nil
}

func (ss *strays) explain(s *stray) string {
	what := fmt.Sprintf("nodes hold a table named %s that the catalog had missed. ", s.meta.Name)
	switch {
	case ss.foreign(s):
		return what + "It belongs to the cluster whose nodes are turned away, so leave it alone"
	case s.meta.Hidden():
		return what + "It is a global index, and is taken back or dropped with its table"
	case ss.tables.byName[s.meta.Name] != nil:
		return what + "Another table has that name now; back it up and delete it, to get this one back"
	case !s.Believed:
		return what + "Run heatsink rebuild-map " + s.meta.Name + " to take it back, or delete it"
	}
	return what + "It is taken back once a replica of each partition has answered; if none ever will, delete it"
}

// waiting lists for an operator what the catalog has yet to catch up with.
func (ss *strays) waiting() (lines []string) {
	if why := ss.roll.waitingFor(); why != "" {
		lines = append(lines, "control creates no table: "+why)
	}
	for _, s := range slices.SortedFunc(maps.Values(ss.byID), compareStrays) {
		if s.meta != nil && len(lines) < maxWaiting {
			lines = append(lines, ss.explain(s))
		}
	}
	return lines
}

// adopt makes a table of a stray. That is unsure until its leaders have been heard, like any other after a founding.
func (ss *strays) adopt(now time.Duration, found *stray) {
	t := &table{TableRecord: &wire.TableRecord{Table: found.meta, Settings: found.Settings, Directory: found.Directory}}
	if found.Ordered {
		t.amend(found.Amended)
	}
	replicas := found.replicas()
	for _, status := range newest(replicas).Overlapping(keyspace.All) {
		ss.roll.hearOfMembers(now, status.Route.Desc)
	}
	ss.partitions.replace(now, t, replicas)
	t.Directory = ss.directories.build(t, 0)
	ss.tables.add(t)
	ss.directories.publish(now, t, found.Directory.GetVersion()+1)
	ss.earlier.assume(now, t.Table)
	ss.catchUp.adopt(t)
	if ss.catchUp.resume(now, t); ss.unfinished(found) && t.Table.Status != wire.Table_DELETING {
		t.Table.Status, t.Table.TtlStopping, t.Lowered = wire.Table_CREATING, false, false
	}
	ss.nodes.resync(t.Directory.Hosts) // what they have reported of it was ignored
	ss.log.Warn("the catalog had missed a table, and has taken it from its nodes", "table", t.Table.Name)
}

// names returns those of the strays that aren't global indexes, in no order.
func (ss *strays) names() (names []string) {
	for name, all := range ss.byName {
		if slices.ContainsFunc(all, func(s *stray) bool { return !s.meta.Hidden() }) {
			names = append(names, name)
		}
	}
	return names
}
