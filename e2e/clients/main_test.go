// Package clients tests whole clusters against what clients can do to them: SDKs, storms, misuse and wrong dates.
package clients

import (
	"testing"

	"heatsink/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m, "TestTheSDKForGo") }
