package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

const (
	// longestEvent rejects a date in milliseconds, which would stop a table's merges for good.
	longestEvent = 366 * 24 * time.Hour
	// Keys that have been spread are looked at again this often, since nodes come and go before their event.
	respreadEvery = 10 * time.Second
	// An event that begins before its keys have been spread leaves this long for that. Placement then goes by their real load.
	lateSpread = time.Minute
	// splitsAtOnce bounds one table's. Hundreds of new groups at once would fill narrow links, and delay the table's requests.
	splitsAtOnce = 8
	// maxAnnouncements bounds what ClusterStatus lists.
	maxAnnouncements = 20
)

// preparations carry out what owners have announced: they spread the listed keys, and remove each announcement when its event is over.
// They remember no plan. Each step is taken from where things are, so a successor carries on from the tables' records.
type preparations struct {
	byTable map[*table]*spreading
	due     map[*table]struct{} // to be looked at by the next flush
	date    func() int64

	tables    *tableSet
	lifecycle *lifecycle
	placement *placement.Cluster
	merger    *merger
	reserve   func(time.Duration, *wire.PartitionBoundary) error
	take      func(time.Duration, placement.Step)
}

// spreading is how far one table's listed keys have got.
type spreading struct {
	done     bool
	doneAt   time.Duration
	obstacle string
}

// consider is for a table whose preparation may have changed.
func (ps *preparations) consider(t *table) {
	event := t.Table.Preparation
	if event == nil {
		return
	}
	ps.byTable[t] = &spreading{done: !ps.spreads(event)}
	if ps.spreads(event) {
		ps.due[t] = struct{}{}
	}
}

func (ps *preparations) spreads(event *wire.Preparation) bool {
	return len(event.Hashes) > 0 && ps.date() < event.BeginsMs()+lateSpread.Milliseconds()
}

// apply puts the update's preparation, if it has one, into a table's next description.
func (ps *preparations) apply(now time.Duration, update *wire.TableUpdate, meta *wire.Table) error {
	event, date := update.Preparation.CloneVT(), ps.date()
	switch {
	case event == nil:
		return nil
	case update.PreparedTable != meta.Id:
		return status.Errorf(codes.NotFound, "Requested resource not found: Table %s was deleted during the call", meta.Name)
	case event.UntilMs == 0:
		meta.Preparation = nil
		return nil
	case event.UntilMs <= date:
		return invalid("Until has passed: it is now %d, in seconds since 1970", date/1000)
	case event.UntilMs > date+longestEvent.Milliseconds():
		return invalid("Until must be within a year, in seconds since 1970: it is now %d", date/1000)
	}
	if event.FromMs <= date {
		event.FromMs = 0
	}
	event.AnnouncedMs, event.By, meta.Preparation = date, update.By, event
	return nil
}

// review ends the events that are over, and looks again at the keys of those that have yet to begin.
func (ps *preparations) review(now time.Duration) {
	date := ps.date()
	for _, t := range inOrder(maps.Keys(ps.byTable)) {
		switch event, s := t.Table.Preparation, ps.byTable[t]; {
		case !ps.holds(t):
			delete(ps.byTable, t)
		case date >= event.UntilMs:
			meta := t.Table.CloneVT()
			meta.Preparation = nil
			for _, g := range meta.GlobalIndexes {
				g.PreparedHashes = nil
			}
			ps.lifecycle.revise(t, meta)
			ps.merger.consider(t)
		case !ps.spreads(event):
			s.done = true
			delete(ps.due, t)
		case !s.done || date < event.BeginsMs() && now >= s.doneAt+respreadEvery:
			ps.due[t] = struct{}{}
		}
	}
}

func (ps *preparations) holds(t *table) bool {
	return t.Table.Preparation != nil && ps.tables.holds(t) && t.Table.Status != wire.Table_DELETING
}

// flush splits keys apart as fast as the nodes answer. It then takes one step toward evening their partitions out over the nodes.
func (ps *preparations) flush(now time.Duration) {
	for _, t := range inOrder(maps.Keys(ps.due)) {
		if s := ps.byTable[t]; s != nil && ps.holds(t) {
			holders := t.holders()
			if s.done = ps.split(now, t, s, holders); !s.done {
				continue
			}
			s.done, s.doneAt = ps.evenOut(now, t, holders), now
		}
		delete(ps.due, t)
	}
}

