package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/relay"
	"heatsink/internal/sys/wait"
)

// Torture heals its cuts before it asks for service. Here every router must be served while they last.
func TestNoCutLeavesAUselessLeader(t *testing.T) {
	t.Parallel()
	if !relay.Supported {
		t.Skip("links can't be cut here")
	}
	type members = []*cluster.Member
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, routers := rig.Machines, rig.Machines.Members(cluster.Router)
	both := func(these, those members) { ms.Silence(these, those); ms.Silence(those, these) }
	for name, cut := range map[string]func(leader, followers members){
		"from its followers":            func(l, f members) { both(l, f) },
		"from one follower":             func(l, f members) { both(l, f[:1]) },
		"it can't hear them":            func(l, f members) { ms.Silence(f, l) },
		"they can't hear it":            func(l, f members) { ms.Silence(l, f) },
		"one each way":                  func(l, f members) { ms.Silence(l, f[:1]); ms.Silence(f[1:], l) },
		"from the routers":              func(l, _ members) { both(l, routers) },
		"from one router":               func(l, _ members) { both(l, routers[:1]) },
		"the routers can't hear it":     func(l, _ members) { ms.Silence(l, routers) },
		"from routers and one follower": func(l, f members) { both(l, routers); both(l, f[:1]) },
	} {
		leader, followers := LeaderOf(t, rig)
		rig.Under(t.Context(), Players(), func(context.Context) error {
			over := rig.Fault("cut " + name)
			wait.For(t.Context(), 300*time.Millisecond)
			cut(members{leader}, followers)
			began := time.Now()
			err := EveryRouterWrites(Patiently(t), rig)
			t.Logf("%s: served after %v", name, time.Since(began).Round(10*time.Millisecond))
			ms.Heal()
			over()
			return errors.Join(err, rig.AwaitHealth(t.Context()))
		})
	}
	Verdict(t, rig)
}
