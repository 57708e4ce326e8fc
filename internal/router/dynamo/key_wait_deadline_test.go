package dynamo

import (
	"testing"
	"time"

	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
)

// A router that has just started waits up to 2 s for the access keys. A request of over 16 KiB has arrived in full
// by then, so that wait is part of its five seconds.
func TestTheWaitForAKeyCountsTowardALargeRequestsDeadline(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) {
		f := s.backend.(*fakeCluster)
		f.awaitKey = func(id string) {
			time.Sleep(1900 * time.Millisecond)
			f.with(func() { f.keys[id] = &wire.AccessKey{Id: id, Secret: "a secret", Tables: []string{"*"}, Write: true} })
		}
	})
	d.signer = sigv4.NewSigner("late", "a secret")
	sent := time.Now()
	d.call("PutItem", putWith(text(20<<10)))
	d.with(func() { // a partition that can't be reached takes until the deadline, less 100 ms
		if allowed := d.deadline.Sub(sent); allowed > 5*time.Second {
			t.Errorf("the request was sent on with a deadline of %v after it had arrived", allowed)
		}
	})
}
