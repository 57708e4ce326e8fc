package torture

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/workload"
)

// Most faults are undone before the cluster has to serve. In these, some members stay down until the rest have served without them.

// probeKeys is how many keys of each table must take a write.
const probeKeys = 24

// restartsBesideTheDead restarts the two replicas that a busy partition has left, and the two control processes.
func restartsBesideTheDead(e *episode) error {
	controls := e.Members(cluster.Control)
	return e.without([]member{e.followers[1], controls[0]}, func(serves func() error) error {
		for _, pair := range [][]member{{e.leader, e.followers[0]}, controls[1:]} {
			for _, members := range [][]member{pair[:1], pair[1:], pair} {
				e.wait(0, 1500)
				e.Machines.Down(members...)
				if err := errors.Join(e.Up(members...), serves()); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// rollingRestartInTheDark is an upgrade of everything, routers included, while one zone and one control process are off.
func rollingRestartInTheDark(e *episode) error {
	dark := slices.DeleteFunc(e.Members(cluster.Node), func(m member) bool { return m.Zone != e.leader.Zone })
	dark = append(dark, e.any(cluster.Control))
	return e.without(dark, func(serves func() error) error {
		for _, m := range e.Others(dark) {
			over := e.excuse(m)
			err := errors.Join(e.Retire(m), e.Up(m), e.AwaitReady(e.ctx, m))
			if over(); err != nil {
				return err
			}
			if err := serves(); err != nil {
				return err
			}
		}
		return nil
	})
}

func powerCut(e *episode) error {
	defer e.excuse(e.Members()...)()
	return errors.Join(e.blackout(e.Members()...), e.AwaitReady(e.ctx, e.Members()...))
}

// powerCutAndOneStaysDown leaves nobody with a proof. One command, given once, must be enough.
func powerCutAndOneStaysDown(e *episode) error {
	if err := awaitReplicated(e); err != nil {
		return err
	}
	dead := []member{e.leader, e.any(cluster.Control)}
	return e.without(dead, func(serves func() error) error {
		e.hold() // it misses splits
		defer e.excuse(e.Members()...)()
		if err := e.blackout(e.Others(dead)...); err != nil {
			return err
		}
		e.wait(3000, 4000) // as an operator would take at the least
		if err := e.trustDisks(e.followers[0]); err != nil {
			return err
		}
		return errors.Join(serves(), e.AwaitReady(e.ctx, e.Members(cluster.Router)...))
	})
}

// awaitReplicated outlasts the few seconds for which a node that has caught up from an old disk still takes no operator's word.
//
// A zone's only node isn't replicated until it has got back all that a drain took, and drains that went on could put that off for ever.
func awaitReplicated(e *episode) error {
	e.rig.noDrains.Store(true)
	defer e.rig.noDrains.Store(false)
	ctx, cancel := context.WithTimeout(e.ctx, recoveryLimit)
	defer cancel()
	return workload.Until(ctx, func() error {
		for _, m := range e.Members(cluster.Node) {
			if _, err := m.Get(ctx, "/replicatedz"); err != nil {
				return fmt.Errorf("%s: %w", m.Name, err)
			}
		}
		return nil
	})
}

// trustDisks gives the command that a waiting member names.
func (e *episode) trustDisks(waiting member) error {
	if out, err := exec.CommandContext(e.ctx, waiting.Argv[0], "trust-disks", "--yes", "--secrets", e.Secrets(), waiting.Address).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func (e *episode) blackout(members ...member) error {
	err := e.PowerOff(members...)
	e.wait(0, 1000)
	return errors.Join(err, e.Up(members...))
}

// without keeps members down while meanwhile runs. That is given a function which waits
// until control, and each partition that has a majority up, have served.
func (e *episode) without(dead []member, meanwhile func(serves func() error) error) error {
	if len(e.Members(cluster.Control)) < 3 {
		return errors.New("this fault needs three control processes")
	}
	if err := e.PowerOff(dead...); err != nil {
		return err
	}
	err := meanwhile(func() error {
		ctx, cancel := context.WithTimeout(e.ctx, recoveryLimit)
		defer cancel()
		began := time.Now()
		for _, table := range e.rig.tables {
			if err := workload.Until(ctx, func() error { return e.probe(ctx, table.Name, dead) }); err != nil {
				return fmt.Errorf("a majority is up, and doesn't serve: %w", err)
			}
		}
		err := workload.Until(ctx, func() error { return e.rig.Operator.Call(ctx, client.Operator+"DescribeCluster", struct{}{}, new(any)) })
		slog.Info("served without the dead", "after", time.Since(began).Round(10*time.Millisecond))
		return err
	})
	return errors.Join(err, e.Up(dead...))
}

// probe wants a leader for each partition of the table that has a majority up, and writes to some of them.
func (e *episode) probe(ctx context.Context, table string, dead []member) error {
	keys := workload.Keys("majority", probeKeys)
	partitions, err := e.rig.Describe(ctx, table)
	if err != nil {
		return err
	}
	hashes, err := e.rig.Operator.Hashes(ctx, table, keys)
	if err != nil {
		return err
	}
	for _, p := range partitions {
		if down := slices.DeleteFunc(slices.Clone(dead), func(m member) bool { return !slices.Contains(p.Replicas, m.Address) }); len(down) > 1 {
			continue
		}
		if p.Leader == "" {
			return fmt.Errorf("%s has the partition %+v", table, p)
		}
		if i := slices.IndexFunc(hashes, func(h client.Hash) bool { return p.FirstHash <= h && h <= p.LastHash }); i >= 0 {
			if a := e.rig.Send(e.rig.NewRequest(history.Put, table, keys[i]), i); !a.Outcome.Decided() {
				return fmt.Errorf("%v: %s", &a, a.Detail)
			}
		}
	}
	return nil
}
