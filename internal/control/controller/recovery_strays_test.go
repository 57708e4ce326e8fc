package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
)

func (w *world) join(n int) []*host {
	for range n {
		i := uint64(len(w.hosts))
		id := &wire.Identity{Address: fmt.Sprintf("n%d", i), Store: 1000 + i, Boot: 1000 + i}
		w.hosts = append(w.hosts, &host{id: id, full: true, directories: map[uint64]*wire.Directory{}, dropped: map[uint64]bool{}})
	}
	w.run(2 * time.Second)
	return w.hosts[len(w.hosts)-n:]
}

func (w *world) holders(g *group) (hosts []*host) {
	for _, m := range g.desc.Members {
		hosts = append(hosts, w.host(m.Address))
	}
	return hosts
}

func setDown(down bool, hosts ...*host) {
	for _, h := range hosts {
		h.down, h.full = down, true
	}
}

// wantNoWordOn checks that nobody is given the name, or told that it is free.
func (w *world) wantNoWordOn(name string) {
	w.t.Helper()
	_, err := w.CreateTable(w.clock, w.call(), 0, spec(name, 1))
	wantCode(w.t, "creating it", err, codes.Unavailable)
	_, err = w.DescribeTable(name)
	if wantCode(w.t, "describing it", err, codes.Unavailable); w.Routes(name).Unsure == "" {
		w.t.Errorf("routers are told %v", w.Routes(name))
	}
}

func (w *world) wantSameTable(was *wire.Table) {
	w.t.Helper()
	if is := w.wantStatus(was.Name, wire.Table_ACTIVE); !is.EqualVT(was) {
		w.t.Errorf("the table was %v, and is %v", was, is)
	}
}

func (w *world) wantWaiting(words string) {
	w.t.Helper()
	if waiting := strings.Join(w.DescribeCluster(w.clock).Waiting, "\n"); !strings.Contains(waiting, words) || words == "" && waiting != "" {
		w.t.Errorf("the status says %q, want %q", waiting, words)
	}
}

func TestATableThatAnOldCatalogHasMissedIsKept(t *testing.T) {
	for name, empty := range map[string]bool{"an old copy": false, "an empty catalog": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6)
			old := maps.Clone(w.catalog)
			w.activeTable("players", 2000)
			w.split(w.groups[3])
			w.update(&wire.TableUpdate{TtlAttribute: new("expires"), SetTags: map[string]string{"team": "red"}})
			was := w.must(w.DescribeTable("players"))
			if empty {
				clear(old)
			}
			w.goBack(old)
			w.wantNoWordOn("players")
			for range 200 {
				if w.run(RetryEvery); w.Routes("players").Table == nil {
					w.wantNoWordOn("players")
					wantCode(t, "listing", w.CheckComplete(&wire.TableList{}), codes.Unavailable)
				}
			}
			w.wantSameTable(was)
			w.wantTrueMap("players")
			w.failOver()
			w.run(time.Second)
			w.update(budgets(1500))
			w.wantSettings("expires", 1500)
			w.wantWaiting("")
		})
	}
}

func TestAFoundingDelaysCreateTableOnlyUntilTheNodesHaveReported(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("players", 2000)
	w.missing(func() {})
	w.run(time.Second) // a node's first report only brings the request for a full one
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("other", 1)))
	w.must(w.UpdateTable(w.clock, budgets(1000)))
}

func TestANameThatWasUsedAgainIsTheLaterTables(t *testing.T) {
	w := newWorld(t, 3)
	w.cfg.Date = func() int64 { return 1e12 + w.clock.Milliseconds() }
	w.failOver()
	w.run(time.Second)
	w.activeTable("players", 1)
	var later *wire.Table
	w.missing(func() {
		w.groups[0].fingerprints, w.groups[0].signedMs = []uint64{7}, w.date()
		w.must(w.DeleteTable(w.clock, w.call(), "players"))
		w.run(time.Second)
		later = w.activeTable("players", 2)
	})
	for range 200 {
		w.run(RetryEvery)
		if found := w.Routes("players"); found.Unsure == "" && found.Table.GetId() != later.Id && !found.Table.GetUnsure() {
			t.Fatalf("routers are told %v", found)
		}
		if list := w.ListTables(w.clock, &wire.ListTablesRequest{}); w.CheckComplete(list) == nil && (len(list.Tables) != 1 || list.Tables[0].Id != later.Id) {
			t.Fatalf("the tables are listed as %v", list)
		}
	}
	w.wantSameTable(later)
	if barred := w.Routes("players").Earlier.GetAllUntilMs(); barred < w.groups[0].signedMs || barred > w.groups[0].signedMs+2000 {
		t.Errorf("writes are refused until %d, and the earlier table's last was signed at %d", barred, w.groups[0].signedMs)
	}
}

