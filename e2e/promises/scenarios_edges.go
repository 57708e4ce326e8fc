package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// oneCutAtATime keeps one link between nodes cut for long enough that splits, merges and moves must happen across it.
func (r *Run) oneCutAtATime() {
	r.inflict(5, 2, func() {
		pair := r.some(2, r.nodes)
		if r.control {
			r.rest(10 * time.Second)
			return
		}
		r.cut(10*time.Second, "both", pair[:1], pair[1:])
	})
}

// doomedTables deletes two of the three tables of transactions whose routers have just died.
func (r *Run) doomedTables() {
	r.newTable("kept", false, 3000, 3000, "partitions", "4", "reshape", "off")
	for round := range 8 {
		doomed := []string{fmt.Sprint("left", round%2), fmt.Sprint("right", round%2)}
		each(doomed, func(name string) { r.newTable(name, false, 3000, 3000, "partitions", "4", "reshape", "off") })
		outcomes, calls := make([]answer, 80), make(chan bool)
		key := func(i, side int) string { return fmt.Sprint("k", round, "-", i, "-", side) }
		go func() {
			each(r.source("order").Perm(len(outcomes)), func(i int) {
				time.Sleep(time.Duration(i) * 2 * time.Millisecond)
				outcomes[i] = r.call(r.routers[i%2], "TransactWriteItems", transaction(key(i, 0),
					addOne("kept", key(i, 0)), addOne("kept", key(i, 1)), addOne(doomed[0], key(i, 0)), addOne(doomed[1], key(i, 0))))
			})
			close(calls)
		}()
		time.Sleep(r.lasting(0.08, 0.17))
		up := r.down(syscall.SIGKILL, append(r.some(round%2, r.nodes), r.routers[:2]...)...)
		each(doomed, func(name string) {
			r.admin("DeleteTable", object{"TableName": name}, nil)
			r.awaitStatus(22, name, "GONE")
		})
		<-calls
		for i, a := range outcomes {
			first, second := r.stored("kept", key(i, 0)) != nil, r.stored("kept", key(i, 1)) != nil
			r.judge(67, first == second && (first || a.Outcome != Done), "%s was %s, and its items are stored: %v and %v", key(i, 0), a.Outcome, first, second)
		}
		up()
	}
}

// giants gives the largest items entries in 20 global indexes, and has them written, moved, backed up and expired.
func (r *Run) giants() {
	var indexes []object
	for i := range 20 {
		x := index(fmt.Sprint("global", i), "g", "w", 2000)
		x["Projection"] = object{"ProjectionType": "INCLUDE", "NonKeyAttributes": []string{"padding"}}
		indexes = append(indexes, x)
	}
	r.extras.Store("giants", object{"AttributeDefinitions": attributes("pk", "S", "g", "S", "w", "S"), "GlobalSecondaryIndexes": indexes})
	r.newTable("giants", false, 20000, 20000, "partitions", "1", "reshape", "off")
	expires := int(time.Now().Unix())
	put := func(i, version int) object {
		return object{"TableName": "giants", "Item": object{"pk": str(fmt.Sprint("k", i)), "n": num(expires), "padding": str(noise[:390<<10]),
			"g": str(fmt.Sprint(i, version, strings.Repeat("\x00", 2000))), "w": str(strings.Repeat("\x00", 1024))}}
	}
	write := func(name string, body object) {
		a, doubt := r.admin(name, body, nil)
		r.say("%s: %s %s after %v", name, a.Outcome, a.Reason, a.End-a.Start)
		r.judge(78, a.Outcome == Done, "%s: %s %s", name, a.Outcome, a.Reason)
		r.judge(60, !doubt, "%s was unknown, with no fault", name)
	}
	expect := func(items int) {
		for _, index := range []string{"", "global0", "global19"} {
			var got map[string]string
			equal := r.await(40*time.Second, func() bool { got = r.contents("giants", index); return got != nil && len(got) == items })
			r.judge(66, equal, "%q has %d items of %d", index, len(got), items)
		}
	}
	write("PutItem", put(0, 0))
	each([]int{0, 1, 2, 3, 4, 5}, func(i int) { write("PutItem", put(i, 1)) })
	for count := 1; count <= 4; count++ {
		var puts []object
		for i := range count {
			puts = append(puts, object{"Put": put(i, 1+count)})
		}
		write("TransactWriteItems", object{"TransactItems": puts})
	}
	expect(6)
	r.admin("UpdateTimeToLive", object{"TableName": "giants", "TimeToLiveSpecification": object{"Enabled": true, "AttributeName": unless(r, "n", "other")}}, nil)
	expect(0)
	r.probeMemory()
}

