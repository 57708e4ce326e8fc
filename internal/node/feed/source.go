package feed

import (
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

const (
	// Records that are no longer needed are deleted together, after tidyDelay or once there are maxDeletions. A new leader sends them again, which does no harm.
	tidyDelay    = time.Second
	maxDeletions = 512
	// A wait shorter than this isn't reported, so a partition that keeps up has no news.
	leastReportedLag = 100 * time.Millisecond
)

// A Leader is a partition as its Source sees it. The functions that it is given are called later, and never from within its methods.
type Leader interface {
	State() *wire.PartitionState
	// Hot reports whether the changes of a key of the table are to rank as a hot key's.
	Hot(hash uint64) bool
	// Propose reports whether it has logged the command. If so, done follows, with false also if the outcome is unknown.
	Propose(cmd *wire.FeedCommand, done func(took bool)) bool
	// Read runs a job on a disk that holds all that has been applied. If its work isn't zero, the budget for background work pays that.
	Read(work int, job func(store.Reader), done func(now time.Duration))
}

// A Source is one leader's time of feeding a partition's changes to its indexes. It begins when the leader has applied all
// that its predecessors committed, and ends with the leadership, or when the partition's hashes or indexes change.
type Source struct {
	f       *Feeder
	leader  Leader
	hashes  keyspace.Range
	senders []*sender

	inherited uint64 // no earlier Source of these hashes has sent under a later epoch
	epoch     uint64 // the latest that it has logged itself

	loading bool
	early   []partition.Record // filed while it is loading
	waiting map[*change]struct{}

	// spent lists the records that may be deleted. An item's are in order, so none is left behind by a later one that replaced it.
	spent     []partition.RecordID
	tidyAt    time.Duration // zero if there is nothing to log but an epoch
	proposing bool
	walk      walk

	busy, closed bool
}

// Open begins a Source.
func (f *Feeder) Open(leader Leader) *Source {
	st := leader.State()
	s := &Source{f: f, leader: leader, hashes: st.Desc.Range(), inherited: st.Feed.GetEpoch(), waiting: map[*change]struct{}{}}
	for _, feed := range st.Settings.GetIndexed().GetFeeds() {
		x := f.sender(feed.Table)
		if x == nil {
			x = newSender(f, feed)
			f.senders = append(f.senders, x)
		}
		x.sources++
		s.senders = append(s.senders, x)
	}
	if last := st.Feed.GetSequence(); last > 0 {
		s.load(st.Desc, last)
	}
	s.wake()
	return s
}

func (s *Source) load(desc *wire.Descriptor, last uint64) {
	var records []partition.Record
	s.loading = true
	s.leader.Read(0, func(disk store.Reader) { records = partition.ReadRecords(disk, desc, last) }, func(now time.Duration) {
		if s.closed {
			return
		}
		for _, r := range append(records, s.early...) {
			s.add(now, r)
		}
		s.loading, s.early = false, nil
		s.wake()
	})
}

// Fits reports whether the Source can go on in this state of its partition.
func (s *Source) Fits(st *wire.PartitionState) bool {
	same := func(x *sender, feed *wire.Feed) bool { return x.feed.Table == feed.Table }
	return s.hashes == st.Desc.Range() && slices.EqualFunc(s.senders, st.Settings.GetIndexed().GetFeeds(), same)
}

// Close forgets what waits. It is still in the partition's log of changes, for the next Source.
func (s *Source) Close() {
	s.closed = true
	for c := range s.waiting {
		find(s.senders, c.Index).backlog.forget(c)
	}
	for _, x := range s.senders {
		x.sources--
	}
	s.f.backfill.release(s)
	s.f.host.Wake()
}

// Applied takes each command that takes effect while the Source lasts.
func (s *Source) Applied(now time.Duration, cmd *wire.Command) {
	for _, r := range partition.Filed(s.leader.State(), cmd) {
		r.FeedRecord = r.CloneVT() // or a small entry could keep a large item in memory
		if s.loading {
			s.early = append(s.early, r)
		} else {
			s.walk.overtake(r)
			s.add(now, r)
		}
	}
	if len(s.waiting)+len(s.spent) > 0 || cmd.GetSettings() != nil {
		s.wake()
	}
}

func (s *Source) add(now time.Duration, r partition.Record) {
	if x := find(s.senders, r.Index); x != nil {
		x.backlog.add(now, s, r)
	} else { // its index has been deleted
		s.spend(r)
	}
}

func (s *Source) spend(r partition.Record) {
	if r.Sequence != 0 {
		s.spent = append(s.spent, r.RecordID)
	}
}

func (s *Source) wake() {
	if !s.busy {
		s.busy, s.f.busy = true, append(s.f.busy, s)
		s.f.host.Wake()
	}
}

// maySend is the first rule of the package's comment.
func (s *Source) maySend() bool { return s.epoch == s.f.epoch && s.epoch > s.inherited }

// turn reports whether it needs another.
func (s *Source) turn(now time.Duration) (more bool) {
	if s.closed || s.loading {
		return false
	}
	filling := s.fill(now)
	if s.tidyAt == 0 && (len(s.spent) > 0 || s.walk.unlogged()) {
		s.tidyAt = now + tidyDelay
	}
	needsEpoch := len(s.waiting) > 0 && !s.maySend()
	mustTidy := s.tidyAt != 0 && now >= s.tidyAt || len(s.spent) >= maxDeletions || s.walk.isOver()
	if !s.proposing && (needsEpoch || mustTidy || filling && !partition.FollowsFeeds(s.leader.State())) {
		s.propose()
	}
	return filling || len(s.waiting) > 0 || s.tidyAt != 0
}

// propose logs all that there is to log.
func (s *Source) propose() {
	cmd := &wire.FeedCommand{Generation: s.leader.State().Desc.Generation, Backfill: s.walk.reached}
	if len(s.waiting) > 0 {
		s.f.epoch = max(s.f.epoch, s.inherited+1)
	}
	if s.f.epoch > s.inherited {
		cmd.Epoch = s.f.epoch
	}
	for _, id := range s.spent[:min(len(s.spent), 2*maxDeletions)] {
		cmd.Hashes, cmd.Sequences = append(cmd.Hashes, id.Hash), append(cmd.Sequences, id.Sequence)
	}
	s.proposing = s.leader.Propose(cmd, func(took bool) {
		if s.proposing = false; !took {
			return
		}
		s.epoch, s.spent, s.tidyAt = max(s.epoch, cmd.Epoch), s.spent[len(cmd.Hashes):], 0
		s.walk.noteLogged(cmd.Backfill)
	})
}

// Describe adds to the status of each index what waits for it.
func (s *Source) Describe(now time.Duration, statuses []*wire.FeedStatus) {
	for _, status := range statuses {
		var lag time.Duration
		var count, bytes int
		for c := range s.waiting {
			if c.Index == status.Index && c.Sequence != 0 {
				lag, count, bytes = max(lag, now-c.since), count+1, bytes+c.bytes()
			}
		}
		if lag >= leastReportedLag {
			status.LagMs, status.Waiting, status.WaitingBytes = uint32(lag.Milliseconds()), uint32(count), int64(bytes)
		}
	}
}

// Waits reports whether any change does. It accepts nil.
func (s *Source) Waits() bool { return s != nil && len(s.waiting) > 0 }
