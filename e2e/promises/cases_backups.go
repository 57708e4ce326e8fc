package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// keyAtOneMoment looks for a backup that holds a write to a key, and lacks an earlier one to the same key.
//
// Each player gets a ticket, and once that is acknowledged, opens a gate in another table. A transaction gives the player
// a prize, on condition that the gate is open, and writes a receipt. So at no moment has a player a prize and no ticket.
// The transactions are held up by the pause of their router, or by a small budget for receipts.
func (r *Run) keyAtOneMoment(paused []*Member, receiptBudget int) {
	const ticket, prize, count = 1, 2, 20
	players := r.newTable("players", true, 250, 250, "partitions", "1", "reshape", "off")
	r.newTable("gates", false, 250, 250, "partitions", "1", "reshape", "off")
	r.newTable("receipts", false, 10, receiptBudget, "partitions", "1", "reshape", "off")
	// The hottest item decides a transaction, and the others are locked.
	r.admin("Heatsink.PrepareTable", object{"TableName": "gates", "KeyPrefixes": []string{""}, "Until": time.Now().Unix() + 600}, nil)
	give := func(key string, sort int) object {
		update := addOne(players.Name, key)
		update["Key"] = players.place(key, sort).key()
		return update
	}
	write := func(name string, body object) {
		a := r.call(r.routers[1], name, body, idHeader, fmt.Sprint("w", r.serial.Add(1)))
		need(a.Outcome == Done, "%s: %s %s", name, a.Outcome, a.Reason)
	}
	award := func(key string) bool {
		gate := object{"TableName": "gates", "Key": keyOf(key), "ConditionExpression": "attribute_exists(pk)"}
		actions := []object{{"ConditionCheck": gate}, {"Update": give(key, prize)}, {"Update": addOne("receipts", key)}}
		a := r.call(r.routers[0], "TransactWriteItems", object{"ClientRequestToken": key, "TransactItems": actions})
		return a.Outcome == Done && !a.Failed
	}
	for round := range 5 {
		award(fmt.Sprint("first-", round)) // so that the router knows the tables, and the last backup
		time.Sleep(3 * time.Second)
		var (
			keys    []string
			arn     string
			calls   sync.WaitGroup
			awarded atomic.Int64
		)
		for i := range count {
			key := fmt.Sprint("p", round, "-", i)
			keys = append(keys, key)
			calls.Go(func() {
				if award(key) {
					awarded.Add(1)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		thaw := r.freeze(paused...)
		calls.Go(func() { arn = r.backUp(players.Name) })
		time.Sleep(300 * time.Millisecond)
		write("TransactWriteItems", transaction(fmt.Sprint("other-", round), give("somebody", ticket)))
		each(keys, func(key string) {
			write("UpdateItem", give(key, ticket))
			write("UpdateItem", addOne("gates", key))
		})
		thaw()
		calls.Wait()
		restored := fmt.Sprint("restored-", round)
		need(arn != "" && r.restore(arn, restored), "no backup was restored")
		items, live, torn := r.contents(restored, ""), r.contents(players.Name, ""), 0
		for _, key := range keys {
			has := func(in map[string]string, sort int) bool { return in[fmt.Sprint(key, "/", sort)] != "" }
			need(items != nil && has(live, ticket), "a table can't be read, or %s has no ticket in the live one", key)
			if has(items, prize) && !has(items, ticket) {
				torn++
			}
		}
		r.say("%d prizes were given", awarded.Load())
		r.judge(23, torn == 0, "in %s, %d players have a prize, and lack the ticket that came before it", restored, torn)
	}
}

func init() {
	addCase("key-moment", "a backup begins while transactions wait for another table's budget; control: that budget is large", 3, func(r *Run) {
		r.keyAtOneMoment(nil, unless(r, 25, 400))
	})
	addCase("key-moment-pause", "a backup begins while a router is paused for 0.3 s amid transactions; control: no pause", 3, func(r *Run) {
		r.keyAtOneMoment(unless(r, r.routers[:1], nil), 400)
	})
}
