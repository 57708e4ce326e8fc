package shard

import (
	"math"
	"slices"
	"testing"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

func (st *stage) shareReads(on bool, readBudget uint64) {
	settings := st.holder(st.leader(1), 1).replica.State().Settings.CloneVT()
	settings.Version++
	settings.ShareReads, settings.Ceiling = on, 500
	settings.ReadBudget, settings.WriteBudget = readBudget, 200
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.run(4 * time.Second)
}

// A flow is the requests of one kind in a story.
type flow []*ticket

func (f flow) served() (clients int) {
	for _, k := range f {
		if k.reply.GetStatus() == wire.Reply_DONE {
			clients += int(max(1, k.reply.Readers))
		}
	}
	return clients
}

// watch has hash 1 read by 50 clients in each millisecond, and written in every tenth. One of its neighbours is read at each gap.
func (st *stage) watch(d, gap time.Duration) (reads, writes, bystanders flow) {
	for i := range d / time.Millisecond {
		group := get(1)
		group.Readers = 50
		reads = append(reads, st.send("a", group))
		if i%10 == 0 {
			writes = append(writes, st.send("a", st.increment(1)))
		}
		if i*time.Millisecond%gap == 0 {
			bystanders = append(bystanders, st.send("a", get(uint64(i+2))))
		}
		st.run(time.Millisecond)
	}
	st.run(50 * time.Millisecond)
	return reads, writes, bystanders
}

func TestOneKeyIsReadAtAHundredTimesTheCeiling(t *testing.T) {
	t.Parallel()
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 60_000)
	reads, writes, bystanders := st.watch(10*time.Second, 10*time.Millisecond)
	if reads.served() != 500_000 || writes.served() != 1000 || bystanders.served() != 1000 {
		t.Errorf("served %d reads, %d writes and %d bystanders", reads.served(), writes.served(), bystanders.served())
	}
	if shared := st.actors["a"].shard.Stats().Shared; shared.Readers != 500_000 || shared.Reads > 3000 {
		t.Errorf("counted %+v", shared)
	}
	if n := st.actors["a"].shard.Stats().InFlight; n != 0 {
		t.Errorf("%d requests are still in flight", n)
	}
}

func TestASharedKeyAsksForASplitOnlyIfItsNeighboursSlowIt(t *testing.T) {
	t.Parallel()
	for gap, wanted := range map[time.Duration]bool{50 * time.Millisecond: false, 10 * time.Millisecond: true} {
		st := newStage(t, "a", "b", "c")
		st.shareReads(true, 60_000)
		st.watch(4*time.Second, gap)
		leader := st.holder("a", 1)
		if status := leader.table.admission.Status(leader.name.Partition); (status.SplitReason != "") != wanted {
			t.Errorf("with a bystander in each %v: %+v", gap, status)
		}
	}
}

// The key is alone in its partition, and wants five sixths of the budget. Each of three nodes mints a third.
func TestNoReaderIsRefusedWhileItsLeaderBorrowsOrChanges(t *testing.T) {
	t.Parallel()
	const third, key = math.MaxUint64 / 3, 2*(math.MaxUint64/3) + 100
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 60_000)
	handOver := func(hash uint64, to string) {
		st.order(hash, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors[to].self.Store}})
	}
	for _, hash := range []uint64{third, 2 * third, key, key + 1} {
		st.admin(hash, splitOp())
		st.run(time.Second)
	}
	handOver(third, "b")
	for _, hash := range []uint64{2 * third, key, key + 1} {
		handOver(hash, "c")
	}
	st.run(5 * time.Second)

	var requests flow
	for tick := range uint32(8000) {
		leader, group := st.leader(key), get(key)
		group.Readers, group.Heat = min(50, 2+tick/40), 1000
		requests = append(requests, st.send(leader, group))
		if st.rand.IntN(10) == 0 {
			requests = append(requests, st.send(leader, st.increment(key)))
		}
		if tick == 3000 {
			handOver(key, "b")
		}
		st.run(time.Millisecond)
	}
	st.run(time.Second)
	for i, k := range requests {
		if k.reply.Status == wire.Reply_REFUSED {
			t.Fatalf("request %d of %d got %v", i, len(requests), k.reply)
		}
	}
}

