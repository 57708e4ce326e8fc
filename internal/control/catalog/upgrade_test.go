package catalog

import (
	"encoding/json"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"heatsink/internal/lab/knownbug"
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

// A process that joins asks every member for the cluster's ID, and a missed process would give it that of the old one.
func TestAStandInNamesItsProcessAndDoesNotLeadToIt(t *testing.T) {
	if knownbug.Fails(t, "D36") {
		return
	}
	cfg := soleConfig(t)
	m := &Member{cfg: Config{Controls: []string{cfg.Advertise, "missed:7000", "other:7000"}}}
	if !runSoleMember(t, cfg, func(e *etcd) {
		must(0, m.addStandIns(t.Context(), e, 0))
		id := types.ID(m.voters(e)[1])
		if id == 0 || !standsIn(id) {
			t.Errorf("the missed process has the voter %v", id)
		} else if url := e.Server.Cluster().Member(id).PeerURLs[0]; url == peerURL("missed:7000") {
			t.Errorf("its stand-in is asked at %s", url)
		}
	}) {
		t.Fatal("the catalog took no write")
	}
}

func TestAnUpgradePrefersAProvenMajorityToALogThatRelease02DidWithout(t *testing.T) {
	if got := (view{waiting(9, 7), proven(5, 40), proven(5, 41)}).founder(); got != 2 {
		t.Errorf("the founder is %d", got)
	}
	if later := firstTerm(1); (view{waiting(later+4, 7), proven(later, 40), proven(later, 41)}).founder() != 0 {
		t.Error("this release's terms can be compared, and the best log was passed over")
	}
}

func TestAProcessKeepsItsProofThoughItIsRestartedAgainDuringAnUpgrade(t *testing.T) {
	if knownbug.Fails(t, "D36") {
		return
	}
	cfg := soleConfig(t)
	if !runSoleMember(t, cfg, func(*etcd) {}) {
		t.Fatal("the catalog took no write")
	}
	file, text, err := mark.Open(cfg.Mark)
	must(0, err)
	var unversioned logPosition
	must(0, json.Unmarshal(text, &unversioned))
	file.Set(must(json.Marshal(unversioned)))
	file.Close()

	for start := range 2 {
		m, latest, _, err := openMarker(cfg.Dir, cfg.Mark)
		must(0, err)
		if m.file.Close(); latest == "" {
			t.Errorf("it has no proof at start %d", start+1)
		}
	}
}
