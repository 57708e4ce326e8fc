package client

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"heatsink/internal/sys/wait"
)

// Streams is the prefix of the targets of the calls that read them.
const Streams = "DynamoDBStreams_20120810."

// A Record is one change in a stream, with its items as they were sent.
type Record struct {
	EventName string
	Dynamodb  struct {
		SequenceNumber           string
		Keys, OldImage, NewImage json.RawMessage
	}
}

// LatestStream returns the ARN of a table's newest stream.
func (c *Client) LatestStream(ctx context.Context, table string) (string, error) {
	var out struct {
		Table struct{ LatestStreamArn string }
	}
	err := c.Insist(ctx, Dynamo+"DescribeTable", object{"TableName": table}, &out)
	return out.Table.LatestStreamArn, err
}

// DisableStream returns once that has been accepted.
func (c *Client) DisableStream(ctx context.Context, table string) error {
	return c.Insist(ctx, Dynamo+"UpdateTable", object{"TableName": table, "StreamSpecification": object{"StreamEnabled": false}}, nil)
}

// A Follower reads a whole stream: each shard from its oldest record, and after its parent.
type Follower struct {
	*Client
	ARN   string
	Pause time.Duration // after each page that isn't full
	// Take is given every page of every shard, even an empty one. Different shards' may come at once. It returns
	// whether to drop the iterator, and go on from the last sequence number, as a consumer that has restarted would.
	Take func(shard string, records []Record) (resume bool)
}

const fullPage = 1000

// Run returns nil once the stream is disabled and has been read to its end.
func (f Follower) Run(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	var readers sync.WaitGroup
	defer fail(nil)
	ended := map[string]chan struct{}{}
	for disabled := false; !disabled && ctx.Err() == nil; {
		var shards []Shard
		var err error
		if shards, disabled, err = f.Shards(ctx, f.ARN); err != nil {
			fail(err)
		}
		for _, shard := range shards {
			if ended[shard.ShardId] != nil {
				continue
			}
			parent, own := ended[shard.ParentShardId], make(chan struct{})
			ended[shard.ShardId] = own
			readers.Go(func() {
				defer close(own)
				if parent != nil {
					<-parent
				}
				if err := f.read(ctx, shard.ShardId); err != nil {
					fail(err)
				}
			})
		}
		if !disabled {
			wait.For(ctx, time.Second)
		}
	}
	readers.Wait()
	return context.Cause(ctx)
}

// A Shard is one of a stream's.
type Shard struct{ ShardId, ParentShardId string }

// Shards returns a stream's, parents first, and whether there will be no more.
func (c *Client) Shards(ctx context.Context, arn string) (all []Shard, disabled bool, _ error) {
	for in := (object{"StreamArn": arn}); ; {
		var out struct {
			StreamDescription struct {
				StreamStatus, LastEvaluatedShardId string
				Shards                             []Shard
			}
		}
		if err := c.Insist(ctx, Streams+"DescribeStream", in, &out); err != nil {
			return nil, false, err
		}
		page := out.StreamDescription
		if all = append(all, page.Shards...); page.LastEvaluatedShardId == "" {
			return all, page.StreamStatus == "DISABLED", nil
		}
		in["ExclusiveStartShardId"] = page.LastEvaluatedShardId
	}
}

// ShardIterator returns one that leads to the records after a sequence number, or to the oldest if that is empty.
func (c *Client) ShardIterator(ctx context.Context, arn, shard, after string) (string, error) {
	in := object{"StreamArn": arn, "ShardId": shard, "ShardIteratorType": "TRIM_HORIZON"}
	if after != "" {
		in["ShardIteratorType"], in["SequenceNumber"] = "AFTER_SEQUENCE_NUMBER", after
	}
	var out struct{ ShardIterator string }
	err := c.readPatiently(ctx, "GetShardIterator", in, &out)
	return out.ShardIterator, err
}

func (c *Client) readPatiently(ctx context.Context, call string, in, out any) error {
	for {
		if err := c.Insist(ctx, Streams+call, in, out); !IsType(err, "LimitExceededException") || !wait.For(ctx, retryPause) {
			return err
		}
	}
}

func (f Follower) read(ctx context.Context, shard string) error {
	var last string
	iterator, err := f.ShardIterator(ctx, f.ARN, shard, last)
	for err == nil && iterator != "" {
		var page struct {
			Records           []Record
			NextShardIterator string
		}
		if err = f.readPatiently(ctx, "GetRecords", object{"ShardIterator": iterator}, &page); err != nil {
			break
		}
		if iterator = page.NextShardIterator; len(page.Records) > 0 {
			last = page.Records[len(page.Records)-1].Dynamodb.SequenceNumber
		}
		if f.Take(shard, page.Records) && iterator != "" {
			iterator, err = f.ShardIterator(ctx, f.ARN, shard, last)
		}
		if len(page.Records) < fullPage && f.Pause > 0 {
			wait.For(ctx, f.Pause)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", shard, err)
	}
	return nil
}
