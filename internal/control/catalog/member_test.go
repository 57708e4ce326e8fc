package catalog

import (
	"sync"
	"testing"
	"time"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// Two empty disks that passed for the latest would found a catalog with no tables, though the third process has them all.
func TestAnOperatorsWordDoesNotMakeAnEmptyDiskTheLatest(t *testing.T) {
	cfg := soleConfig(t)
	cfg.Controls = append(cfg.Controls, "127.0.0.1:1", "127.0.0.1:3") // down, so it waits
	m := must(New(cfg, link.NewServer(cfg.Secrets.TLS(secrets.Control))))
	var running sync.WaitGroup
	running.Go(func() { m.Run(t.Context()) })
	t.Cleanup(running.Wait)
	for limit := time.Now().Add(time.Minute); m.standing.Load() == nil; time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("it never began to wait")
		}
	}
	if needed, vouched := m.Trust(false), wire.Vouched(m.vouched.Load()); needed || vouched != wire.Vouched_VOUCHED_EMPTY {
		t.Errorf("the word was needed: %v, and it counts as %v", needed, vouched)
	}
}
