package workload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/history"
)

// A Consumer follows a table's stream through whatever happens to the cluster, and now and then resumes from a sequence number.
type Consumer struct {
	rec      *Recorder
	follower client.Follower
	stop     context.CancelFunc
	ended    chan error

	mu      sync.Mutex
	rng     *rand.Rand
	stream  history.Stream
	byShard map[string][]string // the sequence numbers
	unsound error
}

// Consume starts to read the stream that a table was created with.
func (rec *Recorder) Consume(ctx context.Context, through *client.Client, table string, seed uint64) (*Consumer, error) {
	arn, err := through.LatestStream(ctx, table)
	if err != nil {
		return nil, err
	}
	c := &Consumer{rec: rec, ended: make(chan error, 1), rng: rand.New(rand.NewPCG(seed, 74)), stream: history.Stream{Table: table}, byShard: map[string][]string{}}
	c.follower = client.Follower{Client: through, ARN: arn, Pause: 200 * time.Millisecond, Take: c.take}
	ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	go func() { c.ended <- c.follower.Run(ctx) }()
	return c, nil
}

func (c *Consumer) take(shard string, records []client.Record) (resume bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range records {
		record, sound := judgeRecord(r)
		if numbers := c.byShard[shard]; !sound || len(numbers) > 0 && record.Sequence <= numbers[len(numbers)-1] {
			c.unsound = cmp.Or(c.unsound, fmt.Errorf("%s of %s has a record that is malformed, or out of its place: %s", shard, c.stream.Table, r))
		}
		c.stream.Records, c.byShard[shard] = append(c.stream.Records, record), append(c.byShard[shard], record.Sequence)
	}
	return c.rng.IntN(10) == 0
}

func judgeRecord(r client.Record) (record history.Record, sound bool) {
	var key attributes
	sound = json.Unmarshal(r.Dynamodb.Keys, &key) == nil && len(key) == 1
	record.Key, record.Sequence = key["pk"].S, r.Dynamodb.SequenceNumber
	read := func(image json.RawMessage, wanted bool) (v history.Value) {
		var item attributes
		whole := image == nil
		if !whole && json.Unmarshal(image, &item) == nil {
			v, whole = item.value(record.Key)
		}
		sound = sound && whole && (image != nil) == wanted
		return v
	}
	record.Old, record.New = read(r.Dynamodb.OldImage, r.EventName != "INSERT"), read(r.Dynamodb.NewImage, r.EventName != "REMOVE")
	return record, sound
}

// Stop gives up reading.
func (c *Consumer) Stop() { c.stop() }

// Finish disables the stream, and returns all its records. It then reads them once more, from the partitions as they now are, and fails if they differ.
func (c *Consumer) Finish(ctx context.Context) (history.Stream, error) {
	defer context.AfterFunc(ctx, c.stop)()
	until := c.rec.now()
	if err := c.follower.DisableStream(ctx, c.stream.Table); err != nil {
		return history.Stream{}, err
	}
	if err := <-c.ended; err != nil {
		return history.Stream{}, fmt.Errorf("reading the stream of %s: %w", c.stream.Table, err)
	}
	c.stream.To = until
	again, second := c.follower, map[string][]string{}
	again.Pause, again.Take = 0, func(shard string, records []client.Record) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, r := range records {
			second[shard] = append(second[shard], r.Dynamodb.SequenceNumber)
		}
		return false
	}
	err := again.Run(ctx)
	for shard, numbers := range c.byShard {
		if err == nil && (len(second) != len(c.byShard) || !slices.Equal(second[shard], numbers)) {
			err = fmt.Errorf("%s of %s had %d records as it was written, and has other ones, %d, now", shard, c.stream.Table, len(numbers), len(second[shard]))
		}
	}
	return c.stream, errors.Join(err, c.unsound)
}
