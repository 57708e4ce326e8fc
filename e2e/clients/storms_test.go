package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/fairness/heat"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/router/inspect"
	"heatsink/internal/sys/wait"
)

// openLoop sends a request at every interval, however many are unanswered. It returns what became of each, in order.
func openLoop(rig *torture.Rig, interval, length time.Duration, request func(i int) client.Request) []client.Outcome {
	outcomes := make([]client.Outcome, length/interval)
	var sending sync.WaitGroup
	began := time.Now()
	for i := range outcomes {
		time.Sleep(time.Until(began.Add(time.Duration(i) * interval)))
		sending.Go(func() {
			var answer client.Answer
			rig.Operator.Send(request(i), &answer)
			outcomes[i] = answer.Outcome
		})
	}
	sending.Wait()
	return outcomes
}

// costAtFullSpeed returns the time between answers while the cluster is kept busy. One request's
// latency would say too much, since most of that is spent on the way.
func costAtFullSpeed(rig *torture.Rig, request func(i int) client.Request) time.Duration {
	const callers, each = 16, 40
	var sending sync.WaitGroup
	began := time.Now()
	for caller := range callers {
		sending.Go(func() {
			for i := range each {
				rig.Operator.Send(request(caller+i), new(client.Answer))
			}
		})
	}
	sending.Wait()
	return time.Since(began) / (callers * each)
}

// searches returns reads and writes in turn, which look far into a large item and find nothing.
// They cost the nodes much more than they do clients and routers, and they cost no disk anything.
func searches(t *testing.T, rig *torture.Rig) func(i int) client.Request {
	const items, moves = 4, 40_000
	key := func(i int) Fields { return Fields{"S": fmt.Sprint("replay-", i%items)} }
	for i := range items {
		item := Fields{
			"pk": key(i), "moves": Fields{"L": slices.Repeat([]Fields{{"NULL": true}}, moves)},
			"film": Fields{"S": strings.Repeat("x", 300_000)},
		}
		Check(t, rig.Operator.Call(t.Context(), client.Dynamo+"PutItem", Fields{"TableName": Table, "Item": item}, nil))
	}
	last := fmt.Sprintf("moves[%d] = :mate", moves-1)
	condition := last + strings.Repeat(" OR "+last, 5)
	return func(i int) client.Request {
		values := Fields{":mate": Fields{"S": "mate"}}
		call, in := "DeleteItem", Fields{"TableName": Table, "ExpressionAttributeValues": values}
		if i%2 == 0 {
			in["Key"], in["ConditionExpression"] = Fields{"pk": key(i / 2)}, condition
		} else {
			call, in["KeyConditionExpression"], in["FilterExpression"], values[":pk"] = "Query", "pk = :pk", condition, key(i/2)
		}
		body, _ := json.Marshal(in) // it has only strings in it
		return client.Request{Router: i, Target: client.Dynamo + call, Body: body}
	}
}

// No limit is in reach, and the leader is asked for several times what it can do on this machine.
func TestOverloadCausesNoElectionAndEndsWithTheStorm(t *testing.T) {
	t.Parallel()
	const unlimited, overload = 100_000_000, 5
	// Long jobs get half of a node's cores. With three they run one at a time, and it takes few clients to overload it.
	cfg := cluster.Config{Ceiling: unlimited, MaxProcs: map[cluster.Role]int{cluster.Node: 3}}
	rig := Start(t, cfg, client.Table{ReadBudget: unlimited, WriteBudget: unlimited, Partitions: 1, Fixed: true})
	search := searches(t, rig)
	cost := costAtFullSpeed(rig, search)

	before := Elections(t, rig)
	var outcomes []client.Outcome
	rig.Under(t.Context(), Crowd(workload.Keys("player", 200), 50, workload.Sessions), func(context.Context) error {
		defer rig.Fault("overload")()
		outcomes = openLoop(rig, cost/overload, Size(6*time.Second, 20*time.Second), search)
		return nil
	})
	count := map[client.Outcome]int{}
	for _, outcome := range outcomes[len(outcomes)*2/3:] {
		count[outcome]++
	}
	t.Logf("one every %v; in the last third of the storm: %v", cost/overload, count)
	// A small machine has no cores to spare for the followers, and may serve next to nothing.
	if Long && (count[client.Busy]+count[client.HotKey] == 0 || count[client.Done] == 0) {
		t.Error("want some refused as busy or as hot keys, and some still served")
	}
	if i := slices.IndexFunc(outcomes, func(o client.Outcome) bool { return o > client.Unknown }); i >= 0 {
		t.Errorf("request %d was %v", i, outcomes[i])
	}
	if report := Verdict(t, rig); Long {
		ServedThroughout(t, report) // the players, whose keys aren't hot
	}
	if after := Elections(t, rig); after != before {
		t.Errorf("%v elections", after-before)
	}
}

