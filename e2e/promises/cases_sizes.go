package main

import (
	"fmt"
	"time"
)

// largeTransactions sends some that take most of their time to pay for. Each must be stored whole if it was done, and otherwise not at all.
func (r *Run) largeTransactions(budget int) {
	t := r.newTable(fmt.Sprint("large", budget), false, 2000, budget, "partitions", "3", "reshape", "off")
	random := r.source(t.Name)
	for end := r.now() + time.Minute; r.now() < end; {
		token, count := fmt.Sprint("t", r.serial.Add(1)), 2+random.IntN(30)
		size := min((100+random.IntN(min(3*budget, 2000)))<<10/count, 300<<10)
		var puts []object
		for i := range count {
			puts = append(puts, object{"Put": object{"TableName": t.Name, "Item": object{"pk": str(fmt.Sprint(token, "-", i)), "padding": str(noise[:size])}}})
		}
		a, stored := r.call(r.anyRouter(), "TransactWriteItems", object{"TransactItems": puts, "ClientRequestToken": token}), 0
		for i := range count {
			if r.stored(t.Name, fmt.Sprint(token, "-", i)) != nil {
				stored++
			}
		}
		told := fmt.Sprintf("%d items of %d bytes on a budget of %d: %s %s after %v, and %d stored", count, size, budget, a.Outcome, a.Reason, a.End-a.Start, stored)
		r.say("%s", told)
		r.judge(14, a.Reason != "unreachable", "%s", told)
		if r.judge(60, a.Outcome != Unknown, "%s", told) {
			r.judge(67, stored == count && a.Outcome == Done || stored == 0 && a.Outcome != Done, "%s", told)
		}
	}
}

func init() {
	scenarios = append(scenarios, &Scenario{Name: "tx-large", About: "no faults: transactions of up to 2 MB on idle tables", Nodes: 3,
		Play: func(r *Run) { each([]int{50, 100, 200, 400, 1000, 5000}, r.largeTransactions) }})
	addCase("undeletable", "an item of 150 KB joins five local indexes, one at a time, and is then deleted; control: three", 3, func(r *Run) {
		types, indexes := attributes("pk", "S", "sk", "N"), []object{}
		for i := range 5 {
			x := index(fmt.Sprint("local", i), "pk", fmt.Sprint("k", i), 0)
			x["Projection"] = object{"ProjectionType": "INCLUDE", "NonKeyAttributes": []string{"padding"}}
			types, indexes = append(types, attributes(fmt.Sprint("k", i), "N")...), append(indexes, x)
		}
		r.extras.Store("saves", object{"AttributeDefinitions": types, "LocalSecondaryIndexes": indexes})
		op := &Op{Place: r.newTable("saves", true, 2000, 2000).place("ann", 1), Name: "save", Size: 150 << 10}
		a, _ := r.admin("PutItem", object{"TableName": "saves", "Item": op.item()}, nil)
		for i := 0; i < unless(r, 5, 3) && a.Outcome == Done; i++ {
			a, _ = r.admin("UpdateItem", object{"TableName": "saves", "Key": op.key(), "UpdateExpression": fmt.Sprintf("SET k%d = :n", i), "ExpressionAttributeValues": object{":n": num(1)}}, nil)
		}
		need(a.Outcome == Done, "the item could not be written: %s", a.Reason)
		deleted := r.await(15*time.Second, func() bool {
			a = r.call(r.anyRouter(), "DeleteItem", object{"TableName": "saves", "Key": op.key()}, idHeader, "delete")
			time.Sleep(2 * time.Second)
			return a.Outcome == Done
		})
		r.judge(78, deleted, "an item that was accepted can't be deleted: %s", a.body)
	})
}
