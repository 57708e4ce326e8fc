package catalog

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallerThatWasKeptWaitingStillCountsAndShowsTheProcessToBeBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Callers
		want := func(when string, count uint32, busy bool) {
			t.Helper()
			if c.count() != count || c.keptWaiting() != busy {
				t.Errorf("%s it counts %d, and is busy: %v", when, c.count(), c.keptWaiting())
			}
		}
		c.Hear("prompt")()
		done := c.Hear("late")
		want("at first", 2, false)
		time.Sleep(callerLife + time.Second)
		done()
		want("once a report has been given up", 1, true)
		time.Sleep(callerLife + time.Second)
		want("in the end", 0, false)
	})
}
