package operator

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
)

type fields = map[string]any

func counterIn(table string) fields {
	return fields{"TableName": table, "Key": fields{"pk": fields{"S": "counter"}}}
}

// setCounter returns once the write has been acknowledged.
func (s site) setCounter(table string, n int) {
	s.t.Helper()
	update := counterIn(table)
	update["UpdateExpression"], update["ExpressionAttributeValues"] = "SET n = :n", fields{":n": fields{"N": fmt.Sprint(n)}}
	eventually(s.t, func() error { return s.client.Call(s.t.Context(), client.Dynamo+"UpdateItem", update, nil) })
}

// wantCounter goes by the first strong read that is served.
func (s site) wantCounter(table string, n int) {
	s.t.Helper()
	var got struct{ Item map[string]struct{ N string } }
	read := counterIn(table)
	read["ConsistentRead"] = true
	eventually(s.t, func() error { return s.client.Call(s.t.Context(), client.Dynamo+"GetItem", read, &got) })
	if got.Item["n"].N != fmt.Sprint(n) {
		s.t.Fatalf("the counter is %v, want %d", got.Item, n)
	}
}

// Two nodes acknowledge a write. One then dies, and the other returns on a copy from before it.
func TestNoCommandVouchesForADiskThatIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"the other returns": true, "the loss is accepted": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, copied := start(t, cluster.Config{}, "players"), t.TempDir()
			nodes := s.Members(cluster.Node)
			old, ignorant, witness := nodes[0], nodes[1], nodes[2]
			s.setCounter("players", 1)
			eventually(t, func() error { _, err := s.try("status", "--check"); return err })
			ignorant.Kill()
			old.Kill()
			check(t, errors.Join(old.CopyDisk(copied), old.Start()))
			s.setCounter("players", 2)
			witness.Kill()
			old.Kill()
			check(t, errors.Join(old.RestoreDisk(copied), old.Start(), ignorant.Start()))

			trust := "trust-disks --secrets " + s.Secrets() + " " + old.Address
			s.await(trust, "at risk now: players", "nothing was done", old.Address+" is on an old copy")
			check(t, old.Reboot())
			s.await("declare-lost --yes "+witness.Address, "is lost")
			s.await("status", "Waiting:", "word from "+witness.Address)
			s.wantFailure("--accept-old "+old.Address, strings.Fields(trust+" --yes")...)
			read := counterIn("players")
			read["ConsistentRead"] = true
			if s.client.Call(t.Context(), client.Dynamo+"GetItem", read, nil) == nil {
				t.Fatal("the old disk counts")
			}
			if returns {
				check(t, witness.Start())
				s.wantCounter("players", 2)
			} else {
				s.await(trust+" --yes --accept-old "+old.Address, "was waiting, and goes on")
				s.wantCounter("players", 1)
			}
		})
	}
}

// salvageKeeping is the command for a story in which every logged write was acknowledged.
func (s site) salvageKeeping(survivor *cluster.Member) string {
	return "salvage --keep --doubts " + filepath.Join(s.t.TempDir(), "doubts") + " --secrets " + s.Secrets() + " " + survivor.Address
}

// This follows docs/runbooks/lost-partitions.md.
func TestATableIsSalvagedFromItsLastReplicas(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{}, "players", "cups")
	nodes := s.Members(cluster.Node)
	survivor, emptied, dead := nodes[0], nodes[1], nodes[2]
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
	dead.Kill()
	s.setCounter("players", 1)
	s.setCounter("cups", 1)
	emptied.Kill()
	check(t, errors.Join(emptied.Wipe(), emptied.Start()))
	s.await("declare-lost --yes "+dead.Address, "is lost")

	salvage := "salvage --secrets " + s.Secrets() + " " + survivor.Address
	s.await(salvage, "nothing was done", "at risk now: cups, players", "last replica on "+survivor.Address)
	s.wantFailure("not found", strings.Fields(salvage+" --accept-loss nowhere")...)
	s.wantFailure("can't be salvaged", strings.Fields(s.salvageKeeping(survivor)+" --accept-loss players")...)
	_, err := s.Add(t.Context(), cluster.Node)
	check(t, err)
	s.await(s.salvageKeeping(survivor)+" --accept-loss players", "Salvaged")
	s.wantCounter("players", 1)
	s.setCounter("players", 2)
	s.await(salvage, "at risk now: cups\n")
	s.run(strings.Fields(s.salvageKeeping(survivor) + " --accept-loss cups")...)

	check(t, dead.Start())
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
	survivor.Kill()
	s.wantCounter("players", 2)
	s.wantCounter("cups", 1)
}

