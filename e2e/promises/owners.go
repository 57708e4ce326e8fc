package main

// Each owner has some items to itself, and repeats every call until it is settled. So it knows exactly what each read must show.
// Owners share partition keys, so their writes meet in collections, caches and indexes.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A plain is an item whose attributes "a" and "t" are numbers, and whose others are strings. Nil is no item.
type plain map[string]string

func (p plain) wire() object {
	item := object{}
	for name, value := range p {
		item[name] = typed(name, value)
	}
	return item
}

func typed(name, value string) object {
	if name == "a" || name == "t" {
		return object{"N": value}
	}
	return str(value)
}

func (w wireItem) plain() (p plain) {
	for name, value := range w {
		if p == nil {
			p = plain{}
		}
		p[name] = value.S + value.N
	}
	return p
}

func (p plain) String() string {
	short := maps.Clone(p)
	delete(short, "pad")
	return fmt.Sprintf("%q", map[string]string(short))
}

// doomed reports whether time to live may have deleted the item.
func (p plain) doomed() bool {
	t, err := strconv.ParseInt(p["t"], 10, 64)
	return err == nil && t < time.Now().Unix()
}

// A view is a table or one of its indexes.
type view struct {
	name, hash, sort string
	global           bool
	extra            []string // projected besides the keys; nil for all
}

var views = []view{
	{"", "pk", "sk", false, nil}, {"by-a", "pk", "a", false, []string{}}, {"by-b", "pk", "b", false, nil},
	{"g-a", "g", "a", true, []string{"v"}}, {"g-b", "b", "", true, []string{}}, {"added", "g", "b", true, nil},
}

func (v view) definition() object {
	o := index(v.name, v.hash, v.sort, 0)
	if v.global {
		o["ProvisionedThroughput"] = throughput{3000, 3000}
	}
	if v.sort == "" {
		o["KeySchema"] = o["KeySchema"].([]object)[:1]
	}
	if len(v.extra) > 0 {
		o["Projection"] = object{"ProjectionType": "INCLUDE", "NonKeyAttributes": v.extra}
	} else if v.extra != nil {
		o["Projection"] = object{"ProjectionType": "KEYS_ONLY"}
	}
	return o
}

func (v view) entry(p plain) plain {
	if p[v.hash] == "" || v.sort != "" && p[v.sort] == "" {
		return nil
	}
	p = maps.Clone(p)
	maps.DeleteFunc(p, func(name, _ string) bool {
		return v.extra != nil && !slices.Contains(append([]string{"pk", "sk", v.hash, v.sort}, v.extra...), name)
	})
	return p
}

func compareValues(name, a, b string) int {
	if name != "a" {
		return strings.Compare(a, b)
	}
	x, _ := strconv.ParseFloat(a, 64)
	y, _ := strconv.ParseFloat(b, 64)
	return cmp.Compare(x, y)
}

var (
	oddStrings = []string{"\x00", "\x00\x00", "\x00\x01", "a", "a\x00", "a\x00b", "ab", "\u00ff", "\U0010ffff"}
	oddNumbers = []string{"-100", "-1.5", "-1", "-0.01", "0", "0.01", "1", "1.5", "10", "100", "101"}
)

type spot struct{ table, pk, sk string }

func (s spot) key() plain { return plain{"pk": s.pk, "sk": s.sk} }

type owner struct {
	*Run
	random *rand.Rand
	spots  []spot
	items  map[spot]plain
	bytes  int               // the most padding
	took   map[string][]Time // all owners', by call and outcome
}

// settle repeats a call under one ID, and hangs up on some attempts.
func (o *owner) settle(name string, body object, reply any) (a answer) {
	id := fmt.Sprint("o", o.serial.Add(1))
	if name == "TransactWriteItems" {
		body["ClientRequestToken"] = id
	}
	for i, end := 0, o.now()+2*time.Minute; o.now() < end; i++ {
		var patience time.Duration
		if o.random.IntN(6) == 0 {
			patience = between(o.random, 0.0003, 0.015)
		}
		a = o.callHastily(o.anyRouter(), patience, name, body, idHeader, id)
		o.mu.Lock()
		if what := fmt.Sprintf("%s %s %.20s", name, a.Outcome, a.Reason); !a.HungUp {
			o.took[what] = append(o.took[what], a.End-a.Start)
		}
		if o.mu.Unlock(); a.settled() {
			break
		} else if !a.HungUp {
			a.pause(i)
		}
	}
	o.judge(13, a.Outcome == Done && a.Flaw == "", "a sound %s ended as %s %s %s", name, a.Outcome, a.Reason, a.Flaw)
	json.Unmarshal(a.body, reply)
	return a
}

