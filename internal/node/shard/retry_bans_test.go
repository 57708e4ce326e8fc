package shard

import (
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// ban has a node do what it would at a review of a hot key, if it leads that.
func (st *stage) ban(name string, hash uint64, share float64) {
	a := st.actors[name]
	a.do(func() {
		if g := a.shard.tables.holder(testTable, hash); g.leads() {
			a.flush() // for the time
			g.lead.bans.renew([]*heat.BanWish{{Hash: hash, Share: share, SignedS: st.second()}})
		}
	})
}

func (st *stage) second() int64 { return int64(st.now / time.Second) }

// banFor keeps half of the lots banned.
func (st *stage) banFor(d time.Duration, hash uint64) {
	for end := st.now + d; st.now < end; st.run(250 * time.Millisecond) {
		st.ban(st.leader(hash), hash, 0.5)
	}
}

// hint returns what a router that connects now would hear of a ban, by the stage's clock. It returns nil if nothing.
func (st *stage) hint(hash uint64) *wire.BanHint {
	var feed heat.BanFeed
	feed.Hear(st.now, &wire.RequestBatch{StampNs: int64(st.now)})
	for _, h := range feed.Take(st.now, &st.actors[st.leader(hash)].shard.cfg.Hints.Bans) {
		if h.Hash == hash {
			return h
		}
	}
	return nil
}

func drawOf(write *wire.Request) wire.Draw {
	return wire.DrawOf(wire.WriteName(write.Key, write.RequestId))
}

func (st *stage) deniedUnasked(write *wire.Request) bool {
	h := st.hint(write.Hash)
	return h != nil && h.Denies(int64(st.now), drawOf(write), wire.AttemptOf(write))
}

// inUpperLots returns a new write that is dated now.
func (st *stage) inUpperLots(hash uint64, upper bool) *wire.Request {
	for {
		if write := st.increment(hash); wire.LotOf(drawOf(write)) >= wire.Lots/2 == upper {
			return st.signedNow(write)
		}
	}
}

func (st *stage) signedNow(write *wire.Request) *wire.Request {
	write = write.CloneVT()
	write.SignedMs = 1000 * st.second()
	return write
}

func (st *stage) wantRefused(write *wire.Request, why wire.Refusal) *wire.Reply {
	st.t.Helper()
	reply := st.ask(st.leader(write.Hash), write)
	if reply.GetRefusal() != why {
		st.t.Fatalf("got %v, want %v", reply, why)
	}
	return reply
}

func (st *stage) wantServed(write *wire.Request) {
	st.t.Helper()
	if reply := st.ask(st.leader(write.Hash), write); reply.GetStatus() != wire.Reply_DONE {
		st.t.Fatalf("got %v", reply)
	}
}

func newBanStage(t *testing.T) *stage {
	st := newStage(t, "a", "b", "c")
	st.run(100 * time.Second) // so that there are dates to be late by
	st.do(st.increment(99))
	return st
}

func TestABanStopsOnlyItsItemsLotsAndListsTheirResults(t *testing.T) {
	st := newBanStage(t)
	stored, failed := st.inUpperLots(1, true), st.inUpperLots(1, true)
	failed.Body = []byte{0xff} // its rejection is a result, as a failed condition is
	st.do(stored)
	st.do(failed)
	st.banFor(time.Second, 1)
	for _, write := range []*wire.Request{stored, failed} {
		if st.deniedUnasked(st.signedNow(write)) {
			t.Error("a write that has a result would be throttled unasked")
		}
		st.wantServed(st.signedNow(write))
	}
	banned, otherItem := st.inUpperLots(1, true), st.inUpperLots(1, true)
	if !st.deniedUnasked(banned) {
		t.Error("a banned write needs a question")
	}
	st.wantRefused(banned, wire.Refusal_HOT_KEY)
	st.wantServed(st.inUpperLots(1, false))
	st.wantServed(st.inUpperLots(2, true))
	for i := range 8 {
		otherItem.Key = item.NewKey(item.String("k"), item.Int(int64(i)))
		st.wantServed(otherItem)
	}
	st.wantCount(1, 2)
}

// A client whose fast clock is put right between two attempts can have the later one throttled unasked.
func TestAnAttemptThatIsDatedBeyondABanIsStoppedIfItsClientMayHaveGivenUpDuringIt(t *testing.T) {
	st := newBanStage(t)
	st.banFor(time.Second, 1)
	fast, during := st.inUpperLots(1, true), st.now
	fast.SignedMs += 60_000
	st.wantRefused(fast, wire.Refusal_HOT_KEY)
	st.run(3 * time.Second)

	held := fast.CloneVT()
	held.UnreadMs = 3000
	st.wantRefused(held, wire.Refusal_HOT_KEY)
	inASocket := fast.CloneVT()
	if inASocket.WantedNs = int64(during); !st.ask("a", inASocket).SendAgain {
		t.Error("the leader took an old word that the client was waiting")
	}
	fast.WantedNs = int64(st.now)
	st.wantServed(fast)
}

func TestAWriteThatIsUnderWayAsABanBeginsIsEitherListedOrRefused(t *testing.T) {
	st := newBanStage(t)
	a, logged, evaluated := st.actors["a"], st.inUpperLots(1, true), st.inUpperLots(1, true)
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	first := st.send("a", logged)
	st.run(time.Millisecond)
	a.holdsJob = func(*Job) bool { return true }
	second := st.send("a", evaluated)
	st.run(time.Millisecond)
	job := a.jobs[0]
	a.runJob(job)
	a.holdsJob = nil
	st.ban("a", 1, 0.5)
	a.do(func() { a.shard.JobDone(st.now, job) })
	if st.run(time.Millisecond); st.hint(1) != nil {
		t.Fatal("routers were told of a ban that isn't committed")
	}
	st.actors["b"].unstick()
	st.run(10 * time.Millisecond)
	if first.reply.GetStatus() != wire.Reply_DONE || st.deniedUnasked(logged) || second.reply.GetRefusal() != wire.Refusal_HOT_KEY || !st.deniedUnasked(evaluated) {
		t.Errorf("got %v and %v, under %v", first.reply, second.reply, st.hint(1))
	}
	st.wantCount(1, 1)
}

func TestAWriteThatPleadsIsParoledAndStaysListed(t *testing.T) {
	st := newBanStage(t)
	st.banFor(time.Second, 1)
	write, idle := st.inUpperLots(1, true), st.inUpperLots(1, true)
	write.Pleads, idle.Pleads = true, true
	st.wantRefused(write, wire.Refusal_HOT_KEY)
	st.wantRefused(idle, wire.Refusal_HOT_KEY)
	st.wantRefused(st.signedNow(write), wire.Refusal_HOT_KEY) // routers have terms that don't list it
	st.banFor(2*time.Second, 1)
	st.wantRefused(write, wire.Refusal_HOT_KEY) // a late copy
	st.wantServed(st.signedNow(write))
	for range 3 * paroleFor / time.Second {
		if st.banFor(time.Second, 1); st.deniedUnasked(st.signedNow(write)) {
			t.Fatal("it would be throttled, though it is stored")
		}
	}
	if !st.deniedUnasked(st.signedNow(idle)) || len(st.hint(1).Paroled) > 0 {
		t.Errorf("paroles never end: %v", st.hint(1))
	}
	st.wantRefused(st.signedNow(idle), wire.Refusal_HOT_KEY)
}

// The log joins past terms into one, with the lowest lot that was ever banned and nearly the present date.
func TestASlightlySlowClockIsParoledInALotThatHasOpenedAgain(t *testing.T) {
	st := newBanStage(t)
	slow := func(write *wire.Request) *wire.Request {
		write = st.signedNow(write)
		write.SignedMs -= 2000
		return write
	}
	st.ban("a", 1, 1)
	st.banFor(5*time.Second, 1)
	own, sdk := st.inUpperLots(1, false), st.inUpperLots(1, false)
	copied := slow(own)
	st.wantRefused(copied, wire.Refusal_HOT_KEY)
	sdk.Attempt = 1
	st.wantRefused(slow(sdk), wire.Refusal_HOT_KEY)
	sdk.Attempt = 2
	st.wantServed(slow(sdk)) // its parole doesn't hold it up

	st.banFor(2*time.Second, 1)
	st.wantRefused(copied, wire.Refusal_HOT_KEY)
	st.ban("a", 1, 1)
	st.run(time.Millisecond)
	st.wantServed(slow(own))
	if st.deniedUnasked(slow(own)) || !st.deniedUnasked(st.inUpperLots(1, false)) {
		t.Errorf("its lot should be closed again to all others: %v", st.hint(1))
	}
	st.wantCount(1, 2)
}

func TestWritesThatJustMissATermsEndDoNotEndTheBan(t *testing.T) {
	st := newBanStage(t)
	st.run(st.now.Truncate(time.Second) + time.Second - st.now)
	st.ban("a", 1, 0.5)
	st.run(1010 * time.Millisecond)
	for range maxParoles + 1 {
		write := st.inUpperLots(1, true)
		write.SignedMs -= 1000
		st.wantRefused(write, wire.Refusal_HOT_KEY)
	}
	if st.banFor(time.Second, 1); !st.deniedUnasked(st.inUpperLots(1, true)) {
		t.Error("the ban wasn't renewed")
	}
}

func TestABanEndsWhenTooManyPlead(t *testing.T) {
	st := newBanStage(t)
	st.banFor(time.Second, 1)
	var last *wire.Request
	for range maxParoles + 1 {
		last = st.inUpperLots(1, true)
		last.Pleads = true
		st.wantRefused(last, wire.Refusal_HOT_KEY)
	}
	st.banFor(2*time.Second, 1)
	st.wantServed(st.signedNow(last))
}

func TestTheNextLeaderOfAnIdlePartitionKnowsThatABanHasEnded(t *testing.T) {
	st := newBanStage(t)
	st.banFor(2*time.Second, 1)
	st.run(5 * time.Second)
	st.kill("a")
	st.runUntil(time.Second, func() bool { return st.leader(1) != "" })
	st.wantServed(st.inUpperLots(1, true))
}

// The log joins old terms, so it can show lots as closed that have been open meanwhile.
func TestLotsThatWereOpenForAMomentAreSearchedAgain(t *testing.T) {
	st := newBanStage(t)
	until := func(ms time.Duration) { st.run(st.now.Truncate(time.Second) + ms*time.Millisecond - st.now) }
	ban := func(share float64) { st.ban("a", 1, share); st.run(time.Millisecond) }
	until(1000)
	ban(0.95)
	until(500)
	ban(0.2)
	ban(0.7)
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	until(990)
	ban(0.87)
	until(1010)
	write := st.inUpperLots(1, false)
	for wire.ShareFrom(wire.LotOf(drawOf(write))) < 0.88 || wire.ShareFrom(wire.LotOf(drawOf(write))) > 0.94 {
		write = st.inUpperLots(1, false)
	}
	sent := st.send("a", write)
	st.run(time.Millisecond)
	st.actors["b"].unstick()
	st.run(10 * time.Millisecond)
	if ban(0.95); sent.reply.GetStatus() != wire.Reply_DONE || st.deniedUnasked(write) {
		t.Errorf("it got %v, and the hint is %v", sent.reply, st.hint(1))
	}
}

func TestABanThatEndedBeforeItsNewPartitionsClockBeganStillRefuses(t *testing.T) {
	st := newSplitStage(t, "a", "b", "c")
	st.banFor(2*time.Second, 200)
	copied := st.inUpperLots(200, true)
	st.run(time.Minute)
	st.do(st.increment(200))
	st.handOver(1, "b") // which loses the idle left side's minute
	st.order(1, mergeOp())
	if st.run(5 * time.Second); st.holder("a", 1) != st.holder("a", 200) {
		t.Fatal("they didn't merge")
	}
	if reply := st.ask(st.leader(200), copied); reply.GetStatus() != wire.Reply_REFUSED {
		t.Errorf("got %v", reply)
	}
}

func TestSlowClocksAreServedSoonAfterASurge(t *testing.T) {
	slowBy := func(write *wire.Request, d time.Duration) *wire.Request {
		write.SignedMs -= d.Milliseconds()
		return write
	}
	t.Run("by a few seconds", func(t *testing.T) {
		st := newBanStage(t)
		st.banFor(3*time.Second, 1)
		st.run(heat.SlowClock + 2*time.Second)
		st.wantServed(slowBy(st.inUpperLots(1, true), heat.SlowClock))
	})
	t.Run("one that has been seen", func(t *testing.T) {
		st := newBanStage(t)
		warning := st.inUpperLots(2, true)
		warning.SlowClocks = true
		st.wantServed(warning)
		st.banFor(3*time.Second, 1)
		st.handOver(1, "b")
		st.banFor(3*time.Second, 1)
		st.wantServed(slowBy(st.inUpperLots(1, true), time.Minute))
		if st.banFor(2*wariness, 1); st.hint(1) == nil {
			t.Error("bans never came back")
		}
	})
	t.Run("an SDK that comes later", func(t *testing.T) {
		st := newBanStage(t)
		st.banFor(3*time.Second, 1)
		st.run(2 * banEcho)
		write := slowBy(st.inUpperLots(1, true), time.Minute)
		if write.Attempt = 1; !st.wantRefused(write, wire.Refusal_BUSY).BannedDate {
			t.Error("it isn't told why")
		}
		write.Attempt = 2
		st.wantServed(write)
	})
}

func TestASlowClockThatComesAfterABanIsServedUnderItsOwnID(t *testing.T) {
	if knownbug.Fails(t, "H1400", `banned_date`) {
		return
	}
	st := newBanStage(t)
	st.banFor(3*time.Second, 1)
	st.run(2 * banEcho)
	write := st.inUpperLots(1, true)
	write.SignedMs -= 60_000
	st.wantServed(write)
}

func TestAnItemWithTooManyResultsIsNotBannedForLong(t *testing.T) {
	st := newBanStage(t)
	var stored []*wire.Request
	for range 3 * maxListed {
		stored = append(stored, st.inUpperLots(1, true))
		st.do(stored[len(stored)-1])
	}
	st.banFor(250*time.Millisecond, 1)
	for _, write := range stored {
		if st.deniedUnasked(write) {
			t.Fatal("a stored write would be throttled unasked")
		}
	}
	st.banFor(3*time.Second, 1)
	st.wantServed(st.inUpperLots(1, true))
}

func TestBansAreBoundedAndForgotten(t *testing.T) {
	st := newBanStage(t)
	for hash := range uint64(partition.MaxBans + 1) {
		st.banFor(time.Second, hash)
	}
	if n := len(st.holder("b", 1).replica.State().Bans.Bans); n != partition.MaxBans {
		t.Errorf("%d items have bans", n)
	}
	st.run(latecopy.Life + 2*time.Second)
	if st.do(st.increment(1)); st.holder("a", 1).replica.State().Bans != nil {
		t.Error("they were kept")
	}
}

func TestNoBanIsMadeBelowItsLevel(t *testing.T) {
	st := newStageAt(t, level.NewGate(level.Bans-1), "a", "b", "c")
	if st.banFor(2*time.Second, 1); st.holder("a", 1).replica.State().Bans != nil || st.hint(1) != nil {
		t.Error("release 0.5 would stop on it")
	}
}

func TestTheNextTableOfANameRefusesABansDates(t *testing.T) {
	st := newBanStage(t)
	st.banFor(2*time.Second, 1)
	throttled := st.inUpperLots(1, true)
	writes := partition.ListWrites(st.holder("a", 1).replica.State()).Read(st.actors["a"].disk, 1000, 1<<30)
	if !st.deniedUnasked(throttled) || !latecopy.BarsCopy(latecopy.AfterDeletion(nil, writes, st.now.Milliseconds(), 1000), throttled) {
		t.Errorf("a write that was throttled unasked passes %v", writes)
	}
}