// The two nodes were only paused, and wake with nobody there to tell them of the salvage.
func TestNoRouterUsesTheLostNodesOfASalvagedTable(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Routers: 2}, "players")
	nodes, idle := s.Members(cluster.Node), s.Members(cluster.Router)[1]
	survivor, lost := nodes[0], nodes[1:]
	throughIdle := s
	throughIdle.client = client.New([]string{idle.Address}, s.id, s.secret)
	t.Cleanup(throughIdle.client.Close)
	throughIdle.setCounter("players", 1)
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
	idle.Pause()
	cluster.Each(lost, (*cluster.Member).Pause)
	for _, m := range lost {
		s.await("declare-lost --yes "+m.Address, "is lost")
		_, err := s.Add(t.Context(), cluster.Node)
		check(t, err)
	}
	salvage := s.salvageKeeping(survivor) + " --accept-loss players"
	s.wantFailure("router "+idle.Address+" is silent", strings.Fields(salvage)...)
	idle.Resume()
	s.await(salvage, "Salvaged")

	cluster.Each(append(s.Members(cluster.Control), survivor), (*cluster.Member).Kill)
	cluster.Each(lost, (*cluster.Member).Resume)
	time.Sleep(2 * time.Second) // in which they elect a leader
	write := counterIn("players")
	write["UpdateExpression"], write["ExpressionAttributeValues"] = "SET n = :n", fields{":n": fields{"N": "2"}}
	acknowledged := throughIdle.client.Call(t.Context(), client.Dynamo+"UpdateItem", write, nil) == nil
	for _, m := range append(s.Members(cluster.Control), survivor) {
		check(t, m.Start())
	}
	if !acknowledged { // the newcomers may have had no snapshot yet
		throughIdle.setCounter("players", 2)
	}
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
	s.wantCounter("players", 2)
}

// A node is down while its partition splits in three, and the middle piece moves off it. Then the other two disks are lost.
func TestPiecesAreSalvagedFromAReplicaThatMissedTheirSplit(t *testing.T) {
	salvagePieces(t, false)
}

func TestPiecesAreSalvagedWithTheLastWriteOfAQuietPartition(t *testing.T) {
	salvagePieces(t, true)
}

func salvagePieces(t *testing.T, quiet bool) {
	t.Parallel()
	s := start(t, cluster.Config{})
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "players", ReadBudget: 100, WriteBudget: 100, Partitions: 1, Fixed: true}))
	const items = 30
	for i := range items {
		put := fields{"TableName": "players", "Item": fields{"pk": fields{"S": fmt.Sprint(i)}}}
		eventually(t, func() error { return s.client.Call(t.Context(), client.Dynamo+"PutItem", put, nil) })
	}
	if quiet {
		time.Sleep(2 * time.Second)
	}
	s.awaitHealth()
	nodes := s.Members(cluster.Node)
	survivor, lost := nodes[0], nodes[1:]
	survivor.Kill()
	for _, hash := range []string{"4000000000000000", "c000000000000000"} {
		eventually(t, func() error { _, err := s.try("split", "players", "--at", hash); return err })
	}
	s.await("partitions players", "4000000000000000", "c000000000000000")
	for _, from := range nodes {
		to, err := s.Add(t.Context(), cluster.Node)
		check(t, err)
		eventually(t, func() error {
			middle := s.partitions("players")[1]
			if !slices.Contains(middle.Replicas, from.Address) {
				return nil
			}
			out, _ := s.try("move", "players", middle.ID, from.Address, to.Address)
			return fmt.Errorf("it is on %v: %s", middle.Replicas, out)
		})
	}
	cluster.Each(lost, (*cluster.Member).Kill)
	check(t, survivor.Start())
	for _, m := range lost {
		s.await("declare-lost --yes "+m.Address, "is lost")
	}
	s.await(s.salvageKeeping(survivor)+" --accept-loss players", "Salvaged")
	s.awaitHealth()
	var found struct{ Count int }
	eventually(t, func() error {
		return s.client.Call(t.Context(), client.Dynamo+"Scan", fields{"TableName": "players", "ConsistentRead": true}, &found)
	})
	if found.Count != items {
		t.Errorf("it has %d of its %d items", found.Count, items)
	}
}

// The empty store that ran meanwhile was never given a replica, so it has promised nothing.
func TestAWholeStoreThatIsPutBackIsNoOldCopy(t *testing.T) {
	t.Parallel()
	s, kept := start(t, cluster.Config{}, "players"), t.TempDir()
	nodes := s.Members(cluster.Node)
	returning, dead := nodes[0], nodes[1]
	s.awaitHealth()
	dead.Kill()
	s.setCounter("players", 1)
	returning.Kill()
	check(t, errors.Join(returning.CopyDisk(kept), returning.Wipe(), returning.Start()))
	trust := "trust-disks --secrets " + s.Secrets() + " " + returning.Address
	s.await(trust, "at risk now")
	returning.Kill()
	check(t, errors.Join(returning.RestoreDisk(kept), returning.Start()))
	s.await(trust, "at risk now: players")
	s.run(strings.Fields(trust + " --yes")...)
	s.wantCounter("players", 1)
}
