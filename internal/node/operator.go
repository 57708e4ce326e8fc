package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"heatsink/internal/node/incarnation"
	"heatsink/internal/node/shard"
	"heatsink/internal/rpc/wire"
)

// An operatorService answers the commands that talk to a node directly.
type operatorService struct {
	*node
	control controlClient
}

// AssessDisk says what an operator's word for the disk would put at risk.
func (n operatorService) AssessDisk(ctx context.Context, _ *wire.Empty) (*wire.DiskTrusted, error) {
	alive, _ := n.mesh.census()
	listed, c := n.allNodes.latest.Load().GetAddresses(), n.currentConditions()
	answer := &wire.DiskTrusted{Others: slices.Concat(alive, listed, n.cfg.Control), Controls: n.cfg.Control, Running: alive, Partial: len(listed) == 0, Old: c.OldDisk && !c.TrustDisk}
	for _, w := range n.workers {
		if _, err := ask(ctx, w, func(now time.Duration) any { w.shard.AssessDisk(now, answer); return nil }); err != nil {
			return nil, err
		}
	}
	answer.WasWaiting, answer.RunningControls = len(answer.TablesAtRisk) > 0, n.control.Running()
	return answer, nil
}

// TrustDisk ends every replica's wait for its peers, on an operator's word. That word doesn't outweigh proof that the disk is old.
func (n operatorService) TrustDisk(ctx context.Context, trust *wire.Trust) (*wire.DiskTrusted, error) {
	answer, err := n.AssessDisk(ctx, nil)
	if err != nil {
		return nil, err
	}
	for _, w := range n.workers {
		w.inbox.post(func(time.Duration) { w.shard.DropSeals() })
	}
	answer.Old = answer.Old && !trust.EvenIfOld
	if answer.Old {
		slog.Warn("an operator has vouched for the disks, but this one is known to be an old copy")
		return answer, nil
	}
	slog.Warn("an operator has vouched for the disk", "tables_waiting", len(answer.TablesAtRisk))
	n.marked.trust()
	n.changeConditions(func(c *shard.Conditions) { c.TrustDisk = true })
	return answer, nil
}

// SettleLocks frees locks whose outcome is lost, on an operator's word.
func (n *node) SettleLocks(ctx context.Context, orders *wire.LockOrders) (*wire.OrphanedLocks, error) {
	all := new(wire.OrphanedLocks)
	for _, w := range n.workers {
		locks, err := ask(ctx, w, func(now time.Duration) []*wire.OrphanedLock { return w.shard.SettleLocks(now, orders) })
		if err != nil {
			return nil, err
		}
		all.Locks = append(all.Locks, locks...)
	}
	if len(all.Locks) > 0 && len(orders.Commit)+len(orders.Abort) > 0 {
		slog.Warn("an operator has decided transactions whose outcome was lost", "commit", fmt.Sprintf("%016x", orders.Commit), "abort", fmt.Sprintf("%016x", orders.Abort))
	}
	return all, nil
}

// ReviewLog shows an operator the writes that a salvage would have to keep or drop.
func (n *node) ReviewLog(ctx context.Context, q *wire.LogQuestion) (*wire.LogPage, error) {
	for _, w := range n.workers {
		var refusal error
		page, err := ask(ctx, w, func(time.Duration) (page *wire.LogPage) {
			page, refusal = w.shard.ReviewLog(q)
			return page
		})
		if err != nil {
			return nil, err
		}
		if page != nil || refusal != nil {
			return page, refusal
		}
	}
	return new(wire.LogPage), nil
}

// noteReplicated takes control's word that all of the node's partitions have been healthy in this run.
func (n *node) noteReplicated() {
	n.replicated.Store(true)
	if n.currentConditions().OldDisk {
		n.changeConditions(func(c *shard.Conditions) { c.OldDisk = false })
		n.tasks.Go(func() {
			incarnation.CaughtUp(n.marked)
			n.marked.Sync()
		})
	}
}
