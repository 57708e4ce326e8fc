package main

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const streamsAPI = "DynamoDBStreams_20120810."

// A Stream is what consumers read of one table, from its enabling until its shards had closed.
type Stream struct {
	Table     string
	Enabled   Time // when it was first seen to be
	Retention time.Duration
	Expiring  bool     // only time to live deletes its items
	Shards    []*Shard // parents first
	Last      []Change // the table's items, as New, between the last write and the disabling
	Whole     bool     // Last was read, and every shard to its end

	arn       string
	consumers sync.WaitGroup
}

// A Shard has the records of a consumer that kept up through all faults, and those of later readers.
type Shard struct {
	ID, Parent string
	Changes    []Change
	Closed     bool
	Readings   []Reading
}

// A Reading is another look at a shard.
type Reading struct {
	Span
	After   string `json:",omitempty"` // a sequence number, if it didn't begin at TRIM_HORIZON
	Changes []Change
	ToEnd   bool `json:",omitempty"`
	Trimmed bool `json:",omitempty"` // it ended with a TrimmedDataAccessException
}

// A Change is a stream's record, or a line of a copy.
type Change struct {
	Place
	Old, New Image  `json:",omitzero"`
	Sequence string `json:",omitempty"`
	Event    string `json:",omitempty"`
	At       Time   `json:",omitempty"` // its ApproximateCreationDateTime
	Identity string `json:",omitempty"`
}

// An Image is a state of an item of any load. A ledger's has the last name of its list, and the length. The zero Image is no item.
type Image struct {
	Item
	Sum uint64 // of all its attributes
}

// image returns the item's place too.
func image(table string, item object) (Place, Image) {
	if len(item) == 0 {
		return Place{}, Image{}
	}
	text, _ := json.Marshal(item)
	sum := fnv.New64a()
	sum.Write(text)
	if item["l"] == nil {
		var plain wireItem
		json.Unmarshal(text, &plain)
		f := plain.decode()
		return Place{table, f.Key, f.Sort}, Image{f.Item, sum.Sum64()}
	}
	var ledger ledgerItem
	json.Unmarshal(text, &ledger)
	s := ledger.sight(table)
	i := Image{Item{N: len(s.List), Bad: s.Bad}, sum.Sum64()}
	if len(s.List) > 0 {
		i.W = s.List[len(s.List)-1]
	}
	return s.Place, i
}

// images is how streams and exports spell a change. A full export has only Item.
type images struct{ Keys, OldImage, NewImage, Item object }

func (i images) change(table string) (c Change) {
	if i.Item != nil {
		i.Keys, i.NewImage = i.Item, i.Item
	}
	c.Place, _ = image(table, i.Keys)
	at := func(item object) Image {
		place, found := image(table, item)
		found.Bad = found.Bad || found.Sum != 0 && place != c.Place
		return found
	}
	c.Old, c.New = at(i.OldImage), at(i.NewImage)
	return c
}

// moment turns Unix seconds into a time of the run.
func (r *Run) moment(seconds float64) Time { return time.UnixMilli(int64(seconds * 1000)).Sub(r.began) }

// scan reads all of a table as items of the source, and reports whether it could.
func (r *Run) scan(table, source string) (items []Change, whole bool) {
	for body := (object{"TableName": table, "ConsistentRead": true}); ; {
		var reply struct {
			Items            []object
			LastEvaluatedKey object
		}
		if a, _ := r.admin("Scan", body, &reply); !r.judge(36, a.Outcome == Done, "a Scan of %s: %s %s", table, a.Outcome, a.Reason) {
			return nil, false
		}
		for _, item := range reply.Items {
			items = append(items, images{Item: item}.change(source))
		}
		if body["ExclusiveStartKey"] = reply.LastEvaluatedKey; reply.LastEvaluatedKey == nil {
			return items, true
		}
	}
}

// askStream repeats a call through any routers while it gets one of the errors that mean "later".
func (r *Run) askStream(name string, body object, reply any) (a answer) {
	for attempt := 1; !r.over(); attempt++ {
		a = r.call(r.anyRouter(), streamsAPI+name, body)
		if a.decode(reply) || a.is("TrimmedDataAccessException") {
			return a
		}
		if later := a.is("LimitExceededException") || a.Outcome == Silent || a.Outcome == Unsent || a.Outcome == Refused && !overLimit(a.Reason); !later {
			r.judge(126, false, "%s through %s: %s %s %s", name, a.Router, a.Outcome, a.Reason, a.body)
			time.Sleep(time.Second)
		}
		a.pause(attempt)
	}
	return a
}

// read passes on a shard's pages until the shard ends, a record is trimmed, or more returns false.
// Now and then it resumes from a sequence number, as a consumer that has restarted would.
func (r *Run) read(s *Stream, shard, after string, more func([]Change) bool) (toEnd, trimmed bool) {
	for iterator := ""; !r.over(); {
		if iterator == "" || after != "" && rand.IntN(20) == 0 {
			body := object{"StreamArn": s.arn, "ShardId": shard, "ShardIteratorType": "TRIM_HORIZON"}
			if after != "" {
				body["ShardIteratorType"], body["SequenceNumber"] = "AFTER_SEQUENCE_NUMBER", after
			}
			var reply struct{ ShardIterator string }
			if a := r.askStream("GetShardIterator", body, &reply); a.Outcome != Done {
				return false, a.is("TrimmedDataAccessException")
			}
			iterator = reply.ShardIterator
		}
		var reply struct {
			NextShardIterator string
			Records           []struct {
				EventName    string
				UserIdentity struct{ Type, PrincipalID string }
				Dynamodb     struct {
					images
					SequenceNumber              string
					ApproximateCreationDateTime float64
				}
			}
		}
		limit := []int{1, 7, 100, 1000, 1000, 1000}[rand.IntN(6)]
		if a := r.askStream("GetRecords", object{"ShardIterator": iterator, "Limit": limit}, &reply); a.Outcome != Done {
			return false, a.is("TrimmedDataAccessException")
		}
		var page []Change
		for _, record := range reply.Records {
			c := record.Dynamodb.change(s.Table)
			c.Sequence, c.Event, c.At = record.Dynamodb.SequenceNumber, record.EventName, r.moment(record.Dynamodb.ApproximateCreationDateTime)
			c.Identity, after = record.UserIdentity.Type+record.UserIdentity.PrincipalID, c.Sequence
			page = append(page, c)
		}
		if iterator = reply.NextShardIterator; !more(page) || iterator == "" {
			return iterator == "", false
		}
		if len(page) < limit {
			time.Sleep(150 * time.Millisecond)
		}
	}
	return false, false
}

