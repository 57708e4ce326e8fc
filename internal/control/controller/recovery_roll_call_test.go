package controller

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

func TestAnEmptyCatalogWaitsForNodesHoweverLongTheyTake(t *testing.T) {
	w := newWorld(t, 3)
	was := w.activeTable("players", 1)
	setDown(true, w.hosts...)
	w.goBack(map[string][]byte{})
	w.run(time.Minute)
	w.wantNoWordOn("players")
	wantCode(t, "listing", w.CheckComplete(&wire.TableList{}), codes.Unavailable)
	setDown(false, w.hosts...)
	w.run(5 * time.Second)
	w.wantSameTable(was)
}

func TestNewNodesThatReportFirstDoNotEndTheRollCall(t *testing.T) {
	for _, newNodes := range []int{2, 3} {
		w := newWorld(t, 3)
		was, holders := w.activeTable("players", 1), w.hosts
		setDown(true, holders...)
		w.goBack(map[string][]byte{})
		w.join(newNodes)
		setDown(false, holders[0])
		w.run(time.Minute)
		w.wantNoWordOn("other")
		setDown(false, holders...)
		w.run(5 * time.Second)
		w.wantSameTable(was)
	}
}

func TestNewNodesThatReportFirstDoNotEndTheRollCallOfAClusterWithNoEscrow(t *testing.T) {
	w := newWorld(t, 6)
	was := w.activeTable("players", 1)
	holders, veterans := w.holders(w.groups[0]), slices.Clone(w.hosts)
	setDown(true, veterans...)
	for _, h := range veterans {
		h.deposits = nil
	}
	w.goBack(map[string][]byte{})
	w.join(3)
	setDown(false, veterans[slices.IndexFunc(veterans, func(h *host) bool { return !slices.Contains(holders, h) })])
	w.run(time.Minute)
	w.wantNoWordOn("players")
	w.Escrow.Trust() // which ends the wait for a deposit, and not the roll call
	w.run(time.Minute)
	w.wantNoWordOn("players")
	setDown(false, veterans...)
	w.run(5 * time.Second)
	w.wantSameTable(was)
}

// The nodes that the old catalog names have been emptied, so by its map the partition is beyond repair.
func TestAnOldCatalogFindsAMovedPartitionThroughItsFollowers(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("players", 1)
	g, former := w.groups[0], w.holders(w.groups[0])
	w.missing(func() {
		for _, h := range former {
			if _, err := w.ChangeNode(w.clock, &wire.NodeChange{Address: h.id.Address, Action: wire.NodeChange_DRAIN}); err != nil {
				t.Fatal(err)
			}
		}
		w.run(time.Minute)
		for _, h := range former {
			h.id, h.full = &wire.Identity{Address: h.id.Address, Store: h.id.Store + 100, Boot: h.id.Boot + 100}, true
			clear(h.directories)
			delete(g.created, h.id.Address)
		}
	})
	leader := w.host(w.leader(g).Address)
	w.forgetful, leader.cutOff = true, true
	w.run(10 * time.Second)
	w.wantNoChange()
	leader.cutOff = false
	w.run(10 * time.Second)
	w.wantTrueMap("players")
	w.update(budgets(2))
	w.wantSettings("", 2)
}

func TestLateCopiesAreRefusedIfTheCatalogHasMissedATablesWholeLife(t *testing.T) {
	w := newWorld(t, 3)
	began := int64(someDateMs)
	w.cfg.Date = func() int64 { return began + w.clock.Milliseconds() }
	liveAndDie := func() {
		w.activeTable("players", 1)
		w.must(w.DeleteTable(w.clock, w.call(), "players"))
		w.run(time.Second)
	}
	wantBarred := func(when, name string, barred bool) {
		t.Helper()
		signed := began - someDateMs - 1000
		w.failOver()
		w.run(time.Second)
		w.wantAttempt(when, signedAt(when, time.Duration(signed)*time.Millisecond), !barred, map[bool]codes.Code{true: codes.Unknown}[barred])
		w.must(w.CreateTable(w.clock, w.call(), 0, spec(name, 1)))
		w.run(5 * time.Second)
		earlier := w.Routes(name).Earlier
		if latecopy.BarsCopy(earlier, &wire.Request{SignedMs: someDateMs + signed}) != barred || latecopy.BarsCopy(earlier, &wire.Request{SignedMs: began + 1000}) {
			t.Errorf("%s, the next table refuses %v", when, earlier)
		}
	}
	liveAndDie()
	w.losing(func() { began += 60_000 })
	wantBarred("after a power cut", "first", false)
	w.losing(func() { liveAndDie(); began += 60_000 })
	wantBarred("after going back", "players", true)
	w.losing(func() { began += 60_000 })
	wantBarred("after the next power cut", "third", false)
}

