package e2e

import (
	"context"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// The table has one partition, so each fault hits the crowd's leader. Each waits until that is combining writes and sharing reads.
func TestACrowdStaysLinearizableWhileItsLeaderIsKilledAndPaused(t *testing.T) {
	t.Parallel()
	ceiling := Size(150, 400)
	rig := Start(t, cluster.Config{Ceiling: ceiling}, client.Table{
		ReadBudget: 10 * ceiling, WriteBudget: 10 * ceiling, Partitions: 1, Fixed: true, ShareReads: true, CombineWrites: true,
	})
	crowd := workload.Crowd{Table: Table, Keys: workload.Keys("cup", 1), Rate: 3 * float64(ceiling), Mix: workload.Scores, Queries: true, Attempts: 10}
	rig.Under(t.Context(), []workload.Crowd{crowd}, func(ctx context.Context) error {
		for i := range Size(2, 6) {
			leader, _ := LeaderOf(t, rig)
			for _, series := range []string{"heatsink_node_combined_writes_total", "heatsink_node_shared_readers_total"} {
				before, err := leader.Metric(ctx, series)
				if err == nil {
					err = AwaitAtLeast(Patiently(t), leader, series, before+float64(ceiling))
				}
				if err != nil {
					return err
				}
			}
			if err := rig.Inflict(ctx, []string{"kill-leader", "pause-leader"}[i%2]); err != nil {
				return err
			}
			wait.For(ctx, time.Second)
		}
		return nil
	})
	if report := Verdict(t, rig); report.Replays == 0 {
		t.Error("no write was answered twice")
	}
}
