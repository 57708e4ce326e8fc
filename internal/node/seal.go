package node

import (
	"context"
	"log/slog"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// A reboot takes the mark away. So a node that stops for one trades its mark for seals, which its peers hold (replica/seal.go).
// It can't have both: a run that counted by the mark would go unseen by a holder that was cut off.

// A node asks its peers this often, and for no longer than sealLimit.
const sealRetry, sealLimit = 25 * time.Millisecond, time.Second

// gatherSeals follows the handover, and reports whether the node should seal its disk once it has stopped.
func (n *node) gatherSeals() bool {
	select {
	case <-n.cfg.Rebooting:
	default:
		return false
	}
	if n.currentConditions().Disk == wire.Fullness_EXHAUSTED || n.stalled.Load() {
		slog.Warn("the disk can't be sealed for the reboot, since it takes no writes")
		return false
	}
	ctx, cancel := context.WithTimeout(n.life, sealLimit)
	defer cancel()
	for {
		waiting := 0
		for _, w := range n.workers {
			count, _ := ask(ctx, w, func(time.Duration) int { return w.shard.AskForSeals() })
			waiting += count
		}
		if waiting == 0 || !wait.For(ctx, sealRetry) {
			return true
		}
	}
}

// seal must come after the last turn of every worker.
func (n *node) seal() {
	if !n.marked.giveUpMark() { // a peer has disproved it, so this disk may be an old copy
		return
	}
	sealed, replicas := 0, 0
	for _, w := range n.workers {
		replicas += w.shard.Stats().Replicas
		sealed += w.shard.Seal()
	}
	n.marked.Sync()
	slog.Info("the disk is sealed for the reboot", "sealed", sealed, "replicas", replicas)
}
