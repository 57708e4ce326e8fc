package shard

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

const (
	// Asking about a lock voids its attempt. So a slow one that nobody waits for is left alone this much longer: for all the time that its router has.
	slowRespite = 3 * time.Second
	// An item is crowded once so many writes wait for its lock.
	crowdedWaiters = 4
	// A transaction would wait in vain behind so many, if the first of them has waited so long. It is refused at once, like any hot key's excess.
	standingWaiters, standingWait = 12, 300 * time.Millisecond
	// An eventually consistent read waits this long for a lock, so that as a rule it finds a transaction that has just been acknowledged.
	eventualPatience = 50 * time.Millisecond
)

// locks is a leader's copy of the locks that its partition has applied, and all who wait for them.
//
// A write that finds its item locked leaves the item's queue, so that no queue ever waits for a transaction.
// A read waits only for the locks that were there when it came: one that is taken later can't have committed by then.
type locks struct {
	l       *leadership
	byPlace map[string]*heldLock
	copied  copyOf

	writers map[string][]*call // by place, oldest first
	readers []*lockReader
	due     time.Duration // when one of those must next be looked at, or zero
}

// copyOf says which state a copy was made from. Until that changes, the leader sees every entry that is applied.
type copyOf struct {
	made, established bool
	generation        uint64
}

type heldLock struct {
	*wire.Lock
	hash      uint64
	key       []byte
	readers   []*lockReader
	question  question
	since     time.Duration
	payer     *call // that took it under this leader, if any
	price     uint32
	respite   time.Duration // by which its question has been put off
	releasing bool          // on its anchor's word
	orphaned  bool          // see txn_orphans.go
}

// A lockReader waits for some locks to go.
type lockReader struct {
	locks int
	until time.Duration
	done  func(gone bool) // nil once it has been called
}

func (r *lockReader) end(gone bool) {
	if done := r.done; done != nil {
		r.done = nil
		done(gone)
	}
}

// current returns the locks, having read them and the commitments from the disk if this leader may have missed any.
// That is rare, and costs nothing in a partition that has had no transactions.
func (t *locks) current() map[string]*heldLock {
	l := t.l
	st := l.g.replica.State()
	is := copyOf{true, l.g.replica.AsLeader().Established(), st.Desc.Generation}
	if t.copied == is {
		return t.byPlace
	}
	old := t.byPlace
	t.copied, t.byPlace, l.settler.commitments = is, nil, nil
	for _, cmd := range partition.Unfinished(l.s.host.disk, st) {
		t.note(cmd)
		for _, c := range cmd.Commitments {
			l.settler.keep(cmd.Hash, c)
		}
	}
	for place, lock := range t.byPlace {
		if was := old[place]; was != nil && was.Attempt == lock.Attempt {
			lock.question, lock.respite = was.question, was.respite
		}
	}
	if len(t.writers)+len(t.readers) > 0 { // they begin again, since their items may have gone to another partition
		for _, r := range t.readers {
			r.until = l.s.now
		}
		t.wakeAt(l.s.now)
	}
	return t.byPlace
}

func (t *locks) place(cmd *wire.WriteCommand) string {
	return string(partition.Place(t.l.g.name.Table, cmd.Hash, cmd.Key))
}

// note takes the lock that a command has made, if any.
func (t *locks) note(cmd *wire.WriteCommand) {
	if cmd.Lock != nil {
		if t.byPlace == nil {
			t.byPlace = map[string]*heldLock{}
		}
		place, held := t.place(cmd), &heldLock{Lock: cmd.Lock, since: t.l.s.now, hash: cmd.Hash, key: cmd.Key, question: t.l.settler.newQuestion(cmd.Lock.Anchor, staleLock)}
		if held.Slow && len(t.writers[place]) == 0 {
			held.respite = slowRespite
			held.question.due += slowRespite
		}
		t.byPlace[place] = held
	}
}

// want ends the respite of a lock, which may be nil, for which somebody now waits.
func (t *locks) want(held *heldLock) {
	if held != nil && held.respite != 0 {
		held.question.due, held.respite = max(held.question.due-held.respite, t.l.s.now), 0
		t.l.settler.wakeAt(held.question.due)
	}
}

// renew takes a probe. If that says that a slow lock's router is still at work, nobody asks about the lock for another staleLock.
func (t *locks) renew(probe *wire.Request) {
	if probe.Renews == 0 || !t.l.admitting {
		return
	}
	held := t.current()[string(partition.Place(probe.Table, probe.Hash, probe.Key))]
	if held != nil && held.Attempt == probe.Renews {
		stale := t.l.s.now + staleLock
		held.question.due = max(held.question.due, stale)
		held.respite = min(held.respite, held.question.due-stale)
	}
}

