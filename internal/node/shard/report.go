package shard

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/node/merge"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

const (
	// An election takes far less than this, so a replica that has had no leader for longer needs attention.
	leaderlessPatience = 3 * time.Second
	// Control hears of this many such replicas in one report from one shard.
	maxLeaderlessReported = 256
	// Below this load a partition counts as idle, and is not reported for its load alone.
	idleLoad = 0.5
	// A partition's load and size change all the time. They are reported every figuresEvery, and sooner
	// if they move by a quarter. A load must also move by loadNoise, which is too little to sway placement.
	figuresEvery = 10 * time.Second
	loadNoise    = 12
)

// reports remembers what control has yet to hear, so that a report costs what has changed and not what is held.
type reports struct {
	changed    []*group
	leaderless map[*group]time.Duration // since when
	inquirers  []*group                 // whose replicas must hear what became of the pieces of a split that 0.2 proposed
	orphan     lastOrphan
	silent     []*wire.Descriptor // see askAbout
}

// askAbout has the next report ask whether a table has been deleted. That is put as the tombstone of a partition that none can have replaced.
func (r *reports) askAbout(table uint64) {
	if len(r.silent) < maxTombstonesReported && !slices.ContainsFunc(r.silent, func(d *wire.Descriptor) bool { return d.Table == table }) {
		r.silent = append(r.silent, &wire.Descriptor{Table: table, Generation: math.MaxUint64})
	}
}

// A reportEntry is a group's place in the reports.
type reportEntry struct {
	changed, leaderless, inquires bool
	last                          *wire.PartitionStatus // as last reported, while it leads
	at                            time.Duration         // and when
}

// pressing reports whether a status that differs from the last can't wait.
func (e *reportEntry) pressing(now time.Duration, status *wire.PartitionStatus) bool {
	if e.last == nil || now-e.at >= figuresEvery {
		return true
	}
	moved := func(was, is, noise float64) bool { return math.Abs(is-was) > noise+min(was, is)/4 }
	rest := status.CloneVT()
	rest.Load, rest.Bytes, rest.Items, rest.Indexes, rest.HistoryBytes = e.last.Load, e.last.Bytes, e.last.Items, e.last.Indexes, e.last.HistoryBytes
	return !rest.EqualVT(e.last) ||
		moved(float64(e.last.Load), float64(status.Load), loadNoise) || moved(float64(e.last.Bytes+e.last.HistoryBytes), float64(status.Bytes+status.HistoryBytes), 0)
}

// note is called after each turn of a group.
func (r *reports) note(now time.Duration, g *group) {
	if g.lead != nil && !g.report.changed {
		g.report.changed = true
		r.changed = append(r.changed, g)
	}
	if !g.report.inquires && len(g.replica.UnaccountedPieces()) > 0 {
		g.report.inquires = true
		r.inquirers = append(r.inquirers, g)
	}
	leader, _ := g.replica.Leader()
	switch leaderless := leader == 0 || g.lead != nil && g.lead.stranded || merge.Frozen(g.applied()); {
	case leaderless && !g.report.leaderless:
		if r.leaderless == nil {
			r.leaderless = map[*group]time.Duration{}
		}
		r.leaderless[g], g.report.leaderless = now, true
	case !leaderless && g.report.leaderless:
		r.forget(g)
	}
}

func (r *reports) forget(g *group) {
	delete(r.leaderless, g)
	g.report.leaderless = false
}

// Report adds the shard's part to a node's report: everything if report.Full, or else what has changed.
func (s *Shard) Report(now time.Duration, report *wire.NodeReport) {
	s.now = now
	s.recordings.expire(now)
	s.server.comparisons.findDue(s.server)
	s.server.untimed = slices.DeleteFunc(s.server.untimed, (*dater).settle)
	if report.Full {
		s.reports.startOver(now, s.tables, report)
	}
	report.Led = append(report.Led, s.reports.takeChanges(now)...)
	report.Leaderless = append(report.Leaderless, s.reports.stuck(now, s.cfg.Rand)...)
	report.Tombstones = append(report.Tombstones, s.collector.report(now, s.cfg.Rand)...)
	report.Tombstones = append(report.Tombstones, s.reports.inquiries()...)
	report.Tombstones, s.reports.silent = append(report.Tombstones, s.reports.silent...), nil
	reportCrowding(s.host, report)
	if orphan := s.reports.orphan; now < orphan.until {
		report.OrphanedLocks = append(report.OrphanedLocks, orphan.table)
	}
}

