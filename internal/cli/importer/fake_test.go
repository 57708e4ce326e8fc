package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"heatsink/internal/cli/client"
	"heatsink/internal/rpc/wire"
)

const defaultBudget = 2000

// A fakeCluster serves one table at a time, whatever its name. It keeps request IDs by a cluster's rules, on a clock that the test moves.
// It leaves some batches half done, and loses some answers.
type fakeCluster struct {
	mu     sync.Mutex
	minute int
	table  *fakeTable
	writes int
	// before may fail a call, which then has no effect. It runs unlocked, so that it can stage another run meanwhile.
	before func(fakeCall) error
}

type fakeTable struct {
	description
	warmFor   map[string]units // as set, by index
	tags      map[string]string
	expiresBy string
	items     map[string]string // by key
	records   map[[2]string]*record
}

type record struct{ applied, signed int }

// A fakeCall can be served later, as by a router that held it.
type fakeCall struct {
	name, id string
	body     []byte
	fence    client.Fence
	signed   int
}

func (c fakeCall) isWrite() bool { return c.name == "PutItem" || c.name == "BatchWriteItem" }

var errKilled = errors.New("the command was killed")

func rejection(kind string) error { return &client.Error{Outcome: client.Rejected, Type: kind} }

func (f *fakeCluster) CallAs(ctx context.Context, id, target string, in, out any) error {
	return f.CallUnder(ctx, client.Fence{}, id, target, in, out)
}

func (f *fakeCluster) CallUnder(_ context.Context, fence client.Fence, id, target string, in, out any) error {
	body, _ := json.Marshal(in)
	f.mu.Lock()
	c, before := fakeCall{strings.TrimPrefix(target, client.Dynamo), id, body, fence, f.minute}, f.before
	f.mu.Unlock()
	if before != nil {
		if err := before(c); err != nil {
			return err
		}
	}
	answer, err := f.serve(c, true)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(answer, out)
}

func (f *fakeCluster) setBefore(before func(fakeCall) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.before = before
}

// killAfter serves so many writes, and then holds each one and fails its run.
func (f *fakeCluster) killAfter(writes int) (held *[]fakeCall) {
	held = new([]fakeCall)
	f.setBefore(func(c fakeCall) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !c.isWrite() {
			return nil
		} else if writes--; writes >= 0 {
			return nil
		}
		*held = append(*held, c)
		return errKilled
	})
	return held
}

func (f *fakeCluster) killAt(name string) {
	f.setBefore(func(c fakeCall) error {
		if c.name == name {
			return errKilled
		}
		return nil
	})
}

func (f *fakeCluster) release(held []fakeCall) {
	for _, c := range held {
		_, _ = f.serve(c, false)
	}
}

type fakeRequest struct {
	description
	Tags                        []struct{ Key, Value string }
	TagKeys                     []string
	BillingMode                 string
	TimeToLiveSpecification     struct{ AttributeName string }
	GlobalSecondaryIndexUpdates []struct{ Create, Update *globalIndex }
	Item                        json.RawMessage
	RequestItems                map[string][]writeRequest
}

func (f *fakeCluster) serve(c fakeCall, flaky bool) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var in fakeRequest
	if err := json.Unmarshal(c.body, &in); err != nil {
		return nil, err
	}
	if c.name == "CreateTable" {
		if f.table != nil {
			return nil, rejection("ResourceInUseException")
		}
		f.create(in.description)
	}
	t, out := f.table, object{}
	if t == nil || c.fence.TableID != "" && c.fence.TableID != t.TableID {
		return nil, rejection("ResourceNotFoundException")
	} else if c.isWrite() && c.fence.Importer != fenceOf(maps.Keys(t.tags)) {
		return nil, &client.Error{Outcome: client.Busy, Type: "ServiceUnavailable"}
	}
	switch c.name {
	case "PutItem":
		if !f.put(c, in.Item) {
			return nil, rejection("ConditionalCheckFailedException")
		}
	case "BatchWriteItem":
		for name, batch := range in.RequestItems {
			if f.writes++; flaky && f.writes%7 == 0 {
				batch, out["UnprocessedItems"] = batch[:len(batch)/2], object{name: batch[len(batch)/2:]}
			}
			for _, w := range batch {
				f.put(c, w.PutRequest.Item)
			}
		}
		if flaky && f.writes%51 == 0 {
			return nil, &client.Error{Outcome: client.Unknown}
		}
	case "Scan":
		var items []json.RawMessage
		for _, text := range t.items {
			items = append(items, json.RawMessage(text))
		}
		out["Items"], out["Count"] = items, len(items)
	default:
		t.change(in)
		out = t.describe()
	}
	return json.Marshal(out)
}

