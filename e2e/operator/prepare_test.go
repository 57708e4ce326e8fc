package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/router/inspect"
)

func (s site) prepare(in object) error {
	return s.client.Call(s.t.Context(), client.Operator+"PrepareTable", in, nil)
}

func inAnHour() int64 { return time.Now().Add(time.Hour).Unix() }

var keysUsed atomic.Int64

// takenForHot writes a burst of new keys, once each, which overfills a ceiling. Nothing but an announcement could have one refused as hot.
func (s site) takenForHot(table, prefix string) bool {
	var hot atomic.Bool
	var burst sync.WaitGroup
	for range ceiling {
		burst.Go(func() {
			var answer client.Answer
			body, _ := json.Marshal(object{"TableName": table, "Item": object{"pk": object{"S": fmt.Sprint(prefix, keysUsed.Add(1))}}})
			if s.client.Send(client.Request{Target: client.Dynamo + "PutItem", Body: body}, &answer); answer.Outcome == client.HotKey {
				hot.Store(true)
			}
		})
	}
	burst.Wait()
	return hot.Load()
}

func (s site) awaitHot(table, prefix string) {
	s.t.Helper()
	eventually(s.t, func() error {
		if !s.takenForHot(table, prefix) {
			return errors.New("no key was refused as hot")
		}
		return nil
	})
}

func TestAnAnnouncementHoldsFromItsAnswerThroughRestartsWithControlDown(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Controls: 1, Routers: 1})
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "cup", ReadBudget: 500, WriteBudget: 500, Partitions: 1, Fixed: true}))
	time.Sleep(budget.Youth) // until then its leader's ceiling counts as full, and makes even hot keys wait
	if s.takenForHot("cup", "final#") {
		t.Fatal("a key was hot before it was announced")
	}
	s.run("prepare", "cup", "--prefix", "final#", "--prefix", "semi,", "--for", "1h")
	if !s.takenForHot("cup", "final#") || !s.takenForHot("cup", "semi,") || s.takenForHot("cup", "semi#") {
		t.Fatal("not just the announced keys are hot")
	}
	s.await("status", "Prepared:    cup", "2 prefixes")

	control := s.Members(cluster.Control)[0]
	control.Kill()
	for _, node := range s.Members(cluster.Node) {
		node.Kill()
	}
	for _, node := range s.Members(cluster.Node) {
		check(t, node.Start())
	}
	s.awaitHot("cup", "final#")

	check(t, control.Start())
	s.await("prepare cup", `"final#"`)
	s.await("prepare cup --cancel", "not prepared")
	if s.takenForHot("cup", "final#") {
		t.Error("a key is hot after its announcement was cancelled")
	}
}

func TestAnAnnouncementBeginsAndEndsOnTime(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{})
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "cup", ReadBudget: 500, WriteBudget: 500, Partitions: 1, Fixed: true}))
	check(t, s.prepare(object{"TableName": "cup", "KeyPrefixes": []string{""}, "From": inAnHour(), "Until": inAnHour() + 60}))
	if s.takenForHot("cup", "final#") {
		t.Error("a key is hot an hour before its event")
	}
	now := time.Now().Unix()
	check(t, s.prepare(object{"TableName": "cup", "KeyPrefixes": []string{""}, "From": now + 2, "Until": now + 10}))
	s.awaitHot("cup", "final#")
	s.await("prepare cup", "not prepared")
	if s.takenForHot("cup", "final#") || time.Now().Unix() < now+10 {
		t.Error("the event didn't end when it should")
	}
}

func TestListedKeysAreSpreadAndNothingMergesUntilTheEventIsOver(t *testing.T) {
	t.Parallel()
	const keys, nodes = 24, 4
	s := start(t, cluster.Config{Nodes: nodes, Flags: map[cluster.Role][]string{cluster.Control: {"--merge-after", "2s"}}})
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "cup", ReadBudget: 5, WriteBudget: 5}))
	var names []string
	for i := range keys {
		names = append(names, fmt.Sprint("board ", i))
	}
	file := filepath.Join(t.TempDir(), "keys")
	check(t, os.WriteFile(file, []byte(strings.Join(names, "\r\n")), 0o600))
	s.run("prepare", "cup", "--keys-file", file, "--from", time.Now().Add(time.Hour).Format(time.RFC3339), "--for", "1h")
	eventually(t, func() error {
		partitions, led := map[string]bool{}, map[string]int{}
		for _, l := range ask[struct {
			Locations []struct{ PartitionID, Leader string }
		}](s, append([]string{"locate", "cup"}, names...)...).Locations {
			partitions[l.PartitionID] = true
			if led[l.Leader]++; led[l.Leader] > keys/nodes+1 {
				return fmt.Errorf("the leaders are uneven: %v", led)
			}
		}
		if len(partitions) != keys || ask[inspect.Preparation](s, "prepare", "cup").Announcement.Spreading {
			return fmt.Errorf("the keys are in %d partitions", len(partitions))
		}
		return nil
	})

	s.wantFailure("prepared for an event", "merge", "cup", "--at", s.partitions("cup")[1].FirstHash)
	time.Sleep(5 * time.Second) // in which they have cooled twice over
	if n := len(s.partitions("cup")); n != keys {
		t.Fatalf("%d partitions are left", n)
	}
	check(t, s.prepare(object{"TableName": "cup", "KeyPrefixes": []string{"board"}, "Until": time.Now().Unix() + 2}))
	eventually(t, func() error {
		if n := len(s.partitions("cup")); n > keys/2 {
			return fmt.Errorf("%d partitions are left", n)
		}
		return nil
	})
}

