// Package reshape tests whole clusters against splits, merges, moves and rebuilding.
package reshape

import (
	"testing"

	"heatsink/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
