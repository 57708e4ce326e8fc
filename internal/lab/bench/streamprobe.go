package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/go-faster/jx"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
)

// The facts of a trial of a stream, besides those of lag. Counts are for each second.
const recordsFact, pollsFact, limitedFact, shardsFact = "records", "polls", "polls refused", "shards"

// A streamProbe reads the stream of a trial's first table, as consumers do.
type streamProbe struct {
	*client.Client
	trial *trial
}

func (p streamProbe) table() string { return p.trial.Tables[0].Name }

// follow reads the whole stream without a pause, until it has been disabled.
func (p streamProbe) follow(ctx context.Context, take func([]client.Record)) error {
	arn, err := p.LatestStream(ctx, p.table())
	if err != nil {
		return err
	}
	return client.Follower{Client: p.Client, ARN: arn, Take: func(_ string, records []client.Record) bool { take(records); return false }}.Run(ctx)
}

// measureLag writes new items on a fixed schedule, and times how long each takes to reach a consumer.
func (p streamProbe) measureLag(from, every time.Duration) script {
	return func(playing context.Context, clock clock) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(playing), p.trial.Plan.Duration+catchUpLimit)
		defer cancel()
		var mu sync.Mutex
		written, read := map[string]time.Duration{}, map[string]time.Duration{}
		var consumer, probes errgroup.Group
		consumer.Go(func() error {
			return p.follow(ctx, func(records []client.Record) {
				mu.Lock()
				defer mu.Unlock()
				for _, r := range records {
					read[string(r.Dynamodb.Keys)] = clock.now()
				}
			})
		})
		for n := 0; clock.waitUntil(playing, from+time.Duration(n)*every) && playing.Err() == nil; n++ {
			probes.Go(func() error {
				name := fmt.Sprint("probe-", n)
				err := p.Insist(ctx, client.Dynamo+"PutItem", map[string]any{"TableName": p.table(), "Item": map[string]any{"pk": map[string]string{"S": name}}}, nil)
				mu.Lock()
				defer mu.Unlock()
				written[`{"pk":{"S":"`+name+`"}}`] = clock.now()
				return err
			})
		}
		if err := cmp.Or(probes.Wait(), p.DisableStream(ctx, p.table()), consumer.Wait()); err != nil {
			return err
		}
		var lags samples
		for key, at := range written {
			if read[key] == 0 {
				return fmt.Errorf("the stream has no record of %s", key)
			}
			lags = append(lags, load.Sample{Done: max(read[key]-at, 0), Outcome: client.Done})
		}
		facts := p.trial.Facts
		facts[probesFact], facts[lagP50Fact], facts[lagP99Fact], facts[lagMostFact] = float64(len(lags)), median(lags), lags.p99(), lags.longestWait()
		return nil
	}
}

// readBacklog times the reading of a stream that has one record for each of the table's items, and compares them with those.
func (p streamProbe) readBacklog(ctx context.Context, items int) error {
	if err := p.DisableStream(ctx, p.table()); err != nil {
		return err
	}
	var got checksum
	var last time.Time
	began := time.Now()
	err := p.follow(ctx, func(records []client.Record) {
		for _, r := range records {
			got, last = checksum{got.items + 1, got.hashes + xxhash.Sum64(r.Dynamodb.NewImage)}, time.Now()
		}
	})
	p.trial.Facts[recordsFact] = float64(got.items) / last.Sub(began).Seconds()
	budgets := map[string]int{"ReadCapacityUnits": p.trial.Tables[0].WriteBudget, "WriteCapacityUnits": 1}
	if err := cmp.Or(err, p.Insist(ctx, client.Dynamo+"UpdateTable", map[string]any{"TableName": p.table(), "ProvisionedThroughput": budgets}, nil)); err != nil {
		return err
	}
	want, err := sumUp(ctx, p.Client, map[string]any{"TableName": p.table(), "ConsistentRead": true})
	if err == nil && (got != want || int(got.items) != items) {
		err = fmt.Errorf("the stream's %d records differ from the table's %d items", got.items, want.items)
	}
	return err
}

// greed counts what greedy consumers have got.
type greed struct{ polls, records, limited atomic.Int64 }

// beside plays the trial while so many consumers poll every shard without a pause. One more takes its iterators first, and stalls
// until the end. It must then find a record for each write that was served.
func (p streamProbe) beside(ctx context.Context, consumers int, play func() error) error {
	arn, err := p.LatestStream(ctx, p.table())
	if err != nil {
		return err
	}
	shards, _, err := p.Shards(ctx, arn)
	oldest := make([]string, len(shards))
	for i := 0; i < len(shards) && err == nil; i++ {
		oldest[i], err = p.ShardIterator(ctx, arn, shards[i].ShardId, "")
	}
	if err != nil {
		return err
	}
	reading, stop := context.WithCancel(ctx)
	var readers errgroup.Group
	var got, stalled greed
	for n := range consumers * len(shards) {
		readers.Go(func() error { return p.gobble(reading, n, oldest[n%len(shards)], n/len(shards)%2 == 1, &got) })
	}
	began := time.Now()
	err = play()
	stop()
	if err := cmp.Or(err, readers.Wait(), p.DisableStream(ctx, p.table())); err != nil {
		return err
	}
	facts, seconds := p.trial.Facts, time.Since(began).Seconds()
	facts[shardsFact], facts[pollsFact] = float64(len(shards)), float64(got.polls.Load())/seconds
	facts[recordsFact], facts[limitedFact] = float64(got.records.Load())/seconds, float64(got.limited.Load())/seconds

	reading, stop = context.WithTimeout(ctx, catchUpLimit)
	defer stop()
	for n, iterator := range oldest {
		readers.Go(func() error { return p.gobble(reading, n, iterator, false, &stalled) })
	}
	if err := cmp.Or(readers.Wait(), reading.Err()); err != nil {
		return err
	}
	filled := 0
	for _, s := range p.trial.Plan.Streams {
		filled += len(s.Keys)
	}
	writes := p.trial.Samples.where(func(s *load.Sample) bool { return s.Table == 0 && isWrite(s) })
	least, unknown := filled+int(writes.count(isDone)), int(writes.count(func(s *load.Sample) bool { return !isDone(s) && !s.Outcome.Refused() }))
	if n := int(stalled.records.Load()); n < least || n > least+unknown {
		return fmt.Errorf("the stalled consumer found %d records of %d writes", n, least)
	}
	return nil
}

// gobble polls one shard until it ends, or the context does. It only counts records, so as to take little of the machine.
func (p streamProbe) gobble(ctx context.Context, router int, first string, startOver bool, got *greed) error {
	var answer client.Answer
	for iterator := first; iterator != "" && ctx.Err() == nil; router++ {
		p.Send(client.Request{Router: router, Target: client.Streams + "GetRecords", Body: []byte(`{"ShardIterator":"` + iterator + `"}`)}, &answer)
		if err := answer.Err(); err != nil {
			if failure, ok := errors.AsType[*client.Error](err); !client.IsType(err, "LimitExceededException") && !(ok && failure.Retryable()) {
				return err
			}
			got.limited.Add(1)
			continue
		}
		records := bytes.Count(answer.Body(), []byte(`"eventID"`))
		got.polls.Add(1)
		got.records.Add(int64(records))
		iterator = ""
		if _, rest, open := bytes.Cut(answer.Body()[bytes.LastIndexByte(answer.Body(), ']'):], []byte(`"NextShardIterator":`)); open {
			iterator, _ = jx.DecodeBytes(rest).Str()
		}
		if startOver && records == 0 {
			iterator = first
		}
	}
	return nil
}
