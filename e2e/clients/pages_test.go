package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// pagesOf returns every page of a call, as it was sent. A refused attempt is made again.
func pagesOf(ctx context.Context, c *client.Client, call string, in Fields) (pages []json.RawMessage, err error) {
	for start := json.RawMessage("null"); start != nil; {
		var page json.RawMessage
		in["ExclusiveStartKey"], in["ReturnConsumedCapacity"] = start, "TOTAL"
		if err := workload.Until(ctx, func() error { return c.Call(ctx, client.Dynamo+call, in, &page) }); err != nil {
			return nil, err
		}
		var end struct{ LastEvaluatedKey json.RawMessage }
		if err := json.Unmarshal(page, &end); err != nil {
			return nil, err
		}
		start, pages = end.LastEvaluatedKey, append(pages, page)
	}
	return pages, nil
}

// The items that are paged through don't change. They lie in the table that is split, merged and moved, among
// those of the load, so the Scan reads only the segments in which the load has no key.
func TestPagesAreTheSameUnderLoadSplitsMergesAndFailovers(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Nodes: 4, Ceiling: 1000}, client.Table{ReadBudget: 1500, WriteBudget: 1500, Partitions: 8})
	// inLowerHalf returns those of the keys that segment 0 of 2 holds, and the others.
	inLowerHalf := func(keys []string) (lower, upper []string) {
		hashes, err := rig.Operator.Hashes(Patiently(t), Table, keys)
		Check(t, err)
		for i, hash := range hashes {
			if hash < 1<<63 {
				lower = append(lower, keys[i])
			} else {
				upper = append(upper, keys[i])
			}
		}
		return lower, upper
	}
	still, _ := inLowerHalf(workload.Keys("still", 400))
	_, players := inLowerHalf(workload.Keys("player", 300))
	for i, key := range still {
		put := fmt.Sprintf(`{"TableName":%q,"Item":{"pk":{"S":%q},"v":{"S":%q}}}`, Table, key, strings.Repeat("x", i*i*7919%24_000))
		Check(t, workload.Until(Patiently(t), func() error { return Send(rig.Operator, 0, "PutItem", "", put).Err() }))
	}
	read := func(limit any) ([]json.RawMessage, error) {
		return pagesOf(Patiently(t), rig.Operator, "Scan", Fields{"TableName": Table, "Segment": 0, "TotalSegments": 2, "ConsistentRead": true, "Limit": limit})
	}
	var readers []func(context.Context)
	for _, limit := range []any{nil, 37} {
		want, err := read(limit)
		if Check(t, err); len(want) < 2 {
			t.Fatalf("with a Limit of %v there is only one page", limit)
		}
		readers = append(readers, func(ctx context.Context) {
			walks := 0
			for ; ctx.Err() == nil; walks++ {
				if got, err := read(limit); err != nil || !slices.EqualFunc(got, want, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) }) {
					t.Errorf("with a Limit of %v, the %d pages of walk %d differ from the %d of the idle table (%v)", limit, len(got), walks, len(want), err)
					return
				}
			}
			t.Logf("%d walks of %d pages with a Limit of %v", walks, len(want), limit)
		})
	}
	rig.Under(t.Context(), Crowd(players, 100, workload.Scores), func(ctx context.Context) (err error) {
		for range Size(2, 5) {
			err = errors.Join(err, rig.Inflict(ctx, "kill-leader"), rig.Inflict(ctx, "pause-leader"))
		}
		return err
	}, append(readers, rig.Splitter(300*time.Millisecond), rig.Merger(300*time.Millisecond), rig.Mover(2*time.Second))...)
	t.Logf("%+v", rig.Reshaped())
	Verdict(t, rig)
}