// It was paused before the deletion, and wakes as the catalog goes back. The others have dropped the table, and so say nothing of it.
func TestADeposedLeaderBringsNoDeletedTableBack(t *testing.T) {
	w := newWorld(t, 3)
	id := w.activeTable("players", 1).Id
	g := w.groups[0]
	paused := w.host(w.leader(g).Address)
	stale := w.status(g, paused.id.Address)
	w.missing(func() {
		paused.down = true
		w.run(silence + time.Second)
		w.must(w.DeleteTable(w.clock, w.call(), "players"))
		w.run(5 * time.Second)
	})
	for _, h := range w.hosts {
		report := &wire.NodeReport{Node: h.id, Full: true}
		if h == paused {
			report.Led, report.Directories = []*wire.PartitionStatus{stale}, map[uint64]uint64{id: 1}
		}
		w.Report(w.clock, report)
	}
	w.round()
	_, err := w.DescribeTable("players")
	wantCode(t, "describing it", err, codes.NotFound)
}

// K14. The follower has restarted, and has yet to apply the change again.
func TestADeposedLeaderAndAFollowerThatIsBehindMakeNoCatalogSure(t *testing.T) {
	for _, w := range []*world{newWorld(t, 3), newWorldOf03(t, 3)} {
		id := w.activeTable("players", 1).Id
		g := w.groups[0]
		paused := w.host(w.leader(g).Address)
		stale := w.status(g, paused.id.Address)
		w.missing(func() {
			paused.down = true
			w.run(silence + time.Second)
			w.must(w.askToUpdate(budgets(2)))
			w.run(time.Second)
		})
		follower := w.host(w.leader(g).Address)
		behind := &wire.PartitionStatus{Route: &wire.Route{Desc: g.desc, Term: g.term}, SettingsVersion: stale.SettingsVersion}
		for ; w.clock < 3*silence; w.clock += reviewEvery {
			for h, led := range map[*host][]*wire.PartitionStatus{paused: {stale}, follower: nil} {
				w.Report(w.clock, &wire.NodeReport{
					Node: h.id, Full: true, Led: led, Deposits: h.deposits,
					Directories: map[uint64]uint64{id: 1}, SettingsVersions: map[uint64]uint64{id: stale.SettingsVersion},
				})
			}
			for _, c := range w.commit() {
				var result *wire.AdminResult
				if status := (map[*host]*wire.PartitionStatus{paused: stale, follower: behind})[w.host(c.Address)]; status != nil {
					result = &wire.AdminResult{Status: wire.AdminResult_OK, Partitions: []*wire.PartitionStatus{status}}
				}
				w.Answer(w.clock, c, result)
			}
			w.wantNoChange()
			_, err := w.DescribeTable("players")
			wantCode(t, "describing it", err, codes.Unavailable)
		}
	}
}

// K14.
func TestAQuestionThatFailedBringsNoDeletedTableBack(t *testing.T) {
	withAndWithoutEscrow(t, 3, func(w *world) {
		w.activeTable("players", 1)
		w.losing(func() {
			w.must(w.DeleteTable(w.clock, w.call(), "players"))
			w.run(5 * time.Second)
			w.deliver = func(Command) bool { return false }
		})
		if w.of03 {
			w.wantNoChange()
			_, err := w.CreateTable(w.clock, w.call(), 0, spec("players", 1))
			wantCode(w.t, "creating it", err, codes.Unavailable)
		} else { // the escrow has said, so nothing needs asking
			_, err := w.DescribeTable("players")
			wantCode(w.t, "describing it at once", err, codes.NotFound)
		}
		w.deliver = nil
		w.run(2 * time.Second)
		_, err := w.DescribeTable("players")
		wantCode(w.t, "describing it", err, codes.NotFound)
	})
}

