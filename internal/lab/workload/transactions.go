package workload

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/lab/history"
)

// An Account is an item.
type Account struct{ Table, Key string }

// Accounts returns those of a table's keys.
func Accounts(table string, keys []string) (accounts []Account) {
	for _, key := range keys {
		accounts = append(accounts, Account{table, key})
	}
	return accounts
}

// A Bank is all the items among which some crowds move gold.
type Bank struct {
	Accounts []Account
	Partners int  // the most of them that a transaction takes besides its crowd's key
	Audited  bool // some reads are of them all, to add up their gold. There may then be at most 100, and nobody may put or delete them
}

// Trades is Scores, and as many transactions. It needs a Bank.
var Trades = slices.Concat(Scores, slices.Repeat([]history.Kind{history.TransactWrite}, 12), slices.Repeat([]history.Kind{history.TransactRead}, 4))

// How often transactions are of a kind, as one in so many.
const (
	audits      = 8
	guardedPart = 4
)

// lastWrites holds, for each item that a crowd uses, the last write that it was told of.
type lastWrites map[Account]*atomic.Uint64

// transaction turns a request for one key into one for that and some others.
func (b Bank) transaction(rng *rand.Rand, r history.Request, last lastWrites) history.Request {
	t := history.Request{Op: r.Op, Kind: r.Kind}
	accounts := []Account{{r.Table, r.Key}}
	for range 1 + rng.IntN(b.Partners) {
		if other := b.Accounts[rng.IntN(len(b.Accounts))]; !slices.Contains(accounts, other) {
			accounts = slices.Insert(accounts, rng.IntN(len(accounts)+1), other)
		}
	}
	if r.Kind == history.TransactRead && b.Audited && rng.IntN(audits) == 0 {
		t.Audit, accounts = true, b.Accounts
	}
	var owed int64
	for i, a := range accounts {
		p := history.Part{Table: a.Table, Key: a.Key, Kind: history.Append, Gold: rng.Int64N(100) + 1}
		settles := i == len(accounts)-1
		if settles {
			p.Gold = -owed
		}
		switch seen := last[a].Load(); {
		case r.Kind == history.TransactRead:
			p.Kind, p.Gold = history.StrongRead, 0
		case seen == 0 || rng.IntN(guardedPart) != 0:
		case settles || rng.IntN(2) == 0:
			p.Kind, p.IfLast = history.Reset, seen
		default:
			p.Kind, p.IfLast, p.Gold = history.ConditionCheck, seen, 0
		}
		t.Parts, owed = append(t.Parts, p), owed+p.Gold
	}
	return t
}

// An action is an element of TransactItems. A Put or a Delete would lose the gold.
type action struct {
	Get, Update, ConditionCheck *input `json:",omitempty"`
}

// transactionCall is Request.call for a transaction.
func (r Request) transactionCall() (name string, whole input) {
	for _, p := range r.Parts {
		_, in := Request{Request: history.Request{Op: r.Op, Table: p.Table, Key: p.Key, Kind: p.Kind, IfLast: p.IfLast}, Padding: r.Padding}.call()
		in.ReturnValues, in.ConsistentRead = "", false
		var a action
		switch p.Kind {
		case history.ConditionCheck:
			in.UpdateExpression, in.ExpressionAttributeValues, a.ConditionCheck = nil, attributes{":last": number(p.IfLast)}, &in
		case history.StrongRead:
			a.Get = &in
		default:
			*in.UpdateExpression += ", gold :gold"
			in.ExpressionAttributeValues[":gold"], a.Update = attribute{N: strconv.FormatInt(p.Gold, 10)}, &in
		}
		whole.TransactItems = append(whole.TransactItems, a)
	}
	if r.Kind == history.TransactRead {
		return "TransactGetItems", whole
	}
	return "TransactWriteItems", whole
}

// judgeTransaction fills in what a transaction's success or cancellation says, and reports whether that is sound.
func judgeTransaction(a *history.Attempt, body []byte) (sound bool) {
	var answer struct {
		Responses, CancellationReasons []struct {
			Code string
			Item attributes
		}
	}
	sound = json.Unmarshal(body, &answer) == nil
	parts := slices.Concat(answer.Responses, answer.CancellationReasons)
	if len(parts) != len(a.Parts) {
		return sound && parts == nil && a.Outcome == history.Done && a.Kind == history.TransactWrite
	}
	codes := map[string]int{}
	for i, p := range parts {
		result, whole := history.Result{Failed: p.Code == "ConditionalCheckFailed"}, true
		if p.Item != nil {
			result.Saw, whole = p.Item.value(a.Parts[i].Key)
		}
		codes[p.Code]++
		a.Results, sound = append(a.Results, result), sound && whole
	}
	if a.Outcome == history.Done {
		return sound
	}
	failed, conflicts := codes["ConditionalCheckFailed"], codes["TransactionConflict"]
	if failed == 0 {
		a.Outcome, a.Detail, a.Results = history.Conflicted, "conflict", nil
	}
	return sound && failed+conflicts > 0 && failed+conflicts+codes["None"] == len(parts)
}

func (rec *Recorder) invokeTransaction(ctx context.Context, actions []action, via func(*dynamodb.Options)) (err error) {
	var gets []types.TransactGetItem
	var writes []types.TransactWriteItem
	const old = types.ReturnValuesOnConditionCheckFailureAllOld
	for _, a := range actions {
		if in := a.Get; in != nil {
			gets = append(gets, types.TransactGetItem{Get: &types.Get{TableName: &in.TableName, Key: in.Key.forSDK()}})
		} else if in := a.Update; in != nil {
			writes = append(writes, types.TransactWriteItem{Update: &types.Update{
				TableName: &in.TableName, Key: in.Key.forSDK(), UpdateExpression: in.UpdateExpression,
				ConditionExpression: in.ConditionExpression, ExpressionAttributeValues: in.ExpressionAttributeValues.forSDK(), ReturnValuesOnConditionCheckFailure: old,
			}})
		} else if in := a.ConditionCheck; in != nil {
			writes = append(writes, types.TransactWriteItem{ConditionCheck: &types.ConditionCheck{
				TableName: &in.TableName, Key: in.Key.forSDK(),
				ConditionExpression: in.ConditionExpression, ExpressionAttributeValues: in.ExpressionAttributeValues.forSDK(), ReturnValuesOnConditionCheckFailure: old,
			}})
		}
	}
	if gets != nil {
		_, err = rec.sdk.TransactGetItems(ctx, &dynamodb.TransactGetItemsInput{TransactItems: gets}, via)
	} else {
		_, err = rec.sdk.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: writes}, via)
	}
	return err
}
