package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

const (
	// A lock is stale after so long, and its leader asks the anchor what became of it. The time decides only when to ask.
	staleLock = time.Second
	// An anchor asks about the locks of a commitment once they too have had time to be settled.
	staleCommitment = 2 * staleLock
	// Questions are asked, and commitments forgotten, together and this often at the most. Pauses between tries grow up to longestQuestionGap.
	settleGap, longestQuestionGap = 100 * time.Millisecond, time.Second
	// A leader asks so many questions at a time. For those that no node has answered, it also tries so many of the cluster's other nodes.
	questionsPerRound, strangersPerRound = 256, 16
	// After so many tries, a question also takes a detour.
	straightTries = 2
	// After so many that have gone unnoticed, which outlast an election, all the other partition's nodes may be out of reach.
	farTries = 8
	// Each time that so many tries have gone unnoticed, which takes over 10 s, control is asked whether the table still exists.
	unnoticedTries = 16
)

// A settler finishes the transactions that routers have left unfinished in a leader's partition. It asks the anchor of each stale lock
// for the outcome, and keeps each commitment until it has heard that none of its locks is left. txn_settlement.go has the other side.
type settler struct {
	l           *leadership
	commitments map[attemptAt]*commitment
	due         time.Duration // of its next round, or zero
}

type attemptAt struct{ hash, attempt uint64 }

// A commitment has a question for each hash that may still have one of its locks. With none left it can be forgotten.
type commitment struct {
	open     []question
	reasons  wire.Reasons // if the attempt has cancelled its transaction
	commitUs uint64
}

// A question is one that is asked until it has an answer.
type question struct {
	of         *wire.Party
	hosts      []string
	generation uint64 // of the descriptor that those are from, if any
	due        time.Duration
	answerer   string // the last other host whose answer came straight back. It may reach a leader that this node can't
	tries      int
	quiet      int // the latest of those, of which no node has taken notice
	farDetours int // by way of the asker's own members, who take turns
}

// newQuestion returns one that is to be asked after a while, or longer if the network is late.
func (z *settler) newQuestion(of *wire.Party, after time.Duration) question {
	q := question{of: of, hosts: of.Hosts, due: z.l.s.now + after + 2*z.l.s.host.Delay()}
	z.wakeAt(q.due)
	return q
}

func (z *settler) wakeAt(at time.Duration) {
	if due := earliest(z.due, at); due != z.due {
		z.due = due
		z.l.s.runQueue.add(z.l.g)
	}
}

// keep takes a commitment that has been applied.
func (z *settler) keep(hash uint64, made *wire.Commitment) {
	if z.commitments == nil {
		z.commitments = map[attemptAt]*commitment{}
	}
	c := &commitment{reasons: made.Reasons, commitUs: made.CommitUs}
	for _, party := range made.Locked {
		c.open = append(c.open, z.newQuestion(party, staleCommitment))
	}
	z.commitments[attemptAt{hash, made.Attempt}] = c
}

// find returns a commitment, or nil.
func (z *settler) find(hash, attempt uint64) *commitment {
	z.l.locks.current()
	return z.commitments[attemptAt{hash, attempt}]
}

// forget takes a router's word that some attempts have no locks left.
func (z *settler) forget(hash uint64, attempts []uint64) {
	for _, attempt := range attempts {
		if c := z.find(hash, attempt); c != nil {
			c.open = nil
			z.wakeAt(z.l.s.now + settleGap)
		}
	}
}

// owes reports whether some lock may yet need one of the commitments.
func (z *settler) owes() bool {
	z.l.locks.current()
	for _, c := range z.commitments {
		if len(c.open) > 0 {
			return true
		}
	}
	return false
}

// log proposes a command, and calls then, which may be nil, whatever becomes of it.
func (z *settler) log(cmd *wire.TransactionCommand, then func(took bool)) {
	l := z.l
	cmd.Generation = l.g.applied().Generation
	proposed := l.open() && l.g.replica.AsLeader().HasRoom(wire.Fullness_EXHAUSTED) && l.command(&wire.Command{Kind: &wire.Command_Transactions{Transactions: cmd}}, then)
	if !proposed && then != nil {
		then(false)
	}
}

