package dispatch

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const (
	done    = wire.Reply_DONE
	refused = wire.Reply_REFUSED
	unknown = wire.Reply_UNKNOWN
	ms      = time.Millisecond
)

// What these stories expect of the router, whatever its own constants say.
const (
	lastTry, beat     = 100 * ms, 10 * ms // a request is given up at most so long before its deadline
	longestProbeGap   = 50 * ms
	strangersFor      = 250 * ms
	overdue, rouseGap = 200 * ms, time.Second
	complainAfter     = 700 * ms
	redialAfter       = 2 * time.Second
	idleAfter         = 5 * time.Minute
	maxHeld           = 4096
)

var (
	low, high   = keyspace.Range{First: 0, Last: 99}, keyspace.Range{First: 100, Last: keyspace.All.Last}
	overBudget  = &wire.Reply{Status: refused, Refusal: wire.Refusal_TABLE_BUDGET}
	busy        = &wire.Reply{Status: refused, Refusal: wire.Refusal_BUSY}
	unreachable = &wire.Reply{Status: refused, Refusal: wire.Refusal_UNREACHABLE}
	hotKey      = &wire.Reply{Status: refused, Refusal: wire.Refusal_HOT_KEY}
	noTable     = &wire.Reply{Status: wire.Reply_NO_TABLE}
)

func always(reply *wire.Reply) func(*wire.Request) *wire.Reply {
	return func(*wire.Request) *wire.Reply { return reply }
}

// swallow leaves a write unanswered at leader a, and then kills a.
func (w *world) swallow(req *wire.Request, later func(*wire.Request) *wire.Reply) <-chan result {
	w.with(func() { w.answer = always(nil) })
	pending := w.start(req)
	w.with(func() { w.answer = later })
	w.set("a", dead)
	return pending
}

func TestCalmCostsOneMessageAndOneStream(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(w.start(put(1, "x")), done, roundTrip)
		if len(w.received) != 1 || len(w.streams) != 1 {
			t.Fatalf("received %v on %d nodes", w.received, len(w.streams))
		}
		time.Sleep(idleAfter + time.Second)
		if w.streams["a"][0].ctx.Err() == nil {
			t.Fatal("an idle stream stayed open")
		}
		w.expect(w.start(get(1)), done, roundTrip)
	})
}

func TestACongestedNodeIsSentFewerBatchesForAsLongAsItAsks(t *testing.T) {
	inWorld(t, func(w *world) {
		const gap = 5 * ms
		ask := func(gap time.Duration) {
			w.with(func() { w.gap = gap })
			<-w.start(get(1))
			time.Sleep(time.Second)
		}
		second := func() time.Duration {
			w.start(get(1))
			return (<-w.start(get(2))).took
		}
		if ask(gap); second() != gap+roundTrip {
			t.Error("the second request didn't wait for the gap")
		}
		if ask(0); second() != roundTrip {
			t.Error("the second request waited")
		}
	})
}

func TestWriteIsAskedOfTheNextLeaderUnderTheSameID(t *testing.T) {
	inWorld(t, func(w *world) {
		pending := w.swallow(put(1, "x"), nil)
		time.Sleep(20 * ms)
		w.elect(1, "b")
		w.expect(pending, done, 30*ms)
		tries := w.requests(wire.Request_WRITE)
		if len(tries) != 2 || tries[0].Retry || !tries[1].Retry || tries[1].node != "b" || string(tries[1].RequestId) != "x" {
			t.Fatalf("tries: %v", tries)
		}
	})
}

func TestWriteInDoubtIsNeverRefused(t *testing.T) {
	for name, later := range map[string]*wire.Reply{"hot": hotKey, "over budget": overBudget, "busy": busy, "unreachable": unreachable, "deleted": noTable} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				pending := w.swallow(put(1, "x"), always(later))
				w.elect(1, "b")
				r := w.expect(pending, unknown, patience)
				if later != noTable && r.took < patience-lastTry-beat {
					t.Fatalf("gave up after only %v", r.took)
				}
			})
		})
	}
}

// hotLimit is how long a hot key's request may hold its client's connection.
const hotLimit = 50 * ms

// heat tells the router that a key is hot.
func (w *world) heat(hash uint64) {
	w.with(func() { w.hints = []*wire.HeatHint{{Table: tableID, Hash: hash, Heat: 100}} })
	w.expect(w.start(get(hash)), done, roundTrip)
}

