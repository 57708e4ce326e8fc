package intake

import (
	"testing"
	"time"

	"heatsink/internal/fairness/queue"
)

func TestWhatAJobReallyTookDelaysThoseThatWereAlreadyWaiting(t *testing.T) {
	const dear, cheap = 1, 2
	q := Jobs[uint64]{Expected: ShortJobTime}
	for range 100 {
		q.Push(queue.Flow{ID: dear}, dear)
		q.Push(queue.Flow{ID: cheap}, cheap)
	}
	takes, ran := map[uint64]time.Duration{dear: time.Second, cheap: ShortJobTime}, map[uint64]int{}
	for ran[cheap] < 100 {
		table, _ := q.Pop()
		q.Ran(queue.Flow{ID: table}, takes[table])
		ran[table]++
	}
	if ran[dear] > 2 {
		t.Errorf("the cheap jobs waited for %d dear ones", ran[dear])
	}
}
