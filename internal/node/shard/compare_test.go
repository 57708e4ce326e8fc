package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// An audit plays the operator's part in comparisons, and a disk's in making replicas differ.
type audit struct {
	*stage
	orders uint64
}

// newAudit has a counter of 2 at each of the hashes 1 to 3. It returns the row of a counter of 1.
func newAudit(t *testing.T, names ...string) (st *audit, stale []byte) {
	st = &audit{stage: newStage(t, names...)}
	st.do(st.increment(1))
	stale, _ = st.actors["a"].disk.Get(partition.Place(testTable, 1, testKey))
	for _, hash := range []uint64{1, 2, 2, 3, 3} {
		st.do(st.increment(hash))
	}
	st.run(time.Second)
	return st, stale
}

// plant changes a row behind the log's back. Nil deletes it.
func (st *audit) plant(hash uint64, row []byte, names ...string) {
	for _, name := range names {
		a, place := st.actors[name], partition.Place(testTable, hash, testKey)
		if a.shard.host.disk.Delete(place); row != nil {
			a.shard.host.disk.Set(place, row)
		}
		a.flush()
		a.disk.Sync()
	}
}

func (st *audit) each(do func(*Shard)) {
	for _, name := range st.names {
		if a := st.actors[name]; a.shard != nil {
			do(a.shard)
			a.flush()
		}
	}
}

func (st *audit) progress() *wire.ComparisonProgress {
	all := new(wire.ComparisonProgress)
	st.each(func(s *Shard) { s.CompareReplicas(st.now, &wire.ComparisonOrder{Number: st.orders}, all) })
	return all
}

func (st *audit) begin() {
	st.orders++
	st.progress()
	st.run(0)
}

func (st *audit) finish() {
	st.t.Helper()
	if st.run(time.Minute); st.progress().Pending > 0 {
		st.t.Fatal("the comparison hasn't ended")
	}
}

func (st *audit) compare() {
	st.t.Helper()
	st.begin()
	st.finish()
}

func (st *audit) compared() (sum ComparedStats) {
	st.each(func(s *Shard) {
		c := s.Stats().Compared
		sum = ComparedStats{sum.Stretches + c.Stretches, sum.Passes + c.Passes, sum.Mismatches + c.Mismatches, sum.Disputes + c.Disputes}
	})
	return sum
}

func (st *audit) dispute(hash uint64) *wire.Dispute {
	return partition.DisputeAt(st.actors[st.leader(hash)].disk, partition.Place(testTable, hash, testKey))
}

// wantDisputed wants the item refused and reported, with these counters on these nodes.
func (st *audit) wantDisputed(hash uint64, want string) {
	st.t.Helper()
	var copies []string
	for _, c := range st.dispute(hash).GetCopies() {
		n, _ := item.Item(c.Item).Get("n").Whole()
		copies = append(copies, fmt.Sprint(n, c.Nodes))
	}
	leader := st.leader(hash)
	if got := fmt.Sprint(copies); got != want || !st.holder(leader, hash).status().Disputed {
		st.t.Fatalf("the copies are %s, want %s; the status is %v", got, want, st.holder(leader, hash).status())
	}
	eventual, scan := get(hash), &wire.Request{Table: testTable, Hash: hash, Kind: wire.Request_SCAN, Units: 1}
	eventual.Strong = false
	scan.Body, _ = (&wire.RangeRead{LastHash: keyspace.All.Last}).MarshalVT()
	for _, req := range []*wire.Request{get(hash), eventual, scan, st.increment(hash)} {
		if r := st.ask(leader, req); r.GetStatus() != wire.Reply_REFUSED || !r.Disputed {
			st.t.Fatalf("%v was answered %v", req, r)
		}
	}
	if _, _, err := st.snapshotItems(leader, hash); err == nil {
		st.t.Fatal("a backup was given the partition")
	}
}

func (st *audit) choose(hash, fingerprint uint64, node string) (left int) {
	choices := []*wire.Choice{{Table: testTable, Hash: hash, Key: testKey, Fingerprint: fingerprint, Node: node}}
	st.each(func(s *Shard) { s.ChooseCopies(st.now, choices) })
	st.run(time.Second)
	st.each(func(s *Shard) { left += len(s.ChooseCopies(st.now, choices)) })
	return left
}

// holdReadings keeps a node's jobs from reading their stretches until the returned function is called.
func (st *audit) holdReadings(name string, step wire.CompareCommand_Step) (release func()) {
	a := st.actors[name]
	a.holdsJob = func(j *Job) bool { r, ok := j.task.(*reading); return ok && r.cmd.Step == step }
	return func() {
		st.t.Helper()
		if a.holdsJob = nil; len(a.jobs) == 0 {
			st.t.Fatal("the story needs a reading to have been held")
		}
		a.Run(a.jobs)
	}
}

