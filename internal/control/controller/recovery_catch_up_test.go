package controller

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// goBack founds the catalog anew on a copy. No node has reported to it yet.
func (w *world) goBack(copy map[string][]byte) {
	w.catalog = maps.Clone(copy)
	if w.of03 {
		w.forgetEscrow()
	}
	w.cfg.Founding++
	w.failOver()
}

// missing makes changes, and then goes back to the catalog as it was before them.
func (w *world) missing(changes func()) {
	old := maps.Clone(w.catalog)
	changes()
	w.goBack(old)
}

// losing also gives the catalog time to catch up.
func (w *world) losing(changes func()) {
	w.missing(changes)
	w.run(silence + 5*time.Second)
}

func (w *world) update(update *wire.TableUpdate) {
	w.t.Helper()
	update.Name = "players"
	w.must(w.UpdateTable(w.clock, update))
	w.run(5 * time.Second)
}

// insist repeats a change as a router would, while a new controller waits for the nodes.
func (w *world) insist(change func() (*wire.Table, error)) {
	w.t.Helper()
	for _, err := change(); err != nil; _, err = change() {
		if status.Code(err) != codes.Unavailable || w.clock > silence {
			w.t.Fatal(err)
		}
		w.run(RetryEvery)
	}
}

func budgets(units uint64) *wire.TableUpdate {
	return &wire.TableUpdate{Name: "players", Billing: &wire.Billing{ReadUnits: units, WriteUnits: units}}
}

// wantSettings checks what the table shows, and what each of its partitions goes by.
func (w *world) wantSettings(attribute string, budget uint64) {
	w.t.Helper()
	shown := w.wantStatus("players", wire.Table_ACTIVE)
	if shown.TtlAttribute != attribute || shown.WriteBudget != budget || shown.Unsure || shown.TtlStopping {
		w.t.Errorf("the table shows %v", shown)
	}
	for _, g := range w.groups {
		if g.desc.Table == shown.Id && (g.settings.TtlAttribute != attribute || g.settings.WriteBudget != budget) {
			w.t.Fatalf("a partition goes by %v", g.settings)
		}
	}
	w.wantDescribed("players")
}

func (w *world) wantNoChange() {
	w.t.Helper()
	_, err := w.UpdateTable(w.clock, budgets(7))
	wantCode(w.t, "an update", err, codes.Unavailable)
	_, err = w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", SetTags: map[string]string{"a": "b"}})
	wantCode(w.t, "a tag", err, codes.Unavailable)
	_, err = w.DeleteTable(w.clock, w.call(), "players")
	wantCode(w.t, "a deletion", err, codes.Unavailable)
	_, err = w.Backups.Create(w.call(), "", "players", &wire.Backup{})
	wantCode(w.t, "a backup", err, codes.Unavailable)
}

func TestChangesThatAnOldCatalogHasMissedAreKept(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.losing(func() {
		w.update(&wire.TableUpdate{TtlAttribute: new("expires"), SetTags: map[string]string{"team": "red"}, DeletionProtection: new(true)})
		trailing := w.groups[0].settings
		w.update(budgets(900))
		w.groups[0].settings = trailing
	})
	w.wantSettings("expires", 900)
	_, err := w.DeleteTable(w.clock, w.call(), "players")
	if wantCode(t, "deleting it", err, codes.InvalidArgument); w.must(w.DescribeTable("players")).Tags["team"] != "red" {
		t.Error("its tag is gone")
	}
}

func TestTimeToLiveThatWasTurnedOffDoesNotComeBackWithAnOldCatalog(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	w.losing(func() { w.update(&wire.TableUpdate{TtlAttribute: new("")}) })
	w.wantSettings("", 500)
}

// Clients that have been retrying while control was down get in before any node has reported.
func TestTimeToLiveStaysOffThoughTwoUpdatesPassTheLostVersion(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	w.missing(func() { w.update(&wire.TableUpdate{TtlAttribute: new("")}) })
	w.deliver = func(c Command) bool {
		if c.Op.GetConfigure().GetTtlAttribute() != "" && c.Op.GetConfigure().Version > w.groups[0].settings.Version {
			t.Errorf("a partition is sent %v", c.Op)
		}
		return true
	}
	for _, units := range []uint64{600, 700} {
		w.insist(func() (*wire.Table, error) { return w.UpdateTable(w.clock, budgets(units)) })
	}
	w.run(10 * time.Second)
	w.wantSettings("", 700)
}