// takeChanges returns the leaders' news that control should hear now.
func (r *reports) takeChanges(now time.Duration) (led []*wire.PartitionStatus) {
	r.changed = slices.DeleteFunc(r.changed, func(g *group) bool {
		if !g.leads() {
			g.report.changed, g.report.last = false, nil
			return true
		}
		status := g.status()
		if status.Load < idleLoad {
			status.Load = 0
		}
		untold := !status.EqualVT(g.report.last)
		if untold && g.report.pressing(now, status) {
			led = append(led, status)
			g.report.last, g.report.at, untold = status, now, false
		}
		g.report.changed = untold || status.Load > 0 || g.lead.feeding.unsettled(status.Feeds) // these change without a turn
		return !g.report.changed
	})
	return led
}

// startOver forgets what has been reported, and lists the tables.
func (r *reports) startOver(now time.Duration, tables *tableSet, report *wire.NodeReport) {
	if report.Directories == nil {
		report.Directories, report.SettingsVersions = map[uint64]uint64{}, map[uint64]uint64{}
	}
	if tables.lastDropped != 0 {
		report.LastDropped = append(report.LastDropped, tables.lastDropped)
	}
	for id, t := range tables.byID {
		report.Directories[id] = t.directory.GetVersion()
	}
	for g := range tables.groups {
		report.SettingsVersions[g.name.Table] = max(report.SettingsVersions[g.name.Table], g.replica.State().GetSettings().GetVersion())
		g.report.last = nil
		r.note(now, g)
	}
}

// stuck returns the replicas that have been without a leader for too long.
func (r *reports) stuck(now time.Duration, rng *rand.Rand) (stuck []*wire.PartitionStatus) {
	groups := slices.DeleteFunc(slices.SortedFunc(maps.Keys(r.leaderless), compareGroups), func(g *group) bool {
		return now-r.leaderless[g] < leaderlessPatience && !g.replica.Wait().NeedsControl || g.replica.Descriptor() == nil
	})
	if len(groups) > maxLeaderlessReported { // each gets its turn in time
		rng.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
		groups = groups[:maxLeaderlessReported]
	}
	for _, g := range groups {
		stuck = append(stuck, g.status())
	}
	return stuck
}

func (g *group) status() *wire.PartitionStatus {
	st, wait := g.replica.State(), g.replica.Wait()
	status := &wire.PartitionStatus{
		Route: g.route(), Leading: g.leads(), WaitingFor: wait.For, NeedsControl: wait.NeedsControl, Recovering: wait.Recovering,
		SettingsVersion: st.GetSettings().GetVersion(), Deleted: st.GetSettings().GetDeleted(), Bytes: st.GetBytes(), Items: st.GetItems(), Indexes: wire.AddCounts(nil, st.GetIndexes()),
		Cuts: st.GetCuts(), HistoryBytes: partition.HistoryBytes(st), Edited: st.GetSinceRestore() == wire.PartitionState_EDITED,
	}
	if status.Leading {
		status.CatchingUp = !g.replica.AsLeader().Established()
		status.Feeds = g.lead.feeding.statuses()
		status.Uncompared, status.Disputed = g.lead.comparer.owed(), g.lead.disputes.any(g)
		admission := g.table.admission.Status(g.name.Partition)
		status.Healthy, status.Load, status.WantsCredit = g.replica.AsLeader().Healthy(), float32(admission.Load), admission.WantsCredit
		if status.SplitReason = admission.SplitReason; status.SplitReason == "" {
			status.SplitReason = g.lead.splitReason
		}
	}
	return status
}
