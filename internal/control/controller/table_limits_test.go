package controller

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// A tenant has a limited key for the tables named t.*.
type tenant struct{ *world }

func newTenant(t *testing.T, limits *wire.Usage) tenant {
	w := newWorld(t, 3)
	if _, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: "tenant", Tables: []string{"t.*", "t.a*"}, Admin: true, Limits: limits}); err != nil {
		t.Fatal(err)
	}
	w.activeTable("unrelated", 5000)
	return tenant{w}
}

func (w tenant) createTable(name string, budget uint64, tags ...string) error {
	table := spec(name, budget, tags...)
	table.CreatedBy = "tenant"
	_, err := w.CreateTable(w.clock, w.call(), 0, table)
	return err
}

func (w tenant) setBudget(name string, budget uint64) error {
	_, err := w.UpdateTable(w.clock, &wire.TableUpdate{Name: name, By: "tenant", Billing: spec(name, budget).Billing})
	return err
}

func (w tenant) reserve(name string, hash uint64) error {
	return w.Limits.ReserveSplit(w.clock, &wire.PartitionBoundary{Table: name, Hash: hash, By: "tenant"})
}

func (w tenant) allowed(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w tenant) refused(limit string, err error) {
	w.t.Helper()
	if err == nil || !strings.Contains(err.Error(), "limited to "+limit) {
		w.t.Fatalf("want the limit of %s, got %v", limit, err)
	}
}

func (w tenant) changeController() {
	w.commit()
	w.failOver()
	w.run(5 * time.Second)
}

func TestATableCountsFromItsCreationUntilItIsGone(t *testing.T) {
	w := newTenant(t, &wire.Usage{Tables: 2})
	w.allowed(w.createTable("t.a", 1))
	w.allowed(w.createTable("t.b", 1))
	w.refused("2 tables", w.createTable("t.c", 1))
	w.changeController()
	w.must(w.DeleteTable(w.clock, w.call(), "t.a"))
	w.refused("2 tables", w.createTable("t.c", 1))
	w.run(10 * time.Second)
	w.allowed(w.createTable("t.c", 1))

	backup := &wire.Backup{Id: "b", Status: wire.Backup_AVAILABLE, Table: spec("t.a", 1)}
	_, err := w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "t.d", By: "tenant"}, backup)
	w.refused("2 tables", err)
}

func TestALoweredBudgetCountsUntilItIsInForce(t *testing.T) {
	w := newTenant(t, &wire.Usage{Budget: 200}) // reads and writes
	w.allowed(w.createTable("t.a", 90))
	w.allowed(w.createTable("t.b", 10))
	w.run(time.Second)
	w.refused("200 units", w.setBudget("t.b", 11))
	w.deliver = func(Command) bool { return false }
	w.allowed(w.setBudget("t.a", 20))
	w.allowed(w.setBudget("t.a", 10))
	w.changeController()
	w.refused("200 units", w.setBudget("t.b", 11))
	w.deliver = nil
	w.run(20 * time.Second)
	w.allowed(w.setBudget("t.b", 90))

	w.activeTable("t.made-by-an-operator", 100)
	w.allowed(w.setBudget("t.b", 50))
}

func TestPartitionsCountBeforeTheyExist(t *testing.T) {
	w := newTenant(t, &wire.Usage{Partitions: 6})
	needsFour, needsEight := w.cfg.Ceiling, 2*w.cfg.Ceiling
	w.refused("6 partitions", w.createTable("t.a", 1, partitionsTag, "7"))
	w.refused("6 partitions", w.createTable("t.a", needsEight, partitionsTag, "1"))
	w.allowed(w.createTable("t.a", needsEight, partitionsTag, "1", reshapeTag, "off"))
	w.allowed(w.createTable("t.b", 1))
	w.run(time.Second)
	_, err := w.UpdateTable(w.clock, &wire.TableUpdate{Name: "t.a", By: "tenant", RemoveTags: []string{reshapeTag}})
	w.refused("6 partitions", err)
	w.refused("6 partitions", w.setBudget("t.b", needsEight))
	w.allowed(w.setBudget("t.b", needsFour))

	w.allowed(w.reserve("t.a", 100))
	w.allowed(w.reserve("t.a", 100))
	w.allowed(w.reserve("t.a", 0)) // a partition starts there
	w.refused("6 partitions", w.reserve("t.a", 200))
	w.changeController()
	w.refused("6 partitions", w.reserve("t.a", 200))
	w.run(reservationLife) // that split was never made
	w.allowed(w.reserve("t.a", 200))
}

