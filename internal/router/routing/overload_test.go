package routing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// A bench is a router in front of nodes that each answer so many requests a second, in order of arrival. It moves a millisecond at a time.
type bench struct {
	*Router
	time       time.Duration
	rate       int
	deaf       bool   // the nodes take requests, and say nothing
	paused     string // likewise, but only this one
	leaderless bool
	allLead    bool          // and not only "a"
	stuck      uint64        // a table whose requests are taken, and never answered
	deposed    []*wire.Route // "a" answers only pings, and the others know these routes
	servers    []*server
	hints      []*wire.HeatHint
	lateness   time.Duration // of round trips, as the nodes also report
	lastHash   uint64
	overhear   func(*wire.RequestBatch) // may be nil

	received   map[wire.Request_Kind]int
	notices    int
	waitedMs   uint32 // as the last request said
	stale      bool   // likewise
	refreshes  int
	complaints int
}

// A server is one node's end of a stream.
type server struct {
	stream  *Stream
	unsent  []uint64
	woken   bool
	pinged  bool
	backlog []*wire.Request
	credit  int
	closed  bool
}

func newBench(rate int) *bench {
	b := &bench{time: time.Minute, rate: rate, received: map[wire.Request_Kind]int{}, lastHash: 1000}
	random := rand.New(rand.NewPCG(1, 0))
	b.Router = New(b, heat.NewShedder(random.Float64), random)
	return b
}

func (b *bench) Dial(s *Stream) Outbox {
	b.servers = append(b.servers, &server{stream: s})
	return b.servers[len(b.servers)-1]
}

func (b *bench) Refresh(*Table)                               { b.refreshes++ }
func (*bench) Answer(to func(*wire.Reply), reply *wire.Reply) { to(reply) }

func (s *server) Put(_ queue.Flow, id uint64, _ int) []uint64 {
	s.unsent = append(s.unsent, id)
	return nil
}

func (s *server) Wake()   { s.woken = true }
func (s *server) HangUp() { s.closed = true }

func (b *bench) table(id uint64) *Table {
	return b.NewTable(id, []*wire.Route{route(1, keyspace.All, 1, "a", "b", "c")})
}

// run calls each once a millisecond.
func (b *bench) run(d time.Duration, each func()) {
	for range d / ms {
		b.time += ms
		each()
		b.Tick(b.time)
		for _, s := range b.servers {
			if !s.closed {
				b.serve(s)
			}
		}
	}
}

func (b *bench) serve(s *server) {
	if len(s.unsent) > 0 || s.woken {
		batch, _ := b.Pack(b.time, s.stream, s.unsent)
		s.unsent, s.woken, s.pinged = nil, false, s.pinged || batch.Ping
		if b.overhear != nil {
			b.overhear(batch)
		}
		b.notices += len(batch.Notices)
		for _, req := range batch.Requests {
			b.received[req.Kind]++
			b.waitedMs, b.stale = req.WaitedMs, req.Stale
			if req.LeaderUnreachable {
				b.complaints++
			}
			if req.Table != b.stuck && (b.deposed == nil || s.stream.Address() != "a") {
				s.backlog = append(s.backlog, req)
			}
		}
	}
	if b.deaf || b.paused == s.stream.Address() {
		return
	}
	out := &wire.ReplyBatch{Hints: b.hints, LatenessNs: int64(b.lateness)}
	if b.lateness > 0 {
		out.EchoNs = int64(b.time - b.lateness)
	}
	for s.credit = min(s.credit, 1000) + b.rate; s.credit >= 1000 && len(s.backlog) > 0; s.credit -= 1000 {
		reply := &wire.Reply{Id: s.backlog[0].Id, Status: done}
		if b.deposed != nil {
			reply.Routes = slices.DeleteFunc(slices.Clone(b.deposed), func(r *wire.Route) bool { return !r.Desc.Range().Contains(s.backlog[0].Hash) })
		} else if b.leaderless || s.stream.Address() != "a" && !b.allLead {
			reply.Status = wire.Reply_MISADDRESSED
		}
		out.Replies, s.backlog = append(out.Replies, reply), s.backlog[1:]
	}
	if s.pinged || len(out.Replies) > 0 {
		s.pinged = false
		b.Receive(b.time, s.stream, out)
	}
}

