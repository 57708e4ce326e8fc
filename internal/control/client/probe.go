package client

import (
	"context"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const probeAgainAfter = 100 * time.Millisecond

// A Finding is what a probe has learnt of one control process.
type Finding struct {
	Answered bool   // a refusal is an answer
	Awaited  string // what keeps it out of the catalog, if anything
}

// Probe returns what each control process has said by the time that ctx ends.
func (f *failover) Probe(ctx context.Context) map[string]Finding {
	var mu sync.Mutex
	var asking sync.WaitGroup
	findings := map[string]Finding{}
	for i, conn := range f.conns {
		asking.Go(func() {
			found := probe(ctx, wire.NewControlClient(conn))
			mu.Lock()
			defer mu.Unlock()
			findings[f.addresses[i]] = found
		})
	}
	asking.Wait()
	return findings
}

// probe asks again while the process waits, since each does for a moment as it starts.
func probe(ctx context.Context, process wire.ControlClient) (found Finding) {
	for {
		var trailer metadata.MD
		_, err := process.ListTables(ctx, &wire.ListTablesRequest{Limit: 1}, grpc.Trailer(&trailer), grpc.WaitForReady(true))
		if err == nil || len(trailer) > 0 {
			found = Finding{true, strings.Join(trailer.Get(AwaitedTrailer), "")}
		}
		if found.Awaited == "" || !wait.For(ctx, probeAgainAfter) {
			return found
		}
	}
}
