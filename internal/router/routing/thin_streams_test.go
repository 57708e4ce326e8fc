package routing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/node/intake"
	"heatsink/internal/rpc/wire"
)

// A fleet is many routers that share one node. As in production, it can serve each only a dozen requests a second.
type fleet struct {
	routers []*bench
	tables  [][]*Table
	random  *rand.Rand
	queue   []queuedRead
	credit  int
	stalled bool
	node    *intake.Witnesses // nil unless it makes trials
}

type queuedRead struct {
	from        *bench
	stream      *Stream
	id          uint64
	sent, stale time.Duration
}

const fleetRouters, fleetCapacity, fleetTables = 25, 300, 200

func newFleet(seed uint64) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(seed, 0)), tables: make([][]*Table, fleetRouters)}
	for i := range f.tables {
		f.routers = append(f.routers, newBench(0))
		for id := range uint64(fleetTables) {
			f.tables[i] = append(f.tables[i], f.routers[i].table(id+1))
		}
	}
	return f
}

// withTrials has the node make them, as a real one does.
func (f *fleet) withTrials() *fleet {
	f.node = new(intake.Witnesses)
	for _, b := range f.routers {
		witness := new(intake.Witness)
		b.overhear = func(batch *wire.RequestBatch) { f.node.Hear(b.time, witness, batch) }
	}
	return f
}

// A demand is requests that come at random, and what became of them.
type demand struct {
	times    float64 // of the node's capacity
	oneTable bool
	suspects float64 // the part whose keys are ranked

	served, refused []time.Duration
}

func (f *fleet) run(d time.Duration, demands ...*demand) {
	for range d / ms {
		for i, b := range f.routers {
			b.deaf = f.stalled
			b.run(ms, func() {
				for _, d := range demands {
					if f.random.Float64() < d.times*fleetCapacity/fleetRouters/1000 {
						f.send(b, f.tables[i], d)
					}
				}
			})
			f.takeFrom(b)
		}
		for f.credit = min(f.credit, 999) + fleetCapacity; f.credit >= 1000 && len(f.queue) > 0 && !f.stalled; f.queue = f.queue[1:] {
			if q := f.queue[0]; q.from.time > q.stale { // as a real node's intake does
				f.answer(q, &wire.Reply{Id: q.id, Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY})
			} else {
				f.answer(q, &wire.Reply{Id: q.id, Status: done})
				f.credit -= 1000
			}
		}
	}
}

func (f *fleet) answer(q queuedRead, reply *wire.Reply) {
	batch := &wire.ReplyBatch{Replies: []*wire.Reply{reply}, StampNs: int64(q.from.time)}
	if f.node != nil {
		f.node.Review(q.from.time)
		f.node.Tell(batch)
	}
	q.from.Receive(q.from.time, q.stream, batch)
}

// takeFrom moves a router's reads to the node's queue, and has its probes answered at once.
func (f *fleet) takeFrom(b *bench) {
	for _, s := range b.servers {
		s.backlog = slices.DeleteFunc(s.backlog, func(req *wire.Request) bool {
			if req.Kind == wire.Request_GET {
				f.queue = append(f.queue, queuedRead{b, s.stream, req.Id, b.time, b.time + time.Duration(req.TimeoutMs)*ms/2})
			}
			return req.Kind == wire.Request_GET
		})
		s.credit, b.rate = 0, 1000*len(s.backlog)
		b.serve(s)
		b.rate = 0
	}
}

func (f *fleet) send(b *bench, tables []*Table, d *demand) {
	t, hash, began := tables[0], f.random.Uint64(), b.time
	if !d.oneTable {
		t = tables[1+f.random.IntN(len(tables)-1)]
	}
	if f.random.Float64() < d.suspects {
		b.shedder.Hear(b.time, []*wire.HeatHint{{Table: t.id, Ranks: heat.Rank{Line: wire.Line_SUSPECTS, Asked: 2}.Pack(nil, hash)}})
	}
	b.Send(b.time, t, &wire.Request{Hash: hash}, b.time+4*time.Second, nil, func(reply *wire.Reply) {
		if reply.Status == done {
			d.served = append(d.served, b.time-began)
		} else {
			d.refused = append(d.refused, b.time-began)
		}
	})
}

func quantile(times []time.Duration, q float64) time.Duration {
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return times[int(q*float64(len(times)-1))]
}

func (d *demand) String() string {
	return fmt.Sprintf("%d served (p50 %v, p99 %v), %d refused (p50 %v, p90 %v, p99 %v)", len(d.served), quantile(d.served, 0.5), quantile(d.served, 0.99),
		len(d.refused), quantile(d.refused, 0.5), quantile(d.refused, 0.9), quantile(d.refused, 0.99))
}

