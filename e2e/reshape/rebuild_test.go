package reshape

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/node/replica"
	"heatsink/internal/sys/wait"
)

const blobBytes = 64 << 10

// blobs writes large items, outside the history, and remembers enough to say what each may hold in the end.
type blobs struct {
	rig *torture.Rig

	mu     sync.Mutex
	writes []blobWrite // a blob's content begins with the index of the write that made it
}

type blobWrite struct {
	blob         int
	began, acked time.Time // acked is zero unless it succeeded
}

func blobKey(n int) Fields { return Fields{"S": fmt.Sprint("blob", n)} }

func blobContent(write int) string { return fmt.Sprint(write, " ", strings.Repeat("x", blobBytes)) }

func (b *blobs) put(ctx context.Context, n int) error {
	b.mu.Lock()
	write := len(b.writes)
	b.writes = append(b.writes, blobWrite{blob: n, began: time.Now()})
	b.mu.Unlock()
	item := Fields{"pk": blobKey(n), "data": Fields{"S": blobContent(write)}}
	err := b.rig.Operator.Call(ctx, client.Dynamo+"PutItem", Fields{"TableName": Table, "Item": item}, nil)
	if err == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.writes[write].acked = time.Now()
	}
	return err
}

// ackedBytes counts the writes that both began and succeeded between two times.
func (b *blobs) ackedBytes(from, to time.Time) (bytes int) {
	for _, w := range b.writes {
		if w.began.After(from) && !w.acked.IsZero() && w.acked.Before(to) {
			bytes += blobBytes
		}
	}
	return bytes
}

// check wants a blob to be whole, and to come from a write that no later one is known to have replaced.
func (b *blobs) check(ctx context.Context, n int) error {
	var out struct {
		Item struct{ Data struct{ S string } }
	}
	get := Fields{"TableName": Table, "Key": Fields{"pk": blobKey(n)}, "ConsistentRead": true}
	if err := workload.Until(ctx, func() error { return b.rig.Operator.Call(ctx, client.Dynamo+"GetItem", get, &out) }); err != nil {
		return err
	}
	var write int
	content := out.Item.Data.S
	if _, err := fmt.Sscan(content, &write); err != nil || content != blobContent(write) || b.writes[write].blob != n {
		return fmt.Errorf("blob %d holds %d bytes that were never written to it: %.20q", n, len(content), content)
	}
	acked := b.writes[write].acked
	replaces := func(w blobWrite) bool { return w.blob == n && !w.acked.IsZero() && w.began.After(acked) }
	if later := slices.IndexFunc(b.writes, replaces); later >= 0 && !acked.IsZero() {
		return fmt.Errorf("blob %d holds write %d, and has lost write %d", n, write, later)
	}
	return nil
}

// While the snapshot is sent, more is written than a leader keeps of its log for a follower that is merely away.
func TestALargePartitionIsRebuiltUnderWrites(t *testing.T) {
	t.Parallel()
	const writers = 8
	// Under the race detector, routers can't even refuse the full rate in time. So the same bytes are written
	// during a snapshot that takes longer, since the partition is larger.
	slowdown := 1
	if clustertest.Raced() {
		slowdown = 4
	}
	interval := time.Duration(slowdown) * time.Second * blobBytes / (8 << 20)
	count, rate := Size(8*slowdown, 600)<<20/blobBytes, Size("1", "32")
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling, Flags: map[cluster.Role][]string{cluster.Node: {"--snapshot-rate", rate}}},
		client.Table{ReadBudget: 10_000, WriteBudget: 40_000, Partitions: 1})
	b := &blobs{rig: rig}
	var all sync.WaitGroup
	forEachBlob := func(do func(ctx context.Context, n int) error) {
		errs := make([]error, writers)
		for first := range writers {
			all.Go(func() {
				for n := first; n < count && errs[first] == nil; n += writers {
					errs[first] = do(Patiently(t), n)
				}
			})
		}
		all.Wait()
		Check(t, errors.Join(errs...))
	}
	forEachBlob(func(ctx context.Context, n int) error {
		return workload.Until(ctx, func() error { return b.put(ctx, n) })
	})
	overwrite := func(ctx context.Context) {
		defer all.Wait()
		for n, began := 0, time.Now(); wait.For(ctx, time.Until(began.Add(time.Duration(n)*interval))); n++ {
			all.Go(func() {
				// A machine that can't take them all may refuse the excess.
				if failure, ok := errors.AsType[*client.Error](b.put(ctx, n%count)); ok && !failure.Outcome.Retryable() {
					t.Errorf("a large write: %v", failure)
				}
			})
		}
	}
	_, followers := LeaderOf(t, rig)
	m, ms := followers[0], rig.Machines
	var wiped, rebuilt time.Time
	rig.Under(t.Context(), Players(), func(ctx context.Context) error {
		defer rig.Fault("empty-disk")()
		ms.Down(m)
		wiped = time.Now()
		err := errors.Join(m.Wipe(), ms.Up(m), AwaitAtLeast(Patiently(t), m, "heatsink_node_snapshots_total", 1), rig.AwaitHealth(ctx))
		rebuilt = time.Now()
		return err
	}, overwrite)
	written := b.ackedBytes(wiped, rebuilt)
	t.Logf("%d MiB were written in the %v that the rebuild took", written>>20, rebuilt.Sub(wiped).Round(time.Second))
	if kept := int(replica.DefaultLogLimits.Bytes); written <= kept {
		t.Errorf("that is no more than the %d MiB that a leader keeps anyway", kept>>20)
	}
	Verdict(t, rig)
	forEachBlob(b.check)
}