// applied takes one item's part of an entry, whether or not that had an effect.
func (t *locks) applied(cmd *wire.WriteCommand, took bool) {
	if t.l.g.replica.State().Transactions == nil && cmd.Lock == nil {
		return
	}
	place := t.place(cmd)
	if held := t.current()[place]; took {
		invariant.Hold(held == nil || cmd.Unlock || cmd.Change == nil && (cmd.Lock == nil || cmd.Lock.Attempt == held.Attempt), "a locked item stays as it is")
		if t.note(cmd); cmd.Unlock && held != nil {
			delete(t.byPlace, place)
			for _, r := range held.readers {
				if r.locks--; r.locks == 0 {
					r.end(true)
				}
			}
		}
	}
	if cmd.Lock != nil && !took {
		t.wake(place)
	}
}

// logged returns an item's lock as the log will leave it, or nil.
func (t *locks) logged(place []byte) *wire.Lock {
	if q := t.l.writes.byPlace[string(place)]; q != nil && q.locking > 0 {
		for _, w := range slices.Backward(q.unapplied) {
			if (w.Lock != nil || w.Unlock) && w.Fence == t.l.g.replica.State().Fence {
				return w.Lock
			}
		}
	}
	if held := t.current()[string(place)]; held != nil {
		return held.Lock
	}
	return nil
}

// block takes a write that must wait if the place is still locked.
func (t *locks) block(c *call, place []byte) {
	s, waiting := t.l.s, t.writers[string(place)]
	if straddled, _ := t.l.cutter.straddler(c.req.Hash); straddled != 0 { // those that wait only for a backup's sake make no crowd
		waiting = slices.DeleteFunc(slices.Clone(waiting), func(other *call) bool { return !bytes.Equal(other.req.Key, c.req.Key) })
	}
	switch step := c.req.Step; {
	case t.logged(place) == nil || c.told:
		s.route(c)
	case step.Is(wire.Step_PREPARE) && !step.Insists && !c.req.Retry && len(waiting) >= crowdedWaiters:
		sendBack(s, t.l.g, c, wire.StepResult_CROWDED)
	case step.Is(wire.Step_PREPARE) && !c.req.Retry && len(waiting) >= standingWaiters && s.now-waiting[0].arrived > standingWait && s.now-c.arrived < queue.HotPatience:
		s.refuse(c, wire.Refusal_HOT_KEY, heat.RetryAfter)
	default:
		if t.writers == nil {
			t.writers = map[string][]*call{}
		}
		c.rest(s)
		t.want(t.byPlace[string(place)])
		t.writers[string(place)] = append(t.writers[string(place)], c)
		t.wakeAt(c.waitsForLockUntil())
	}
}

// waitsForLockUntil returns zero for no limit. A decision that is in doubt can't be sent back, since an earlier try may yet take effect.
func (c *call) waitsForLockUntil() time.Duration {
	if step := c.req.Step; step != nil && !(step.Role == wire.Step_DECIDE && c.req.Retry) {
		return earliest(c.giveUp(), c.arrived+time.Duration(step.PatienceMs)*time.Millisecond)
	}
	return earliest(c.giveUp(), c.warnAt())
}

// wake lets the writes to an item go on, as soon as its unlocking is in the log. Those that would lock it again go last, so no other waits for more than one lock.
func (t *locks) wake(place string) {
	waiting := t.writers[place]
	delete(t.writers, place)
	// The oldest transaction is the likeliest to hold locks that others wait for.
	began := func(c *call) time.Duration { return c.arrived - time.Duration(c.req.QueuedMs)*time.Millisecond }
	slices.SortStableFunc(waiting, func(a, b *call) int { return cmp.Compare(began(a), began(b)) })
	for _, locking := range []bool{false, true} {
		for _, c := range waiting {
			if c.req.Step.Is(wire.Step_PREPARE) == locking {
				t.l.s.route(c)
			}
		}
	}
}

// await reports whether there are locks on an item, or if place is nil on any of the hashes. If so, done follows once they have all gone,
// or else at the time given, or when the partition or its leader changes.
func (t *locks) await(place []byte, hashes keyspace.Range, until time.Duration, done func(gone bool)) bool {
	var r *lockReader
	join := func(held *heldLock) {
		if r == nil {
			r = &lockReader{until: until, done: done}
			t.readers = append(t.readers, r)
			t.wakeAt(until)
		}
		if until == 0 || until > t.l.s.now+eventualPatience { // one that is about to leave would void the attempt for nothing
			t.want(held)
		}
		r.locks, held.readers = r.locks+1, append(slices.DeleteFunc(held.readers, (*lockReader).ended), r)
	}
	if place != nil {
		if held := t.current()[string(place)]; held != nil {
			join(held)
		}
		return r != nil
	}
	for _, held := range t.current() {
		if hashes.Contains(held.hash) {
			join(held)
		}
	}
	return r != nil
}

