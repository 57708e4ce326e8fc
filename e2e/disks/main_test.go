// Package disks tests whole clusters against disks that fill up, stall, fail or are corrupt.
package disks

import (
	"testing"

	"heatsink/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