// void tries to end an epoch. Attempts that are under way in it then begin again in the next.
func (z *settler) void(epoch uint64, then func()) {
	z.log(&wire.TransactionCommand{Epoch: epoch + 1}, func(bool) { then() })
}

// review does a round if one is due, and returns when it must be called again, or zero.
func (z *settler) review() time.Duration {
	now := z.l.s.now
	if z.due == 0 || now < z.due {
		return z.due
	}
	locks, r := z.l.locks.current(), round{settler: z}
	z.due = 0
	for _, place := range slices.Sorted(maps.Keys(locks)) {
		lock := locks[place]
		r.consider(&lock.question, wire.Settlement_ASK_OUTCOME, attemptAt{lock.hash, lock.Attempt}, lock.Epoch)
	}
	forgotten := new(wire.TransactionCommand)
	for _, at := range slices.SortedFunc(maps.Keys(z.commitments), func(a, b attemptAt) int { return cmp.Compare(a.attempt, b.attempt) }) {
		c := z.commitments[at]
		for i := range c.open {
			r.consider(&c.open[i], wire.Settlement_ASK_RELEASED, at, 0)
		}
		if len(c.open) == 0 {
			forgotten.Hashes, forgotten.Attempts = append(forgotten.Hashes, at.hash), append(forgotten.Attempts, at.attempt)
		}
	}
	r.askOldest()
	if len(forgotten.Hashes) > 0 && !z.l.g.replica.State().Settings.Deleted {
		z.log(forgotten, func(took bool) {
			if !took {
				z.wakeAt(z.l.s.now + longestQuestionGap)
				return
			}
			for i, hash := range forgotten.Hashes {
				delete(z.commitments, attemptAt{hash, forgotten.Attempts[i]})
			}
		})
	}
	return z.due
}

// A round has the questions that are due at one time.
type round struct {
	*settler
	questions []dueQuestion
	strangers []string
}

type dueQuestion struct {
	*question
	kind  wire.Settlement_Kind
	at    attemptAt
	epoch uint64
}

// someNodes returns the same few for all of a round's questions, so that a search opens few connections at a time.
func (r *round) someNodes() []string {
	if host := r.l.s.host; r.strangers == nil && host.cfg.Nodes != nil {
		all := host.cfg.Nodes()
		for _, i := range host.Rand().Perm(len(all))[:min(strangersPerRound, len(all))] {
			r.strangers = append(r.strangers, all[i])
		}
	}
	return r.strangers
}

// consider adds a question if it is due.
func (r *round) consider(q *question, kind wire.Settlement_Kind, at attemptAt, epoch uint64) {
	if q.due <= r.l.s.now {
		r.questions = append(r.questions, dueQuestion{q, kind, at, epoch})
	} else {
		r.plan(q)
	}
}

// plan sees that a later round comes for a question.
func (r *round) plan(q *question) { r.due = earliest(r.due, max(q.due, r.l.s.now+settleGap)) }

// askOldest prefers those that have been due longest, or many that get no answer would keep the rest from ever being asked.
func (r *round) askOldest() {
	if len(r.questions) > questionsPerRound {
		slices.SortStableFunc(r.questions, func(a, b dueQuestion) int { return cmp.Compare(a.due, b.due) })
	}
	for i, q := range r.questions {
		if i < questionsPerRound {
			r.ask(q)
		}
		r.plan(q.question)
	}
}

