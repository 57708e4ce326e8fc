package partition

import (
	"fmt"
	"math"
	"slices"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

var (
	schema = item.Schema{Partition: item.KeyAttribute{Name: "p", Type: item.N}, Sort: item.KeyAttribute{Name: "s", Type: item.N}}
	epoch  = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyOf(p, s int) item.Key { return item.NewKey(item.Int(int64(p)), item.Int(int64(s))) }

func hashOf(key item.Key) uint64 { return keyspace.Seed{}.Hash(key.Partition()) }

// A write is a client's request.
type write struct {
	key item.Key
	id  string
	at  int64 // when it was signed
	*wire.Write

	randomID bool
}

func put(key item.Key, attributes ...item.Attribute) write {
	return write{key: key, Write: &wire.Write{Item: schema.Attributes(key).With(attributes...)}}
}

func remove(key item.Key) write { return write{key: key, Write: &wire.Write{Kind: wire.Write_DELETE}} }

func update(key item.Key, actions ...expr.Expr) write {
	w := put(key)
	w.Kind, w.Update = wire.Write_UPDATE, expr.New(expr.Actions, actions...).Compile()
	return w
}

func increment(key item.Key) write {
	return update(key, expr.New(expr.Add, expr.Attr("n"), expr.Const(item.Int(1)))).returning(wire.Write_UPDATED_NEW)
}

func (w write) as(id string) write {
	w.id = id
	return w
}

func (w write) signed(at time.Time) write {
	w.at = at.UnixMilli()
	return w
}

func (w write) returning(returns wire.Write_Returns) write {
	w.Write = w.CloneVT()
	w.Returns = returns
	return w
}

func (w write) when(op expr.Op, name string) write {
	w.Write = w.CloneVT()
	w.Condition = expr.New(op, expr.Attr(name)).Compile()
	return w
}

func number(name string, n int64) item.Attribute {
	return item.Attribute{Name: name, Value: item.Int(n)}
}

func padding(size int) item.Attribute {
	return item.Attribute{Name: "z", Value: item.Binary(make([]byte, size))}
}

// A table stands in for the rest of the system: it routes, keeps time, splits and sweeps.
// Each piece of a split gets a disk of its own with only its Spans, as if it had been moved.
type table struct {
	passedLag, guessLead time.Duration // how wrong a sweep's two dates are

	parts   []*part
	elapsed time.Duration
	sweeps  int
	scanned int // pairs, by sweeps
}

type part struct {
	disk  *memory.Engine
	state *wire.PartitionState
	step  *Step // that has been read, and is yet to be logged

	calendar Calendar
}

func newTable() *table {
	state := &wire.PartitionState{Desc: &wire.Descriptor{Table: 7, Id: 1, Last: math.MaxUint64}, Settings: &wire.Settings{}}
	return &table{parts: []*part{{disk: memory.New(), state: state}}}
}

func (t *table) clockMs() uint64 { return uint64(t.elapsed.Milliseconds()) }
func (t *table) now() time.Time  { return epoch.Add(t.elapsed) }

func (t *table) at(hash uint64) *part {
	return t.parts[slices.IndexFunc(t.parts, func(p *part) bool { return p.state.Desc.Range().Contains(hash) })]
}

// apply restarts the replica after each command: only what is stored may matter.
func (p *part) apply(cmd *wire.Command) (took bool) {
	batch := p.disk.NewBatch()
	if took = Apply(batch, p.state, cmd); !took {
		Skipped(p.state, cmd)
	}
	p.calendar.Applied(p.state, cmd, took)
	batch.Commit()
	p.disk.Sync()
	stored := marshal(p.state)
	p.state = &wire.PartitionState{}
	return must(took, p.state.UnmarshalVT(stored))
}

func (w write) request() *wire.Request {
	return &wire.Request{Hash: hashOf(w.key), Key: w.key, RequestId: []byte(w.id), RandomId: w.randomID, SignedMs: w.at, Body: marshal(w.Write)}
}

const unlimited = math.MaxInt32

func (t *table) evaluate(req *wire.Request, paid uint32, maxEffort int) Evaluation {
	p := t.at(req.Hash)
	stored, _ := p.disk.Get(Place(7, req.Hash, req.Key))
	basis := BasisOf(p.state, t.now().UnixMilli())
	alone := []Evaluation{basis.Evaluate(p.disk, req, stored, paid, maxEffort)}
	basis.AddUndo(p.disk, Item{Row: stored}, 0, alone)
	return alone[0]
}

// commit logs an evaluation if it needs that, and reports whether its outcome holds.
func (t *table) commit(e Evaluation) bool {
	if e.Command == nil {
		return true
	}
	p := t.at(e.Command.Hash)
	if p.step != nil {
		p.step.Wrote(e.Command)
	}
	return p.apply(&wire.Command{ClockMs: t.clockMs(), Kind: &wire.Command_Write{Write: e.Command}})
}

// serve evaluates a request until it takes effect.
func (t *table) serve(req *wire.Request) Outcome {
	for {
		if e := t.evaluate(req, unlimited, unlimited); t.commit(e) {
			return e.Outcome
		}
	}
}

// do makes a write, and describes its outcome.
func (t *table) do(w write) string { return describe(t.serve(w.request())) }

func describe(o Outcome) string {
	var r wire.WriteResult
	switch must(0, r.UnmarshalVT(o.Body)); {
	case o.Underpaid:
		return fmt.Sprintf("underpaid: costs %d", o.Units)
	case r.Message != "":
		return r.Message
	case o.Replayed:
		return fmt.Sprintf("%s %s for %d again", r.Status, item.Item(r.Item), o.Units)
	}
	return fmt.Sprintf("%s %s for %d", r.Status, item.Item(r.Item), o.Units)
}

func (t *table) read(req *wire.Request, maxUnits uint32) (*wire.ReadResult, uint32) {
	p, result := t.at(req.Hash), &wire.ReadResult{}
	stored, _ := p.disk.Get(Place(7, req.Hash, req.Key))
	outcome := Get(stored)
	if req.Kind != wire.Request_GET {
		limits := budget.PageLimitsOf(500, 500)
		limits.ReadBytes = int(maxUnits) * item.ReadUnitBytes
		outcome, _ = ReadRange(p.disk, p.state.Desc, req, nil, limits, unlimited)
	}
	return must(result, result.UnmarshalVT(outcome.Body)), outcome.Units
}

func (t *table) get(key item.Key) item.Item {
	result, _ := t.read(&wire.Request{Hash: hashOf(key), Key: key}, 1)
	return slices.Concat(result.Items...)
}

// scan reads a segment to its end, calling between after each page.
func (t *table) scan(segment keyspace.Range, limit uint32, between func()) (items []item.Item) {
	for hash, start := segment.First, item.Key(nil); ; between() {
		body := marshal(&wire.RangeRead{Start: start, LastHash: segment.Last, Limit: limit})
		page, _ := t.read(&wire.Request{Kind: wire.Request_SCAN, Hash: hash, Body: body}, math.MaxUint16)
		for _, it := range page.Items {
			items = append(items, it)
		}
		if hash, start = page.NextHash, nil; page.Stop == wire.ReadResult_FULL {
			start = item.Key(page.LastKey).Next()
		} else if page.Stop == wire.ReadResult_END {
			return items
		}
	}
}

func (t *table) all() []item.Item { return t.scan(keyspace.All, 0, func() {}) }

func (t *table) query(keys item.KeyRange, read *wire.RangeRead, maxUnits uint32) (*wire.ReadResult, uint32) {
	read.Start, read.End = keys.Start, keys.End
	return t.read(&wire.Request{Kind: wire.Request_QUERY, Hash: hashOf(keys.Start), Body: marshal(read)}, maxUnits)
}

// merge joins a partition to the next, if there is one. Their clocks need have nothing in common.
func (t *table) merge(hash uint64) {
	i := slices.Index(t.parts, t.at(hash))
	if i == len(t.parts)-1 {
		return
	}
	left, right := t.parts[i], t.parts[i+1]
	for _, side := range []*part{left, right} {
		side.apply(&wire.Command{ClockMs: t.clockMs(), Kind: &wire.Command_Merge{}})
	}
	const apart = 1 << 30
	right.state.ClockMs += apart
	for _, volume := range right.state.Dedup.GetVolumes() {
		if volume.KeepUntilMs != 0 {
			volume.KeepUntilMs += apart
		}
	}
	for _, volume := range right.state.History.GetVolumes() {
		volume.LatestMs += apart
	}
	batch, joined := left.disk.NewBatch(), left.state.Desc.CloneVT()
	right.disk.View(Spans(right.state)).Each(func(key, value []byte) bool {
		batch.Set(key, value)
		return true
	})
	joined.Last, joined.Generation = right.state.Desc.Last, joined.Generation+1 // which voids a step that is under way
	Join(batch, left.state, right.state, joined)
	batch.Commit()
	t.parts = slices.Delete(t.parts, i+1, i+2)
}

func (t *table) split(hash uint64) {
	parent := t.at(hash)
	if parent.state.Desc.First == hash {
		return
	}
	var descs []*wire.Descriptor
	for _, r := range parent.state.Desc.Range().Cut([]uint64{hash}) {
		descs = append(descs, &wire.Descriptor{Table: 7, Id: r.First + 1, First: r.First, Last: r.Last})
	}
	parent.apply(&wire.Command{ClockMs: t.clockMs(), Kind: &wire.Command_Split{}})
	var pieces []*part
	for _, state := range Divide(parent.state, descs) {
		piece := &part{disk: memory.New(), state: state}
		batch := piece.disk.NewBatch()
		parent.disk.View(Spans(state)).Each(func(key, value []byte) bool {
			batch.Set(key, value)
			return true
		})
		batch.Commit()
		pieces = append(pieces, piece)
	}
	i := slices.Index(t.parts, parent)
	t.parts = slices.Replace(t.parts, i, i+1, pieces...)
}

func (t *table) setTTL(attribute string) {
	for _, p := range t.parts {
		p.state.Settings = &wire.Settings{TtlAttribute: attribute}
	}
}

// wait lets time pass, with sweeps when the partitions ask for them. It reports whether all have gone to sleep.
func (t *table) wait(d time.Duration) (asleep bool) {
	for end := t.elapsed + d; ; {
		soonest := time.Duration(math.MaxInt64)
		for _, p := range t.parts {
			t.endStep(p)
			if again := t.beginStep(p); again != 0 {
				soonest = min(soonest, again)
			}
		}
		if soonest > end-t.elapsed {
			t.elapsed = end
			return soonest == math.MaxInt64
		}
		t.elapsed += soonest
	}
}

// stepMs is how long a step takes, from being read to being applied.
const stepMs = 50

// beginStep reads a step if one is due. It is logged at the next look, so writes can come between.
func (t *table) beginStep(p *part) (again time.Duration) {
	if p.step, again = NextStep(p.state, &p.calendar, t.clockMs(), t.now().Add(-t.passedLag).UnixMilli(), t.now().Add(t.guessLead).UnixMilli()); p.step != nil {
		p.step.Read(countingDisk{p.disk, &t.scanned})
		return stepMs * time.Millisecond
	}
	return again
}

func (t *table) endStep(p *part) {
	if p.step != nil {
		cmd := p.step.Command(func([]byte) bool { return true })
		p.apply(&wire.Command{ClockMs: t.clockMs(), Kind: &wire.Command_Sweep{Sweep: cmd}})
		p.step, t.sweeps = nil, t.sweeps+1
	}
}

// stored counts the keys on disk in a family.
func (t *table) stored(family store.Family) (n int) {
	for _, p := range t.parts {
		p.disk.Scan(store.Under(family.Key()), false, func(_, _ []byte) bool {
			n++
			return true
		})
	}
	return n
}

// miscount describes the first partition whose counts claim to be exact and are not.
func (t *table) miscount() error {
	for _, p := range t.parts {
		var items, size int64
		for _, it := range t.scan(p.state.Desc.Range(), 0, func() {}) {
			items, size = items+1, size+int64(it.Size())
		}
		if st := p.state; st.Census == nil && (st.Items != items || st.Bytes != size) {
			return fmt.Errorf("%s counts %d items of %d bytes, but holds %d of %d", st.Desc.Range(), st.Items, st.Bytes, items, size)
		}
	}
	return nil
}
