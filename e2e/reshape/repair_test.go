package reshape

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/relay"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// pieces is enough that chance leaves a survivor under a quarter of them in one run of 40,000.
const pieces = 64

// startJustSplit returns a table whose many partitions share one leader and two followers, as a hot one's pieces do.
// Control is down, so that it stays so.
func startJustSplit(t *testing.T) (rig *torture.Rig, leader *cluster.Member, followers []*cluster.Member) {
	if !relay.Supported {
		t.Skip("links can't be cut here")
	}
	rig = Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	leader, followers = LeaderOf(t, rig)
	Check(t, EveryRouterWrites(Patiently(t), rig))
	rig.Machines.Down(rig.Machines.Members(cluster.Control)...)
	for i := range client.Hash(pieces - 1) {
		Check(t, Split(t.Context(), rig, math.MaxUint64/pieces*(i+1)))
	}
	Check(t, rig.AwaitHealth(t.Context()))
	return rig, leader, followers
}

// cutOff cuts the link between two nodes, and waits until the second has given the first up.
func cutOff(ctx context.Context, rig *torture.Rig, node, from *cluster.Member) error {
	rig.Machines.Silence([]*cluster.Member{node}, []*cluster.Member{from})
	return AwaitAtLeast(ctx, from, "heatsink_node_peers_dead", 1)
}

// sharedBy waits until the survivors lead every partition, and each at least a quarter.
func sharedBy(ctx context.Context, rig *torture.Rig, survivors []*cluster.Member) error {
	return workload.Until(ctx, func() error {
		partitions, err := rig.Describe(ctx, Table)
		led := map[string]int{}
		for _, p := range partitions {
			led[p.Leader]++
		}
		if a, b := led[survivors[0].Address], led[survivors[1].Address]; a+b < pieces || min(a, b) < pieces/4 {
			return errors.Join(err, fmt.Errorf("of %d partitions, the survivors lead %d and %d", pieces, a, b))
		}
		return nil
	})
}

func TestALostNodesLeadersLandOnBothSurvivors(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		mix     []history.Kind
		control bool // is needed
		fail    func(ctx context.Context, rig *torture.Rig, leader, follower *cluster.Member) error
	}{
		{name: "it crashes", mix: workload.Sessions, fail: func(_ context.Context, rig *torture.Rig, leader, _ *cluster.Member) error {
			rig.Machines.Down(leader)
			return nil
		}},
		{name: "it is stopped", mix: workload.Sessions, fail: func(_ context.Context, rig *torture.Rig, leader, _ *cluster.Member) error {
			return rig.Machines.Retire(leader)
		}},
		{name: "it pauses, and one survivor notices first", mix: []history.Kind{history.StrongRead},
			fail: func(ctx context.Context, rig *torture.Rig, leader, follower *cluster.Member) error {
				defer leader.Pause()
				return cutOff(ctx, rig, leader, follower)
			}},
		{name: "one survivor has missed writes", mix: workload.Sessions, control: true,
			fail: func(ctx context.Context, rig *torture.Rig, leader, follower *cluster.Member) error {
				err := errors.Join(cutOff(ctx, rig, leader, follower), rig.WriteAgain(ctx))
				rig.Machines.Down(leader)
				return errors.Join(err, rig.Machines.Up(rig.Machines.Members(cluster.Control)...))
			}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			rig, leader, followers := startJustSplit(t)
			ms, ctx := rig.Machines, Patiently(t)
			rig.Under(ctx, Crowd(workload.Keys("player", 2000), Size(300.0, 2000), c.mix), func(context.Context) error {
				wait.For(ctx, 300*time.Millisecond)
				defer rig.Fault("lost-leader")()
				err := errors.Join(c.fail(ctx, rig, leader, followers[0]), sharedBy(ctx, rig, followers))
				ms.Down(leader)
				ms.Heal()
				return errors.Join(err, ms.Up(leader))
			})
			Verdict(t, rig)
		})
	}
}

// With three replicas, a partition that has lost two has no majority, and nothing can be rebuilt. The most endangered
// of those that can be are the ones with trouble on a second node. Here that is a full disk, so they take no writes.
func TestTheMostEndangeredAreRebuiltFirst(t *testing.T) {
	t.Parallel()
	const atOnce = 16 // small replicas that one node takes
	flags := map[cluster.Role][]string{cluster.Control: {"--grace", "4s"}}
	rig := Start(t, cluster.Config{Nodes: 6, Ceiling: RoomyCeiling, Flags: flags}, client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 192})
	ms, ctx := rig.Machines, Patiently(t)
	dead, full := ms.Members(cluster.Node)[0], ms.Members(cluster.Node)[1]
	Check(t, full.Restart("--reserve", "1000000000")) // more than any disk has free
	Check(t, workload.Until(ctx, func() error {       // or it would wait for the dead one
		waiting, err := full.Metric(ctx, "heatsink_node_replicas_waiting")
		if waiting > 0 {
			return errors.New("its replicas have not recovered")
		}
		return err
	}))

	left := func() (endangered, others int, err error) {
		partitions, err := rig.Describe(ctx, Table)
		for _, p := range partitions {
			if slices.Contains(p.Replicas, dead.Address) && slices.Contains(p.Replicas, full.Address) {
				endangered++
			} else if slices.Contains(p.Replicas, dead.Address) {
				others++
			}
		}
		return endangered, others, err
	}
	endangeredAtFirst, othersAtFirst, err := left()
	Check(t, err)
	t.Logf("the node holds %d endangered replicas, and %d others", endangeredAtFirst, othersAtFirst)
	rig.Under(ctx, Players(), func(context.Context) error {
		defer rig.Fault("dead-until-replaced")()
		ms.Down(dead)
		err := workload.Until(ctx, func() error {
			endangered, others, err := left()
			// A few may go by before control has heard of every election. Those under way can end in any order.
			if rebuilt := othersAtFirst - others; err == nil && rebuilt > atOnce && endangered > atOnce {
				t.Errorf("%d others were rebuilt while %d of the most endangered waited", rebuilt, endangered)
			}
			if endangered+others > 0 {
				return fmt.Errorf("%d replicas have not been rebuilt", endangered+others)
			}
			return err
		})
		return errors.Join(err, full.Restart(), ms.Up(dead))
	})
	Verdict(t, rig)
}