// A tally is what became of some requests.
type tally struct {
	served  int
	refused map[wire.Refusal]int
	longest time.Duration
}

// send reads a key, or with zero one that is new.
func (b *bench) send(t *Table, hash uint64, into *tally) {
	if b.lastHash++; hash == 0 {
		hash = b.lastHash * 0x9e3779b97f4a7c15
	}
	began := b.time
	b.Send(b.time, t, &wire.Request{Hash: hash}, b.time+4*time.Second, nil, func(reply *wire.Reply) {
		into.longest = max(into.longest, b.time-began)
		if reply.Status == done {
			into.served++
			return
		}
		if into.refused == nil {
			into.refused = map[wire.Refusal]int{}
		}
		into.refused[reply.Refusal]++
	})
}

// offer returns a load of so many requests a second.
func (b *bench) offer(t *Table, hash uint64, rate int, into *tally) func() {
	credit := 0
	return func() {
		for credit += rate; credit >= 1000; credit -= 1000 {
			b.send(t, hash, into)
		}
	}
}

func together(loads ...func()) func() {
	return func() {
		for _, load := range loads {
			load()
		}
	}
}

func TestAnOverloadedNodeIsKeptBusyAndTheExcessIsRefusedHere(t *testing.T) {
	const capacity = 500
	for _, times := range []int{2, 10} {
		b := newBench(capacity)
		table := b.table(1)
		var onset, plateau, ending, after tally
		b.run(6*time.Second, b.offer(table, 0, times*capacity, &onset))
		before := b.received[wire.Request_GET]
		b.run(10*time.Second, b.offer(table, 0, times*capacity, &plateau))
		if sent := b.received[wire.Request_GET] - before; plateau.served < 9*capacity || sent > 11*capacity || plateau.longest > 500*ms {
			t.Errorf("at %d times capacity the node was sent %d: %+v", times, sent, plateau)
		}
		if len(plateau.refused) != 1 || plateau.refused[wire.Refusal_BUSY] == 0 {
			t.Errorf("refused as %v", plateau.refused)
		}
		b.run(time.Second, b.offer(table, 0, capacity*7/10, &ending))
		b.run(5*time.Second, b.offer(table, 0, capacity*7/10, &after))
		if after.refused != nil || after.longest > 50*ms {
			t.Errorf("a second after the overload: %+v", after)
		}
	}
}

func TestABurstWaitsAndIsServed(t *testing.T) {
	b := newBench(500)
	var burst tally
	b.run(300*ms, b.offer(b.table(1), 0, 2500, &burst))
	b.run(3*time.Second, func() {})
	if burst.served != 750 {
		t.Errorf("%+v", burst)
	}
}

func TestTheTableThatOverloadsANodePaysForIt(t *testing.T) {
	b := newBench(500)
	var loud, quiet tally
	b.run(10*time.Second, together(b.offer(b.table(1), 0, 5000, &loud), b.offer(b.table(2), 0, 150, &quiet), b.offer(b.table(3), 0, 50, &quiet)))
	if quiet.refused != nil || quiet.served < 1900 || loud.served < 2500 {
		t.Errorf("the quiet tables: %+v; the loud one: %+v", quiet, loud)
	}
}

func TestHotKeysPayFirstThoughTheyAreFoundOnlyAfterTheyHaveQueued(t *testing.T) {
	const hotKey = 1
	b := newBench(500)
	table := b.table(1)
	var hot, bystanders tally
	surge := together(b.offer(table, hotKey, 3000, &hot), b.offer(table, 0, 350, &bystanders))
	b.run(time.Second, surge)
	if b.notices < 1000 {
		t.Errorf("the leader was told of only %d of the requests that wait", b.notices)
	}
	b.hints = []*wire.HeatHint{{Table: 1, Hash: hotKey, Heat: 100}}
	b.run(100*ms, surge)
	b.hints = nil
	b.run(20*time.Second, surge) // far longer than a hint is remembered
	if bystanders.refused != nil || len(hot.refused) != 1 || hot.refused[wire.Refusal_HOT_KEY] == 0 {
		t.Errorf("bystanders: %+v; the hot key: %+v", bystanders, hot)
	}
}

