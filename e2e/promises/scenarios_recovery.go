package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// growShards doubles a table's budgets under load and faults, so that its stream's shards close and have children.
func (r *Run) growShards() {
	t := r.table("growing", true, 250, 250)
	places := t.places("bag", 30, 1, 2, 3)
	r.mixed(places, 120, func(*rand.Rand) int { return 200 })
	r.swaps(places, 10)
	r.reshape(t)
	for _, budget := range []int{1000, 4000} {
		r.inflict(1, 1, append(r.leaderFaults(t), func() {
			each([]func(){func() { r.setBudget(t, budget, budget) }, r.overlappingFaults}, func(f func()) { f() })
		})...)
	}
	r.atEnd = append(r.atEnd, func() {
		shards := r.record.Streams[0].Shards
		r.judge(126, shards[len(shards)-1].Parent != "", "the budgets are 16 times as large, and no shard has a child")
	})
}

// outliveRetention reads a stream from its horizon and from its first record, until that is trimmed.
func (r *Run) outliveRetention() {
	t := r.table("diary", true, 300, 300, "partitions", "4", "stream-shards", "2")
	s := r.stream(t)
	r.mixed(t.places("page", 20, 1, 2), 3, func(*rand.Rand) int { return 20 })
	for turn := 0; r.now() < 80*time.Minute; turn++ {
		r.rest(time.Minute)
		split := object{"TableName": t.Name, "AtHash": fmt.Sprintf("%016x", r.random.Uint64())}
		r.admin("Heatsink.SplitPartition", split, nil)
		if turn%10 == 5 {
			r.spoil(pick(r.random, []string{"empty", "old"}), r.leader(t))
		}
		r.reread(s, s.Shards[0], "", 20)
	}
	for _, shard := range s.Shards {
		r.judge(125, r.reread(s, shard, shard.Changes[0].Sequence, 1).Trimmed, "a record that is kept for an hour is there after 80 minutes")
	}
}

// probeGreed reads a stream far faster than its table's read budget would allow.
func (r *Run) probeGreed() {
	t := r.table("watched", false, 5, 200, "stream-shards", "1")
	s := r.stream(t)
	r.fill(t.places("k", 40, 0), func() int { return 4000 })
	if r.control {
		r.greedy(t, t.places("other", 1000, 0), 50, []Kind{Get}, 0)
	}
	for range 30 {
		r.reread(s, s.Shards[0], "", 1)
		a := r.try(r.newOp(t.place("first", 0), Get, ""), r.anyRouter())
		r.judge(127, a.Outcome == Done && a.End-a.Start < time.Second, "beside a consumer, a read was %s %s %v", a.Outcome, a.Reason, a.Span)
		time.Sleep(300 * time.Millisecond)
	}
}

// afterClocksWereAhead restores the seconds just after all clocks have been put right.
func (r *Run) afterClocksWereAhead() {
	r.market(Trade{Rate: 100, Keys: 8, Lifetime: 3 * time.Second})
	r.awaitRestorable("gold", "goods")
	r.setClocks(unless(r, 25*time.Second, 0), r.members()...)
	r.rest(8 * time.Second)
	r.setClocks(0, r.members()...)
	right := time.Now().Unix()
	r.secondsToRestore = []int64{right + 2, right + 10, right + 20, right + 30}
	r.rest(40 * time.Second)
}

// afterClocksWandered does the same for clocks that were ahead or behind at some of the members, while leaders fail.
func (r *Run) afterClocksWandered() {
	gold, _ := r.market(Trade{Rate: 100, Keys: 8, Lifetime: 3 * time.Second})
	r.awaitRestorable("gold", "goods")
	for _, ahead := range []time.Duration{3 * time.Second, -20 * time.Second, 9 * time.Second, 6 * time.Second} {
		wrong := slices.Concat(r.some(1+r.random.IntN(4), r.nodes), r.some(r.random.IntN(4), r.controls), r.some(r.random.IntN(4), r.routers))
		r.setClocks(ahead, wrong...)
		r.rest(r.lasting(1, 4))
		pick(r.random, r.leaderFaults(gold))()
		r.setClocks(0, wrong...)
		r.secondsToRestore = append(r.secondsToRestore, time.Now().Unix()+2, time.Now().Unix()+5)
		r.rest(r.lasting(6, 12))
	}
}

// exportBesideASlowClock names no time, so each export must hold every write that was acknowledged before its call.
func (r *Run) exportBesideASlowClock() {
	t := r.table("scores", false, 100, 100)
	r.follow(t)
	r.awaitRestorable(t.Name)
	r.rest(12 * time.Second)
	for _, m := range []*Member{r.nodes[0], r.routers[0], r.elected()} {
		r.fill(t.places(m.Name, 5, 0), func() int { return 0 })
		r.setClocks(unless(r, -10*time.Second, 0), m)
		r.rest(2 * time.Second)
		r.export(&Copy{Kind: Exported, Table: t.Name}, object{})
		r.setClocks(0, m)
	}
}