func TestTimeToLiveStaysOffThoughTheCatalogGoesBackWithoutAFounding(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	old := maps.Clone(w.catalog)
	w.update(&wire.TableUpdate{TtlAttribute: new("")})
	w.catalog = old
	w.failOver()
	for _, units := range []uint64{600, 700} { // before any node has reported
		_, err := w.UpdateTable(w.clock, budgets(units))
		wantCode(t, "an early update", err, codes.Unavailable)
	}
	w.run(10 * time.Second)
	w.wantSettings("", 500)
}

// Only one partition has logged the change. New flags would have control issue a record by itself.
func TestNoRecordIsIssuedUntilEveryLeaderHasBeenHeard(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	first, earlier := w.groups[0], w.groups[0].settings
	created := first.created
	w.losing(func() {
		w.update(&wire.TableUpdate{TtlAttribute: new("")})
		for _, g := range w.groups[1:] {
			g.settings = earlier
		}
		first.created = nil // none of its replicas is heard
		w.cfg.SplitBytes *= 2
	})
	w.wantNoChange()
	w.failOver()
	w.run(time.Minute)
	w.wantNoChange()
	if !w.must(w.DescribeTable("players")).Unsure || len(w.Routes("players").Routes) != len(w.groups) {
		t.Error("meanwhile it must be served, and shown as unsure")
	}
	first.created, first.reported = created, nil
	w.run(10 * time.Second)
	if w.wantSettings("", 500); first.settings.SplitBytes != w.cfg.SplitBytes {
		t.Errorf("the new flag isn't in force: %v", first.settings)
	}
}

func TestAnElectionMakesNothingUnsure(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.losing(func() {})
	w.hosts[0].down, w.hosts[1].down = true, true
	w.failOver()
	_, err := w.DescribeTable("absent")
	wantCode(t, "a table that doesn't exist", err, codes.NotFound)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.run(silence)
	w.must(w.UpdateTable(w.clock, budgets(600)))
}

// The first copy has a change that reached no partition. The second catalog has made a later one.
func TestTheLatestChangeWinsAfterASecondGoingBack(t *testing.T) {
	for name, unsent := range map[string]func(w *world){
		"updates": func(w *world) {
			for units := range uint64(5) {
				w.must(w.UpdateTable(w.clock, budgets(100+units)))
			}
		},
		"a deletion": func(w *world) { w.must(w.DeleteTable(w.clock, w.call(), "players")) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			w.activeTable("players", 500)
			var first map[string][]byte
			w.losing(func() {
				unsent(w)
				w.commit()
				first = maps.Clone(w.catalog)
			})
			trailing := w.groups[0].settings
			w.update(budgets(600))
			w.groups[0].settings = trailing
			w.goBack(first)
			w.run(10 * time.Second)
			w.wantSettings("", 600)
		})
	}
}

// A clock that was wrong has given the lost founding a higher number.
func TestChangesAreKeptThoughTheFoundingsAreOutOfOrder(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.losing(func() {
		w.cfg.Founding = 100
		w.losing(func() {})
		w.update(budgets(600))
		w.cfg.Founding = 10
	})
	w.wantSettings("", 600)
	w.update(budgets(700))
	w.wantSettings("", 700)
}

func TestChangesThatAnEarlierReleaseLoggedAreKept(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.amendRecord(func(record *wire.TableRecord) { record.Settings.Version, record.Settings.Description = 1, nil })
	w.losing(func() {
		later := w.groups[0].settings.CloneVT()
		later.Version, later.TtlAttribute, later.WriteBudget, later.ShareReads = 2, "expires", 400, true
		w.groups[0].settings = later
	})
	if w.wantSettings("expires", 400); !w.groups[1].settings.ShareReads {
		t.Error("reads are no longer shared")
	}
}

func TestATableWhoseDeletionTheCatalogHasMissedStaysDeleted(t *testing.T) {
	for name, deliver := range map[string]func(Command) bool{
		"its nodes have dropped it": nil,
		"it was under way": func(c Command) bool {
			return c.Op.GetKeepDeposits() != nil || c.Op.GetConfigure() != nil && c.Op.Hash == 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			id := w.activeTable("players", 500).Id
			w.missing(func() {
				w.deliver = deliver
				w.must(w.DeleteTable(w.clock, w.call(), "players"))
				w.run(time.Second)
				w.deliver = nil
			})
			_, err := w.DescribeTable("players")
			wantCode(t, "describing it at once", err, codes.Unavailable)
			_, err = w.CreateTable(w.clock, w.call(), 0, spec("players", 1))
			wantCode(t, "creating it at once", err, codes.Unavailable)
			w.run(3 * time.Second)
			_, err = w.DescribeTable("players")
			if wantCode(t, "describing it", err, codes.NotFound); !w.tables.deleted(id) || len(w.hosts[0].directories) > 0 {
				t.Error("it has no tombstone, or its nodes keep it")
			}
			w.activeTable("players", 1)
		})
	}
}

