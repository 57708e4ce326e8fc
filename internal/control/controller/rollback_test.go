package controller

import (
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// losing makes changes, and then goes back to the catalog as it was before them.
func (w *world) losing(changes func()) {
	old := maps.Clone(w.catalog)
	changes()
	w.catalog = old
	w.failOver()
	w.run(silence + 5*time.Second)
}

func (w *world) update(update *wire.TableUpdate) {
	w.t.Helper()
	update.Name = "players"
	w.must(w.UpdateTable(w.clock, update))
	w.run(5 * time.Second)
}

func TestSettingsThatTheCatalogHasLostDoNotStayInForce(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.losing(func() {
		w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
		trailing := w.groups[0].settings
		w.update(&wire.TableUpdate{Billing: &wire.Billing{ReadUnits: 900, WriteUnits: 900}})
		w.groups[0].settings = trailing
	})
	w.wantStatus("players", wire.Table_ACTIVE)
	for _, g := range w.groups {
		if g.settings.TtlAttribute != "" || g.settings.WriteBudget != 500 {
			t.Fatalf("a partition goes by %v", g.settings)
		}
	}
}

func TestTimeToLiveThatWasTurnedOffDoesNotComeBackWithAnOldCatalog(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	w.losing(func() { w.update(&wire.TableUpdate{TtlAttribute: new("")}) })
	if shown, logged := w.wantStatus("players", wire.Table_ACTIVE).TtlAttribute, w.groups[0].settings.TtlAttribute; shown != "" || logged != "" {
		t.Errorf("the table shows %q, and its partitions go by %q", shown, logged)
	}
}

func TestATableWhoseDeletionTheCatalogHasLostCanBeDeletedAgain(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.groups = nil // its nodes have dropped it
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	for range 10 {
		for _, c := range w.commit() {
			w.Answer(w.clock, c, &wire.AdminResult{Status: wire.AdminResult_MISADDRESSED, TableDropped: true})
		}
	}
	if table, err := w.DescribeTable("players"); err == nil {
		t.Errorf("it is %v", table.Status)
	}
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

// Clients have written to it since, and the rest of the backup would be loaded over that.
func TestARestoredTableThatHasOpenedIsNotLoadedAgainByAnOldCatalog(t *testing.T) {
	w := newWorld(t, 3)
	w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players"}, &wire.Backup{Id: "b", Table: spec("original", 500)}))
	w.run(5 * time.Second)
	job := w.Backups.Jobs()[0]
	w.losing(func() {
		w.Backups.Finish(job)
		w.run(5 * time.Second)
		w.wantStatus("players", wire.Table_ACTIVE)
		w.deliver = func(c Command) bool {
			if c.Op.GetConfigure().GetRestoring() {
				t.Error("a partition is told to take loads again")
			}
			return true
		}
	})
	if w.wantStatus("players", wire.Table_ACTIVE); len(w.Backups.Jobs()) > 0 {
		t.Error("the job goes on")
	}
}

// A client that has been retrying while control was down gets in before any node has reported.
func TestAChangeThatTakesALostOnesVersionStillTakesEffect(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	old := maps.Clone(w.catalog)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	w.catalog = old
	w.failOver()
	w.update(&wire.TableUpdate{Billing: &wire.Billing{ReadUnits: 600, WriteUnits: 600}})
	w.wantStatus("players", wire.Table_ACTIVE)
	for _, g := range w.groups {
		if g.settings.TtlAttribute != "" || g.settings.WriteBudget != 600 {
			t.Fatalf("a partition goes by %v", g.settings)
		}
	}
}

// loseAMove has the catalog lose a change of settings, and the move of a table's only partition to three other nodes.
func loseAMove(t *testing.T, oldNodesStay bool) *world {
	w := newWorld(t, 6)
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
	return w
}

func (w *world) wantPartitionFound() {
	if g := w.groups[0]; g.settings.TtlAttribute != w.must(w.DescribeTable("players")).TtlAttribute {
		w.t.Errorf("its partition goes by %v", g.settings)
	}
	w.wantTrueMap("players")
}

func TestAnOldCatalogFindsAPartitionThatHasLeftAllItsNodes(t *testing.T) {
	loseAMove(t, true).wantPartitionFound()
}

func TestAnOldCatalogFindsAPartitionWhoseFormerNodesAreGone(t *testing.T) {
	if knownbug.Fails(t, "D23") {
		return
	}
	loseAMove(t, false).wantPartitionFound()
}

func TestLostSettingsAreDisownedThoughNobodyCanConfirmThem(t *testing.T) {
	w := loseAMove(t, false)
	g := w.groups[0]
	for _, m := range g.desc.Members {
		if !w.host(m.Address).disowned[g.settings.Digest()] {
			t.Errorf("%s may expire items by %v", m.Address, g.settings)
		}
	}
}

func TestDisownedSettingsCountAgainOnceTheSameChangeIsMadeAgain(t *testing.T) {
	w := loseAMove(t, false)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	w.run(2 * resyncEvery)
	g := w.groups[0]
	if w.host(w.leader(g).Address).disowned[g.settings.Digest()] {
		t.Error("its leader still expires nothing")
	}
}

func TestAFalseReportEndsNoRestore(t *testing.T) {
	w := newWorld(t, 4)
	w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players"}, &wire.Backup{Id: "b", Table: spec("original", 1)}))
	w.run(5 * time.Second)
	for _, h := range w.hosts {
		w.Report(w.clock, &wire.NodeReport{Node: h.id, Led: []*wire.PartitionStatus{w.forge(w.groups[0], func(s *wire.PartitionStatus) { s.Opened = true })}})
		w.run(time.Second)
	}
	if w.wantStatus("players", wire.Table_CREATING); len(w.Backups.Jobs()) != 1 {
		t.Error("the job has ended")
	}
}

func TestOnlyATimeToLiveThatTheCatalogLacksIsDisowned(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	for attribute, want := range map[string]int{"expires": 0, "other": 1} {
		claim := &wire.ExpiryClaim{Table: w.groups[0].desc.Table, Digest: 7, TtlAttribute: attribute} // as of a replica that trails a change of budget
		if ops := w.JudgeExpiry(w.clock, &wire.NodeReport{Node: w.hosts[0].id, Expiry: []*wire.ExpiryClaim{claim}}); len(ops) != want {
			t.Errorf("for %q the verdicts are %v", attribute, ops)
		}
	}
}

func TestControlIsUnsureOfTimeToLiveWhileAPartitionCannotBeFound(t *testing.T) {
	for _, oldNodesStay := range []bool{false, true} {
		w := loseAMove(t, oldNodesStay)
		if unsure := w.must(w.DescribeTable("players")).TtlUnsure; unsure == oldNodesStay {
			t.Errorf("with the old nodes up %v, unsure is %v", oldNodesStay, unsure)
		}
	}
}

// A follower may have missed the change that the catalog has lost.
func TestControlIsSureOfTimeToLiveOnceEveryLeaderHasBeenHeard(t *testing.T) {
	w := newWorld(t, 3)
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 1)))
	wantSure := func(want bool, when string) {
		t.Helper()
		if sure := !w.must(w.DescribeTable("players")).TtlUnsure; sure != want {
			t.Fatalf("%s, sure is %v", when, sure)
		}
	}
	hear := func(g *group, leading bool) {
		said := w.status(g, w.leader(g).Address)
		said.Leading = leading
		w.observe(w.clock, w.tables.byName["players"], said, false)
	}
	wantSure(true, "as it is created")
	w.run(5 * time.Second)
	lower := w.groups[0]
	w.failOver()
	hear(lower, false)
	wantSure(false, "with a follower heard")
	upper := w.split(lower)
	hear(lower, true)
	wantSure(false, "with one piece of a split heard")
	hear(upper, true)
	wantSure(true, "with both heard")
	w.split(upper)
	hear(upper, true)
	wantSure(true, "in a later split")
}

// No node reports between the rebuild and the look at the table.
func TestARebuildOfTheMapNoticesLostSettingsAtOnce(t *testing.T) {
	for name, lose := range map[string]func(*testing.T) *world{
		"the former nodes are gone": func(t *testing.T) *world { return loseAMove(t, false) },
		"the old map is false too": func(t *testing.T) *world {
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
			return w
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := lose(t)
			r, err := w.BeginMapRebuild(w.clock, "players")
			wantCode(t, "asking", err, codes.OK)
			w.round()
			<-r.Done
			if table := w.must(w.FinishMapRebuild(w.clock, r)); !table.TtlUnsure && !table.TtlStopping {
				t.Errorf("time to live is shown as disabled, and the partition goes by %v", w.groups[0].settings)
			}
			w.run(5 * time.Second)
			w.wantStatus("players", wire.Table_ACTIVE)
			w.wantPartitionFound()
		})
	}
}
