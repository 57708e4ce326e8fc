package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

func wantCode(t testing.TB, what string, err error, code codes.Code) {
	t.Helper()
	if status.Code(err) != code {
		t.Errorf("%s: got %v, want %v", what, err, code)
	}
}

func TestCreationWaitsForNoReportOrTimer(t *testing.T) {
	w := newWorld(t, 6)
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 1000)))
	for range 4 {
		w.round()
	}
	if table := w.wantStatus("players", wire.Table_ACTIVE); table.Partitions != 8 {
		t.Errorf("2,000 units a second got %d partitions, want 8", table.Partitions)
	}
}

func TestWhatATableMayAskFor(t *testing.T) {
	w := newWorld(t, 3)
	onDemand := spec("on-demand", 0)
	onDemand.Billing.PayPerRequest = true
	for _, c := range []struct {
		table      *wire.Table
		code       codes.Code
		partitions uint32
	}{
		{spec("small", 1), codes.OK, 1},
		{spec("small", 1), codes.AlreadyExists, 0},
		{onDemand, codes.OK, 1},
		{spec("tagged", 1, partitionsTag, "7"), codes.OK, 7},
		{spec("unlimited", 1e9, partitionsTag, "2", reshapeTag, "off"), codes.OK, 2},
		{spec("absurd", 1e9), codes.ResourceExhausted, 0},
		{spec("absurd", 1e9, partitionsTag, "2"), codes.ResourceExhausted, 0},
		{spec("absurd", 1, partitionsTag, "1000000"), codes.InvalidArgument, 0},
		{spec("misspelt", 1, "heatsink:reshap", "off"), codes.InvalidArgument, 0},
		{spec("no-budget", 0), codes.InvalidArgument, 0},
		{spec("a/b", 1), codes.InvalidArgument, 0},
	} {
		table, err := w.CreateTable(w.clock, w.call(), 0, c.table)
		if wantCode(t, c.table.Name, err, c.code); table.GetPartitions() != c.partitions {
			t.Errorf("%s has %d partitions, want %d", c.table.Name, table.GetPartitions(), c.partitions)
		}
	}
}

func TestCreationNeedsTwoOfThreeNodes(t *testing.T) {
	w := newWorld(t, 3)
	w.hosts[0].down = true
	w.activeTable("one-down", 1000)

	w.hosts[1].down = true // unnoticed
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("two-down", 1000)))
	w.run(10 * time.Second)
	w.wantStatus("two-down", wire.Table_CREATING)
	_, err := w.CreateTable(w.clock, w.call(), 0, spec("later", 1))
	wantCode(t, "with two known to be down", err, codes.Unavailable)

	w.hosts[0].down = false
	w.run(2 * time.Second)
	w.wantStatus("two-down", wire.Table_ACTIVE)
}

// The controller fails over, commands are lost and partitions split, all at random. A table must reach
// each state, and never before all its partitions have.
func TestLifecycleSurvivesFailoverAtAnyStep(t *testing.T) {
	for seed := range uint64(300) {
		w, dice := newWorld(t, 4), rand.New(rand.NewPCG(seed, 0))
		w.deliver = func(Command) bool { return dice.IntN(4) > 0 }
		stumbleUntil := func(what string, arrived func() bool, holds func(*group) bool) {
			w.commit() // from here on the caller may have been answered
			w.failOver()
			for step := 0; !arrived(); step++ {
				if step > 2000 {
					t.Fatalf("seed %d: never %s", seed, what)
				}
				switch n := dice.IntN(10); {
				case n == 0 && step < 50:
					w.failOver()
				case n == 1 && step < 50 && len(w.groups) > 0:
					if g := w.groups[dice.IntN(len(w.groups))]; w.leader(g) != nil {
						w.split(g)
					}
				default:
					w.run(RetryEvery)
				}
			}
			covered := 0.0
			for _, g := range w.groups {
				if covered += g.desc.Range().Share(); !holds(g) {
					t.Fatalf("seed %d: %s, but %v has only %v", seed, what, g.desc, g.settings)
				}
			}
			if covered < 0.999999 {
				t.Fatalf("seed %d: %s with partitions missing", seed, what)
			}
		}
		active := func() bool { return w.must(w.DescribeTable("players")).Status == wire.Table_ACTIVE }

		w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 500)))
		stumbleUntil("active", active, func(g *group) bool { return w.leader(g) != nil })
		w.insist(func() (*wire.Table, error) { return w.UpdateTable(w.clock, budgets(7)) })
		stumbleUntil("updated", active, func(g *group) bool { return g.settings.ReadBudget == 7 })
		w.insist(func() (*wire.Table, error) { return w.DeleteTable(w.clock, w.call(), "players") })
		stumbleUntil("deleted", func() bool { return w.tables.byName["players"] == nil }, func(g *group) bool { return g.settings.Deleted })
	}
}