// The order to one partition arrives only after the old catalog has become sure of the table, and has issued a later record.
func TestADeletionThatWasOnItsWayIsFinished(t *testing.T) {
	for name, change := range map[string]func(*world) (*wire.Table, error){
		"an update":  func(w *world) (*wire.Table, error) { return w.UpdateTable(w.clock, budgets(400)) },
		"a deletion": func(w *world) (*wire.Table, error) { return w.DeleteTable(w.clock, w.call(), "players") },
	} {
		withAndWithoutEscrow(t, 3, func(w *world) {
			w.activeTable("players", 500)
			var late Command
			w.losing(func() {
				w.must(w.DeleteTable(w.clock, w.call(), "players"))
				w.round() // for the escrow
				commands := w.commit()
				late = commands[slices.IndexFunc(commands, func(c Command) bool { return c.Op.GetConfigure().GetDeleted() })]
			})
			_, err := change(w)
			wantCode(w.t, name, err, map[bool]codes.Code{false: codes.NotFound}[w.of03]) // the escrow has finished the deletion
			w.perform(w.host(late.Address), late.Op)
			w.run(5 * time.Second)
			_, err = w.DescribeTable("players")
			wantCode(w.t, "after "+name, err, codes.NotFound)
		})
	}
}

func TestADeletionEndsThoughTheNodesHaveDroppedTheTableAlready(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.groups = nil
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.round() // for the escrow
	for range 10 {
		for _, c := range w.commit() {
			w.Answer(w.clock, c, &wire.AdminResult{Status: wire.AdminResult_MISADDRESSED, TableDropped: true})
		}
	}
	if table, err := w.DescribeTable("players"); err == nil {
		t.Errorf("it is %v", table.Status)
	}
}

func TestAnUnsureTableCanBeDeletedOnceItsNodesAreDeclaredLost(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.losing(func() { w.hosts[0].down, w.hosts[1].down = true, true })
	w.wantNoChange()
	w.declareLost(w.hosts[:2]...)
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(time.Second)
	_, err := w.DescribeTable("players")
	wantCode(t, "describing it", err, codes.NotFound)
}

// It was deleted, and then each of its nodes went back to a disk from before it was made.
func TestATableThatIsOnNoNodeCanBeDeleted(t *testing.T) {
	w := newWorld(t, 4)
	w.activeTable("players", 1)
	w.losing(func() {
		w.groups[0].created, w.forgetful = nil, true
		for _, h := range w.hosts {
			clear(h.directories)
		}
		w.hosts[3].down = true
	})
	w.wantNoChange() // it may have moved to that one
	setDown(false, w.hosts[3])
	w.run(2 * time.Second)
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(time.Second)
	_, err := w.DescribeTable("players")
	wantCode(t, "describing it", err, codes.NotFound)
}

func (w *world) declareLost(hosts ...*host) {
	w.t.Helper()
	for _, h := range hosts {
		_, err := w.ChangeNode(w.clock, &wire.NodeChange{Address: h.id.Address, Action: wire.NodeChange_DECLARE_LOST})
		wantCode(w.t, "declaring a node lost", err, codes.OK)
	}
	w.run(time.Second)
}

func TestAPartitionInTheMiddleOfAMoveIsBeyondRepairIfEitherHalfIs(t *testing.T) {
	w := newWorld(t, 4)
	desc := new(wire.Descriptor)
	for i, role := range []wire.Member_Role{wire.Member_VOTER, wire.Member_VOTER, wire.Member_OUTGOING, wire.Member_INCOMING} {
		desc.Members = append(desc.Members, &wire.Member{Store: w.hosts[i].id.Store, Address: w.hosts[i].id.Address, Role: role})
	}
	for lost, want := range map[[2]int]bool{{0, 1}: true, {0, 2}: true, {1, 3}: true, {2, 3}: false, {0, 0}: false} {
		w.nodes.lost = []uint64{desc.Members[lost[0]].Store, desc.Members[lost[1]].Store}
		if w.nodes.beyondRepair(desc) != want {
			t.Errorf("without members %v, beyond repair is %v", lost, !want)
		}
	}
}

