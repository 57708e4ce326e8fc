package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// secondCluster starts one with dev, and returns it with the flags by which its commands import from ours.
func (r *Run) secondCluster() (target *Run, from []string, stop func()) {
	dev := exec.Command(r.bin, "dev", "--dir", filepath.Join(r.dir, "dev"), "--nodes", "3", "--routers", "1", "--controls", "1", "--port", "26000", "--access-key", accessKey, "--secret-key", secretKey)
	dev.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	must(dev.Start())
	target = &Run{began: r.began, Cluster: &Cluster{bin: r.bin, routers: []*Member{{Name: "target", Address: "127.0.0.1:26000"}}}}
	target.awaitCheck(60 * time.Second)
	secret := filepath.Join(r.dir, "secret")
	must(shell("sh", "-ec", `umask 77; printf %s "$1" >"$0"`, secret, secretKey))
	from = []string{"--checkpoint", filepath.Join(r.dir, "progress"), "--from", "http://" + r.routers[0].Address, "--from-access-key", accessKey, "--from-secret-key-file", secret}
	return target, from, func() { dev.Process.Signal(syscall.SIGTERM); dev.Wait() }
}

// followAndCutOver keeps a standby by a command that is killed again and again, while the source's nodes fail and its shards close.
func (r *Run) followAndCutOver() {
	r.extras.Store("bags", object{"StreamSpecification": object{"StreamEnabled": true, "StreamViewType": "NEW_IMAGE"}})
	t := r.table("bags", true, 500, 500)
	places := t.places("bag", 300, 1, 2, 3)
	r.mixed(places, 200, func(*rand.Rand) int { return 200 })
	r.swaps(places, 15)
	r.reshape(t)
	target, from, stop := r.secondCluster()
	random := r.source("standby")
	r.repeat(func() {
		out, err := target.cli(between(random, 0.3, 9), slices.Concat([]string{"import", "--follow", t.Name}, from)...)
		r.judge(145, fmt.Sprint(err) == "signal: killed", "import --follow ended by itself: %v: %s", err, out)
		a := target.call(target.routers[0], "PutItem", object{"TableName": t.Name, "Item": r.newOp(t.place("stray", 1), Put, "").item()}, idHeader, fmt.Sprint("stray", r.serial.Add(1)))
		r.judge(146, a.Outcome != Done, "a standby took a write")
	})
	r.inflict(2, 1.5, slices.Concat(r.leaderFaults(t), r.otherFaults()[2:3], []func(){func() {
		budget := 3 * t.Budgets[len(t.Budgets)-1].Write
		r.setBudget(t, budget, budget)
	}})...)
	r.atEnd = append(r.atEnd, func() {
		defer stop()
		out, err := target.cli(2*time.Minute, slices.Concat([]string{"import", "--follow", "--cutover", t.Name}, from)...)
		if r.control {
			r.do(r.newOp(places[0], Put, ""), 10)
		}
		want, got := r.contents(t.Name, ""), target.contents(t.Name, "")
		r.judge(145, err == nil && len(want) > 0 && maps.Equal(want, got), "after the cutover, the copy's %d items differ from the source's %d: %v: %s", len(got), len(want), err, out)
		a, _ := target.admin("PutItem", object{"TableName": t.Name, "Item": r.newOp(t.place("stray", 1), Put, "").item()}, nil)
		r.judge(146, a.Outcome == Done, "after the cutover, a write was %s %s", a.Outcome, a.Reason)
	})
}

// probeUsage expects a table's usage to be the sum of its answers' ConsumedCapacity, whatever splits or fails.
func (r *Run) probeUsage() {
	t := r.table("billed", false, 1000, 1000, "partitions", "4", "reshape", "off")
	r.players(t, 150)
	r.reshape(t)
	r.inflict(2, 1.5, slices.Concat(r.leaderFaults(t), r.otherFaults()[1:], []func(){func() { r.kill(3*time.Second, r.controls...) }})...)
	r.atEnd = append(r.atEnd, func() {
		type units struct{ ReadUnits, WriteUnits float64 }
		var want, doubt units
		for try, op := range r.record.tries() {
			if op.Kind.writes() {
				want.WriteUnits += try.Charged
			} else {
				want.ReadUnits += try.Charged
			}
			if try.Outcome == Silent {
				doubt = units{doubt.ReadUnits + 1, doubt.WriteUnits + 1}
			}
		}
		if r.control {
			r.stored(t.Name, "uncounted")
		}
		time.Sleep(25 * time.Second) // routers report every ten seconds
		var reply struct{ Rows []units }
		out, _ := r.cli(20*time.Second, "usage", t.Name, "--json")
		within := func(got, least, more float64) bool { return least <= got && got <= least+more }
		r.judge(147, json.Unmarshal([]byte(out), &reply) == nil && len(reply.Rows) == 1 && within(reply.Rows[0].ReadUnits, want.ReadUnits, doubt.ReadUnits) && within(reply.Rows[0].WriteUnits, want.WriteUnits, doubt.WriteUnits),
			"clients were charged %+v, and up to %+v more: %s", want, doubt, out)
	})
}

func init() {
	scenarios = append(scenarios,
		&Scenario{Name: "standby", Nodes: 4, Network: true, Play: (*Run).followAndCutOver,
			About: "import --follow is killed again and again while the source's members fail, and then cuts over; control: a write comes after that, which must fail"},
		&Scenario{Name: "usage", Nodes: 4, Play: (*Run).probeUsage,
			About: "usage is what clients were charged, while nodes and control fail and routers pause; control: one read is left out, which must fail"})
}