// saw judges a strong read of an item through a view.
func (o *owner) saw(promise int, how string, s spot, got, want plain) {
	if got == nil && want != nil && o.items[s].doomed() {
		delete(o.items, s)
	} else if !o.judge(promise, maps.Equal(got, want), "%s of %q showed %v, and not %v", how, s, got, want) && strings.HasSuffix(how, "Item") {
		o.items[s] = got
	}
}

func (o *owner) value(name string) string {
	switch name {
	case "a":
		return pick(o.random, oddNumbers)
	case "t":
		return fmt.Sprint(time.Now().Unix() + pick(o.random, []int64{-5, -5, 86400}))
	case "pad":
		return noise[:1+o.random.IntN(pick(o.random, []int{10, 10, 10, o.bytes}))]
	}
	return pick(o.random, oddStrings)
}

var optional = []string{"a", "b", "g", "t", "pad"}

// change draws a write, and returns the item that it leaves. An item that may have expired is never updated.
func (o *owner) change(s spot, verbs ...string) (verb string, body object, next plain) {
	verb, body = pick(o.random, verbs), object{"TableName": s.table, "Key": s.key().wire()}
	if verb == "Update" && o.items[s].doomed() {
		verb = "Put"
	}
	if verb == "Delete" {
		return verb, body, nil
	}
	if next = s.key(); verb == "Update" {
		maps.Copy(next, o.items[s])
	}
	next["v"] = fmt.Sprint("v", o.serial.Add(1))
	set, values, removed := "SET v = :v", object{":v": str(next["v"])}, []string{}
	for _, name := range optional {
		switch choice := o.random.IntN(6); {
		case choice < 1 || choice < 3 && name != "t":
			next[name] = o.value(name)
			set, values[":"+name] = set+fmt.Sprintf(", %s = :%[1]s", name), typed(name, next[name])
		case choice == 3:
			delete(next, name)
			removed = append(removed, name)
		}
	}
	if verb == "Put" {
		return verb, object{"TableName": s.table, "Item": next.wire()}, next
	}
	if len(removed) > 0 {
		set += " REMOVE " + strings.Join(removed, ", ")
	}
	body["UpdateExpression"], body["ExpressionAttributeValues"] = strings.Replace(set, "pad", "#pad", 1), values
	if strings.Contains(set, "pad") {
		body["ExpressionAttributeNames"] = object{"#pad": "pad"}
	}
	return verb, body, next
}

func (o *owner) some(most int) (spots []spot) {
	for _, i := range o.random.Perm(len(o.spots))[:1+o.random.IntN(most)] {
		spots = append(spots, o.spots[i])
	}
	return spots
}

func (o *owner) write() {
	s := pick(o.random, o.spots)
	verb, body, next := o.change(s, "Put", "Update", "Update", "Delete", "Delete")
	var reply struct{ Attributes wireItem }
	body["ReturnValues"] = "ALL_OLD"
	o.settle(verb+"Item", body, &reply)
	o.saw(2, verb+"Item", s, reply.Attributes.plain(), o.items[s])
	o.items[s] = next
}