func TestADifferenceIsKeptAndRefusedWhicheverReplicasHaveIt(t *testing.T) {
	for want, wrong := range map[string][]string{"[1 [a] 2 [b c]]": {"a"}, "[2 [a b] 1 [c]]": {"c"}, "[1 [a b] 2 [c]]": {"a", "b"}, "[2 [a] 1 [b c]]": {"b", "c"}} {
		st, stale := newAudit(t, "a", "b", "c")
		st.plant(2, stale, wrong...)
		st.compare()
		st.wantDisputed(2, want)
		st.do(st.increment(1))
		st.wantCount(3, 2)

		right := slices.DeleteFunc([]string{"a", "b", "c"}, func(name string) bool { return slices.Contains(wrong, name) })[0]
		fingerprint := st.dispute(2).Fingerprint()
		st.choose(2, fingerprint+1, right)
		st.choose(2, fingerprint, "nobody")
		st.wantDisputed(2, want)
		if left := st.choose(2, fingerprint, right); left > 0 || st.holder("a", 2).status().Disputed {
			t.Fatalf("%d replicas still have the dispute", left)
		}
		st.do(st.increment(2))
		st.choose(2, fingerprint, wrong[0]) // too late
		for _, name := range []string{"b", "c", "a"} {
			st.transfer(2, name)
			st.wantCount(2, 3)
		}
		before := st.compared()
		if st.compare(); st.compared().Mismatches != before.Mismatches || before.Disputes != 1 {
			t.Fatalf("the counts went from %+v to %+v", before, st.compared())
		}
	}
}

func TestADisputeOutlastsEveryReplicaThatHadACopy(t *testing.T) {
	st, stale := newAudit(t, "a", "b", "c", "d", "e", "f")
	st.plant(2, stale, "a")
	st.plant(2, nil, "b")
	st.compare()
	const copies = "[1 [a] 0 [b] 2 [c]]"
	st.wantDisputed(2, copies)

	for _, hash := range []uint64{2, 3} {
		st.admin(hash, splitOp())
		st.run(time.Second)
	}
	st.wantDisputed(2, copies)
	if st.holder("a", 1).status().Disputed || st.holder("a", 3).status().Disputed {
		t.Fatal("the other pieces report a dispute too")
	}
	for range 2 {
		st.admin(0, mergeOp())
		st.run(time.Second)
	}
	st.wantDisputed(2, copies)
	for _, move := range [][2]string{{"c", "d"}, {"b", "e"}, {"a", "f"}} {
		st.admin(2, st.moveOp(move[0], move[1]))
		st.run(15 * time.Second)
	}
	st.wantSettled(2, "d", "e", "f")
	st.rebootAll()
	st.run(5 * time.Second)
	st.compare()
	st.wantDisputed(2, copies)
	if st.stored("a", store.Disputes) > 0 {
		t.Error("a node that has given the partition up keeps its disputes")
	}
	st.choose(2, st.dispute(2).Fingerprint(), "c")
	st.wantCount(2, 2)
}

func TestAReplicaThatDiffersOnADisputedItemAddsItsCopy(t *testing.T) {
	st, stale := newAudit(t, "a", "b", "c")
	st.plant(2, nil, "b")
	st.compare()
	st.plant(2, stale, "a")
	st.compare()
	st.wantDisputed(2, "[2 [a c] 0 [b] 1 [a]]")
}

func TestWritesDuringAComparisonAreNoDifference(t *testing.T) {
	st, _ := newAudit(t, "a", "b", "c")
	release := st.holdReadings("b", wire.CompareCommand_DIGEST)
	st.begin()
	st.do(st.increment(2))
	st.do(st.increment(4))
	st.run(time.Second)
	release()
	if st.finish(); st.compared() != (ComparedStats{Stretches: 1, Passes: 1}) {
		t.Fatalf("the counts are %+v", st.compared())
	}
}