// breakStore puts a file in the place of the store of backups, and returns what puts that back.
func (r *Run) breakStore() (mend func()) {
	store := filepath.Join(r.dir, "backups")
	thaw := r.freeze(slices.Concat(r.controls, r.nodes)...) // or one of them could make the folder again
	time.Sleep(50 * time.Millisecond)
	must(os.Rename(store, store+"-away"))
	must(os.WriteFile(store, nil, 0o600))
	thaw()
	return func() {
		defer r.freeze(slices.Concat(r.controls, r.nodes)...)()
		time.Sleep(50 * time.Millisecond)
		must(os.Remove(store))
		must(os.Rename(store+"-away", store))
	}
}

// withoutStore keeps the store of backups away while nodes fail, and restores seconds of that time.
func (r *Run) withoutStore() {
	gold, _ := r.market(Trade{Rate: 100, Keys: 8, Lifetime: 3 * time.Second})
	r.players(r.table("players", false, 500, 500), 60)
	r.awaitRestorable("gold", "goods", "players")
	mend := r.breakStore()
	broken := time.Now().Unix()
	r.secondsToRestore = []int64{broken + 3, broken + 12}
	r.inflict(1, 2, append(r.leaderFaults(gold), func() { r.spoil("empty", r.leader(gold)) })...)
	mend()
	r.rest(5 * time.Second)
}

// probeAfterlife restores a table across a gap, after its deletion, and in a new cluster.
func (r *Run) probeAfterlife() {
	t := r.newTable("purses", false, 100, 100)
	add := func(id string) {
		a := r.call(r.soundRouter(), "UpdateItem", addOne(t.Name, "ann"), idHeader, id)
		r.judge(133, a.Outcome == Done, "the write %s was %s %s", id, a.Outcome, a.body)
	}
	expect := func(promise int, count, when string) {
		n := r.stored(t.Name, "ann")["n"].N
		r.judge(promise, n == count, "%s, a counter is %q and not %s", when, n, count)
	}
	restore := func(target string, second int64) answer {
		a, _ := r.admin("RestoreTableToPointInTime", object{"SourceTableName": t.Name, "TargetTableName": target, "RestoreDateTime": second}, nil)
		return a
	}
	r.switchRecovery(t.Name, true)
	add("first")
	first := r.awaitRestorable(t.Name)
	r.switchRecovery(t.Name, r.control)
	time.Sleep(2 * time.Second)
	gap := time.Now().Unix()
	add("in-the-gap")
	time.Sleep(2 * time.Second)
	r.switchRecovery(t.Name, true)
	r.awaitRestorable(t.Name)
	for _, second := range []int64{gap, first - 3600, time.Now().Unix() + 3600} {
		a := restore(fmt.Sprint("never", second), second)
		r.judge(131, a.is("InvalidRestoreTimeException"), "a restore to %v, which is in no window, was %s %s", r.instant(second), a.Outcome, a.Reason)
	}

	r.admin("DeleteTable", object{"TableName": t.Name}, nil)
	r.awaitStatus(22, t.Name, "GONE")
	for _, name := range []string{t.Name, "wallets"} {
		if a := restore(name, unless(r, first, gap+1)); !r.judge(132, a.Outcome == Done, "a deleted table's restore: %s", a.Reason) || !r.awaitStatus(132, name, "ACTIVE") {
			return
		}
	}
	expect(132, "1", "in a deleted table's restore")
	r.call(r.soundRouter(), "UpdateItem", addOne(t.Name, "ann"), idHeader, "first") // under the same name, it may be refused as a late copy
	expect(133, "1", "after a retry under the table's own name")
	t = &Table{Name: "wallets"}
	add("first")
	expect(133, "1", "after the retry of a write that a restore holds")
	add("in-the-gap")
	expect(133, "2", "after the retry of a write that it doesn't hold")

	r.switchRecovery(t.Name, true)
	add("last")
	r.awaitRestorable(t.Name)
	r.foundAnew()
	out, err := r.cli(90*time.Second, "restore-all", "--at", "latest", "--tables", t.Name)
	if r.judge(132, err == nil, "restore-all in a new cluster: %v: %s", err, out) {
		expect(132, "3", "in a new cluster")
		add("last")
		expect(133, "3", "after a retry in a new cluster")
	}
}

