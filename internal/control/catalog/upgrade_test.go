package catalog

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/secrets"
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

	markAsRelease02(cfg)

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
	cfg := soleConfig(t)
	if !runSoleMember(t, cfg, func(*etcd) {}) {
		t.Fatal("the catalog took no write")
	}
	markAsRelease02(cfg)

	for start := range 2 {
		if !hasProof(cfg) {
			t.Errorf("it has no proof at start %d", start+1)
		}
	}
}

// A copy of the disk that was taken during the wait has the same log, and none of what the process goes on to promise.
func TestAMarkOfRelease02EndsWithTheFirstPromise(t *testing.T) {
	const spell = 1
	for name, promise := range map[string]func(*Member) error{
		"a pledge": func(m *Member) error {
			_, err := service{m: m}.Pledge(t.Context(), &wire.CatalogPledge{Founding: m.pledges.highest.Load() + 1, Spell: spell})
			return err
		},
		"another member": func(m *Member) error { return m.stopWaiting(0) },
	} {
		t.Run(name, func(t *testing.T) {
			cfg := soleConfig(t)
			if !runSoleMember(t, cfg, func(*etcd) {}) {
				t.Fatal("the catalog took no write")
			}
			markAsRelease02(cfg)
			m := must(New(cfg, link.NewServer(cfg.Secrets.TLS(secrets.Control))))
			m.standing.Store(&wire.CatalogStanding{Spell: spell})
			must(0, promise(m))
			ended, end := context.WithCancel(t.Context())
			end()
			if m.Run(ended); hasProof(cfg) {
				t.Error("the mark still vouches for the disk")
			}
		})
	}
}

func markAsRelease02(cfg Config) {
	file, text, err := mark.Open(cfg.Mark)
	must(0, err)
	defer file.Close()
	var unversioned logPosition
	must(0, json.Unmarshal(text, &unversioned))
	file.Set(must(json.Marshal(unversioned)))
}

func hasProof(cfg Config) bool {
	m, latest, _, err := openMarker(cfg.Dir, cfg.Mark)
	must(0, err)
	m.file.Close()
	return latest != ""
}

// A promotion may add a stand-in. If its process were let in just then it would have two voters, and three of five would be no quorum.
func TestNobodyIsPromotedWhileAnotherIsBeingLetIn(t *testing.T) {
	cfg := soleConfig(t)
	m := &Member{cfg: cfg}
	if !runSoleMember(t, cfg, func(e *etcd) {
		m.etcd.Store(e)
		m.door.Lock()
		var letIn atomic.Bool
		time.AfterFunc(200*time.Millisecond, func() {
			letIn.Store(true)
			m.door.Unlock()
		})
		if must(service{m: m}.Promote(t.Context(), &wire.CatalogMember{Id: uint64(e.Server.MemberID())})); !letIn.Load() {
			t.Error("the promotion didn't wait")
		}
	}) {
		t.Fatal("the catalog took no write")
	}
}