func (f *fakeCluster) create(d description) {
	d.TableID, d.TableStatus = rand.Text(), "ACTIVE"
	warm := d.warm()
	d.setBudgets(d.budgets, units{defaultBudget, defaultBudget}, warm)
	f.table = &fakeTable{description: d, warmFor: map[string]units{"": warm}, tags: map[string]string{}, items: map[string]string{}, records: map[[2]string]*record{}}
}

// setBudgets keeps a limit that is above the usual budget, if it is merely removed.
func (b *budgets) setBudgets(asked budgets, usual, warm units) {
	was, next := b.billing().Units, asked.billing()
	for side, n := range next.Units {
		usual[side] = max(usual[side], warm[side])
		if n == noLimit && was[side] > usual[side] {
			next.Units[side] = was[side]
		}
	}
	*b = budgets{}
	if !next.OnDemand {
		b.ProvisionedThroughput = asked.ProvisionedThroughput
	} else {
		b.OnDemandThroughput.MaxReadRequestUnits, b.OnDemandThroughput.MaxWriteRequestUnits = max(next.Units[reads], 0), max(next.Units[writes], 0)
	}
	for side, n := range next.Units {
		if n != noLimit {
			usual[side] = n
		}
		if next.OnDemand {
			usual[side] = cmp.Or(warm[side], min(usual[side], units{wire.NewTableReads, wire.NewTableWrites}[side]))
		}
	}
	b.WarmThroughput.ReadUnitsPerSecond, b.WarmThroughput.WriteUnitsPerSecond = usual[reads], usual[writes]
}

func (t *fakeTable) change(in fakeRequest) {
	for _, tag := range in.Tags {
		t.tags[tag.Key] = tag.Value
	}
	maps.DeleteFunc(t.tags, func(key, _ string) bool { return slices.Contains(in.TagKeys, key) })
	if in.BillingMode != "" {
		t.setBudgets(in.budgets, units{defaultBudget, defaultBudget}, t.warmFor[""])
	}
	if name := in.TimeToLiveSpecification.AttributeName; name != "" {
		t.expiresBy = name
	}
	for _, u := range in.GlobalSecondaryIndexUpdates {
		if u.Create != nil {
			u.Update, u.Create.IndexStatus, t.warmFor[u.Create.IndexName] = u.Create, "ACTIVE", u.Create.warm()
			t.GlobalSecondaryIndexes, t.AttributeDefinitions = append(t.GlobalSecondaryIndexes, *u.Create), append(t.AttributeDefinitions, in.AttributeDefinitions...)
		}
		usual := units{max(defaultBudget, t.sure()[reads]), max(defaultBudget, t.sure()[writes])}
		t.globalIndex(u.Update.IndexName).setBudgets(u.Update.budgets, usual, t.warmFor[u.Update.IndexName])
	}
}

// describe answers every call about the table at once.
func (t *fakeTable) describe() object {
	var tags []object
	for key, value := range t.tags {
		tags = append(tags, object{"Key": key, "Value": value})
	}
	expiry := object{"TimeToLiveStatus": map[bool]string{true: "ENABLED"}[t.expiresBy != ""], "AttributeName": t.expiresBy}
	return object{"Table": t.description, "TableDescription": t.description, "Tags": tags, "TimeToLiveDescription": expiry}
}

// put reports whether a condition held. An ID is kept for 10 minutes. After that, a write that was signed within 10 minutes of its last attempt is rejected.
func (f *fakeCluster) put(c fakeCall, text json.RawMessage) bool {
	var it struct{ PK struct{ S, N string } }
	_ = json.Unmarshal(text, &it)
	key := it.PK.S + strings.TrimSuffix(it.PK.N, ".0")
	r := f.table.records[[2]string{c.id, key}]
	switch {
	case f.minute-c.signed > 15:
	case r != nil && f.minute-r.applied <= 10:
		r.signed = max(r.signed, c.signed)
	case r != nil && c.signed <= r.signed+10 && c.signed < f.minute:
	case c.name == "PutItem" && f.table.items[key] != "":
		f.table.records[[2]string{c.id, key}] = &record{f.minute, c.signed}
		return false
	default:
		f.table.items[key], f.table.records[[2]string{c.id, key}] = string(text), &record{f.minute, c.signed}
	}
	return true
}
