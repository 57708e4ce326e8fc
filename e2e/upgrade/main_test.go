// Package upgrade tests clusters whose processes run two builds, and the folders of earlier releases.
package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/router/inspect"
	"heatsink/internal/sys/level"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A site is a cluster that began on the older of two builds.
type site struct {
	*torture.Rig
	t            *testing.T
	older, newer string
}

// olderBuild returns this source, built to support one level less: it treats that level's fields as unknown.
func olderBuild(t *testing.T) string {
	flag := fmt.Sprintf("-ldflags=-X heatsink/internal/sys/level.newest=%d", level.Newest-1)
	return clustertest.Program(t, clustertest.Build{Name: fmt.Sprint("level-", level.Newest-1), Flags: []string{flag}, Raced: clustertest.Raced()})
}

func start(t *testing.T, older string, cfg cluster.Config, partitions int) site {
	cfg.Binary, cfg.Ceiling = older, RoomyCeiling
	shape := Roomy
	shape.Partitions = partitions
	return site{Start(t, cfg, shape), t, older, clustertest.Binary(t)}
}

// restart stops the members together, and starts them on a build.
func (s site) restart(ctx context.Context, program string, members ...*cluster.Member) error {
	stops := make(chan error, len(members))
	for _, m := range members {
		if m.Role == cluster.Router {
			defer s.Begin(history.Fault{Kind: "router-out", Targets: []string{m.Address}, Itemized: true})()
		}
		go func() { stops <- s.Machines.Retire(m) }()
	}
	var err error
	for range members {
		err = errors.Join(err, <-stops)
	}
	return errors.Join(err, s.up(ctx, program, members...))
}

// up starts members that are down, and waits as the runbook says to.
func (s site) up(ctx context.Context, program string, members ...*cluster.Member) error {
	for _, m := range members {
		m.Argv[0] = program
	}
	if err := s.Machines.Up(members...); err != nil {
		return err
	}
	return errors.Join(s.Machines.AwaitReady(ctx, members...), s.AwaitHealth(ctx))
}

// command runs one of the operator's, through the first router.
func (s site) command(args ...string) (string, error) {
	args = append(args, "--cluster", filepath.Join(s.Machines.Dir(), cluster.ManifestName), "--endpoints", s.Machines.Members(cluster.Router)[0].Address)
	out, err := exec.Command(s.newer, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, out)
	}
	return string(out), err
}

func (s site) describe() (u inspect.Upgrade, err error) {
	out, err := s.command("upgrade", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(out), &u)
	}
	return u, err
}

// finish insists, since a process that has just started may have yet to report.
func (s site) finish(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return workload.Until(ctx, func() error {
		out, err := s.command("upgrade", "--finish")
		if err == nil && !strings.Contains(out, fmt.Sprintf("is at level %d", level.Newest)) {
			err = errors.New(out)
		}
		return err
	})
}

// wantObstacle waits until --finish is refused for the reason. It must never succeed meanwhile.
func (s site) wantObstacle(ctx context.Context, reason string) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	finished := false
	err := workload.Until(ctx, func() error {
		_, err := s.command("upgrade", "--finish")
		if finished = err == nil; finished || strings.Contains(err.Error(), reason) {
			return nil
		}
		return err
	})
	if finished {
		return fmt.Errorf("the upgrade was finished, though %s", reason)
	}
	return err
}

// wantStop waits for a member that is too old to stop by itself, and to say why.
func (s site) wantStop(m *cluster.Member) {
	s.t.Helper()
	s.wantStopSaying(m, fmt.Sprintf("upgraded to level %d, and this build supports levels up to %d", level.Newest, level.Newest-1))
}

func (s site) wantStopSaying(m *cluster.Member, why string) {
	s.t.Helper()
	select {
	case <-m.Done():
	case <-Patiently(s.t).Done():
		s.t.Fatalf("%s runs on, though it doesn't support the cluster's level", m.Name)
	}
	if err := m.Crashed(); err == nil || !strings.Contains(m.LogTail(3), why) || !strings.Contains(err.Error(), "exit status 1") {
		s.t.Errorf("%s doesn't say %q: %v", m.Name, why, err)
	}
	s.Machines.Down(m)
}

// mend starts a member that wantStop has seen stop on the newer build.
func (s site) mend(members ...*cluster.Member) {
	s.t.Helper()
	Check(s.t, s.up(Patiently(s.t), s.newer, members...))
	for _, m := range members {
		s.Machines.Pardon(m)
	}
}
