package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

const (
	// A follower whose node is alive but which leaves heartbeats unanswered this long is no
	// longer counted on. It is recovering, or its node is hopelessly behind.
	silenceLimit = 3 * time.Second
	// News that entries are committed waits this long for the next append or heartbeat to carry it. No answer depends on
	// it, and a group that falls idle still settles within a second.
	commitPatience = 750 * time.Millisecond
	// A follower is caught up if it trails by no more than this.
	nearEntries = 256
	// A follower whose disk is spent is not brought up to date if it trails by more bytes than this, unless it is needed.
	maxSpentBacklog = 16 << 10
)

// followers is what a leader knows of the other members, beyond what Raft does.
type followers struct {
	*core
	list  []*follower
	round uint64 // of doubt (lease.go), or of reads that Raft won't confirm (reads.go)
	// The group is short if the followers that are up to date, or have room, make no majority. One that is full and behind is then needed.
	short      bool
	shortSince time.Duration // or zero; short follows it after a while
}

type follower struct {
	id            uint64
	since         time.Duration // when this leader first had it
	match, commit uint64
	sentFrom      uint64 // the first entry of the latest append that had any
	// It is confirmed once it has accepted this leader during its node's present epoch, by answering in this round or later.
	confirmed    bool
	epoch, round uint64
	answered     uint64 // the latest round that it has repeated
	// It has caught up only when it reaches where the log ended when it was last doubted.
	catchUpTo  uint64
	progressed bool          // since the last inspection
	progressAt time.Duration // the last inspection that found that it had
	stalled    bool          // it is being prodded, so no message to it may be held back
	passedOver bool          // the next heartbeat to it is withheld
	unanswered time.Duration // since when heartbeats to it have been, or zero
	silent     bool
	nextOffer  time.Duration // of leadership: not before, since it left the last one untaken
	rebuild    rebuild
	fullness   wire.Fullness
	crowded    bool          // by the table's history, or its restore
	lastSeen   time.Duration // alive, and with room on its disk
	backlog    backlog
}

func (f *follower) full() bool { return f.fullness != wire.Fullness_ROOMY }

// enrol makes the list match the descriptor.
func (fs *followers) enrol(now time.Duration) {
	var list []*follower
	for _, m := range fs.state.Desc.Members {
		if f := fs.find(m.Replica); f != nil {
			list = append(list, f)
		} else if m.Replica != fs.name.Replica {
			f = &follower{id: m.Replica, since: now, round: fs.round, catchUpTo: fs.log.last.index, progressed: true, lastSeen: now}
			f.backlog.beginAt(fs.state)
			list = append(list, f)
		}
	}
	fs.list = list
}

// find returns nil if there is no such follower.
func (fs *followers) find(id uint64) *follower {
	for _, f := range fs.list {
		if f.id == id {
			return f
		}
	}
	return nil
}

func (fs *followers) member(f *follower) *wire.Member { return fs.state.Desc.Member(f.id) }

// hear takes an answer of this term, and reports whether the follower has logged more.
func (fs *followers) hear(f *follower, m *wire.RaftMessage) (logged bool) {
	if !f.confirmed && m.Round >= f.round {
		f.confirmed, f.epoch = true, fs.host.Peer(fs.member(f).Address).Epoch
	}
	f.unanswered, f.silent, f.fullness, f.crowded = 0, false, m.Fullness, m.Crowded
	f.answered = max(f.answered, m.Round)
	if logged = raftpb.MessageType(m.Type) == raftpb.MsgAppResp && !m.Reject && m.Index > f.match; logged {
		f.match, f.progressed, f.stalled = m.Index, true, false
		f.backlog.stuckSince = 0
		if f.rebuild.phase == snapshotQueued && f.match >= fs.log.record.Truncated { // the log reaches it after all
			f.rebuild = rebuild{}
		}
	}
	if m.Commit > f.commit {
		f.commit, f.progressed = m.Commit, true
	}
	return logged
}

// unconfirm stops counting on a follower until it has answered a message that has yet to be sent.
func (fs *followers) unconfirm(f *follower) {
	fs.round++
	f.confirmed, f.round = false, fs.round
}

// doubt is for a follower that may have missed messages, restarted, or given the leader up.
func (fs *followers) doubt(now time.Duration, f *follower) {
	fs.unconfirm(f)
	f.stalled, f.catchUpTo, f.lastSeen = true, fs.log.last.index, now
	f.backlog.givenUp = false
	f.commit = 0 // it is not saved with every change, so a restart may have lowered it
	fs.raft.ReportUnreachable(f.id)
	fs.probe(f)
}

