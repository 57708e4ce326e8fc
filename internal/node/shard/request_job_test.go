package shard

import (
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// holdJob lets time pass until the node hands out a job of this kind, which it returns without running it.
func holdJob[T task](st *stage, name string) *Job {
	st.t.Helper()
	a := st.actors[name]
	a.jobs, a.holdsJob = nil, func(j *Job) bool { _, is := j.task.(T); return is && a.jobs == nil }
	if !st.runUntil(time.Minute, func() bool { return a.jobs != nil }) {
		st.t.Fatalf("%s handed out no such job", name)
	}
	a.holdsJob = nil
	return a.jobs[0]
}

func (a *actor) giveBack(j *Job) {
	a.do(func() { a.shard.JobDone(a.st.now, j) })
	a.st.run(10 * time.Millisecond)
}

func wantStatus(t *testing.T, want wire.Reply_Status, tickets ...*ticket) {
	t.Helper()
	for i, k := range tickets {
		if k.reply == nil || k.reply.Status != want {
			t.Fatalf("request %d got %v, want %v", i, k.reply, want)
		}
	}
}

func TestASlowWriteHoldsUpOnlyItsOwnItem(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	a, slow := st.actors["a"], st.send("a", st.increment(1))
	job := holdJob[*writeJob](st, "a")
	behind := st.send("a", st.increment(1))
	st.do(st.increment(2))
	st.wantCount(2, 1)
	if st.wantCount(1, 0); behind.reply != nil {
		t.Fatalf("a write passed another to its item, and got %v", behind.reply)
	}
	a.runJob(job)
	a.giveBack(job)
	wantStatus(t, wire.Reply_DONE, slow, behind)
	st.wantCount(1, 2)
}

func TestWritesToOneItemDoNotWaitForTheLogButARepeatedIDDoes(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	for _, a := range st.actors {
		a.stuck = true
	}
	first, sent := st.increment(1), []*ticket(nil)
	for _, req := range []*wire.Request{first, st.increment(1), st.increment(1), first} {
		sent = append(sent, st.send("a", req))
		st.run(time.Millisecond)
	}
	lead := st.holder("a", 1).lead
	if len(lead.proposed) != 3 {
		t.Fatalf("%d writes are in the log, want 3", len(lead.proposed))
	}
	for _, name := range st.names {
		st.actors[name].unstick()
	}
	st.run(10 * time.Millisecond)
	wantStatus(t, wire.Reply_DONE, sent...)
	if st.wantCount(1, 3); len(lead.writes.byPlace) > 0 {
		t.Errorf("%d idle queues are left", len(lead.writes.byPlace))
	}
}

func TestAWriteIsNotLoggedOnceAnotherLeaderMayHaveChangedItsItem(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	write := st.increment(1)
	a, late := st.actors["a"], st.send("a", write)
	job := holdJob[*writeJob](st, "a")
	a.runJob(job)
	for _, name := range []string{"b", "a"} {
		st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors[name].self.Store}})
		st.run(time.Second)
		st.do(st.increment(1))
	}
	a.giveBack(job)
	wantStatus(t, wire.Reply_MISADDRESSED, late)
	st.wantCount(1, 2)
	st.do(write)
	st.wantCount(1, 3)
	if n := a.shard.Stats().InFlight; n != 0 { // its reply came before its job did, and so doesn't show that it has ended
		t.Errorf("%d calls are still in flight", n)
	}
}

func TestWritesLoggedBehindASplitEachTakeEffectOnce(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	for _, a := range st.actors {
		a.stuck = true
	}
	st.order(100, splitOp())
	var sent []*ticket
	for _, hash := range []uint64{1, 200, 1, 200, 1} {
		sent = append(sent, st.send("a", st.increment(hash)))
		st.run(time.Millisecond)
	}
	for _, name := range st.names {
		st.actors[name].unstick()
	}
	st.run(time.Second)
	wantStatus(t, wire.Reply_DONE, sent...)
	st.wantCount(1, 3)
	st.wantCount(200, 2)
}

func TestAReadThatOutlivesItsReplicaIsNotAnsweredFromTheEmptyDisk(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	a := st.actors["a"]
	a.shard.host.disk.Forget()
	read := st.send("a", get(1))
	job := holdJob[*readJob](st, "a")
	st.admin(1, st.moveOp("a", "d"))
	st.wantSettled(1, "b", "c", "d")
	a.runJob(job)
	a.giveBack(job)
	wantStatus(t, wire.Reply_MISADDRESSED, read)
}

func TestASlowReadLeavesNothingStaleInTheCache(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	a := st.actors["a"]
	st.send("a", get(1))
	job := holdJob[*readJob](st, "a")
	a.runJob(job)
	st.do(st.increment(1))
	a.giveBack(job)
	st.wantCount(1, 1)
}

// expiring starts a table whose counter at hash 1 is also its date, and long past. It returns the sweep that has found that.
func expiring(t *testing.T) (*stage, *Job) {
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.TtlAttribute = settings.Version+1, "n"
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.run(5 * time.Second)
	st.do(st.increment(1))
	job := holdJob[*sweep](st, "a")
	st.actors["a"].runJob(job)
	return st, job
}