func TestNoNameIsGivenOutWhileTwoNodesAreUnheard(t *testing.T) {
	for _, away := range []int{2, 3} {
		w := newWorld(t, 6)
		var was *wire.Table
		w.losing(func() {
			was = w.activeTable("players", 1)
			setDown(true, w.holders(w.groups[0])[:away]...)
		})
		w.run(time.Minute)
		w.failOver()
		w.run(time.Minute)
		w.wantNoWordOn("other")
		w.wantWaiting(w.groups[0].desc.Members[0].Address)
		if away == 3 {
			w.wantNoWordOn("players")
		}
		setDown(false, w.holders(w.groups[0])[1:]...)
		w.run(10 * time.Second)
		w.wantSameTable(was)
		w.activeTable("other", 1)
	}
}

// joinedSinceTheCopy has the catalog miss three nodes and a table that only they hold. They are then cut off.
func (w *world) joinedSinceTheCopy(listsSurvive bool) (late []*host, was *wire.Table) {
	before := map[*host]*wire.Deposits{}
	for _, h := range w.hosts {
		before[h] = h.deposits
	}
	w.losing(func() {
		late = w.join(3)
		was = w.activeTableWithout(w.hosts[:3], "players", 1)
		setDown(true, late...)
		for _, h := range w.hosts[:3] {
			if !listsSurvive {
				h.nodes, h.deposits = h.nodes[:3], before[h]
			}
		}
	})
	if listsSurvive && !w.of03 { // they are half of the keepers
		w.Escrow.Trust()
		w.run(time.Second)
	}
	return late, was
}

// activeTableWithout places a table on none of those nodes, which still keep the escrow.
func (w *world) activeTableWithout(hosts []*host, name string, budget uint64) *wire.Table {
	setFull := func(full bool) {
		for _, h := range hosts {
			h.diskFull = full
		}
	}
	setFull(true)
	defer setFull(false)
	w.run(time.Second)
	w.must(w.CreateTable(w.clock, w.call(), int64(budget), spec(name, budget)))
	w.run(time.Second)
	return w.wantStatus(name, wire.Table_ACTIVE)
}

func TestNodesThatOnlyOtherNodesRememberAreWaitedFor(t *testing.T) {
	withAndWithoutEscrow(t, 3, func(w *world) {
		late, was := w.joinedSinceTheCopy(true)
		w.wantNoWordOn("players")
		w.losing(func() {}) // control has given the nodes its own list by now
		w.wantNoWordOn("players")
		setDown(false, late...)
		w.run(10 * time.Second)
		w.wantSameTable(was)
	})
}

func TestAnOperatorsWordEndsTheWaitForNodesThatAreGone(t *testing.T) {
	withAndWithoutEscrow(t, 3, func(w *world) {
		late, _ := w.joinedSinceTheCopy(true)
		w.declareLost(late[:2]...)
		if w.activeTable("players", 1); w.of03 && len(w.Lost()) > 0 || !w.of03 && len(w.Lost()) != 2 {
			w.t.Errorf("the stores %v are called lost, and only the escrow can have named them", w.Lost())
		}
	})
}

// Such nodes can't be told from a thief with a node's certificate.
func TestATableOnNodesThatNobodyRemembersOnlyKeepsItsName(t *testing.T) {
	for _, c := range []struct{ adopt, of03 bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		w, adopt := newWorld(t, 3), c.adopt
		w.of03 = c.of03
		late, was := w.joinedSinceTheCopy(false)
		setDown(false, late...)
		w.run(10 * time.Second)
		w.wantWaiting("rebuild-map players")
		setDown(true, late...)
		w.failOver()
		w.run(10 * time.Second)
		w.wantNoWordOn("players")
		_, err := w.DeleteTable(w.clock, w.call(), "players")
		wantCode(t, "deleting it while its nodes are away", err, codes.Unavailable)
		setDown(false, late...)
		if w.run(2 * time.Second); adopt {
			_, err = w.BeginMapRebuild(w.clock, "players")
			wantCode(t, "the first try at a rebuild", err, codes.Unavailable)
			w.run(10 * time.Second)
			w.wantSameTable(was)
		} else {
			w.must(w.DeleteTable(w.clock, w.call(), "players"))
			if w.activeTable("players", 1); !late[0].dropped[was.Id] {
				t.Error("its nodes keep it")
			}
		}
		w.wantWaiting("")
	}
}

