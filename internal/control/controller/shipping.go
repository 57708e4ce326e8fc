package controller

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// maxEndings bounds what the catalog keeps while the store is down.
const maxEndings = 10_000

// Shipping is the catalog's part in shipping tables' histories, which is small: how far each has got is known only to the store.
type Shipping struct {
	record  *wire.ShippingRecord   // nil until a round has begun
	endings map[uint64]*wire.Table // whose recovery has ended, until a manifest is known to list them

	founding  uint64
	random    *rand.Rand
	tables    *tableSet
	lifecycle *lifecycle
	levels    *Levels
	out       *outbox
}

// apply puts a change of the recovery period, if there is one, into a table's next description.
//
// Point-in-time recovery lets a table go back to any second, and so loses no good write to undo a bad one. It is off by default, as in
// DynamoDB, since it needs a store, and every write is kept there. Turn it on for any table that a deploy could spoil. See journal/shipping-histories.md.
func (s *Shipping) apply(now time.Duration, days *uint32, t *table, meta *wire.Table) error {
	switch {
	case days == nil || *days == meta.GetRecoveryDays():
		return nil
	case *days > wire.MaxRecoveryDays:
		return invalid("a recovery period may be at most %d days", wire.MaxRecoveryDays)
	case *days == 0:
		s.noteEnding(t)
	case meta.GetRecoveryDays() == 0 && len(s.endings) >= maxEndings:
		return status.Errorf(codes.ResourceExhausted, "the recovery of %d tables has ended since the store of backups was last reached", len(s.endings))
	}
	meta.RecoveryDays, s.out.jobsChanged = days, true
	return s.levels.Require(now, level.PointInTime)
}

// noteEnding keeps a table from being forgotten whose recovery began and ended between two manifests. Before the first, no time can be restored.
func (s *Shipping) noteEnding(t *table) {
	if id := t.Table.Id; t.Table.GetRecoveryDays() > 0 && s.record != nil {
		s.endings[id] = s.tables.describe(t).CloneVT()
		s.out.put(endingPrefix+keyspace.Format(id), s.endings[id])
	}
}

// Endings returns the tables whose recovery has ended, and that no manifest may list yet. The caller must not change them.
func (s *Shipping) Endings() []*wire.Table { return slices.Collect(maps.Values(s.endings)) }

// ForgetEndings takes those that a manifest now lists.
func (s *Shipping) ForgetEndings(listed []*wire.Table) {
	for _, t := range listed {
		delete(s.endings, t.Id)
		s.out.delete(endingPrefix + keyspace.Format(t.Id))
	}
}

// A Source is a table whose recovery is on.
type Source struct {
	ID, Version uint64
	Unsure      bool              // the catalog has yet to catch up with it
	Bytes       int64             // as its partitions last reported
	Table       *wire.Table       // nil if the caller has that version
	Partitions  []SourcePartition // none if it can't be shipped yet
	Deleting    string            // its name, if its deletion waits for LetGo
	Closed      bool              // it then takes no more writes
}

// A SourcePartition is what is known of some hashes. Its generation is zero if they are only a part of what that had.
type SourcePartition struct {
	Hashes     keyspace.Range
	Generation uint64
	Leader     string
}

// Sources returns the tables that are to be shipped, in no order. It takes the versions whose descriptions the caller has.
// One that the catalog has yet to catch up with has only its ID: the store may know of later settings, or that it is gone.
func (s *Shipping) Sources(described map[uint64]uint64) (sources []Source) {
	for id, t := range s.tables.byID {
		switch {
		case t.Table.GetRecoveryDays() == 0 || t.Table.Status == wire.Table_DELETING && !t.Table.Closing:
			continue
		case !t.current():
			sources = append(sources, Source{ID: id, Unsure: true})
			continue
		}
		source := Source{ID: id, Version: t.Settings.Version, Partitions: s.Partitions(id), Closed: t.closed}
		if t.Table.Closing {
			source.Deleting = t.Table.Name
		}
		for p := range t.all() {
			source.Bytes += p.bytes
		}
		if described[id] != source.Version {
			source.Table = s.Describe(id)
		}
		sources = append(sources, source)
	}
	return sources
}

