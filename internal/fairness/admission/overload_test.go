package admission_test

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// A mesh is four nodes, which each lead a quarter of every table. The first keeps the pools. It moves a millisecond at a time.
type mesh struct {
	now     time.Duration
	members map[string]*member
	mail    []func()
	sent    int
	fresh   uint64
}

type member struct {
	mesh     *mesh
	name     string
	gate     *admission.Gate
	cutOff   bool
	lapsed   bool // it has no lease
	outcomes map[wire.Refusal]int
}

var memberNames = []string{"a", "b", "c", "d"}

const meshBudget = 1000

func newMesh(tables uint64) *mesh {
	m := &mesh{now: time.Minute, members: map[string]*member{}}
	for i, r := range keyspace.All.Divide(len(memberNames)) {
		n := &member{mesh: m, name: memberNames[i], outcomes: map[wire.Refusal]int{}}
		n.gate = admission.New(admission.Config{Address: n.name, Boot: uint64(i + 1)}, n)
		for id := range tables {
			t := n.gate.Table(id)
			t.Configure(0, &wire.Settings{Version: 1, ReadBudget: meshBudget, WriteBudget: meshBudget, Ceiling: 100 * meshBudget, ReshapeOff: true})
			t.SetDirectory(&wire.Directory{Version: 1, Hosts: memberNames, PoolHomes: memberNames[:1]})
			t.Lead(0, &wire.Descriptor{Id: uint64(i + 1), First: r.First, Last: r.Last}, 0, nil)
		}
		m.members[n.name] = n
	}
	return m
}

func (n *member) Lateness() time.Duration          { return 0 }
func (n *member) NodeLevel() float64               { return 1 }
func (n *member) Split(uint64, uint64, split.Plan) {}

func (n *member) MintUntil(_, _ uint64) time.Duration {
	if n.lapsed {
		return 0
	}
	return budget.Never
}

func (n *member) Send(address string, table uint64, message *wire.AdmissionMessage) {
	m, to := n.mesh, n.mesh.members[address]
	m.sent++
	if !n.cutOff && !to.cutOff {
		m.mail = append(m.mail, func() { to.gate.Receive(m.now, n.name, table, message) })
	}
}

func (n *member) Resolve(tk *admission.Ticket, d admission.Decision) {
	if d.Verdict == admission.Admitted {
		n.gate.Table(tk.Handle.(uint64)).Finish(n.mesh.now, tk, 1)
	}
	if d.Verdict != admission.Waiting {
		n.outcomes[d.Cause]++
	}
}

// load writes new keys of the last quarter of each table, at a rate for each.
func (m *mesh) load(length time.Duration, tables uint64, rate int) {
	d, credit := m.members["d"], 0
	for range length / time.Millisecond {
		m.now += time.Millisecond
		for credit += rate; credit >= 1000; credit -= 1000 {
			for id := range tables {
				m.fresh++
				tk := &admission.Ticket{Handle: id}
				d.Resolve(tk, d.gate.Table(id).Admit(m.now, tk, write(keyspace.All.Last-m.fresh, 1)))
			}
		}
		mail := m.mail
		m.mail = nil
		for _, deliver := range mail {
			deliver()
		}
		for _, name := range memberNames {
			m.members[name].gate.Tick(m.now)
		}
	}
}

func TestAnotherHostStandsInForAPoolThatHasNoKeeper(t *testing.T) {
	m := newMesh(1)
	const rate = meshBudget * 6 / 10 // over twice the borrower's slice, and under the three that are left
	m.load(3*time.Second, 1, rate)
	m.members["a"].cutOff = true
	m.load(10*time.Second, 1, rate)
	m.members["a"].cutOff = false
	m.load(5*time.Second, 1, meshBudget*9/10) // which needs the keeper's slice too
	if got := m.members["d"].outcomes; len(got) != 1 || got[wire.Refusal_NOT_REFUSED] < 13*rate+4*meshBudget*9/10 {
		t.Errorf("outcomes: %v", got)
	}
}

