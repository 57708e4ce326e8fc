package clients

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// A bad time server steps every node's clock a month ahead, and is put right a few seconds later. Each node can see that its clock
// has jumped, and the clocks of routers, control and clients stay right. An item with a week to live must outlast that.
// (TestEveryNodesClockJumps jumps by 50 years, where nothing is deleted because dates over five years old are ignored.)
func TestAJumpOfTheNodesClocksDeletesNoItem(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	rig, traps := startWithClocks(t)
	nodes := rig.Machines.Members(cluster.Node)
	Check(t, Send(rig.Operator, 0, "PutItem", "a", Put("session", fmt.Sprintf(`{"N":"%d"}`, time.Now().Add(7*day).Unix()))).Err())
	get := fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":"session"}}}`, Table)
	for _, ahead := range []time.Duration{30 * day, 0} {
		for _, m := range nodes {
			traps[m].SetClock(ahead)
		}
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			Send(rig.Operator, 0, "PutItem", "", Put("other", `{"S":"traffic"}`))
		}
	}
	answer := Send(rig.Operator, 0, "GetItem", "", get)
	if Check(t, answer.Err()); !strings.Contains(string(answer.Body()), "session") {
		t.Errorf("an acknowledged item with a week to live is gone: %s", answer.Body())
	}
}

// A pass that believed a jump of over five years would keep the item, as DynamoDB does, and drop the entry by which it is found.
func TestAnItemStillExpiresAfterTheNodesClocksHaveJumped(t *testing.T) {
	t.Parallel()
	rig, traps := startWithClocks(t)
	expires := time.Now().Add(20 * time.Second)
	Check(t, Send(rig.Operator, 0, "PutItem", "a", Put("session", fmt.Sprintf(`{"N":"%d"}`, expires.Unix()))).Err())
	for _, ahead := range []time.Duration{fiftyYears, 0} {
		for _, m := range rig.Machines.Members(cluster.Node) {
			traps[m].SetClock(ahead)
		}
		for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			Send(rig.Operator, 0, "PutItem", "", Put("other", `{"S":"traffic"}`))
		}
	}
	get := fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":"session"}}}`, Table)
	for ; string(Send(rig.Operator, 0, "GetItem", "", get).Body()) != "{}"; time.Sleep(time.Second) {
		Send(rig.Operator, 0, "PutItem", "", Put("other", `{"S":"traffic"}`))
		if late := time.Since(expires); late > 30*time.Second {
			t.Fatalf("the item is still there %v after its time, and every clock is right", late.Round(time.Second))
		}
	}
}

