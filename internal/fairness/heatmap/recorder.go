// Package heatmap draws a table's traffic for operators, a second at a time.
//
// A node has a [Recorder] for a table only while somebody looks at it, so all other
// tables pay one comparison with nil for each request. A router adds the nodes'
// reports up with [Merge]. Nothing here has a say in what is admitted, and nothing does I/O.
package heatmap

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const (
	// Bands is into how many equal parts the hash space is drawn. Unlike partitions, they never change.
	Bands    = 1 << bandBits
	bandBits = 7

	// History is how many seconds a Recorder keeps: under 1 MiB, were every band busy.
	History = 120
	// linger is for how long it records after the last look. It covers the reload of a page.
	linger = 30 * time.Second
	// Once a partition has had surgeRequests for hot keys within a second, its other keys count as
	// bystanders for exposure, whatever splits follow. Fewer happen in any calm, at the tail of a burst.
	surgeRequests = 50
	exposure      = time.Minute
	// adviceLife is for how long after a refusal its limit is shown, and its key as one that a tag would help.
	adviceLife = 5 * time.Second

	// MaxKeys is how many of the busiest keys a node reports, at most.
	MaxKeys = 1000
	// Names are kept for those, and for as many that have turned hot since: 600 KiB at most.
	maxNames     = 2 * MaxKeys
	maxNameBytes = 256
)

// A Crowd is a class of keys whose experience is told apart.
type Crowd int

// The crowds, and their number. Were the others counted among the bystanders,
// a large table's thousand quiet partitions would hide its one suffering partition.
const (
	Hot        Crowd = iota
	Bystanders       // not hot, but in a range that lately was one partition with a hot key
	Others
	Crowds
)

// An Event is a request that was served or refused.
type Event struct {
	Request   *wire.Request
	Partition *wire.Descriptor
	Hot       bool
	Refused   bool
	Units     uint32 // what it cost each reader, or would have
	Readers   uint32 // of a shared read, those that were served
	Took      time.Duration

	Limit        wire.Limit // if it was refused
	TagWouldHelp bool       // as in its reply
}

func (e Event) kind() heat.Kind {
	if e.Request.Kind == wire.Request_WRITE {
		return heat.Write
	}
	return heat.Read
}

// clients returns how many the event served, and how many it stands for that were refused, here or by routers.
func (e Event) clients() (served, refused float32) {
	if !e.Refused {
		served = float32(max(1, e.Readers))
	}
	return served, float32(max(1, e.Request.Readers))*(1+e.Request.Shed) - served
}

// A Recorder follows one table on one node.
type Recorder struct {
	offset  time.Duration // from this node's clock to the wall clock of whoever looked first
	until   time.Duration
	budgets *wire.Budgets

	open    *tally // nil while the present second has had no traffic
	second  int64  // the present one
	partial bool   // recording began within it
	closed  []*wire.HeatSecond

	exposed keyspace.Map[time.Duration]          // until when
	names   map[uint64]string                    // empty for a name that is wanted and hasn't been seen
	limits  map[wire.Limit]time.Duration         // until when each is shown
	advised map[uint64][heat.Kinds]time.Duration // until when a key is shown as one that a tag would help
}

// NewRecorder starts recording because of this question.
func NewRecorder(now time.Duration, q *wire.HeatQuestion) *Recorder {
	r := &Recorder{offset: time.Duration(q.WallMs)*time.Millisecond - now, until: now + linger, partial: true, names: map[uint64]string{}}
	r.advised, r.limits = map[uint64][heat.Kinds]time.Duration{}, map[wire.Limit]time.Duration{}
	r.second = r.secondAt(now)
	return r
}

// Abandoned reports whether nobody has looked for a while.
func (r *Recorder) Abandoned(now time.Duration) bool { return now >= r.until }

// Record counts a request.
func (r *Recorder) Record(now time.Duration, e Event) {
	if r.advance(now); r.open == nil {
		r.open = newTally()
	}
	r.open.add(e, r.crowd(now, e))
	if e.Request.Kind != wire.Request_SCAN {
		r.learnName(e)
	}
	if e.Refused {
		r.limits[e.Limit] = now + adviceLife
	}
	if e.TagWouldHelp && len(r.advised) < maxNames {
		until := r.advised[e.Request.Hash]
		until[e.kind()] = now + adviceLife
		r.advised[e.Request.Hash] = until
	}
}

func (r *Recorder) crowd(now time.Duration, e Event) Crowd {
	if e.Request.Kind == wire.Request_SCAN { // it ranks as hot, but is no key's
		return Others
	}
	until, _ := r.exposed.Get(e.Request.Hash)
	switch {
	case e.Hot:
		u := r.open.usageOf(e.Partition)
		served, refused := e.clients()
		if u.hot += served + refused; u.hot >= surgeRequests && until < now+exposure-time.Second {
			r.exposed.Set(e.Partition.Range(), now+exposure)
		}
		return Hot
	case now < until:
		return Bystanders
	}
	return Others
}

func (r *Recorder) learnName(e Event) {
	name, wanted := r.names[e.Request.Hash]
	if name != "" || !wanted && (!e.Hot || len(r.names) >= maxNames) {
		return
	}
	if name = item.Key(e.Request.Key).Name(); len(name) > maxNameBytes {
		name = name[:maxNameBytes] + "…"
	}
	r.names[e.Request.Hash] = strings.ToValidUTF8(name, "")
}

func (r *Recorder) secondAt(now time.Duration) int64 { return int64((now + r.offset) / time.Second) }

