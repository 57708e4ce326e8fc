package shard

import (
	"slices"

	"heatsink/internal/node/merge"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// An inquiryJob tells a router which of the writes that it is about to refuse have taken effect, or may yet.
//
// A write is under way at its leader from its arrival until it has been refused or applied, and on record from then on. So one that is neither,
// looked at in that order, has not been logged here. Nor has it anywhere else, if the leader has committed an entry, and then proves that it had no successor,
// which it does by logging its denials.
type inquiryJob struct {
	Job
	s    *server
	call *call

	findings []wire.Finding
	witness  []*witness // for each
	recorded [][16]byte // the writes whose results the job has found
	routes   []*wire.Route
	ran      bool
	awaited  int // proofs
}

// A witness is one replica's part in an inquiry.
type witness struct {
	holding
	finding wire.Finding // Unseen if it can tell, and otherwise why not
	inLog   [][16]byte
	basis   partition.Basis

	lead    *leadership
	proving bool
	denials *partition.DenialList // nil unless it is proving
}

func inquire(s *server, c *call) {
	if s.recalls == maxRecalls {
		s.refuse(c, wire.Refusal_BUSY, busyRetry)
		return
	}
	j := &inquiryJob{s: s, call: c}
	var asked []*witness
	for hash, name := range wire.Inquired(c.req.Body) {
		g := s.tables.holder(c.req.Table, hash)
		at := slices.IndexFunc(asked, func(w *witness) bool { return w.g == g })
		if at < 0 {
			at, asked = len(asked), append(asked, j.ask(g))
		}
		w, finding := asked[at], asked[at].finding
		if finding == wire.Unseen && (slices.Contains(w.inLog, name) || s.unanswered.has(c.req.Table, hash, name)) {
			finding = wire.Seen
		} else if finding == wire.Unseen { // now, since an attempt may arrive while the job runs
			s.unseen.note(s.now, c.req.Table, name, c.req.InquiredThrottle(len(j.findings)))
		}
		j.findings, j.witness = append(j.findings, finding), append(j.witness, w)
	}
	s.recalls++
	j.Job = jobFor(c, j)
	s.jobs = append(s.jobs, &j.Job)
}

// ask takes what a group knows now. It accepts nil.
func (j *inquiryJob) ask(g *group) *witness {
	w, now := &witness{holding: holding{g: g}, finding: wire.NotLed}, j.s.now
	if g == nil {
		return w
	}
	j.s.host.peers.noteRequest(now, g)
	switch {
	case !g.leads():
		j.routes = append(j.routes, g.route())
	case !g.lead.open() || merge.Frozen(g.applied()) || g.replica.AsLeader().LeaseUntil() <= now:
		w.finding = wire.AskAgain
	default:
		w.lead = g.lead
		w.holding, w.finding, w.inLog, w.basis = holdingOf(g), wire.Unseen, g.lead.writes.inLog(), partition.BasisOf(g.replica.State(), 0)
	}
	return w
}

func (j *inquiryJob) run(disk store.Reader, _ int) bool {
	i := 0
	for hash, name := range wire.Inquired(j.call.req.Body) {
		if j.findings[i] == wire.Unseen && j.witness[i].basis.HasResult(disk, hash, name) {
			j.findings[i], j.recorded = wire.Seen, append(j.recorded, name)
		}
		i++
	}
	j.ran = true
	return true
}

func (j *inquiryJob) isLight() bool { return len(j.findings) <= maxWritesPerJob }
func (j *inquiryJob) forget()       { j.ran = false }

// finish has each leader that is to deny a write prove that it may.
func (j *inquiryJob) finish() {
	for _, name := range j.recorded {
		j.s.unseen.retract(j.call.req.Table, name)
	}
	j.awaited = 1
	i := 0
	for hash, name := range wire.Inquired(j.call.req.Body) {
		if w := j.witness[i]; j.findings[i] == wire.Unseen {
			if j.prove(w); w.denials != nil {
				t := j.call.req.InquiredThrottle(i)
				if !j.s.host.Level().Allows(level.WholeDenials) {
					t.Try = 0
				}
				w.denials.Add(hash, name, t.Attempt, t.Try)
			}
		}
		i++
	}
	j.conclude()
}

// prove begins a witness's proof, unless it has begun. Its finding is Unseen again once that has succeeded.
func (j *inquiryJob) prove(w *witness) {
	if w.proving {
		return
	}
	if w.proving, w.finding = true, wire.AskAgain; !j.ran || w.g.lead != w.lead || !w.g.leads() || !w.lasts() {
		return
	}
	done := func(finding wire.Finding) {
		if w.lasts() && j.s.unseen.forgotten.at < j.call.arrived { // until now only the memory of the denial could stop a write
			w.finding = finding
		}
		j.conclude()
	}
	j.awaited++
	w.denials = w.lead.denials.join(w.lead, j.call.req.Hurried, done)
}

// conclude replies once nothing more is awaited.
func (j *inquiryJob) conclude() {
	if j.awaited--; j.awaited > 0 {
		return
	}
	j.s.recalls--
	for i, w := range j.witness {
		if j.findings[i] == wire.Unseen {
			j.findings[i] = w.finding
		}
	}
	j.s.reply(j.call, &wire.Reply{Status: wire.Reply_DONE, Body: j.findings, Routes: j.routes}, 0)
}
