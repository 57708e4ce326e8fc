package node

import (
	"errors"
	"testing"
	"testing/synctest"

	"heatsink/internal/node/shard"
	"heatsink/internal/rpc/wire"
)

func TestASurplusSnapshotIsRefusedAtOnceUnlessWritesAwaitIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, repair := &direction{slots: make(chan struct{}, 1)}, &wire.SnapshotHeader{Repair: true}
		if err := in.admit(t.Context(), repair); err != nil {
			t.Fatal(err)
		}
		urgent := make(chan error)
		go func() { urgent <- in.admit(t.Context(), &wire.SnapshotHeader{Urgent: true}) }()
		synctest.Wait()
		in.leave()
		if err := in.admit(t.Context(), repair); !errors.Is(err, shard.ErrReceiverBusy) {
			t.Errorf("a surplus offer gets %v", err)
		}
		if err := <-urgent; err != nil {
			t.Errorf("the urgent one gets %v", err)
		}
	})
}
