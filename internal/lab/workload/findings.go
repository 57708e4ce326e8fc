package workload

import (
	"context"
	"maps"
	"sync"

	"heatsink/internal/cli/client"
)

// findings are what clients have found by comparing a table with its indexes. They may be added to concurrently.
type findings struct {
	mu          sync.Mutex
	comparisons int
	differences []string
}

func (f *findings) compared() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.comparisons++
}

// note takes any failure for a difference, unless it is the run that has ended.
func (f *findings) note(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.differences = append(f.differences, err.Error())
	}
}

// verdict makes the last comparison, once the clients have stopped.
func (f *findings) verdict(compare func() error) (comparisons int, differences []string) {
	if f.comparisons == 0 {
		f.differences = append(f.differences, "no comparison was finished during the run, so it proves nothing")
	}
	f.note(context.Background(), compare())
	return f.comparisons, f.differences
}

// readAll returns the items of every page of a Query or a Scan.
func readAll(ctx context.Context, c *client.Client, call string, in object) (items []attributes, _ error) {
	for in = maps.Clone(in); ; {
		var page struct {
			Items            []attributes
			LastEvaluatedKey attributes
		}
		if err := c.Insist(ctx, client.Dynamo+call, in, &page); err != nil {
			return nil, err
		}
		if items, in["ExclusiveStartKey"] = append(items, page.Items...), page.LastEvaluatedKey; page.LastEvaluatedKey == nil {
			return items, nil
		}
	}
}