func (o *owner) transact() {
	spots, after, actions, want := o.some(7), map[spot]plain{}, []object{}, []string{}
	for _, s := range spots {
		verb, body, next := o.change(s, "Put", "Update", "Delete")
		reason := "None"
		if old := o.items[s]; !old.doomed() && o.random.IntN(2) == 0 {
			if o.random.IntN(3) == 0 {
				verb, body, next = "ConditionCheck", object{"TableName": s.table, "Key": s.key().wire()}, old
			}
			condition := "attribute_not_exists(pk)"
			if old != nil {
				values, _ := body["ExpressionAttributeValues"].(object)
				if condition = "v = :old"; values == nil {
					values = object{}
				}
				values[":old"], body["ExpressionAttributeValues"] = str(old["v"]), values
			}
			if o.random.IntN(10) == 0 {
				condition, reason = "NOT "+condition, "ConditionalCheckFailed"
			}
			body["ConditionExpression"], body["ReturnValuesOnConditionCheckFailure"] = condition, "ALL_OLD"
		}
		after[s], actions, want = next, append(actions, object{verb: body}), append(want, reason)
	}
	var reply struct {
		CancellationReasons []struct {
			Code string
			Item wireItem
		}
	}
	a := o.settle("TransactWriteItems", object{"TransactItems": actions}, &reply)
	o.judge(67, a.Failed == slices.Contains(want, "ConditionalCheckFailed"), "a transaction on %q with the reasons %v got %.300s", spots, want, a.body)
	if !a.Failed {
		maps.Copy(o.items, after)
	}
	for i, reason := range reply.CancellationReasons {
		if o.judge(81, reason.Code == want[i], "action %d has the reason %s, and not %s", i, reason.Code, want[i]) && reason.Code != "None" {
			o.saw(81, "a cancellation", spots[i], reason.Item.plain(), o.items[spots[i]])
		}
	}
}

func (o *owner) batch() {
	requests, after := map[string][]object{}, map[spot]plain{}
	for _, s := range o.some(8) {
		verb, body, next := o.change(s, "Put", "Delete")
		delete(body, "TableName")
		requests[s.table], after[s] = append(requests[s.table], object{verb + "Request": body}), next
	}
	var reply struct {
		UnprocessedItems map[string][]map[string]struct{ Item, Key wireItem }
	}
	o.settle("BatchWriteItem", object{"RequestItems": requests}, &reply)
	for table, left := range reply.UnprocessedItems {
		for _, request := range left {
			p := request["PutRequest"].Item.plain()
			if p == nil {
				p = request["DeleteRequest"].Key.plain()
			}
			delete(after, spot{table, p["pk"], p["sk"]})
		}
	}
	maps.Copy(o.items, after)
}

func (o *owner) get() {
	spots, gets := o.some(6), []object{}
	var reply struct {
		Item      wireItem
		Responses []struct{ Item wireItem }
	}
	if s := spots[0]; len(spots) < 4 {
		o.settle("GetItem", object{"TableName": s.table, "Key": s.key().wire(), "ConsistentRead": true}, &reply)
		o.saw(2, "GetItem", s, reply.Item.plain(), o.items[s])
		return
	}
	for _, s := range spots {
		gets = append(gets, object{"Get": object{"TableName": s.table, "Key": s.key().wire()}})
	}
	o.settle("TransactGetItems", object{"TransactItems": gets}, &reply)
	for i, response := range reply.Responses {
		o.saw(67, "TransactGetItems", spots[i], response.Item.plain(), o.items[spots[i]])
	}
}

// readAll follows a Query or a Scan to its end.
func (o *owner) readAll(name string, v view, body object) (items []plain) {
	if body["ConsistentRead"] = !v.global; v.name != "" {
		body["IndexName"] = v.name
	}
	for {
		var reply struct {
			Items            []wireItem
			LastEvaluatedKey object
		}
		o.settle(name, body, &reply)
		for _, item := range reply.Items {
			items = append(items, item.plain())
		}
		if body["ExclusiveStartKey"] = reply.LastEvaluatedKey; reply.LastEvaluatedKey == nil {
			return items
		}
	}
}