func TestAnAnnouncementKeepsToItsKeysRightsAndLimitsAndIsAudited(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Routers: 1})
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "cup", ReadBudget: 5, WriteBudget: 5}))
	s.withKey("cup", "read,write").wantFailure("not authorized", "prepare", "cup", "--prefix", "a", "--for", "1h")
	s.withKey("other", "admin").wantFailure("not authorized", "prepare", "cup", "--cancel")

	key := ask[struct {
		AccessKey struct{ AccessKeyID, SecretAccessKey string }
	}](s, "keys", "create", "--tables", "cup", "--rights", "admin", "--max-partitions", "6").AccessKey
	tenant := s
	tenant.id, tenant.secret, tenant.client = key.AccessKeyID, key.SecretAccessKey, client.New(s.Manifest().Endpoints(), key.AccessKeyID, key.SecretAccessKey)
	defer tenant.client.Close()
	tenant.await("tables", "STATUS")
	largest := object{"TableName": "cup", "Until": inAnHour()}
	var keys []object
	var prefixes []string
	for i := range 1000 {
		keys = append(keys, object{"pk": object{"S": fmt.Sprintf("%02048d", i)}})
	}
	for i := range 100 {
		prefixes = append(prefixes, fmt.Sprintf("%0160d", i))
	}
	largest["Keys"], largest["KeyPrefixes"] = keys, prefixes
	check(t, tenant.prepare(largest))
	tenant.await("prepare cup", "100 prefixes, and 1,000 listed keys in 6 partitions", "limited to 6 partitions")

	log, err := os.ReadFile(s.Members(cluster.Router)[0].Log)
	check(t, err)
	if !regexp.MustCompile(`call=PrepareTable table=cup by=` + tenant.id + `.*outcome=done.*Keys\W+1000\W+KeysSHA256`).Match(log) {
		t.Errorf("the audit log lacks the announcement:\n%s", log)
	}
}

func TestABadAnnouncementIsRejectedAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{}, "cup")
	for name, keyType := range map[string]string{"numbers": "N", "binaries": "B"} {
		check(t, s.client.Call(t.Context(), client.Dynamo+"CreateTable", object{
			"TableName": name, "ProvisionedThroughput": object{"ReadCapacityUnits": 1, "WriteCapacityUnits": 1},
			"KeySchema": []object{{"AttributeName": "pk", "KeyType": "HASH"}}, "AttributeDefinitions": []object{{"AttributeName": "pk", "AttributeType": keyType}},
		}, nil))
	}
	s.run("prepare", "cup", "--prefix", "kept", "--for", "1h")
	until, key := inAnHour(), object{"pk": object{"S": "a"}}
	for name, wrong := range map[string]object{
		"no keys":                    {"KeyPrefixes": []string{}},
		"no end":                     {"Until": nil},
		"an end that has passed":     {"Until": until - 7200},
		"an end in milliseconds":     {"Until": until * 1000},
		"an end in two years":        {"Until": until + 2*365*86400},
		"an end before its start":    {"From": until + 1},
		"a negative start":           {"From": -1},
		"too many prefixes":          {"KeyPrefixes": make([]string, 101)},
		"too long a prefix":          {"KeyPrefixes": []string{strings.Repeat("a", 17<<10)}},
		"a null prefix":              {"KeyPrefixes": []any{nil}},
		"too many keys":              {"Keys": slices.Repeat([]object{key}, 1001)},
		"a key of the wrong type":    {"Keys": []object{{"pk": object{"N": "1"}}}},
		"a key of the wrong name":    {"Keys": []object{{"id": object{"S": "a"}}}},
		"an empty key":               {"Keys": []object{{"pk": object{"S": ""}}}},
		"a prefix of numbers":        {"TableName": "numbers"},
		"a prefix that isn't base64": {"TableName": "binaries"},
		"cancelling with keys":       {"Cancel": true},
		"an unknown parameter":       {"Prefixes": []string{"a"}},
	} {
		in := object{"TableName": "cup", "KeyPrefixes": []string{"a#"}, "Until": until}
		maps.Copy(in, wrong)
		if err := s.prepare(in); !client.IsType(err, "ValidationException") {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := s.prepare(object{"TableName": "absent", "Keys": []object{key}, "Until": until}); !client.IsType(err, "ResourceNotFoundException") {
		t.Errorf("no such table: %v", err)
	}
	s.await("prepare cup", `"kept"`)
	s.run("prepare", "numbers", "--key", "7", "--for", "1h")
	s.await("prepare binaries --prefix AAE= --for 1h", `"AAE="`)
}
