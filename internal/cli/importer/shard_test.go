package importer

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/rpc/wire"
)

// A scripted source answers each call as its test says.
type scripted func(call string, in object) (any, error)

func (s scripted) CallAs(ctx context.Context, _, target string, in, out any) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	answer, err := s(target[strings.IndexByte(target, '.')+1:], in.(object))
	if err != nil {
		return err
	}
	text, _ := json.Marshal(answer)
	return json.Unmarshal(text, out)
}

func recordOf(sequence int, date time.Time) object {
	key := object{"pk": object{"S": fmt.Sprint(sequence)}}
	return object{"eventName": "INSERT", "dynamodb": object{"Keys": key, "NewImage": key, "SequenceNumber": fmt.Sprint(sequence), "ApproximateCreationDateTime": date.Unix()}}
}

// firstStretch reads a shard, which is open, until a stretch has records or ends it.
func firstStretch(t *testing.T, at place, from scripted) stretch {
	plan, err := PlanKeys("players", "pk", "")
	check(t, err)
	table, err := plan.build()
	check(t, err)
	s := streamWith("eu-west-1", map[string]*place{"a": {}})
	s.from, s.schema, s.saved.Began = from, wire.SchemaOf(table), time.Now()
	stretches, failed := make(chan stretch), make(chan error, 1)
	go func() { failed <- (&shardReader{stream: s, id: "a", at: at}).run(t.Context(), stretches) }()
	for {
		select {
		case next := <-stretches:
			if next.records > 0 || next.ended {
				return next
			}
		case err := <-failed:
			t.Fatalf("the reader has stopped, with %v", err)
		}
	}
}

// D1040.
func TestAShardThatIsListedAsOpenOutlastsAnAnswerWithoutAnIterator(t *testing.T) {
	pages := 0
	next := firstStretch(t, place{Iterator: "latest"}, func(string, object) (any, error) {
		if pages++; pages == 1 {
			return object{"Records": []object{}}, nil
		}
		return object{"Records": []object{recordOf(1, time.Now())}}, nil
	})
	if next.records != 1 || next.ended {
		t.Errorf("it read %+v", next)
	}
}

// D1041.
func TestTheLagCoversABacklogThatIsDatedAhead(t *testing.T) {
	const backlog = 30 * time.Second
	next := firstStretch(t, place{Iterator: "latest", through: time.Now().Add(-backlog)}, func(string, object) (any, error) {
		var records []object
		for i := range 1000 {
			records = append(records, recordOf(i+1, time.Now().Add(2*time.Minute-backlog)))
		}
		return object{"Records": records, "NextShardIterator": "more"}, nil
	})
	if lag := time.Since(next.through); lag < backlog/2 {
		t.Errorf("the lag is %v", lag)
	}
}

// D1340.
func TestNoRecordIsLeftOutForItsDate(t *testing.T) {
	next := firstStretch(t, place{Iterator: "expired", Start: "1"}, func(call string, in object) (any, error) {
		at, err := strconv.Atoi(fmt.Sprint(in["ShardIterator"]))
		switch {
		case call == "GetShardIterator":
			return object{"ShardIterator": "1"}, nil
		case err != nil:
			return nil, rejection("ExpiredIteratorException")
		case at == 1:
			return object{"Records": []object{recordOf(1, time.Now().Add(-time.Hour)), recordOf(2, time.Now())}, "NextShardIterator": "3"}, nil
		}
		return object{"Records": []object{}, "NextShardIterator": "3"}, nil
	})
	if len(next.changes) != 2 {
		t.Errorf("it read %+v", next)
	}
}

// H1013.
func TestAnEndedShardThatIsNoLongerListedHoldsNothingUp(t *testing.T) {
	now := time.Now()
	s := streamWith("eu-west-1", map[string]*place{"a": {Ended: now}, "b": {Ended: now}, "c": {reading: true, through: now}})
	_, err := s.review([]listedShard{{ID: "c", Parent: "b"}}, false)
	if through, _ := s.progress(); err != nil || !through.Equal(now) {
		t.Errorf("it has come as far as %v: %v", through, err)
	}
}

// D1120.
func TestAListingIsOfADisabledStreamOnlyIfEveryPageIs(t *testing.T) {
	s := streamWith("ddblocal", nil)
	s.from = scripted(func(_ string, in object) (any, error) {
		if in["ExclusiveStartShardId"] == nil {
			return object{"StreamDescription": object{"StreamStatus": "DISABLED", "LastEvaluatedShardId": "a"}}, nil
		}
		return object{"StreamDescription": object{"StreamStatus": "ENABLED"}}, nil
	})
	if status, _, err := s.list(t.Context()); err != nil || status != "ENABLED" {
		t.Errorf("it is %s: %v", status, err)
	}
}

// H1014 and D1124.
func TestOnlyASourceThatKnowsItsCallsIsHeatsinks(t *testing.T) {
	for _, known := range []bool{false, true} {
		p := &Plan{description: description{LatestStreamArn: "arn:aws:dynamodb:ddblocal:000000000000:table/a/stream/1"}}
		p.askHeatsink(t.Context(), scripted(func(string, object) (any, error) {
			if !known {
				return nil, &client.Error{Outcome: client.Rejected, Type: "UnknownOperationException"}
			}
			return object{"Announcement": object{}}, nil
		}))
		if p.heatsinks != known || strings.Contains(fmt.Sprint(p.Lost), "announcement") != known {
			t.Errorf("a source that knows the call (%v) gave %+v", known, p)
		}
	}
}
