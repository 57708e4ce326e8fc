package shard

import (
	"cmp"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/liveness"
)

// maxReadAhead bounds the old entries that a shard's leaders have read and not yet sent. Further reads wait to begin.
// Those without which nothing can be committed may go on to twice as much, so that no slow follower can keep them waiting.
const maxReadAhead = 16 << 20

// A read also waits while maxQueued bytes are waiting to be sent to its follower's node, and looks again after queuedRest.
// Raft bounds only what one partition has in flight. When a zone returns, each survivor would otherwise fill its queues to all of that zone's nodes.
const maxQueued, queuedRest = 4 << 20, 10 * time.Millisecond

// catchUps paces the old entries that are sent to followers who have been away. A node that returns would otherwise be
// sent all that it has missed at once, by every leader, over links that the requests of the moment may nearly fill.
// They take turns even in calm, or all would have been sent before the first lateness could be seen.
type catchUps struct {
	waiting  [urgencies][]*leadership // each at most once in each
	reading  int                      // in turn
	pausedTo time.Duration
	held     [urgencies][]*leadership // out of waiting, for their followers' queues
	heldTo   time.Duration            // or zero
}

// An urgency says what a leadership's reads of old entries wait for. Those that aren't paced take no turn, or they could take them all.
type urgency int

const (
	// needed is for a leader that can't commit without the followers that are behind.
	needed urgency = iota
	// hurried reads wait only for memory. They are for a follower that would lose ground, and for
	// a rebuild: if its replay fell behind, the whole snapshot would be sent again.
	hurried
	// paced reads wait for their turn too.
	paced
	urgencies
)

// readLog queues the leadership if followers need old entries. The end of the Flush starts the reads that needn't wait.
func (l *leadership) readLog() {
	leader, u := l.g.replica.AsLeader(), paced
	switch {
	case !leader.WantsLogRead():
		return
	case !leader.HasMajorityInStep():
		u = needed
	case !leader.Rebuilding() && onlyOverwhelmedLag(l):
		return
	case leader.Rebuilding() || leader.LogReadIsOverdue():
		u = hurried
	}
	if !l.awaitsCatchUp[u] {
		l.awaitsCatchUp[u] = true
		l.s.catchUps.waiting[u] = append(l.s.catchUps.waiting[u], l)
	}
}

// onlyOverwhelmedLag reports whether all the followers that are behind may stay so, as if they were down, until the majority needs them.
func onlyOverwhelmedLag(l *leadership) (some bool) {
	for address := range l.g.replica.AsLeader().CatchingUp {
		if some = l.s.host.Peer(address).Overwhelmed; !some {
			break
		}
	}
	return some
}

// lateness is that of this node, or of the latest follower that is catching up. It is most often the follower's own link that
// a catch-up fills. One that is in step has no say: if it is slow, every write waits for it until the other has caught up.
func (l *leadership) lateness() (most time.Duration) {
	for address := range l.g.replica.AsLeader().CatchingUp {
		most = max(most, l.s.host.cfg.Env.LatenessTo(address))
	}
	return most
}

// followersAreBackedUp reports whether all the followers that are behind have enough on its way to their nodes.
func followersAreBackedUp(l *leadership) (all bool) {
	for address := range l.g.replica.AsLeader().CatchingUp {
		if all = l.s.host.cfg.Queued != nil && l.s.host.cfg.Queued(address) >= maxQueued; !all {
			break
		}
	}
	return all
}

func (l *leadership) startLogReads(inTurn bool) {
	leader := l.g.replica.AsLeader()
	for read := leader.TakeLogRead(); read != nil; read = leader.TakeLogRead() {
		if inTurn {
			l.s.catchUps.reading++
		}
		l.s.jobs = append(l.s.jobs, &Job{Terms{Flow: queue.Flow{ID: l.g.name.Table}}, logJob{l, read, inTurn, l.lateness()}})
	}
}

// release starts the reads whose wait is over. A paced one has its turn once the last has had its own and the pause after it.
func (c *catchUps) release(now time.Duration, m *footprint) {
	if c.heldTo != 0 && now >= c.heldTo {
		for u := range urgencies {
			c.waiting[u], c.held[u] = append(c.held[u], c.waiting[u]...), nil
		}
		c.heldTo = 0
	}
	for u := range urgencies {
		for c.mayStart(u, m) && (u != paced || now >= c.pausedTo) {
			l := c.waiting[u][0]
			c.waiting[u][0], c.waiting[u] = nil, c.waiting[u][1:]
			leads := l.g.lead == l && !l.g.retired
			if leads && u != needed && followersAreBackedUp(l) {
				c.held[u], c.heldTo = append(c.held[u], l), cmp.Or(c.heldTo, now+queuedRest)
				continue
			}
			if l.awaitsCatchUp[u] = false; leads {
				l.startLogReads(u == paced)
				m.recount(l.g)
			}
		}
	}
}

// mayStart reports whether a leadership waits with this urgency, and for nothing but a pause.
func (c *catchUps) mayStart(u urgency, m *footprint) bool {
	limit := uint64(maxReadAhead)
	if u == needed {
		limit *= 2
	}
	return len(c.waiting[u]) > 0 && m.readAhead < limit && (u != paced || c.reading == 0)
}

// next returns when release has work, or zero. The end of a read brings a Flush anyway, and memory is freed only in one.
func (c *catchUps) next(m *footprint) time.Duration {
	if !c.mayStart(paced, m) {
		return c.heldTo
	}
	return earliest(c.heldTo, max(c.pausedTo, 1))
}

type logJob struct {
	l        *leadership
	read     *replica.LogRead
	inTurn   bool
	lateness time.Duration // as it was handed out
}

func (j logJob) run(disk store.Reader, _ int) bool {
	j.read.Run(disk)
	return true
}

func (j logJob) finish() {
	s, g := j.l.s, j.l.g
	if j.inTurn {
		s.catchUps.reading--
		s.catchUps.pausedTo = max(s.catchUps.pausedTo, s.now+liveness.CatchUpPause(j.lateness, j.read.Bytes()))
	}
	if g.lead == j.l {
		g.replica.AsLeader().LogWasRead(j.read)
		s.runQueue.add(g)
	}
}
