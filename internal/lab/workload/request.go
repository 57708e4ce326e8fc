package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/history"
)

// A Request is one operation on an item, which may be sent any number of times.
type Request struct {
	history.Request
	Padding int  // bytes that a write stores besides the list and the counter
	ByQuery bool // it is a read that is made as a Query
}

// NewRequest numbers a request.
func (rec *Recorder) NewRequest(kind history.Kind, table, key string) Request {
	return Request{Request: history.Request{Op: rec.lastOp.Add(1), Kind: kind, Table: table, Key: key}}
}

// writeUnits is the least that the write can cost, worked out here and not taken from the answer.
func (r Request) writeUnits() int { return r.Padding/1024 + 1 }

// An attribute is a value in DynamoDB's JSON, of the types that we store.
type attribute struct {
	S string      `json:",omitempty"`
	N string      `json:",omitempty"`
	L []attribute `json:",omitzero"`
}

type attributes map[string]attribute

func number(n uint64) attribute { return attribute{N: strconv.FormatUint(n, 10)} }

// An input holds the parameters of any of the calls on items, or of a transaction's action.
type input struct {
	TableName                           string     `json:",omitempty"`
	TransactItems                       []action   `json:",omitempty"`
	ClientRequestToken                  string     `json:",omitempty"`
	Key, Item                           attributes `json:",omitempty"`
	ConsistentRead                      bool       `json:",omitempty"`
	KeyConditionExpression              string     `json:",omitempty"`
	UpdateExpression                    *string    `json:",omitempty"`
	ConditionExpression                 *string    `json:",omitempty"`
	ExpressionAttributeValues           attributes `json:",omitempty"`
	ReturnValues                        string     `json:",omitempty"`
	ReturnValuesOnConditionCheckFailure string     `json:",omitempty"`
}

// call returns the name and the parameters of the call that makes the request.
func (r Request) call() (string, input) {
	if r.Parts != nil {
		return r.transactionCall()
	}
	in := input{TableName: r.Table, Key: attributes{"pk": {S: r.Key}}}
	if !r.Kind.Writes() {
		in.ConsistentRead = r.Kind == history.StrongRead
		if r.ByQuery {
			in.Key, in.KeyConditionExpression, in.ExpressionAttributeValues = nil, "pk = :key", attributes{":key": {S: r.Key}}
			return "Query", in
		}
		return "GetItem", in
	}
	in.ReturnValues, in.ExpressionAttributeValues = "ALL_OLD", attributes{}
	if r.IfLast != 0 {
		in.ConditionExpression, in.ReturnValuesOnConditionCheckFailure = new("writer = :last"), "ALL_OLD"
		in.ExpressionAttributeValues[":last"] = number(r.IfLast)
	}
	me, padding := number(r.Op), attribute{S: strings.Repeat("x", r.Padding+1)}
	onlyMe := attribute{L: []attribute{me}}
	switch r.Kind {
	case history.Delete:
		return "DeleteItem", in
	case history.Put:
		in.Key, in.Item = nil, attributes{"pk": {S: r.Key}, "writer": me, "writes": onlyMe, "tally": number(1), "ballast": padding}
		return "PutItem", in
	case history.Reset:
		in.UpdateExpression = new("SET writer = :me, ballast = :ballast, writes = :onlyMe ADD tally :one")
	default:
		in.UpdateExpression = new("SET writer = :me, ballast = :ballast, writes = list_append(if_not_exists(writes, :none), :onlyMe) ADD tally :one")
		in.ExpressionAttributeValues[":none"] = attribute{L: []attribute{}}
	}
	values := in.ExpressionAttributeValues
	values[":me"], values[":ballast"], values[":onlyMe"], values[":one"] = me, padding, onlyMe, number(1)
	return "UpdateItem", in
}

// Send makes one raw attempt through a router, which is counted round from the first.
func (rec *Recorder) Send(r Request, router int) history.Attempt {
	name, in := r.call()
	id := fmt.Sprintf("%s-%d", rec.run, r.Op)
	if r.Kind == history.TransactWrite && r.Op%2 == 0 {
		in.ClientRequestToken = id
	}
	body, _ := json.Marshal(in) // it has only strings in it
	req := rec.signed(router, client.Dynamo+name, body)
	if r.Kind.Writes() && in.ClientRequestToken == "" {
		req.Header.Set("X-Heatsink-Request-Id", id)
	}
	a, _ := rec.exchange("raw", r, req)
	return a
}

// judge fills in the attempt's outcome, holding the answer strictly to the documented ones.
func judge(a *history.Attempt, response *http.Response, body []byte) {
	var answer struct {
		Type             string `json:"__type"`
		Item, Attributes attributes
		Items            []attributes
	}
	err := json.Unmarshal(body, &answer)
	kind := answer.Type[strings.LastIndexByte(answer.Type, '#')+1:]
	is := func(status int, name string) bool { return err == nil && response.StatusCode == status && kind == name }
	a.Partition, a.Detail = response.Header.Get("X-Heatsink-Partition"), response.Header.Get("X-Heatsink-Refusal")
	switch {
	case is(200, "") && (a.Partition != "" || a.Parts != nil || answer.Items != nil && len(answer.Items) <= 1):
		a.Outcome = history.Done
	case is(400, "ConditionalCheckFailedException") && a.Partition != "", is(400, "TransactionCanceledException") && a.Parts != nil:
		a.Outcome = history.ConditionFailed
	case is(400, "ProvisionedThroughputExceededException") && slices.Contains([]string{"hot-key", "partition-ceiling", "table-budget"}, a.Detail):
		a.Outcome = history.Throttled
	case is(503, "ServiceUnavailable") && slices.Contains([]string{"unreachable", "busy"}, a.Detail):
		a.Outcome = history.Unavailable
	case is(500, "InternalServerError") && response.Header.Get("X-Heatsink-Outcome") == "unknown":
		a.Outcome = history.Unknown
	}
	item, sound := answer.Item, true
	if len(answer.Items) == 1 {
		item = answer.Items[0]
	} else if item == nil {
		item = answer.Attributes
	}
	if a.Outcome.Decided() && a.Parts != nil {
		sound = judgeTransaction(a, body)
	} else if a.Outcome.Decided() && item != nil {
		a.Saw, sound = item.value(a.Key)
	}
	if a.Outcome == "" || !sound {
		a.Outcome, a.Detail = history.Malformed, fmt.Sprintf("%s %.300s", response.Status, body)
	}
}

// value reads an item back, and reports whether it is whole and belongs to the key.
func (item attributes) value(key string) (v history.Value, sound bool) {
	for _, element := range item["writes"].L {
		op, err := strconv.ParseUint(element.N, 10, 64)
		if err != nil {
			return v, false
		}
		v.List = append(v.List, op)
	}
	var err, badGold error
	v.Count, err = strconv.ParseUint(item["tally"].N, 10, 64)
	v.Gold, badGold = strconv.ParseInt(cmp.Or(item["gold"].N, "0"), 10, 64)
	return v, err == nil && badGold == nil && item["pk"].S == key && item["writer"].N == number(v.Last()).N
}
