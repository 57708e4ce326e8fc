package load

import (
	"bytes"
	"encoding/json"
	"errors"

	"heatsink/internal/cli/client"
)

// A Target says where a store is, and how to be let in.
type Target struct {
	Endpoints            []string
	AccessKey, SecretKey string
}

// A Driver makes a new set of connections to a store. It is all that has to be written to test another one.
type Driver func(Target) (Store, error)

// A Store is a set of connections.
type Store interface {
	// Caller returns a function for one goroutine to make its attempts with.
	Caller() Caller
	Close()
}

// A Caller makes one attempt, with no retries. A read returns the value, which is
// nil if there is none and is good until the next call. Only a rejection, a wrong
// answer or the lack of one comes with an error.
type Caller func(*Request) (value []byte, outcome client.Outcome, err error)

// A Request is one attempt. All its text is plain ASCII that needs no quoting.
type Request struct {
	Kind           Kind
	Endpoint       int // counted round the target's
	Table          string
	Key, Value, ID []byte
}

// Dynamo is the Driver of Heatsink's routers.
func Dynamo(t Target) (Store, error) {
	return dynamoStore{client.New(t.Endpoints, t.AccessKey, t.SecretKey)}, nil
}

type dynamoStore struct{ *client.Client }

func (d dynamoStore) Caller() Caller {
	var body []byte
	var answer client.Answer
	return func(r *Request) ([]byte, client.Outcome, error) {
		var target string
		target, body = encode(body[:0], r)
		d.Send(client.Request{Router: r.Endpoint, Target: target, ID: r.ID, Body: body}, &answer)
		switch {
		case answer.Outcome >= client.NoAnswer:
			return nil, answer.Outcome, answer.Err()
		case answer.Outcome != client.Done || r.Kind != Read:
			return nil, answer.Outcome, nil
		}
		value, err := decodeItem(answer.Body(), r.Key)
		if err != nil {
			return nil, client.Wrong, err
		}
		return value, client.Done, nil
	}
}

func encode(b []byte, r *Request) (target string, body []byte) {
	b = append(append(b, `{"TableName":"`...), r.Table...)
	switch r.Kind {
	case Read:
		b = append(append(b, `","ConsistentRead":true,"Key":{"pk":{"S":"`...), r.Key...)
		target = client.Dynamo + "GetItem"
	case Write:
		b = append(append(b, `","Item":{"pk":{"S":"`...), r.Key...)
		b = append(append(b, `"},"data":{"S":"`...), r.Value...)
		target = client.Dynamo + "PutItem"
	case Touch:
		b = append(b, `","UpdateExpression":"ADD visits :one","ExpressionAttributeValues":{":one":{"N":"1"}},"Key":{"pk":{"S":"`...)
		b = append(b, r.Key...)
		target = client.Dynamo + "UpdateItem"
	}
	return target, append(b, `"}}}`...)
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
