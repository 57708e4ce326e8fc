package intake

import (
	"time"

	"heatsink/internal/fairness/queue"
)

const (
	// ShortRunners is how many short jobs run at once. They mostly wait for the disk, if they take any time at all, and this many keep an SSD busy.
	ShortRunners = 64
	// What a job is expected to take. Its table is charged the difference when it ends.
	ShortJobTime, LongJobTime = 20 * time.Microsecond, time.Millisecond
)

// Jobs are those that wait for a runner. Tables take turns by the time that their jobs take. The owner gives it a lock.
//
// Only the first job of each flow has been given its turn. So what one job turns out to cost delays all that wait behind it.
type Jobs[T any] struct {
	Expected time.Duration
	turns    queue.Queue[*backlog[T]]
	byFlow   map[queue.Flow]*backlog[T]
	len      int
}

// A backlog is one flow's jobs. It lasts while there are any.
type backlog[T any] struct {
	flow queue.Flow
	jobs []T
	owed time.Duration // to be added to its next turn
}

// Push adds a job.
func (q *Jobs[T]) Push(flow queue.Flow, job T) {
	b := q.byFlow[flow]
	if b == nil {
		if q.byFlow == nil {
			q.byFlow = map[queue.Flow]*backlog[T]{}
		}
		b = &backlog[T]{flow: flow}
		q.byFlow[flow] = b
		q.schedule(b)
	}
	b.jobs = append(b.jobs, job)
	q.len++
}

func (q *Jobs[T]) schedule(b *backlog[T]) {
	q.turns.Push(queue.Request{Flow: b.flow, Cost: int64(max(0, q.Expected+b.owed))}, b)
	b.owed = 0
}

// Pop removes the job whose turn it is.
func (q *Jobs[T]) Pop() (job T, ok bool) {
	b, ok := q.turns.Pop()
	if !ok {
		return job, false
	}
	job = b.jobs[0]
	clear(b.jobs[:1])
	b.jobs = b.jobs[1:]
	q.len--
	if len(b.jobs) > 0 {
		q.schedule(b)
	} else {
		delete(q.byFlow, b.flow)
	}
	return job, true
}

// Ran takes the time that one of a flow's jobs has really taken.
func (q *Jobs[T]) Ran(flow queue.Flow, took time.Duration) {
	if b := q.byFlow[flow]; b != nil {
		b.owed += took - q.Expected
	}
}

// Len counts the jobs that wait.
func (q *Jobs[T]) Len() int { return q.len }
