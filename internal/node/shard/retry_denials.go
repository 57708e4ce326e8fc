package shard

import (
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// denialGap is longer than proofGap, because an entry goes to both followers and a round of heartbeats to one.
const denialGap = proofGap * 3 / 2

// hurriedGap is for a refusal that has already taken up to queue.HotPatience. With a whole denialGap on top, it would take over 50 ms.
const hurriedGap = denialGap / 3

// Each denial holds one of a client's connections until it is committed. So an entry that has fullEntry of them doesn't wait for its gap,
// unless entriesUnderWay are still being committed: slow disks and full links then get fewer and larger ones. See journal/checking-every-throttle.md.
const fullEntry, entriesUnderWay = 8, 2

// diskPatience is how long a denial waits for the disks, once the followers have shown that the network isn't what holds it up.
const diskPatience = 2 * silenceLimit

// A denialLog commits a leader's denials before routers hear of them, so that its successors keep its word (partition/denials.go).
// That also proves that it had no successor yet.
//
// They go with the partition's next writes, and so share their messages and syncs. Without any, they get an entry once in denialGap, or once they fill one.
type denialLog struct {
	next      *denialEntry   // nil if there are none to propose
	logged    []*denialEntry // oldest first
	nextAlone time.Duration  // denialGap after the last
}

type denialEntry struct {
	partition.DenialList
	waiting []func(wire.Finding)
	hurried bool // see wire.Request

	due     time.Duration // when it is next looked at, or zero while the followers are being asked
	asked   bool
	givenUp wire.Finding // what its clients were told instead, unless that is Unseen. While it is in the log, so are all others
}

func (e *denialEntry) end(finding wire.Finding) {
	waiting := e.waiting
	e.waiting = nil
	for _, done := range waiting {
		done(finding)
	}
}

// join returns the list that the next entry is made of. Done is told Unseen once that has been applied, or else why not.
func (d *denialLog) join(l *leadership, hurried bool, done func(wire.Finding)) *partition.DenialList {
	if d.next == nil {
		d.next = new(denialEntry)
	}
	d.next.waiting, d.next.hurried = append(d.next.waiting, done), d.next.hurried || hurried
	l.s.runQueue.add(l.g)
	return &d.next.DenialList
}

// aloneAt is when the next entry goes even without writes.
func (d *denialLog) aloneAt() time.Duration {
	switch {
	case d.next.Len() >= fullEntry && len(d.logged) < entriesUnderWay:
		return 0
	case d.next.hurried:
		return d.nextAlone - denialGap + hurriedGap
	}
	return d.nextAlone
}

// propose comes after the turn's writes, if it has any, have been proposed.
func (d *denialLog) propose(l *leadership, afterWrites bool) {
	e := d.next
	switch {
	case e == nil:
	case len(d.logged) > 0 && d.logged[0].givenUp != wire.Unseen:
		d.dismiss(d.logged[0].givenUp)
	case !l.g.leads() || l.g.replica.AsLeader() == nil:
		d.dismiss(wire.AskAgain)
	case !l.g.replica.AsLeader().HasRoom(wire.Fullness_FULL):
		d.dismiss(wire.Unrecorded)
	case !afterWrites && l.s.now < d.aloneAt():
	case l.command(e.Command(l.s.host.Level().Allows(level.FiledCounts)), d.applied):
		e.due, d.nextAlone = l.s.now+silenceLimit, l.s.now+denialGap
		d.next, d.logged = nil, append(d.logged, e)
	default:
		d.dismiss(wire.AskAgain)
	}
}

// dismiss ends those that have yet to be proposed.
func (d *denialLog) dismiss(finding wire.Finding) {
	if e := d.next; e != nil {
		d.next = nil
		e.end(finding)
	}
}

func (d *denialLog) applied(took bool) {
	e := d.logged[0]
	d.logged[0], d.logged = nil, d.logged[1:]
	e.end(unseenIf(took))
}

func unseenIf(proved bool) wire.Finding {
	if proved {
		return wire.Unseen
	}
	return wire.AskAgain
}

// review returns when it must be called again, or zero. Those who wait are hot keys' clients, and so wait neither for silent followers nor for slow disks.
func (d *denialLog) review(l *leadership) (due time.Duration) {
	if d.next != nil {
		due = max(d.aloneAt(), l.s.now)
	}
	if len(d.logged) == 0 {
		return due
	}
	switch e := d.logged[0]; {
	case e.due == 0 || l.s.now < e.due:
	case e.asked:
		d.giveUp(wire.Unrecorded)
	default:
		e.asked, e.due = true, 0
		l.proofs.ask(l, func(answered bool) {
			if answered {
				e.due = l.s.now + diskPatience + l.s.host.cfg.Env.Lateness()
			} else if e.waiting != nil {
				d.giveUp(wire.AskAgain)
			}
		})
	}
	return earliest(due, d.logged[0].due)
}

func (d *denialLog) giveUp(finding wire.Finding) {
	for _, e := range d.logged {
		e.givenUp, e.due = finding, 0
		e.end(finding)
	}
}