func TestAnUpdateWaitsForAPieceThatNobodyHasReported(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 100)
	piece := w.split(w.groups[0])
	piece.created = nil // it has no leader yet
	w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", SetTags: map[string]string{reshapeTag: "off"}}))
	w.run(5 * time.Second)
	w.failOver()
	w.run(5 * time.Second)
	w.wantStatus("players", wire.Table_UPDATING)

	var covered keyspace.Map[*wire.Route]
	routes := w.Routes("players")
	for _, route := range routes.Routes {
		covered.Set(route.Desc.Range(), route)
	}
	lower, _ := covered.Get(0)
	if _, ok := covered.Get(piece.desc.Last); !ok || lower.Desc.Last != piece.desc.First-1 {
		t.Errorf("routes must cover everything, newest on top: %v", routes.Routes)
	}

	piece.created = w.groups[0].created
	w.run(2 * time.Second)
	if table := w.wantStatus("players", wire.Table_ACTIVE); !piece.settings.ReshapeOff || table.Partitions != 2 {
		t.Errorf("%d partitions, and the piece has %v", table.Partitions, piece.settings)
	}
}

func TestTimeToLiveIsStoppingUntilEveryPartitionHasStopped(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 100)
	w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", TtlAttribute: new("until")}))
	if w.wantStatus("players", wire.Table_UPDATING).TtlStopping {
		t.Error("it is stopping as it starts")
	}
	w.run(2 * RetryEvery)
	piece := w.split(w.groups[0])
	piece.created = nil // it has no leader yet
	w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", TtlAttribute: new("")}))
	w.run(5 * time.Second)
	w.failOver()
	w.run(silence)
	w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", SetTags: map[string]string{reshapeTag: "off"}}))
	w.run(5 * time.Second)
	if !w.wantStatus("players", wire.Table_UPDATING).TtlStopping {
		t.Errorf("it has stopped, though a piece deletes by %q", piece.settings.TtlAttribute)
	}
	piece.created = w.groups[0].created
	w.run(2 * time.Second)
	if w.wantStatus("players", wire.Table_ACTIVE).TtlStopping {
		t.Error("it is still stopping")
	}
}

func TestAChangedCeilingReachesOldTables(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 100)
	w.cfg.Ceiling = 900
	w.failOver()
	w.run(2 * time.Second)
	if w.wantStatus("players", wire.Table_ACTIVE); w.groups[0].settings.Ceiling != 900 {
		t.Errorf("the partition has %v", w.groups[0].settings)
	}
}

func TestOnlyATombstoneDropsData(t *testing.T) {
	w := newWorld(t, 3)
	table, absent := w.activeTable("players", 100), w.hosts[2]
	const stranger = 0xbad
	absent.directories[stranger], absent.down = &wire.Directory{Version: 1}, true
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(5 * time.Second)
	w.failOver()
	_, err := w.DescribeTable("players")
	wantCode(t, "after deletion", err, codes.NotFound)

	absent.down = false
	w.run(2 * time.Second)
	for _, h := range w.hosts {
		if h.directories[table.Id] != nil {
			t.Errorf("%s still holds the table", h.id.Address)
		}
	}
	if absent.directories[stranger] == nil {
		t.Error("a table was dropped only because the catalog doesn't know it")
	}
}

func TestATableWithoutAQuorumIsDeletedOnlyOnceItsNodesAreLost(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 100)
	w.hosts[0].down, w.hosts[1].down = true, true
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(time.Minute)
	w.wantStatus("players", wire.Table_DELETING)
	for _, h := range w.hosts[:2] {
		_, err := w.ChangeNode(w.clock, &wire.NodeChange{Address: h.id.Address, Action: wire.NodeChange_DECLARE_LOST})
		wantCode(t, "declaring it lost", err, codes.OK)
	}
	w.run(time.Second)
	_, err := w.DescribeTable("players")
	wantCode(t, "afterwards", err, codes.NotFound)
}

