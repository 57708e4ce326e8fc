package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"syscall"
	"time"
)

// stutter stops each member for some milliseconds at a time. That widens the gaps between evaluating, logging and applying.
func (r *Run) stutter(members ...*Member) {
	back := r.out("stutter", members...)
	r.atEnd = append(r.atEnd, back)
	for _, m := range members {
		random := r.source("stutter " + m.Name)
		r.repeat(func() {
			m.signal(syscall.SIGSTOP)
			time.Sleep(between(random, 0.002, pick(random, []float64{0.02, 0.02, 0.02, 0.05, 0.05, 0.1, 0.1, 0.9})))
			m.signal(syscall.SIGCONT)
			time.Sleep(between(random, 0.05, 0.6))
		})
	}
}

// fidget changes a table's tags, time to live and announcement, all the time.
func (r *Run) fidget(t *Table) {
	random := r.source("fidget " + t.Name)
	var described struct{ Table struct{ TableArn string } }
	r.admin("DescribeTable", object{"TableName": t.Name}, &described)
	r.repeat(func() {
		r.rest(between(random, 0.1, 0.8))
		switch random.IntN(4) {
		case 0:
			r.call(r.anyRouter(), "UpdateTimeToLive", object{"TableName": t.Name, "TimeToLiveSpecification": object{"Enabled": random.IntN(2) == 0, "AttributeName": "n"}})
		case 1:
			r.call(r.anyRouter(), "Heatsink.PrepareTable", object{"TableName": t.Name, "KeyPrefixes": []string{""}, "Until": time.Now().Unix() + 2})
		default:
			tag := object{"Key": pick(random, []string{"heatsink:combine-writes", "heatsink:share-reads", "heatsink:reshape"}), "Value": pick(random, []string{"on", "off"})}
			r.call(r.anyRouter(), "TagResource", object{"ResourceArn": described.Table.TableArn, "Tags": []object{tag}})
		}
	})
}

// flutter splits a table or an index and at once merges it again, before the pieces have moved apart.
func (r *Run) flutter(table, index string) {
	random, merges := r.source("flutter "+table+index), 0
	r.atEnd = append(r.atEnd, func() { r.say("%s %s was split and merged %d times", table, index, merges) })
	r.repeat(func() {
		body := object{"TableName": table, "AtHash": fmt.Sprintf("%016x", random.Uint64())}
		if index != "" {
			body["IndexName"] = index
		}
		r.call(r.anyRouter(), "Heatsink.SplitPartition", body)
		time.Sleep(between(random, 0, 0.2))
		if r.call(r.anyRouter(), "Heatsink.MergePartitions", body).Outcome == Done {
			merges++
		}
	})
}

