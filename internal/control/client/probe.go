package client

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"heatsink/internal/rpc/wire"
)

// Probe reports, for each control process, whether it answered before ctx ended. A refusal is an answer.
func (f *failover) Probe(ctx context.Context) map[string]bool {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answered := map[string]bool{}
	for i, conn := range f.conns {
		asking.Go(func() {
			var trailer metadata.MD
			_, err := wire.NewControlClient(conn).ListTables(ctx, &wire.ListTablesRequest{Limit: 1}, grpc.Trailer(&trailer), grpc.WaitForReady(true))
			mu.Lock()
			defer mu.Unlock()
			answered[f.addresses[i]] = err == nil || len(trailer) > 0
		})
	}
	asking.Wait()
	return answered
}
