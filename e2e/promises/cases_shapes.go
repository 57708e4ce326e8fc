package main

import (
	"fmt"
	"time"
)

// A shape is a transaction with so many items of one size in each of its tables.
type shape struct{ budget, tables, items, kib int }

// insist makes up to three attempts, each after the budgets have had time to save up all that they can.
func (r *Run) insist(s shape, what, name string, body object) bool {
	var told []string
	done := false
	for len(told) < 3 && !done {
		time.Sleep(12 * time.Second)
		a := r.call(r.routers[0], name, body)
		told, done = append(told, fmt.Sprint(a.Outcome, " ", a.Reason, " after ", (a.End-a.Start).Round(time.Millisecond))), a.Outcome == Done
		r.judge(60, a.Outcome != Unknown, "%+v: %s was unknown, with no fault", s, what)
		r.judge(14, a.Reason != "unreachable", "%+v: %s was refused as unreachable, with no fault", s, what)
	}
	r.say("%+v, %s: %q", s, what, told)
	return r.judge(90, done, "%+v: %s is never served: %q", s, what, told)
}

// tryShape puts, reads and deletes a shape's items, each in one transaction.
func (r *Run) tryShape(s shape) {
	var puts, gets, deletes []object
	for i := range s.tables {
		t := r.newTable(fmt.Sprint("shape", r.serial.Add(1)), false, s.budget, s.budget)
		for j := range s.items {
			key := fmt.Sprint(i, "-", j)
			at := object{"TableName": t.Name, "Key": keyOf(key)}
			puts = append(puts, object{"Put": object{"TableName": t.Name, "Item": object{"pk": str(key), "padding": str(noise[:s.kib<<10-100])}}})
			gets, deletes = append(gets, object{"Get": at}), append(deletes, object{"Delete": at})
		}
	}
	writes := func(actions []object) object {
		return object{"TransactItems": actions, "ClientRequestToken": fmt.Sprint("t", r.serial.Add(1))}
	}
	if r.insist(s, "putting", "TransactWriteItems", writes(puts)) && r.insist(s, "reading", "TransactGetItems", object{"TransactItems": gets}) {
		r.insist(s, "deleting", "TransactWriteItems", writes(deletes))
	}
}

// largePuts returns a transaction of new items.
func (r *Run) largePuts(t *Table, items, kib int) object {
	var puts []object
	token := fmt.Sprint("t", r.serial.Add(1))
	for i := range items {
		puts = append(puts, object{"Put": object{"TableName": t.Name, "Item": object{"pk": str(fmt.Sprint(token, "-", i)), "padding": str(noise[:kib<<10-100])}}})
	}
	return object{"TransactItems": puts, "ClientRequestToken": token}
}

// afterLarge commits 600 KB in one partition of an idle table. It then sends that transaction again, or another, and retries as x-amz-retry-after says.
func (r *Run) afterLarge(promise int, again bool) {
	each([]int{2, 3, 4}, func(items int) {
		t := r.newTable(fmt.Sprint("saves", items), false, 4000, 4000, "partitions", "1", "reshape", "off")
		time.Sleep(5 * time.Second)
		body := r.largePuts(t, items, 600/items)
		a := r.call(r.routers[0], "TransactWriteItems", body)
		need(a.Outcome == Done, "the first transaction was %s %s", a.Outcome, a.Reason)
		if time.Sleep(unless(r, 0, 5*time.Second)); !again {
			body = r.largePuts(t, items, 600/items)
		}
		var told []string
		for ; len(told) < 10; time.Sleep(a.retryAfter) {
			if a = r.call(r.routers[1], "TransactWriteItems", body); a.Outcome == Done {
				break
			}
			told = append(told, fmt.Sprint(a.Reason, " after ", (a.End-a.Start).Round(time.Millisecond)))
		}
		r.judge(promise, a.Outcome == Done, "a transaction of %d items is refused at every attempt: %q", items, told)
	})
}

func init() {
	addCase("many-tables", "a transaction puts 250 KB into each of four idle tables with budgets of 100; control: one transaction for each table", 3, func(r *Run) {
		s := shape{budget: 100, tables: unless(r, 4, 1), items: 10, kib: 25}
		each(make([]int, 4/s.tables), func(int) { r.tryShape(s) })
	})
	addCase("second-large", "a transaction of 600 KB in one partition follows another at once; control: after 5 s", 3, func(r *Run) { r.afterLarge(90, false) })
	addCase("large-retry", "such a transaction has committed, and is sent again at once; control: after 5 s", 3, func(r *Run) { r.afterLarge(82, true) })
}
