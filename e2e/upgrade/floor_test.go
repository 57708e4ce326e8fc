package upgrade

import (
	"testing"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
)

// A lone control process has no peer to tell it the level, and hears it from the members.
func TestNoProcessJoinsARunningClusterOfRelease03(t *testing.T) {
	t.Parallel()
	for name, controls := range map[string]int{"one control process": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, next := start(t, clustertest.Release(t, release03), cluster.Config{Controls: controls}, 1), clustertest.Release(t, release04)
			ms := s.Machines
			Check(t, EveryRouterWrites(Patiently(t), s.Rig))
			for _, role := range cluster.Roles {
				m := ms.Members(role)[0]
				ms.Down(m)
				m.Argv[0] = s.newer
				Check(t, ms.Up(m))
				s.wantStopSaying(m, `upgrade it to release 0.4 and run "heatsink upgrade --finish"`)
				if role == cluster.Control { // its peers must still be able to read the catalog
					Check(t, s.up(Patiently(t), s.older, m))
				} else {
					Check(t, s.up(Patiently(t), next, m))
				}
				ms.Pardon(m)
				Check(t, EveryRouterWrites(Patiently(t), s.Rig))
			}
			Verdict(t, s.Rig)
		})
	}
}