// probe ends Raft's wait for a snapshot, whatever became of that. Raft then finds out what the follower holds, and asks
// for a snapshot again only if it must. One that was late for a split has all the data as soon as it has applied that.
func (fs *followers) probe(f *follower) { fs.raft.ReportSnapshot(f.id, raft.SnapshotFinish) }

// inspect reports whether anyone who is behind has made no progress since the last time: a message may have been lost.
// Entries after the urgent index may wait to be known as committed.
func (fs *followers) inspect(now time.Duration, urgent uint64) (stalled bool) {
	for _, f := range fs.list {
		if f.progressed {
			f.progressAt = now
		}
		if !f.progressed && (fs.lacks(f, urgent) || fs.behind(f) && now >= f.progressAt+commitPatience) {
			stalled, f.stalled = true, true
			if f.unanswered == 0 {
				f.unanswered = now
			}
			f.silent = now-f.unanswered >= silenceLimit+2*fs.host.Delay()
		} else if f.match == fs.log.last.index {
			f.stalled = false
		}
		f.progressed = false
	}
	return stalled
}

// behind reports whether a follower that can be reached has anything left to learn.
func (fs *followers) behind(f *follower) bool { return fs.lacks(f, fs.commit) }

// lacks is like behind, but overlooks news of commits after the given index.
func (fs *followers) lacks(f *follower, commit uint64) bool {
	return (!f.confirmed || f.full() || f.match < fs.log.last.index || f.commit < min(commit, fs.commit)) &&
		!(f.rebuild.snapshotting() && f.match < fs.log.record.Truncated) && fs.alive(fs.member(f))
}

func (fs *followers) anyBehind() bool { return fs.anyLacks(fs.commit) }

func (fs *followers) anyLacks(commit uint64) bool {
	return slices.ContainsFunc(fs.list, func(f *follower) bool { return fs.lacks(f, commit) })
}

func (fs *followers) caughtUp(f *follower) bool {
	near := f.match >= max(f.catchUpTo, fs.log.record.Truncated) && f.match+nearEntries >= fs.commit
	return near && f.confirmed && !f.full() && fs.alive(fs.member(f))
}

// quorum reports whether the leader and the live followers that pass the test are a majority.
func (fs *followers) quorum(test func(*follower) bool) bool {
	return Majority(fs.state.Desc, func(m *wire.Member) int64 {
		if f := fs.find(m.Replica); f == nil || test(f) && fs.alive(m) {
			return 1
		}
		return 0
	}) == 1
}

// answeredRound returns the latest round in which a majority has accepted the leader.
func (fs *followers) answeredRound() uint64 {
	return uint64(Majority(fs.state.Desc, func(m *wire.Member) int64 {
		if f := fs.find(m.Replica); f != nil {
			return int64(f.answered)
		}
		return int64(fs.round)
	}))
}

func (fs *followers) timer(f *follower) *AnswerTimer {
	return fs.host.AnswerTimer(fs.member(f).GetAddress())
}

// heard returns the latest time since which a majority's nodes have all answered.
func (fs *followers) heard(now time.Duration) time.Duration {
	return Majority(fs.state.Desc, func(m *wire.Member) time.Duration {
		if f := fs.find(m.Replica); f != nil {
			return fs.timer(f).heard
		}
		return now
	})
}

// quickest returns the follower that would answer first, of those that make a majority with the leader alone. It may be nil.
func (fs *followers) quickest(now time.Duration, except *follower) (best *follower) {
	for _, f := range fs.list {
		if f != except && f.confirmed && !f.silent && fs.quorum(func(other *follower) bool { return other == f }) &&
			(best == nil || fs.timer(f).expected(now) < fs.timer(best).expected(now)) {
			best = f
		}
	}
	return best
}

// askOnly has the next heartbeats withheld from all but the chosen follower, and those whose timers pass the test.
func (fs *followers) askOnly(chosen *follower, also func(*AnswerTimer) bool) {
	for _, f := range fs.list {
		f.passedOver = f != chosen && !also(fs.timer(f))
	}
}

// haveRoom reports whether the leader and enough followers that take entries to make a majority have disks less full than the limit.
func (fs *followers) haveRoom(limit wire.Fullness) bool {
	if fs.host.Fullness() >= limit {
		return false
	}
	if !slices.ContainsFunc(fs.list, func(f *follower) bool { return f.fullness >= limit }) {
		return true // whatever may hold up a write, it isn't room
	}
	return fs.quorum(func(f *follower) bool { return f.fullness < limit && fs.takesEntries(f) })
}

