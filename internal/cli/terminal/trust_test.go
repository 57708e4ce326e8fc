package terminal

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

// The operator's word covers only the control processes that it reaches, and one may have been started a moment ago.
func TestTrustDisksTellsAControlProcessThatWasStillStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		var told atomic.Bool
		began := time.Now()
		err := trustAll(t.Context(), &out, []string{"first"}, func(address string) (*wire.DiskTrusted, error) {
			if address == "second" && time.Since(began) < time.Second {
				return nil, errors.New("connection refused")
			}
			elected := told.Load()
			if address == "second" {
				told.Store(true)
			}
			return &wire.DiskTrusted{Elected: elected, AskAgain: !elected, Others: []string{"first", "second"}}, nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}

// A control process that is not elected knows no node. A script sees the exit status, and not the warning.
func TestTrustDisksFailsIfItMayHaveMissedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		neverElected := func(string) (*wire.DiskTrusted, error) { return &wire.DiskTrusted{AskAgain: true}, nil }
		if err := trustAll(t.Context(), &out, []string{"control"}, neverElected); err == nil {
			t.Errorf("it succeeded, after %q", out.String())
		}
	})
}

func TestTrustDisksSucceedsOnlyIfEveryRunningNodeWasTold(t *testing.T) {
	others := []string{"control", "node", "silent"}
	for name, c := range map[string]struct {
		partial  bool
		heardFor time.Duration // how long the node goes on hearing from the silent one
		succeeds bool
	}{
		"control and one node are down":      {succeeds: true},
		"the node has just died":             {heardFor: 3 * time.Second, succeeds: true},
		"the node runs, out of reach":        {heardFor: time.Hour},
		"control has never listed the nodes": {partial: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var out strings.Builder
			began := time.Now()
			err := trustAll(t.Context(), &out, []string{"node"}, func(address string) (*wire.DiskTrusted, error) {
				if address != "node" {
					time.Sleep(directTimeout)
					return nil, errors.New("no answer")
				}
				answer := &wire.DiskTrusted{WasWaiting: true, Others: others, Partial: c.partial}
				if time.Since(began) < c.heardFor {
					answer.Running = []string{"silent"}
				}
				return answer, nil
			})
			if (err == nil) != c.succeeds || !strings.Contains(out.String(), "node was waiting") || time.Since(began) > time.Minute {
				t.Errorf("%s: %v, after %v and %q", name, err, time.Since(began), out.String())
			}
		})
	}
}

func TestTrustDisksWaitsForASlowElectionRatherThanFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		began := time.Now()
		err := trustAll(t.Context(), &out, []string{"control"}, func(string) (*wire.DiskTrusted, error) {
			elected := time.Since(began) > 20*time.Second
			return &wire.DiskTrusted{Elected: elected, AskAgain: !elected}, nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}

// It would go on waiting, and the catalog with it.
func TestTrustDisksFailsIfItHasMissedAControlProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		err := trustAll(t.Context(), &out, []string{"node"}, func(address string) (*wire.DiskTrusted, error) {
			if address != "node" {
				return nil, errors.New("no route")
			}
			return &wire.DiskTrusted{Others: []string{"control"}, RunningControls: []string{"control"}}, nil
		})
		if err == nil || !strings.Contains(err.Error(), "didn't answer: control") {
			t.Errorf("%v, after %q", err, out.String())
		}
	})
}

// After a power cut one node and one control process stay down, and another is slow to open its store.
func TestTrustDisksWaitsForAProcessThatIsStillOpeningItsStore(t *testing.T) {
	controls := []string{"control", "slow control", "dead control"}
	others := append([]string{"named node", "slow node", "dead node"}, controls...)
	for _, slow := range []string{"named node", "slow node", "slow control", "nobody"} {
		synctest.Test(t, func(t *testing.T) {
			const opening = 12 * time.Second
			var out strings.Builder
			began := time.Now()
			err := trustAll(t.Context(), &out, others[:1], func(address string) (*wire.DiskTrusted, error) {
				if strings.HasPrefix(address, "dead") || address == slow && time.Since(began) < opening {
					return nil, errors.New("connect: connection refused")
				}
				return &wire.DiskTrusted{WasWaiting: true, Others: others, Controls: controls}, nil
			})
			took := time.Since(began)
			if err != nil || !strings.Contains(out.String(), "4 processes trust") || took > opening+time.Second || slow == "nobody" && took > 0 {
				t.Errorf("%s is slow: %v, after %v and %q", slow, err, took, out.String())
			}
		})
	}
}

func TestTrustDisksFailsAtOnceWithTheWrongSecrets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := trustAll(t.Context(), new(strings.Builder), []string{"node"}, func(string) (*wire.DiskTrusted, error) { return nil, errors.New("tls: bad certificate") })
		if err == nil || time.Since(began) > 0 {
			t.Errorf("%v, after %v", err, time.Since(began))
		}
	})
}

func TestTrustDisksWaitsForAStartingNodeThoughNoOtherWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		began := time.Now()
		err := trustAll(t.Context(), &out, []string{"marked"}, func(address string) (*wire.DiskTrusted, error) {
			if address == "dead" || address == "rebooted" && time.Since(began) < 12*time.Second {
				return nil, errors.New("connect: connection refused")
			}
			return &wire.DiskTrusted{WasWaiting: address == "rebooted", Others: []string{"marked", "rebooted", "dead"}}, nil
		})
		if err != nil || !strings.Contains(out.String(), "rebooted was waiting") {
			t.Errorf("%v, after %q", err, out.String())
		}
	})
}