// advance closes the seconds that are over.
func (r *Recorder) advance(now time.Duration) {
	present := r.secondAt(now)
	if present <= r.second {
		return
	}
	if !r.partial {
		r.closed = append(r.closed, r.open.close(r.budgets))
	}
	for range min(History, present-r.second-1) {
		r.closed = append(r.closed, &wire.HeatSecond{})
	}
	r.closed = slices.Delete(r.closed, 0, max(0, len(r.closed)-History))
	r.open, r.second, r.partial = nil, present, false
}

// Report answers a question, given the table's budgets and up to MaxKeys of its busiest keys,
// the busiest first. It fills in their names, and forgets all others.
func (r *Recorder) Report(now time.Duration, q *wire.HeatQuestion, budgets *wire.Budgets, keys []*wire.BusyKey) *wire.HeatReport {
	r.advance(now)
	r.until, r.budgets = now+linger, budgets
	names := make(map[uint64]string, len(keys))
	for _, k := range keys {
		k.Name = r.names[k.Hash]
		names[k.Hash] = k.Name
		k.SharingWouldHelp, k.CombiningWouldHelp = now < r.advised[k.Hash][heat.Read], now < r.advised[k.Hash][heat.Write]
	}
	r.names = names
	maps.DeleteFunc(r.advised, func(_ uint64, until [heat.Kinds]time.Duration) bool { return slices.Max(until[:]) <= now })
	maps.DeleteFunc(r.limits, func(_ wire.Limit, until time.Duration) bool { return until <= now })

	skew := (time.Duration(q.WallMs)*time.Millisecond - now - r.offset).Round(time.Second)
	until := r.second + int64(skew/time.Second)
	wanted := max(0, min(until-max(0, q.Since), int64(len(r.closed))))
	return &wire.HeatReport{
		Until: until, Seconds: slices.Clone(r.closed[len(r.closed)-int(wanted):]),
		Keys: keys[:min(len(keys), int(q.Keys))], Budgets: budgets, Limits: slices.Sorted(maps.Keys(r.limits)),
	}
}

// A tally is a second in the making.
type tally struct {
	demand, refused [Bands]float32
	flows           [heat.Kinds]struct{ served, shared, refused float32 }
	partitions      map[uint64]*usage
	crowds          [Crowds]struct {
		served, refused float32
		latency         [heat.Kinds]histogram
	}
}

// A usage is one partition's.
type usage struct {
	share  float64             // of the hash space
	served [heat.Kinds]float64 // units
	hot    float32             // requests
}

func newTally() *tally { return &tally{partitions: map[uint64]*usage{}} }

func (t *tally) add(e Event, crowd Crowd) {
	kind, band, units := e.kind(), e.Request.Hash>>(64-bandBits), float32(e.Units)
	served, refusals := e.clients()
	t.demand[band] += units * (served + refusals)
	if !e.Refused {
		t.serve(e, served, crowd, kind)
	}
	t.refused[band] += units * refusals
	t.flows[kind].refused += e.price() * refusals
	t.crowds[crowd].refused += refusals
}

func (t *tally) usageOf(p *wire.Descriptor) *usage {
	u := t.partitions[p.Id]
	if u == nil {
		u = &usage{share: p.Range().Share()}
		t.partitions[p.Id] = u
	}
	return u
}

// price is what the budget pays for each client. Flows are shown beside the budgets, so they count that.
func (e Event) price() float32 {
	return float32(wire.BudgetPrice(float64(e.Units), e.Request.HalfPrice))
}

func (t *tally) serve(e Event, clients float32, crowd Crowd, kind heat.Kind) {
	units := e.price()
	t.usageOf(e.Partition).served[kind] += float64(units * clients)
	t.flows[kind].served += units * clients
	t.flows[kind].shared += units * (clients - 1)
	t.crowds[crowd].served += clients
	// An eventual read is answered in the instant that it is taken up, and would only flatter the rest.
	if kind == heat.Write || e.Request.Strong {
		t.crowds[crowd].latency[kind].add(e.Took)
	}
}

func (t *tally) close(budgets *wire.Budgets) *wire.HeatSecond {
	if t == nil {
		return &wire.HeatSecond{}
	}
	s := &wire.HeatSecond{Demand: sparse(t.demand[:]), Refused: sparse(t.refused[:])}
	for kind, budget := range [heat.Kinds]uint64{budgets.GetRead(), budgets.GetWrite()} {
		flow := &wire.Flow{Served: t.flows[kind].served, Shared: t.flows[kind].shared, Refused: t.flows[kind].refused}
		for _, u := range t.partitions {
			flow.Borrowed += float32(max(0, u.served[kind]-u.share*float64(budget)))
		}
		s.Flows = append(s.Flows, flow)
	}
	for i := range t.crowds {
		c := &t.crowds[i]
		s.Crowds = append(s.Crowds, &wire.Experience{
			Served: c.served, Refused: c.refused, Reads: sparse(c.latency[heat.Read][:]), Writes: sparse(c.latency[heat.Write][:]),
		})
	}
	return s
}

// sparse leaves out the zeros: one node of hundreds sees few of a table's bands.
func sparse[N cmp.Ordered](dense []N) map[uint32]N {
	var zero N
	m := map[uint32]N{}
	for i, n := range dense {
		if n != zero {
			m[uint32(i)] = n
		}
	}
	return m
}

// addSparse is the inverse of sparse, but adds to what is there.
func addSparse[N float32 | uint32](dense []N, m map[uint32]N) {
	for i, n := range m {
		dense[min(int(i), len(dense)-1)] += n
	}
}