func TestASecondTryIsNotASecondCall(t *testing.T) {
	w := newWorld(t, 3)
	create, remove := w.call(), w.call()
	first := w.must(w.CreateTable(w.clock, create, 0, spec("players", 1)))
	w.run(time.Second)
	w.failOver()
	if again := w.must(w.CreateTable(w.clock, create, 0, spec("players", 1))); again.Id != first.Id {
		t.Errorf("created %v, and then %v", first, again)
	}
	w.run(time.Second)
	w.must(w.DeleteTable(w.clock, remove, "players"))
	w.run(time.Second)
	w.activeTable("players", 1)
	w.failOver()
	w.must(w.DeleteTable(w.clock, remove, "players"))
	w.wantStatus("players", wire.Table_ACTIVE)
}

func TestListTables(t *testing.T) {
	w := newWorld(t, 3)
	for _, i := range rand.Perm(25) {
		w.must(w.CreateTable(w.clock, w.call(), 0, spec(fmt.Sprintf("t%02d", i), 1)))
	}
	var names []string
	for request, more := (&wire.ListTablesRequest{Limit: 5, Containing: "1"}), true; more; {
		page := w.ListTables(w.clock, request)
		for _, table := range page.Tables {
			names, request.After = append(names, table.Name), table.Name
		}
		more = page.More
	}
	if len(names) != 12 || !slices.IsSorted(names) {
		t.Errorf("got %v", names)
	}
}

func TestALowerBudgetIsActiveOnlyOnceTheOldTokensHaveExpired(t *testing.T) {
	for _, failOver := range []bool{false, true} {
		w := newWorld(t, 3)
		w.activeTable("players", 10)
		w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", Billing: &wire.Billing{ReadUnits: 100, WriteUnits: 100}}))
		w.round() // for the escrow
		w.run(2 * RetryEvery)
		w.wantStatus("players", wire.Table_ACTIVE)

		w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", Billing: &wire.Billing{ReadUnits: 100, WriteUnits: 1}}))
		if w.round(); failOver {
			w.failOver()
		}
		w.run(budget.Life)
		w.wantStatus("players", wire.Table_UPDATING)
		w.run(time.Second)
		w.wantStatus("players", wire.Table_ACTIVE)
	}
}

func TestAnUpdateThatAnotherHasOvertakenIsRejected(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 100)
	seen := w.wantStatus("players", wire.Table_ACTIVE)
	billing := func(units uint64) *wire.TableUpdate {
		return &wire.TableUpdate{Name: "players", Billing: &wire.Billing{ReadUnits: units, WriteUnits: units}, BillingWas: seen.Billing}
	}
	timeToLive := func(attribute string) *wire.TableUpdate {
		return &wire.TableUpdate{Name: "players", TtlAttribute: &attribute, TtlAttributeWas: &seen.TtlAttribute}
	}
	w.must(w.UpdateTable(w.clock, billing(7)))
	w.must(w.UpdateTable(w.clock, timeToLive("until"))) // it doesn't depend on the billing
	for _, late := range []*wire.TableUpdate{billing(8), timeToLive("expires")} {
		if _, err := w.UpdateTable(w.clock, late); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("%v gave the error %v", late, err)
		}
	}
	if table := w.wantStatus("players", wire.Table_UPDATING); table.ReadBudget != 7 || table.TtlAttribute != "until" {
		t.Errorf("the table is %v", table)
	}
}

// F1203.
func TestANodeThatIsDeclaredLostIsNotInService(t *testing.T) {
	w := newWorld(t, 4)
	for _, name := range []string{"players", "guilds", "matches", "scores"} { // so that every node has a replica
		w.activeTable(name, 100)
	}
	setDown(true, w.hosts[1:]...)
	w.run(time.Minute)
	if w.declareLost(w.hosts[1:]...); w.NodesInService() != 3 {
		t.Errorf("%d are in service", w.NodesInService())
	}
}