// takesEntries reports whether the follower could log what comes next. One that is silent, or waits for a snapshot, is no help to a majority.
func (fs *followers) takesEntries(f *follower) bool {
	needsSnapshot := f.match < fs.log.record.Truncated && (f.full() || f.rebuild.snapshotting() || f.rebuild.lastFailure != 0)
	return !f.silent && !needsSnapshot
}

// spares reports whether a follower's disk is better off without an append.
// A full disk's reserve is for what can't be committed without it.
func (fs *followers) spares(f *follower, m *raftpb.Message) bool {
	if fs.sendsNothing(f) {
		return true
	}
	takesBacklog := f.fullness < wire.Fullness_SPENT || f.fullness == wire.Fullness_SPENT && fs.short
	return !takesBacklog && committedBytes(m) > maxSpentBacklog
}

// needless reports whether a follower's disk is full, and those with more room are a majority without it.
func (fs *followers) needless(f *follower) bool {
	return f.full() && fs.haveRoom(min(f.fullness, wire.Fullness_SPENT))
}

// reviewShortage notes whether the group has been short for longer than the patience.
func (fs *followers) reviewShortage(now, patience time.Duration) {
	enough := fs.quorum(func(f *follower) bool {
		return fs.takesEntries(f) && (f.fullness < wire.Fullness_SPENT || f.confirmed && f.match >= fs.commit)
	})
	if enough {
		fs.shortSince = 0
	} else if fs.shortSince == 0 {
		fs.shortSince = now
	}
	fs.short = !enough && now-fs.shortSince >= patience
}

// committedBytes returns how many of an append's bytes have been committed without its receiver.
func committedBytes(m *raftpb.Message) (bytes int) {
	for _, e := range m.Entries {
		if e.GetIndex() <= m.GetCommit() {
			bytes += len(e.Data)
		}
	}
	return bytes
}

// leasedUntil returns until when a majority has promised not to give the leader up.
func (fs *followers) leasedUntil() time.Duration {
	return Majority(fs.state.Desc, func(m *wire.Member) time.Duration {
		f := fs.find(m.Replica)
		if f == nil {
			return math.MaxInt64
		}
		if epoch, until := fs.host.Lease(m.Address); f.confirmed && epoch == f.epoch {
			return until
		}
		return 0
	})
}

// backlogLimit returns how many entries are kept for a follower that is away.
// The larger the partition, the more a snapshot would cost instead.
func (fs *followers) backlogLimit() uint64 {
	return fs.log.entriesIn(max(fs.host.LogLimits().Bytes, uint64(partition.StoredBytes(fs.state))/4))
}

// logWanted returns the index after which the log must be kept for them.
func (fs *followers) logWanted() uint64 {
	wanted, limit := uint64(math.MaxUint64), fs.backlogLimit()
	for _, f := range fs.list {
		if f.rebuild.underWay() && fs.host.Fullness() == wire.Fullness_ROOMY {
			wanted = min(wanted, f.rebuild.from)
		} else if from := max(f.match, fs.log.record.Truncated); from+limit >= fs.log.last.index && !f.backlog.givenUp {
			wanted = min(wanted, from)
		}
	}
	return wanted
}

// doneWith returns the index up to which a replica need keep no entry: the leader has cut them off, or every member has logged them.
// It waits for one that is away, since that one may have no room for a snapshot, unless its backlog has been given up.
func (fs *followers) doneWith() uint64 {
	logged := fs.state.Applied
	for _, f := range fs.list {
		if !f.backlog.givenUp {
			logged = min(logged, f.match)
		}
	}
	return max(logged, fs.log.record.Truncated)
}

// memoryWanted keeps applied entries in memory for a replay that is near its end.
// Or else more would be applied during each read, and on a busy leader there would always be another to make.
func (fs *followers) memoryWanted() uint64 {
	wanted := fs.state.Applied
	for _, f := range fs.list {
		if f.rebuild.phase == replaying && f.match+nearEntries >= fs.log.last.index {
			wanted = min(wanted, f.match)
		}
	}
	return wanted
}

func (fs *followers) reviewRebuilds(now time.Duration) {
	for _, f := range fs.list {
		if f.rebuild.underWay() {
			f.rebuild.review(now, f.match, fs.log.last.index, fs.backlogLimit(), fs.needsDisk(f))
		}
	}
}

// needsDisk reports whether the next entry to send to a follower must be read back (catchup.go).
func (fs *followers) needsDisk(f *follower) (needs bool) {
	fs.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		needs = needs || id == f.id && p.Next <= fs.state.Applied && !fs.log.inMemory(p.Next)
	})
	return needs
}