// The partition has no leader for as long as one of its followers is paused.
func TestARouterRefusesAStormAndHoldsItsBystanders(t *testing.T) {
	t.Parallel()
	const storm, bystanders, copies = 1200, 10, 10
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	router := ms.Members(cluster.Router)[0]
	leader, followers := LeaderOf(t, rig)
	Check(t, EveryRouterWrites(ctx, rig))
	over := rig.Fault("kill-leader")
	followers[0].Pause()
	ms.Down(leader)

	var sending sync.WaitGroup
	var answered atomic.Int64
	send := func(r workload.Request) { sending.Go(func() { rig.Send(r, 0); answered.Add(1) }) }
	for range storm {
		send(rig.NewRequest(history.EventualRead, Table, "final"))
	}
	Check(t, workload.Until(ctx, func() error {
		if n := answered.Load(); n < storm-heat.Flood {
			return fmt.Errorf("only %d of the storm have been answered", n)
		}
		return nil
	}))
	held, err := router.Metric(ctx, "heatsink_router_held_total")
	Check(t, err)
	for _, key := range workload.Keys("player", bystanders) {
		r := rig.NewRequest(history.EventualRead, Table, key)
		r.Bystander = true
		send(r)
	}
	write := rig.NewRequest(history.Append, Table, "retried")
	for range copies {
		send(write)
		time.Sleep(5 * time.Millisecond)
	}
	Check(t, AwaitAtLeast(ctx, router, "heatsink_router_held_total", held+bystanders+copies))
	followers[0].Resume()
	sending.Wait()

	served := 0 // of the storm
	for _, a := range rig.History().Attempts {
		switch {
		case a.Key != "final" && a.Outcome != history.Done:
			t.Errorf("a bystander: %v", &a)
		case a.Key != "final":
		case a.Outcome == history.Done:
			served++
		case a.Detail != "unreachable":
			t.Errorf("of the storm: %v", &a)
		}
	}
	// Had the rest been held until they ran out of time, these would have too.
	if served != heat.Flood {
		t.Errorf("%d of the storm were held and then served, want %d", served, heat.Flood)
	}
	Check(t, ms.Up(leader))
	over()
	Verdict(t, rig)
}

// The storm stops with the leader, so the next one has only a router's word to go by.
func TestANewLeaderKnowsAHotKeyFromItsFirstRequest(t *testing.T) {
	t.Parallel()
	const ceiling = 30
	rig := Start(t, cluster.Config{Ceiling: ceiling}, client.Table{ReadBudget: 10 * ceiling, WriteBudget: 10 * ceiling, Partitions: 1, Fixed: true})
	ms, ctx := rig.Machines, Patiently(t)
	leader, _ := LeaderOf(t, rig)
	isHot := func() error {
		var heat inspect.Heat
		err := rig.Operator.Call(ctx, inspect.DescribeHeat, Fields{"TableName": Table}, &heat)
		if err == nil && (len(heat.Keys) == 0 || !heat.Keys[0].Hot) {
			err = fmt.Errorf("the key is not known to be hot: %+v", heat.Keys)
		}
		return err
	}
	rig.Under(ctx, Crowd([]string{"final"}, 10*ceiling, []history.Kind{history.StrongRead}), func(context.Context) error {
		wait.For(ctx, time.Second)
		return workload.Until(ctx, isHot)
	})
	over := rig.Fault("kill-leader")
	ms.Down(leader)
	LeaderOf(t, rig)
	// A hot key doesn't wait for its router to find a leader, so another key goes first.
	// The router sheds only reads of the hot one, so a single write is then sure to arrive.
	rig.Insist(ctx, rig.NewRequest(history.Append, Table, "player"), 0)
	rig.Send(rig.NewRequest(history.Append, Table, "final"), 0)
	Check(t, errors.Join(workload.Until(ctx, isHot), ms.Up(leader)))
	over()
	Verdict(t, rig)
}