func TestATableWhoseNodesWereWronglyDeclaredLostIsKeptUntilItsNameIsFree(t *testing.T) {
	w := newWorld(t, 6)
	var was *wire.Table
	w.losing(func() {
		was = w.activeTable("players", 1)
		setDown(true, w.holders(w.groups[0])...)
	})
	w.declareLost(w.holders(w.groups[0])...)
	later := w.activeTable("players", 2)
	setDown(false, w.hosts...)
	w.run(10 * time.Second)
	w.wantSameTable(later)
	w.wantWaiting("Another table has that name")
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(10 * time.Second)
	w.wantSameTable(was)
}

func TestANodeThatMissedADeletionBringsNoTableBack(t *testing.T) {
	w := newWorld(t, 4)
	var away *host
	var id uint64
	w.losing(func() {
		id = w.activeTable("players", 1).Id
		away, w.forgetful = w.holders(w.groups[0])[0], true
		setDown(true, away)
		live := w.groups[0].settings
		w.must(w.DeleteTable(w.clock, w.call(), "players"))
		w.run(5 * time.Second)
		w.groups[0].settings = live // all that its replica has logged
	})
	w.run(time.Hour / 4)
	setDown(false, away)
	for range 100 {
		if w.run(RetryEvery); w.Routes("players").Table != nil {
			t.Fatal("it is back")
		}
	}
	if w.activeTable("players", 1); !away.dropped[id] {
		t.Error("the node keeps it")
	}
}

func TestACreationThatTheCatalogHasMissedIsFinished(t *testing.T) {
	w := newWorld(t, 3)
	w.losing(func() {
		w.deliver = func(c Command) bool { return c.Address == "n0" }
		w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 500)))
		w.run(time.Second)
		w.deliver = nil
	})
	w.wantSettings("", 500)
}

func TestAMissedCreationIsFinishedThoughAnswersAreLost(t *testing.T) {
	w := newWorld(t, 3)
	w.losing(func() {
		w.deliver = func(c Command) bool { return c.Address == "n0" || w.cfg.Founding > 1 && w.clock > 2*time.Second }
		w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 500)))
		w.run(time.Second)
	})
	w.wantSettings("", 500)
	w.update(budgets(400))
}

// The router's second try of a call reaches the old catalog, and the first has left a replica on the one node that is away.
func TestTwoTriesOfACreationNeverMakeTwoTablesWithOneID(t *testing.T) {
	w := newWorld(t, 4)
	call := w.call()
	var first *wire.Table
	w.losing(func() {
		first = w.must(w.CreateTable(w.clock, call, 0, spec("players", 1)))
		reached := w.commit()[0]
		w.perform(w.host(reached.Address), reached.Op)
		setDown(true, w.host(reached.Address))
	})
	second := w.must(w.CreateTable(w.clock, call, 0, spec("players", 1)))
	setDown(false, w.hosts...)
	w.run(5 * time.Second)
	if third := w.must(w.CreateTable(w.clock, call, 0, spec("players", 1))); second.Id == first.Id || third.Id != second.Id {
		t.Errorf("the three tries have made the tables %x, %x and %x", first.Id, second.Id, third.Id)
	}
}

// The first catalog has a creation that reached no node. The second has given the name to another table, which is in use.
func TestASecondGoingBackCreatesNoTableOverALaterOne(t *testing.T) {
	w := newWorld(t, 6)
	var first map[string][]byte
	w.losing(func() {
		w.must(w.CreateTable(w.clock, w.call(), 1, spec("players", 1)))
		w.commit()
		first = maps.Clone(w.catalog)
	})
	w.must(w.CreateTable(w.clock, w.call(), 2, spec("players", 2)))
	w.run(time.Second)
	later := w.wantStatus("players", wire.Table_ACTIVE)
	setDown(true, w.holders(w.groups[0])[:2]...)
	w.goBack(first)
	w.run(10 * time.Second)
	setDown(false, w.hosts...)
	w.run(10 * time.Second)
	w.failOver()
	w.run(time.Second)
	if w.wantSameTable(later); len(w.groups) != 1 {
		t.Error("the earlier table has been made too")
	}
}