func (ps *preparations) evenOut(now time.Duration, t *table, holders []*partition) (even bool) {
	ids := make([]placement.ID, len(holders))
	for i, p := range holders {
		ids[i] = p.id()
	}
	beginsIn := time.Duration(t.Table.Preparation.BeginsMs()-ps.date()) * time.Millisecond
	steps, even := ps.placement.Spread(ids, now, now+min(beginsIn, 2*respreadEvery), "its keys have been announced")
	for _, step := range steps {
		ps.take(now, step)
	}
	return even
}

// split halves each partition whose keys should be apart, and reports whether none is left that may be.
func (ps *preparations) split(now time.Duration, t *table, s *spreading, holders []*partition) (done bool) {
	event := t.Table.Preparation
	s.obstacle, done = "", true
	room := splitsAtOnce
	for _, p := range holders {
		if p.asking {
			room--
		}
	}
	for _, p := range holders {
		hash, wanted := split.Apart(p.span, event.Hashes, t.Settings)
		switch {
		case p.isPlaceholder() || p.asking: // a split is under way
			done = false
			ps.lifecycle.ask(now, p, &wire.AdminOp{Kind: &wire.AdminOp_Describe{Describe: &wire.Empty{}}})
		case !wanted:
		case t.Settings.ReshapeOff:
			s.obstacle = "the table's tag " + reshapeTag + " is off"
		case now < p.notBefore || room <= 0 || ps.placement.Late(p.leader()):
			done = false
		default:
			if err := ps.reserve(now, &wire.PartitionBoundary{Table: t.Table.Name, Hash: hash, By: event.By}); err != nil {
				s.obstacle = status.Convert(err).Message()
				continue
			}
			done, room = false, room-1
			ps.lifecycle.askFor(now, p, &wire.AdminOp{Hash: hash, Generation: p.route.Desc.Generation, Kind: &wire.AdminOp_Split{Split: &wire.Empty{}}},
				func(result *wire.AdminResult) {
					if succeeded(result) {
						p.tries = 0
					}
				})
		}
	}
	return done
}

// holders returns the partitions that hold any of the keys which the table's preparation lists.
func (t *table) holders() (holders []*partition) {
	for _, hash := range t.Table.Preparation.GetHashes() {
		if p, _ := t.partitions.Get(hash); len(holders) == 0 || p != holders[len(holders)-1] {
			holders = append(holders, p)
		}
	}
	return holders
}

// describe includes the keys of the table's global indexes. It returns nil for a table that isn't prepared.
func (ps *preparations) describe(t *table) *wire.Spread {
	if ps.byTable[t] == nil || t.Table.Preparation == nil {
		return nil
	}
	spread, leaders := new(wire.Spread), map[string]bool{}
	for _, t := range slices.AppendSeq([]*table{t}, ps.tables.hiddenOf(t.Table)) {
		if s := ps.byTable[t]; s != nil {
			spread.UnderWay, spread.Obstacle = spread.UnderWay || !s.done, cmp.Or(spread.Obstacle, s.obstacle)
		}
		if t.Table.Hidden() {
			spread.IndexKeys += uint32(len(t.Table.Preparation.GetHashes()))
		}
		for _, p := range t.holders() {
			spread.Partitions++
			leaders[p.leader()] = true
		}
	}
	delete(leaders, "")
	spread.Nodes = uint32(len(leaders))
	return spread
}

// announcements sums up the events that begin first.
func (ps *preparations) announcements() (list []*wire.Announcement) {
	tables := slices.DeleteFunc(inOrder(maps.Keys(ps.byTable)), func(t *table) bool { return t.Table.Preparation == nil || t.Table.Hidden() })
	slices.SortStableFunc(tables, func(a, b *table) int {
		return cmp.Compare(a.Table.Preparation.BeginsMs(), b.Table.Preparation.BeginsMs())
	})
	for _, t := range tables[:min(len(tables), maxAnnouncements)] {
		list = append(list, t.Table.Preparation.SumUp(t.Table.Name, ps.describe(t)))
	}
	return list
}

// reserveIfLimited counts a split against the limit on partitions of the key that wants it. A key that has been revoked gets no more.
func (s *Controller) reserveIfLimited(now time.Duration, at *wire.PartitionBoundary) error {
	if i := s.Keys.index(at.By); at.By == "" || i >= 0 && s.Keys.record.Keys[i].Limits.GetPartitions() == 0 {
		return nil
	}
	return s.Limits.ReserveSplit(now, at)
}
