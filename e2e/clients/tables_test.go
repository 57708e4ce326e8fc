package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

func TestAScanSeesEachItemOnceThroughSplitsAndCrashes(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Nodes: 6, Ceiling: RoomyCeiling}, Roomy)
	keys := workload.Keys("player", 300)
	for i, key := range keys {
		rig.Insist(Patiently(t), rig.NewRequest(history.Put, Table, key), i)
	}
	scans := 0
	scanner := func(ctx context.Context) {
		for ; ctx.Err() == nil; scans++ {
			seen, err := scan(Patiently(t), rig, 1+scans%3)
			for _, key := range keys {
				if err != nil || seen[key] != 1 {
					t.Errorf("scan %d saw %s %d times (%v)", scans, key, seen[key], err)
					return
				}
			}
		}
	}
	rig.Under(t.Context(), Crowd(keys, 100, workload.Scores), func(ctx context.Context) (err error) {
		for range Size(1, 5) {
			err = errors.Join(err, rig.Inflict(ctx, "kill-leader"), rig.Inflict(ctx, "pause-leader"))
		}
		return err
	}, scanner, rig.Splitter(200*time.Millisecond), rig.Mover(2*time.Second))
	t.Logf("%d scans", scans)
	Verdict(t, rig)
}

// scan counts how often each key comes up in a scan of small pages.
func scan(ctx context.Context, rig *torture.Rig, segments int) (map[string]int, error) {
	seen := map[string]int{}
	for segment := range segments {
		in := Fields{"TableName": Table, "Limit": 1 + rand.IntN(20), "ConsistentRead": true, "Segment": segment, "TotalSegments": segments}
		for more := true; more; {
			var page struct {
				Items            []struct{ PK struct{ S string } }
				LastEvaluatedKey json.RawMessage
			}
			if err := workload.Until(ctx, func() error { return rig.Operator.Call(ctx, client.Dynamo+"Scan", in, &page) }); err != nil {
				return nil, err
			}
			for _, item := range page.Items {
				seen[item.PK.S]++
			}
			in["ExclusiveStartKey"], more = page.LastEvaluatedKey, page.LastEvaluatedKey != nil
			wait.For(ctx, 5*time.Millisecond)
		}
	}
	return seen, nil
}

func TestALoweredBudgetBindsOnceTheTableIsActive(t *testing.T) {
	t.Parallel()
	const before, after = 400, 40
	rig := Start(t, cluster.Config{}, client.Table{ReadBudget: before, WriteBudget: before, Partitions: 6})
	var earlier int
	rig.Under(t.Context(), Crowd(workload.Keys("match", 20), 5*after, workload.Scores), func(ctx context.Context) error {
		wait.For(ctx, time.Second)
		update := Fields{"TableName": Table, "ProvisionedThroughput": Fields{"ReadCapacityUnits": after, "WriteCapacityUnits": after}}
		err := errors.Join(rig.Operator.Call(ctx, client.Dynamo+"UpdateTable", update, nil), workload.Until(Patiently(t), func() error {
			if status, err := rig.Operator.TableStatus(ctx, Table); status != "ACTIVE" {
				return errors.Join(err, fmt.Errorf("the table is %s", status))
			}
			return nil
		}))
		earlier = len(rig.History().Attempts)
		wait.For(ctx, 11*time.Second)
		return err
	})
	Verdict(t, rig)

	// Only the requests that were first sent under the new budget.
	all := rig.History().Attempts
	old := map[uint64]bool{}
	for _, a := range all {
		old[a.Op] = old[a.Op] || a.Sent <= all[earlier].Ended
	}
	later := &history.History{Budgets: map[string]history.Budget{Table: {Read: after, Write: after}}}
	for _, a := range all {
		if !old[a.Op] {
			later.Attempts = append(later.Attempts, a)
		}
	}
	report := history.Check(later)
	t.Logf("%.1f%% of the new budget was used", 100*report.BudgetPeak)
	if broken := report.Violations[history.WithinBudget]; len(broken) > 0 {
		t.Error(strings.Join(broken, "\n"))
	}
}

func TestEveryRouterServesATableThatIsMadeAgainWithAnotherKey(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	const name = "again"
	ctx := Patiently(t)
	for round := range Size(5, 20) {
		key := fmt.Sprint("key", round)
		create := Fields{
			"TableName": name, "BillingMode": "PAY_PER_REQUEST",
			"KeySchema":            []Fields{{"AttributeName": key, "KeyType": "HASH"}},
			"AttributeDefinitions": []Fields{{"AttributeName": key, "AttributeType": "S"}},
		}
		for rig.Operator.Call(ctx, client.Dynamo+"CreateTable", create, nil) != nil { // with no pause, so that routers have no time to hear
			Check(t, ctx.Err())
		}
		for status := ""; status != "ACTIVE"; status, _ = rig.Operator.TableStatus(ctx, name) {
			Check(t, ctx.Err())
		}
		for router := range rig.Machines.Members(cluster.Router) {
			if err := Send(rig.Operator, router, "PutItem", "", fmt.Sprintf(`{"TableName":%q,"Item":{%q:{"S":"a"}}}`, name, key)).Err(); err != nil {
				t.Errorf("round %d, router %d: %v", round, router, err)
			}
		}
		Check(t, rig.Operator.Call(ctx, client.Dynamo+"DeleteTable", Fields{"TableName": name}, nil))
	}
}
