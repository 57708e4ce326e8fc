package shard

import (
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/fairness/share"
	"heatsink/internal/rpc/wire"
)

// Routers send for a shared item this many times between two of the leader's reads.
// A read waits for both, so the router's part is kept the smaller.
const sendsPerRead = 4

// SharedStats count the reads that each answered more than one client, and those clients.
type SharedStats struct{ Reads, Readers uint64 }

func (s *SharedStats) add(readers uint32) {
	s.Reads++
	s.Readers += uint64(readers)
}

// sharing stands in front of the server, and turns the same reads of a hot key into one call for all of them.
// That call is routed, admitted and confirmed like any other, so splits and failovers need no care here.
type sharing struct {
	s      *server
	groups share.Leader[*call]
}

// shares reports whether the owner of a table wants this request's key read in groups while it is hot.
func shares(settings *wire.Settings, req *wire.Request) bool {
	return settings.ShareReads || req.Announced
}

// tagWouldHelp reports whether a request for which the ceiling has no room would have been shared or combined, had its table's owner asked for that.
// That gains nothing unless the budget would pay for more than the ceiling.
func (h *sharing) tagWouldHelp(req *wire.Request) bool {
	g := h.s.tables.holder(req.Table, req.Hash)
	if g == nil || req.Announced {
		return false
	}
	settings := g.replica.State().Settings
	if req.Kind == wire.Request_WRITE {
		return !settings.CombineWrites && settings.WriteBudget > settings.Ceiling
	}
	return share.Sharable(req) && !settings.ShareReads && float64(settings.ReadBudget) > wire.BudgetPrice(float64(settings.Ceiling), req.HalfPrice)
}

// gathers reports whether it has taken a new call.
func (h *sharing) gathers(g *group, c *call) bool {
	if !share.Sharable(c.req) || !g.leads() || !shares(g.replica.State().Settings, c.req) {
		c.req.Readers = 0 // the router will send the others by themselves
		return false
	}
	if c.req.Readers <= 1 && !admission.Crowded(h.s.now, g.table.admission, c.req.Hash) {
		c.req.Readers = 0 // it has cooled
		return false
	}
	return h.groups.Join(h.s.now, c.req, c)
}

// offered takes all that is asked of a partition's ceiling.
func (h *sharing) offered(g *group, req *wire.Request, units float64) {
	if st := g.replica.State(); st.Settings.ShareReads || st.Settings.CombineWrites || st.Settings.Preparation != nil {
		g.table.admission.Withheld(req.Hash, g.lead.pace.Count(h.s.now, req, units, st.Desc.Range(), st.Settings.Ceiling))
	}
}

// begin starts the reads that are due.
func (h *sharing) begin() {
	for members, req := h.groups.Begin(h.s.now); req != nil; members, req = h.groups.Begin(h.s.now) {
		read := &sharedRead{sharing: h, members: members}
		read.readers = req.Readers
		read.start(req)
	}
}

// next returns when begin has work, or zero.
func (h *sharing) next() time.Duration {
	if at, ok := h.groups.Next(); ok {
		return max(at, 1)
	}
	return 0
}

// A sharedRead is the Client of the call that is made for a group. Admission may grant that only the first of its readers.
// Another call is then made for the rest, until all have been paid for or one is refused.
type sharedRead struct {
	*sharing
	members *share.Group[*call]
	call    *call
	passed  bool // the item's next read may begin

	readers, paid uint32
	answered      int         // members
	latest        *wire.Reply // that was DONE
}

func (r *sharedRead) start(req *wire.Request) {
	r.call = r.s.newCall(r, req)
	r.s.route(r.call)
}

// gap returns how long after this read began the item's next one may.
func (r *sharedRead) gap(g *group, units uint32) time.Duration {
	return g.lead.pace.Gap(float64(max(1, units, r.call.ticket.Units)), g.replica.State().Settings.Ceiling)
}

// letPass comes when the read ends, or as soon as it has to wait for a lock, or as no hot key's does for tokens.
// Later readers then come before admission at once, which ranks them, and they wait or are refused on their own account.
func (r *sharedRead) letPass(gap time.Duration) {
	if !r.passed {
		r.passed = true
		r.groups.End(r.members, gap)
	}
}

func (r *sharedRead) Reply(reply *wire.Reply, flow queue.Flow) {
	var gap time.Duration
	if g := r.s.tables.holder(r.call.req.Table, r.call.req.Hash); g.leads() {
		if reply.Status == wire.Reply_DONE && reply.Units != r.call.paced { // a Query's price is known only now
			r.offered(g, r.call.req, float64(reply.Units)-float64(r.call.paced))
		}
		gap = r.gap(g, reply.Units)
		if reply.Readers > 1 {
			g.table.shared.add(reply.Readers)
			r.s.stats.Shared.add(reply.Readers)
		}
	}
	r.letPass(gap)

	if reply.Status == wire.Reply_DONE {
		r.paid, r.latest = r.paid+max(1, reply.Readers), reply
	}
	goesOn := reply.Status == wire.Reply_DONE && r.paid < r.readers
	r.answer(reply, flow, gap, goesOn)
	if goesOn {
		rest := r.call.req.CloneVT()
		rest.Readers, rest.Noticed, rest.Shed = r.readers-r.paid, true, 0
		rest.TimeoutMs = min(rest.TimeoutMs, uint32(max(1, (r.call.deadline-r.s.now).Milliseconds())))
		r.start(rest)
	}
}

// answer tells the members whose readers have all been paid for, and the others too unless another call follows.
func (r *sharedRead) answer(reply *wire.Reply, flow queue.Flow, gap time.Duration, goesOn bool) {
	i, together := 0, &wire.Reply{Status: r.latest.GetStatus(), Readers: r.paid}
	for c, granted := range r.members.Grants(together) {
		if i++; i <= r.answered {
			continue
		}
		var own *wire.Reply
		switch {
		case granted < share.Readers(c.req) && goesOn:
			return
		case granted > 0:
			body := r.latest.Body
			r.latest.Body = nil // so that the members' replies share it
			own = r.latest.CloneVT()
			r.latest.Body, own.Body, own.Readers = body, body, granted
		default:
			own = reply.CloneVT()
		}
		own.Id, own.Timing, own.GatherNs = c.req.Id, c.watch.stop(r.s.now), int64(gap/sendsPerRead)
		own.OwnNs = int64(r.s.ownUntil(r.call) - c.arrived)
		r.answered++
		r.s.stats.InFlight--
		c.client.Reply(own, flow)
	}
}
