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
type Jobs[T any] struct {
	Expected time.Duration
	queue    queue.Queue[T]
}

// Push adds a job.
func (q *Jobs[T]) Push(flow queue.Flow, job T) {
	q.queue.Push(queue.Request{Flow: flow, Cost: int64(q.Expected)}, job)
}

// Pop removes the job whose turn it is.
func (q *Jobs[T]) Pop() (job T, ok bool) { return q.queue.Pop() }

// Ran takes the time that one of a flow's jobs has really taken.
func (q *Jobs[T]) Ran(flow queue.Flow, took time.Duration) {
	q.queue.Charge(flow, int64(took-q.Expected))
}

// Len counts the jobs that wait.
func (q *Jobs[T]) Len() int { return q.queue.Len() }
