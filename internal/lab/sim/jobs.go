package sim

import (
	"time"

	"heatsink/internal/node/intake"
	"heatsink/internal/node/shard"
	"heatsink/internal/node/store"
)

// longRunners is half the cores of a small machine.
const longRunners = 2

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
			disk := &meteredDisk{Reader: p.machine.disk.Engine}
			done := j.Deadline != 0 && p.now() > j.Deadline || j.Run(disk)
			p.after(p.jobDelay()+time.Duration(disk.reads)*p.machine.readTime, func() {
				r.idle++
				r.waiting.Ran(j.Flow, p.now()-began)
				if done {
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

// A meteredDisk counts the rows that a job reads.
type meteredDisk struct {
	store.Reader
	reads int
}

func (d *meteredDisk) Get(key []byte) ([]byte, bool) {
	d.reads++
	return d.Reader.Get(key)
}

func (d *meteredDisk) Scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	d.Reader.Scan(span, reverse, func(key, value []byte) bool {
		d.reads++
		return visit(key, value)
	})
}