func TestAKeyThatMakesKeysCannotBeLimited(t *testing.T) {
	w := newWorld(t, 3)
	if _, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: "k", Tables: []string{"*"}, Admin: true, Limits: &wire.Usage{Tables: 1}}); err == nil {
		t.Error("it was created")
	}
}

// slowNodes works through each node's commands in order, a few in each round, as control's sender does for a node that is busy.
type slowNodes struct {
	tenant
	queues map[string][]Command
	most   int // replicas that the first node has held or been ordered to make
}

func (w *slowNodes) round() {
	const commandsInRound = 20
	if w.clock%(500*time.Millisecond) == 0 {
		w.report()
	}
	for _, c := range w.commit() {
		w.queues[c.Address] = append(w.queues[c.Address], c)
	}
	for _, h := range w.hosts {
		queue := w.queues[h.id.Address]
		n := min(len(queue), commandsInRound)
		w.queues[h.id.Address] = queue[n:]
		for _, c := range queue[:n] {
			w.Answer(w.clock, c, w.perform(h, c.Op))
		}
	}
	ordered := 0
	for _, c := range w.queues["n0"] {
		if c.Op.GetCreate() != nil {
			ordered++
		}
	}
	for _, g := range w.groups {
		if g.created["n0"] && w.host("n0").directories[g.desc.Table] != nil {
			ordered++
		}
	}
	w.most, w.clock = max(w.most, ordered), w.clock+RetryEvery
}

func TestAKeyThatCreatesAndDeletesInALoopOrdersNoMoreReplicasThanItsLimit(t *testing.T) {
	const limit = 100
	w := &slowNodes{tenant: newTenant(t, &wire.Usage{Partitions: limit}), queues: map[string][]Command{}}
	others, made := len(w.groups), 0
	for range 200 {
		err := w.createTable("t.a", 1, partitionsTag, "90")
		if w.round(); err == nil {
			made++
			w.must(w.DeleteTable(w.clock, w.call(), "t.a"))
		} else {
			wantCode(t, "a creation that need only wait", err, codes.Unavailable)
		}
	}
	if w.most > limit+others || made < 20 {
		t.Errorf("%d tables were made, and a node held or had been ordered to make %d replicas", made, w.most)
	}
}

func TestADeletedTableCountsOnlyWhileItsNodesMayYetDropIt(t *testing.T) {
	drops := func(c Command) bool { return c.Address == "n0" && c.Op.GetDropTable() != nil }
	for name, c := range map[string]struct {
		fault       func(tenant)
		least, most time.Duration
	}{
		"all is well":           {func(tenant) {}, 0, 2 * RetryEvery},
		"a node has died":       {func(w tenant) { w.hosts[0].down = true }, 0, silence + reviewEvery},
		"no order gets through": {func(w tenant) { w.deliver = func(c Command) bool { return !drops(c) } }, dropPatience, dropPatience + time.Second},
		"orders are lost for a second": {func(w tenant) {
			until := w.clock + time.Second
			w.deliver = func(c Command) bool { return !drops(c) || w.clock >= until }
		}, time.Second, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTenant(t, &wire.Usage{Tables: 1})
			w.hosts = append(w.hosts, &host{id: &wire.Identity{Address: "spare", Store: 1, Boot: 1}, full: true, directories: map[uint64]*wire.Directory{}})
			w.allowed(w.createTable("t.a", 1))
			w.run(RetryEvery)
			c.fault(w)
			began := w.clock
			w.must(w.DeleteTable(w.clock, w.call(), "t.a"))
			for w.createTable("t.b", 1) != nil && w.clock < began+2*dropPatience {
				w.run(RetryEvery)
			}
			if waited := w.clock - began; waited < c.least || waited > c.most {
				t.Errorf("the next table waited for %v", waited)
			}
		})
	}
}

