package shard

import (
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// A watchedEngine notes what it is asked to free.
type watchedEngine struct {
	store.Engine
	reclaimed []store.Span
}

func (e *watchedEngine) Reclaim(spans []store.Span) { e.reclaimed = append(e.reclaimed, spans...) }

func TestASmallReplicaThatLeavesAFullDiskFreesItsRoom(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	cfg := st.actors["c"].shard.host.cfg
	engine := &watchedEngine{Engine: cfg.Engine}
	cfg.Engine = engine
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	st.admin(1, st.moveOp("c", "d"))
	if st.wantSettled(1, "a", "b", "d"); len(engine.reclaimed) == 0 {
		t.Error("its data stays on the disk until some write sets off a compaction")
	}
}

// stored returns how many keys of a family the node's disk holds.
func (st *stage) stored(name string, family store.Family) (n int) {
	st.actors[name].disk.Scan(store.Under(family.Key()), false, func(_, _ []byte) bool { n++; return true })
	return n
}

func TestEntriesAreCutSoonOnceEveryMemberHasThem(t *testing.T) {
	const writes = 300
	st := newStage(t, "a", "b", "c")
	st.write(writes)
	for _, name := range []string{"a", "b", "c"} {
		if n := st.stored(name, store.Log); n >= writes {
			t.Errorf("%s keeps all %d entries", name, n)
		}
	}
	st.kill("c")
	st.write(2 * writes)
	for _, name := range []string{"a", "b"} {
		if n := st.stored(name, store.Log); n < 2*writes {
			t.Errorf("%s keeps only %d of the entries that c lacks", name, n)
		}
	}
}

func TestAFullDiskCutsAnIdleLog(t *testing.T) {
	for name, c := range map[string]struct {
		full     []string
		fullness wire.Fullness
		restart  bool
	}{
		"of a follower":       {[]string{"b"}, wire.Fullness_FULL, false},
		"of every member":     {[]string{"a", "b", "c"}, wire.Fullness_FULL, false},
		"too full to delete":  {[]string{"a", "b", "c"}, wire.Fullness_SPENT, false},
		"from an earlier run": {[]string{"b"}, wire.Fullness_FULL, true},
	} {
		t.Run(name, func(t *testing.T) {
			st, writes := newStage(t, "a", "b", "c"), 200 // more than are kept to spare, and too small for an early cut
			if c.restart {
				writes = 10 // too few to be cut for their number
			}
			st.write(writes)
			if st.run(5 * time.Second); c.restart {
				st.resume("b")
			}
			for _, name := range c.full {
				if n := st.stored(name, store.Log); n < 10 {
					t.Fatalf("%s has only %d entries before its disk fills, so the test shows nothing", name, n)
				}
			}
			st.tell(Conditions{Disk: c.fullness}, c.full...)
			st.run(5 * time.Second)
			for _, name := range c.full {
				if n := st.stored(name, store.Log); n > 2 {
					t.Errorf("%s keeps %d entries that every member has", name, n)
				}
			}
			if n := st.stored("c", store.Log); len(c.full) == 1 && n < writes {
				t.Errorf("a disk with room keeps only %d entries", n)
			}
			st.tell(Conditions{}, c.full...)
			st.do(st.increment(1))
			st.wantSettled(1, "a", "b", "c")
		})
	}
}

// fillWhileAway leaves a and b with full disks, and logs of what c has missed.
func fillWhileAway(t *testing.T) *stage {
	st := newStage(t, "a", "b", "c")
	st.write(10)
	st.kill("c")
	st.write(300)
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "a", "b")
	st.run(5 * time.Second)
	return st
}

func TestFullDisksCutWhatTheyKeptForANodeOnceItHasCaughtUp(t *testing.T) {
	st := fillWhileAway(t)
	st.resume("c")
	st.run(10 * time.Second)
	if n := st.actors["c"].shard.stats.Snapshots; n != 0 {
		t.Errorf("it needed %d snapshots", n)
	}
	for _, name := range []string{"a", "b"} {
		if n := st.stored(name, store.Log); n > 2 {
			t.Errorf("%s keeps %d entries that every member has", name, n)
		}
	}
}

func TestFullDisksCutWhatTheyKeepForANodeThatStaysDown(t *testing.T) {
	for _, full := range [][]string{{"a", "b"}, {"b"}} {
		st := fillWhileAway(t)
		st.tell(Conditions{}, "a")
		st.tell(Conditions{Disk: wire.Fullness_FULL}, full...)
		st.setRoomWithoutLogs(1 << 20)
		wantCut := func(when string) {
			for _, name := range []string{"a", "b"} {
				if n := st.stored(name, store.Log); n >= 300 {
					t.Errorf("with %v full, %s keeps %d entries %s, which a snapshot could replace", full, name, n, when)
				}
			}
		}
		st.run(2 * time.Minute)
		wantCut("while writes are refused")
		st.tell(Conditions{}, full...)
		st.write(600)
		wantCut("once they have resumed")
		st.resume("c")
		st.wantSettled(1, "a", "b", "c")
	}
}

