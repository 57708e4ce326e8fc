package sim

import (
	"time"

	"heatsink/internal/node/intake"
	"heatsink/internal/node/shard"
)

// longRunners is half the cores of a small machine.
const longRunners = 2

// maxJobs is more than a shard may have handed out in any run: the most searches for request IDs, and what its ceilings admit.
const maxJobs = 6000

// runners are one of the two halves of a node's executor.
type runners struct {
	waiting intake.Jobs[job]
	idle    int
}

type job struct {
	*shard.Job
	owner *worker
}

func (r *runners) init(count int, expected time.Duration) {
	r.idle, r.waiting.Expected = count, expected
}

func (k *worker) Run(jobs []*shard.Job) {
	for _, j := range jobs {
		k.submit(job{j, k})
	}
	k.jobs += len(jobs)
	if k.jobs > maxJobs && k.jobs-len(jobs) <= maxJobs {
		k.w.breach(Bounded, "a shard of %s has %d jobs", k.self.Address, k.jobs)
	}
}

func (p *process) submit(j job) {
	r := &p.short
	if j.Long {
		r = &p.long
	}
	r.waiting.Push(j.Flow, j)
	p.startJobs(r)
}

// startJobs lets time pass before each job reads the disk, and again before its shard hears of it.
func (p *process) startJobs(r *runners) {
	for r.idle > 0 && r.waiting.Len() > 0 {
		j, _ := r.waiting.Pop()
		r.idle--
		began := p.now()
		p.after(p.jobDelay(), func() {
			done, takes := true, p.jobDelay()
			if j.Deadline == 0 || p.now() <= j.Deadline {
				done = j.Run(p.machine.disk.Engine)
				takes += p.w.readTimes[j.Flow.ID]
			}
			p.after(takes, func() {
				r.idle++
				r.waiting.Ran(j.Flow, p.now()-began)
				if done {
					j.owner.jobs--
					j.owner.post(func() { j.owner.shard.JobDone(p.now(), j.Job) })
				} else {
					p.submit(j)
				}
				p.startJobs(r)
			})
		})
	}
}

// jobDelay is very long for a few jobs, in a run of extremes.
func (p *process) jobDelay() time.Duration {
	w, limit := p.w, 200*time.Microsecond
	switch luck := w.id() % 1000; {
	case !w.extremes:
	case luck == 0 && (w.faults == nil || !w.faults.single): // a stall is a fault, and could fall beside another
		limit = time.Second
	case luck < 50:
		limit = 20 * ms
	}
	return w.between(time.Microsecond, limit)
}
