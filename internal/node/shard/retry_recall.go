package shard

import (
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// maxRecalls bounds the searches for request IDs that are made before admission, which bounds all other jobs.
const maxRecalls = 4096

// probeForID searches as a strong read would, since a leader that has been deposed lacks its successor's records.
func (s *server) probeForID(g *group, c *call) {
	if g.lead.writes.awaitsRecord(c) || len(g.lead.reads) >= maxRecalls {
		s.refuse(c, wire.Refusal_BUSY, busyRetry)
	} else {
		g.lead.confirm(c)
	}
}

// recall answers a write whose result is on record, and so is committed. If there is none, the call goes on.
func (s *server) recall(g *group, c *call) {
	if s.recalls == maxRecalls {
		s.refuse(c, wire.Refusal_BUSY, busyRetry)
		return
	}
	s.recalls++
	j := &recallJob{s: s, call: c, lead: g.lead, holding: holdingOf(g), basis: partition.BasisOf(g.replica.State(), 0)}
	j.ceiling = uint64(g.replica.State().Settings.Ceiling)
	j.Job = jobFor(c, j)
	s.jobs = append(s.jobs, &j.Job)
}

type recallJob struct {
	Job
	holding
	s       *server
	call    *call
	lead    *leadership
	basis   partition.Basis
	ceiling uint64

	outcome partition.Outcome
	found   bool
}

func (j *recallJob) run(disk store.Reader, _ int) bool {
	j.outcome, j.found = j.basis.Recall(disk, j.call.req)
	return true
}

func (j *recallJob) finish() {
	switch j.s.recalls--; {
	case j.call.req.Step != nil && !j.lasts(): // a step also goes by what isn't on the disk
		j.s.route(j.call)
	case !j.found:
		j.call.moveTo(checked)
		j.s.route(j.call)
	case j.call.req.Kind == wire.Request_WRITE && !j.lead.replays.allow(j.s.now, len(j.outcome.Body), j.ceiling):
		j.s.refuse(j.call, wire.Refusal_BUSY, heat.RetryAfter)
	default:
		j.s.answer(j.call, result{j.lead.g.name.Partition, j.outcome})
	}
}

// replays bounds the results that a leader gives out again without admission. They may not be refused as over a limit,
// but a client can ask for one as often as it likes. So they have a ceiling of their own, with a second's worth saved up.
type replays struct{ paidUntil time.Duration }

func (r *replays) allow(now time.Duration, bytes int, ceiling uint64) bool {
	if r.paidUntil > now+time.Second {
		return false
	}
	r.paidUntil = max(r.paidUntil, now) + time.Duration(item.ReadUnits(bytes))*time.Second/time.Duration(max(ceiling, 1))
	return true
}
