package shard

import (
	"slices"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// silenceLimit is how long a call waits before the followers are asked, and how long they then have to answer.
const silenceLimit = queue.HotPatience

// impatience keeps a flooding key's calls from waiting for followers that have fallen silent, as routers do for a silent leader.
// They would tie up all their clients' connections in the second that it takes to give the followers up.
//
// A write that is already in the log is waited for, since it may take effect. But no more join it.
//
// That is only for keys that come faster than any steady one. A slower key may be a bystander that is taken for hot.
//
// A late write may only be waiting for disks, which is no reason to refuse the next.
// So the leader first asks for a round of heartbeats, and goes by whether a majority answers that.
type impatience struct {
	l   *leadership
	due time.Duration // of the next review, or zero while no impatient call waits for them
}

// onTime reports whether the node's network is. If not, silence shows nothing.
func (i *impatience) onTime() bool { return i.l.s.host.cfg.Env.Lateness() == 0 }

// refuses ends an impatient call that is about to wait for silent followers, and reports whether it did.
func (i *impatience) refuses(c *call) bool {
	if !c.ticket.Torrential || !i.onTime() || i.l.g.replica.AsLeader().Silence(i.l.s.now).Overdue < silenceLimit {
		return false
	}
	i.l.s.refuse(c, wire.Refusal_HOT_KEY, heat.RetryAfter)
	return true
}

// begin takes a call that starts to wait for followers.
func (i *impatience) begin(c *call) {
	c.replicating = i.l.s.now
	if c.ticket.Torrential && i.due == 0 && i.onTime() {
		i.due = c.replicating + silenceLimit
	}
}

func (i *impatience) review() {
	now := i.l.s.now
	if len(i.l.proposed)+len(i.l.reads) == 0 { // so that nothing wakes a shard whose followers keep up
		i.due = 0
	}
	if i.due == 0 || now < i.due {
		return
	}
	leader := i.l.g.replica.AsLeader()
	silence := leader.Silence(now)
	since, waits := i.oldest()
	since = max(since, silence.Since)
	switch {
	case !waits || !i.onTime():
		i.due = 0
	case silence.Overdue >= silenceLimit:
		i.due = 0
		i.dismiss()
	case silence.Asking:
		i.due = now + silenceLimit - silence.Overdue
	case now-since < silenceLimit:
		i.due = since + silenceLimit
	default:
		i.due = now + silenceLimit
		if i.l.open() {
			leader.ReadRound()
			i.l.s.runQueue.add(i.l.g)
		}
	}
}

func (p proposal) impatient() bool    { return p.call != nil && p.call.ticket.Torrential }
func (r pendingRead) impatient() bool { return r.call.ticket.Torrential }

// oldest returns since when an impatient call has waited for followers, if any does.
func (i *impatience) oldest() (since time.Duration, waits bool) {
	since = i.l.s.now
	if at := slices.IndexFunc(i.l.proposed, proposal.impatient); at >= 0 {
		since, waits = i.l.proposed[at].call.replicating, true
	}
	if at := slices.IndexFunc(i.l.reads, pendingRead.impatient); at >= 0 {
		since, waits = min(since, i.l.reads[at].call.replicating), true
	}
	return since, waits
}

// dismiss refuses the impatient calls that wait for followers, except the writes that are in the log.
func (i *impatience) dismiss() {
	l := i.l
	reads := l.reads
	l.reads = slices.DeleteFunc(slices.Clone(reads), pendingRead.impatient)
	for _, r := range reads {
		if r.impatient() {
			l.s.refuse(r.call, wire.Refusal_HOT_KEY, heat.RetryAfter)
		}
	}
	// Some wait for a logged write of the same ID, or behind one that does. No later write will come to turn them away.
	for _, q := range l.writes.sorted() {
		q.turnAway(func(c *call) bool { return c.ticket.Torrential })
	}
}
