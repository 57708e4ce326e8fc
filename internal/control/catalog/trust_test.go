package catalog

import (
	"context"
	"sync"
	"testing"
	"time"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// A process that had broken off a join used to wait as if it had rebooted, though it had been running all along.
func TestAProcessThatHasServedKeepsItsProofThroughABrokenJoin(t *testing.T) {
	cfg := soleConfig(t)
	m := must(New(cfg, link.NewServer(cfg.Secrets.TLS(secrets.Control))))
	await := func(what string, done func() bool) {
		t.Helper()
		for limit := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatal("it never " + what)
			}
		}
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	first, end := context.WithCancel(t.Context())
	running.Go(func() { m.live(first) })
	await("served", func() bool { return m.Ready() == nil })
	end()
	running.Wait()

	m.latest.Store(nil) // as starting another member does
	// With two more processes that are down, its wait lasts.
	for _, address := range []string{"127.0.0.1:1", "127.0.0.1:3"} {
		m.cfg.Controls, m.others = append(m.cfg.Controls, address), append(m.others, must(link.Dial(address, cfg.Secrets.TLS(secrets.Control))))
	}
	running.Go(func() { m.Run(t.Context()) })
	await("began to wait", func() bool { return m.standing.Load() != nil })
	if !m.standing.Load().Proven {
		t.Error("it has lost its proof")
	}
}

func TestAWordThatComesBeforeTheLogsAreReadPassesNoOldCopy(t *testing.T) {
	for _, c := range []struct {
		behind, hasLog, evenIfOld bool
		want                      wire.Vouched
	}{
		{behind: true, hasLog: true, want: wire.Vouched_NOT_VOUCHED},
		{behind: true, hasLog: true, evenIfOld: true, want: wire.Vouched_VOUCHED_LATEST},
		{behind: true, want: wire.Vouched_VOUCHED_EMPTY},
		{hasLog: true, want: wire.Vouched_VOUCHED_EMPTY},
	} {
		m := &Member{marker: new(marker)}
		m.marker.behind.Store(c.behind)
		m.Trust(c.evenIfOld)
		if got := wire.Vouched(m.foundLog(c.hasLog)); got != c.want || m.vouched.Load() != int32(got) {
			t.Errorf("%+v: it stands as %v", c, got)
		}
	}
}
