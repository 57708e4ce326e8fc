package shard

import (
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/liveness"
)

// catchUps paces the old entries that are sent to followers who have been away. A node that returns would otherwise be
// sent all that it has missed at once, by every leader, over links that the requests of the moment may nearly fill.
// They take turns even in calm, or all would have been sent before the first lateness could be seen.
type catchUps struct {
	waiting  []*leadership // each at most once
	reading  int
	pausedTo time.Duration
}

// readLog starts the reads of old entries that followers need, or has the leadership wait for its turn.
// One that can't commit without those followers doesn't wait. Nor does a rebuild: if its replay fell behind, the whole snapshot would be sent again.
// And none waits so long that its follower loses ground. Those that don't wait take no turn, or they could take them all.
func (l *leadership) readLog() {
	switch leader := l.g.replica.AsLeader(); {
	case !leader.WantsLogRead():
	case !leader.HasMajorityInStep() || leader.Rebuilding() || leader.LogReadIsOverdue():
		l.startLogReads(false)
	case !l.awaitsCatchUp:
		l.awaitsCatchUp = true
		l.s.catchUps.waiting = append(l.s.catchUps.waiting, l)
	}
}

// lateness is that of this node, or of the latest follower that is catching up. It is most often the follower's own link that
// a catch-up fills. One that is in step has no say: if it is slow, every write waits for it until the other has caught up.
func (l *leadership) lateness() (most time.Duration) {
	for address := range l.g.replica.AsLeader().CatchingUp {
		most = max(most, l.s.host.cfg.Env.LatenessTo(address))
	}
	return most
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

// release gives the next leadership its turn, once the last has had its own and the pause after it.
func (c *catchUps) release(now time.Duration) {
	for len(c.waiting) > 0 && c.reading == 0 && now >= c.pausedTo {
		l := c.waiting[0]
		c.waiting[0], c.waiting = nil, c.waiting[1:]
		l.awaitsCatchUp = false
		if l.g.lead == l && !l.g.retired {
			l.startLogReads(true)
		}
	}
}

// next returns when release has work, or zero. The end of a read brings a Flush anyway.
func (c *catchUps) next() time.Duration {
	if len(c.waiting) == 0 || c.reading > 0 {
		return 0
	}
	return max(c.pausedTo, 1)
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