func TestAHotKeyDoesNotWaitForAPausedLeader(t *testing.T) {
	inWorld(t, func(w *world) {
		w.heat(1)
		w.set("a", paused)
		read, write, bystander := w.start(get(1)), w.start(put(1, "sent")), w.start(put(2, "y"))
		w.expect(read, refused, hotLimit)
		for i := range 10 { // before the node is shunned, and after
			w.expect(w.start(put(1, i)), refused, hotLimit)
			time.Sleep(70 * ms)
		}
		w.elect(1, "b")
		w.expect(write, done, patience) // it had been sent, so it could only wait
		w.expect(bystander, done, patience)
		w.expect(w.start(put(1, "later")), done, hotLimit)
	})
}

func TestAHotKeyWaitsForALeaderThatIsOnlySlow(t *testing.T) {
	inWorld(t, func(w *world) {
		w.heat(1)
		w.with(func() { w.answer = always(nil) })
		if r := w.expect(w.start(put(1, "x")), unknown, patience); r.took < patience-lastTry-beat {
			t.Errorf("gave up after only %v on a node that answers pings", r.took)
		}
	})
}

func TestAHotKeyAloneFindsTheNextLeader(t *testing.T) {
	inWorld(t, func(w *world) {
		w.heat(1)
		w.become(route(1, keyspace.All, 9, "x", "y", "z"))
		w.expect(w.start(get(1)), refused, hotLimit)
		time.Sleep(time.Second)
		w.expect(w.start(get(1)), done, hotLimit)
	})
}

func TestWithNoLeaderOnlyWhatWasSentIsUnknown(t *testing.T) {
	inWorld(t, func(w *world) {
		w.with(func() { w.answer = always(nil) })
		sentRead := w.start(get(1))
		sentWrite := w.swallow(put(1, "x"), nil)
		w.elect(1, "")
		time.Sleep(ms)
		heldWrite := w.start(put(2, "y"))
		w.expect(sentWrite, unknown, patience)
		for _, pending := range []<-chan result{sentRead, heldWrite} {
			if r := w.expect(pending, refused, patience); r.Refusal != wire.Refusal_UNREACHABLE {
				t.Fatalf("refused as %v", r.Refusal)
			}
		}
		if tries := w.requests(wire.Request_WRITE); len(tries) != 1 {
			t.Fatalf("a write went looking for a leader: %v", tries)
		}
	})
}

func TestLiveNodeThatNeverAnswersCostsOnlyThatRequest(t *testing.T) {
	inWorld(t, func(w *world) {
		w.with(func() { w.answer = always(nil) })
		pending := w.start(put(1, "x"))
		for ; len(pending) == 0; time.Sleep(roundTrip / 2) { // no search for a leader is shorter than a round trip
			if w.stats().Holds > 0 {
				t.Error("a node that answers pings was suspected")
				break
			}
		}
		w.expect(pending, unknown, patience)
		if tries := w.requests(wire.Request_WRITE); len(tries) != 1 {
			t.Fatalf("a node that answers pings was given up on: %v", tries)
		}
		// A search for another leader would take far more than the three that rouse the members each second.
		probes := w.requests(wire.Request_PROBE)
		if len(probes) > 3*4 || slices.ContainsFunc(probes, func(r receipt) bool { return r.LeaderUnreachable }) {
			t.Fatalf("another leader was looked for: %v", probes)
		}
	})
}

func TestPausedLeader(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(w.start(get(1)), done, roundTrip)
		w.set("a", paused)
		early := w.start(put(1, "early"))
		time.Sleep(300 * ms)
		late := w.start(put(2, "late"))
		time.Sleep(700 * ms)
		w.elect(1, "c")
		w.expect(early, done, 1000*ms+longestProbeGap+3*roundTrip)
		w.expect(late, done, 700*ms+longestProbeGap+3*roundTrip)
		for _, try := range w.requests(wire.Request_WRITE) {
			if inDoubt := string(try.RequestId) == "early"; try.Retry != inDoubt {
				t.Errorf("%s was sent with retry = %v", try.RequestId, try.Retry)
			}
		}
	})
}

func TestOverdueRequestsRouseTheirPartitionOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		w.with(func() { w.answer = always(nil) })
		first, second := w.start(put(1, "x")), w.start(put(2, "y"))
		if time.Sleep(overdue - ms); len(w.requests(wire.Request_PROBE)) > 0 {
			t.Error("probed before anything was overdue")
		}
		if time.Sleep(rouseGap - longestProbeGap); len(w.requests(wire.Request_PROBE)) != 3 {
			t.Errorf("want one probe for each member: %v", w.requests(wire.Request_PROBE))
		}
		w.expect(first, unknown, patience)
		w.expect(second, unknown, patience)
	})
}

func TestLeaderThatComesBackInTheSameTermIsUsedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(w.start(get(1)), done, roundTrip)
		w.set("a", paused)
		pending := w.start(put(1, "x"))
		time.Sleep(900 * ms)
		w.set("a", up)
		w.expect(pending, done, 1000*ms)
	})
}

