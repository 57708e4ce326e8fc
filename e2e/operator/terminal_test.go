package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/router/admin"
	"heatsink/internal/router/inspect"
)

func (s site) partitions(table string) []admin.Partition {
	s.t.Helper()
	return ask[struct{ Partitions []admin.Partition }](s, "partitions", table).Partitions
}

func TestFindingAHotKeyAndWhatWasDoneAboutIt(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{}, "eu.match", "eu.quiet")
	s.heat("eu.match")
	if out := s.await("tables --busiest", "eu.match"); strings.Contains(out, "eu.quiet") {
		t.Errorf("an idle table is among the busiest:\n%s", out)
	}
	if out := s.await("hot-keys eu.match", strconv.Quote(hostile), "refused because a partition is at its ceiling"); strings.Contains(out, "\x1b") {
		t.Error("a key's name reached the terminal unescaped")
	}
	s.await("splits eu.match", "demand stayed")
	s.await("partitions eu.match", "not split: it holds a single key")

	where := ask[struct{ Locations []struct{ Hash string } }](s, "locate", "eu.match", hostile).Locations[0]
	heat := ask[inspect.Heat](s, "hot-keys", "eu.match")
	alone := func(p admin.Partition) bool { return p.FirstHash == where.Hash && p.LastHash == where.Hash }
	if heat.Keys[0].Hash != where.Hash || !slices.ContainsFunc(heat.Partitions, alone) {
		t.Errorf("the key is at %s, but the heat is %+v", where.Hash, heat)
	}

	// Names are data, and hashes are for admins.
	blind := ask[inspect.Heat](s.withKey("eu.*", "admin"), "hot-keys", "eu.match")
	if len(blind.Keys) == 0 || blind.Keys[0].Name != "" {
		t.Errorf("an admin who may not read sees %+v", blind.Keys)
	}
	s.withKey("eu.*", "read,write").wantFailure("not authorized", "hot-keys", "eu.match")
	stranger := s.withKey("*.quiet", "read,admin")
	stranger.wantFailure("not authorized", "hot-keys", "eu.match")
	stranger.wantFailure("not authorized", "status")
	if list := ask[inspect.Tables](stranger, "tables").Tables; len(list) != 1 || list[0].Name != "eu.quiet" {
		t.Errorf("a key for one table sees %+v", list)
	}
	s.run("keys", "revoke", stranger.id)
	stranger.await("tables", "revoked")
}

func TestReshapingAndRetiringByHand(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Nodes: 4}, "players")
	s.run("split", "players", "--around", "ada", "--around", "last, first")
	if list := s.partitions("players"); len(slices.DeleteFunc(list, func(p admin.Partition) bool { return p.FirstHash != p.LastHash })) != 2 {
		t.Fatal("not just two keys have a partition to themselves")
	}
	where := ask[struct {
		Locations []struct {
			PartitionID string
			Replicas    []string
		}
	}](s, "locate", "players", "ada").Locations[0]
	if !slices.ContainsFunc(s.partitions("players"), func(p admin.Partition) bool { return p.ID == where.PartitionID && p.FirstHash == p.LastHash }) {
		t.Fatalf("ada is not alone in %+v", where)
	}

	node := where.Replicas[0]
	s.wantFailure("may still be running", "remove", node)
	s.run("drain", node, "--wait")
	for _, p := range s.partitions("players") {
		if slices.Contains(p.Replicas, node) {
			t.Errorf("%s was drained, but holds %+v", node, p)
		}
	}
	s.await("status", "drained")
	check(t, s.MemberAt(node).Stop())
	s.await("remove "+node, "Removed")
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
	if nodes := ask[inspect.Cluster](s, "status").Nodes; len(nodes) != 3 {
		t.Errorf("left: %+v", nodes)
	}
}