func (o *owner) query() {
	at, v, forward := pick(o.random, o.spots), pick(o.random, views[:3]), o.random.IntN(2) == 0
	name, bound, relation := "Query", o.value(v.sort), pick(o.random, []string{"", "", "<", "<=", ">", ">=", "="})
	values := object{":k": str(at.pk)}
	body := object{"TableName": at.table, "Limit": pick(o.random, []int{2, 5, 1000}), "ScanIndexForward": forward, "KeyConditionExpression": "pk = :k", "ExpressionAttributeValues": values}
	if o.random.IntN(20) == 0 {
		name, relation, body = "Scan", "", object{"TableName": at.table, "Limit": 40}
	} else if relation != "" {
		body["KeyConditionExpression"], values[":s"] = fmt.Sprintf("pk = :k AND %s %s :s", v.sort, relation), typed(v.sort, bound)
	}
	if v.name != "" && o.random.IntN(2) == 0 {
		body["Select"], v.extra = "ALL_ATTRIBUTES", nil
	}
	items, got := o.readAll(name, v, body), map[spot]plain{}
	for i, p := range items {
		s := spot{at.table, p["pk"], p["sk"]}
		o.judge(16, got[s] == nil || v.name != "" && !slices.Contains(o.spots, s), "a %s of %q has %q twice", name, v.name, s)
		if got[s] = p; i > 0 && name == "Query" {
			order := compareValues(v.sort, items[i-1][v.sort], p[v.sort])
			o.judge(16, order == 0 || order < 0 == forward, "a Query of %q has %v before %v", v.name, items[i-1], p)
		}
	}
	for _, s := range o.spots {
		if s.table != at.table || name == "Query" && s.pk != at.pk {
			continue
		}
		want := v.entry(o.items[s])
		if order := compareValues(v.sort, want[v.sort], bound); relation != "" && !strings.Contains(relation, string("<=>"[order+1])) {
			want = nil
		}
		promise := 17
		if v.name != "" {
			promise = 66
		}
		o.saw(promise, fmt.Sprintf("a %s of %q (%s %q, forward %v)", name, v.name, relation, bound, forward), s, got[s], want)
	}
}

// audit compares all of a table and its indexes, and in the end their counts, with what the owners know. They must all be at rest.
func audit(owners []*owner, table string, last bool) {
	o := owners[0]
	o.await(time.Minute, func() bool {
		d := o.describe(table)
		return d.TableStatus == "ACTIVE" && !slices.ContainsFunc(d.GlobalSecondaryIndexes, func(i struct{ IndexName, IndexStatus string }) bool { return i.IndexStatus != "ACTIVE" })
	})
	counts := map[string]int{}
	for _, v := range views {
		var wrong []string
		promise := map[string]int{"": 1, "added": 77}[v.name]
		equal := o.await(20*time.Second, func() bool {
			items, got := o.readAll("Scan", v, object{"TableName": table}), map[spot]plain{}
			for _, p := range items {
				got[spot{table, p["pk"], p["sk"]}] = p
			}
			if wrong, counts[v.name] = nil, len(items); len(got) != len(items) {
				wrong = append(wrong, "an item is there twice")
			}
			for _, other := range owners {
				for _, s := range other.spots {
					want := v.entry(other.items[s])
					if other.items[s].doomed() && (last || got[s] == nil) {
						want = nil
					}
					if s.table == table && !maps.Equal(got[s], want) {
						wrong = append(wrong, fmt.Sprintf("%q is %v, and not %v", s, got[s], want))
					}
				}
			}
			return wrong == nil
		})
		o.judge(cmp.Or(promise, 66), equal, "after 20 s at rest, in %s %q: %d are wrong: %v", table, v.name, len(wrong), wrong[:min(len(wrong), 3)])
	}
	if !last {
		return
	}
	type counted struct {
		IndexName string
		ItemCount int
	}
	described := map[string]int{}
	equal := o.await(45*time.Second, func() bool {
		var reply struct {
			Table struct {
				counted
				LocalSecondaryIndexes, GlobalSecondaryIndexes []counted
			}
		}
		o.admin("DescribeTable", object{"TableName": table}, &reply)
		for _, c := range slices.Concat([]counted{reply.Table.counted}, reply.Table.LocalSecondaryIndexes, reply.Table.GlobalSecondaryIndexes) {
			described[c.IndexName] = c.ItemCount
		}
		return maps.Equal(described, counts)
	})
	o.judge(15, equal, "after 45 s at rest, %s has the ItemCounts %v, and holds %v", table, described, counts)
}

