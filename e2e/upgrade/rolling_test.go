package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

const zones = 3

// zone returns a third of every role. For nodes that is the zone which they name.
func (s site) zone(n int) (members []*cluster.Member) {
	for _, role := range cluster.Roles {
		for i, m := range s.Machines.Members(role) {
			if i%zones == n {
				members = append(members, m)
			}
		}
	}
	return members
}

func TestAnUpgradeFromTheLastReleaseRefusesNothingAndCanBeTakenBack(t *testing.T) {
	upgradeAndTakeItBack(t, lastRelease)
}

func TestAnUpgradeFromRelease04RefusesNothingAndCanBeTakenBack(t *testing.T) {
	upgradeAndTakeItBack(t, func(t *testing.T) string { return clustertest.Release(t, release04) })
}

func upgradeAndTakeItBack(t *testing.T, older func(*testing.T) string) {
	t.Parallel()
	s := start(t, older(t), cluster.Config{Controls: 3, Nodes: 6, Backups: "file://" + t.TempDir()}, 12)
	s.Under(t.Context(), Crowd(workload.Keys("player", 500), Size(100.0, 2000), workload.Sessions), s.rollThereAndBack)
	Verdict(t, s.Rig)
	wantAllServed(t, s.History())
}

// rollThereAndBack upgrades one zone at a time, with a crash on the way, and takes that back. Then it upgrades for good.
func (s site) rollThereAndBack(ctx context.Context) error {
	splits := 0
	roll := func(program string, zones ...int) error {
		for _, n := range zones {
			splits++ // so that logs hold more than writes
			if err := errors.Join(s.restart(ctx, program, s.zone(n)...), Split(ctx, s.Rig, client.Hash(splits)<<60+1)); err != nil {
				return fmt.Errorf("zone %d: %w", n, err)
			}
		}
		return nil
	}
	for i, step := range []func() error{
		func() error { return roll(s.newer, 0, 1) },
		func() error { return s.wantObstacle(ctx, "upgrade it") },
		func() error { return s.killLeader(ctx) },
		func() error { return roll(s.newer, 2) },
		func() error { return s.wantFinished(false) },
		func() error { return roll(s.older, 2, 1, 0) },
		func() error { return roll(s.newer, 0, 1, 2) },
		func() error { return s.finish(ctx) },
		func() error { return s.wantFinished(true) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	wait.For(ctx, time.Second)
	return nil
}

// killLeader crashes a node that leads, and starts it again on the build that it had.
func (s site) killLeader(ctx context.Context) error {
	leader, _ := LeaderOf(s.t, s.Rig)
	defer s.Begin(history.Fault{Kind: "kill-leader", Itemized: true})()
	s.Machines.Down(leader)
	wait.For(ctx, time.Second)
	return s.up(ctx, leader.Argv[0], leader)
}

// wantAllServed allows only what a load balancer would hide: a connection to a router that is being restarted may fail.
func wantAllServed(t *testing.T, h *history.History) {
	failed := slices.DeleteFunc(h.Attempts, func(a history.Attempt) bool {
		lost := a.Outcome == history.Unsent || a.Outcome == history.Unanswered
		return a.Outcome.Decided() || lost && slices.ContainsFunc(h.Faults, func(f history.Fault) bool {
			return slices.Contains(f.Targets, a.Router) && a.Sent <= f.To && f.From <= a.Ended
		})
	})
	for _, a := range failed[:min(len(failed), 10)] {
		t.Errorf("one of %d attempts that were not served: %v: %s", len(failed), &a, cmp.Or(a.Detail, "no reason"))
	}
}

func (s site) wantFinished(finished bool) error {
	u, err := s.describe()
	if err == nil && (level.Level(u.Level) == level.Newest) != finished {
		err = fmt.Errorf("the cluster is at level %d", u.Level)
	}
	return err
}