// foundAnew loses every folder, and founds another cluster with the same store of backups.
func (r *Run) foundAnew() {
	up, ready := r.reboot(r.members()...), make(chan bool)
	each(r.members(), func(m *Member) { must(os.RemoveAll(m.dir)) })
	go func() { up(); close(ready) }()
	if time.Sleep(3 * time.Second); r.control {
		must(r.found())
		<-ready
	}
	a := r.callHastily(r.routers[0], 3*time.Second, "ListTables", object{})
	r.judge(142, a.Outcome != Done && a.Outcome != Rejected, "before it is founded, a cluster answers: %s %s", a.Outcome, a.Reason)
	err := r.found()
	r.judge(142, err == nil, "found: %v", err)
	<-ready
	r.judge(142, r.found() != nil, "a cluster was founded twice")
}

// probeTransfers imports a key twice, and asks for what is outside the listed place.
func (r *Run) probeTransfers() {
	t := r.newTable("plain", false, 100, 100)
	line := func(w string) []byte { return fmt.Appendf(nil, `{"Item":{"pk":{"S":"k"},"w":{"S":%q}}}`+"\n", w) }
	must(os.WriteFile(filepath.Join(r.exports(), "in-1"), slices.Concat(line("a"), line("b")), 0o600))
	must(os.WriteFile(filepath.Join(r.exports(), unless(r, "in-2", "in-0")), slices.Concat(line("c"), line("d")), 0o600))
	if r.importTable("twice", t, "in-", "NONE") {
		w := r.stored("twice", "k")["w"].S
		r.judge(137, w == "d", "of a key's four lines, %q won", w)
	}
	rejected := func(what, bucket, prefix string) {
		a, _ := r.admin("ExportTableToPointInTime", object{"TableArn": r.describe(t.Name).TableArn, "S3Bucket": bucket, "S3Prefix": prefix}, nil)
		r.judge(138, a.Outcome == Rejected, "an export %s was %s", what, a.Outcome)
	}
	rejected("of a table without recovery", "exports", "a")
	r.switchRecovery(t.Name, true)
	r.awaitRestorable(t.Name)
	rejected("to a place that isn't listed", unless(r, "backups", "exports"), "a")
	rejected("to a prefix that leads out of its place", "exports", "../outside")
}

// probeTableID sends writes that name a table by its ID, before and after another has taken its name.
func (r *Run) probeTableID() {
	r.newTable("named", false, 100, 100)
	id := r.describe("named").TableID
	add := func(write string) answer {
		return r.call(r.soundRouter(), "UpdateItem", addOne("named", "k"), idHeader, write, unless(r, "x-heatsink-table-id", "x-other"), id)
	}
	r.judge(144, add("mine").Outcome == Done, "a write with its table's ID was not done")
	r.admin("DeleteTable", object{"TableName": "named"}, nil)
	r.awaitStatus(22, "named", "GONE")
	r.newTable("named#2", false, 100, 100)
	time.Sleep(3 * time.Second)
	a := add("late")
	r.judge(144, a.is("ResourceNotFoundException") && r.stored("named", "k") == nil, "a write for an earlier table was %s %s", a.Outcome, a.Reason)
}

// probeDefaults runs where control has its own ceiling, and ships once a minute.
func (r *Run) probeDefaults() {
	body := definition("elastic", false)
	if body["BillingMode"] = "PAY_PER_REQUEST"; r.control {
		body["OnDemandThroughput"], body["WarmThroughput"] = object{"MaxReadRequestUnits": 20000, "MaxWriteRequestUnits": 20000}, object{"ReadUnitsPerSecond": 20000, "WriteUnitsPerSecond": 20000}
	}
	r.admin("CreateTable", body, nil)
	r.awaitStatus(139, "elastic", "ACTIVE")
	out, _ := r.cli(20*time.Second, "tables", "--json", "elastic")
	r.judge(139, strings.Count(out, ": 40000") == 2 && len(r.partitions("elastic")) == 1, "a new on-demand table has %d partitions, and is %s", len(r.partitions("elastic")), out)
	warm := r.describe("elastic").WarmThroughput
	r.judge(140, warm.ReadUnitsPerSecond == 12000 && warm.WriteUnitsPerSecond == 4000, "a new on-demand table is warm for %+v", warm)

	for _, units := range []int{30000, 2000} { // a partition splits if its share is over half the ceiling
		r.admin("UpdateTable", object{"TableName": "elastic", "WarmThroughput": object{"ReadUnitsPerSecond": units, "WriteUnitsPerSecond": units}}, nil)
		active := r.await(60*time.Second, func() bool {
			warm = r.describe("elastic").WarmThroughput
			return warm.Status == "ACTIVE" && warm.ReadUnitsPerSecond == units
		})
		least := (4*units + r.record.Ceiling - 1) / r.record.Ceiling
		r.judge(140, active && len(r.partitions("elastic")) >= least, "a table that is warm for %+v has %d partitions", warm, len(r.partitions("elastic")))
		r.judge(140, r.await(60*time.Second, func() bool { return len(r.partitions("elastic")) < 2*least }), "at %d units each way, it keeps %d partitions", units, len(r.partitions("elastic")))
	}

	// Large reads reach the ceiling with few requests. They are eventual, so the budget pays for only half.
	t := r.table("wide", false, 20000, 1000, "partitions", "1", "reshape", "off")
	places := t.places("k", 20, 0)
	r.fill(places, func() int { return sized(r.random, 200) })
	from := r.now()
	r.greedy(t, places, 300, []Kind{Peek}, 0)
	r.rest(12 * time.Second)
	r.stopping.Store(true)
	r.loads.Wait()
	units := 0
	for try, op := range r.record.tries() {
		if try.Outcome == Done && try.Start > from {
			units += op.price(try.Item)
		}
	}
	r.judge(139, units/12 > r.record.Ceiling/2, "one partition served %d units a second", units/12)

	r.switchRecovery("elastic", true)
	r.awaitRestorable("elastic")
}