// No node is left that could say that the earlier one was deleted.
func TestALaterTableGetsItsNameThoughTheEarliersNodesAreGone(t *testing.T) {
	withAndWithoutEscrow(t, 9, func(w *world) {
		w.activeTable("players", 1)
		var later *wire.Table
		w.losing(func() {
			w.must(w.DeleteTable(w.clock, w.call(), "players"))
			w.run(time.Second)
			former := w.holders(w.groups[0])
			later = w.activeTableWithout(former, "players", 2)
			setDown(true, former...)
		})
		w.wantSameTable(later)
	})
}

func TestATableThatLacksAPartitionCanBeDeleted(t *testing.T) {
	withAndWithoutEscrow(t, 3, func(w *world) {
		w.losing(func() {
			w.deliver = func(c Command) bool { return c.Op.Hash == 0 }
			w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 500)))
			w.run(time.Second)
			w.deliver = nil
		})
		if w.of03 {
			w.wantNoWordOn("players")
		} else { // the escrow has its plan
			w.wantStatus("players", wire.Table_ACTIVE)
		}
		w.activeTable("other", 1)
		w.must(w.DeleteTable(w.clock, w.call(), "players"))
		if !w.of03 {
			w.run(time.Second)
		}
		w.activeTable("players", 1)
	})
}

func TestARestoreThatTheCatalogHasMissedIsCarriedOn(t *testing.T) {
	w := newWorld(t, 3)
	var was *wire.BackupJob
	w.losing(func() { was = w.beginRestore() })
	if jobs := w.Backups.Jobs(); len(jobs) != 1 || !jobs[0].EqualVT(was) || w.Routes("players").Table != nil {
		t.Fatalf("the job was %v, and the jobs are %v", was, jobs)
	}
	_, err := w.Backups.Leaders(was, was.Id)
	wantCode(t, "loading", err, codes.OK)
	w.Backups.Finish(was)
	w.run(5 * time.Second)
	if w.wantSettings("", 500); w.Routes("players").Table.GetRestore().GetSource() != nil {
		t.Error("the table still carries its backup's summary")
	}
}

func TestTablesThatTheCatalogHasMissedCountAgainstTheirKeysLimits(t *testing.T) {
	w := newWorld(t, 6)
	key := &wire.AccessKey{Id: "tenant", Tables: []string{"p*"}, Admin: true, Limits: &wire.Usage{Budget: 100}}
	_, err := w.Keys.Create(w.call(), key)
	wantCode(t, "making the key", err, codes.OK)
	w.activeTable("players", 10)
	var away []*host
	w.losing(func() {
		w.activeTable("parties", 35)
		away = w.holders(w.groups[1])
		setDown(true, away...)
	})
	raise := budgets(20)
	raise.By = key.Id
	_, err = w.UpdateTable(w.clock, raise)
	wantCode(t, "a raise while a table may be missing", err, codes.Unavailable)
	setDown(false, away...)
	w.run(10 * time.Second)
	_, err = w.UpdateTable(w.clock, raise)
	wantCode(t, "a raise beyond the limit", err, codes.ResourceExhausted)
}

// Release 0.2 could lose a table for good, and its partitions don't know its name.
func TestATableWithoutADescriptionIsLeftAlone(t *testing.T) {
	w := newWorld(t, 3)
	var id uint64
	w.losing(func() {
		id = w.activeTable("players", 1).Id
		w.groups[0].settings = &wire.Settings{Version: 1, Ceiling: 500, SplitBytes: 1}
	})
	if w.activeTable("players", 1); slices.ContainsFunc(w.hosts, func(h *host) bool { return h.dropped[id] }) {
		t.Error("a node has dropped it")
	}
}

// Its replica there was still waiting for a first snapshot, so it names no other node that could be asked.
func TestANodeThatKnowsOnlyTheIDOfAForgottenTableDropsIt(t *testing.T) {
	for place := range 3 { // in the order of the reports
		w := newWorld(t, 3)
		away := w.hosts[place]
		var id uint64
		w.losing(func() {
			id = w.activeTable("players", 1).Id
			away.down = true
			w.must(w.DeleteTable(w.clock, w.call(), "players"))
			w.run(10 * time.Second)
			for _, g := range w.groups {
				delete(g.created, away.id.Address)
			}
			away.down, away.directories[id] = false, &wire.Directory{}
		})
		if w.run(5 * time.Second); !away.dropped[id] {
			t.Errorf("node %d keeps the table", place)
		}
	}
}