// Describe returns a table with the settings that a restore is to give it, or nil if the catalog no longer has those, or may be behind.
func (s *Shipping) Describe(id uint64) *wire.Table {
	t := s.tables.byID[id]
	if t == nil || !t.current() || t.Table.Status == wire.Table_DELETING && !t.Table.Closing {
		return nil
	}
	table := s.tables.describe(t)
	table.GlobalIndexes = slices.DeleteFunc(table.GlobalIndexes, func(g *wire.GlobalIndex) bool { return g.Stage == wire.GlobalIndex_DROPPING })
	if table.Closing { // it is restored as it was before
		table.Status, table.Closing = wire.Table_ACTIVE, false
	}
	return table
}

// LetGo takes a table whose deletion need wait no longer for its history. It may be repeated.
func (s *Shipping) LetGo(id uint64) {
	if t := s.tables.byID[id]; t != nil && t.Table.Closing && t.current() {
		s.letGo(t, t.Table.CloneVT())
	}
}

func (s *Shipping) letGo(t *table, meta *wire.Table) {
	s.lifecycle.drop(t, meta)
	s.out.jobsChanged = true
}

// Partitions returns a table's, in order, or none unless it can be shipped.
func (s *Shipping) Partitions(id uint64) (partitions []SourcePartition) {
	t := s.tables.byID[id]
	if t == nil || !t.takesRequests() && !t.Table.Closing {
		return nil
	}
	for p := range t.all() {
		known := SourcePartition{Hashes: p.span, Leader: p.leader()}
		if !p.isPlaceholder() {
			known.Generation = p.route.Desc.Generation
		}
		partitions = append(partitions, known)
	}
	return partitions
}

// Ending says whether a table is surely to be shipped no more. An old copy of the catalog may have missed it, or that its recovery is on.
func (s *Shipping) Ending(id uint64) wire.ShippedTable_Ending {
	switch t := s.tables.byID[id]; {
	case t == nil && (s.tables.deleted(id) || s.tables.checkAllKnown() == nil), t != nil && t.Table.Status == wire.Table_DELETING && !t.Table.Closing:
		return wire.ShippedTable_DELETED
	case t != nil && t.current() && t.Table.GetRecoveryDays() == 0:
		return wire.ShippedTable_TURNED_OFF
	}
	return wire.ShippedTable_NOT_ENDED
}

// Line returns the line that the catalog last shipped for, or zero, and whether this founding began it.
func (s *Shipping) Line() (line uint64, own bool) {
	return s.record.GetLine(), s.record != nil && s.record.Founding == s.founding
}

// Parent returns the line from which that one goes on, for as long as it may have no manifest of its own, or else zero.
func (s *Shipping) Parent() uint64 { return s.record.GetParent() }

// MayMarkCopies reports whether every process can read a manifest which says that its line is a copy's.
func (s *Shipping) MayMarkCopies() bool { return s.levels.allows(level.CopiedLines) }

// BeginRound takes the line of the last manifest. It returns the founding's line, and a round that comes after any that it has begun, and after the one given.
// Its commit is a fence: whoever is elected later will find the manifests that were written before it.
func (s *Shipping) BeginRound(from, after uint64) (line, round uint64) {
	line, own := s.Line()
	if !own {
		line = max(s.random.Uint64(), 1)
	}
	s.record = &wire.ShippingRecord{Line: line, Founding: s.founding, Round: max(s.record.GetRound(), after) + 1}
	if from != line && s.levels.allows(level.ParentLines) {
		s.record.Parent = from
	}
	s.out.put(shippingKey, s.record)
	return line, s.record.Round
}
