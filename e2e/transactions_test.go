package e2e

import (
	"context"
	"testing"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// Each of two routers in turn stays out until every account has taken a write through the third, so nodes must free its locks by themselves.
func TestGoldIsKeptWhileRoutersFailDuringTransactions(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, client.Table{ReadBudget: 20_000, WriteBudget: 20_000, Partitions: 6})
	ms, keys := rig.Machines, workload.Keys("trader", 24)
	traders := workload.Crowd{Table: Table, Keys: keys, Rate: Size(120.0, 300), Mix: workload.Trades}
	traders.Bank = workload.Bank{Accounts: workload.Accounts(Table, keys), Partners: 3, Audited: true}
	rig.Under(t.Context(), []workload.Crowd{traders}, func(context.Context) error {
		for i := range 4 {
			ctx, router := Patiently(t), ms.Members(cluster.Router)[i%2]
			const commits = `heatsink_requests_total{call="TransactWriteItems",outcome="done"}`
			before, err := router.Metric(ctx, commits)
			Check(t, err)
			Check(t, AwaitAtLeast(ctx, router, commits, before+20))
			over, paused := rig.Fault("router-out", router.Address), i >= 2
			if paused {
				ms.Pause(router)
			} else {
				ms.Down(router)
			}
			for _, key := range keys {
				Check(t, WriteThrough(ctx, rig, 2, key))
			}
			if paused {
				ms.Resume(router)
			} else {
				Check(t, ms.Up(router))
			}
			Check(t, ms.AwaitReady(ctx, router))
			over()
		}
		return nil
	})
	Verdict(t, rig)
}
