package backups

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"heatsink/internal/backup/agent"
)

func TestTurnsGoByRankAndThenByAgeAndNoneIsLostToACallThatGaveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all turns
		var giveBack func()
		for range agent.CallsAtOnce {
			giveBack, _ = all.take(t.Context(), "node", "")
		}
		var served []string
		impatient, giveUp := context.WithCancel(t.Context())
		for _, name := range []string{"c1", "a1", "b1", "a2", "c2"} {
			go func() {
				ctx := map[bool]context.Context{true: impatient, false: t.Context()}[name == "b1"]
				if done, err := all.take(ctx, "node", name[:1]); err == nil {
					served = append(served, name)
					done()
				}
			}()
			synctest.Wait()
		}
		giveUp()
		if synctest.Wait(); served != nil {
			t.Fatalf("%v had turns while none was free", served)
		}
		giveBack()
		synctest.Wait()
		if n := all.byNode["node"]; !slices.Equal(served, []string{"a1", "a2", "c1", "c2"}) || n.taken != agent.CallsAtOnce-1 {
			t.Errorf("%v were served, and %d turns are taken", served, n.taken)
		}
	})
}