func (st *stage) postpone() *wire.Request {
	req := st.increment(1)
	req.Body, _ = (&wire.Write{
		Kind: wire.Write_UPDATE, Update: expr.New(expr.Actions, expr.New(expr.Add, expr.Attr("n"), expr.Const(item.Int(1000)))).Compile(),
	}).MarshalVT()
	return req
}

func TestASweepAndAWriteToItsItemTakeEffectInSomeOrder(t *testing.T) {
	t.Run("the write is logged first", func(t *testing.T) {
		st, sweep := expiring(t)
		st.do(st.postpone())
		st.actors["a"].giveBack(sweep)
		st.wantCount(1, 1001)
	})
	t.Run("the write is being evaluated", func(t *testing.T) {
		st, sweep := expiring(t)
		a := st.actors["a"]
		st.send("a", st.postpone())
		write := holdJob[*writeJob](st, "a")
		a.runJob(write)
		a.giveBack(sweep)
		st.wantCount(1, 0)
		a.giveBack(write) // what it made of the deleted item must not be logged
		st.wantCount(1, 1000)
	})
	t.Run("the sweep is logged first", func(t *testing.T) {
		st, sweep := expiring(t)
		a := st.actors["a"]
		a.stuck = true
		a.giveBack(sweep)
		st.send("a", st.postpone())
		st.run(time.Millisecond)
		a.unstick()
		st.run(time.Millisecond)
		st.wantCount(1, 1000)
	})
}

func TestAnExpiredItemIsDeletedThoughItIsBeingWritten(t *testing.T) {
	// Between the sweep's read and its command, one write is logged, one is being evaluated and one waits.
	amidWrites := func(t *testing.T, first func(*stage) *wire.Request) *stage {
		st, sweep := expiring(t)
		a := st.actors["a"]
		for _, each := range st.actors {
			each.stuck = true
		}
		sent := []*ticket{st.send("a", first(st))}
		st.run(time.Millisecond)
		sent = append(sent, st.send("a", st.increment(1)))
		write := holdJob[*writeJob](st, "a")
		a.runJob(write)
		sent = append(sent, st.send("a", st.increment(1)))
		a.giveBack(sweep)
		a.giveBack(write)
		for _, name := range st.names {
			st.actors[name].unstick()
		}
		st.run(10 * time.Millisecond)
		wantStatus(t, wire.Reply_DONE, sent...)
		if n := len(st.holder("a", 1).lead.writes.byPlace); n > 0 {
			t.Errorf("%d idle queues are left", n)
		}
		return st
	}
	t.Run("if the logged write leaves it due", func(t *testing.T) {
		amidWrites(t, func(st *stage) *wire.Request { return st.increment(1) }).wantCount(1, 2)
	})
	t.Run("but not if that puts off its date", func(t *testing.T) {
		amidWrites(t, (*stage).postpone).wantCount(1, 1003)
	})
}

func TestAFollowerCatchesUpFromEntriesThatAJobHasRead(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.sever("c", "a", "b")
	for range 5 {
		st.do(st.increment(1))
	}
	st.heal("c", "a", "b")
	a, job := st.actors["a"], holdJob[logJob](st, "a")
	behind := st.holder("c", 1).replica.State().Applied
	st.do(st.increment(1))
	if st.run(time.Second); st.holder("c", 1).replica.State().Applied != behind {
		t.Fatal("the follower got entries that nobody had read")
	}
	a.runJob(job)
	a.giveBack(job)
	if st.wantSettled(1, "a", "b", "c"); st.actors["c"].shard.Stats().Snapshots != 0 {
		t.Error("it was sent a snapshot")
	}
}

// The sweep's claim is never lifted once its leader is deposed, so nothing may be left to wait behind it.
func TestWritesThatAJobDidNotReachAreAnsweredThoughTheirItemStaysClaimed(t *testing.T) {
	st, sweep := expiring(t)
	a := st.actors["a"]
	st.send("a", st.increment(1))
	first := holdJob[*writeJob](st, "a")
	sent := []*ticket{st.send("a", st.increment(1)), st.send("a", st.increment(1))}
	st.run(time.Millisecond)
	a.runJob(first)
	a.jobs, a.holdsJob = nil, func(j *Job) bool { _, is := j.task.(*writeJob); return is && a.jobs == nil }
	a.giveBack(first)
	both := a.jobs[0]
	a.holdsJob = nil
	a.runJob(both)
	j := &both.task.(*writeJob).items[0]
	j.evaluations = j.evaluations[:1] // as when the first write is costly

	st.sever("a", "b", "c")
	a.giveBack(sweep)
	st.run(5 * time.Second)
	st.heal("a", "b", "c")
	st.run(2 * time.Second)
	a.giveBack(both)
	st.run(time.Minute)
	for i, k := range sent {
		if k.reply == nil {
			t.Errorf("write %d was never answered", i)
		}
	}
}

// A job that began now would start from the item that the sweep is about to delete, and would bring it back.
func TestAWriteThatArrivesInTheSameTurnAsItsItemIsClaimedWaitsForTheSweep(t *testing.T) {
	st, sweep := expiring(t)
	a, write := st.actors["a"], new(ticket)
	a.stuck = true
	a.do(func() {
		a.shard.Request(st.now, write, st.postpone())
		a.shard.JobDone(st.now, sweep)
	})
	st.run(time.Millisecond)
	a.unstick()
	st.run(10 * time.Millisecond)
	wantStatus(t, wire.Reply_DONE, write)
	st.wantCount(1, 1000)
}