func TestHotKeysDoNotFillTheWindow(t *testing.T) {
	const hotKey = 1
	b := newBench(500)
	b.hints = []*wire.HeatHint{{Table: 1, Hash: hotKey, Heat: 100}}
	table := b.table(1)
	var hot, bystanders tally
	flood := b.offer(table, hotKey, 3000, &hot)
	b.run(3*time.Second, flood)
	hot = tally{}
	b.run(5*time.Second, together(flood, b.offer(table, 0, 100, &bystanders)))
	if bystanders.refused != nil || bystanders.longest > targetDelay*2/3 || hot.served < 5*350 {
		t.Errorf("bystanders: %+v; the hot key: %+v", bystanders, hot)
	}
}

func TestAWriteInDoubtIsNotTurnedAwayByAStandingQueue(t *testing.T) {
	const writes = 60
	b := newBench(500)
	table, served, doubts := b.table(1), 0, new(wire.ReplyBatch)
	b.stuck = 1
	for i := range uint64(writes) {
		b.Send(b.time, table, &wire.Request{Kind: wire.Request_WRITE, Hash: i}, b.time+time.Minute, nil, func(r *wire.Reply) {
			if r.Status == done {
				served++
			}
		})
		doubts.Replies = append(doubts.Replies, &wire.Reply{Id: i + 1, Status: wire.Reply_UNKNOWN})
	}
	b.run(ms, func() {})
	b.stuck = 0
	load := b.offer(table, 0, 5000, new(tally))
	b.run(6*time.Second, load)
	b.Receive(b.time, b.nodes["a"].stream, doubts)
	b.run(2*time.Second, load)
	if served != writes {
		t.Errorf("%d of %d learned their result", served, writes)
	}
}

func TestFollowersAreAskedToTakeOverOnlyFromALeaderThatAloneIsSilent(t *testing.T) {
	for name, c := range map[string]struct {
		lateness time.Duration
		deaf     bool // or else only the leader is
		length   time.Duration
		want     bool
	}{
		"it alone is silent":          {0, false, 1500 * ms, true},
		"all are":                     {0, true, 5 * time.Second, false},
		"briefly, on a full network":  {20 * ms, false, 1500 * ms, false},
		"for long, on a full network": {20 * ms, false, 3 * time.Second, true},
	} {
		b := newBench(1000)
		load := b.offer(b.table(1), 0, 100, new(tally))
		b.lateness = c.lateness
		b.run(time.Second, load)
		b.paused, b.deaf = "a", c.deaf
		b.run(c.length, load)
		if got := b.complaints > 0; got != c.want {
			t.Errorf("%s: %d complaints", name, b.complaints)
		}
	}
}

// manyPartitions returns a table of 4,096.
func (b *bench) manyPartitions() *Table {
	var routes []*wire.Route
	for i, r := range keyspace.All.Divide(4096) {
		routes = append(routes, route(uint64(i+1), r, 1, "a", "b", "c"))
	}
	return b.NewTable(1, routes)
}

func TestWhatIsSentToSilentNodesIsBoundedByTheirNumber(t *testing.T) {
	b := newBench(1_000_000)
	var all tally
	load := b.offer(b.manyPartitions(), 0, 2000, &all)
	b.run(time.Second, load)
	b.deaf = true
	b.run(3*time.Second, load)
	if probes, tries := b.received[wire.Request_PROBE], b.received[wire.Request_GET]; probes > 3*4*maxProbes || tries > 2000+500 {
		t.Errorf("%d probes, and %d tries", probes, tries)
	}
	probes := b.received[wire.Request_PROBE]
	b.deaf = false
	b.run(500*ms, func() {})
	if more := b.received[wire.Request_PROBE] - probes; all.served != 8000 || b.received[wire.Request_GET] != 8000 || more > 4*maxProbes*32 {
		t.Errorf("once they speak: %+v, in %d tries, with %d more probes", all, b.received[wire.Request_GET], more)
	}
}

