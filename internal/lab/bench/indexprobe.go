package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
	"heatsink/internal/sys/wait"
)

// The facts of a trial of a global index.
const (
	probesFact, lagP50Fact, lagP99Fact, lagMostFact = "probes", "lag p50, ms", "lag p99, ms", "most lag, ms"
	backfillFact, earlyHeapFact, lateHeapFact       = "backfill, s", "early heap, MB", "late heap, MB"
)

// catchUpLimit is how long an index may stay behind before that counts as a wrong answer.
const catchUpLimit = time.Minute

// An indexProbe looks at the global index of a trial's first table, as a client does.
type indexProbe struct {
	*client.Client
	trial *trial
}

func (p indexProbe) table() string { return p.trial.Tables[0].Name }

// measureLag writes new items on a fixed schedule, under these index keys in turn, and times how long each takes to show in the index.
func (p indexProbe) measureLag(from, every time.Duration, firstBoard, boards uint32) script {
	return func(ctx context.Context, clock clock) error {
		var mu sync.Mutex
		var lags samples
		var probes errgroup.Group
		for n := uint32(0); clock.waitUntil(ctx, from+time.Duration(n)*every) && ctx.Err() == nil; n++ {
			probes.Go(func() error {
				lag, err := p.timeOne(context.WithoutCancel(ctx), n, load.BoardName(firstBoard+n%boards), every/10)
				mu.Lock()
				defer mu.Unlock()
				lags = append(lags, load.Sample{Done: lag, Outcome: client.Done})
				return err
			})
		}
		err, facts := probes.Wait(), p.trial.Facts
		facts[probesFact], facts[lagP50Fact], facts[lagP99Fact], facts[lagMostFact] = float64(len(lags)), median(lags), lags.p99(), lags.longestWait()
		return err
	}
}

// timeOne errs on the long side: it includes the read that finds the entry, and up to one pause between reads.
func (p indexProbe) timeOne(ctx context.Context, n uint32, board string, pause time.Duration) (time.Duration, error) {
	type attributes = map[string]map[string]string
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	item := attributes{"pk": {"S": fmt.Sprint("probe-", n)}, "board": {"S": board}, "score": {"N": strconv.Itoa(-1 - int(n))}}
	err := p.Insist(ctx, client.Dynamo+"PutItem", map[string]any{"TableName": p.table(), "Item": item}, nil)
	query := map[string]any{
		"TableName": p.table(), "IndexName": byScore.Name, "KeyConditionExpression": "board = :board AND score = :score",
		"ExpressionAttributeValues": attributes{":board": item["board"], ":score": item["score"]},
	}
	for written := time.Now(); err == nil; wait.For(ctx, max(pause, time.Since(written)/4)) {
		var page struct{ Items []attributes }
		if err = p.Insist(ctx, client.Dynamo+"Query", query, &page); fmt.Sprint(page.Items) == fmt.Sprint([]attributes{item}) {
			return time.Since(written), nil
		} else if len(page.Items) > 0 {
			err = fmt.Errorf("the index shows %v", page.Items)
		}
	}
	return 0, fmt.Errorf("waiting for %v in the index: %w", item, err)
}

// backfill adds the index, and notes how long that takes, and the nodes' mean heap in each half of that time.
func (p indexProbe) backfill(ctx context.Context, r *rig) error {
	const sampleEvery = 250 * time.Millisecond
	table, began := p.trial.Tables[0], time.Now()
	sampling, stop := context.WithCancel(ctx)
	var heaps spread
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for wait.For(sampling, sampleEvery) {
			heaps = append(heaps, nodesHeapMB(ctx, r))
		}
	})
	err := p.Insist(ctx, client.Dynamo+"UpdateTable", byScore.Creation(table.Name, table.ReadBudget, table.WriteBudget), nil)
	if err == nil {
		err = p.AwaitIndex(ctx, table.Name, byScore.Name, "ACTIVE")
	}
	p.trial.Facts[backfillFact] = time.Since(began).Seconds()
	stop()
	sampler.Wait()
	if half := len(heaps) / 2; half > 0 {
		p.trial.Facts[earlyHeapFact], p.trial.Facts[lateHeapFact] = heaps[:half].sum()/float64(half), heaps[half:].sum()/float64(len(heaps)-half)
	}
	return err
}

// nodesHeapMB goes by the collectors' goals, which follow what is live and leave out the ups and downs of garbage.
func nodesHeapMB(ctx context.Context, r *rig) (sum float64) {
	for _, p := range r.Processes {
		if p.Role == cluster.Node {
			bytes, _ := (&cluster.Member{Metrics: p.Metrics}).Metric(ctx, "go_memstats_next_gc_bytes") // a crash is reported at the end
			sum += bytes / 1e6
		}
	}
	return sum
}

// awaitIndexEqual compares all of the index with all of its table, once writes have stopped. If attributes are named, the index has only those.
func awaitIndexEqual(ctx context.Context, c *client.Client, table string, attributes ...string) error {
	for deadline := time.Now().Add(catchUpLimit); ; wait.For(ctx, time.Second) {
		late := time.Now().After(deadline)
		items := map[string]any{"TableName": table, "ConsistentRead": true}
		if attributes != nil {
			items["ProjectionExpression"] = strings.Join(attributes, ", ")
		}
		want, err := sumUp(ctx, c, items)
		got, failure := sumUp(ctx, c, map[string]any{"TableName": table, "IndexName": byScore.Name})
		if err := cmp.Or(err, failure); err != nil || got == want {
			return err
		} else if late {
			return fmt.Errorf("%v after the last write, the index's %d entries differ from the table's %d items", catchUpLimit, got.items, want.items)
		}
	}
}

// A checksum doesn't depend on the order of its items.
type checksum struct{ items, hashes uint64 }

func sumUp(ctx context.Context, c *client.Client, scan map[string]any) (sum checksum, err error) {
	err = scanAll(ctx, c, scan, func(item json.RawMessage) error {
		sum = checksum{sum.items + 1, sum.hashes + xxhash.Sum64(item)}
		return nil
	})
	return sum, err
}

// scanAll follows a Scan to its end.
func scanAll(ctx context.Context, c *client.Client, scan map[string]any, visit func(item json.RawMessage) error) error {
	for {
		var page struct {
			Items            []json.RawMessage
			LastEvaluatedKey json.RawMessage
		}
		err := c.Insist(ctx, client.Dynamo+"Scan", scan, &page)
		for _, item := range page.Items {
			err = cmp.Or(err, visit(item))
		}
		if scan["ExclusiveStartKey"] = page.LastEvaluatedKey; err != nil || page.LastEvaluatedKey == nil {
			return err
		}
	}
}