func TestAThinStreamsExcessIsRefusedAtOnceAndItsLineStaysBrief(t *testing.T) {
	for _, suspects := range []float64{0, 0.2} {
		f, plateau, after := newFleet(1), &demand{times: 2, suspects: suspects}, &demand{times: 0.7}
		f.run(10*time.Second, &demand{times: 2, suspects: suspects})
		f.run(8*time.Second, plateau)
		f.run(2*time.Second, &demand{times: 0.7})
		f.run(3*time.Second, after)
		if len(plateau.served) < 8*fleetCapacity*9/10 || quantile(plateau.served, 0.5) > 600*ms || quantile(plateau.refused, 0.98) > standingWait {
			t.Errorf("with %v suspects: %v", suspects, plateau)
		}
		if len(after.refused) > 0 || quantile(after.served, 0.99) > standingWait {
			t.Errorf("2 s after the overload: %v", after)
		}
	}
}

func TestQuietTablesKeepTheirRoomInAThinStreamsLine(t *testing.T) {
	f, quiet, loud := newFleet(1), &demand{times: 0.2}, &demand{times: 3, oneTable: true}
	f.run(8*time.Second, &demand{times: 0.2}, &demand{times: 3, oneTable: true})
	f.run(8*time.Second, quiet, loud)
	if len(quiet.refused) > 0 || quantile(quiet.served, 0.99) > time.Second || quantile(loud.refused, 0.99) > standingWait {
		t.Errorf("the quiet tables: %v; the loud one: %v", quiet, loud)
	}
}

func TestANodesTrialsDoNotPutOffTheRefusalsOfATrueOverload(t *testing.T) {
	for _, excess := range []demand{{times: 2}, {times: 2, suspects: 0.2}, {times: 3, oneTable: true}} {
		f, quiet, onset, plateau := newFleet(1).withTrials(), &demand{times: 0.2}, excess, excess
		f.run(10*time.Second, &demand{times: quiet.times}, &onset)
		f.run(30*time.Second, quiet, &plateau)
		if quantile(plateau.served, 0.5) > time.Second || quantile(plateau.refused, 0.95) > standingWait || excess.oneTable && len(quiet.refused) > 0 {
			t.Errorf("the excess: %v; the quiet tables: %v", &plateau, quiet)
		}
	}
}

func TestAStallRefusesNobodyOnThinStreams(t *testing.T) {
	for stall, times := range map[time.Duration]float64{time.Second: 0.9, 1800 * ms: 0.7} {
		f, all := newFleet(1), &demand{times: times, suspects: 0.1}
		f.run(2*time.Second, all)
		f.stalled = true
		f.run(stall, all)
		f.stalled = false
		if f.run(12*time.Second, all); len(all.refused) > 0 {
			t.Errorf("a stall of %v at %v of capacity: %v", stall, times, all)
		}
	}
}

// runLate is run for a node with room for any load, whose answers take from half of the mean up.
func (f *fleet) runLate(d, mean time.Duration, load *demand) {
	for range d / ms {
		for i, b := range f.routers {
			b.run(ms, func() {
				if f.random.Float64() < load.times*fleetCapacity/fleetRouters/1000 {
					f.send(b, f.tables[i], load)
				}
			})
			f.takeFrom(b)
		}
		f.queue = slices.DeleteFunc(f.queue, func(q queuedRead) bool {
			due := q.from.time-q.sent >= mean/2 && f.random.Float64() < float64(2*ms)/float64(mean)
			if due {
				f.answer(q, &wire.Reply{Id: q.id, Status: done})
			}
			return due
		})
	}
}

// A node that leads a tournament's partition gets this much from each of production's routers.
func TestADelayThatNoLoadCausesRefusesNobodyOnThinStreams(t *testing.T) {
	refuses := func(mean time.Duration) (bool, *demand) {
		f, load := newFleet(1).withTrials(), &demand{times: 2.4}
		f.runLate(15*time.Second, mean, &demand{times: load.times})
		f.runLate(10*time.Second, mean, load)
		return len(load.refused) > 0, load
	}
	if refused, load := refuses(170 * ms); refused {
		t.Fatalf("within the window's aim: %v", load)
	}
	for _, mean := range []time.Duration{250 * ms, 350 * ms} {
		if refused, load := refuses(mean); refused {
			t.Errorf("beyond it, at %v: %v", mean, load)
		}
	}
}
