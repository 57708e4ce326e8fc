package shard

import (
	"math"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const upperHalf = 1 << 63

// keepHistory gives the partitions of these hashes a history of one shard, in era 1.
func (st *stage) keepHistory(keep time.Duration, hashes ...uint64) {
	for _, hash := range hashes {
		settings := st.holder(st.leader(hash), hash).replica.State().Settings.CloneVT()
		settings.Version, settings.History = settings.Version+1, &wire.HistorySettings{Era: 1, Shards: 1, KeepS: uint32(keep / time.Second)}
		st.admin(hash, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	}
}

func historyRead(hash uint64, read *wire.HistoryRead) *wire.Request {
	read.Era, read.LastHash = max(read.Era, 1), keyspace.All.Last
	body, _ := read.MarshalVT()
	return &wire.Request{Table: testTable, Hash: hash, Kind: wire.Request_HISTORY, Body: body}
}

func historyIn(reply *wire.Reply) (result *wire.HistoryResult, records []history.Record) {
	result = new(wire.HistoryResult)
	must(result.UnmarshalVT(reply.Body))
	for _, row := range result.Rows {
		more, err := history.Records(row)
		must(err)
		records = append(records, more...)
	}
	return result, records
}

// filed returns all that the partition which begins at a hash has of era 1.
func (st *stage) filed(hash uint64) (*wire.HistoryResult, []history.Record) {
	return historyIn(st.do(historyRead(hash, &wire.HistoryRead{MaxRecords: math.MaxInt32})))
}

func (st *stage) rowsOn(name string) (n int) {
	st.actors[name].disk.Scan(store.Under(store.History.Key()), false, func(_, value []byte) bool { n += min(len(value), 1); return true })
	return n
}

func TestATableWithoutAHistoryTakesNoTimestampForAWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.write(10)
	if state := st.holder("a", 1).replica.State(); state.TimestampUs != 0 || state.History != nil {
		t.Errorf("its state is %v", state)
	}
}

func TestATransactionTakesNoTimestampBeforeTheUpgradeIsFinished(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	for _, name := range st.names {
		st.actors[name].shard.cfg.Level = level.NewGate(level.Oldest)
	}
	st.prepare(1, 1, &wire.Party{Table: testTable, Hash: 2})
	decision := st.increment(2)
	decision.Units, decision.Step = 2, &wire.Step{Role: wire.Step_DECIDE, Attempt: 1, Locked: []*wire.Party{{Table: testTable, Hash: 1}}}
	if reply := st.do(decision); reply.TimestampUs != 0 || st.holder("a", 1).replica.State().TimestampUs != 0 {
		t.Errorf("the decision gets %v", reply)
	}
}

// The lock's partition is far ahead of the anchor's, and splits before the lock is committed.
func TestATransactionHasOneCommitTimeAfterAllItsLocks(t *testing.T) {
	for _, finisher := range []string{"its router", "the anchor's leader", "the anchor's next leader"} {
		t.Run(finisher, func(t *testing.T) {
			const locked, ahead = 1 << 62, 1e12
			st := newStage(t, "a", "b", "c")
			st.keepHistory(time.Hour, 0)
			st.admin(upperHalf, splitOp())
			st.do(historyRead(0, &wire.HistoryRead{TickToUs: ahead}))
			prepare, decision := st.increment(locked), st.increment(upperHalf)
			prepare.Units, prepare.Step = 2, &wire.Step{Role: wire.Step_PREPARE, Attempt: 1, Anchor: &wire.Party{Table: testTable, Hash: upperHalf, Hosts: st.names}}
			lockUs := st.do(prepare).TimestampUs
			decision.Units, decision.Step = 2, &wire.Step{Role: wire.Step_DECIDE, Attempt: 1, Locked: []*wire.Party{{Table: testTable, Hash: locked}}, AfterUs: lockUs}
			other := st.increment(upperHalf + 1)
			decision.Step.Others = []*wire.Step_Item{{Hash: other.Hash, Key: other.Key, Body: other.Body, Units: 2}}
			commitUs := st.do(decision).TimestampUs
			st.do(st.increment(upperHalf + 2))
			for _, decision.Retry = range []bool{false, true} {
				if again := st.do(decision).TimestampUs; again != commitUs || commitUs <= lockUs || lockUs <= ahead {
					t.Fatalf("the lock is at %d, the decision at %d, and its second try at %d", lockUs, commitUs, again)
				}
			}
			st.admin(locked, splitOp())
			switch finisher {
			case "its router":
				st.do(&wire.Request{Table: testTable, Hash: locked, Kind: wire.Request_WRITE, Key: testKey, Step: &wire.Step{Role: wire.Step_COMMIT, Attempt: 1, AfterUs: commitUs}})
			case "the anchor's next leader":
				st.handOver(upperHalf, "b")
			}
			st.run(3 * time.Second)
			_, participant := st.filed(locked)
			_, anchor := st.filed(upperHalf)
			if len(participant) != 1 || len(anchor) != 3 || participant[0].TimestampUs <= commitUs {
				t.Fatalf("the records are %v and %v", participant, anchor)
			}
			if slices.ContainsFunc(append(participant, anchor[:2]...), func(r history.Record) bool { return r.CommitUs != commitUs }) {
				t.Errorf("it was committed at %d, and its records are %v and %v", commitUs, participant, anchor[:2])
			}
		})
	}
}

func TestReadersCanAskForOnlySoManyTicks(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.keepHistory(time.Hour, 0)
	before, began := st.holder("a", 0).replica.State().Applied, st.now
	var tickets []*ticket
	for i := range uint64(1000) {
		read := historyRead(0, &wire.HistoryRead{TickToUs: 1e12 + i})
		read.Strong = i%2 == 0
		tickets = append(tickets, st.send("a", read))
		st.run(time.Millisecond)
	}
	st.run(2 * tickGap)
	for i, k := range tickets {
		if result, _ := historyIn(k.reply); result.ClockUs < 1e12+uint64(i) {
			t.Fatalf("read %d gets %v", i, k.reply)
		}
	}
	if ticks := st.holder("a", 0).replica.State().Applied - before; ticks > uint64((st.now-began)/tickGap)+1 {
		t.Errorf("there were %d ticks in %v", ticks, st.now-began)
	}
}

func TestReadsOfAHistoryAreBoundedAndHoldUpNoWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.keepHistory(time.Hour, 0)
	st.write(3)
	result, _ := st.filed(0)
	st.actors["a"].holdsJob = func(j *Job) bool { return j.Background > 0 }
	for i := range 2 * maxTableHistoryReads {
		k := st.send("a", historyRead(0, &wire.HistoryRead{MaxRecords: 10}))
		if st.run(time.Millisecond); (k.reply.GetRefusal() == wire.Refusal_BUSY) != (i >= maxTableHistoryReads) {
			t.Fatalf("read %d gets %v", i, k.reply)
		}
	}
	caughtUp := historyRead(0, &wire.HistoryRead{MaxRecords: 10, AfterUs: result.ClockUs, AfterHome: math.MaxUint64})
	for _, req := range []*wire.Request{caughtUp, st.increment(1)} {
		if reply := st.ask("a", req); reply.GetStatus() != wire.Reply_DONE {
			t.Errorf("a %v gets %v", req.Kind, reply)
		}
	}
}

