package operator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/e2etest"
)

// This follows docs/runbooks/replicas-differ.md. One replica has lost an item, and two have another item wrong.
func TestItemsWhoseReplicasDifferAreRefusedUntilACopyIsChosen(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "players", ReadBudget: 100, WriteBudget: 100}))
	call := func(target string, in, out any) error {
		return s.client.Call(t.Context(), client.Dynamo+target, in, out)
	}
	keyed := func(key string) fields { return fields{"TableName": "players", "Key": fields{"pk": fields{"S": key}}} }
	wantMotto := func(key string) {
		t.Helper()
		var got struct{ Item map[string]struct{ S string } }
		if eventually(t, func() error { return call("GetItem", keyed(key), &got) }); got.Item["motto"].S != key+" is right" {
			t.Fatalf("%s is %v", key, got.Item)
		}
	}
	for _, key := range []string{"lost", "altered", "bystander"} {
		eventually(t, func() error {
			return call("PutItem", fields{"TableName": "players", "Item": fields{"pk": fields{"S": key}, "motto": fields{"S": key + " is right"}}}, nil)
		})
	}
	nodes := s.Members(cluster.Node)
	run := func(command string, args ...any) []string {
		return append(strings.Fields(fmt.Sprintf(command, args...)), "--secrets", s.Secrets(), nodes[0].Address)
	}
	s.wantFailure("no node holds", run("compare --table nowhere")...)
	s.run(run("compare")...) // after which every replica has applied the writes
	for i, node := range nodes[:2] {
		e2etest.Plant(t, s.Cluster, node, func(row []byte) []byte {
			if i == 0 && bytes.Contains(row, []byte("lost")) {
				return nil
			}
			return bytes.Replace(row, []byte("altered is right"), []byte("altered is wrong"), 1)
		})
		check(t, node.WaitReady(e2etest.Patiently(t)))
	}

	s.wantFailure("the replicas of players differed", run("compare --table players")...)
	s.await("status --check", "partitions have items whose replicas differed", "Disputed:")
	wantMotto("bystander")
	for target, in := range map[string]fields{
		"GetItem": keyed("lost"), "DeleteItem": keyed("altered"), "Scan": {"TableName": "players"},
		"Query":              {"TableName": "players", "KeyConditionExpression": "pk = :k", "ExpressionAttributeValues": fields{":k": fields{"S": "lost"}}},
		"TransactGetItems":   {"TransactItems": []fields{{"Get": keyed("bystander")}, {"Get": keyed("lost")}}},
		"TransactWriteItems": {"TransactItems": []fields{{"Delete": keyed("bystander")}, {"Delete": keyed("altered")}}},
	} {
		eventually(t, func() error { // another refusal may come first
			err := call(target, in, nil)
			if err == nil {
				t.Fatalf("%s was served", target)
			} else if e, ok := errors.AsType[*client.Error](err); ok && e.Type == "ServiceUnavailable" && strings.Contains(e.Message, "heatsink disputes") {
				return nil
			}
			return fmt.Errorf("%s: %w", target, err)
		})
	}

	file := filepath.Join(dir, "disputes.jsonl")
	check(t, lacks(s.run(run("disputes save --to %s", file)...), "Saved 2 items of players"))
	s.wantFailure("exists", run("disputes save --to %s", file)...)
	text, err := os.ReadFile(file)
	check(t, errors.Join(err, lacks(string(text), "altered is right", "altered is wrong", "lost is right", `"Item":null`)))
	for line := range bytes.Lines(text) {
		if !json.Valid(line) {
			t.Errorf("%s is no JSON", line)
		}
	}

	// H441: with no replica to ask, no command may say that all is well.
	for _, node := range nodes {
		check(t, node.Stop())
	}
	for _, command := range []string{"compare", "disputes save --to " + file + ".2", "disputes choose --from " + file + " --keep " + nodes[0].Address} {
		s.wantFailure("was left out", append(strings.Fields(command), "--secrets", s.Secrets(), s.Members(cluster.Control)[0].Address)...)
	}
	for _, node := range nodes {
		check(t, node.Start())
	}
	for _, node := range nodes {
		check(t, node.WaitReady(e2etest.Patiently(t)))
	}
	wantMotto("bystander")

	s.wantFailure("had no replica", run("disputes choose --from %s --keep nobody:1", file)...)
	check(t, lacks(s.run(run("disputes choose --from %s --keep %s", file, nodes[2].Address)...), "2 items now have"))
	check(t, lacks(s.run(run("disputes choose --from %s --keep %s", file, nodes[0].Address)...), "2 were left as they are"))
	for _, key := range []string{"lost", "altered", "bystander"} {
		wantMotto(key)
	}
	s.run(run("compare")...)
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
}

// H1032: the replica that is left has no majority, so its comparison never ends.
func TestCompareFailsWithTwoNodesDown(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{}, "players")
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
	nodes := s.Members(cluster.Node)
	nodes[1].Kill()
	nodes[2].Kill()
	s.wantFailure("was left out", "compare", "--secrets", s.Secrets(), nodes[0].Address)
}