func TestNoDisputeUndoesAWriteThatCameAfterTheLists(t *testing.T) {
	st, stale := newAudit(t, "a", "b", "c")
	for hash := range uint64(3) {
		st.plant(1+hash, stale, "c")
	}
	release := st.holdReadings("b", wire.CompareCommand_LIST)
	st.begin()
	st.do(st.increment(1))
	st.prepare(2, 7, &wire.Party{Table: testTable + 1})
	release()
	st.run(100 * time.Millisecond)
	st.do(&wire.Request{Table: testTable, Hash: 2, Kind: wire.Request_WRITE, Key: testKey, Step: &wire.Step{Role: wire.Step_COMMIT, Attempt: 7}})
	st.finish()
	st.wantCount(1, 3)
	st.wantCount(2, 3)
	st.wantDisputed(3, "[2 [a b] 1 [c]]")
}

func TestAPassWaitsForEveryVoterAndANewLeaderCarriesOn(t *testing.T) {
	st, stale := newAudit(t, "a", "b", "c")
	for hash := range uint64(40) {
		st.do(st.putOf(10+hash, 200))
	}
	st.run(time.Second)
	st.plant(1000, stale, "a")
	st.orders++
	st.progress()
	st.runUntil(time.Second, func() bool { return st.actors["a"].shard.Stats().Compared.Stretches == 5 })
	st.kill("a")
	st.run(time.Minute)
	if status := st.holder(st.leader(1), 1).status(); !status.Uncompared || st.compared().Stretches > 0 {
		t.Fatalf("without a voter it compared %+v, and says %v", st.compared(), status)
	}
	st.restart("a", nil)
	st.finish()
	st.wantDisputed(1000, "[1 [a] 0 [b c]]")
	if c := st.compared(); c.Stretches-c.Mismatches > 3 {
		t.Errorf("of seven stretches four had passed, and the new leader's counts are %+v", c)
	}
}

func TestALostAnswerOnlyDelaysAPass(t *testing.T) {
	st, _ := newAudit(t, "a", "b", "c")
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.GetStretch() != nil }
	st.begin()
	st.drop = nil
	st.finish()
}

func (st *audit) wantPassesAfter(d time.Duration, want uint64) {
	st.t.Helper()
	st.run(d)
	st.each(func(s *Shard) { s.Report(st.now, new(wire.NodeReport)) })
	if st.run(time.Second); st.compared().Passes != want {
		st.t.Fatalf("at %v there have been %d passes, want %d", st.now, st.compared().Passes, want)
	}
}

func TestANewPartitionIsComparedAfterAnHourAndThenWeekly(t *testing.T) {
	st, _ := newAudit(t, "a", "b", "c")
	if st.holder("a", 1).status().Uncompared {
		t.Fatal("a new partition owes a pass")
	}
	st.wantPassesAfter(50*time.Minute, 0)
	st.wantPassesAfter(11*time.Minute, 1)
	st.transfer(1, "b")
	sent := st.sent
	if st.wantPassesAfter(5*24*time.Hour, 1); st.sent != sent {
		t.Errorf("the group sent %d messages between passes", st.sent-sent)
	}
	st.wantPassesAfter(2*24*time.Hour, 2)
}

func TestTheFirstPassBeginsWhenAnUpgradeIsFinished(t *testing.T) {
	st, gate := &audit{stage: newStage(t, "a", "b", "c")}, level.NewGate(level.Comparisons-1)
	st.each(func(s *Shard) { s.cfg.Level = gate })
	st.do(st.increment(1))
	st.do(st.increment(200))
	st.admin(100, splitOp())
	st.run(time.Minute)
	st.plant(200, nil, "b")
	if st.wantPassesAfter(2*time.Hour, 0); st.holder("a", 1).status().Uncompared {
		t.Fatal("the upgrade's own checks would wait for a pass that can't begin")
	}
	must(gate.Raise(level.Comparisons))
	if !st.holder("a", 1).status().Uncompared {
		t.Fatal("no pass is owed")
	}
	if st.wantPassesAfter(0, 2); st.holder("a", 1).status().Uncompared {
		t.Fatal("the pass is still owed")
	}
	st.wantDisputed(200, "[1 [a c] 0 [b]]")
}

// The entries are all proposed in one turn, ahead of every request. The command repeats its order, so the rest could wait.
func TestOneOrderBeginsOnlySoManyComparisons(t *testing.T) {
	if knownbug.Fails(t, "H1025", `one call logged an order in 600 partitions`) {
		return
	}
	const batch = 256 // as for control's own commands
	st := &audit{stage: newStage(t, "a", "b", "c")}
	starts, ordered := st.divide(600), 0
	st.begin()
	for _, hash := range starts {
		if st.holder("a", hash).replica.State().Comparison.GetOrder() == st.orders {
			ordered++
		}
	}
	if ordered == 0 || ordered > batch {
		t.Errorf("one call logged an order in %d partitions, want 1 to %d", ordered, batch)
	}
}
