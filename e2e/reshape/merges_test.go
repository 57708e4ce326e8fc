package reshape

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// merge insists on a merge, and every router must then know of it.
func merge(ctx context.Context, rig *torture.Rig, at client.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	if err := workload.Until(ctx, func() error { return rig.Operator.Merge(ctx, Table, at) }); err != nil {
		return err
	}
	return workload.Until(ctx, func() error {
		p, err := rig.Locate(ctx, Table, at)
		if err == nil && p.FirstHash == at {
			err = fmt.Errorf("the merge at %016x was acknowledged, but the partition there is %+v", at, p)
		}
		return err
	})
}

// The table begins with its partitions on different nodes, so the first merges need moves.
func TestMergesUnderHeavyWritesRefuseNothing(t *testing.T) {
	t.Parallel()
	shape := Roomy
	shape.Partitions = 4
	rig := Start(t, cluster.Config{Nodes: 6, Ceiling: RoomyCeiling}, shape)
	keys, hashes := Neighbours(t, rig, 100)
	partitions, err := rig.Describe(t.Context(), Table)
	Check(t, err)
	if !slices.ContainsFunc(partitions, func(p client.Partition) bool { return !slices.Contains(p.Replicas, partitions[0].Leader) }) {
		t.Fatalf("no merge of these would need a move: %+v", partitions)
	}
	rig.Under(t.Context(), Crowd(keys, Size(500.0, 5000), workload.Scores), func(ctx context.Context) (err error) {
		for _, p := range partitions[1:] {
			err = errors.Join(err, merge(ctx, rig, p.FirstHash))
		}
		for i := range Size(8, 40) {
			at := hashes[(1+i*37)%len(hashes)]
			err = errors.Join(err, Split(ctx, rig, at))
			wait.For(ctx, 200*time.Millisecond)
			err = errors.Join(err, merge(ctx, rig, at))
		}
		return err
	})
	ServedThroughout(t, Verdict(t, rig))
}

// The blows fall at every stage of a merge. The dead leader stays down until the others have served every key.
func TestTheLeaderDiesDuringMerges(t *testing.T) {
	t.Parallel()
	blows := Size(6, 40)
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	keys, hashes := Neighbours(t, rig, 20)
	at := hashes[len(hashes)/2]
	rig.Under(t.Context(), Crowd(keys, Size(150.0, 2000), workload.Scores), func(ctx context.Context) error {
		for i := range blows {
			if err := errors.Join(Split(ctx, rig, at), rig.AwaitHealth(ctx)); err != nil {
				return err
			}
			leader, _ := LeaderOf(t, rig)
			done, over := make(chan error, 1), rig.Fault("kill-leader")
			go func() { done <- merge(ctx, rig, at) }()
			time.Sleep(30 * time.Millisecond * time.Duration(i) / time.Duration(blows))
			rig.Machines.Down(leader)
			err := errors.Join(rig.ReadBack(Patiently(t)), rig.Machines.Up(leader), <-done)
			if over(); err != nil {
				return err
			}
		}
		return nil
	})
	Verdict(t, rig)
}

func TestATableComesOutOfASurgeAsItWentIn(t *testing.T) {
	t.Parallel()
	ceiling := Size(50, 500)
	cfg := cluster.Config{Nodes: 6, Ceiling: ceiling, Flags: map[cluster.Role][]string{cluster.Control: {"--merge-after", "2s"}}}
	rig := Start(t, cfg, client.Table{ReadBudget: 3 * ceiling, WriteBudget: 3 * ceiling})
	boundaries := func() (starts []client.Hash) {
		partitions, _ := rig.Describe(t.Context(), Table)
		for _, p := range partitions {
			starts = append(starts, p.FirstHash)
		}
		return starts
	}
	began := boundaries()
	await := func(split bool) func(context.Context) error {
		return func(context.Context) error {
			return workload.Until(Patiently(t), func() error {
				if now := boundaries(); now == nil || slices.Equal(now, began) == split {
					return fmt.Errorf("the table began with %x, and has %x", began, now)
				}
				return nil
			})
		}
	}
	players := workload.Crowd{Table: Table, Keys: workload.Keys("player", 10*ceiling), Rate: float64(ceiling), Mix: workload.Sessions, Bystander: true}
	hot, _ := Neighbours(t, rig, 10)
	rig.Under(t.Context(), append(Crowd(hot, float64(3*ceiling), workload.Scores), players), await(true))
	rig.Under(t.Context(), []workload.Crowd{players}, await(false))

	var heat struct{ Splits []struct{ Reason string } }
	Check(t, rig.Operator.Call(t.Context(), client.Operator+"DescribeHeat", map[string]any{"TableName": Table}, &heat))
	if len(heat.Splits) == 0 || !strings.HasPrefix(heat.Splits[0].Reason, "cooled") {
		t.Errorf("the latest change is not a merge with its reason: %v", heat.Splits)
	}
	if err := rig.Operator.Merge(t.Context(), Table, began[1]); err == nil || !strings.Contains(err.Error(), "ValidationException") {
		t.Errorf("a merge beyond what the budget allows: %v", err)
	}
	Verdict(t, rig) // last, since it reads and rewrites every key as fast as it can, which may rightly split the table again
}