func (r *lockReader) ended() bool { return r.done == nil }

// warns reports whether it has sent back a new call whose item has been locked for unusually long. Its router sends it again at once,
// and then knows not to take its wait for a sign that the node is overloaded, which would get other calls refused.
func (t *locks) warns(c *call) bool {
	req := c.req
	if !c.unwarned() || !t.l.open() || len(t.current()) == 0 {
		return false
	}
	held := t.current()[string(partition.Place(req.Table, req.Hash, req.Key))]
	if held == nil || t.l.s.now-held.since < queue.HotPatience {
		return false
	}
	t.warn(c)
	return true
}

func (t *locks) warn(c *call) {
	reply := askAgain()
	reply.Locked = true
	t.l.s.reply(c, reply, 0)
}

// unwarned reports whether the call would wait for a lock for longer than its router expects.
func (c *call) unwarned() bool {
	req := c.req
	return (req.Kind == wire.Request_WRITE || req.Kind == wire.Request_GET && req.Strong) && req.Step == nil && !req.ExpectsLock
}

// warnAt returns when a call that met a new lock is sent back like those that come later, or zero for never.
// It has been admitted, and would have to be again. So one that is large, or had to wait for its tokens, stays.
func (c *call) warnAt() time.Duration {
	if !c.unwarned() || c.req.TimeoutMs == 0 || c.ticket.Units > budget.ModestUnits || c.awaitedTokens {
		return 0
	}
	return c.arrived + queue.HotPatience
}

// delays reports whether it has taken a read that must wait.
func (t *locks) delays(c *call, place []byte) bool {
	if len(t.current()) == 0 {
		return false
	}
	// A read that began its wait again would also wait for the locks that had been taken meanwhile, and so perhaps for ever.
	s, hashes, until := t.l.s, keyspace.Range{First: c.req.Hash, Last: c.req.Hash}, cmp.Or(c.logBy(), t.l.s.now+time.Second)
	if c.req.Kind == wire.Request_SCAN {
		hashes.Last = keyspace.All.Last
	}
	until = earliest(until, c.warnAt())
	if !c.req.Strong {
		if until = min(until, c.arrived+eventualPatience); until <= s.now {
			return false
		}
	}
	waits := t.await(place, hashes, until, func(gone bool) {
		switch c.resume(); {
		case gone:
			s.readUnlocked(t.l.g, c, place)
		case c.req.Strong && c.logBy() != 0 && s.now >= c.logBy():
			s.refuse(c, wire.Refusal_BUSY, busyRetry)
		case c.warnAt() != 0 && s.now >= c.warnAt():
			t.warn(c)
		default:
			s.route(c)
		}
	})
	if waits {
		c.rest(s)
		if shared, ok := c.client.(*sharedRead); ok {
			shared.letPass(shared.gap(t.l.g, 0))
		}
	}
	return waits
}

func (t *locks) wakeAt(at time.Duration) {
	if due := earliest(t.due, at); due != t.due {
		t.due = due
		t.l.s.runQueue.add(t.l.g)
	}
}

// review ends the waits that are over, and returns when it must be called again, or zero.
func (t *locks) review() time.Duration {
	s := t.l.s
	if !t.l.admitting {
		return 0
	}
	if t.current(); t.due == 0 || s.now < t.due {
		return t.due
	}
	readers := slices.DeleteFunc(t.readers, (*lockReader).ended)
	t.due, t.readers = 0, nil
	for _, r := range readers {
		if r.until <= s.now {
			r.end(false)
		} else {
			t.due, t.readers = earliest(t.due, r.until), append(t.readers, r)
		}
	}
	for _, place := range slices.Sorted(maps.Keys(t.writers)) {
		if t.logged([]byte(place)) == nil {
			t.wake(place)
		} else {
			t.dismiss(place)
		}
	}
	return t.due
}

// dismiss answers the writes that may wait no longer for an item.
func (t *locks) dismiss(place string) {
	s, waiting := t.l.s, t.writers[place]
	delete(t.writers, place)
	for _, c := range waiting {
		switch until := c.waitsForLockUntil(); {
		case !c.told && (until == 0 || until > s.now):
			t.writers[place], t.due = append(t.writers[place], c), earliest(t.due, until)
		case until == c.warnAt() && until != 0:
			t.warn(c)
		case until != c.giveUp():
			sendBack(s, t.l.g, c, wire.StepResult_CONFLICT)
		default:
			s.refuse(c, wire.Refusal_BUSY, busyRetry)
		}
	}
}

// abandon sends everyone who waits back to the start.
func (t *locks) abandon() {
	readers := t.readers
	t.readers, t.due = nil, 0
	for _, r := range readers {
		r.end(false)
	}
	for _, place := range slices.Sorted(maps.Keys(t.writers)) {
		t.wake(place)
	}
}