func (st *stage) setRoomWithoutLogs(bytes int64) {
	for _, a := range st.actors {
		if a.shard != nil {
			a.shard.cfg.Space = func() *store.Space { return &store.Space{Logs: bytes} }
		}
	}
}

func TestTheLogIsKeptForANodeThatIsDownIfItsSnapshotMightNotFit(t *testing.T) {
	st := fillWhileAway(t)
	st.setRoomWithoutLogs(st.holder("a", 1).replica.State().Bytes)
	st.run(10 * time.Minute)
	st.resume("c")
	st.actors["c"].cramped = true
	st.tell(Conditions{}, "a", "b")
	st.wantSettled(1, "a", "b", "c")
}

func (st *stage) deleteOf(hash uint64) *wire.Request {
	req := st.increment(hash)
	req.Body, _ = (&wire.Write{Kind: wire.Write_DELETE}).MarshalVT()
	return req
}

// A snapshot must fit beside the copy that it replaces, and it carries the results of writes as well as the items.
func TestANodeWithNoRoomForASnapshotCatchesUpThoughTheOthersWereFullWhileItWasAway(t *testing.T) {
	overwrite := func(st *stage, n int, returns wire.Write_Returns) {
		for range n {
			req, w := st.putOf(1, 100), new(wire.Write)
			must(w.UnmarshalVT(req.Body))
			w.Returns = returns
			req.Body, _ = w.MarshalVT()
			st.do(req)
			st.run(time.Second)
		}
	}
	manyItems := func(st *stage) {
		for hash := range uint64(100) {
			st.do(st.putOf(1+hash, 100))
			st.run(time.Second)
		}
	}
	for name, c := range map[string]struct {
		load  func(*stage)
		after wire.Fullness // of every disk, once it is back
	}{
		"many items":                   {manyItems, wire.Fullness_ROOMY},
		"many items, and all are full": {manyItems, wire.Fullness_FULL},
		"one item and many results":    {func(st *stage) { overwrite(st, 100, wire.Write_ALL_OLD) }, wire.Fullness_ROOMY},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			c.load(st)
			st.kill("c")
			overwrite(st, 50, wire.Write_NONE)
			st.tell(Conditions{Disk: wire.Fullness_FULL}, "a", "b")
			st.run(5 * time.Minute)
			st.resume("c")
			st.actors["c"].cramped = true
			st.tell(Conditions{Disk: c.after}, "a", "b", "c")
			st.run(5 * time.Second)
			st.kill("b")
			st.run(5 * time.Second)
			st.do(st.deleteOf(1))
		})
	}
}

func TestADeleteThatReturnsItsItemIsServedOnFullDisks(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "a", "b", "c")
	st.run(2 * time.Second)
	req := st.increment(1)
	req.Body, _ = (&wire.Write{Kind: wire.Write_DELETE, Returns: wire.Write_ALL_OLD, ReturnOldOnFailure: true}).MarshalVT()
	st.do(req)
	st.wantCount(1, 0)
}

func TestDisksThatAreTooFullForDeletesForgetRequestIDsInTime(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.write(10)
	st.tell(Conditions{Disk: wire.Fullness_SPENT}, "a", "b", "c")
	if st.run(latecopy.RetrySpanMs * time.Millisecond); st.stored("a", store.Requests) != 10 {
		t.Fatal("they were forgotten too soon")
	}
	st.run(partition.IDLife)
	for _, name := range st.names {
		if n := st.stored(name, store.Requests); n != 0 {
			t.Errorf("%s keeps %d records", name, n)
		}
	}
	if n := st.stored("a", store.Log); n > 20 {
		t.Errorf("it took %d entries", n)
	}
}

// failingDelete returns a delete whose condition is false, and which then asks for the item.
func (st *stage) failingDelete(hash uint64) *wire.Request {
	req := st.increment(hash)
	req.Body, _ = (&wire.Write{Kind: wire.Write_DELETE, Condition: expr.New(expr.Exists, expr.Attr("absent")).Compile(), ReturnOldOnFailure: true}).MarshalVT()
	req.Units = 20
	return req
}

