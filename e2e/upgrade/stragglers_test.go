package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"

	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/level"
)

func (s site) awaitDown(m *cluster.Member) {
	s.t.Helper()
	Check(s.t, workload.Until(Patiently(s.t), func() error {
		u, err := s.describe()
		for _, member := range u.Members {
			if member.Address == m.Address && !member.Up {
				return nil
			}
		}
		return fmt.Errorf("%s is not shown as down: %v", m.Name, err)
	}))
}

func TestTheOlderBuildIsShutOutOnceTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	s := start(t, olderBuild(t), cluster.Config{Controls: 3}, 1)
	ms, ctx := s.Machines, Patiently(t)
	node, control, router := ms.Members(cluster.Node)[0], ms.Members(cluster.Control)[0], ms.Members(cluster.Router)[0]
	Check(t, EveryRouterWrites(ctx, s.Rig))
	Check(t, s.restart(ctx, s.newer, ms.Members()...))

	ms.Down(node)
	s.awaitDown(node)
	Check(t, s.wantObstacle(ctx, node.Address+" is down"))
	Check(t, s.up(ctx, s.newer, node))
	Check(t, s.finish(ctx))

	for _, m := range []*cluster.Member{node, control, router} {
		ms.Down(m)
		m.Argv[0] = s.older
		Check(t, ms.Up(m))
		s.wantStop(m)
		s.mend(m)
	}
	ms.Down(node) // with no folder to tell it, a process hears of the level from control
	Check(t, node.Wipe())
	node.Argv[0] = s.older
	Check(t, ms.Up(node))
	s.wantStop(node)
	s.mend(node)
	Verdict(t, s.Rig)
}

func TestAnOlderRouterThatControlHasForgottenIsRefusedByTheNodes(t *testing.T) {
	t.Parallel()
	s := start(t, olderBuild(t), cluster.Config{}, 1)
	ms, ctx := s.Machines, Patiently(t)
	const last = 2
	router := ms.Members(cluster.Router)[last]
	Check(t, s.restart(ctx, s.newer, ms.Others([]*cluster.Member{router})...))
	Check(t, EveryRouterWrites(ctx, s.Rig))

	ms.Separate([]*cluster.Member{router}, ms.Members(cluster.Control))
	s.awaitDown(router)
	Check(t, s.wantObstacle(ctx, router.Address+" is down"))
	_, err := s.command("remove", router.Address)
	Check(t, err)
	Check(t, s.finish(ctx))
	if a := s.Send(s.NewRequest(history.Append, Table, "probe-0"), last); a.Outcome.Decided() {
		t.Errorf("its streams were open already, and it was served: %v", &a)
	}
	ms.Heal()
	s.wantStop(router)
	s.mend(router)
	Verdict(t, s.Rig)
}

func TestAnOldCatalogDoesNotLowerTheLevel(t *testing.T) {
	t.Parallel()
	s := start(t, olderBuild(t), cluster.Config{}, 1)
	ms, ctx := s.Machines, Patiently(t)
	control, copied := ms.Members(cluster.Control)[0], filepath.Join(t.TempDir(), "control")
	Check(t, EveryRouterWrites(ctx, s.Rig))
	ms.Down(control)
	Check(t, control.CopyDisk(copied))
	Check(t, s.up(ctx, s.newer, control))
	Check(t, s.restart(ctx, s.newer, ms.Members(cluster.Node, cluster.Router)...))
	Check(t, s.finish(ctx))

	for _, program := range []string{s.older, s.newer} {
		Check(t, ms.PowerOff(control))
		Check(t, control.RestoreDisk(copied))
		control.Argv[0] = program
		Check(t, ms.Up(control))
		if program == s.older { // nothing in its folder says that it is too old
			s.wantStop(control)
		}
	}
	ms.Pardon(control)
	Check(t, workload.Until(ctx, func() error {
		u, err := s.describe()
		if err == nil && level.Level(u.Level) != level.Newest {
			err = fmt.Errorf("the cluster is at level %d", u.Level)
		}
		return err
	}))
	Verdict(t, s.Rig)
}