// reread records another look at a shard, of at most so many pages.
func (r *Run) reread(s *Stream, shard *Shard, after string, pages int) Reading {
	reading := Reading{Span: Span{Start: r.now()}, After: after}
	reading.ToEnd, reading.Trimmed = r.read(s, shard.ID, after, func(page []Change) bool {
		reading.Changes, pages = append(reading.Changes, page...), pages-1
		return pages > 0
	})
	reading.End = r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	shard.Readings = append(shard.Readings, reading)
	return reading
}

// survey starts a consumer for each shard that has none, and returns the stream's status.
func (r *Run) survey(s *Stream) string {
	var reply struct {
		StreamDescription struct {
			StreamStatus string
			Shards       []struct{ ShardID, ParentShardID string }
		}
	}
	r.askStream("DescribeStream", object{"StreamArn": s.arn}, &reply)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, listed := range reply.StreamDescription.Shards {
		if slices.ContainsFunc(s.Shards, func(known *Shard) bool { return known.ID == listed.ShardID }) {
			continue
		}
		shard := &Shard{ID: listed.ShardID, Parent: listed.ParentShardID}
		s.Shards = append(s.Shards, shard)
		s.consumers.Go(func() {
			closed, trimmed := r.read(s, shard.ID, "", func(page []Change) bool {
				r.mu.Lock()
				defer r.mu.Unlock()
				shard.Changes = append(shard.Changes, page...)
				return true
			})
			r.judge(125, !trimmed, "a consumer of %s that kept up was told that records are trimmed", s.Table)
			shard.Closed = closed
		})
	}
	return reply.StreamDescription.StreamStatus
}

// switchStream enables or disables a table's stream, and waits until that is done.
func (r *Run) switchStream(s *Stream, specification object, status string) bool {
	a, doubt := r.admin("UpdateTable", object{"TableName": s.Table, "StreamSpecification": specification}, nil)
	if !r.judge(126, a.Outcome == Done || doubt, "%v for %s: %s %s", specification, s.Table, a.Outcome, a.Reason) {
		return false
	}
	s.arn = r.describe(s.Table).LatestStreamArn
	return r.judge(126, r.await(60*time.Second, func() bool { return r.survey(s) == status }), "the stream of %s is not %s after 60 s", s.Table, status) && r.awaitStatus(126, s.Table, "ACTIVE")
}

// stream enables a table's stream, whose records last an hour. One consumer reads each shard throughout, and others dip into them.
func (r *Run) stream(t *Table) *Stream {
	s, random := &Stream{Table: t.Name, Retention: time.Hour}, r.source("stream "+t.Name)
	r.admin("TagResource", object{"ResourceArn": r.describe(t.Name).TableArn, "Tags": []object{{"Key": "heatsink:stream-hours", "Value": "1"}}}, nil)
	r.awaitStatus(126, t.Name, "ACTIVE")
	if !r.switchStream(s, object{"StreamEnabled": true, "StreamViewType": "NEW_AND_OLD_IMAGES"}, "ENABLED") {
		return nil
	}
	s.Enabled = r.now()
	r.repeat(func() {
		r.rest(time.Second)
		r.survey(s)
		r.mu.Lock()
		shard, after := pick(random, s.Shards), ""
		if len(shard.Changes) > 0 && random.IntN(4) > 0 {
			after = pick(random, shard.Changes).Sequence
		}
		r.mu.Unlock()
		r.reread(s, shard, after, 2)
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Streams = append(r.record.Streams, s)
	return s
}

// endStream reads the table, disables its stream, lets the consumers come to the end, and reads every shard again.
func (r *Run) endStream(s *Stream) {
	var reply struct {
		TimeToLiveDescription struct{ AttributeName string }
	}
	r.admin("DescribeTimeToLive", object{"TableName": s.Table}, &reply)
	s.Expiring = reply.TimeToLiveDescription.AttributeName == "expires"
	s.Last, s.Whole = r.scan(s.Table, s.Table)
	if !r.switchStream(s, object{"StreamEnabled": false}, "DISABLED") {
		s.Whole = false
		return
	}
	s.consumers.Wait()
	for _, shard := range s.Shards {
		s.Whole = r.judge(126, shard.Closed, "a shard of %s, which is disabled, has no end", s.Table) && s.Whole
	}
	each(s.Shards, func(shard *Shard) { r.reread(s, shard, "", 1<<30) })
}

func (c Change) String() string {
	return fmt.Sprintf("%s of %v at %.0fs (%+v to %+v)", c.Event, c.Place, c.At.Seconds(), c.Old.Item, c.New.Item)
}