// Each would leave a copy of the item under its request ID. Enough of them stop the deletes that would have made room.
func TestDeletesThatFailAndReturnTheirItemDoNotUseUpTheReserve(t *testing.T) {
	const kib = 10
	st := newStage(t, "a", "b", "c")
	st.do(st.putOf(1, kib))
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "a", "b", "c")
	st.run(2 * time.Second)
	for range 20 {
		if r := st.ask("a", st.failingDelete(1)); r.GetStatus() != wire.Reply_DONE && !r.GetDiskFull() {
			t.Fatalf("one got %v", r)
		}
	}
	var bytes int
	st.actors["a"].disk.Scan(store.Under(store.Requests.Key()), false, func(_, value []byte) bool {
		bytes += len(value)
		return true
	})
	if bytes > kib<<10 {
		t.Errorf("they have added %d bytes to a full disk", bytes)
	}
}

func TestFullDisksRefuseOnlyTheFailedDeletesThatWouldRecordALargeItem(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	want := func(what string, req *wire.Request, status wire.WriteResult_Status, withItem bool) {
		t.Helper()
		var result wire.WriteResult
		if must(result.UnmarshalVT(st.do(req).Body)); result.Status != status || (len(result.Item) > 0) != withItem {
			t.Errorf("%s ended %v, with an item of %d bytes", what, result.Status, len(result.Item))
		}
	}
	like := func(w *wire.Write) *wire.Request {
		req := st.failingDelete(1)
		req.Body, _ = w.MarshalVT()
		return req
	}
	st.do(st.putOf(1, 10))
	st.do(st.increment(2))
	earlier, refused := st.failingDelete(1), st.failingDelete(1)
	st.do(earlier)
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "a", "b", "c")
	st.run(2 * time.Second)
	if r := st.ask("a", refused); !r.GetDiskFull() {
		t.Fatalf("it ended %v", r.GetStatus())
	}
	absent := expr.New(expr.Exists, expr.Attr("absent")).Compile()
	want("a retry", earlier, wire.WriteResult_CONDITION_FAILED, true)
	want("one of a small item", st.failingDelete(2), wire.WriteResult_CONDITION_FAILED, true)
	want("one that asks for nothing", like(&wire.Write{Kind: wire.Write_DELETE, Condition: absent}), wire.WriteResult_CONDITION_FAILED, false)
	want("one that deletes", like(&wire.Write{Kind: wire.Write_DELETE, Returns: wire.Write_ALL_OLD, ReturnOldOnFailure: true}), wire.WriteResult_OK, true)
	want("the refused one, once the item has gone,", refused, wire.WriteResult_CONDITION_FAILED, false)
}

func TestOneFullDiskRefusesNoFailedDelete(t *testing.T) {
	for _, full := range []string{"a", "b"} {
		st := newStage(t, "a", "b", "c")
		st.do(st.putOf(1, 10))
		st.tell(Conditions{Disk: wire.Fullness_FULL}, full)
		for range 2 { // the first tells the leader of a follower's disk
			if r := st.ask("a", st.failingDelete(1)); r.GetStatus() == wire.Reply_REFUSED {
				t.Errorf("with %s full, it got %v", full, r)
			}
		}
		st.do(st.failingDelete(1))
	}
}

// The others are a majority without it, but only the log can tell it to forget.
func TestADiskThatAloneIsFullForgetsRequestIDsInTime(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.write(10)
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	if st.run(3 * partition.IDLife); st.stored("c", store.Requests) != st.stored("a", store.Requests) {
		t.Errorf("it keeps %d records, and its leader %d", st.stored("c", store.Requests), st.stored("a", store.Requests))
	}
}

// putSlowly writes the items at the first so many hashes, within the budget.
func (st *stage) putSlowly(items uint64, kib int) {
	for hash := range items {
		st.do(st.putOf(1+hash, kib))
		st.run(100 * time.Millisecond)
	}
}

func TestADiskThatAloneIsFullIsSentOnlyABacklogThatFreesIt(t *testing.T) {
	remove := func(st *stage) {
		for hash := range uint64(10) {
			st.do(st.deleteOf(1 + hash))
		}
	}
	handOver := func(st *stage) {
		st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
	}
	const beforeForgetting, afterForgetting = 3 * time.Minute, time.Hour
	for name, c := range map[string]struct {
		fullness wire.Fullness
		then     func(*stage)
		wait     time.Duration
		sent     bool
	}{
		"deletes":                      {wire.Fullness_FULL, remove, beforeForgetting, true},
		"deletes, with no reserve":     {wire.Fullness_SPENT, remove, afterForgetting, false},
		"overwrites":                   {wire.Fullness_FULL, func(st *stage) { st.putSlowly(10, 10) }, beforeForgetting, false},
		"overwrites and forgetting":    {wire.Fullness_FULL, func(st *stage) { st.putSlowly(10, 10) }, afterForgetting, true},
		"the same, and a new leader":   {wire.Fullness_FULL, func(st *stage) { st.putSlowly(10, 10); handOver(st) }, afterForgetting, true},
		"new items and forgetting":     {wire.Fullness_FULL, func(st *stage) { st.putSlowly(11, 10) }, afterForgetting, false},
		"deletes behind larger writes": {wire.Fullness_FULL, func(st *stage) { st.putSlowly(10, 10); st.putSlowly(10, 10); remove(st) }, beforeForgetting, false},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.putSlowly(10, 10)
			st.run(time.Second)
			st.tell(Conditions{Disk: c.fullness}, "c")
			applied := func() uint64 { return st.holder("c", 1).replica.State().Applied }
			was := applied()
			c.then(st)
			st.run(c.wait)
			if c.sent {
				was = st.holder("a", 1).replica.State().Applied
			}
			if st.write(10); applied() != was {
				t.Errorf("it has applied up to %d, want %d", applied(), was)
			}
			st.tell(Conditions{}, "c")
			st.wantSettled(1, "a", "b", "c")
		})
	}
}

