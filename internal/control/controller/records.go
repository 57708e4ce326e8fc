package controller

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// The catalog's keys. Each partition has a record of its own, so that a split or
// a move costs the same however large its table is.
const (
	keyringKey           = "keys"
	escrowKey            = "escrow"
	levelKey             = "level"
	lostKey              = "lost"
	archiveKey           = "archive"
	lastCutKey           = "last-cut"
	backupSetsKey        = "backup-sets"
	shippingKey          = "shipping"
	forgottenKey         = "forgotten"
	UsageKey             = "usage"            // which every control process reads, to find its files
	decisionsPrefix      = "decisions/"       // a batch's number
	earlierWritesPrefix  = "earlier-writes/"  // a table's name
	endingPrefix         = "ending/"          // a table's ID
	nodePrefix           = "node/"            // address
	tablePrefix          = "table/"           // ID
	partitionPrefix      = "partition/"       // table ID, first hash
	backupJobPrefix      = "backup-job/"      // ID
	backupProgressPrefix = "backup-progress/" // a job's ID, the first hash of the record's first segment
	tombstonePrefix      = "tombstone/"       // ID
	strayPrefix          = "stray/"           // ID
	routerPrefix         = "router/"          // address
	historyPrefix        = "history/"         // the start of a minute
	earlierDatesPrefix   = "earlier-dates/"   // see shelfOf
)

func tableKey(id uint64) string { return tablePrefix + keyspace.Format(id) }

func partitionKey(id placement.ID) string {
	return partitionPrefix + keyspace.Format(id.Table) + "/" + keyspace.Format(id.First)
}

// Stretches are keys that divide a large catalog about evenly, so that its owner can read the parts side by side.
var Stretches = []string{partitionPrefix + "4", partitionPrefix + "8", partitionPrefix + "c", tablePrefix, tablePrefix + "8"}

// A record is being read. Tables and partitions are most of a catalog, and are decoded ahead.
type record struct {
	key       string
	value     []byte
	table     *wire.TableRecord
	partition *wire.Descriptor
	err       error
}

func (r *record) decode() {
	switch {
	case strings.HasPrefix(r.key, tablePrefix):
		r.table = new(wire.TableRecord)
		r.err = r.table.UnmarshalVT(r.value)
	case strings.HasPrefix(r.key, partitionPrefix):
		r.partition = new(wire.Descriptor)
		r.err = r.partition.UnmarshalVT(r.value)
	}
}

func (cfg Config) sideBySide(n int, do func(i int)) {
	if cfg.SideBySide != nil {
		cfg.SideBySide(n, do)
		return
	}
	for i := range n {
		do(i)
	}
}

// Open returns the controller that these records describe. If the owner plans, its first call must be Flush.
func Open(cfg Config, records map[string][]byte) (*Controller, error) {
	s := newController(cfg)
	all := make([]record, 0, len(records))
	for key, value := range records {
		all = append(all, record{key: key, value: value})
	}
	slices.SortFunc(all, func(a, b record) int { return strings.Compare(a.key, b.key) })
	cfg.sideBySide(len(all), func(i int) { all[i].decode() })
	// Partitions come after their tables, and in hash order.
	for _, partitions := range []bool{false, true} {
		for _, r := range all {
			if (r.partition != nil) != partitions {
				continue
			}
			if err := s.load(r); err != nil {
				return nil, fmt.Errorf("the catalog's record %q: %w", r.key, err)
			}
		}
	}
	s.Escrow.past = pastOf(records, s.Escrow.record)
	if s.Keys.record == nil { // the escrow saves it
		s.Keys.record = &wire.Keyring{Keys: []*wire.AccessKey{cfg.FirstKey}, Changed: 1}
	}
	s.history.unsaved = false // a node that the records show to be dead is no news
	s.tickHistory(0)
	if s.cfg.Date != nil && len(s.nodes.byAddress) > 0 { // a new cluster has no gap
		s.history.noteElection()
	}
	s.tables.loaded()
	s.changes.loaded(s.Keys.record.Changed)
	s.Escrow.caughtUp = s.Escrow.past == founded && s.Escrow.record.CaughtUpFounding == cfg.Founding
	if !s.Escrow.caughtUp { // so no table has been backed up since the founding
		s.BackupSets.failUnfinished()
	}
	s.Escrow.callRoll(0)
	s.roll.over = s.roll.sure // one that an earlier controller has finished doesn't begin again
	s.Revocations.keepAnAdministrator()
	tables := inOrder(maps.Values(s.tables.byID))
	for _, t := range tables {
		s.catchUp.adopt(t)
	}
	var stale, due []*table
	rest := Plan{ // which no map depends on
		make: func() {
			for _, t := range tables {
				for p := range t.all() {
					s.partitions.tellPlacement(p)
				}
				if s.directories.outdated(t) {
					stale = append(stale, t)
				}
				if t.Table.Status != wire.Table_ACTIVE || !s.cfg.inForce(t, t.Table) || !t.described() {
					due = append(due, t)
				}
			}
		},
		follow: func(time.Duration) {
			for _, t := range stale {
				s.directories.invalidate(t)
			}
			for _, t := range due {
				s.lifecycle.adopt(t)
			}
			for _, t := range tables {
				s.Limits.adopt(t)
				s.reconsider(t)
			}
		},
	}
	if cfg.OwnerPlans {
		s.firstPlan = rest
	} else {
		rest.Make()
		rest.Follow(0)
	}
	return s, nil
}

