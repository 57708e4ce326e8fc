package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/netns"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A command is a run of the program, whose output can be read once it has ended.
type command struct {
	*process.Process
	stdout, stderr bytes.Buffer
}

func start(t *testing.T, env []string, args ...string) *command {
	t.Helper()
	c, cmd := new(command), exec.Command(clustertest.Binary(t), args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), &c.stdout, &c.stderr
	var err error
	if c.Process, err = process.Start(cmd, nil); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Stop(time.Minute) })
	return c
}

func (c *command) mustSucceed(t *testing.T) string {
	t.Helper()
	if err := c.Wait(); err != nil {
		t.Fatalf("%v\n%s%s", err, &c.stdout, &c.stderr)
	}
	return c.stdout.String()
}

func eventually(t *testing.T, try func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		if time.Sleep(20 * time.Millisecond); ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}

func startDev(t *testing.T, dir string, env []string, flags ...string) (dev *command, manifest cluster.Manifest) {
	t.Helper()
	dev = start(t, env, append([]string{"dev", "--dir", dir, "--port=0"}, flags...)...)
	eventually(t, func(context.Context) (err error) {
		if !dev.Running() {
			t.Fatalf("dev has exited: %s", &dev.stderr)
		}
		manifest, err = cluster.ReadManifest(filepath.Join(dir, cluster.ManifestName))
		return err
	})
	return dev, manifest
}

func alive(p cluster.Process) bool { return syscall.Kill(p.Pid, 0) == nil }

// The members of a dev cluster are started by hand, on empty folders.
func TestAClusterServesOnlyOnceItIsFoundedAndIsFoundedOnce(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, manifest := startDev(t, dir, nil, "--nodes=3", "--controls=1", "--routers=1")
	dev.Signal(syscall.SIGTERM)
	dev.mustSucceed(t)
	control, c := manifest.Processes[0], client.New(manifest.Endpoints(), manifest.AccessKey, manifest.SecretKey)
	found := func() *command {
		return start(t, nil, "found", "--secrets", filepath.Join(dir, "secrets"), "--control", control.Address)
	}
	empty := func(processes ...cluster.Process) {
		for _, p := range processes {
			if err := os.RemoveAll(p.Dir); err != nil {
				t.Fatal(err)
			}
		}
	}
	startAll := func() (members []*command) {
		for _, p := range manifest.Processes {
			members = append(members, start(t, nil, p.Argv[1:]...))
		}
		return members
	}
	killAll := func(members []*command) {
		for _, m := range members {
			m.Kill()
		}
	}
	listTables := func(ctx context.Context) error { return c.Call(ctx, client.Dynamo+"ListTables", struct{}{}, nil) }
	wantRefusal := func(again *command) {
		t.Helper()
		if again.Wait() == nil || !strings.Contains(again.stderr.String(), "founded before") {
			t.Errorf("a second founding said %q", &again.stderr)
		}
	}

	empty(manifest.Processes...)
	members := startAll()
	eventually(t, func(ctx context.Context) error {
		if err := listTables(ctx); err == nil {
			t.Fatal("it serves without having been founded")
		} else if !strings.Contains(err.Error(), "heatsink found") {
			return err
		}
		return nil
	})
	if killAll(members); !strings.Contains(members[0].stderr.String(), "has not been founded") {
		t.Errorf("control logged %s", &members[0].stderr)
	}

	first := found() // before any other process
	members = startAll()
	first.mustSucceed(t)
	eventually(t, listTables)
	wantRefusal(found())

	killAll(members)
	empty(control)
	members = startAll()
	wantRefusal(found())
	eventually(t, listTables)

	killAll(members)
	empty(manifest.Processes...) // as if dev had been stopped before it could found the cluster
	startDev(t, dir, nil)
	eventually(t, listTables)
}

