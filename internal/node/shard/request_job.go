package shard

import (
	"math"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/store"
)

// shortEffort is the most that a short job may do, in the steps of package expr: about a tenth of a millisecond.
const shortEffort = 10_000

// A Job is work that may wait for the disk, or keep a core busy, and so must not be done on the shard's goroutine.
//
// Jobs may run in any order and take any time. They change nothing: they read the engine, which holds at
// least what was applied when they were handed out, and the shard checks on their return that the result still holds.
//
// Every job starts short. It may then wait for the disk, but does little else, so many can run at once.
// One that finds more to do becomes long, and has to share a few cores with the other long ones.
type Job struct {
	Terms
	task task
}

// Terms say where a job waits, and for how long.
type Terms struct {
	Flow     queue.Flow    // its table
	Deadline time.Duration // after which it need not be run; zero for never
	Long     bool
	// Background is not zero if no client waits for the job. It is about how many bytes the job reads, which the node's budget for background work pays for.
	// The job may correct that as it runs.
	Background int
}

// A task is a kind of job.
type task interface {
	// run may touch only the task's own fields. It returns false if it would take more than the effort.
	run(disk store.Reader, effort int) (done bool)
	// finish is back on the shard's goroutine. The task may not have run.
	finish()
}

// Run does the job and returns true, or finds that it is Long and must be run again.
func (j *Job) Run(disk store.Reader) (done bool) {
	if j.Long {
		return j.task.run(disk, math.MaxInt32)
	}
	j.Long = !j.task.run(disk, shortEffort)
	return !j.Long
}

// jobFor returns a job that does a task for a call.
func jobFor(c *call, t task) Job {
	return Job{Terms{Flow: c.flow(), Deadline: c.giveUp()}, t}
}

// A holding is a group's hold on its range, while its descriptor stays the same. For that long its hashes' data can't have left the disk.
type holding struct {
	g          *group
	held       *keyspace.Range // a replica that yields and is refilled has a new one
	generation uint64
}

func holdingOf(g *group) holding { return holding{g, g.held, g.replica.State().Desc.Generation} }

// lasts is false for a group that has been retired, or has yielded its data.
func (t holding) lasts() bool { return t.g.held != nil && t == holdingOf(t.g) }

// makeJobs has the queues and crowds that are ready make theirs.
func (s *server) makeJobs() {
	for i := 0; i < len(s.runnable); i++ { // a call that is sent back may lengthen it
		s.runnable[i].evaluate()
	}
	clear(s.runnable)
	s.runnable = s.runnable[:0]
}

// handOutJobs runs after the batch is committed, when the engine holds all that has been applied.
func (s *server) handOutJobs() {
	if s.makeJobs(); len(s.jobs) > 0 {
		s.host.cfg.Env.Run(s.jobs)
	}
	clear(s.jobs)
	s.jobs = s.jobs[:0]
}

// A lightTask may need nothing of the disk but to hear that some request IDs are new.
type lightTask interface {
	task
	isLight() bool
	// forget undoes a run.
	forget()
}

// doJobsFromMemory does the light ones before the groups' turns. So most writes are proposed in the Flush that follows their
// arrival, and never leave the shard's thread. It does a few hundred microseconds' worth at most, since other tables share the turn.
func (s *server) doJobsFromMemory() {
	const mostJobs, effort = 64, shortEffort / 4
	if s.host.cfg.Lacks == nil || s.host.disk.Unwritten() > 0 {
		return
	}
	s.makeJobs()
	disk, left, kept := absences{lacks: s.host.cfg.Lacks}, mostJobs, 0
	for i := 0; i < len(s.jobs); i++ { // one that finishes may add another
		j := s.jobs[i]
		if t, ok := j.task.(lightTask); ok && left > 0 && !j.Long && t.isLight() {
			left, disk.missed = left-1, false
			if t.run(&disk, effort) && !disk.missed {
				t.finish()
				continue
			}
			t.forget()
		}
		s.jobs[kept], kept = j, kept+1
	}
	clear(s.jobs[kept:])
	s.jobs = s.jobs[:kept]
}

// absences is a store.Reader that knows only what is surely absent. Whatever is worked out once it has missed is void.
type absences struct {
	lacks  func(key []byte) bool
	missed bool
}

func (a *absences) Get(key []byte) ([]byte, bool) {
	a.missed = a.missed || !a.lacks(key)
	return nil, false
}

func (a *absences) Scan(store.Span, bool, func(key, value []byte) bool) { a.missed = true }
