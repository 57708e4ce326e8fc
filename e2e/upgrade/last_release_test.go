package upgrade

import (
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// lastRelease builds the newest of the releases from its own source. No stand-in would show a change of meaning that adds no field.
func lastRelease(t *testing.T) string {
	return clustertest.Release(t, releases[len(releases)-1].commit)
}

// Transactions may be cancelled for conflicts, so this test goes only by the promises.
func TestTransactionsAndIndexesStayRightThroughAnUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	older := lastRelease(t)
	rig := Start(t, cluster.Config{Binary: older, Controls: 3, Nodes: 3, Ceiling: 60}, client.Table{ReadBudget: 400, WriteBudget: 400})
	s := site{rig, t, older, clustertest.Binary(t)}
	ladders, err := s.Ladders(t.Context())
	Check(t, err)
	leagues, err := s.Leagues(t.Context())
	Check(t, err)
	keys := workload.Keys("trader", 24)
	traders := workload.Crowd{Table: Table, Keys: keys, Rate: 30, Mix: workload.Trades}
	traders.Bank = workload.Bank{Accounts: workload.Accounts(Table, keys), Partners: 3, Audited: true}
	s.Under(t.Context(), []workload.Crowd{traders}, s.rollThereAndBack, ladders, leagues, s.Splitter(2*time.Second))
	Verdict(t, s.Rig)
}