func TestLostTablesAreFetchedAFewAtATime(t *testing.T) {
	b := newBench(1_000_000)
	b.leaderless = true
	var all tally
	for id := range uint64(500) {
		b.send(b.table(id), 0, &all)
	}
	b.run(3*time.Second, func() {})
	if b.refreshes != maxRefreshes {
		t.Errorf("%d are under way", b.refreshes)
	}
}

func TestAHotKeyAloneComesBackAsSoonAsItsPausedLeaderIsReplaced(t *testing.T) {
	b := newBench(1_000_000)
	table := b.NewTable(1, []*wire.Route{route(1, keyspace.All, 1, "p", "a", "b")})
	b.shedder.Hear(b.time, []*wire.HeatHint{{Table: 1, Hash: 1, Heat: 100}})
	b.paused = "p"
	b.leaderless = true
	var during, after tally
	b.run(350*ms, b.offer(table, 1, 100, &during))
	b.leaderless = false
	b.run(50*ms, b.offer(table, 1, 100, &during))
	b.run(time.Second, b.offer(table, 1, 100, &after))
	if after.refused != nil || during.longest > 50*ms {
		t.Errorf("before the election: %+v; after it: %+v", during, after)
	}
}

func TestWhatPilesUpInABlackoutIsNotSentAllAtOnce(t *testing.T) {
	b := newBench(500)
	table := b.table(1)
	var before, after tally
	b.run(time.Second, b.offer(table, 0, 350, &before))
	b.deaf = true
	b.run(1900*ms, b.offer(table, 0, 3500, &before)) // with retries
	b.deaf = false
	b.run(2*time.Second, b.offer(table, 0, 350, &before))
	b.run(2*time.Second, b.offer(table, 0, 350, &after))
	if after.refused != nil || after.served < 650 || after.longest > 200*ms {
		t.Errorf("2 s later: %+v", after)
	}
}

// The node has less than a third of its capacity to spare, so most of the backlog can't be served in time.
func TestThoseWhoComeAfterABlackoutGoAheadOfWhatPiledUpInIt(t *testing.T) {
	for _, piling := range []int{200, 1000} {
		b := newBench(500)
		table := b.table(1)
		var before, after tally
		b.run(time.Second, b.offer(table, 0, 350, &before))
		b.deaf = true
		b.run(3500*ms, b.offer(table, 0, piling, &before))
		b.deaf = false
		b.run(500*ms, b.offer(table, 0, 350, &before)) // the node works off what it was sent before it fell silent
		b.run(5*time.Second, b.offer(table, 0, 350, &after))
		if after.refused != nil || after.longest > 500*ms {
			t.Errorf("after %d a second had piled up: %+v", piling, after)
		}
	}
}

// One partition has had no leader, and then gets the node that leads another of its table. That node needs seconds for the backlog.
func TestAnotherPartitionsBacklogRefusesNoBystander(t *testing.T) {
	const half = 1 << 63
	for _, outage := range []time.Duration{1900 * ms, 3500 * ms} {
		b := newBench(1000)
		lower, upper := keyspace.Range{Last: half - 1}, keyspace.Range{First: half, Last: keyspace.All.Last}
		electing := route(2, upper, 1, "b", "c", "d")
		electing.Leader = 0
		table := b.NewTable(1, []*wire.Route{route(1, lower, 1, "a", "b", "c"), electing})
		var backlog, bystanders tally
		bursts := func() {
			for i := 0; b.time%(100*ms) == 0 && i < 60; i++ {
				b.send(table, b.lastHash, &bystanders)
			}
		}
		b.run(outage, together(bursts, func() {
			b.send(table, half+b.lastHash, &backlog)
			b.send(table, half+b.lastHash, &backlog)
		}))
		b.run(50*ms, bursts)
		table.Learn([]*wire.Route{route(2, upper, 2, "a", "b", "c")})
		if b.run(6*time.Second, bursts); bystanders.refused != nil || bystanders.longest > 1500*ms || backlog.served == 0 {
			t.Errorf("after an outage of %v, bystanders: %+v; the backlog: %+v", outage, bystanders, backlog)
		}
	}
}