func TestTimestampsAndRetentionOutlastClocksThatJump(t *testing.T) {
	const fiftyYears = 50 * 365 * 24 * 3600_000
	st := newStage(t, "a", "b", "c")
	st.keepHistory(time.Minute, 0)
	st.loseClock()
	for _, wall := range []int64{fiftyYears, 1, fiftyYears} {
		st.actors["a"].clocks = map[string]int64{"a": wall, "b": wall, "c": wall}
		st.do(st.increment(1))
		st.run(15 * time.Second)
	}
	result, records := st.filed(0)
	if len(records) != 3 || !records[1].After(records[0].Position) || result.ClockUs > 1000*uint64(st.now.Milliseconds()+wildLead.Milliseconds()) {
		t.Fatalf("the history is %v", result)
	}
	st.run(2 * time.Minute)
	if result, _ = st.filed(0); result.TrimmedUs != records[2].TimestampUs {
		t.Errorf("after its retention it is %v", result)
	}
}

func TestRecordsHaveTheRightDateAfterEveryMachineHasBeenOffForAWeek(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.keepHistory(time.Hour, 0)
	st.loseClock()
	wall := (st.now + 7*24*time.Hour).Milliseconds()
	st.actors["a"].clocks = map[string]int64{"a": wall, "b": wall, "c": wall}
	st.write(1)
	if _, records := st.filed(0); int64(records[0].TimestampUs/1000) != wall {
		t.Errorf("a record of %d ms has the timestamp %d", wall, records[0].TimestampUs)
	}
}