// The nodes and control restart while their clocks are a month ahead, so none of them sees a jump. Only the routers know the time.
func TestNodesThatRestartWithWrongClocksDeleteOnlyWhatIsDue(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	rig, traps := startWithClocks(t)
	ms, ctx := rig.Machines, Patiently(t)
	put := func(key string, life time.Duration) error {
		return Send(rig.Operator, 0, "PutItem", "", Put(key, fmt.Sprintf(`{"N":"%d"}`, time.Now().Add(life).Unix()))).Err()
	}
	read := func(key string) (exists bool, err error) {
		answer := Send(rig.Operator, 0, "GetItem", "", fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":%q}}}`, Table, key))
		return strings.Contains(string(answer.Body()), key), answer.Err()
	}
	Check(t, put("lasting", 7*day))
	restarted := append(ms.Members(cluster.Node), ms.Members(cluster.Control)...)
	ms.Down(restarted...)
	for _, m := range restarted {
		traps[m].SetClock(30 * day)
	}
	Check(t, errors.Join(ms.Up(restarted...), ms.AwaitReady(ctx, restarted...)))
	Check(t, workload.Until(ctx, func() error { return put("passing", time.Second) }))
	Check(t, workload.Until(ctx, func() error {
		if exists, err := read("passing"); exists || err != nil {
			return errors.Join(err, errors.New("an item outlives its time"))
		}
		return nil
	}))
	exists, err := read("lasting")
	if Check(t, err); !exists {
		t.Error("an acknowledged item with a week to live is gone")
	}
}

// Every clock is a month ahead, and every process is restarted in turn. So none saw the jump, and each has the date only from the others.
func TestARollingRestartWithWrongClocksDeletesOnlyWhatIsDue(t *testing.T) {
	t.Parallel()
	restartWithClocksAhead(t, false, func(all []*cluster.Member) iter.Seq[[]*cluster.Member] { return slices.Chunk(all, 1) })
}

// No process lives through it, but the machines do.
func TestAStopOfEveryProcessWithWrongClocksDeletesOnlyWhatIsDue(t *testing.T) {
	t.Parallel()
	restartWithClocksAhead(t, false, func(all []*cluster.Member) iter.Seq[[]*cluster.Member] { return slices.Chunk(all, len(all)) })
}

// The machines' memories are lost too, as when dev is stopped.
func TestALossOfEveryMarkWithWrongClocksDeletesOnlyWhatIsDue(t *testing.T) {
	t.Parallel()
	restartWithClocksAhead(t, true, func(all []*cluster.Member) iter.Seq[[]*cluster.Member] { return slices.Chunk(all, len(all)) })
}

func restartWithClocksAhead(t *testing.T, loseMarks bool, groups func(all []*cluster.Member) iter.Seq[[]*cluster.Member]) {
	const day = 24 * time.Hour
	rig, traps := startWithClocks(t)
	ms, ctx := rig.Machines, Patiently(t)
	put := func(key string, life time.Duration) {
		Check(t, workload.Until(ctx, func() error {
			return Send(rig.Operator, 0, "PutItem", "", Put(key, fmt.Sprintf(`{"N":"%d"}`, time.Now().Add(life).Unix()))).Err()
		}))
	}
	exists := func(key string) (found bool) {
		Check(t, workload.Until(ctx, func() error {
			answer := Send(rig.Operator, 0, "GetItem", "", fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":%q}}}`, Table, key))
			found = strings.Contains(string(answer.Body()), key)
			return answer.Err()
		}))
		return found
	}
	awaitExpiry := func() {
		ctx = Patiently(t)
		for put("passing", time.Second); exists("passing"); time.Sleep(100 * time.Millisecond) {
			Check(t, ctx.Err())
		}
	}
	put("lasting", 7*day)
	awaitExpiry() // so nodes and routers have agreed
	for group := range groups(slices.Concat(ms.Members(cluster.Control), ms.Members(cluster.Node), ms.Members(cluster.Router))) {
		ms.Down(group...)
		for _, m := range group {
			traps[m].SetClock(30 * day)
			if loseMarks {
				Check(t, m.LoseMark())
			}
		}
		Check(t, errors.Join(ms.Up(group...), ms.AwaitReady(ctx, group...)))
	}
	time.Sleep(8 * time.Second) // the old routers' votes lapse
	for _, trap := range traps {
		trap.SetClock(0)
	}
	if awaitExpiry(); !exists("lasting") {
		t.Error("an acknowledged item with a week to live is gone")
	}
}

func TestOnlyADateThatTheClusterSharesIsTrusted(t *testing.T) {
	t.Parallel()
	rig, _ := startWithClocks(t)
	trust := func(ahead time.Duration) error {
		return rig.Operator.Insist(Patiently(t), client.Operator+"TrustClocks", map[string]int64{"Date": time.Now().Add(ahead).Unix()}, nil)
	}
	if err := trust(time.Hour); !client.IsType(err, "ValidationException") {
		t.Errorf("a date that is an hour ahead got %v", err)
	}
	Check(t, trust(0))
}

// Only control can give a node the date, so the node has to keep it.
func TestItemsExpireThoughEveryNodeRestartsWhileControlIsDown(t *testing.T) {
	t.Parallel()
	rig, _ := startWithClocks(t)
	ms, ctx := rig.Machines, Patiently(t)
	expires := func(key string) {
		Check(t, workload.Until(ctx, func() error {
			return Send(rig.Operator, 0, "PutItem", "", Put(key, fmt.Sprintf(`{"N":"%d"}`, time.Now().Unix()))).Err()
		}))
		get := fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":%q}}}`, Table, key)
		Check(t, workload.Until(ctx, func() error {
			if body := Send(rig.Operator, 0, "GetItem", "", get).Body(); string(body) != "{}" {
				return fmt.Errorf("an item outlives its time: %s", body)
			}
			return nil
		}))
	}
	expires("before")
	ms.Down(ms.Members(cluster.Control)...)
	ms.Down(ms.Members(cluster.Node)...)
	Check(t, ms.Up(ms.Members(cluster.Node)...))
	expires("after")
}