func TestOnALateNetworkQuickAnswersDoNotHideTriesThatAreStuck(t *testing.T) {
	b := newBench(10_000)
	b.lateness, b.stuck = 150*ms, 1
	var all tally
	load := together(b.offer(b.table(1), 0, 1000, &all), b.offer(b.table(2), 0, 1000, &all))
	b.run(time.Second, load)
	before := len(b.servers[0].stream.tries)
	b.run(2*time.Second, load)
	if after := len(b.servers[0].stream.tries); after > before {
		t.Errorf("%d tries were stuck, and it went on to %d", before, after)
	}
}

func TestOnALateNetworkAStandingQueueIsCutThoughNothingIsAnswered(t *testing.T) {
	b := newBench(10_000)
	var before, stuck tally
	for _, b.lateness = range []time.Duration{ms, 150 * ms} {
		b.run(300*ms, b.offer(b.table(2), 0, 100, &before))
	}
	b.stuck = 1
	b.run(3500*ms, b.offer(b.table(1), 0, 100, &stuck))
	if queued := b.Stats(b.time).Queued; queued > 50 {
		t.Errorf("%d requests still wait, and their clients will have sent copies: %+v", queued, stuck)
	}
}

func TestASmallBacklogIsServedAfterABlackout(t *testing.T) {
	b := newBench(10_000)
	var all tally
	load := b.offer(b.table(1), 0, 100, &all)
	b.run(time.Second, load)
	b.deaf = true
	b.run(2500*ms, load)
	b.deaf = false
	for _, s := range slices.Clone(b.servers) { // the machines have rebooted
		b.Broken(b.time, s.stream)
	}
	b.run(time.Second, load)
	if all.refused != nil {
		t.Errorf("%+v", all)
	}
}

func TestAPartitionWithoutAMajorityDoesNotFillItsLeadersWindow(t *testing.T) {
	b := newBench(10_000)
	b.stuck = 1
	var stuck, others tally
	load := b.offer(b.table(1), 0, 20, &stuck)
	b.run(100*ms, load)
	b.deaf = true // after which the window is small
	b.run(1500*ms, load)
	b.deaf = false
	b.run(500*ms, load)
	b.run(time.Second, together(load, b.offer(b.table(2), 0, 10, &others)))
	if others.served < 9 || others.longest > 500*ms {
		t.Errorf("%+v", others)
	}
}

// Every machine loses its power. One returns before the rest, and their silence then looks like a late network.
func TestAStreamThatIsResetIsReplacedHoweverLateTheNetworkSeems(t *testing.T) {
	b := newBench(1000)
	var tables []*Table
	for i, leader := range []string{"a", "b", "c", "d", "e"} {
		tables = append(tables, b.NewTable(uint64(i+1), []*wire.Route{route(1, keyspace.All, 1, leader)}))
	}
	load := func() {
		if b.time%(10*ms) == 0 {
			for _, table := range tables {
				b.send(table, 0, new(tally))
			}
		}
	}
	b.run(time.Second, load)
	b.deaf = true
	b.run(1500*ms, func() {
		load()
		b.Receive(b.time, b.nodes["e"].stream, &wire.ReplyBatch{})
	})
	if late := b.Stats(b.time).Lateness; late < 300*ms {
		t.Fatalf("the router is late by only %v", late)
	}
	a := b.nodes["a"]
	b.Broken(b.time, a.stream)
	b.run(600*ms, load)
	if a.stream == nil {
		t.Error("it has not dialled again")
	}
}

// The node is cut off from its peers alone, and takes that for a late network.
func TestEveryPartitionThatANodeHasUnknowinglyLostIsSoonFound(t *testing.T) {
	b := newBench(1000)
	var routes []*wire.Route
	for i, r := range keyspace.All.Divide(6) {
		routes = append(routes, route(uint64(i+1), r, 1, "a", "b", "c"))
		next := routes[i].CloneVT()
		next.Term, next.Leader = next.Term+1, next.Desc.Members[1].Replica
		b.deposed = append(b.deposed, next)
	}
	table, all := b.NewTable(1, routes), new(tally)
	for _, r := range routes {
		b.send(table, r.Desc.Last, all)
	}
	b.run(time.Second, func() {})
	if all.served != len(routes) {
		t.Errorf("%d of %d were served", all.served, len(routes))
	}
}

