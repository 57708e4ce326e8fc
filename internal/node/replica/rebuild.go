package replica

import (
	"cmp"
	"time"
)

const (
	// snapshotRetry spaces out the offers to a follower that refuses them. Raft would make one for every strong read.
	snapshotRetry = 200 * time.Millisecond
	// rebuildPatience is for how long a rebuild may get nowhere. A node that is being refilled turns many snapshots away.
	rebuildPatience = time.Minute
	// Writers aren't slowed for a follower that has taken nothing for this long, since that wouldn't help it.
	replayPatience = 2 * time.Second
)

// A rebuild brings up to date a follower that the log no longer reaches: by a snapshot, and then by replaying
// what was logged meanwhile. If that part of the log were cut the follower would need another snapshot, and so on
// for ever, since each takes as long as the last. So the log is kept, whatever its length, unless the follower
// loses ground. To keep it from that, hot keys may write only half as fast as it replays. Other keys are never slowed.
//
// Lengths of log are counted in entries. A follower's backlog is how many it lacks.
type rebuild struct {
	phase rebuildPhase
	from  uint64 // the follower needs the entries after this one

	// While it replays:
	least              uint64 // its smallest backlog so far
	hotUntil           uint64 // hot keys may write until the log ends here
	gainedAt, loggedAt time.Duration

	firstFailure, lastFailure time.Duration // since it was last up to date
}

type rebuildPhase uint8

const (
	notRebuilding rebuildPhase = iota
	snapshotQueued
	snapshotSending
	replaying
)

// snapshotting reports whether a snapshot has been asked for, and has yet to end.
func (b *rebuild) snapshotting() bool { return b.phase == snapshotQueued || b.phase == snapshotSending }

// underWay reports whether there is work that a change of leader would waste.
func (b *rebuild) underWay() bool { return b.phase >= snapshotSending }

// request reports whether to queue a snapshot, after which Raft means to go on from the index.
func (b *rebuild) request(now time.Duration, index uint64) bool {
	if b.lastFailure != 0 && now < b.lastFailure+snapshotRetry {
		return false
	}
	b.phase, b.from = snapshotQueued, index
	return true
}

func (b *rebuild) begin() { b.phase = snapshotSending }

// sent begins the replay of a log that ends at last.
func (b *rebuild) sent(now time.Duration, last uint64) {
	b.phase, b.least, b.hotUntil = replaying, last-b.from, last+nearEntries
	b.gainedAt, b.loggedAt = now, now
}

func (b *rebuild) fail(now time.Duration) {
	*b = rebuild{firstFailure: cmp.Or(b.firstFailure, now), lastFailure: now}
}

// review takes how far the follower's log and the leader's reach, and the longest backlog that is kept for any follower.
// However near it is, the rebuild goes on while the follower needs entries from the leader's disk: one slow read would leave it behind again.
func (b *rebuild) review(now time.Duration, match, last, limit uint64, needsDisk bool) {
	if b.phase != replaying {
		return
	}
	if match > b.from {
		// Each odd index counts once, however the entries were acknowledged.
		b.hotUntil = min(b.hotUntil+match/2-b.from/2, last+nearEntries)
		b.from, b.loggedAt = match, now
	}
	switch backlog := last - b.from; {
	case match == b.from && !needsDisk && backlog <= min(nearEntries, limit/4): // so far inside the limit that the next burst won't pass it
		*b = rebuild{}
	case backlog < b.least:
		b.least, b.gainedAt = backlog, now
	case backlog > b.least+max(limit, 2*nearEntries):
		b.fail(now)
	}
}

// slowsHotKeys reports whether hot keys must wait. While the snapshot is sent, they may fill the log up to room.
func (b *rebuild) slowsHotKeys(now time.Duration, last, room uint64) bool {
	return b.phase == snapshotSending && last-b.from > room ||
		b.phase == replaying && last >= b.hotUntil && now < b.loggedAt+replayPatience
}

// stuck reports whether snapshots have long been failing, or the replay has long gained nothing.
func (b *rebuild) stuck(now time.Duration) bool {
	return b.lastFailure-b.firstFailure > rebuildPatience || b.phase == replaying && now-b.gainedAt > rebuildPatience
}