func TestSharedReadsKeepToTheBudget(t *testing.T) {
	t.Parallel()
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 1000)
	reads, writes, bystanders := st.watch(10*time.Second, 10*time.Millisecond)
	if n := reads.served() + bystanders.served(); n < 9_500 || n > 11_000 || writes.served() != 1000 || bystanders.served() != 1000 {
		t.Errorf("served %d reads, %d writes and %d bystanders", reads.served(), writes.served(), bystanders.served())
	}
}

func TestAKeyThatIsNotHotNeverWaitsForCompany(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 60_000)
	for range 10 { // a player's burst
		began := st.now
		if reply := st.ask("a", get(2)); st.now-began > 10*time.Microsecond || reply.GatherNs != 0 {
			t.Fatalf("%v took %v", reply, st.now-began)
		}
	}
}

func TestWithoutTheTagOnlyOneReaderIsGranted(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.shareReads(false, 60_000)
	group := get(1)
	group.Readers = 50
	if reply := st.ask("a", group); reply.Status != wire.Reply_DONE || reply.Readers > 1 || reply.GatherNs != 0 {
		t.Errorf("got %v", reply)
	}
}

// The old leader confirms a read, and is deposed before it hears so. A reader that came meanwhile must not ride on it.
func TestALateReaderDoesNotJoinAReadUnderWay(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 60_000)
	group := get(1)
	group.Readers = 2
	type letter struct {
		from string
		m    *wire.PeerMessage
	}
	var delayed []letter
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if to == "a" {
			delayed = append(delayed, letter{from, m.CloneVT()})
		}
		return to == "a"
	}
	early := st.send("a", group)
	st.run(time.Millisecond)
	confirmations := delayed

	st.cut[pair("a", "b")], st.cut[pair("a", "c")] = true, true
	for _, name := range []string{"b", "c"} { // a is not told
		st.epochs[pair("a", name)]++
		st.actors[name].learn("a")
	}
	st.do(st.increment(1), "a")

	late, a := st.send("a", group), st.actors["a"]
	for _, l := range confirmations {
		a.do(func() { a.shard.Deliver(st.now, st.actors[l.from].self, l.m) })
	}
	st.run(100 * time.Millisecond)
	if early.reply.GetStatus() != wire.Reply_DONE {
		t.Fatalf("the story needs the early read to be confirmed: %v", early.reply)
	}
	if late.reply.GetStatus() == wire.Reply_DONE {
		t.Error("a deposed leader answered a read that came after the new one's write")
	}
}

// Twenty keys in one partition need more than its ceiling, however long their readers wait. Shedding some would only make the groups smaller.
func TestReadersAreNotShedWhileTheBudgetHasRoom(t *testing.T) {
	t.Parallel()
	const keys = 20
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 60_000)
	shedder, cursor := heat.NewShedder(st.rand.Float64), uint64(0)
	var shed int
	for tick := range 4000 {
		shedder.Hear(st.now, st.actors["a"].shard.cfg.Hints.Since(st.now, &cursor))
		for key := range uint64(keys) {
			switch req := get(key + 1); {
			case st.rand.IntN(10) != 0:
			case !shedder.Shed(st.now, testTable, req.Hash, nil, false):
				shedder.Stamp(st.now, req)
				st.send("a", req)
			case tick >= 2000: // by when all are known to be hot
				shed++
			}
		}
		if tick%5 == 0 {
			st.send("a", get(uint64(tick+100)))
		}
		st.run(time.Millisecond)
	}
	if shed > 0 {
		t.Errorf("%d were shed in the last two seconds", shed)
	}
}

func topOf(limit uint32) *wire.Request {
	body, _ := (&wire.RangeRead{End: []byte{0xff}, Reverse: true, Limit: limit}).MarshalVT()
	return &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_QUERY, Key: testKey, Body: body, Strong: true, Units: 1}
}

