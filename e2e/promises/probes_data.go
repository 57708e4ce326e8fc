package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"time"
)

// probeValues stores all ten types, and adds numbers of 38 digits. A control spoils the item behind the probe's back.
func (r *Run) probeValues() {
	t := r.newTable("values", false, 500, 500)
	var want, got struct{ Item map[string]any }
	must(json.Unmarshal([]byte(`{"Item": {"pk": {"S": "all"}, "s": {"S": "\u0000\"\\é😀"}, "empty": {"S": ""}, "n": {"N": "-0.00012345678901234567890123456789012345678"},
		"b": {"B": "AP8A"}, "t": {"BOOL": false}, "z": {"NULL": true}, "ss": {"SS": ["é"]}, "ns": {"NS": ["1.5"]}, "bs": {"BS": ["AA=="]},
		"l": {"L": [{"L": []}, {"M": {}}]}, "m": {"M": {"a.b": {"L": [{"N": "0"}]}}}}}`), &want))
	r.admin("PutItem", object{"TableName": t.Name, "Item": want.Item}, nil)
	sum := new(big.Int)
	for i := range 200 {
		term, _ := new(big.Int).SetString(fmt.Sprintf("%d%018d", r.random.Int64N(9e17)-3e17, r.random.Int64N(1e18)), 10)
		name, body := "UpdateItem", addOne(t.Name, "sum")
		if body["ExpressionAttributeValues"] = (object{":one": object{"N": term.String() + "E-20"}}); i%2 == 0 {
			name, body = "TransactWriteItems", transaction(fmt.Sprint("term", i), body, addOne(t.Name, fmt.Sprint("other", i)))
		}
		a, _ := r.admin(name, body, nil)
		r.judge(15, a.Outcome == Done, "adding %v to %v: %s %s", term, sum, a.Outcome, a.Reason)
		sum.Add(sum, term)
	}
	for _, key := range unless(r, nil, []string{"all", "sum"}) {
		r.admin("DeleteItem", object{"TableName": t.Name, "Key": keyOf(key)}, nil)
	}
	r.kill(0, r.nodes...)
	need(r.restore(r.backUp(t.Name), "values-restored"), "no restore")
	for _, table := range []string{t.Name, "values-restored"} {
		got.Item = nil
		r.admin("GetItem", object{"TableName": table, "Key": keyOf("all"), "ConsistentRead": true}, &got)
		r.judge(15, reflect.DeepEqual(got, want), "an item of all types came back from %s as %v", table, got)
		text := r.stored(table, "sum")["n"].N
		exact, _ := new(big.Rat).SetString(sum.String() + "E-20")
		stored, ok := new(big.Rat).SetString(text)
		r.judge(15, ok && stored.Cmp(exact) == 0, "a sum of %vE-20 is %q in %s", sum, text, table)
	}
}

// probeForgeries expects writes with bad signatures to have no effect. A control signs them well.
func (r *Run) probeForgeries() {
	router, t := r.routers[0], r.newTable("guarded", false, 100, 100)
	for key, s := range map[string]signer{"secret": {accessKey, "another", 0}, "date": {accessKey, secretKey, -time.Hour}, "body": {accessKey, secretKey, 0}} {
		request := unless(r, s, signer{accessKey, secretKey, 0}).sign(router.Address, "UpdateItem", addOne(t.Name, key), []string{idHeader, key})
		if key == "body" && !r.control {
			text, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(bytes.Replace(text, []byte(`"1"`), []byte(`"9"`), 1)))
		}
		a := r.send(router, "UpdateItem", request)
		r.judge(51, a.Outcome == Rejected && r.stored(t.Name, key) == nil, "a write with a wrong %s was %s", key, a.Outcome)
	}
}

