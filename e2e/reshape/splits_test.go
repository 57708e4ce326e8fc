package reshape

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

func TestSplitsUnderHeavyWrites(t *testing.T) {
	t.Parallel()
	rate := Size(500.0, 5000)
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	keys, hashes := Neighbours(t, rig, 100)
	points := ClosingIn(hashes, Size(8, 40))
	for i := 10; i < len(hashes); i += 10 {
		points = append(points, hashes[i])
	}
	began := time.Now()
	rig.Under(t.Context(), append(Crowd(keys, rate, workload.Increments), Crowd(keys, rate/5, []history.Kind{history.StrongRead})...),
		func(ctx context.Context) (err error) {
			for _, at := range points {
				wait.For(ctx, 400*time.Millisecond)
				err = errors.Join(err, Split(ctx, rig, at))
			}
			return err
		})
	elapsed, written := time.Since(began), map[uint64]bool{}
	for _, a := range rig.History().Attempts {
		if a.Kind.Writes() && a.Outcome.Decided() {
			written[a.Op] = true
		}
	}
	t.Logf("%.0f writes a second, of %.0f offered", float64(len(written))/elapsed.Seconds(), rate)
	if Verdict(t, rig).Replays == 0 {
		t.Error("no write was sent twice")
	}
}

// A split takes a few milliseconds, so the blows fall at every stage of one. Moves go on throughout.
func TestTheLeaderFailsDuringSplitsAndMoves(t *testing.T) {
	t.Parallel()
	blows := Size(8, 60)
	rig := Start(t, cluster.Config{Nodes: 6, Ceiling: RoomyCeiling}, Roomy)
	keys, hashes := Neighbours(t, rig, 50)
	rig.Under(t.Context(), Crowd(keys, Size(150.0, 2000), workload.Scores), func(ctx context.Context) error {
		for i, at := range ClosingIn(hashes, blows) {
			delay := 6 * time.Millisecond * time.Duration(i) / time.Duration(blows)
			if err := splitAndStrike(ctx, rig, at, delay, i/2%2 == 0); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, Patience)
		defer cancel()
		return workload.Until(ctx, func() error {
			if rig.Reshaped().Moves == 0 {
				return errors.New("no replica has moved")
			}
			return nil
		})
	}, rig.Mover(2*time.Second))
	Verdict(t, rig)
}

func splitAndStrike(ctx context.Context, rig *torture.Rig, at client.Hash, delay time.Duration, kill bool) error {
	partition, err := rig.Locate(ctx, Table, at)
	if err != nil {
		return err
	}
	leader, _ := rig.Machines.Group(partition)
	done := make(chan error, 1)
	go func() { done <- Split(ctx, rig, at) }()
	time.Sleep(delay)
	if kill {
		defer rig.Fault("kill-leader")()
		rig.Machines.Down(leader)
		time.Sleep(300 * time.Millisecond)
		err = rig.Machines.Up(leader)
	} else {
		defer rig.Fault("pause-leader")()
		leader.Pause()
		time.Sleep(1800 * time.Millisecond)
		leader.Resume()
	}
	return errors.Join(err, <-done)
}

func TestAFollowerMissesSeveralSplits(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	keys, hashes := Neighbours(t, rig, 50)
	ms := rig.Machines
	partition, err := rig.Locate(t.Context(), Table, 0)
	Check(t, err)
	leader, followers := ms.Group(partition)
	rig.Under(t.Context(), Crowd(keys, Size(200.0, 3000), workload.Scores), func(ctx context.Context) (err error) {
		defer rig.Fault("kill-each-replica")()
		ms.Down(followers[0])
		for _, at := range append(ClosingIn(hashes, 4), hashes[10], hashes[30], hashes[20]) {
			wait.For(ctx, Size(300*time.Millisecond, 3*time.Second))
			err = errors.Join(err, Split(ctx, rig, at))
		}
		if err = errors.Join(err, ms.Up(followers[0]), rig.AwaitHealth(ctx)); err != nil {
			return err
		}
		// With each of the others gone in turn, nothing can be served without the one that caught up.
		for _, other := range []*cluster.Member{leader, followers[1]} {
			ms.Down(other)
			err = errors.Join(err, EveryRouterWrites(Patiently(t), rig), rig.ReadBack(Patiently(t)), ms.Up(other), rig.AwaitHealth(ctx))
		}
		return err
	})
	Verdict(t, rig)
}

func TestOneKeyAtTenTimesTheCeilingSettles(t *testing.T) {
	t.Parallel()
	ceiling, watch := Size(30, 500), Size(10*time.Second, 2*time.Minute)
	rig := Start(t, cluster.Config{Ceiling: ceiling}, client.Table{ReadBudget: 3 * ceiling, WriteBudget: 3 * ceiling})
	hash, err := rig.Hash(t.Context(), Table, "final")
	Check(t, err)
	crowds := append(Crowd([]string{"final"}, float64(10*ceiling), workload.Scores),
		workload.Crowd{Table: Table, Keys: workload.Keys("player", 10*ceiling), Rate: float64(ceiling), Mix: workload.Sessions, Bystander: true})
	var splitsWhenAlone int
	rig.Under(t.Context(), crowds, func(ctx context.Context) error {
		err := workload.Until(Patiently(t), func() error {
			p, err := rig.Locate(ctx, Table, hash)
			if err == nil && p.FirstHash != p.LastHash {
				err = fmt.Errorf("the key still shares the partition %+v", p)
			}
			return err
		})
		splitsWhenAlone = rig.Reshaped().Splits
		wait.For(ctx, watch)
		return err
	})
	Verdict(t, rig)
	if splits := rig.Reshaped().Splits; splits != splitsWhenAlone {
		t.Errorf("the table grew by %d partitions after the key was alone", splits-splitsWhenAlone)
	}
	if partitions := ServedBy(rig, "final"); len(partitions) > 2 {
		t.Errorf("it took more than one step to cut the key out: it was served by %v", partitions)
	}
	// Any piece but the key and its two sides would let nothing more be served.
	if splitsWhenAlone != 2 {
		t.Errorf("the table grew by %d partitions, not 2", splitsWhenAlone)
	}
}