func TestAMovedReplicaHasTheRowsAndMarksAndLeavesNoneBehind(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.keepHistory(time.Hour, 0)
	st.write(5)
	st.run(70 * time.Minute)
	st.write(3)
	st.admin(0, st.moveOp("c", "d"))
	st.wantSettled(0, "a", "b", "d")
	st.handOver(0, "d")
	result, _ := st.filed(0)
	_, records := historyIn(st.do(historyRead(0, &wire.HistoryRead{MaxRecords: 10, AfterUs: result.TrimmedUs})))
	if result.TrimmedUs == 0 || len(records) != 3 || st.rowsOn("c") != 0 {
		t.Errorf("d has %v and %d records, and c still %d", result, len(records), st.rowsOn("c"))
	}
}

// The others have given out timestamps that the survivor never saw.
func TestASalvagedPartitionFilesOnlyInTheNextEra(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.keepHistory(time.Hour, 0)
	st.write(2)
	st.run(time.Second)
	st.sever("c", "a", "b")
	st.write(3)
	st.kill("a")
	st.kill("b")
	st.run(10 * time.Second)
	op := st.salvageOp("c", "d", "e")
	settings := op.GetSalvage().Settings
	settings.Version, settings.History.Era = settings.Version+1, 2
	st.orderAt("c", op)
	st.do(st.increment(1))
	first, old := st.filed(0)
	_, next := historyIn(st.do(historyRead(0, &wire.HistoryRead{Era: 2, MaxRecords: 10})))
	if !first.LaterEra || len(old) != 2 || len(next) != 1 {
		t.Errorf("the first era has %v, and the next %d records", first, len(next))
	}
}

func TestAHistoryThatFillsMostDisksStopsItsWritesUntilItIsTrimmed(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.keepHistory(time.Minute, 0)
	st.write(20)
	room := partition.HistoryBytes(st.holder("a", 0).replica.State()) / 2
	crowd := func(name string) { st.actors[name].shard.cfg.HistoryRoom = func() int64 { return room } }
	crowd("b")
	st.write(5)
	report := new(wire.NodeReport)
	if st.actors["b"].shard.Report(st.now, report); !report.DiskFull || !slices.Equal(report.CrowdingTables, []uint64{testTable}) {
		t.Errorf("b reports %v", report)
	}
	crowd("c")
	st.write(1)
	st.run(time.Second)
	if reply := st.ask("a", st.increment(1)); reply.GetStatus() != wire.Reply_REFUSED || !reply.HistoryFull {
		t.Fatalf("a write gets %v", reply)
	}
	st.do(st.writeWith(func(w *wire.Write) { w.Kind, w.Update = wire.Write_DELETE, nil }))
	st.do(historyRead(0, &wire.HistoryRead{TickToUs: uint64(st.now.Microseconds())}))
	if _, records := st.filed(0); len(records) != 26 || st.rowsOn("b") != 26 {
		t.Fatalf("of 26 records there are %d, and %d on b", len(records), st.rowsOn("b"))
	}
	st.run(70 * time.Second)
	st.do(st.increment(1))
}

func TestTicksAndTrimmingGoOnWhenEveryDiskIsTooFullForDeletes(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.keepHistory(20*time.Second, 0)
	st.write(20)
	st.tell(Conditions{Disk: wire.Fullness_SPENT}, st.names...)
	st.do(historyRead(0, &wire.HistoryRead{TickToUs: 1e12}))
	if st.run(15 * time.Second); st.rowsOn("a") != 20 {
		t.Fatalf("%d rows of 20 are left within their retention", st.rowsOn("a"))
	}
	if st.run(15 * time.Second); st.rowsOn("a")+st.rowsOn("b")+st.rowsOn("c") != 0 {
		t.Errorf("%d, %d and %d rows are left after it", st.rowsOn("a"), st.rowsOn("b"), st.rowsOn("c"))
	}
}
