package reshape

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

const blobBytes = 64 << 10

// putBlob writes a large item, outside the history.
func putBlob(ctx context.Context, rig *torture.Rig, n int) error {
	item := map[string]map[string]string{"pk": {"S": fmt.Sprint("blob", n)}, "data": {"S": strings.Repeat("x", blobBytes)}}
	return rig.Operator.Call(ctx, client.Dynamo+"PutItem", map[string]any{"TableName": Table, "Item": item}, &struct{}{})
}

// While the snapshot is sent, more is written than a leader keeps of its log for a follower that is merely away.
func TestALargePartitionIsRebuiltUnderWrites(t *testing.T) {
	if clustertest.Raced() {
		t.Skip("under the race detector the cluster can take only a tenth of these writes")
	}
	t.Parallel()
	const writers, bytesPerSecond = 8, 8 << 20
	blobs, rate := Size(8, 600)<<20/blobBytes, Size("1", "32")
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling, Flags: map[cluster.Role][]string{cluster.Node: {"--snapshot-rate", rate}}},
		client.Table{ReadBudget: 10_000, WriteBudget: 40_000, Partitions: 1})
	var all sync.WaitGroup
	for first := range writers {
		all.Go(func() {
			for n := first; n < blobs; n += writers {
				_ = workload.Until(Patiently(t), func() error { return putBlob(t.Context(), rig, n) })
			}
		})
	}
	all.Wait()
	var written atomic.Int64
	overwrite := func(ctx context.Context) {
		defer all.Wait()
		for n, began := 0, time.Now(); wait.For(ctx, time.Until(began.Add(time.Duration(n)*time.Second*blobBytes/bytesPerSecond))); n++ {
			all.Go(func() {
				if putBlob(ctx, rig, n%blobs) == nil {
					written.Add(blobBytes)
				}
			})
		}
	}
	_, followers := LeaderOf(t, rig)
	m, ms := followers[0], rig.Machines
	rig.Under(t.Context(), Players(), func(ctx context.Context) error {
		defer rig.Fault("empty-disk")()
		ms.Down(m)
		return errors.Join(m.Wipe(), ms.Up(m), AwaitAtLeast(Patiently(t), m, "heatsink_node_snapshots_total", 1), rig.AwaitHealth(ctx))
	}, overwrite)
	t.Logf("%d MiB were written meanwhile", written.Load()>>20)
	Verdict(t, rig)
}
