package shard

import (
	"cmp"
	"slices"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A team is a step that writes several items of one partition, in one log entry.
//
// Each item has a call of its own, which is admitted by its own key's heat, and the team is their Client. When all are ready it
// joins all their items' queues at once, so teams have the same order in every queue. One job then evaluates them all.
// A member that has to pay more or wait for a lock does so by itself, and meanwhile the team is in no queue.
type team struct {
	s       *server
	client  Client
	id      uint64 // of its request
	others  []*wire.Request
	members []*call // the first is admitted before the others are made, since it is the likeliest to be refused

	ready    []*call
	queues   []*itemQueue // for each member, while it waits for its turn
	result   wire.StepResult
	commitUs uint64 // as the first member has it
	answered int    // members
	over     bool
}

// formTeam takes a step that has other items, at the leader of its own.
func formTeam(s *server, g *group, from Client, req *wire.Request) {
	step := req.Step
	if slices.ContainsFunc(step.Others, func(it *wire.Step_Item) bool { return !g.held.Contains(it.Hash) }) {
		disband(s, g, from, req)
		return
	}
	t := &team{s: s, client: from, id: req.Id}
	t.result.Parts = make([]*wire.TransactionResult_Part, 1+len(step.Others))
	shared := &wire.Step{Role: step.Role, Attempt: step.Attempt, Epoch: step.Epoch, Digest: step.Digest, OtherDigest: step.OtherDigest, PlainDigest: step.PlainDigest, Unquoted: step.Unquoted, Reads: step.Reads, PatienceMs: step.PatienceMs, Insists: step.Insists, OfHotKey: step.OfHotKey}
	if len(step.Locked) > 0 { // the members must all be void or none, even if the step names no cut
		shared.Cuts = cmp.Or(step.Cuts, new(wire.CutNumbers))
	}
	body := req.Body
	req.Id, req.Body, req.Step = 0, nil, nil
	for i, it := range step.Others {
		other := req.CloneVT()
		other.Id, other.Step = uint64(i+1), shared.CloneVT()
		other.Step.Follows = it.Follows
		other.Hash, other.Key, other.Body, other.Units, other.Heat, other.Shed = it.Hash, it.Key, it.Body, it.Units, it.Heat, it.Shed
		t.others = append(t.others, other)
	}
	req.Body, req.Step = body, step
	t.enlist(req)
}

// disband answers a step whose items are not all in one partition. If an earlier try may yet take effect, as after a merge, the attempt
// is first made void. The step then goes on without its other items, only to learn whether that try came in time.
func disband(s *server, g *group, from Client, req *wire.Request) {
	c, epoch := s.newCall(from, req), req.Step.Epoch
	if req.Retry && epoch < g.replica.State().Transactions.GetEpoch() {
		s.begin(c)
		return
	}
	s.unanswered.add(c)
	if !req.Retry {
		sendBack(s, g, c, wire.StepResult_VOID)
		return
	}
	g.lead.settler.void(epoch, func() { s.reply(c, askAgain(), 0) })
}

func (t *team) enlist(req *wire.Request) {
	c := t.s.newCall(t, req)
	if c.team = t; len(t.members) > 0 && c.stage == arrived { // the first member's search stands for all
		c.moveTo(checked)
	}
	t.members = append(t.members, c)
	t.s.begin(c)
}

// arrive takes a member that has been admitted, and is about to be evaluated.
func (t *team) arrive(w *writeQueues, c *call) {
	if t.over {
		t.s.reply(c, &wire.Reply{Status: wire.Reply_MISADDRESSED}, 0)
		return
	}
	c.rest(t.s)
	t.ready = append(t.ready, c)
	if others := t.others; others != nil {
		t.others = nil
		for _, req := range others {
			if !t.over {
				t.enlist(req)
			}
		}
		return
	}
	if len(t.ready) < len(t.result.Parts) {
		return
	}
	if slices.ContainsFunc(t.members, func(c *call) bool { return !w.l.g.held.Contains(c.req.Hash) }) { // a split has come between them
		t.s.tell(c, askAgain(), 0)
		return
	}
	for _, c := range t.members {
		q := w.queue(partition.Place(c.req.Table, c.req.Hash, c.req.Key))
		q.teams, t.queues = append(q.teams, t), append(t.queues, q)
	}
	t.consider()
}

// consider has the team evaluated, if it is its turn in all its queues.
func (t *team) consider() {
	for i, q := range t.queues {
		if q.busy || q.claimed || q.teams[0] != t || q.repeats(t.members[i], nil) {
			return
		}
	}
	j := newWriteJob(t.queues[0].w.l, false)
	for i, q := range t.queues {
		c := t.members[i]
		q.teams, q.busy, q.afterTeam, q.overtaken, q.taken = q.teams[1:], true, true, false, []*call{c}
		j.items = append(j.items, itemWrites{queue: q, calls: q.taken, paid: []uint32{c.ticket.Units}})
		if c.resume(); c.ticket.Units >= bulkyUnits {
			t.s.bulk.count(c, c.ticket.Units)
		}
	}
	j.together, j.writes, t.ready, t.queues = true, len(t.members), nil, nil
	t.s.runnable = append(t.s.runnable, teamJob{j})
}

// leaveQueues returns the members that were ready.
func (t *team) leaveQueues() []*call {
	ready, queues := t.ready, t.queues
	t.ready, t.queues = nil, nil
	for _, q := range queues {
		q.teams = slices.DeleteFunc(q.teams, func(other *team) bool { return other == t })
	}
	for _, q := range queues {
		q.advance()
	}
	return ready
}

// Reply takes a member's. They all have a result, or else the first that hasn't speaks for the team.
func (t *team) Reply(r *wire.Reply, flow queue.Flow) {
	if t.over {
		return
	}
	if r.Status == wire.Reply_DONE {
		var own wire.StepResult
		must(own.UnmarshalVT(r.Body))
		if r.Id == 0 {
			t.commitUs = r.TimestampUs
		}
		if t.answered++; len(own.Parts) == 0 || t.others != nil {
			own.Item = uint32(r.Id)
			r.Body = encodeResult(&own)
		} else {
			if own.Status > t.result.Status {
				t.result.Reasons = own.Reasons
			}
			t.result.Status, t.result.Epoch, t.result.Parts[r.Id] = max(t.result.Status, own.Status), own.Epoch, own.Parts[0]
			t.result.Cuts = cmp.Or(own.Cuts, t.result.Cuts)
			if t.answered < len(t.result.Parts) {
				return
			}
			r.Body = encodeResult(&t.result)
		}
	}
	t.over, r.Id, r.Part, r.TimestampUs = true, t.id, uint32(r.Id), t.commitUs
	t.client.Reply(r, flow)
	for _, c := range t.members {
		if !c.inLog() {
			t.s.tell(c, askAgain(), 0) // to nobody. Whatever has the call will now let it go
		}
	}
	for _, c := range t.leaveQueues() {
		t.s.release(c, 0)
	}
}

// A teamJob is a writeJob that has one write for each of a team's items.
type teamJob struct{ *writeJob }

func (j teamJob) evaluate() {
	if slices.ContainsFunc(j.items, func(it itemWrites) bool { return !j.l.writes.mayLog(it.calls[0]) }) {
		j.discard()
	} else {
		j.handOut()
	}
}

func (j teamJob) run(disk store.Reader, effort int) bool {
	requests, each := make([]*wire.Request, len(j.items)), make([]*partition.Evaluation, len(j.items))
	for i := range j.items {
		it := &j.items[i]
		if !it.evaluate(disk, &j.basis, &allowance{next: effort, left: effort, bytes: maxEntryBytes}) {
			return false
		}
		requests[i], each[i], effort = it.calls[0].req, &it.evaluations[0], effort-it.evaluations[0].Effort
	}
	j.entry, j.ran = j.basis.Together(requests, each), true
	j.addUndo(disk)
	return true
}
