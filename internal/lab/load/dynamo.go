package load

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"heatsink/internal/cli/client"
)

const (
	// costlyTerms each step over nearly all of an item's list. So many stay just within the store's limit on effort at 100,000 elements.
	costlyTerms = 36
	// A condition may have 2 MB of values in all, and each must be smaller than an item.
	conditionValues, conditionValueSize = 5, 390_000
	batchKeys                           = 100
	scanSegments                        = 8
)

// Dynamo is the Driver of Heatsink's routers.
func Dynamo(t Target) (Store, error) {
	routers := slices.Concat(t.Endpoints, t.Spares)
	d := dynamoStore{Client: client.New(routers, t.AccessKey, t.SecretKey)}
	if len(t.Spares) > 0 {
		d.balancer = newBalancer(t)
	}
	return d, nil
}

type dynamoStore struct {
	*client.Client
	balancer *balancer // if there are spares
}

func (d dynamoStore) Close() {
	if d.balancer != nil {
		d.balancer.stop()
	}
	d.Client.Close()
}

func (d dynamoStore) send(r client.Request, got *client.Answer) {
	if d.balancer == nil {
		d.Send(r, got)
		return
	}
	unanswered := false
	d.balancer.send(r.Router, func(router int) bool {
		r.Router = router
		d.Send(r, got)
		stopping := got.Outcome == client.Busy && bytes.Contains(got.Body(), []byte("router is stopping"))
		unanswered = unanswered || got.Outcome == client.NoAnswer
		if got.Outcome != client.NoAnswer && !stopping {
			return true
		}
		d.CloseIdle(router) // or each would fail in turn, long after the router is back
		return false
	})
	// A refusal says only that the last try had no effect.
	if unanswered && len(r.ID) > 0 && got.Outcome.Refused() {
		got.Outcome = client.Unknown
	}
}

func (d dynamoStore) Caller() Caller {
	var body []byte
	var got client.Answer
	return func(r *Request) (answer Answer, err error) {
		var target string
		target, body = encode(body[:0], r)
		d.send(client.Request{Router: r.Endpoint, Target: target, ID: r.ID, SDKAttempt: r.SDKAttempt, Body: body, Timed: r.Timed}, &got)
		answer.Outcome = got.Outcome
		answer.Spent.readServerTiming(got.Header("Server-Timing"))
		switch {
		case r.Kind == InvalidUpdate && got.Outcome == client.Done:
			answer.Outcome, err = client.Wrong, errors.New("an invalid update was accepted")
		case r.Kind == InvalidUpdate && got.Outcome == client.Rejected && client.IsType(got.Err(), "ValidationException"):
			answer.Outcome = client.Done
		case got.Outcome >= client.NoAnswer:
			err = got.Err()
		case got.Outcome != client.Done:
			ms, _ := strconv.Atoi(string(got.Header("X-Amz-Retry-After"))) // none is no advice
			answer.RetryAfter = time.Duration(ms) * time.Millisecond
		case r.Kind == Join || r.Kind == Top:
			answer.Value = got.Body()
		case r.Kind.gets():
			if answer.Value, err = decodeItem(got.Body(), r.Key); err != nil {
				answer.Outcome = client.Wrong
			}
		}
		return answer, err
	}
}

func encode(b []byte, r *Request) (target string, body []byte) {
	switch r.Kind {
	case BatchRead:
		return client.Dynamo + "BatchGetItem", appendBatch(b, r)
	case Transfer:
		return client.Dynamo + "TransactWriteItems", appendTransfer(b, r)
	case Top:
		return client.Dynamo + "Query", appendTop(b, r)
	case Scan:
		return client.Dynamo + "Scan", fmt.Appendf(b, `{"TableName":"%s","ConsistentRead":true,"Segment":%d,"TotalSegments":%d}`, r.Table, rand.IntN(scanSegments), scanSegments)
	}
	const addVisit = `"UpdateExpression":"ADD visits :one","ExpressionAttributeValues":{":one":{"N":"1"}},"Key":{`
	b = append(append(append(b, `{"TableName":"`...), r.Table...), `",`...)
	target = client.Dynamo + "UpdateItem"
	switch r.Kind {
	case Read:
		target, b = client.Dynamo+"GetItem", append(b, `"ConsistentRead":true,"Key":{`...)
	case EventualRead:
		target, b = client.Dynamo+"GetItem", append(b, `"Key":{`...)
	case Write, Score:
		if r.Updates {
			b = appendUpdate(b, r)
		} else {
			target, b = client.Dynamo+"PutItem", appendAttributes(append(b, `"Item":{`...), r)
		}
	case Join:
		b = appendJoin(b, r)
	case Touch:
		b = append(b, addVisit...)
	case CostlyUpdate:
		b = append(appendCostlyCondition(b, r.List), addVisit...)
	case InvalidUpdate:
		b = append(appendCostlyCondition(b, r.List), `"UpdateExpression":"SET z = nope","Key":{`...)
	case HugeDelete:
		target, b = client.Dynamo+"DeleteItem", append(appendHugeCondition(b), `"Key":{`...)
	}
	return target, append(append(append(appendSortKey(b, r), `"pk":{"S":"`...), r.Key...), `"}}}`...)
}

