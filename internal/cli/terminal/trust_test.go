package terminal

import (
	"strings"
	"testing"
	"testing/synctest"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

func TestNodesAreFoundThroughAControlThatWasWaitingToo(t *testing.T) {
	elected := false
	var out strings.Builder
	err := trustAll(t.Context(), &out, []string{"drained"}, func(address string) (*wire.DiskTrusted, error) {
		switch {
		case address != "control":
			return &wire.DiskTrusted{WasWaiting: address == "stranded", Others: []string{"control"}}, nil
		case elected:
			return &wire.DiskTrusted{Others: []string{"drained", "stranded"}}, nil
		}
		elected = true
		return &wire.DiskTrusted{WasWaiting: true, AskAgain: true}, nil
	})
	if got := out.String(); err != nil || !strings.Contains(got, "stranded was waiting") || !strings.Contains(got, "3 processes") {
		t.Errorf("%v, after %q", err, got)
	}
}

// Only an elected control process knows every node. A script sees the exit status, and not the warning.
func TestTrustDisksFailsIfItMayHaveMissedNodes(t *testing.T) {
	if knownbug.Fails(t, "H20") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		neverElected := func(string) (*wire.DiskTrusted, error) { return &wire.DiskTrusted{AskAgain: true}, nil }
		if err := trustAll(t.Context(), &out, []string{"control"}, neverElected); err == nil {
			t.Errorf("it succeeded, after %q", out.String())
		}
	})
}
