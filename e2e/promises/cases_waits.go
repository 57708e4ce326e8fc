package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// expires puts an item whose time is up in a second, and returns how late it goes. It gives up after the limit.
func (r *Run) expires(table, key string, limit time.Duration) (late Time) {
	end := time.Now().Unix() + 1
	a, _ := r.admin("PutItem", object{"TableName": table, "Item": object{"pk": str(key), "n": num(int(end))}}, nil)
	need(a.Outcome == Done, "PutItem: %s", a.Reason)
	r.await(limit, func() bool { return r.stored(table, key) == nil })
	return time.Since(time.Unix(end, 0)).Round(100 * time.Millisecond)
}

// expiryAfterRestarts restarts two nodes of a partition, one at a time, while some other members are dead.
func (r *Run) expiryAfterRestarts(dead []*Member) {
	t := r.table("sessions", false, 100, 100, "partitions", "1", "reshape", "off")
	r.place(t, r.nodes[:3])
	r.admin("UpdateTimeToLive", object{"TableName": t.Name, "TimeToLiveSpecification": object{"Enabled": true, "AttributeName": "n"}}, nil)
	r.awaitStatus(20, t.Name, "ACTIVE")
	r.expires(t.Name, "first", 20*time.Second)
	up := r.down(syscall.SIGKILL, dead...)
	time.Sleep(6 * time.Second)
	r.say("before the restarts, an item goes %v late", r.expires(t.Name, "second", 20*time.Second))
	for _, m := range unless(r, r.nodes[:2], r.nodes[:1]) {
		r.restart(m)
		time.Sleep(3 * time.Second)
	}
	late := r.expires(t.Name, "third", 30*time.Second)
	r.judge(20, late < 10*time.Second, "an item is still there %v after its time, though its partition has all three nodes", late)
	up()
}

// scanBesideLargeTransactions has six writers, in turns, each save 600 KB in a partition of its own with one small item in the first.
func (r *Run) scanBesideLargeTransactions() {
	const writers = 6
	t := r.table("saves", true, 8000, 8000, "partitions", fmt.Sprint(writers+1), "reshape", "off")
	keys, partitions := r.keys(t, "k", 200), r.partitions(t.Name)
	in := func(p Partition) []string {
		return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return t.Hashes[key] < parseHash(p.FirstHash) || t.Hashes[key] > parseHash(p.LastHash)
		})
	}
	r.rest(3 * time.Second)
	began := r.now()
	for w := range writers {
		due := began + time.Duration(w)*time.Second
		r.repeat(func() {
			r.rest(due - r.now())
			due += writers * time.Second
			puts := []object{{"Put": object{"TableName": t.Name, "Item": t.place(in(partitions[0])[w], 1).key()}}}
			for i := range 4 {
				item := t.place(in(partitions[1+w])[i], 1).key()
				item["padding"] = str(noise[:unless(r, 150, 15)<<10])
				puts = append(puts, object{"Put": object{"TableName": t.Name, "Item": item}})
			}
			a := r.call(r.anyRouter(), "TransactWriteItems", object{"TransactItems": puts, "ClientRequestToken": fmt.Sprint("t", r.serial.Add(1))})
			r.say("writer %d: %s %s after %v", w, a.Outcome, a.Reason, a.End-a.Start)
		})
	}
	r.rest(3 * time.Second)
	for range 4 {
		a := r.call(r.anyRouter(), "Scan", object{"TableName": t.Name, "ConsistentRead": true, "Limit": 1})
		r.judge(36, a.Outcome == Done, "with no fault, a strong Scan for one small item was %s (%s) after %v", a.Outcome, a.Reason, a.End-a.Start)
	}
}