func TestDevServesAndResumes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, first := startDev(t, dir, []string{"HEATSINK_NODES=3"}, "--controls=1", "--routers=1", "--ceiling=700")
	if len(first.Processes) != 5 || strings.Contains(fmt.Sprint(first.Processes), first.SecretKey) {
		t.Fatalf("want 5 members and no secret among %v", first.Processes)
	}
	c := client.New(first.Endpoints(), first.AccessKey, first.SecretKey)
	key := map[string]any{"pk": map[string]string{"S": "ada"}}
	if err := c.CreateTable(t.Context(), client.Table{Name: "players", ReadBudget: 100, WriteBudget: 100}); err != nil {
		t.Fatal(err)
	}
	if err := c.Call(t.Context(), client.Dynamo+"PutItem", map[string]any{"TableName": "players", "Item": key}, nil); err != nil {
		t.Fatal(err)
	}
	read := func(ctx context.Context) error {
		var out struct{ Item map[string]any }
		err := c.Call(ctx, client.Dynamo+"GetItem", map[string]any{"TableName": "players", "Key": key, "ConsistentRead": true}, &out)
		if err == nil && out.Item == nil {
			t.Fatal("the item is gone")
		}
		return err
	}

	if second := start(t, nil, "dev", "--dir", dir, "--port=0"); second.Wait() == nil || !strings.Contains(second.stderr.String(), "still running") {
		t.Errorf("a second dev in the same folder said %q", &second.stderr)
	}

	router := first.Processes[4]
	if err := syscall.Kill(router.Pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	eventually(t, func(context.Context) error {
		if alive(router) {
			return fmt.Errorf("%s is still there", router.Name)
		}
		return nil
	})
	byHand := start(t, nil, router.Argv[1:]...)
	eventually(t, read)
	byHand.Kill()

	dev.Signal(syscall.SIGTERM)
	if out := dev.mustSucceed(t); !strings.Contains(out, first.SecretKey) || !strings.Contains(out, "router-0 has exited") {
		t.Errorf("dev printed %s", out)
	}
	if slices.ContainsFunc(first.Processes, alive) {
		t.Error("a member outlived dev")
	}

	_, second := startDev(t, dir, nil)
	if !slices.EqualFunc(first.Processes, second.Processes, func(a, b cluster.Process) bool { return slices.Equal(a.Argv, b.Argv) }) {
		t.Errorf("resumed as %v, from %v", second.Processes, first.Processes)
	}
	eventually(t, read)
}

func TestMistakesGetAClearError(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]string{
		"dev --nodes=2":                     "--nodes must be at least 3",
		"dev --access-key=a":                "--secret-key",
		"node --lisen=:1":                   `did you mean "--listen"`,
		"bench tournament --preset=nothing": `no preset "nothing"`,
		"bench tournament --overload=9":     "lower --overload",
		"bench budget --endpoints=host:1":   "needs --access-key",
	} {
		if c := start(t, nil, strings.Fields(line)...); c.Wait() == nil || !strings.Contains(c.stderr.String(), want) {
			t.Errorf("%s: said %q", line, &c.stderr)
		}
	}
}

// An operator's shell names the cluster that they look after. That must not aim a flood at it.
func TestOnlyAFlagAimsLoadAtARunningCluster(t *testing.T) {
	t.Parallel()
	help := start(t, nil, "bench", "peak", "--help").mustSucceed(t)
	if strings.Contains(help, "$HEATSINK_ENDPOINTS") || strings.Contains(help, "$HEATSINK_CLUSTER") {
		t.Error("the benchmark takes its target from the environment")
	}
}

// tinyOpening is too small to say anything about speed, and the tests ask nothing about it.
var tinyOpening = strings.Fields("bench tournament --openings=1 --budget=400 --steady=1 --hot-keys=5 --quiet-rate=20 --warm-up=0s --calm=1s --surge=2s --ramp=1s")

func TestBenchmarkOnAClusterOfItsOwn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	page, record := filepath.Join(dir, "report.html"), filepath.Join(dir, "record")
	out := start(t, nil, append(tinyOpening, "--nodes=3", "--routers=1", "--controls=1", "--html", page, "--record", record)...).mustSucceed(t)

	// Figures from older builds are compared by these names.
	const names = "tournament bystanders_refused others_refused " +
		"read_calm_p99_ms read_surge_p99_ms read_ratio read_ratio_worst read_ratio_first_2s " +
		"write_calm_p99_ms write_surge_p99_ms write_ratio write_ratio_worst write_ratio_first_2s " +
		"burst_ratio steady_ratio quiet_ratio ratio ratio_low ratio_high ratio_first_2s ratio_no_surge surge_p50_ms " +
		"longest_wait_ms quiet_longest_wait_ms hot_longest_answer_ms throttle_p50_ms throttle_p99_ms hot_failed " +
		"hot_served_pct hot_fairness partitions last_split_s cores budget_pct lag_p99_ms wrong undecided missed"
	lastLine := out[strings.LastIndex(out, "\ntournament "):]
	if !slices.EqualFunc(strings.Fields(lastLine), strings.Fields(names), func(got, name string) bool { return strings.Split(got, "=")[0] == name }) {
		t.Errorf("the last line is %s", lastLine)
	}
	if html, err := os.ReadFile(page); err != nil || !bytes.Contains(html, []byte("<svg")) {
		t.Errorf("no page with plots: %v", err)
	}
	if again := start(t, nil, "bench", "merge", record).mustSucceed(t); again != out {
		t.Errorf("the record gave\n%s\nand the run\n%s", again, out)
	}
}

