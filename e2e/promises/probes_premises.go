package main

// Each probe here has a premise, such as a tag or a signal. --control takes that away, and the probe must then fail.

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"
)

// burst makes calls at a rate for 4 s, each of one of some kinds. It returns the answers of the last 3 s, by kind.
func (r *Run) burst(rate, some int, call func(i int) (string, object)) [][]answer {
	var mu sync.Mutex
	var calls sync.WaitGroup
	answers, began := make([][]answer, some), r.now()
	for i := range 4 * rate {
		time.Sleep(began + time.Duration(i)*time.Second/time.Duration(rate) - r.now())
		calls.Go(func() {
			which := rand.IntN(some)
			name, body := call(which)
			a := r.call(r.anyRouter(), name, body, "amz-sdk-invocation-id", fmt.Sprint("b", r.serial.Add(1)), "amz-sdk-request", "attempt=1")
			mu.Lock()
			defer mu.Unlock()
			if i >= rate {
				answers[which] = append(answers[which], a)
			}
		})
	}
	calls.Wait()
	return answers
}

func served(answers []answer) (n int) {
	for _, a := range answers {
		if a.Outcome == Done {
			n++
		}
	}
	return n
}

func (r *Run) probeCrowds() {
	r.newTable("plain", false, 5000, 5000, "partitions", "1", "reshape", "off")
	r.newTable("tagged", false, 5000, 5000, "partitions", "1", "reshape", "off", "combine-writes", "on", "share-reads", "on")
	for tag, call := range map[string]func(table string) (string, object){
		"combine-writes": func(table string) (string, object) { return "UpdateItem", addOne(table, "cup") },
		"share-reads": func(table string) (string, object) {
			return "Query", object{"TableName": table, "KeyConditionExpression": "pk = :k", "ExpressionAttributeValues": object{":k": str("cup")}}
		},
	} {
		answers := r.burst(1500, 1, func(int) (string, object) { return call(unless(r, "tagged", "plain")) })[0]
		r.judge(86, served(answers) > len(answers)*9/10, "with %s, %d of %d were served at three times the ceiling", tag, served(answers), len(answers))
		answers = r.burst(1500, 1, func(int) (string, object) { return call(unless(r, "plain", "tagged")) })[0]
		r.judge(87, slices.ContainsFunc(answers, func(a answer) bool { return bytes.Contains(a.body, []byte(tag)) }), "no refusal named %s", tag)
	}
	// One key asks for twice as much as each of two others. In the control, all that is asked for is served.
	answers := r.burst(unless(r, 1600, 300), 4, func(i int) (string, object) { return "UpdateItem", addOne("plain", fmt.Sprint("star", min(i, 2))) })
	shares := []int{served(answers[0]), served(answers[1]), served(answers[2]) + served(answers[3])}
	r.judge(89, 2*slices.Max(shares) < 3*slices.Min(shares), "three hot keys were served %v times", shares)
}

func (r *Run) probeSpreading() {
	r.newTable("cups", false, 1000, 1000)
	var keys []object
	for i := range 24 {
		keys = append(keys, keyOf(fmt.Sprint("cup", i)))
	}
	r.admin("Heatsink.PrepareTable", object{"TableName": "cups", "Keys": unless(r, keys, keys[:1]), "From": time.Now().Unix() + 60, "Until": time.Now().Unix() + 600}, nil)
	apart := func() bool {
		var reply struct {
			Locations []struct{ PartitionId string }
		}
		r.admin("Heatsink.LocateKeys", object{"TableName": "cups", "Keys": keys}, &reply)
		partitions := map[string]bool{}
		for _, l := range reply.Locations {
			partitions[l.PartitionId] = true
		}
		return len(partitions) == len(keys)
	}
	if r.judge(85, r.await(20*time.Second, apart), "announced keys still share partitions after 20 s") {
		r.rest(12 * time.Second) // three times --merge-after
		r.judge(85, apart(), "the partitions of announced keys have merged")
	}
	before := len(r.partitions("cups"))
	if r.control {
		r.admin("Heatsink.SplitPartition", object{"TableName": "cups", "AtHash": "1234567812345678"}, nil)
	}
	a, _ := r.admin("Heatsink.RebuildMap", object{"TableName": "cups"}, nil)
	after := len(r.partitions("cups"))
	r.judge(105, a.Outcome == Done && after == before, "RebuildMap was %s, and found %d partitions of %d", a.Outcome, after, before)
}

var timingParts = regexp.MustCompile(`^router;dur=[\d.]+, network;dur=[\d.]+, queue;dur=[\d.]+, tokens;dur=[\d.]+, disk;dur=[\d.]+, log;dur=[\d.]+, execute;dur=[\d.]+$`)

func (r *Run) probeHeaders(table string) {
	router := r.routers[0]
	response, err := itemClient.Do(signed(router.Address, "UpdateItem", addOne(table, "timed"), []string{idHeader, "timed", unless(r, "x-heatsink-timing", "x-other"), "1"}))
	must(err)
	response.Body.Close()
	r.judge(117, timingParts.MatchString(response.Header.Get("Server-Timing")), "Server-Timing is %q", response.Header.Get("Server-Timing"))
	a := r.call(router, "UpdateItem", addOne(table, "nameless"), unless(r, nil, []string{idHeader, "named"})...)
	r.judge(109, a.Outcome == Rejected && r.stored(table, "nameless") == nil, "a write with no ID was %s", a.Outcome)
}