// As when a firewall has forgotten the connection: the leader is well, and nothing that was sent to it ever arrives.
func TestAStreamThatLosesEverythingIsReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		w.expect(w.start(get(1)), done, roundTrip)
		w.with(func() { w.streams["a"][0].lost = true })
		w.expect(w.start(put(1, "x")), done, redialAfter+200*ms)
		if tries := w.requests(wire.Request_WRITE); len(tries) != 1 || !tries[0].Retry {
			t.Errorf("want one try to arrive, as a retry: %v", tries)
		}
	})
}

func TestFollowersAreToldOfALeaderThatOnlyWeCannotReach(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("a", dead)
		pending := w.start(get(1))
		complained := func() bool {
			return slices.ContainsFunc(w.requests(wire.Request_PROBE), func(r receipt) bool { return r.LeaderUnreachable })
		}
		if time.Sleep(complainAfter - ms); complained() {
			t.Fatal("complained before the followers could have noticed for themselves")
		}
		if time.Sleep(2 * longestProbeGap); !complained() {
			t.Fatal("never complained")
		}
		w.elect(1, "b")
		w.expect(pending, done, patience)
	})
}

func TestARetryStormIsRefusedWhileBystandersWaitForTheNewLeader(t *testing.T) {
	inWorld(t, func(w *world) {
		const hot, unheardOf, writes, copies, bystanders = 1, 2, 200, 10, 100
		w.heat(hot)
		w.set("a", dead)
		w.elect(1, "")
		time.Sleep(ms)
		var storm, waiting []<-chan result
		for i := range writes * copies {
			storm = append(storm, w.start(put(hot, i%writes)))
		}
		for i := range uint64(bystanders) {
			waiting = append(waiting, w.start(put(1000+i, "cold")))
		}
		time.Sleep(200 * ms)
		for i := range writes {
			if pending := w.start(put(unheardOf, i)); i < heat.Flood {
				waiting = append(waiting, pending)
			} else {
				storm = append(storm, pending)
			}
		}
		if probes := len(w.requests(wire.Request_PROBE)); probes > 50 {
			t.Errorf("%d probes in 200 ms", probes)
		}
		w.elect(1, "b")
		for _, pending := range storm {
			w.expect(pending, refused, hotLimit)
		}
		for _, pending := range waiting {
			w.expect(pending, done, 300*ms)
		}
		if tries := w.requests(wire.Request_WRITE); len(tries) != len(waiting) {
			t.Fatalf("the new leader got %d writes", len(tries))
		}
		w.expect(w.start(put(hot, "later")), done, roundTrip)
		if tries := w.requests(wire.Request_WRITE); tries[len(tries)-1].Heat == 0 {
			t.Error("the new leader wasn't told that the key is hot")
		}
	})
}

func TestAFullHoldTurnsOutTheKeyWithTheMost(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("a", dead)
		w.elect(1, "")
		w.start(get(1))
		last := w.start(get(1))
		for i := range uint64(maxHeld - 1) {
			w.start(get(2 + i))
		}
		if r := w.expect(last, refused, hotLimit); r.Refusal != wire.Refusal_BUSY {
			t.Errorf("refused as %v", r.Refusal)
		}
		time.Sleep(patience)
	})
}

func TestCopyOfALostWriteGoesOnByItself(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("a", dead)
		first := w.start(put(1, "x"))
		time.Sleep(2 * time.Second)
		second := w.start(put(1, "x"))
		w.expect(first, refused, patience)
		w.elect(1, "b")
		w.expect(second, done, patience)
	})
}

func TestSplitIsFollowedWithoutControl(t *testing.T) {
	inWorld(t, func(w *world) {
		w.become(route(1, low, 2, "a", "b", "c"), route(2, high, 2, "a", "b", "c"))
		w.elect(100, "")
		left, right := w.start(put(5, "x")), w.start(put(500, "y"))
		w.expect(left, done, roundTrip)
		time.Sleep(4 * ms)
		w.elect(100, "b")
		if r := w.expect(right, done, 10*ms); r.Partition != 2 || w.fetches != 0 {
			t.Fatalf("served by %d after %d fetches", r.Partition, w.fetches)
		}
	})
}

func TestPieceWithALeaderDoesNotWaitForItsSibling(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set("a", dead)
		left, right := w.start(get(5)), w.start(get(500))
		time.Sleep(10 * ms)
		w.become(route(1, low, 2, "a", "b", "c"), route(2, high, 2, "b", "a", "c"))
		w.expect(right, done, 20*ms)
		w.expect(left, refused, patience)
	})
}

