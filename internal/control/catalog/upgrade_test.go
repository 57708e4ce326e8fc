package catalog

import (
	"encoding/json"
	"testing"

	"heatsink/internal/sys/mark"
)

// A process that was missed in the upgrade still runs the old cluster. Only the cluster's ID keeps it out of the peer port.
func TestAnUpgradeLeavesTheClusterThatRelease02Ran(t *testing.T) {
	cfg := soleConfig(t)
	run := func() (cluster uint64) {
		if !runSoleMember(t, cfg, func(e *etcd) { cluster = uint64(e.Server.Cluster().ID()) }) {
			t.Fatal("the catalog took no write")
		}
		return cluster
	}
	old := run()

	file, text, err := mark.Open(cfg.Mark)
	must(0, err)
	var unversioned logPosition
	must(0, json.Unmarshal(text, &unversioned))
	file.Set(must(json.Marshal(unversioned)))
	file.Close()

	upgraded := run()
	if upgraded == old {
		t.Error("a member of release 0.2's cluster resumes")
	}
	if run() != upgraded {
		t.Error("a member of this release's cluster doesn't resume")
	}
}