func TestARouterThatWakesFromAPauseSaysThatItsRequestsHaveWaited(t *testing.T) {
	b := newBench(10_000)
	table, all := b.table(1), &tally{}
	load := func() { b.send(table, 0, all) }
	b.run(time.Second, load)
	before := b.waitedMs
	b.time += 3 * time.Second
	b.run(ms, load)
	first := b.waitedMs
	b.run(500*ms, load) // those that came on new connections are read later
	later := b.waitedMs
	b.run(time.Second, load)
	if before != 0 || first < 2900 || later < 2900 || b.waitedMs != 0 {
		t.Errorf("requests had waited %d ms before a pause of 3 s, %d and %d ms just after it, and %d ms in the end", before, first, later, b.waitedMs)
	}
}

func TestAllThatWasHeldThroughALongOutageSaysSo(t *testing.T) {
	for outage, long := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		b := newBench(10_000)
		table, all := b.table(1), &tally{}
		b.leaderless = true
		b.send(table, 0, all)
		b.run(outage, func() {})
		b.send(table, 0, all)
		b.run(250*ms, func() {}) // any later, and a router can't tell it from one that came after the outage
		b.leaderless = false
		b.run(100*ms, func() {})
		if all.served != 2 || b.stale != long {
			t.Errorf("%d were served after an outage of %v, and of the last to come, stale was %v", all.served, outage, b.stale)
		}
	}
}

// It joins the hold only because the router has yet to find the leader.
func TestARequestThatComesAsAnOutageEndsIsNoPartOfItsBacklog(t *testing.T) {
	b := newBench(10_000)
	table, all := b.table(1), &tally{}
	b.leaderless = true
	b.send(table, 0, all)
	b.run(3*time.Second, func() {})
	b.leaderless = false
	b.send(table, 0, all)
	b.run(100*ms, func() {})
	if all.served != 2 || b.stale {
		t.Errorf("%d were served, and of the last to come, stale was %v", all.served, b.stale)
	}
}

// outOfReach leaves a router one node of four, and fails each dial to the others after so long. It returns the longest time without a dial to one.
func (b *bench) outOfReach(length, failAfter time.Duration) (longest time.Duration) {
	b.leaderless = true
	table, last := b.NewTable(1, []*wire.Route{route(1, keyspace.All, 1, "a", "b", "c", "d")}), b.time
	for end := b.time + length; b.time < end; {
		b.time += ms
		b.send(table, 0, new(tally))
		b.Tick(b.time)
		for _, s := range b.servers {
			switch {
			case s.closed:
			case s.stream.Address() == "a":
				b.serve(s)
			case b.time-s.stream.dialled >= failAfter:
				b.Broken(b.time, s.stream)
			case s.stream.Address() == "b":
				last = b.time
			}
		}
		longest = max(longest, b.time-last)
	}
	return longest
}

func TestNodesThatAreOutOfReachAreDialledAsSoonAsTheyReturn(t *testing.T) {
	for why, failAfter := range map[string]time.Duration{"killed": 2 * ms, "paused": 3 * time.Second} {
		if gap := newBench(10_000).outOfReach(10*time.Second, failAfter); gap > 200*ms {
			t.Errorf("%s nodes went undialled for %v", why, gap)
		}
	}
}

func TestAKeyThatStaysHotThroughALongOutageLeavesNoBacklog(t *testing.T) {
	b := newBench(10_000)
	table, hot := b.table(1), &tally{}
	b.shedder.Hear(b.time, []*wire.HeatHint{{Table: 1, Hash: 7, Heat: 100}})
	b.leaderless = true
	b.run(20*time.Second, func() {
		if b.time%(100*ms) == 0 {
			b.send(table, 7, hot)
		}
	})
	if hot.longest > 2*queue.HotPatience {
		t.Errorf("one of its requests was held for %v", hot.longest)
	}
}

