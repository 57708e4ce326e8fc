package catalog

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAReportThatIsKeptWaitingShowsTheProcessToBeBusy(t *testing.T) {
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
		if want("at first", 2, false); c.Waits("prompt") || !c.Waits("late") {
			t.Error("it doesn't know who waits")
		}
		time.Sleep(callerLife + time.Second)
		want("while a report waits", 0, true)
		done()
		want("once it has been given up", 0, true)
		time.Sleep(callerLife + time.Second)
		want("in the end", 0, false)
	})
}