// K23. The escrow shows that the catalog has missed nothing, just as it does after a plain reboot.
func TestNoNameIsFreeBesideAbsentNodesThoughTheKeepersHaveGoneBackWithTheCatalog(t *testing.T) {
	w := newWorld(t, 9)
	w.run(2 * silence)
	copies := map[*host]*wire.Deposits{}
	for _, h := range w.hosts {
		copies[h] = h.deposits.CloneVT()
	}
	var was *wire.Table
	w.losing(func() {
		was = w.activeTable("players", 1)
		setDown(true, w.holders(w.groups[0])...)
		for _, h := range w.hosts {
			if !h.down {
				h.deposits = copies[h]
			}
		}
	})
	wantCode(t, "giving out keys", w.Escrow.CheckCaughtUp(), codes.OK)
	w.wantNoWordOn("players")
	setDown(false, w.hosts...)
	w.run(2 * silence)
	w.wantSameTable(was)
}

// newProvingWorld has nodes that say which incarnation they are of.
func newProvingWorld(t *testing.T, nodes int) *world {
	w := newWorld(t, nodes)
	for _, h := range w.hosts {
		h.firstBoot, h.full = h.id.Boot, true
	}
	w.run(2 * silence)
	return w
}

// restart begins the host's next run. One that has lost its mark begins an incarnation, and may be on any copy of its disk.
func (h *host) restart(w *world, marked bool) {
	h.id, h.full = h.id.CloneVT(), true
	if h.id.Boot++; !marked {
		h.id.Boot = w.cfg.Rand.Uint64()
		h.firstBoot = h.id.Boot
	}
}

func (w *world) keepers() (hosts []*host) {
	for _, k := range w.Escrow.record.Keepers.Present {
		hosts = append(hosts, w.host(k.Address))
	}
	return hosts
}

// K23. Control's machines reboot, again and again, while three keepers and another node are down.
func TestAQuorumOfKeepersThatProveTheirDisksEndsTheRollCall(t *testing.T) {
	w := newProvingWorld(t, 12)
	keepers := w.keepers()
	keepers[3].restart(w, true)
	keepers[4].restart(w, false) // it has proved nothing until it is sent the escrow again
	w.run(time.Second)
	setDown(true, keepers[0], keepers[1], keepers[2], w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return !slices.Contains(keepers, h) })])
	for _, name := range []string{"first", "second"} {
		w.goBack(w.catalog)
		w.run(silence + time.Second)
		w.activeTable(name, 1)
		w.failOver()
		w.run(silence + time.Second)
		w.activeTable(name+"-after-an-election", 1)
		wantCode(t, "listing", w.CheckComplete(w.ListTables(w.clock, &wire.ListTablesRequest{})), codes.OK)
	}
}

func TestKeepersEndNoRollCallUnlessTheyProveThatNothingWasMissed(t *testing.T) {
	// hide makes a table, and takes its nodes away.
	hide := func(w *world) *wire.Table {
		was := w.activeTable("players", 1)
		setDown(true, w.holders(w.groups[0])...)
		return was
	}
	// goBackWithKeepers also puts every node that is up on a copy from before the table.
	goBackWithKeepers := func(w *world) (was *wire.Table) {
		copies := map[*host]*wire.Deposits{}
		for _, h := range w.hosts {
			copies[h] = h.deposits.CloneVT()
		}
		w.losing(func() {
			was = hide(w)
			for _, h := range w.hosts {
				if !h.down {
					h.deposits = copies[h]
					h.restart(w, false)
				}
			}
		})
		return was
	}
	for name, story := range map[string]func(*world) *wire.Table{
		"the catalog has missed a table": func(w *world) (was *wire.Table) {
			w.losing(func() { was = hide(w) })
			return was
		},
		"the keepers have gone back with it": goBackWithKeepers,
		"they prove their disks at the next founding": func(w *world) *wire.Table {
			was := goBackWithKeepers(w)
			w.losing(func() {})
			return was
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newProvingWorld(t, 12)
			was := story(w)
			wantCode(t, "giving out keys", w.Escrow.CheckCaughtUp(), codes.OK)
			w.wantNoWordOn("players")
			setDown(false, w.hosts...)
			w.run(2 * silence)
			w.wantSameTable(was)
		})
	}
}
