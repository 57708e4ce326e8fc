package dispatch

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/lab/knownbug"
)

func TestAnIdleRouterKnowsWhetherItReachesAnyNode(t *testing.T) {
	for _, fault := range []nodeState{dead, paused} {
		inWorld(t, func(w *world) {
			ctx, stop := context.WithCancel(w.t.Context())
			defer stop()
			var cutOff, ever atomic.Bool
			w.Dispatcher.SetNodes([]string{"a", "b", "c"})
			go w.Dispatcher.WatchReach(ctx, func(is bool) {
				cutOff.Store(is)
				ever.Store(ever.Load() || is)
			})
			after := func(d time.Duration) bool {
				time.Sleep(d)
				synctest.Wait()
				return cutOff.Load()
			}
			for _, address := range []string{"a", "b", "c"} {
				if after(10 * time.Second); ever.Load() {
					t.Errorf("it was cut off while %s answered", address)
				}
				w.set(address, fault)
			}
			if !after(7 * time.Second) {
				t.Error("it takes no answer for an answer")
			}
			if w.set("b", up); after(3 * time.Second) {
				t.Error("it never came back")
			}
		})
	}
}

// Its own zone's node answers, but can neither lead nor vouch for a read.
func TestARouterThatReachesOnlyAMinorityKnowsThatItIsCutOff(t *testing.T) {
	if knownbug.Fails(t, "H1322", `it takes one follower for the cluster`) {
		return
	}
	inWorld(t, func(w *world) {
		ctx, stop := context.WithCancel(w.t.Context())
		defer stop()
		var cutOff atomic.Bool
		w.Dispatcher.SetNodes([]string{"a", "b", "c"})
		w.set("a", dead)
		w.set("b", dead)
		go w.Dispatcher.WatchReach(ctx, cutOff.Store)
		time.Sleep(40 * time.Second)
		if synctest.Wait(); !cutOff.Load() {
			t.Error("it takes one follower for the cluster")
		}
	})
}