func (w *world) beginRestore() *wire.BackupJob {
	w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players"}, &wire.Backup{Id: "b", Table: spec("original", 500)}))
	w.run(5 * time.Second)
	return w.Backups.Jobs()[0]
}

// Clients have written to it since, and the rest of the backup would be loaded over that.
func TestARestoredTableThatHasOpenedIsNotLoadedAgainByAnOldCatalog(t *testing.T) {
	for _, finishesAtOnce := range []bool{false, true} {
		w := newWorld(t, 3)
		job := w.beginRestore()
		w.missing(func() {
			w.Backups.Finish(job)
			w.run(5 * time.Second)
			w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
		})
		w.deliver = func(c Command) bool {
			if c.Op.GetConfigure().GetRestoring() {
				t.Error("a partition is told to take loads again")
			}
			return true
		}
		_, err := w.Backups.Leaders(job, job.Id)
		if wantCode(t, "loading", err, codes.Unavailable); w.Routes("players").Unsure == "" {
			t.Error("routers are told that it takes no requests")
		}
		if finishesAtOnce { // it had loaded everything by the time of the copy
			w.Backups.Finish(job)
		}
		w.run(10 * time.Second)
		if w.wantSettings("expires", 500); len(w.Backups.Jobs()) > 0 {
			t.Error("the job goes on")
		}
	}
}

func TestAFalseReportEndsNoRestore(t *testing.T) {
	w := newWorld(t, 4)
	w.beginRestore()
	for _, h := range w.hosts {
		w.Report(w.clock, &wire.NodeReport{Node: h.id, Led: []*wire.PartitionStatus{w.forge(w.groups[0], func(s *wire.PartitionStatus) { s.SettingsVersion++ })}})
		w.run(time.Second)
	}
	if w.wantStatus("players", wire.Table_CREATING); len(w.Backups.Jobs()) != 1 {
		t.Error("the job has ended")
	}
}

// loseAMove has the catalog miss a change of settings, and the move of a table's only partition to three other nodes.
func (w *world) loseAMove(oldNodesStay bool) {
	w.activeTable("players", 1)
	g := w.groups[0]
	w.losing(func() {
		w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
		old := g.desc
		moved := g.amend()
		moved.Members, g.created = nil, map[string]bool{}
		for _, h := range w.hosts {
			if old.MemberOn(h.id.Store) != nil {
				h.down = !oldNodesStay
				continue
			}
			moved.Members = append(moved.Members, &wire.Member{Replica: moved.NextReplica, Store: h.id.Store, Address: h.id.Address})
			moved.NextReplica++
			g.created[h.id.Address] = true
		}
		w.forgetful = true
	})
	if !oldNodesStay && !w.of03 { // they are half of the keepers
		w.wantWaiting("trust-disks")
		w.Escrow.Trust()
		w.run(5 * time.Second)
	}
}

func (w *world) wantPartitionFound() {
	w.wantSettings("expires", 1)
	w.wantTrueMap("players")
}

func TestAnOldCatalogFindsAPartitionThatHasLeftAllItsNodes(t *testing.T) {
	withAndWithoutEscrow(t, 6, func(w *world) { w.loseAMove(true); w.wantPartitionFound() })
}

func TestAnOldCatalogFindsAPartitionWhoseFormerNodesAreGone(t *testing.T) {
	withAndWithoutEscrow(t, 6, func(w *world) { w.loseAMove(false); w.wantPartitionFound() })
}

