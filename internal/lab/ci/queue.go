package main

import (
	"cmp"
	"slices"
	"time"
)

// A queue decides which job runs when, and on which cores. It starts nothing and reads no clock.
//
// The longest job goes first, so that the run ends with short ones and no core idles for long. While the next job waits
// for enough cores, a later one may pass it, but only if that is not expected to delay it. Otherwise narrow jobs would take
// each core as it came free, and a wide one would start last.
type queue struct {
	waiting []*job // the longest first
	running []turn
	free    []int // in order, so that a job's cores tend to be neighbours
}

// A turn is a job's exclusive use of some cores.
type turn struct {
	*job
	cpus []int
	due  time.Duration // when it is expected to end
}

// newQueue wants no job to need more cores than there are.
func newQueue(jobs []*job, cpus []int) *queue {
	longestFirst := func(a, b *job) int { return cmp.Compare(b.takes, a.takes) }
	return &queue{waiting: slices.SortedStableFunc(slices.Values(jobs), longestFirst), free: slices.Clone(cpus)}
}

// start returns the turns that begin now.
func (q *queue) start(now time.Duration) (begun []turn) {
	var blocked *job
	q.waiting = slices.DeleteFunc(q.waiting, func(j *job) bool {
		if j.cores > len(q.free) {
			blocked = cmp.Or(blocked, j)
			return false
		}
		if blocked != nil && q.delays(j, blocked, now) {
			return false
		}
		t := turn{j, slices.Clone(q.free[:j.cores]), now + j.takes}
		q.free, q.running, begun = q.free[j.cores:], append(q.running, t), append(begun, t)
		return true
	})
	return begun
}

// delays reports whether j, if it began now, would hold cores at the time that the blocked job could have used them.
func (q *queue) delays(j, blocked *job, now time.Duration) bool {
	free, at := len(q.free), now
	for _, t := range q.byDue() {
		if free >= blocked.cores && t.due > at {
			break
		}
		free, at = free+t.cores, max(at, t.due)
	}
	return now+j.takes > at && free-j.cores < blocked.cores
}

func (q *queue) byDue() []turn {
	return slices.SortedStableFunc(slices.Values(q.running), func(a, b turn) int { return cmp.Compare(a.due, b.due) })
}

// end takes a turn's cores back.
func (q *queue) end(t turn) {
	q.running = slices.DeleteFunc(q.running, func(other turn) bool { return other.job == t.job })
	q.free = slices.Sorted(slices.Values(slices.Concat(q.free, t.cpus)))
}

// estimate is how long the jobs need on so many cores, if each takes as long as expected.
func estimate(jobs []*job, cores int) (now time.Duration) {
	q := newQueue(jobs, make([]int, cores))
	for q.start(now); len(q.running) > 0; q.start(now) {
		next := q.byDue()[0]
		q.end(next)
		now = next.due
	}
	return now
}

// fit chooses what a machine can do within a limit, if there is one, preferring earlier jobs. A job that needs more cores than there are runs
// on fewer, unless it is a test of a cluster. That is left out, since a starved node looks like a fault that the test didn't inflict.
func fit(jobs []*job, cores int, limit time.Duration) (chosen, left []*job) {
	room := limit * time.Duration(cores)
	for _, j := range jobs {
		work := j.takes * time.Duration(j.cores)
		if j.binary && j.cores > cores || limit > 0 && work > room {
			left = append(left, j)
			continue
		}
		narrowed := *j
		narrowed.cores = min(j.cores, cores)
		narrowed.takes = work / time.Duration(narrowed.cores)
		chosen, room = append(chosen, &narrowed), room-work
	}
	return chosen, left
}
