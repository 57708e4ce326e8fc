// Package e2e tests whole clusters of real processes from the outside. Most tests
// record every attempt of their clients and check it against every promise.
// Here are crashes, pauses and cuts; each folder has another subject.
//
// The tests run under light load, to suit a small machine, and side by side as far as its cores allow.
// HEATSINK_LONG_TESTS=1 runs them at full size, for which each needs about eight cores.
package e2e

import (
	"testing"

	"heatsink/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