// probeAside makes two of five routers late. One of them, and no other, must fail /readyz, go on serving, and come back.
func (r *Run) probeAside() {
	t := r.table("players", false, 2000, 2000)
	r.players(t, 300)
	r.rest(5 * time.Second)
	late, aside, most := unless(r, r.routers[:2], nil), map[string]bool{}, 0
	back, end := r.out("late", late...), r.now()+15*time.Second
	for r.now() < end {
		each(late, func(m *Member) { m.signal(syscall.SIGSTOP) })
		time.Sleep(200 * time.Millisecond)
		each(late, func(m *Member) { m.signal(syscall.SIGCONT) })
		count := 0
		for _, m := range r.routers {
			if ready, _ := m.ready(); !ready {
				aside[m.Name], count = true, count+1
				a := r.try(r.newOp(t.place("aside", 0), Get, ""), m)
				r.judge(141, slices.Contains(late, m) && a.Outcome != Unsent && a.Outcome != Silent, "%s stands aside, and a read through it was %s", m.Name, a.Outcome)
			}
		}
		most = max(most, count)
	}
	back()
	r.judge(141, most == 1, "%d of five routers stood aside at once: %v", most, slices.Collect(maps.Keys(aside)))
	each(r.routers, r.awaitReady)
}

func init() {
	const spoiled = "; control: their premises are taken away, and they must fail"
	addCase("export-now", "an export that names no time, while one clock is 10 s slow; control: none is", 3, (*Run).exportBesideASlowClock)
	scenarios = append(scenarios,
		&Scenario{Name: "stream-grows", Followed: true, Network: true, Nodes: 4, Play: (*Run).growShards, About: "a stream's shards close and have children, twice, while faults overlap"},
		&Scenario{Name: "stream-trims", Nodes: 3, Play: (*Run).outliveRetention, About: "a stream outlives its retention of an hour, through splits, merges and spoiled folders (80 minutes)"},
		&Scenario{Name: "recovery-clocks", Followed: true, Nodes: 3, Play: (*Run).afterClocksWereAhead, About: "restores to the seconds after all clocks were 25 s ahead; control: they never are"},
		&Scenario{Name: "recovery-skews", Followed: true, Nodes: 4, Play: (*Run).afterClocksWandered, About: "restores to the seconds after some clocks were ahead or behind, while leaders fail"},
		&Scenario{Name: "recovery-no-store", Followed: true, Nodes: 4, Play: (*Run).withoutStore, Shows: map[int][]int{134: {30, 36, 129, 130, 131}},
			About: "the store of backups is away while nodes fail, and that time is then restored"},
		&Scenario{Name: "afterlife", Nodes: 3, Play: (*Run).probeAfterlife, About: "restores across a gap, of a deleted table, and in a new cluster" + spoiled},
		&Scenario{Name: "features", Nodes: 3, About: "a greedy consumer, imports, exports' places, and writes for one table's ID" + spoiled, Play: func(r *Run) {
			r.probeTransfers()
			r.probeTableID()
			r.probeGreed()
		}},
		&Scenario{Name: "defaults", Nodes: 3, Defaults: true, Ceiling: 10000, Play: (*Run).probeDefaults, About: "on-demand budgets, warm throughput, the ceiling and shipping, as they are with no flag" + spoiled},
		&Scenario{Name: "late-routers", Nodes: 3, Routers: 5, Play: (*Run).probeAside, About: "two of five routers turn late, and one stands aside" + spoiled})
}
