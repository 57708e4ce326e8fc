package main

import (
	"fmt"
	"slices"
	"time"
)

// putMany writes a multiple of 25 items, outside any history.
func (r *Run) putMany(t *Table, items int, item func(int) object) {
	for batch := range items / 25 {
		var puts []object
		for i := range 25 {
			puts = append(puts, object{"PutRequest": object{"Item": item(batch*25 + i)}})
		}
		var reply struct{ UnprocessedItems object }
		for left := (object{t.Name: puts}); len(left) > 0; left, reply.UnprocessedItems = reply.UnprocessedItems, nil {
			a, _ := r.admin("BatchWriteItem", object{"RequestItems": left}, &reply)
			need(a.Outcome == Done, "BatchWriteItem: %s", a.Reason)
		}
	}
}

// fillIndex adds an index to many items, and reads it the moment that it is ACTIVE.
func (r *Run) fillIndex() {
	const items = 3000
	t := r.newTable("players", false, 20000, 20000, "partitions", "3", "reshape", "off")
	r.putMany(t, items, func(i int) object { return object{"pk": str(fmt.Sprint("p", i)), "g": str(fmt.Sprint("guild", i%25))} })
	for round := range 6 {
		name := fmt.Sprint("added", round)
		r.awaitStatus(77, t.Name, "ACTIVE")
		// One cut link leaves every majority whole, and holds up only the entries that must cross it.
		mend, mended := r.sever(r.nodes[round%3:][:1], r.nodes[(round+1)%3:][:1]), make(chan bool)
		time.AfterFunc(6*time.Second, func() { mend(); close(mended) })
		a, _ := r.admin("UpdateTable", object{"TableName": t.Name, "AttributeDefinitions": attributes("g", "S", "pk", "S"), "GlobalSecondaryIndexUpdates": []object{{"Create": index(name, "g", "pk", 5000)}}}, nil)
		need(a.Outcome == Done, "UpdateTable: %s", a.Reason)
		active := r.await(60*time.Second, func() bool {
			return slices.Contains(r.describe(t.Name).GlobalSecondaryIndexes, struct{ IndexName, IndexStatus string }{name, "ACTIVE"})
		})
		entries := len(r.contents(t.Name, name))
		r.judge(77, active && entries == items, "an added index (ACTIVE: %v) has %d entries for %d items", active, entries, items)
		<-mended
	}
}

func init() {
	scenarios = append(scenarios, &Scenario{Name: "backfills", About: "indexes are added while one link is cut, and read as soon as they are ACTIVE",
		Nodes: 3, Network: true, Ceiling: 20000, Play: (*Run).fillIndex})
}