// lateExpiry has one item expire, and then another, among many that will last.
func (r *Run) lateExpiry() {
	t := r.newTable("sessions", false, 20000, 20000, "partitions", "1", "reshape", "off")
	r.admin("UpdateTimeToLive", object{"TableName": t.Name, "TimeToLiveSpecification": object{"Enabled": true, "AttributeName": "n"}}, nil)
	session := func(key string, life int) object {
		return object{"pk": str(key), "n": num(int(time.Now().Unix()) + life)}
	}
	r.putMany(t, unless(r, 6000, 25), func(i int) object { return session(fmt.Sprint("lasting", i), 86400) })
	for _, key := range []string{"first", "second"} {
		a, _ := r.admin("PutItem", object{"TableName": t.Name, "Item": session(key, 2)}, nil)
		need(a.Outcome == Done, "PutItem: %s", a.Reason)
		r.await(time.Minute, func() bool { return r.stored(t.Name, key) == nil })
		late := r.now() - a.End - 2*time.Second
		r.judge(20, late < 5*time.Second, "the %s item expired %v late", key, late)
	}
}

// largestTransaction sends 100 items of 39 KB to an idle table that has budget to spare, under a ceiling of 500.
func (r *Run) largestTransaction() {
	r.newTable("saves", false, 1000, 4000)
	for _, shape := range [][2]int{{100, unless(r, 39, 4)}, {1, unless(r, 390, 300)}} {
		var puts []object
		for i := range shape[0] {
			puts = append(puts, object{"Put": object{"TableName": "saves", "Item": object{"pk": str(fmt.Sprint(shape[0], "-", i)), "padding": str(noise[:shape[1]<<10])}}})
		}
		var a answer
		done := r.await(20*time.Second, func() bool {
			time.Sleep(5 * time.Second)
			a = r.call(r.routers[0], "TransactWriteItems", object{"TransactItems": puts, "ClientRequestToken": fmt.Sprint("t", r.serial.Add(1))})
			return a.Outcome == Done
		})
		r.judge(80, done, "%d items of %d KB are never served: %s", shape[0], shape[1], a.body)
	}
}

func init() {
	addCase("late-expiry", "an item expires among 6,000 that have a day to live; control: among 25", 3, (*Run).lateExpiry).Ceiling = 20000
	addCase("largest-transaction", "transactions of 3.9 MB, and of one item of 390 KB, under a ceiling of 500; control: smaller ones", 3, (*Run).largestTransaction)
	scenarios = append(scenarios,
		&Scenario{Name: "one-cut", About: "players on a table that splits, merges and moves, while one link between nodes stays cut; control: no cut", Nodes: 4, Network: true,
			Play: func(r *Run) {
				t := r.table("players", false, 2000, 2000, "partitions", "4", "reshape", "off")
				r.players(t, 100)
				r.reshape(t)
				r.flutter(t.Name, "")
				r.oneCutAtATime()
			}},
		&Scenario{Name: "tx-one-cut", Followed: true, About: "the same for transactions, indexes, backfills and backups", Nodes: 4, Network: true,
			Play: func(r *Run) {
				gold, goods := r.market(Trade{Rate: 60, Keys: 40, Lifetime: 2 * time.Second})
				r.backUpLedger(gold)
				r.backfills(goods)
				r.flutter(gold.Name, "")
				r.oneCutAtATime()
			}},
		&Scenario{Name: "doomed-tables", About: "tables are deleted just after routers have died amid their transactions", Nodes: 6, Play: (*Run).doomedTables},
		&Scenario{Name: "giants", About: "no faults: items of 390 KB in 20 global indexes; control: they don't expire, which must fail", Nodes: 3, Ceiling: 20000, Play: (*Run).giants},
		&Scenario{Name: "bulk-kills", About: "nodes are killed again and again while they flush, compact and take in replicas; no store may be set aside", Nodes: 4, Ceiling: 20000,
			Play: func(r *Run) {
				t := r.table("bulk", true, 20000, 20000, "partitions", "4", "reshape", "off")
				r.mixed(t.places("bag", 100, 1, 2, 3, 4), 120, func(random *rand.Rand) int { return sized(random, 1+random.IntN(120)) })
				r.reshape(t)
				r.inflict(25, 1, func() { r.kill(0, r.some(1+r.random.IntN(4), r.nodes)...) })
				for m := range slices.Values(r.nodes) {
					aside, _ := filepath.Glob(filepath.Join(m.dir, "damaged-*"))
					r.judge(38, aside == nil, "%s was only killed, and has set its store aside", m.Name)
				}
			}},
	)
}