// A follower may have missed the change that the catalog has, and so may a leader that has been deposed.
func TestControlIsSureOfATableOnceEveryLeaderHasBeenHeard(t *testing.T) {
	w := newWorld(t, 3)
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 1)))
	wantSure := func(want bool, when string) {
		t.Helper()
		if w.commit(); w.tables.byName["players"].current() != want {
			t.Fatalf("%s, sure is %v", when, !want)
		}
	}
	hear := func(g *group, leading bool, termsBehind uint64) {
		said := w.status(g, w.leader(g).Address)
		said.Leading, said.Route.Term = leading, said.Route.Term-termsBehind
		w.observe(w.clock, w.tables.byName["players"], said, false)
	}
	w.run(5 * time.Second)
	wantSure(true, "once it is created")
	lower := w.groups[0]
	w.missing(func() {})
	for _, h := range w.hosts {
		w.Report(w.clock, &wire.NodeReport{Node: h.id, Full: true, Directories: map[uint64]uint64{lower.desc.Table: 1}})
	}
	w.observe(w.clock, w.tables.byName["players"], w.forge(lower, func(s *wire.PartitionStatus) { s.CatchingUp = true }), false)
	wantSure(false, "with a leader heard that has entries to apply")
	hear(lower, false, 0)
	wantSure(false, "with a follower heard")
	hear(lower, true, 1)
	wantSure(false, "with a deposed leader heard")
	upper := w.split(lower)
	hear(lower, true, 0)
	wantSure(false, "with one piece of a split heard")
	hear(upper, true, 0)
	wantSure(true, "with both heard")
	w.split(upper)
	hear(upper, true, 0)
	wantSure(true, "in a later split")
}

// It was paused before the change, and wakes as the catalog goes back. The next leader can't reach control.
func TestALeaderThatHasBeenDeposedUnawaresMakesNoTableSure(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	g := w.groups[0]
	paused := w.host(w.leader(g).Address)
	stale := w.status(g, paused.id.Address)
	w.missing(func() {
		paused.down = true
		w.run(silence + time.Second)
		w.update(&wire.TableUpdate{TtlAttribute: new("")})
	})
	report := func(h *host, version uint64, led ...*wire.PartitionStatus) {
		id := g.desc.Table
		w.Report(w.clock, &wire.NodeReport{Node: h.id, Full: true, Led: led, Directories: map[uint64]uint64{id: 1}, SettingsVersions: map[uint64]uint64{id: version}})
	}
	report(paused, stale.SettingsVersion, stale)
	w.round()
	w.wantNoChange()
	_, err := w.DescribeTable("players")
	wantCode(t, "describing it", err, codes.Unavailable)
	follower := w.host(w.working(g)[1].Address)
	report(follower, g.settings.Version)
	questions := w.commit()
	w.wantNoChange()
	for _, c := range questions {
		w.Answer(w.clock, c, w.perform(w.host(c.Address), c.Op))
	}
	if w.round(); w.tables.byName["players"].Table.TtlAttribute != "" {
		t.Error("the follower's record hasn't been taken")
	}
}

func TestARebuildOfAFalseMapLetsTheCatalogCatchUp(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	spoiled := w.groups[0].desc.CloneVT()
	spoiled.Generation += 1000
	for key := range w.records() {
		if strings.HasPrefix(key, partitionPrefix) {
			w.catalog[key], _ = spoiled.MarshalVT()
		}
	}
	w.losing(func() { w.update(&wire.TableUpdate{TtlAttribute: new("expires")}) })
	r, err := w.BeginMapRebuild(w.clock, "players")
	wantCode(t, "asking", err, codes.OK)
	w.round()
	<-r.Done
	if table := w.must(w.FinishMapRebuild(w.clock, r)); !table.Unsure {
		t.Errorf("the table is shown as %v, and the partition goes by %v", table, w.groups[0].settings)
	}
	w.run(5 * time.Second)
	if w.wantPartitionFound(); !slices.ContainsFunc(w.Changes(1).Tables, func(c *wire.TableChange) bool { return c.MapVersion == 1 }) {
		t.Error("routers aren't told to drop their maps")
	}
}

func TestATableThatWasGoneIsNeverDescribedAgain(t *testing.T) {
	withAndWithoutEscrow(t, 3, func(w *world) {
		w.missing(func() {
			w.activeTable("players", 1)
			w.deliver = func(c Command) bool { return c.Op.GetDropTable() == nil }
			w.must(w.DeleteTable(w.clock, w.call(), "players"))
			w.run(time.Second)
			_, err := w.DescribeTable("players")
			wantCode(w.t, "after its deletion", err, codes.NotFound)
		})
		w.deliver = func(c Command) bool { _, lists := c.Op.Kind.(*wire.AdminOp_ListWrites); return !lists } // so that it can't end again
		w.run(5 * time.Second)
		_, err := w.DescribeTable("players")
		if w.of03 || status.Code(err) != codes.NotFound { // the escrow can say so at once
			wantCode(w.t, "while its deletion is repeated", err, codes.Unavailable)
		}
		w.deliver = nil
		w.run(5 * time.Second)
		_, err = w.DescribeTable("players")
		wantCode(w.t, "in the end", err, codes.NotFound)
	})
}