func TestWhollyStaleRoute(t *testing.T) {
	t.Run("control knows", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.become(route(1, keyspace.All, 9, "x", "y", "z"))
			var all []<-chan result
			for i := range uint64(100) {
				all = append(all, w.start(get(i)))
			}
			for _, pending := range all {
				w.expect(pending, done, strangersFor+2*longestProbeGap)
			}
			if w.fetches != 1 {
				t.Fatalf("%d fetches", w.fetches)
			}
		})
	})
	t.Run("control is down", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.control = errors.New("down")
			w.NewTable(tableID+1, []*wire.Route{route(1, keyspace.All, 1, "x")}, nil)
			w.become(route(1, keyspace.All, 9, "x", "y", "z"))
			w.expect(w.start(get(1)), done, strangersFor+2*longestProbeGap)
		})
	})
	t.Run("control is down, and had listed the nodes of a large cluster", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.control = errors.New("down")
			nodes := []string{"x", "y", "z"}
			for i := range 600 {
				nodes = append(nodes, fmt.Sprint("other", i))
			}
			w.SetNodes(nodes)
			w.become(route(1, keyspace.All, 9, "x", "y", "z"))
			w.expect(w.start(get(1)), done, time.Second)
		})
	})
	t.Run("the table is gone", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.control = ErrNoTable
			w.become(route(1, keyspace.All, 9, "x", "y", "z"))
			w.expect(w.start(put(1, "x")), wire.Reply_NO_TABLE, strangersFor+2*longestProbeGap)
		})
	})
}

// The nodes joined while the router was cut off from control, and it still is.
func TestATableIsFoundOnNodesThatControlNeverListed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.control = errors.New("down")
		w.SetNodes([]string{"a", "b", "c"})
		w.become(route(1, keyspace.All, 9, "x", "y", "z"))
		w.expect(w.start(get(1)), done, 4*time.Second)
	})
}

func TestHintsShedOnlyTheirKey(t *testing.T) {
	inWorld(t, func(w *world) {
		w.hints = []*wire.HeatHint{{Table: tableID, Hash: 1, Heat: 900, ShedWrites: 1}}
		w.expect(w.start(get(1)), done, roundTrip)
		shed := 0
		for range 100 {
			if w.Shed(1, nil, true).GetRefusal() == wire.Refusal_HOT_KEY {
				shed++
			}
			if w.Shed(1, nil, false) != nil || w.Shed(2, nil, true) != nil {
				t.Fatal("shed what no hint named")
			}
		}
		if shed < 90 {
			t.Fatalf("shed %d of 100", shed)
		}
	})
}

func (w *world) describe() string {
	w.t.Helper()
	partitions, err := w.Partitions(w.t.Context())
	if err != nil {
		w.t.Fatal(err)
	}
	var text string
	for _, p := range partitions {
		text += fmt.Sprintf("[%d from %d led by %q %v]", p.Route.Desc.Id, p.Route.Desc.First, p.Route.Desc.Member(p.Route.Leader).GetAddress(), p.Healthy)
	}
	return text
}

func TestPartitionsAreLiveWithControlDown(t *testing.T) {
	inWorld(t, func(w *world) {
		w.control = errors.New("down")
		check := func(want string) {
			t.Helper()
			if got := w.describe(); got != want {
				t.Fatalf("got  %s\nwant %s", got, want)
			}
		}
		w.become(route(1, low, 2, "a", "b", "c"), route(2, high, 5, "d", "b", "c"))
		check(`[1 from 0 led by "a" true][2 from 100 led by "d" true]`)
		w.set("a", paused)
		check(`[1 from 0 led by "" false][2 from 100 led by "d" true]`)
		w.elect(0, "c")
		check(`[1 from 0 led by "c" true][2 from 100 led by "d" true]`)
	})
}

func TestSplitFindsTheLeader(t *testing.T) {
	inWorld(t, func(w *world) {
		w.control = errors.New("down")
		w.set("a", dead)
		time.AfterFunc(time.Second, func() { w.elect(0, "b") })
		if err := w.Split(w.t.Context(), 100, 0, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		if got, want := w.describe(), `[1 from 0 led by "b" true][101 from 100 led by "b" true]`; got != want {
			t.Fatalf("got %s", got)
		}
	})
}

// Between the question and the try, another attempt splits the partition, and it is merged again.
func TestASplitThatIsHeldUpUndoesNoMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		overtaken, asked := errors.New("overtaken"), false
		err := w.Split(w.t.Context(), 100, 0, func() error {
			if asked {
				return overtaken
			}
			asked = true
			w.become(route(1, keyspace.All, 5, "a", "b", "c"))
			return nil
		})
		if got, want := w.describe(), `[1 from 0 led by "a" true]`; err != overtaken || got != want {
			t.Fatalf("got %v, and %s", err, got)
		}
	})
}
