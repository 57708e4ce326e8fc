package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"
)

// contents returns all items of a table or of one of its indexes, by their keys, or nil if it can't be read.
func (r *Run) contents(table, index string) map[string]string {
	all, body := map[string]string{}, object{"TableName": table, "ConsistentRead": index == ""}
	if index != "" {
		body["IndexName"] = index
	}
	for {
		var reply struct {
			Items            []wireItem
			LastEvaluatedKey object
		}
		if a, _ := r.admin("Scan", body, &reply); a.Outcome != Done {
			return nil
		}
		for _, item := range reply.Items {
			all[item["pk"].S+"/"+item["sk"].N] += fmt.Sprint(item)
		}
		if body["ExclusiveStartKey"] = reply.LastEvaluatedKey; reply.LastEvaluatedKey == nil {
			return all
		}
	}
}

// compareIndexes expects the indexes of a table that nobody writes to equal it within 15 s.
func (r *Run) compareIndexes(table string) {
	for _, index := range []string{"local", "fixed", "moving"} {
		var items, entries map[string]string
		r.await(15*time.Second, func() bool {
			items, entries = r.contents(table, ""), r.contents(table, index)
			return entries != nil && maps.Equal(items, entries)
		})
		r.judge(66, items != nil && len(items) == len(entries), "%s has %d items, and its index %s %d", table, len(items), index, len(entries))
		for key := range entries {
			r.judge(66, items[key] == entries[key], "%s of %s differs in its index %s", key, table, index)
		}
	}
}

// indexed creates a table whose indexes hold every item. Two of them have the last write's name in their keys.
func (r *Run) indexed(name string, budget int, tags ...string) *Table {
	r.extras.Store(name, object{
		"AttributeDefinitions":   attributes("pk", "S", "sk", "N", "w", "S"),
		"LocalSecondaryIndexes":  []object{index("local", "pk", "w", 0)},
		"GlobalSecondaryIndexes": []object{index("fixed", "pk", "sk", 1000), index("moving", "w", "sk", 1500)},
	})
	t := r.table(name, true, budget, budget, append(tags, "partitions", "6", "reshape", "off")...)
	t.Indexed = true
	r.reshape(t)
	r.reshapeIndex(t, "moving")
	r.atEnd = append(r.atEnd, func() { r.compareIndexes(name) })
	return t
}

// swaps puts and deletes items in transactions. Each enters its item's history as a write that returns nothing.
func (r *Run) swaps(places []Place, rate float64) {
	r.offer("swaps "+places[0].Table, rate, 16, func(random *rand.Rand) func() {
		var ops []*Op
		var items []object
		for _, i := range random.Perm(len(places))[:3] {
			op := r.newOp(places[i], pick(random, []Kind{BatchPut, BatchDelete}), "")
			item := object{"Delete": object{"TableName": op.Table, "Key": op.key()}}
			if op.Kind == BatchPut {
				item = object{"Put": object{"TableName": op.Table, "Item": op.item()}}
			}
			ops, items = append(ops, op), append(items, item)
			op.Token = ops[0].Name
		}
		return func() {
			for attempt := 1; attempt < 100 && !r.over(); attempt++ {
				a := r.call(r.anyRouter(), "TransactWriteItems", object{"TransactItems": items, "ClientRequestToken": ops[0].Name})
				if each(ops, func(op *Op) { r.recordTry(op, a.Try) }); a.settled() {
					return
				}
				a.pause(attempt)
			}
		}
	})
}

