// Package planted has tests that CI must fail, though go test passes or once passed them, beside some that it must pass.
package planted

import (
	"os/exec"
	"testing"

	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/verdict"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func marked(t *testing.T, script string) {
	if !knownbug.FailsSlowly(t, "X", verdict.Shown) {
		verdict.Require(t, exec.Command("sh", "-c", script))
	}
}

func TestShowsItsBug(t *testing.T)     { marked(t, "echo verdict: broken; exit 1") }
func TestMissesItsBug(t *testing.T)    { marked(t, "echo verdict: held") }
func TestCrashesAtOnce(t *testing.T)   { marked(t, "echo ModuleNotFoundError >&2; exit 1") }
func TestCrashesLater(t *testing.T)    { marked(t, "echo verdict: held; exit 1") }
func TestChecksNothing(t *testing.T)   { marked(t, "true") }
func TestSkips(t *testing.T)           { t.Skip("planted") }
func TestSkipsSilently(t *testing.T)   { t.SkipNow() }
func TestSkipsAsListed(t *testing.T)   { t.Skip("listed") }
func TestSkipsForAnother(t *testing.T) { t.Skip("not the listed reason") }

func TestSkipsAPart(t *testing.T) {
	t.Run("whole", func(t *testing.T) { t.Log("all is well") })
	t.Run("part", func(t *testing.T) {
		t.Run("deep", func(t *testing.T) { t.Parallel(); t.Skip("planted\nover two lines") })
	})
}

func TestQuotesASkip(t *testing.T) {
	t.Log("it said:\n=== RUN   TestQuotesASkip\n--- SKIP: TestQuotesASkip (0.00s)")
}