// owned runs rounds of owners' calls beside faults. In each, an index is deleted and added, and time to live goes off and on.
func (r *Run) owned(rounds, keys, bytes int, faults func()) {
	tables := []string{"plain", "tagged"}
	each(tables, func(name string) {
		r.extras.Store(name, object{
			"AttributeDefinitions":   attributes("pk", "S", "sk", "S", "a", "N", "b", "S", "g", "S"),
			"LocalSecondaryIndexes":  []object{views[1].definition(), views[2].definition()},
			"GlobalSecondaryIndexes": []object{views[3].definition(), views[4].definition(), views[5].definition()},
		})
		on := map[string]string{"plain": "off", "tagged": "on"}[name]
		t := r.newTable(name, true, 4000, 4000, "partitions", "2", "combine-writes", on, "share-reads", on)
		r.reshape(t)
		r.flutter(name, "")
		r.reshapeIndex(t, "g-a")
	})
	owners, took := make([]*owner, 18), map[string][]Time{}
	defer func() {
		for _, what := range slices.Sorted(maps.Keys(took)) {
			times := slices.Sorted(slices.Values(took[what]))
			r.say("%s: %d, p50 %v, p99 %v", what, len(times), times[len(times)/2].Round(time.Millisecond), times[len(times)*99/100].Round(time.Millisecond))
		}
	}()
	for i := range owners {
		owners[i] = &owner{Run: r, random: r.source(fmt.Sprint("owner", i)), items: map[spot]plain{}, bytes: bytes, took: took}
		for _, table := range tables {
			for key := range keys {
				for j := range 2 {
					sk := oddStrings[i/2] + []string{"", "z", "y\x00", "y"}[i%2*2+j]
					owners[i].spots = append(owners[i].spots, spot{table, oddStrings[key%9] + strings.Repeat("k", key/9), sk})
				}
			}
		}
	}
	change := func(name string, body object) {
		r.await(time.Minute, func() bool {
			a, doubt := r.admin(name, body, nil)
			return a.Outcome == Done || doubt && !a.is("ResourceInUse")
		})
	}
	for round := range rounds {
		var work, load sync.WaitGroup
		done := make(chan bool)
		for _, o := range owners {
			load.Go(func() {
				for {
					select {
					case <-done:
						return
					default:
						pick(o.random, []func(){o.write, o.write, o.write, o.transact, o.transact, o.batch, o.get, o.query, o.query})()
						time.Sleep(between(o.random, 0, 0.02))
					}
				}
			})
		}
		for _, table := range tables {
			work.Go(func() {
				expire := func(on bool) {
					change("UpdateTimeToLive", object{"TableName": table, "TimeToLiveSpecification": object{"Enabled": on, "AttributeName": "t"}})
				}
				if round > 0 {
					expire(false)
				}
				change("UpdateTable", object{"TableName": table, "GlobalSecondaryIndexUpdates": []object{{"Delete": object{"IndexName": "added"}}}})
				expire(true)
				r.await(time.Minute, func() bool { return len(r.describe(table).GlobalSecondaryIndexes) == 2 })
				change("UpdateTable", object{"TableName": table, "AttributeDefinitions": attributes("g", "S", "b", "S"), "GlobalSecondaryIndexUpdates": []object{{"Create": views[5].definition()}}})
			})
		}
		faults()
		work.Wait()
		close(done)
		load.Wait()
		last := round == rounds-1
		if r.stopping.Store(last); last && r.control {
			owners[0].items[owners[0].spots[0]] = plain{"pk": "wrong", "sk": "wrong", "a": "1", "b": "b", "g": "g"}
		}
		each(tables, func(table string) { audit(owners, table, last) })
		r.say("round %d is audited, after %d calls and versions", round, r.serial.Load())
	}
}

func init() {
	exact := append([]int{77}, ledgerSafety...)
	scenarios = append(scenarios,
		&Scenario{Name: "owners", About: "every call, on items with sparse indexes and time to live, against an exact model, while faults overlap; control: the model is spoiled, which must fail",
			Nodes: 4, Ceiling: 5000, Network: true, Shows: map[int][]int{9: exact, 11: exact},
			Play: func(r *Run) { r.owned(3, 4, 3000, func() { r.inflict(2, 0.5, r.overlappingFaults) }) }},
		&Scenario{Name: "owners-calm", About: "the same with no faults", Nodes: 3, Ceiling: 5000, Shows: map[int][]int{11: exact},
			Play: func(r *Run) { r.owned(3, 4, 3000, func() { r.rest(10 * time.Second) }) }},
		&Scenario{Name: "owners-resets", About: "the same on few keys, while connections are reset, stall and lose packets",
			Nodes: 4, Ceiling: 5000, Network: true, Shows: map[int][]int{9: exact},
			Play: func(r *Run) { r.owned(3, 2, 20000, func() { r.badConnections(12 * time.Second) }) }},
	)
}