// Only the links are on trial here: that traffic takes them, and that their faults bite.
func TestOverloadBenchmarkBreaksTheLinks(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"blackout", "delay"} {
		t.Run(fault, func(t *testing.T) {
			c := start(t, nil, strings.Fields("bench overload "+fault+
				" --preset=tiny --tables=5 --total-partitions=5 --packets=5000 --capacity=60 --calm=1s --for=4s --after=1s --delay=2s")...)
			if c.Wait() != nil && strings.Contains(c.stderr.String(), netns.ErrUnavailable.Error()) {
				t.Skip(&c.stderr)
			}
			out := c.mustSucceed(t)
			// Those that are due in the last second may be served in time, once the fault is over.
			if !regexp.MustCompile(` during_pct=[0-4]?\d[. ]`).MatchString(out) {
				t.Errorf("half of the requests were served during the fault:\n%s", out)
			}
		})
	}
}

// A request that the store rejects, or that the benchmark gets wrong, makes its case fail.
func TestSuiteSendsEveryKindOfNoise(t *testing.T) {
	t.Parallel()
	for _, noise := range []string{"costly", "invalid", "huge", "batches", "scans"} {
		t.Run(noise, func(t *testing.T) {
			t.Parallel()
			out := start(t, nil, "bench", "suite", "neighbour/"+noise, "--runs=1", "--clients=sdk",
				"--with=--routers=1 --controls=1 --warm-up=0s --calm=1s --surge=2100ms --quiet-rate=200 --callers=1 --list=100").mustSucceed(t)
			lines := strings.Split(strings.TrimSpace(out), "\n")
			if !strings.HasPrefix(lines[len(lines)-1], noise+"+sdk ") {
				t.Errorf("it ends with %s", lines[len(lines)-1])
			}
			// Only a timed request that reached a node has a stage as deep as the log.
			if !regexp.MustCompile(`reads, slowest 1%: calm( +\S+){8} +\d*\.?\d*[1-9]`).MatchString(out) {
				t.Errorf("no time was put down to the log:\n%s", out)
			}
		})
	}
}

func TestTheDiskBenchmarkGivesItsFigures(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	t.Parallel()
	out := start(t, nil, strings.Fields("bench disk --mb=8 --overwrite=0.2 --memory=2 --partitions=4 --rate=100 --warm-up=0s --calm=1s --surge=2100ms --parts=overwrite,refill,restart")...).mustSucceed(t)
	for _, figure := range []string{"written", "space", "refill_mb_s", "refill_ratio", "restart_s", "scan_mb_s", "node_peak_mib"} {
		if !regexp.MustCompile(" " + figure + `=[0.]*[1-9]`).MatchString(out) {
			t.Errorf("%s was not measured:\n%s", figure, out)
		}
	}
}

func TestTheDiskBenchmarkRebuildsALostZone(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	t.Parallel()
	out := start(t, nil, strings.Fields("bench disk --nodes=6 --mb=4 --memory=2 --partitions=4 --rate=100 --crowd=100 --warm-up=0s --calm=1s --surge=2100ms --parts=zone")...).mustSucceed(t)
	for _, figure := range []string{"zone_mb_s", "outage_read_p99_ms", "zone_read_p99_ms", "scan_mb_s"} {
		if !regexp.MustCompile(" " + figure + `=[0.]*[1-9]`).MatchString(out) {
			t.Errorf("%s was not measured:\n%s", figure, out)
		}
	}
}

func TestTheCrowdsBenchmarkChecksSeatsAndPages(t *testing.T) {
	t.Parallel()
	const flags = "--sign-ups=300 --scores=30 --queries=300 --runs=1 --nodes=3 --routers=1 --controls=1 --other-rate=50 --warm-up=0s --calm=1s --surge=2s --pin=cluster"
	out := start(t, nil, strings.Fields("bench crowd "+flags)...).mustSucceed(t)
	if !regexp.MustCompile(`sign-ups_a_second=[1-9].* queries_a_second=[1-9].* wrong=0`).MatchString(out) {
		t.Errorf("it printed\n%s", out)
	}
}
