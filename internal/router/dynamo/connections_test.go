package dynamo

import (
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestALeaderIsToldWhichRequestsCameBackToBack(t *testing.T) {
	t.Parallel()
	d := startDoor(t, Config{}, func(*Server) {})
	var last atomic.Pointer[wire.Request]
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		last.Store(r)
		return nil
	})
	sent := func(r *repeater) *wire.Request {
		r.send()
		return last.Load()
	}
	one, another := d.repeater("GetItem", getAnn, false), d.repeater("PutItem", putWith(text(1)), true)
	if a, b := sent(one), sent(another); a.Client == 0 || a.Client != b.Client || a.BackToBack || b.BackToBack {
		t.Fatalf("two new connections of one client sent %v and %v", a, b)
	}
	// On a busy machine the router may notice late that a response has gone, or that a request has come. So each is tried until it shows.
	for want, pause := range map[bool]time.Duration{true: 0, false: 20 * time.Millisecond} {
		for began := time.Now(); sent(one).BackToBack != want; time.Sleep(pause) {
			if time.Since(began) > time.Minute {
				t.Fatalf("after pauses of %v, none had back_to_back %t", pause, want)
			}
		}
	}
}