func TestOnlyATableThatIsOverItsBudgetIsToldSo(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(m *mesh)
		rate  int
		want  wire.Refusal
	}{
		"over its budget":                 {func(*mesh) {}, 2 * meshBudget, wire.Refusal_TABLE_BUDGET},
		"two partitions have no majority": {func(m *mesh) { m.members["b"].lapsed, m.members["c"].lapsed = true, true }, meshBudget * 9 / 10, wire.Refusal_BUSY},
		"two nodes are cut off":           {func(m *mesh) { m.members["a"].cutOff, m.members["b"].cutOff = true, true }, meshBudget * 9 / 10, wire.Refusal_BUSY},
		"the borrower is cut off":         {func(m *mesh) { m.members["d"].cutOff = true }, meshBudget * 9 / 10, wire.Refusal_BUSY},
	} {
		m := newMesh(1)
		m.load(3*time.Second, 1, meshBudget/2)
		c.fault(m)
		m.load(10*time.Second, 1, c.rate)
		if got := m.members["d"].outcomes; len(got) != 2 || got[c.want] == 0 {
			t.Errorf("%s: outcomes %v, want %v", name, got, c.want)
		}
	}
}

// A late network has used up nearly all of these requests' time, and the tokens that they need are on other nodes.
func TestARequestThatCannotWaitForALoanIsNotToldThatItsTableIsOverBudget(t *testing.T) {
	m := newMesh(1)
	m.load(3*time.Second, 1, meshBudget/10)
	d := m.members["d"]
	for i := range uint64(meshBudget / 3) {
		req, tk := write(keyspace.All.Last-m.fresh-1-i, 1), &admission.Ticket{Handle: uint64(0)}
		req.TimeoutMs = 2
		d.Resolve(tk, d.gate.Table(0).Admit(m.now, tk, req))
	}
	m.load(time.Second, 1, 0)
	if got := d.outcomes; len(got) != 2 || got[wire.Refusal_BUSY] == 0 {
		t.Errorf("outcomes: %v", got)
	}
}

func TestWhatIsAskedOfSilentNodesDoesNotGrowWithTheTables(t *testing.T) {
	var sent []int
	for _, tables := range []uint64{100, 400} {
		m := newMesh(tables)
		m.members["d"].cutOff, m.members["d"].lapsed = true, true
		m.load(5*time.Second, tables, 5)
		sent = append(sent, m.sent)
	}
	if slices.Max(sent) > 3*16*6 {
		t.Errorf("in 5 s, three silent nodes were sent %v questions", sent)
	}
}

func TestOnALateNodeOnlyFloodsAreRefused(t *testing.T) {
	const flooding, steady = 1, 2
	for _, late := range []float64{0, 0.8} {
		n := newLone(100_000, 100_000)
		n.strain = late
		served := map[uint64]int{}
		offer := func(hash uint64) {
			if tk, d := n.offer(write(hash, 1)); d.Verdict == admission.Admitted {
				n.Finish(n.now, tk, 1)
				served[min(hash, 3)]++
			} else if hash != flooding || d.Cause != wire.Refusal_HOT_KEY {
				t.Fatalf("key %d: %+v", hash, d)
			}
		}
		for i := range uint64(10_000) {
			offer(flooding)
			offer(1000 + i)
			if i%500 == 0 {
				offer(steady)
			}
			n.pass(time.Millisecond)
		}
		// A key that was served nothing would be kept hot by its clients' retries.
		if got := served[flooding]; late == 0 && got != 10_000 || late > 0 && (got > 2*heat.Flood+100 || got < 20) {
			t.Errorf("at a level of %.1f the flood was served %d", 1-late, got)
		}
	}
}

func TestAKeyIsFoundHotWhileItsRequestsWaitAtRouters(t *testing.T) {
	n := newLone(1000, 1000)
	for range 100 {
		n.Notice(n.now, &wire.Notice{Hash: 1})
		n.pass(5 * time.Millisecond)
	}
	var cursor uint64
	// It is ranked at the first review, just before it floods.
	hints, router := n.hints.Since(n.now, &cursor), heat.NewShedder(nil)
	if len(hints) != 2 || hints[1].Hash != 1 || hints[1].Heat == 0 {
		t.Fatalf("routers are told %v", hints)
	}
	router.Hear(n.now, hints[:1])
	if rank := router.Stamp(n.now, &wire.Request{Table: hints[1].Table, Hash: 1}); rank.Line != wire.Line_MILDLY_HOT {
		t.Errorf("it is first ranked %v", rank)
	}
}