// probeSlowPage retries a page that its budget can't pay for in one attempt, while its table splits. A control deletes an item first.
func (r *Run) probeSlowPage() {
	const items = 100
	t := r.newTable("slow", false, 6, 4000, "partitions", "16", "reshape", "off")
	r.putMany(t, items, func(i int) object { return object{"pk": str(fmt.Sprint("k", i)), "padding": str(noise[:3000])} })
	if r.control {
		r.admin("DeleteItem", object{"TableName": t.Name, "Key": keyOf("k0")}, nil)
	}
	seen, refusals, body := map[string]int{}, 0, object{"TableName": t.Name, "ConsistentRead": true}
	for page := 0; page == 0 || body["ExclusiveStartKey"].(object) != nil; page++ {
		var reply struct {
			Items            []wireItem
			LastEvaluatedKey object
		}
		for attempt := 1; ; attempt++ {
			id := fmt.Sprint("page-", page)
			if r.call(r.routers[0], "Scan", body, "amz-sdk-invocation-id", id, "amz-sdk-request", fmt.Sprintf("attempt=%d; max=9", attempt)).decode(&reply) {
				break
			}
			if refusals++; !r.judge(92, attempt < 6, "a page is refused %d times", attempt) {
				return
			}
			r.admin("Heatsink.SplitPartition", object{"TableName": t.Name, "AtHash": fmt.Sprintf("%016x", r.random.Uint64())}, nil)
		}
		for _, item := range reply.Items {
			seen[item["pk"].S]++
		}
		body["ExclusiveStartKey"] = reply.LastEvaluatedKey
	}
	need(refusals > 0, "no page was refused")
	r.judge(92, len(seen) == items && slices.Max(slices.Collect(maps.Values(seen))) == 1, "continued pages gave %v", seen)
}

// probeImport copies a table to a second cluster, by a command that is killed twice. A control doesn't run it again.
func (r *Run) probeImport() {
	want := r.stock("stock", 4000)
	target, from, stop := r.secondCluster()
	defer stop()
	var out string
	var err error
	for i, limit := range unless(r, []time.Duration{700 * time.Millisecond, 700 * time.Millisecond, time.Minute}, []time.Duration{700 * time.Millisecond}) {
		up := r.down(syscall.SIGKILL, r.nodes[i])
		out, err = target.cli(limit, append([]string{"import", "stock"}, from...)...)
		up()
		r.say("an import ended with %v, and has copied %d items", err, len(target.contents("stock", "")))
	}
	got := target.contents("stock", "")
	r.judge(56, maps.Equal(got, want), "a stopped import has left %d items of %d: %v", len(got), len(want), err)
	r.judge(97, err == nil && maps.Equal(got, want) && target.describe("stock").ProvisionedThroughput == throughput{3000, 3000}, "the copy differs from its source: %v %s", err, strings.ReplaceAll(out, "\n", " "))
}

// probeSchedule expects a schedule to delete its own old sets, and no other. A control deletes the operator's by hand.
func (r *Run) probeSchedule() {
	r.stock("stock", 100)
	var own struct{ SetId string }
	need(r.await(30*time.Second, func() bool {
		r.admin("Heatsink.CreateBackupSet", object{"BackupName": "operator"}, &own)
		return own.SetId != ""
	}), "no set could be made")
	complete, deleted := map[string]bool{}, 0
	r.loads.Go(func() { r.inflict(3, 4, func() { r.kill(time.Second, r.elected()) }) })
	r.await(30*time.Second, func() bool {
		var list struct {
			Sets []struct{ SetId, Status string }
		}
		if !r.call(r.routers[0], "Heatsink.ListBackupSets", object{}).decode(&list) {
			return false
		}
		now := map[string]bool{}
		for _, set := range list.Sets {
			if set.Status == "AVAILABLE" {
				now[set.SetId] = true
			}
		}
		for id := range complete {
			if !now[id] {
				deleted++
				r.judge(95, id != own.SetId && len(now) > 3, "set %s has gone (the operator's is %s), and %d are left", id, own.SetId, len(now))
			}
		}
		if complete = now; r.control && now[own.SetId] {
			r.admin("Heatsink.DeleteBackupSet", object{"SetId": own.SetId}, nil)
		}
		return false
	})
	r.judge(95, deleted > 0 && complete[own.SetId], "%d sets were deleted, and these are left: %v", deleted, complete)
}

func init() {
	scenarios = append(scenarios,
		&Scenario{Name: "data", Nodes: 3, Network: true, About: "short probes of types, numbers, signatures, slow pages and imports; control: each is spoiled, and must fail",
			Play: func(r *Run) {
				r.probeValues()
				r.probeForgeries()
				r.probeSlowPage()
				r.probeImport()
			}},
		&Scenario{Name: "schedule", Nodes: 3, ControlFlags: []string{"--backup-every", "2s", "--backup-keep", "6s"}, Play: (*Run).probeSchedule,
			About: "a schedule deletes old sets while control is killed; control: the operator's set is deleted, which must fail"})
}