// Nothing floods, so the leader only ranks keys. Those that have asked for most are refused, and a player who is a suspect by chance is not.
func TestTheKeysThatAskMostPayForAFullWindow(t *testing.T) {
	const player, modest, greedy = 1, 2, 3
	b := newBench(500)
	table := b.table(1)
	b.hints = []*wire.HeatHint{
		{Table: 1, Ranks: heat.Rank{Line: wire.Line_SUSPECTS, Asked: 3}.Pack(nil, player)},
		{Table: 1, Ranks: heat.Rank{Line: wire.Line_MILDLY_HOT, Asked: 50}.Pack(nil, modest)},
		{Table: 1, Ranks: heat.Rank{Line: wire.Line_MILDLY_HOT, Asked: 5000}.Pack(nil, greedy)},
	}
	b.run(6*time.Second, b.offer(table, 0, 5000, new(tally))) // so the ordinary line has stood, and must not be held against them
	var spared, most tally
	load := together(b.offer(table, 0, 200, &spared), b.offer(table, player, 2, &spared), b.offer(table, modest, 10, &spared), b.offer(table, greedy, 1000, &most))
	b.run(4*time.Second, load)
	spared, most = tally{}, tally{}
	b.run(10*time.Second, load)
	if spared.refused != nil || len(most.refused) != 1 || most.refused[wire.Refusal_HOT_KEY] == 0 || most.served < 2500 {
		t.Errorf("the key that asks most: %+v; the others: %+v", most, spared)
	}
}

// strain has the bench's links show a queue, after they have been prompt.
func (b *bench) strain(load func()) {
	for _, b.lateness = range []time.Duration{ms, 60 * ms} {
		b.run(500*ms, load)
	}
}

// Only eventual reads are sent, so nothing can show that the stuck tries wait for something of their own.
func TestOneTablesOverdueTriesLeaveAnotherItsSparePlaces(t *testing.T) {
	b := newBench(10_000)
	b.strain(b.offer(b.table(3), 0, 100, new(tally)))
	b.stuck = 1
	var quiet tally
	stuck := b.offer(b.table(1), 0, 4, new(tally))
	b.run(2*time.Second, stuck)
	b.run(10*time.Second, together(stuck, b.offer(b.table(2), 0, 5, &quiet)))
	if quiet.refused != nil || quiet.served < 45 || quiet.longest > time.Second {
		t.Errorf("%+v", quiet)
	}
}

func TestRoundsOfProbesAreSmallOnAStrainedLink(t *testing.T) {
	b := newBench(10_000)
	load := b.offer(b.manyPartitions(), 0, 200, new(tally))
	b.strain(load)
	b.paused = "a"
	most := 0
	b.run(1500*ms, func() {
		load()
		most = max(most, b.nodeAt("b").probes.underWay)
	})
	if most == 0 || most > fewestProbes {
		t.Errorf("a round had %d", most)
	}
}

func TestWhatWasHeldThroughAShortSilenceIsNotSentAllAtOnce(t *testing.T) {
	b := newBench(2000)
	load := b.offer(b.table(1), 0, 1000, new(tally))
	b.run(time.Second, load)
	b.deaf = true
	b.run(700*ms, load)
	stream := b.nodes["a"].stream
	cheap := new(wire.ReplyBatch)
	for id, c := range stream.tries { // they have all waited for tokens, which says nothing against the link
		if !c.probe() {
			cheap.Replies = append(cheap.Replies, &wire.Reply{Id: id, Status: done, OwnNs: int64(b.time - c.at)})
		}
	}
	slices.SortFunc(cheap.Replies, func(x, y *wire.Reply) int { return int(x.Id) - int(y.Id) })
	b.Receive(b.time, stream, cheap)
	b.run(longestProbeGap, func() {})
	if sent := len(stream.tries); sent == 0 || sent > 100 {
		t.Errorf("%d were sent", sent)
	}
}

func TestAWriteThatHasWaitedLongIsRefusedRatherThanRiskedOnACongestedLink(t *testing.T) {
	b := newBench(10_000)
	table := b.table(1)
	load := b.offer(b.table(2), 0, 100, new(tally))
	b.strain(load)
	var reply *wire.Reply
	b.deaf = true
	b.run(time.Second, load)
	b.Send(b.time, table, &wire.Request{Kind: wire.Request_WRITE}, b.time+4*time.Second, nil, func(r *wire.Reply) { reply = r })
	b.run(3300*ms, func() {})
	b.deaf, b.stuck = false, 1
	b.run(time.Second, func() {})
	if reply.GetStatus() != wire.Reply_REFUSED {
		t.Errorf("it ended as %v", reply)
	}
}
