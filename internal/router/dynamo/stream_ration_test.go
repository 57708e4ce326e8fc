package dynamo

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestGreedyConsumersGetOnlyTheRationAndKeepNoShardThatHasCaughtUpWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const page, lasts = 4 * time.Millisecond, 10 * time.Second
		r, began := newRation(1/rationedShare), time.Now()
		var mu sync.Mutex
		var spent time.Duration
		var greedy sync.WaitGroup
		for range 100 {
			greedy.Go(func() {
				for time.Since(began) < lasts {
					if r.await(1, false, time.Now().Add(laneWait)) {
						r.charge(page)
						mu.Lock()
						spent += page + pollCost
						mu.Unlock()
					}
				}
			})
		}
		for time.Sleep(time.Second); time.Since(began) < lasts; time.Sleep(100 * time.Millisecond) {
			if asked := time.Now(); !r.await(1, true, asked.Add(laneWait)) || time.Since(asked) > 10*page {
				t.Errorf("a shard that had caught up waited for %v", time.Since(asked))
			}
		}
		greedy.Wait()
		if cores := spent.Seconds() / time.Since(began).Seconds(); cores < 0.9 || cores > 1.05 {
			t.Errorf("they kept %.2f cores busy, with a ration of one", cores)
		}
	})
}
