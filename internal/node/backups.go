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
	"heatsink/internal/node/shard"
	"heatsink/internal/rpc/wire"
)

func newBackupAgent(n *node, registry prometheus.Registerer) *agent.Shipper {
	a := &agent.Shipper{Agent: agent.New(backupHost{n}, n.payer(background.Backups)), Fetch: backupHost{n}.fetch, Pay: n.payer(background.Shipping)}
	for direction, bytes := range map[string]func() uint64{"exported": a.Exported.Load, "loaded": a.Loaded.Load, "shipped": a.Shipped.Load} {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
			Name: "heatsink_node_backup_bytes_total", Help: "Bytes of items written to backups, loaded from them, and shipped for point-in-time recovery.",
			ConstLabels: prometheus.Labels{"direction": direction},
		}, func() float64 { return float64(bytes()) })
	}
	return a
}

// backupHost is the node as its backup agent sees it.
type backupHost struct{ node *node }

func (h backupHost) Snapshot(ctx context.Context, table uint64, hashes keyspace.Range, cut *wire.Cut) (agent.Snapshot, error) {
	snapshot, err := borrow(ctx, h.node, table, func(s *shard.Shard, now time.Duration, done func(*partition.Snapshot, error)) {
		s.SnapshotItems(now, table, hashes, cut, done)
	})
	if errors.Is(err, partition.ErrCutGone) {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return snapshot, err
}

func (h backupHost) fetch(ctx context.Context, order *wire.ShipOrder) (agent.Cargo, error) {
	return borrow(ctx, h.node, order.Table, func(s *shard.Shard, now time.Duration, done func(*partition.Cargo, error)) { s.Ship(now, order, done) })
}

// borrow asks a table's shard for something that must be closed, and closes it if it comes too late.
func borrow[T interface{ Close() }](ctx context.Context, n *node, table uint64, ask func(*shard.Shard, time.Duration, func(T, error))) (none T, _ error) {
	type result struct {
		loan T
		err  error
	}
	w, results, gone := n.workerOf(table), make(chan result), make(chan struct{})
	defer close(gone)
	w.inbox.post(func(now time.Duration) {
		ask(w.shard, now, func(loan T, err error) {
			n.tasks.Go(func() {
				select {
				case results <- result{loan, err}:
				case <-gone:
					if err == nil {
						loan.Close()
					}
				}
			})
		})
	})
	select {
	case r := <-results:
		return r.loan, r.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (backupHost) ForgetIDs(into *wire.Dedup, ids []byte) { partition.ForgetIDs(into, ids) }

func (h backupHost) Load(ctx context.Context, table uint64, load *wire.LoadCommand) error {
	h.node.background.SpendForFollowers(h.node.now(), len(load.Items)+len(load.Records)+len(load.Ids))
	w, result := h.node.workerOf(table), make(chan error, 1)
	w.inbox.post(func(now time.Duration) { w.shard.LoadItems(now, table, load, func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
