package shard

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/feed"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// feeders gives turns to the tables that have changes for their global indexes (package feed). They all take them together, to share packets.
type feeders struct {
	busy []*feeder
	due  time.Duration
}

func (fs *feeders) takeTurns(now time.Duration) {
	if len(fs.busy) == 0 || now < fs.due {
		return
	}
	fs.due = now + feed.Period
	fs.busy = slices.DeleteFunc(fs.busy, func(f *feeder) bool {
		f.busy = f.table.feeder.Turn(now)
		return !f.busy
	})
}

// next returns when to call takeTurns again, or zero for never.
func (fs *feeders) next(now time.Duration) time.Duration {
	if len(fs.busy) == 0 {
		return 0
	}
	return max(fs.due, now, 1)
}

// A feeder is a table as its feed.Feeder sees it.
type feeder struct {
	s     *server
	table *table
	busy  bool
}

func (f *feeder) Send(address string, index uint64, b *wire.FeedBatch) {
	f.s.host.sendVia(b.Via, address, &wire.PeerMessage{Table: index, Kind: &wire.PeerMessage_FeedBatch{FeedBatch: b}})
}

// Hosts falls back on the table's own nodes, until control has said where the index is.
func (f *feeder) Hosts(index uint64) []string {
	if hosts := f.table.indexHosts(index); hosts != nil {
		return hosts
	}
	return f.table.directory.GetHosts()
}

func (t *table) indexHosts(index uint64) []string {
	for _, known := range t.directory.GetFeeds() {
		if known.Index == index {
			return known.Hosts
		}
	}
	return nil
}

func (f *feeder) Wake() {
	if !f.busy {
		f.busy, f.s.feeders.busy = true, append(f.s.feeders.busy, f)
	}
}

// feeding is a leadership as its feed.Source sees it.
type feeding struct {
	l      *leadership
	source *feed.Source // nil unless the table has had a global index
}

// review ends a Source that can't go on, and begins one if one can.
func (f *feeding) review() {
	l, st := f.l, f.State()
	wanted := (st.Feed != nil || len(st.Settings.GetIndexed().GetFeeds()) > 0) && l.g.replica.AsLeader().Established() && !l.stranded && !st.Settings.Deleted
	if f.source != nil && (!wanted || !f.source.Fits(st)) {
		f.end()
	}
	if t := l.g.table; wanted && f.source == nil {
		if t.feeder == nil {
			t.feeder = feed.New(&feeder{s: l.s, table: t}, t.id, l.s.host.Rand(), cmp.Or(l.s.host.cfg.Backlogs, new(feed.Room)))
		}
		f.source = t.feeder.Open(f)
	}
}

func (f *feeding) applied(cmd *wire.Command, took bool) {
	switch {
	case f.source == nil || !took:
	case f.source.Fits(f.State()):
		f.source.Applied(f.l.s.now, cmd)
	default:
		f.end()
	}
}

func (f *feeding) end() {
	if f.source != nil {
		f.source.Close()
		f.source = nil
	}
}

// statuses calls no index filled before the node knows where that is. An index that is active then needs nothing more of control.
func (f *feeding) statuses() []*wire.FeedStatus {
	statuses := partition.FeedStatuses(f.State())
	for _, status := range statuses {
		status.Filled = status.Filled && f.l.g.table.indexHosts(status.Index) != nil
	}
	if f.source.Waits() {
		f.source.Describe(f.l.s.now, statuses)
	}
	return statuses
}

func (f *feeding) unsettled(statuses []*wire.FeedStatus) bool {
	return f.source.Waits() || slices.ContainsFunc(statuses, func(s *wire.FeedStatus) bool { return !s.Filled })
}

func (f *feeding) State() *wire.PartitionState { return f.l.g.replica.State() }

func (f *feeding) Hot(hash uint64) bool {
	return admission.Hot(f.l.s.now, f.l.g.table.admission, hash) && f.l.s.host.Level().Allows(level.HotKeysCosts)
}

// Propose may use the disks' reserves, since deleting records makes room.
func (f *feeding) Propose(cmd *wire.FeedCommand, done func(took bool)) bool {
	r := f.l.g.replica.AsLeader()
	return r != nil && r.HasRoom(wire.Fullness_EXHAUSTED) && f.l.command(&wire.Command{Kind: &wire.Command_Feed{Feed: cmd}}, done)
}

func (f *feeding) Read(work int, read func(store.Reader), done func(now time.Duration)) {
	s := f.l.s
	s.jobs = append(s.jobs, &Job{Terms{Flow: queue.Flow{ID: f.l.g.name.Table, Hot: work > 0}, Long: true, Background: work}, feedJob{s.clock, read, done}})
}

type feedJob struct {
	*clock
	read func(store.Reader)
	done func(now time.Duration)
}

func (j feedJob) run(disk store.Reader, _ int) bool {
	j.read(disk)
	return true
}

func (j feedJob) finish() { j.done(j.now) }