// crowd starts every kind of call on three hot keys with indexes, whose items have up to so many bytes.
func (r *Run) crowd(rate float64, bytes int) *Table {
	t := r.indexed("crowds", 4000+bytes, "combine-writes", "on", "share-reads", "on")
	places := t.places("bag", 3, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
	r.mixed(places, rate, func(random *rand.Rand) int { return pick(random, []int{20, 20, 20, 1 + random.IntN(bytes)}) })
	r.batches(places, 6)
	r.swaps(places, 30)
	r.walks(t, "bag", 3)
	r.flutter(t.Name, "")
	return t
}

func (r *Run) powerCuts(count int) {
	for range count {
		r.rest(r.lasting(4, 8))
		up := r.reboot(r.members()...)
		r.cutPower()
		up()
	}
	r.rest(4 * time.Second)
}

// restoreAndReshape restores a table again and again. Its budget calls for more partitions than its tag gives, so each copy splits while it is loaded.
func (r *Run) restoreAndReshape() {
	r.extras.Store("source", object{
		"AttributeDefinitions":   attributes("pk", "S", "sk", "N", "w", "S"),
		"LocalSecondaryIndexes":  []object{index("local", "pk", "w", 0)},
		"GlobalSecondaryIndexes": []object{index("fixed", "pk", "sk", 30000), index("moving", "w", "sk", 30000)},
	})
	t := r.newTable("source", true, 60000, 60000, "partitions", "2")
	r.putMany(t, 8000, func(i int) object {
		return (&Op{Place: t.place(fmt.Sprint("p", i/4), 1+i%4), Name: fmt.Sprint("w", i), Size: 700}).item()
	})
	want, arn := r.contents(t.Name, ""), r.backUp(t.Name)
	need(len(want) == 8000 && arn != "", "the source has %d items", len(want))
	for i := range 6 {
		name := fmt.Sprint("copy", i)
		each([]func(){func() { r.restore(arn, name) }, r.overlappingFaults}, func(f func()) { f() })
		got := r.contents(name, "")
		r.judge(23, maps.Equal(got, want), "%s differs from its source, and has %d items of %d", name, len(got), len(want))
		for _, index := range []string{"fixed", "moving", "local"} {
			r.judge(77, maps.Equal(r.contents(name, index), want), "%s is ACTIVE, and its index %s isn't whole", name, index)
		}
		r.say("%s has %d partitions", name, len(r.partitions(name)))
		r.admin("DeleteTable", object{"TableName": name}, nil)
	}
}

func init() {
	scenarios = append(scenarios,
		&Scenario{Name: "tx-stutter", Followed: true, About: "transactions and indexes amid quick splits and merges and changes of settings, while nodes stutter and die", Nodes: 4,
			Play: func(r *Run) {
				gold, goods := r.market(Trade{Rate: 250, Keys: 20, Lifetime: 2 * time.Second, Pool: r.record.Seed%2 == 0, Hasty: true})
				r.backfills(goods)
				r.fidget(gold)
				r.flutter(gold.Name, "")
				r.flutter(goods.Name, "")
				r.flutter(goods.Name, "moving")
				r.stutter(append(r.routers[:1:1], r.nodes...)...)
				r.inflict(8, 4, func() { r.kill(r.lasting(0, 2), r.leader(goods)) })
			}},
		&Scenario{Name: "tx-flutter", About: "the same with no faults, so no write may be unknown", Nodes: 4,
			Play: func(r *Run) {
				gold, goods := r.market(Trade{Rate: 120, Keys: 20, Lifetime: 2 * time.Second, Pool: r.record.Seed%2 == 0})
				r.backfills(goods)
				r.fidget(gold)
				r.flutter(gold.Name, "")
				r.flutter(goods.Name, "")
				r.rest(45 * time.Second)
			}},
		&Scenario{Name: "tx-starved", About: "no faults: transactions on budgets of 10 to 40, so no write may be unknown, and no partition unreachable", Nodes: 3,
			Play: func(r *Run) {
				budget := unless(r, 10<<(r.record.Seed%3), 1000)
				gold, goods := r.ledger("gold", budget, "partitions", "4"), r.ledger("goods", budget, "partitions", "4")
				r.trade(Trade{Rate: 50, Keys: 15, Lifetime: 10 * time.Second}, gold, goods)
				r.rest(30 * time.Second)
				each([]*Table{gold, goods}, func(t *Table) { r.setBudget(t, 900, 900) })
			}},
		&Scenario{Name: "crowds-stutter", Followed: true, About: "like tx-stutter, for hot keys with items of up to 60 KB", Nodes: 4, Ceiling: 20000,
			Play: func(r *Run) {
				t := r.crowd(400, 60000)
				r.fidget(t)
				r.stutter(r.nodes...)
				r.inflict(8, 4, func() { r.kill(r.lasting(0, 2), r.leader(t)) })
			}},
		&Scenario{Name: "expiry-stutter", Followed: true, About: "like tx-stutter, for items that expire, or are saved at the last moment, with all writes combined", Nodes: 4,
			Play: func(r *Run) {
				t := r.indexed("sessions", 2500)
				r.admin("Heatsink.PrepareTable", object{"TableName": t.Name, "KeyPrefixes": []string{""}, "Until": time.Now().Unix() + 25}, nil)
				r.reprieves(t, 40)
				r.flutter(t.Name, "")
				r.stutter(r.nodes...)
				r.inflict(8, 4, func() { r.kill(r.lasting(0, 2), pick(r.random, []*Member{r.leader(t), r.routers[0]})) })
			}},
		&Scenario{Name: "restores", About: "tables with indexes split while they are restored, and faults overlap", Nodes: 4, Network: true, Ceiling: 20000, Play: (*Run).restoreAndReshape},
		&Scenario{Name: "tx-laggard", Followed: true, About: "on three nodes, each in turn misses many splits and merges, and is needed as soon as it is back", Nodes: 3, Network: true,
			Play: func(r *Run) {
				gold, goods := r.market(usualTrade)
				r.flutter(gold.Name, "")
				r.flutter(goods.Name, "")
				r.flutter(gold.Name, "fixed")
				node := func() *Member { return pick(r.random, r.nodes) }
				r.inflict(9, 0.4, func() { r.kill(r.lasting(0, 2), node()) }, func() { r.pause(r.lasting(0.5, 2), node()) },
					func() { r.cut(r.lasting(0.5, 2), "both", []*Member{node()}, r.nodes) }, func() { r.kill(0, r.nodes...) })
			}},
		&Scenario{Name: "tx-power", Followed: true, About: "transactions and indexes through power cuts that lose unsynced writes", Network: true, Loop: true, Nodes: 4,
			Play: func(r *Run) {
				gold, goods := r.market(usualTrade)
				r.flutter(gold.Name, "")
				r.backfills(goods)
				r.powerCuts(6)
			}},
		&Scenario{Name: "crowds-power", Followed: true, About: "the same for combined writes", Network: true, Loop: true, Nodes: 4,
			Play: func(r *Run) {
				r.crowd(600, 2000)
				r.powerCuts(6)
			}},
		&Scenario{Name: "tx-full", Followed: true, About: "transactions and indexes while one, two or all disks are full, and nodes die", Nodes: 3, SmallDisks: true,
			Play: func(r *Run) {
				_, goods := r.market(usualTrade)
				r.backfills(goods)
				for _, count := range []int{1, 2, 1, 3} {
					r.rest(5 * time.Second)
					frees := make(chan func(), count)
					each(r.some(count, r.nodes), func(m *Member) { frees <- r.fillDisk(m) })
					up := r.down(syscall.SIGKILL, r.leader(goods))
					r.rest(4 * time.Second)
					for range count {
						(<-frees)()
					}
					up()
				}
			}},
	)
}