func (r *Run) probeKeys(table string) {
	as := func(rights []string, limit int) func(string, object) answer {
		var reply struct {
			AccessKey struct{ AccessKeyId, SecretAccessKey string }
		}
		a, _ := r.admin("Heatsink.CreateAccessKey", object{"Tables": []string{table, "own1", "own2"}, "Rights": rights, "Limits": object{"Tables": limit}}, &reply)
		need(a.Outcome == Done, "CreateAccessKey: %s", a.Reason)
		time.Sleep(time.Second)
		key := signer{reply.AccessKey.AccessKeyId, reply.AccessKey.SecretAccessKey, 0}
		secret := []byte(unless(r, key.secretKey, key.accessKey))
		r.atEnd = append(r.atEnd, func() {
			a, _ := r.admin("Heatsink.ListAccessKeys", object{}, nil)
			r.judge(112, a.Outcome == Done && !bytes.Contains(a.body, secret), "ListAccessKeys shows a secret")
			for _, m := range r.members() {
				log, err := os.ReadFile(m.log)
				must(err)
				r.judge(54, !bytes.Contains(log, secret), "the log of %s holds a secret", m.Name)
			}
		})
		return func(name string, body object) answer {
			return r.send(r.routers[0], name, key.sign(r.routers[0].Address, name, body, []string{idHeader, fmt.Sprint("k", r.serial.Add(1))}))
		}
	}
	all, get := []string{"read", "write", "admin"}, object{"TableName": table, "Key": keyOf("k")}
	for _, right := range all {
		call := as(unless(r, []string{right}, all), 1)
		for needs, a := range map[string]answer{"read": call("GetItem", get), "write": call("UpdateItem", addOne(table, "k")), "admin": call("Heatsink.DescribePartitions", object{"TableName": table})} {
			r.judge(110, a.is("AccessDeniedException") == (needs != right), "with %s, a call that needs %s was %s %s", right, needs, a.Outcome, a.Reason)
		}
	}
	call := as(all, unless(r, 2, 5)) // the table that exists counts too
	for i, name := range []string{"own1", "own2"} {
		a := call("CreateTable", object{"TableName": name, "AttributeDefinitions": attributes("pk", "S"), "ProvisionedThroughput": throughput{5, 5},
			"KeySchema": []object{{"AttributeName": "pk", "KeyType": "HASH"}}})
		r.judge(111, a.is("LimitExceededException") == (i == 1) && (r.describe(name).TableStatus == "GONE") == (i == 1), "new table %d of a key with room for 1 was %s %s", i+1, a.Outcome, a.Reason)
	}
}

// probeStops expects no write to be stored that a stopping router left unanswered.
func (r *Run) probeStops(table string) {
	router := r.routers[0]
	for range 5 {
		up := make(chan func())
		time.AfterFunc(150*time.Millisecond, func() { up <- r.down(unless(r, syscall.SIGTERM, syscall.SIGKILL), router) })
		each(make([]int, 8), func(int) {
			for {
				key := fmt.Sprint("stop", r.serial.Add(1))
				if a := r.call(router, "UpdateItem", addOne(table, key), idHeader, key); a.Outcome == Silent || a.Outcome == Unsent {
					time.Sleep(300 * time.Millisecond)
					r.judge(68, r.stored(table, key) == nil, "a write got no answer, and was stored: %s", a.Reason)
					return
				}
			}
		})
		(<-up)()
	}
}

func (r *Run) probeBackupsTable() {
	r.newTable("saved", false, 10, 10)
	// Without a majority the backup lasts, and every node still answers control.
	each(unless(r, r.nodes, nil), func(m *Member) { m.deafen(r.nodes) })
	back := r.out("cut", r.nodes...)
	a, _ := r.admin("CreateBackup", object{"TableName": "saved", "BackupName": "lasting"}, nil)
	need(a.Outcome == Done, "CreateBackup: %s", a.Reason)
	time.Sleep(2 * time.Second)
	a, _ = r.admin("DeleteTable", object{"TableName": "saved"}, nil)
	each(r.nodes, (*Member).hear)
	back()
	r.judge(96, a.Outcome == Rejected && r.describe("saved").TableStatus == "ACTIVE", "DeleteTable during a backup was %s", a.Outcome)
}

// probeSeal needs a cluster of three nodes.
func (r *Run) probeSeal(table string) {
	r.awaitHealthy()
	revive := r.down(syscall.SIGKILL, r.nodes[0])
	time.Sleep(5 * time.Second)
	up, ready := r.down(unless(r, syscall.SIGUSR1, syscall.SIGTERM), r.nodes[1]), make(chan bool)
	must(os.RemoveAll(r.nodes[1].marks))
	go func() { up(); close(ready) }()
	serves := r.await(8*time.Second, func() bool {
		return r.call(r.routers[0], "UpdateItem", addOne(table, "sealed"), idHeader, "sealed").Outcome == Done
	})
	r.judge(70, serves, "a sealed node doesn't count 8 s after its reboot")
	revive()
	<-ready
}

func init() {
	scenarios = append(scenarios, &Scenario{Name: "premises", Nodes: 3, Network: true,
		About: "short probes of tags, announcements, headers, keys, stops and seals; control: without their premises, so each must fail",
		Play: func(r *Run) {
			r.probeCrowds()
			r.probeHeaders("plain")
			r.probeKeys("plain")
			r.probeStops("plain")
			r.probeSpreading()
			r.probeBackupsTable()
			r.probeSeal("plain")
		}})
}