// reprieves gives items two seconds to live, and tries to save each at the last moment, by a write or by a transaction.
func (r *Run) reprieves(t *Table, rate float64) {
	r.admin("UpdateTimeToLive", object{"TableName": t.Name, "TimeToLiveSpecification": object{"Enabled": true, "AttributeName": "expires"}}, nil)
	var saved sync.Map
	r.offer("reprieves", rate, 1000, func(random *rand.Rand) func() {
		id, late, together := fmt.Sprint("s", r.serial.Add(1)), between(random, -0.2, 1.6), random.IntN(2) == 0
		return func() {
			end, keys := time.Now().Unix()+2, []string{id + "a", id + "b"}
			var updates []object
			for _, key := range keys {
				r.admin("PutItem", object{"TableName": t.Name, "Item": object{"pk": str(key), "sk": num(1), "w": str(id), "expires": num(int(end))}}, nil)
				updates = append(updates, object{"TableName": t.Name, "Key": t.place(key, 1).key(), "ConditionExpression": "attribute_exists(pk)",
					"UpdateExpression": "SET expires = :later, w = :w", "ExpressionAttributeValues": object{":later": num(int(end) + 9999), ":w": str(key)}})
			}
			time.Sleep(time.Until(time.Unix(end, 0)) + late)
			name, body := "TransactWriteItems", transaction(id, updates...)
			if !together {
				name, body, keys = "UpdateItem", updates[0], keys[:1]
			}
			if a, _ := r.admin(name, body, nil); a.Outcome == Done {
				r.judge(20, !a.Failed || time.Now().Unix() >= end, "%s expired early", id)
				each(keys, func(key string) { saved.Store(key+"/1", !a.Failed) })
			}
		}
	})
	r.atEnd = append(r.atEnd, func() {
		var items map[string]string
		r.await(30*time.Second, func() bool { // expiry may be 5 ms late for each item that is yet to expire
			items = r.contents(t.Name, "")
			for key, saved := range saved.Range {
				if saved == false && items[key.(string)] != "" {
					return false
				}
			}
			return true
		})
		for key, saved := range saved.Range {
			r.judge(20, saved == (items[key.(string)] != ""), "%s, which was saved: %v, ends as %q", key, saved, items[key.(string)])
		}
	})
}

func init() {
	scenarios = append(scenarios,
		&Scenario{Name: "crowds", Followed: true, About: "every kind of call on three hot keys with indexes, combined and shared, while faults overlap", Network: true,
			Shows: map[int][]int{9: safety, 19: safety, 65: append([]int{25}, safety...)},
			Play: func(r *Run) {
				t := r.indexed("crowds", 4000, "combine-writes", "on", "share-reads", "on")
				places := t.places("bag", 3, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
				r.mixed(places, 700, func(*rand.Rand) int { return 20 })
				r.batches(places, 6)
				r.swaps(places, 30)
				r.walks(t, "bag", 3)
				r.backups(t)
				r.inflict(10, 1, r.overlappingFaults)
			}},
		&Scenario{Name: "expiry", Followed: true, About: "items with index entries expire, or are saved at the last moment, while faults overlap; then a restore", Network: true,
			Play: func(r *Run) {
				t := r.indexed("sessions", 2500)
				r.reprieves(t, 70)
				r.inflict(9, 1, r.overlappingFaults)
				if arn := r.backUp(t.Name); arn != "" {
					each([]func(){func() { r.restore(arn, "restored") }, r.overlappingFaults}, func(f func()) { f() })
					r.atEnd = append(r.atEnd, func() { r.compareIndexes("restored") })
				}
			}},
		&Scenario{Name: "announced", About: "300 announced keys surge at three times a small table's budget, before and after all members are killed",
			Shows: map[int][]int{64: service, 84: service},
			Play: func(r *Run) {
				t := r.table("small", false, 250, 250)
				r.admin("Heatsink.PrepareTable", object{"TableName": t.Name, "KeyPrefixes": []string{"star"}, "Until": time.Now().Unix() + 600}, nil)
				r.players(t, 100)
				stars, f := r.keys(t, "star", 1200), r.flood(t, &Flood{Rate: 1500, Kinds: []Kind{Add, Get}})
				for opening := range 3 {
					if opening == 2 {
						r.kill(0, r.members()...)
					}
					r.rest(6 * time.Second)
					f.aim(packed(r.random, t, stars, 300))
					r.rest(6 * time.Second)
					f.aim(nil)
				}
			}},
	)
}
