package control

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareWorkButOnlyWhatIsBegunAfterTheyAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes, rest, callers, gap = 100 * time.Millisecond, 9, 500, 20 * time.Millisecond
		times := 0
		s := shared[time.Time]{term: t.Context(), work: func() (time.Time, time.Duration, error) {
			defer time.Sleep(takes)
			times++
			return time.Now(), rest * takes, nil
		}}
		var asking sync.WaitGroup
		for range callers {
			asking.Go(func() {
				asked := time.Now()
				if begun, err := s.get(t.Context()); err != nil || begun.Before(asked) || time.Since(asked) > (rest+2)*takes {
					t.Errorf("it asked at %v, and after %v got what was begun at %v: %v", asked, time.Since(asked), begun, err)
				}
			})
			time.Sleep(gap)
		}
		asking.Wait()
		time.Sleep(time.Minute)
		if want := 1 + int(callers*gap/((rest+1)*takes)); times != want {
			t.Errorf("the work was done %d times, not %d", times, want)
		}
	})
}