// This follows docs/runbooks/power-cut.md.
func TestAWaitingReplicaSaysForWhomAndCanBeReleased(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]func(s site, dead, waiting *cluster.Member){
		"declare-lost": func(s site, dead, _ *cluster.Member) {
			s.wantFailure("add --yes", "declare-lost", dead.Address)
			eventually(s.t, func() error {
				out, err := s.try("declare-lost", dead.Address)
				return lacks(fmt.Sprint(out, err), "at risk now: players")
			})
			s.await("declare-lost --yes "+dead.Address, "is lost")
		},
		"the command in the status": func(s site, _, _ *cluster.Member) {
			_, command, _ := strings.Cut(s.run("status"), "ends the wait: heatsink ")
			command, _, _ = strings.Cut(command, "\n")
			s.wantFailure("add --yes", strings.Fields(command)...)
			s.await(command+" --yes", "was waiting, and goes on")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, cluster.Config{}, "players")
			eventually(t, func() error { _, err := s.try("status", "--check"); return err })
			dead, waiting := s.Members(cluster.Node)[0], s.Members(cluster.Node)[1]
			dead.Kill()
			check(t, waiting.Reboot())

			s.await("status", "Waiting:", "word from "+dead.Address)
			s.wantFailure("unhealthy", "status", "--check")
			eventually(t, func() error {
				for _, p := range s.partitions("players") {
					if err := lacks(p.WaitingFor, "word from "+dead.Address); err != nil {
						return err
					}
				}
				return nil
			})
			release(s, dead, waiting)
			s.await("status", " 0 leaderless")
		})
	}
}

func TestStatusSaysWhatIsKnownWithoutControl(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	s := start(t, cluster.Config{Controls: 3}, "players")
	b.do(chromedp.Navigate("http://" + s.Manifest().Endpoints()[0]))
	b.logIn(s.id, s.secret)
	b.see("3 of 3")
	s.heat("players")
	s.await("splits players", "demand stayed") // by when the router has long had the list of nodes
	controls, nodes := s.Members(cluster.Control), s.Members(cluster.Node)
	controls[0].Kill()
	controls[1].Kill()
	nodes[0].Kill()

	eventually(t, func() error {
		began := time.Now()
		out, err := s.try("status")
		if took := time.Since(began); err == nil || took > 3*time.Second {
			return fmt.Errorf("after %v it ended with %v", took, err)
		}
		return lacks(strings.Join(strings.Fields(out), " "), "control has no majority", "HOT KEY players",
			controls[0].Address+" silent", controls[2].Address+" up", nodes[0].Address+" silent", nodes[1].Address+" up")
	})
	b.see("Control has no majority", "silent", nodes[1].Address)
}

func TestStatusSaysWhatAControlProcessWaitsFor(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Controls: 3}, "players")
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
	dead, waiting := s.Members(cluster.Control)[0], s.Members(cluster.Control)[1]
	dead.Kill()
	check(t, waiting.Reboot())
	eventually(t, func() error {
		out, _ := s.try("status")
		return lacks(strings.Join(strings.Fields(out), " "), "control has no majority", waiting.Address+" waiting", "waiting for "+dead.Address, "trust-disks")
	})
}

func TestErrorsSayWhatToDo(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{})
	s.wantFailure("heatsink tables", "partitions", "nowhere")
	s.wantFailure("--at HASH", "split", "nowhere")
	s.wantFailure("--at is given twice", "merge", "nowhere", "--at", "4000000000000000", "--at", "8000000000000000")
	s.wantFailure("Is a router listening at 127.0.0.1:1?", "status", "--endpoints", "127.0.0.1:1")

	file := filepath.Join(t.TempDir(), "secret")
	check(t, os.WriteFile(file, []byte(s.secret+"\n"), 0o600))
	s.secret = "wrong"
	s.wantFailure("Check that the key and its secret", "status")
	s.run("status", "--secret-key-file", file)
	s.id, s.secret = "", ""
	s.wantFailure("set HEATSINK_ACCESS_KEY", "status")
	s.run("status", "--cluster", filepath.Join(s.Dir(), cluster.ManifestName))
}
