package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// A key floods at five times a limit. Ten of its writes were with a leader that died, and their router must learn how they end.
func TestAHotKeysWriteThatIsInDoubtWaitsForItsTurn(t *testing.T) {
	if knownbug.Fails(t, "F10", `the rest refused as .*HOT_KEY`) {
		return
	}
	for name, n := range map[string]*lone{"budget": newLone(200, 1e6), "ceiling": newLone(1e6, 200)} {
		served, refused, longest := n.outcomes(5*time.Second, func(ms int) (counted, others []*wire.Request) {
			for ms == 3000 && len(counted) < 10 {
				req := write(7, 1)
				req.Retry = true
				counted = append(counted, req)
			}
			return counted, []*wire.Request{write(7, 1)}
		})
		if served != 10 || longest > 100*time.Millisecond {
			t.Errorf("at the %s, %d were served within %v, and the rest refused as %v", name, served, longest, refused)
		}
	}
}
