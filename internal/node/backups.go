package node

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/agent"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/background"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

func newBackupAgent(n *node, registry prometheus.Registerer) *agent.Agent {
	a := agent.New(backupHost{n}, n.payer(background.Backups))
	for direction, bytes := range map[string]func() uint64{"exported": a.Exported.Load, "loaded": a.Loaded.Load} {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
			Name: "heatsink_node_backup_bytes_total", Help: "Bytes of items written to backups, and loaded from them.",
			ConstLabels: prometheus.Labels{"direction": direction},
		}, func() float64 { return float64(bytes()) })
	}
	return a
}

// backupHost is the node as its backup agent sees it.
type backupHost struct{ node *node }

func (h backupHost) Snapshot(ctx context.Context, table uint64, hashes keyspace.Range, cut *wire.Cut) (agent.Snapshot, error) {
	type result struct {
		snapshot *partition.Snapshot
		err      error
	}
	w, results, gone := h.node.workerOf(table), make(chan result), make(chan struct{})
	defer close(gone)
	w.inbox.post(func(now time.Duration) {
		w.shard.SnapshotItems(now, table, hashes, cut, func(snapshot *partition.Snapshot, err error) {
			h.node.tasks.Go(func() {
				select {
				case results <- result{snapshot, err}:
				case <-gone:
					if err == nil {
						snapshot.Close()
					}
				}
			})
		})
	})
	select {
	case r := <-results:
		if errors.Is(r.err, partition.ErrCutGone) {
			return nil, status.Error(codes.Aborted, r.err.Error())
		}
		return r.snapshot, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (backupHost) ForgetIDs(into *wire.Dedup, ids []byte) { partition.ForgetIDs(into, ids) }

func (h backupHost) Load(ctx context.Context, table uint64, load *wire.LoadCommand) error {
	w, result := h.node.workerOf(table), make(chan error, 1)
	w.inbox.post(func(now time.Duration) { w.shard.LoadItems(now, table, load, func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