// lockOfRetiredNodes leaves a lock in a partition that then goes down. Meanwhile its anchor's table is deleted, and that table's nodes get new disks.
func (r *Run) lockOfRetiredNodes() {
	tables := []*Table{r.newTable("left", false, 100, 100, "partitions", "1", "reshape", "off"), r.newTable("right", false, 100, 100, "partitions", "1", "reshape", "off")}
	// Neither may move, since every node that has ever held a table remembers its deletion.
	apart := func() bool {
		return !slices.ContainsFunc(r.group(tables[0]), func(m *Member) bool { return slices.Contains(r.group(tables[1]), m) })
	}
	for i := 0; !apart(); i++ {
		need(i < 30, "the tables always share a node")
		r.admin("DeleteTable", object{"TableName": "right"}, nil)
		r.awaitStatus(22, "right", "GONE")
		r.newTable("right", false, 100, 100, "partitions", "1", "reshape", "off")
	}
	groups := [][]*Member{r.group(tables[0]), r.group(tables[1])}
	send := func(key string) answer {
		return r.call(r.routers[0], "TransactWriteItems", transaction(key, addOne("left", key), addOne("right", key)))
	}
	for side, t := range tables { // the order of their IDs says which one decides
		ours, theirs, other := groups[side], groups[1-side], tables[1-side]
		need(send(fmt.Sprint("warm", side)).Outcome == Done, "a transaction failed")
		time.Sleep(200 * time.Millisecond)
		key, thaw := fmt.Sprint("k", side), r.freeze(theirs...)
		go send(key)
		time.Sleep(150 * time.Millisecond)
		up := r.down(syscall.SIGKILL, append(slices.Clone(theirs), r.routers[0])...)
		thaw()
		locked := func() bool {
			return r.callHastily(r.routers[1], 3*time.Second, "GetItem", object{"TableName": t.Name, "Key": keyOf(key), "ConsistentRead": true}).Outcome != Done
		}
		// If this side decides, the other never answered its prepare, and nothing is locked here.
		if !locked() {
			up()
			r.awaitHealthy()
			continue
		}
		revive := r.down(syscall.SIGKILL, ours...)
		up()
		r.admin("DeleteTable", object{"TableName": other.Name}, nil)
		need(r.awaitStatus(22, other.Name, "GONE"), "the table was not deleted")
		for _, m := range unless(r, theirs, theirs[:2]) {
			up := r.down(syscall.SIGTERM, m)
			must(shell("rm", "-r", m.dir))
			up()
			time.Sleep(2 * time.Second)
		}
		revive()
		r.awaitHealthy()
		freed := r.await(30*time.Second, func() bool { return !locked() })
		status, err := r.cli(20*time.Second, "status", "--check")
		orphans, _ := r.cli(20*time.Second, "settle-locks", "--secrets", r.secrets(), ours[0].Address, ours[1].Address, ours[2].Address)
		r.judge(67, freed, "a dead router's lock is still there 30 s after every member is back. status --check: %v %.300q; settle-locks: %.300q", err, status, orphans)
		return
	}
	need(false, "no lock was left")
}

// indexesWithoutControl restarts and empties nodes while control is down. Transactions must go on, and global indexes must follow.
func (r *Run) indexesWithoutControl() {
	gold, goods := r.ledger("gold", 1000, "partitions", "3"), r.ledger("goods", 1000, "partitions", "3")
	r.trade(Trade{Rate: 20, Keys: 8, Lifetime: 3 * time.Second, Kinds: []DealKind{TransactWrite, Append, TransactGet}}, gold, goods)
	r.rest(3 * time.Second)
	revive := r.down(syscall.SIGKILL, r.controls...)
	for i, m := range r.nodes {
		up := r.down(syscall.SIGKILL, m)
		if i%3 == 0 {
			must(shell("rm", "-r", m.dir))
		}
		go up()
		time.Sleep(5 * time.Second)
		key := fmt.Sprint("probe", i, "-0")
		var a answer
		wrote := r.await(10*time.Second, func() bool {
			a, _ = r.tryDeal(r.newDeal(TransactWrite, Step{Place: gold.place(key, 1), Adds: true}, Step{Place: goods.place(key, 1), Adds: true}), r.anyRouter(), 0)
			return a.Outcome == Done
		})
		r.judge(40, wrote, "without control, a transaction is %s %s", a.Outcome, a.Reason)
		for _, t := range []*Table{gold, goods} {
			followed := r.await(10*time.Second, func() bool {
				var seen []Sight
				a, seen = r.tryDeal(r.newDeal(FixedQuery, Step{Place: Place{t.Name, fixedKey(key), 0}}), r.routers[i%3], 0)
				return len(seen) > 0
			})
			r.judge(40, followed, "without control, the index of %s lacks a write after 10 s: %s %.200s", t.Name, a.Outcome, a.body)
		}
	}
	revive()
}

func init() {
	scenarios = append(scenarios, &Scenario{Name: "tx-no-control", About: "transactions and indexes that no router has read yet, while control is down and nodes restart or are emptied", Play: (*Run).indexesWithoutControl})
	addCase("expiry-without-control", "two nodes of a partition restart in turn while control is down; control: one does", 6, func(r *Run) { r.expiryAfterRestarts(r.controls) }).Grace = "10m"
	addCase("expiry-beside-the-dead", "the same while control is up, and the other half of the nodes are down; control: one restarts", 6, func(r *Run) { r.expiryAfterRestarts(r.nodes[3:]) }).Grace = "10m"
	addCase("starved-scan", "a strong Scan meets large transactions that overlap, within every limit; control: a tenth of their size", 3, (*Run).scanBesideLargeTransactions)
	addCase("forgotten-anchor", "a lock's anchor is deleted, and its three nodes get new disks, while the lock's partition is down; control: two do", 6, (*Run).lockOfRetiredNodes).Grace = "10m"
}