func (s *Controller) load(r record) (err error) {
	key, value := r.key, r.value
	switch prefix, rest, _ := strings.Cut(key, "/"); {
	case r.err != nil:
		return r.err
	case r.table != nil:
		s.tables.load(&table{TableRecord: r.table, unseen: true})
	case r.partition != nil:
		return s.loadPartition(rest, r.partition)
	case key == keyringKey:
		s.Keys.record = new(wire.Keyring)
		return s.Keys.record.UnmarshalVT(value)
	case key == escrowKey:
		s.Escrow.record = new(wire.EscrowRecord)
		return s.Escrow.record.UnmarshalVT(value)
	case key == levelKey:
		return s.Levels.load(value)
	case key == lostKey:
		var lost wire.LostStores
		err, s.nodes.lost = lost.UnmarshalVT(value), lost.Stores
	case key == archiveKey:
		s.Backups.archive = new(wire.ArchiveRecord)
		return s.Backups.archive.UnmarshalVT(value)
	case key == lastCutKey:
		return s.BackupCuts.numbers.load(value)
	case key == backupSetsKey:
		return s.BackupSets.record.UnmarshalVT(value)
	case key == shippingKey:
		s.Shipping.record = new(wire.ShippingRecord)
		return s.Shipping.record.UnmarshalVT(value)
	case prefix+"/" == endingPrefix:
		t := new(wire.Table)
		if err = t.UnmarshalVT(value); err == nil {
			s.Shipping.endings[t.Id] = t
		}
	case key == UsageKey:
		s.Usage.index = new(wire.UsageIndex)
		return s.Usage.index.UnmarshalVT(value)
	case key == forgottenKey:
		return s.decisions.forgotten.UnmarshalVT(value)
	case prefix+"/" == earlierDatesPrefix:
		s.earlier.forgotten[rest] = new(wire.ForgottenDates)
		return s.earlier.forgotten[rest].UnmarshalVT(value)
	case prefix+"/" == decisionsPrefix:
		batch := new(wire.DecisionBatch)
		if err = batch.UnmarshalVT(value); err == nil {
			s.decisions.load(batch)
		}
	case prefix+"/" == earlierWritesPrefix:
		writes := new(wire.EarlierWrites)
		if err = writes.UnmarshalVT(value); err == nil {
			s.earlier.load(rest, writes)
			s.uptime.loaded(writes.StampMs)
		}
	case prefix+"/" == nodePrefix:
		n := &node{record: new(wire.NodeRecord)}
		if err = n.record.UnmarshalVT(value); err == nil {
			s.nodes.add(rest, n)
			s.nodes.assess(0, n)
			s.placement.SetCell(rest, int(n.record.Membership.GetCell()))
		}
	case prefix+"/" == tombstonePrefix:
		tombstone := new(wire.TableTombstone)
		if err = tombstone.UnmarshalVT(value); err == nil {
			s.tables.addTombstone(tombstone)
		}
	case prefix+"/" == strayPrefix:
		record := new(wire.StrayTable)
		if err = record.UnmarshalVT(value); err == nil {
			s.strays.add(record)
		}
	case prefix+"/" == backupJobPrefix:
		job := new(wire.BackupJob)
		if err = job.UnmarshalVT(value); err == nil {
			s.Backups.jobs[job.Id] = job
		}
	case prefix+"/" == backupProgressPrefix:
		return s.Backups.loadProgress(rest, value)
	case prefix+"/" == routerPrefix:
		s.processes.byAddress[rest] = &process{Process: &wire.Process{Address: rest}}
	case prefix+"/" == historyPrefix:
		if minute := new(wire.Minute); minute.UnmarshalVT(value) == nil { // the cluster can do without one
			s.history.minutes[minute.Start] = minute
		}
	default:
		return level.ErrUnknown
	}
	return err
}

// loadPartition lets a partition reach to the last hash, until the next one cuts it short.
func (s *Controller) loadPartition(name string, desc *wire.Descriptor) error {
	_, hash, _ := strings.Cut(name, "/")
	first, err := keyspace.Parse(hash)
	if err != nil {
		return err
	}
	t := s.tables.byID[desc.Table]
	if t == nil {
		return errors.New("its table is missing")
	}
	if before, ok := t.partitions.Get(first); ok {
		before.span.Last = first - 1
	}
	p := &partition{table: t, span: keyspace.Range{First: first, Last: math.MaxUint64}, route: &wire.Route{Desc: desc}}
	p.invited, desc.Invited = desc.Invited, nil
	t.partitions.Set(p.span, p)
	return nil
}
