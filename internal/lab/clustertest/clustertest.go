// Package clustertest starts clusters of real processes for tests.
package clustertest

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/short"
)

// startTimeout is far above the usual two seconds, for small machines that run many tests at once.
const startTimeout = 2 * time.Minute

// raceOptions make a member's race fail the test, as a crash. They also spare each command the second that it would sleep before it exits.
const raceOptions = "halt_on_error=1 atexit_sleep_ms=0"

// Main runs a package's tests, those that call t.Parallel a few at a time, and then removes
// the programs that they shared:
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
//
// Under -short it runs only the tests that are named as quick.
func Main(m *testing.M, quick ...string) {
	short.Only(quick...)
	if programs = os.Getenv(ProgramsVariable); programs == "" {
		var err error
		if programs, err = os.MkdirTemp("", "heatsink-bin-"); err != nil {
			panic(err)
		}
		defer os.RemoveAll(programs)
	}
	if Raced() {
		os.Setenv("GORACE", raceOptions)
	}
	_ = flag.Set("test.parallel", strconv.Itoa(sideBySide())) // a default: m.Run reads the command line
	m.Run()
}

// sideBySide is how many of one package's tests may run at once. Go's own rule, one for each core, would let
// clusters starve each other, and a starved node looks like a fault that the test didn't inflict.
// A light test needs about one core, and go test runs up to eight such packages at once.
func sideBySide() int { return max(1, runtime.GOMAXPROCS(0)/8) }

// Long reports whether the tests are to run at full size.
//
// That adds load, faults and the tests of memory; how many more bugs it finds was not measured. It is off by default because each
// cluster then needs about eight cores. Turn it on before a change lands, as .ci/run does. journal/bugs/h9-memory.md has a bug that
// only this size showed.
func Long() bool { return os.Getenv("HEATSINK_LONG_TESTS") != "" }

// Seed is what a test on real processes draws its requests and faults from. It is fixed, so that a change
// is not blamed for an older bug that a new seed happens on. HEATSINK_SEED sets another, as .ci/explore does.
func Seed() uint64 {
	if n, err := strconv.ParseUint(os.Getenv("HEATSINK_SEED"), 10, 64); err == nil {
		return n
	}
	return 1
}

// Start starts a cluster that ends with the test, filling in the Config's Binary and Dir.
// The test fails if a member has exited by itself, and a failed test shows the end of every log.
func Start(t testing.TB, cfg cluster.Config) *cluster.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	c, err := cluster.Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Kill()
		if err := c.Crashed(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, m := range c.Members() {
				fmt.Fprintf(t.Output(), "the log of %s (%s) ends:\n%s\n", m.Name, m.Address, m.LogTail(30))
			}
		}
	})
	return c
}

// Raced reports whether the tests, and so their clusters, run under the race detector.
func Raced() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
