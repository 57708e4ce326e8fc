package shard

import (
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// A sweep takes a leader's partition through its steps of counting and expiry, one at a time.
// Each is read by a job while writes go on, and then logged.
type sweep struct {
	job Job
	l   *leadership

	calendar partition.Calendar

	step    *partition.Step // from its start until it has applied
	logged  bool
	claimed []*itemQueue // of the items that it deletes
}

// start begins a step if one is due. It returns when to call it again, or zero if nothing is to come.
func (s *sweep) start() (again time.Duration) {
	if s.step != nil {
		return maintenanceRetry
	}
	l, host := s.l, s.l.s.host
	st := l.g.replica.State()
	passed := host.passedDate(st.Desc)
	if l.g.table.feeder.Crowded() { // expiry would add to what waits for an index, so it goes on as if it didn't know the date
		passed = 0
	}
	s.step, again = partition.NextStep(st, &s.calendar, l.g.replica.AsLeader().Clock(l.s.now), passed, host.wallClock(st.Desc))
	if s.step != nil {
		s.begin()
		return maintenanceRetry
	}
	return again
}

// forget is start for disks that are too full for deletes. Records of requests may be all that is left on them.
func (s *sweep) forget() {
	if s.step != nil {
		return
	}
	r := s.l.g.replica
	if s.step = partition.Forget(r.State(), r.AsLeader().Clock(s.l.s.now), s.l.s.host.passedDate(r.State().Desc)); s.step != nil {
		s.begin()
	}
}

func (s *sweep) begin() {
	l := s.l
	for _, q := range l.writes.byPlace {
		for _, w := range q.unapplied {
			s.step.Wrote(w)
		}
	}
	s.step.WroteEntries(l.entries.logged())
	s.job = Job{Terms{Flow: queue.Flow{ID: l.g.name.Table, Hot: true}, Long: true, Background: partition.StepWork}, s}
	l.s.jobs = append(l.s.jobs, &s.job)
}

func (s *sweep) wrote(w *wire.WriteCommand) {
	if s.step != nil && !s.logged {
		s.step.Wrote(w)
	}
}

func (s *sweep) wroteEntries(cmd *wire.EntriesCommand) {
	if s.step != nil && !s.logged {
		s.step.WroteEntries(cmd)
	}
}

func (s *sweep) run(disk store.Reader, _ int) bool {
	s.step.Read(disk)
	return true
}

func (s *sweep) finish() {
	l := s.l
	s.logged = l.g.lead == l && l.command(&wire.Command{Kind: &wire.Command_Sweep{Sweep: s.step.Command(s.claim)}}, nil)
	if !s.logged {
		s.end()
	}
}

// claim holds back an item's writes until the step ends. Any that are being evaluated are then evaluated again:
// if the sweep gave way to them, an item that is written without a pause would never expire.
// It reports false for an item that a transaction has locked.
func (s *sweep) claim(place []byte) bool {
	if straddled, _ := s.l.cutter.straddler(partition.HashAt(place)); straddled != 0 || s.l.locks.logged(place) != nil {
		return false
	}
	q := s.l.writes.queue(place)
	q.claimed, q.overtaken, s.claimed = true, true, append(s.claimed, q)
	return true
}

// applied goes straight on with a census or a pass that has got further and isn't over.
func (s *sweep) applied(cmd *wire.SweepCommand, took bool) {
	for _, it := range cmd.Pass.GetDue() {
		invariant.Hold(!took || s.l.locks.current()[string(it.Place)] == nil, "no locked item expires")
	}
	s.end()
	if took && len(cmd.Census.GetNext())+len(cmd.Pass.GetNext()) > 0 {
		s.l.maintainAt(s.l.s.now)
	}
}

func (s *sweep) end() {
	for _, q := range s.claimed {
		q.claimed = false
		q.advance()
	}
	s.step, s.logged, s.claimed = nil, false, nil
}