func (r *round) ask(q dueQuestion) {
	s, hosts := r.l.s, q.hosts
	if len(hosts) == 0 || q.quiet > 1 {
		hosts = slices.Concat(hosts, r.someNodes())
	}
	if q.quiet >= unnoticedTries { // only a deleted table's own nodes know of that, and they may all have gone since
		if q.quiet%unnoticedTries == 0 {
			r.l.g.s.reports.askAbout(q.of.Table)
		}
		hosts = append(hosts, s.host.Self().Address) // which control's order to drop the table enables to answer
	}
	asking := &wire.Settlement{
		Kind: q.kind, Attempt: q.at.attempt, Epoch: q.epoch,
		Asker: &wire.Party{Table: r.l.g.name.Table, Hash: q.at.hash}, Asked: &wire.Party{Table: q.of.Table, Hash: q.of.Hash},
	}
	for _, address := range hosts {
		sendSettlement(s, address, q.of.Table, asking)
	}
	via := q.answerer
	if members := r.l.g.applied().Members; q.quiet >= farTries {
		via, q.farDetours = members[q.farDetours%len(members)].Address, q.farDetours+1
	}
	if q.tries >= straightTries && via != "" {
		around := asking.CloneVT()
		around.Via = via
		for _, address := range q.hosts {
			sendSettlement(s, address, q.of.Table, around)
		}
	}
	q.tries, q.quiet = q.tries+1, q.quiet+1
	q.due = s.now + min(time.Duration(q.tries)*settleGap, longestQuestionGap) + s.host.Delay()
}

// hear takes an answer.
func (z *settler) hear(from string, m *wire.Settlement) {
	locks := z.l.locks.current()
	if m.Via != "" || from == z.l.s.host.Self().Address {
		from = ""
	}
	if m.Holder != nil {
		z.locate(m.Holder, from)
	}
	switch m.Kind {
	case wire.Settlement_RELEASED:
		if c := z.find(m.Asker.Hash, m.Attempt); c != nil {
			c.open = slices.DeleteFunc(c.open, func(q question) bool { return q.of.Table == m.Asked.Table && q.of.Hash == m.Asked.Hash })
			z.wakeAt(z.l.s.now + settleGap)
		}
	case wire.Settlement_COMMITTED, wire.Settlement_ABORTED, wire.Settlement_OUTCOME_LOST:
		var places []string
		for place, lock := range locks {
			if lock.Attempt == m.Attempt && lock.hash == m.Asker.Hash && !lock.releasing {
				places = append(places, place)
			}
		}
		slices.Sort(places)
		for _, place := range places {
			if lock := locks[place]; m.Kind == wire.Settlement_OUTCOME_LOST && partition.Changes(lock.Lock) {
				z.orphan(lock)
			} else {
				z.release(lock, m)
			}
		}
	}
}

// locate directs every question about a partition's hashes to its members. So one search serves them all. The answerer may be empty.
func (z *settler) locate(holder *wire.Descriptor, answerer string) {
	hosts := holder.Addresses()
	direct := func(q *question) {
		if q.of.Table == holder.Table && holder.Range().Contains(q.of.Hash) && holder.Generation >= q.generation {
			q.hosts, q.generation, q.quiet, q.answerer = hosts, holder.Generation, 0, cmp.Or(answerer, q.answerer)
		}
	}
	for _, lock := range z.l.locks.current() {
		direct(&lock.question)
	}
	for _, c := range z.commitments {
		for i := range c.open {
			direct(&c.open[i])
		}
	}
}

// release takes the step that the lock's router should have.
func (z *settler) release(lock *heldLock, outcome *wire.Settlement) {
	step := &wire.Step{Role: wire.Step_ABORT, Attempt: lock.Attempt, Reasons: outcome.Reasons}
	lock.releasing = true
	if outcome.Kind == wire.Settlement_COMMITTED {
		step.Role, step.AfterUs = wire.Step_COMMIT, outcome.CommitUs
	}
	z.l.s.stats.LocksSettled++
	z.l.s.request(lock, &wire.Request{Table: z.l.g.name.Table, Hash: lock.hash, Kind: wire.Request_WRITE, Key: lock.key, Step: step})
}

// Reply ends that step. If the lock is still there, its question will be asked again.
func (lock *heldLock) Reply(*wire.Reply, queue.Flow) { lock.releasing = false }
