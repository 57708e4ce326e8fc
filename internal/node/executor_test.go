package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/background"
	"heatsink/internal/node/intake"
	"heatsink/internal/node/shard"
	"heatsink/internal/node/store"
)

// A sleepyJob takes its time as a short job, or else finds that it is long and takes it then.
type sleepyJob struct {
	shard.Terms
	takes time.Duration
	long  bool

	ran   bool
	ended time.Duration
}

func (j *sleepyJob) Run(store.Reader) bool {
	if j.long && !j.Long {
		j.Long = true
		return false
	}
	time.Sleep(j.takes)
	j.ran = true
	return true
}

// execute submits the jobs in order, to an executor with two runners for long ones, and waits for them all.
func execute(t *testing.T, jobs ...*sleepyJob) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		e := newExecutor(nil, nil, func() time.Duration { return time.Since(began) }, background.New(nil), 4)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go e.run(ctx)
		var left sync.WaitGroup
		for _, j := range jobs {
			left.Add(1)
			e.submit(pendingJob{&j.Terms, j, func() { j.ended = e.now(); left.Done() }})
			synctest.Wait()
		}
		left.Wait()
	})
}

func jobsOf(table uint64, n int, long bool, takes time.Duration) (jobs []*sleepyJob) {
	for range n {
		jobs = append(jobs, &sleepyJob{Terms: shard.Terms{Flow: queue.Flow{ID: table}}, takes: takes, long: long})
	}
	return jobs
}

func TestJobsWaitForTheDiskSideBySide(t *testing.T) {
	jobs := jobsOf(1, 2*intake.ShortRunners, false, time.Millisecond)
	if execute(t, jobs...); jobs[intake.ShortRunners-1].ended != time.Millisecond || jobs[len(jobs)-1].ended != 2*time.Millisecond {
		t.Errorf("two rounds of jobs ended after %v and %v", jobs[intake.ShortRunners-1].ended, jobs[len(jobs)-1].ended)
	}
}

func TestLongJobsKeepToHalfTheCoresAndHoldUpNoShortOne(t *testing.T) {
	long, short := jobsOf(1, 200, true, time.Second), jobsOf(1, 1, false, time.Millisecond)[0]
	if execute(t, append(long, short)...); short.ended != time.Millisecond || long[len(long)-1].ended != 100*time.Second {
		t.Errorf("the short job ended after %v, and the last long one after %v", short.ended, long[len(long)-1].ended)
	}
}

func TestATablesBacklogOfJobsIsItsOwn(t *testing.T) {
	for _, long := range []bool{false, true} {
		other := jobsOf(2, 1, long, time.Millisecond)[0]
		if execute(t, append(jobsOf(1, 1000, long, time.Millisecond), other)...); other.ended > 3*time.Millisecond {
			t.Errorf("another table's job ended after %v (long: %v)", other.ended, long)
		}
	}
}

func TestAJobThatNobodyWaitsForIsGivenBackUnrun(t *testing.T) {
	late := jobsOf(1, 1, true, time.Second)[0]
	late.Deadline = time.Millisecond
	if execute(t, append(jobsOf(1, 2, true, time.Second), late)...); late.ran {
		t.Error("it ran")
	}
}

// Each leader's census once had a pace of its own, so a node's had none.
func TestTheBackgroundJobsOfManyPartitionsShareOnePaceAndHoldUpNoOtherJob(t *testing.T) {
	const work, fastest = 128 << 10, 512 << 20
	steps, long := jobsOf(1, 1000, true, 0), jobsOf(1, 1, true, time.Millisecond)[0]
	for _, step := range steps {
		step.Long, step.Background = true, work
	}
	execute(t, append(steps, long)...)
	if last, least := steps[len(steps)-1].ended, 1000*work*time.Second/fastest*9/10; last < least || long.ended != time.Millisecond {
		t.Errorf("the steps ended after %v, which should be %v or more, and the other job after %v", last, least, long.ended)
	}
}
