package terminal

import (
	"strings"
	"testing"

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