// appendAttributes writes all of an item but its key.
func appendAttributes(b []byte, r *Request) []byte {
	b = append(append(append(b, `"data":{"S":"`...), r.Value...), `"},`...)
	if b = append(b, r.IndexKeys...); r.List == 0 {
		return b
	}
	b = append(b, `"l":{"L":[{"NULL":true}`...)
	for range r.List - 1 {
		b = append(b, `,{"NULL":true}`...)
	}
	return append(b, `]},`...)
}

// appendUpdate writes all but the key of an update that replaces the item's data, under a condition that holds.
func appendUpdate(b []byte, r *Request) []byte {
	b = append(b, `"UpdateExpression":"SET #d = :data, best = if_not_exists(best, :points) ADD games :one, score :points",`+
		`"ConditionExpression":"attribute_exists(pk) AND (attribute_not_exists(games) OR games >= :one)","ExpressionAttributeNames":{"#d":"data"},`+
		`"ExpressionAttributeValues":{":one":{"N":"1"},":points":{"N":"25"},":data":{"S":"`...)
	return append(append(b, r.Value...), `"}},"Key":{`...)
}

// appendCostlyCondition writes a condition that holds, but only once every term has been evaluated.
func appendCostlyCondition(b []byte, list int) []byte {
	b = append(b, `"ConditionExpression":"attribute_exists(pk)`...)
	for i := range min(costlyTerms, list) {
		b = fmt.Appendf(b, " AND attribute_exists(l[%d])", list-1-i)
	}
	return append(b, `",`...)
}

// appendHugeCondition writes a condition that fails.
func appendHugeCondition(b []byte) []byte {
	b = append(b, `"ConditionExpression":"pk IN (:0,:1,:2,:3,:4)","ExpressionAttributeValues":{`...)
	for i := range conditionValues {
		b = append(append(fmt.Appendf(b, `":%d":{"S":"`, i), filler()[i*conditionValueSize:][:conditionValueSize]...), `"},`...)
	}
	return append(b[:len(b)-1], `},`...)
}

// appendBatch asks for keys that begin with the request's, none of which has an item.
func appendBatch(b []byte, r *Request) []byte {
	b = fmt.Appendf(b, `{"RequestItems":{"%s":{"ConsistentRead":true,"Keys":[`, r.Table)
	for i := range batchKeys {
		b = append(append(b, `{"pk":{"S":"`...), r.Key...)
		b = append(strconv.AppendInt(append(b, '/'), int64(i), 10), `"}},`...)
	}
	return append(b[:len(b)-1], `]}}}`...)
}

// decodeItem finds the value in an answer to GetItem. The usual form of answer is only searched.
func decodeItem(body, key []byte) ([]byte, error) {
	if value, ok := stringAfter(body, `"data":{"S":"`); ok {
		if pk, _ := stringAfter(body, `"pk":{"S":"`); bytes.Equal(pk, key) {
			return value, nil
		}
	}
	var answer struct {
		Item map[string]struct{ S string }
	}
	if err := json.Unmarshal(body, &answer); err != nil || answer.Item == nil {
		return nil, err
	}
	if answer.Item["pk"].S != string(key) || answer.Item["data"].S == "" {
		return nil, errors.New("the item lacks its key or its data")
	}
	return []byte(answer.Item["data"].S), nil
}

func stringAfter(body []byte, opening string) ([]byte, bool) {
	_, rest, _ := bytes.Cut(body, []byte(opening))
	text, _, ok := bytes.Cut(rest, []byte(`"`))
	return text, ok
}