func TestOnlyTheSameQueriesShareARead(t *testing.T) {
	t.Parallel()
	st := newStage(t, "a", "b", "c")
	for range 120 {
		st.do(st.putOwn(100))
	}
	st.shareReads(true, 60_000)
	limits, next := []uint32{100, 10}, 0
	alone := []*wire.Reply{st.do(topOf(limits[0])), st.do(topOf(limits[1]))}
	query := func() *wire.Request { next++; return topOf(limits[(next-1)%2]) }
	st.flood(500*time.Millisecond, 10, query) // in which the key is found hot
	queries := st.flood(time.Second, 10, query)
	st.run(100 * time.Millisecond)
	for i, k := range queries {
		if want := alone[i%2]; k.reply.Units != want.Units || string(k.reply.Body) != string(want.Body) {
			t.Fatalf("query %d got %v, with %d bytes for %d units", i, k.reply.Status, len(k.reply.Body), k.reply.Units)
		}
	}
}

func TestAPagesPaymentIsNeverShared(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 60_000)
	payment := &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_QUERY, Units: 10, PageStep: wire.PageStep_PAYMENT, Readers: 2}
	if reply := st.ask("a", payment); reply.Status != wire.Reply_DONE || reply.Readers > 1 || reply.GatherNs != 0 {
		t.Errorf("got %v", reply)
	}
}

func TestATagIsAdvisedOnlyIfItWouldHelp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		budget       uint64
		tagged, want bool
	}{{60_000, false, true}, {60_000, true, false}, {100, false, false}} {
		st := combining(t, func(s *wire.Settings) { s.CombineWrites, s.WriteBudget = c.tagged, c.budget })
		writes := st.flood(time.Second, 2, func() *wire.Request { return st.putOwn(900) })
		st.run(time.Second)
		refused := slices.DeleteFunc(writes, func(k *ticket) bool { return k.reply.Refusal != wire.Refusal_HOT_KEY })
		if len(refused) == 0 || refused[len(refused)-1].reply.TagWouldHelp != c.want {
			t.Errorf("%+v: %d were refused, and the last was advised otherwise", c, len(refused))
		}
	}
}

// The page is so large that its readers want more than the whole ceiling, however long they wait.
func TestSharedQueriesThatDoNotFitLeaveTheKeysWritesTheirShare(t *testing.T) {
	t.Parallel()
	st := newStage(t, "a", "b", "c")
	for range 100 {
		st.do(st.putOwn(800))
	}
	st.shareReads(true, 200_000)
	var writes flow
	for range 100 {
		st.flood(20*time.Millisecond, 1, func() *wire.Request { return topOf(100) })
		writes = append(writes, st.send("a", st.putOwn(800)))
	}
	if st.run(time.Second); writes.served() < len(writes) {
		t.Errorf("%d of %d writes were served", writes.served(), len(writes))
	}
}

// F1007. One read is granted 25 of these readers, and the budget has saved up for all.
func TestReadersThatOneReadCannotCoverGetTheNext(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 500)
	var burst flow
	for range 2 {
		group := get(1)
		group.Readers = 40
		burst = append(burst, st.send("a", group))
	}
	if st.run(50 * time.Millisecond); burst.served() != 80 {
		t.Errorf("%d of 80 readers were served", burst.served())
	}
	if n := st.actors["a"].shard.Stats().InFlight; n != 0 {
		t.Errorf("%d requests are still in flight", n)
	}
}

// F1008. Ordinary keys keep the budget empty. The first readers have a key that isn't yet hot, and so wait for it.
func TestNoReaderWaitsBehindASharedReadThatWaitsForTokens(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 100)
	for i := range uint64(250) {
		st.send("a", get(100+i))
	}
	var reads flow
	for range 20 {
		group := get(1)
		group.Readers = 2
		reads = append(reads, st.send("a", group))
		st.run(40 * time.Millisecond)
	}
	if reads[len(reads)-1].reply == nil {
		t.Error("the key is hot by now, and its latest readers have had no answer in 40 ms")
	}
}