// The first raise makes 32 partitions. The second would make 33 of one, but halves each of those.
func TestAKeyCannotPassItsLimitByRaisingABudgetBeforeItsSplitsAreReported(t *testing.T) {
	w := newTenant(t, &wire.Usage{Partitions: 40})
	w.allowed(w.createTable("t.a", 10))
	w.run(2 * time.Second)
	w.allowed(w.setBudget("t.a", 4000))
	wantCode(t, "the second raise", w.setBudget("t.a", 4100), codes.Unavailable)
	_, err := w.UpdateTable(w.clock, &wire.TableUpdate{Name: "t.a", By: "tenant", SetTags: map[string]string{"stage": "trial"}})
	w.allowed(err)
}

// The first raise makes 63 partitions, and the second 126. A third that made 189 could pass for less, counted from one partition.
func TestAKeysRaiseWaitsForItsLastSplitsThoughTheyAddNothingYet(t *testing.T) {
	w := newTenant(t, &wire.Usage{Partitions: 130})
	w.allowed(w.createTable("t.a", 10))
	w.run(2 * time.Second)
	w.allowed(w.setBudget("t.a", 7875))
	wantCode(t, "the second raise", w.setBudget("t.a", 15750), codes.Unavailable)
}

// splitForCapacity does what the table's leaders would, in all their rounds, and returns how many partitions that leaves.
func splitForCapacity(settings *wire.Settings, spans ...keyspace.Range) (n int) {
	for _, span := range spans {
		plan := split.ForCapacity(&wire.Descriptor{First: span.First, Last: span.Last}, settings, 0)
		for _, piece := range plan.Pieces {
			n += splitForCapacity(settings, piece.Range)
		}
		if len(plan.Pieces) == 0 {
			n++
		}
	}
	return n
}

// Control's map still has one partition. The nodes have the two pieces.
func TestAKeyCannotPassItsLimitByARaiseJustAfterASplitByHand(t *testing.T) {
	const limit = 130
	allowed := 0
	for _, hash := range []uint64{1, 0x41 << 56, 0x82 << 56, math.MaxUint64} {
		for budget := uint64(15_750); budget <= 16_500; budget += 50 {
			w := newTenant(t, &wire.Usage{Partitions: limit})
			w.allowed(w.createTable("t.a", 10))
			w.run(2 * time.Second)
			if w.allowed(w.reserve("t.a", hash)); w.setBudget("t.a", budget) != nil {
				continue
			}
			allowed++
			if n := splitForCapacity(w.tables.byName["t.a"].Settings, keyspace.All.Cut([]uint64{hash})...); n > limit {
				t.Errorf("a split at %x and budgets of %d make %d partitions", hash, budget, n)
			}
		}
	}
	if allowed == 0 {
		t.Error("no raise was allowed")
	}
}

// Control's map still has two partitions. The nodes have joined them.
func TestAKeyCannotPassItsLimitByARaiseDuringAMerge(t *testing.T) {
	const limit = 70
	w := newTenant(t, &wire.Usage{Partitions: limit})
	w.allowed(w.createTable("t.a", 10, partitionsTag, "2"))
	w.run(2 * time.Second)
	w.allowed(w.setBudget("t.a", 8750))
	if n := splitForCapacity(w.tables.byName["t.a"].Settings, keyspace.All); n > limit {
		t.Errorf("the raise makes %d partitions", n)
	}
}

func TestALateCopyOfASplitThatMetAKeysLimitHasNoEffect(t *testing.T) {
	w := newTenant(t, &wire.Usage{Partitions: 2})
	w.allowed(w.createTable("t.a", 1))
	w.allowed(w.createTable("t.b", 1))
	w.run(time.Second)
	at := &wire.PartitionBoundary{Table: "t.a", Hash: 7, By: "tenant"}
	wantCode(t, "the split", w.ReserveSplit(w.clock, signedAt("split", 0), at), codes.ResourceExhausted)
	w.must(w.DeleteTable(w.clock, w.call(), "t.b"))
	w.run(time.Second)
	wantCode(t, "a copy", w.ReserveSplit(w.clock, signedAt("split", 0), at), codes.ResourceExhausted)
	w.allowed(w.ReserveSplit(w.clock, signedAt("split", time.Second), at))
}
