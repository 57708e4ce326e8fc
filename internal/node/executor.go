package node

import (
	"context"
	"sync"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/background"
	"heatsink/internal/node/intake"
	"heatsink/internal/node/shard"
	"heatsink/internal/node/store"
	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/wait"
)

// quickJob is more than a short job takes if its data is in memory.
const quickJob = 200 * time.Microsecond

// An executor runs the shards' jobs. Long ones get half of the cores, so that there is always one
// for a shard or a socket: Go takes a core from a busy goroutine only every 10 ms. Background jobs have runners of their own, which rest after each.
//
// Short ones run on the event loops, for as long as they find their data in memory and are quick.
//
// Its queues have no bounds of their own. Admission bounds the requests that jobs are for, and a partition has one sweep at a time, and a shard few reads of histories.
type executor struct {
	disk   store.Reader
	now    func() time.Duration
	budget *background.Budget

	short, long, background jobQueue
}

// A pendingJob is a shard's job, and the way to give it back.
type pendingJob struct {
	*shard.Terms
	job interface {
		Run(store.Reader) (done bool)
	}
	done func()
}

// A jobQueue shares some goroutines among tables, by the time that their jobs take.
//
// Runners wake one at a time: each that takes a job and leaves others wakes the next. A batch of quick jobs is
// thus done by one or two, and it costs no more wake-ups, while jobs that wait for the disk soon get one each.
type jobQueue struct {
	runners   []*evloop.Task
	probation evloop.Probation

	mu     sync.Mutex
	jobs   intake.Jobs[pendingJob]
	idle   []*evloop.Task // the last to have worked is the first to be woken
	waking bool
}

func newExecutor(loops *evloop.Loops, disk store.Reader, now func() time.Duration, budget *background.Budget, cores int) *executor {
	e := &executor{disk: disk, now: now, budget: budget}
	e.short.init(loops, intake.ShortRunners, intake.ShortJobTime)
	e.long.init(evloop.None, max(1, cores/2), intake.LongJobTime)
	e.background.init(evloop.None, max(1, cores/2), intake.LongJobTime)
	return e
}

func (q *jobQueue) init(loops *evloop.Loops, runners int, expected time.Duration) {
	q.jobs.Expected, q.probation.Quick = expected, quickJob
	for range runners {
		q.runners = append(q.runners, loops.NewTask())
	}
}

// run returns once ctx has ended, and no job is reading the disk.
func (e *executor) run(ctx context.Context) {
	var running sync.WaitGroup
	for _, q := range []*jobQueue{&e.short, &e.long, &e.background} {
		for _, r := range q.runners {
			running.Go(func() { _ = r.Run(func() error { return e.serve(ctx, q, r) }) })
			context.AfterFunc(ctx, r.Wake)
		}
	}
	running.Wait()
}

func (e *executor) submit(j pendingJob) {
	q := &e.short
	if j.Background > 0 {
		q = &e.background
	} else if j.Long {
		q = &e.long
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.jobs.Push(j.Flow, j)
	q.wakeOne()
}

func (q *jobQueue) wakeOne() {
	if last := len(q.idle) - 1; last >= 0 && !q.waking && q.jobs.Len() > 0 {
		q.idle[last].Wake()
		q.idle, q.waking = q.idle[:last], true
	}
}

func (e *executor) serve(ctx context.Context, q *jobQueue, r *evloop.Task) error {
	var last queue.Flow
	var took time.Duration
	for woken := false; ctx.Err() == nil; {
		j, ok := q.next(r, woken, last, took)
		if woken, took = !ok, 0; ok {
			last = j.Flow // before the job is its shard's again
			var work int
			q.probation.Do(r, func() { took, work = e.do(j) })
			if work > 0 {
				wait.For(ctx, e.budget.Spend(e.now(), background.Jobs, work))
			}
		} else {
			r.Wait()
		}
	}
	return ctx.Err()
}

// next charges the runner's last job, and takes another or counts the runner as idle.
func (q *jobQueue) next(r *evloop.Task, woken bool, last queue.Flow, took time.Duration) (j pendingJob, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if woken {
		q.waking = false
	} else {
		q.jobs.Ran(last, took)
	}
	if j, ok = q.jobs.Pop(); ok {
		q.wakeOne()
	} else {
		q.idle = append(q.idle, r)
	}
	return j, ok
}

func (e *executor) do(j pendingJob) (took time.Duration, work int) {
	began := e.now()
	done := j.Deadline != 0 && began > j.Deadline || j.job.Run(e.disk)
	took, work = e.now()-began, j.Background
	if done {
		j.done()
	} else {
		e.submit(j)
	}
	return took, work
}
