package main

import (
	"regexp"
	"strconv"
	"testing"

	"heatsink/internal/lab/knownbug"
)

// Their p99 may rise 1.2 times. The simulation can't show this, since no request there waits for a router's cores.
func TestAnotherTablesBatchesDoNotSlowQuietTables(t *testing.T) {
	if knownbug.FailsSlowly(t, "F13", `their p99 rose at least`) {
		return
	}
	out := start(t, nil, "bench", "neighbour", "--preset=batches", "--runs=1").mustSucceed(t)
	figure := regexp.MustCompile(` ratio_low=(\S+)`).FindStringSubmatch(out)
	if figure == nil {
		t.Fatalf("it gives no ratio:\n%s", out)
	}
	if least, err := strconv.ParseFloat(figure[1], 64); err != nil || least > 1.2 {
		t.Errorf("their p99 rose at least %s times:\n%s", figure[1], out)
	}
}