// The log's mean entry says little about those that a follower lacks.
func TestABacklogIsJudgedByItsOwnSize(t *testing.T) {
	many := func(st *stage, n int, req func() *wire.Request) {
		for range n {
			st.do(req())
			st.run(time.Second)
		}
	}
	large := func(st *stage) { many(st, 50, func() *wire.Request { return st.putOf(1, 100) }) }
	small := func(st *stage) { many(st, 800, func() *wire.Request { return st.deleteOf(2) }) }
	start := func(before func(*stage)) *stage {
		st := newStage(t, "a", "b", "c")
		st.do(st.putOf(1, 100))
		before(st)
		return st
	}
	caughtUp := func(st *stage) bool {
		return st.holder("c", 1).replica.State().Applied == st.holder("a", 1).replica.State().Applied
	}

	st := start(large)
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	many(st, 300, func() *wire.Request { return st.deleteOf(2) })
	st.do(st.deleteOf(1))
	if st.run(2 * time.Minute); !caughtUp(st) {
		t.Error("deletes that followed large writes were not sent to a full disk")
	}

	st = start(small)
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	large(st)
	if st.run(time.Hour); caughtUp(st) {
		t.Error("5 MB that followed small writes were sent to a full disk")
	}
}

// The entry that would free it is behind others that would take its reserve.
func TestADiskThatAloneIsFullForgetsRequestIDsThoughItsPartitionHasGrown(t *testing.T) {
	if knownbug.Fails(t, "H31", `it keeps 10 records`) {
		return
	}
	st := newStage(t, "a", "b", "c")
	st.write(10)
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	st.putSlowly(10, 10)
	if st.run(3 * partition.IDLife); st.stored("c", store.Requests) != 0 {
		t.Errorf("it keeps %d records", st.stored("c", store.Requests))
	}
}

// The full disks have cut what the old copy lacks, and it has no room for a snapshot.
func TestDeletesGoOnThoughAFullDiskHasBeenPutBackFromACopy(t *testing.T) {
	if knownbug.Fails(t, "H31", `no node would serve hash 1`) {
		return
	}
	st := newStage(t, "a", "b", "c")
	st.write(10)
	old := st.actors["c"].disk.Clone()
	st.write(5)
	for _, name := range st.names { // so that they don't know how small their logs are
		st.resume(name)
		st.run(2 * time.Second)
	}
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "a", "b", "c")
	st.run(5 * time.Second)
	st.restart("c", old)
	st.actors["c"].cramped = true
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	st.run(5 * time.Second)
	st.kill("b")
	st.run(5 * time.Second)
	req := st.increment(1)
	req.Body, _ = (&wire.Write{Kind: wire.Write_DELETE}).MarshalVT()
	st.do(req)
}

func TestALogThatIsKeptForANodeThatIsDownTakesOnlyItsShareOfTheDisk(t *testing.T) {
	for name, c := range map[string]struct {
		space store.Space
		cut   bool
	}{
		"logs take little":       {store.Space{Stored: 500 << 20, Logs: 10 << 20, Room: 500 << 20}, false},
		"logs take much":         {store.Space{Stored: 500 << 20, Logs: 60 << 20, Room: 500 << 20}, true},
		"logs take half the end": {store.Space{Stored: 990 << 20, Logs: 11 << 20, Room: 10 << 20}, true},
	} {
		st := newStage(t, "a", "b", "c")
		for _, a := range st.actors {
			a.shard.cfg.Space = func() *store.Space { return &c.space }
		}
		st.write(10)
		st.kill("c")
		st.write(300)
		st.run(2 * time.Minute)
		st.write(600)
		for _, survivor := range []string{"a", "b"} {
			if n := st.stored(survivor, store.Log); n < 900 != c.cut {
				t.Errorf("%s: %s keeps %d entries of 900", name, survivor, n)
			}
		}
		st.resume("c")
		st.wantSettled(1, "a", "b", "c")
	}
}
