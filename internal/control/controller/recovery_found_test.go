package controller

import (
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// emptyBeside has an empty catalog hear some new nodes and no others, and returns those others.
func (w *world) emptyBeside(newNodes int) (veterans []*host) {
	veterans = slices.Clone(w.hosts)
	setDown(true, veterans...)
	w.goBack(map[string][]byte{})
	w.join(newNodes)
	w.run(foundAfter)
	return veterans
}

// replaceDisks gives nodes new, empty stores at the same addresses.
func replaceDisks(hosts ...*host) {
	for _, h := range hosts {
		id := &wire.Identity{Address: h.id.Address, Store: h.id.Store + 1000, Boot: h.id.Boot + 1000}
		*h = host{id: id, zone: h.zone, full: true, directories: map[uint64]*wire.Directory{}, dropped: map[uint64]bool{}}
	}
}

func (w *world) beginSet(id string) *wire.BackupSet {
	w.t.Helper()
	set := &wire.BackupSet{Id: id}
	_, err := answer(w, w.origin(), func() (*wire.BackupSet, error) { return set, w.BackupSets.Begin(w.clock, set) })
	wantCode(w.t, "beginning a set", err, codes.OK)
	return set
}

// wantNoService checks that through an election, and a reboot of control.
func (w *world) wantNoService(status string) {
	w.t.Helper()
	for _, then := range []func(){w.failOver, func() { w.goBack(w.catalog) }, func() {}} {
		w.run(time.Minute)
		w.wantNoWordOn("players")
		wantCode(w.t, "giving out keys", w.Escrow.CheckCaughtUp(), codes.Unavailable)
		w.wantWaiting(status)
		then()
	}
}

func (w *world) wantFoundingRefused() {
	w.t.Helper()
	w.commit()
	wantCode(w.t, "founding", w.found(0), codes.FailedPrecondition)
	if out := w.Flush(w.clock); len(out.Records)+len(out.Commands) > 0 {
		w.t.Errorf("a refused founding has led to %v", out)
	}
}

func TestANewClusterServesOnlyOnceItIsFounded(t *testing.T) {
	w := newWorld(t, 0)
	w.wantWaiting("heatsink found")
	w.join(2)
	w.run(silence)
	wantCode(t, "with two nodes", w.found(0), codes.Unavailable)
	w.join(1)
	w.Escrow.Trust()
	w.wantNoService("heatsink found")
	w.goBack(map[string][]byte{}) // the nodes must not seem to have a past
	w.run(time.Second)
	wantCode(t, "before other nodes can have reported", w.found(0), codes.Unavailable)
	w.run(foundAfter)
	wantCode(t, "without the fourth node", w.found(4), codes.Unavailable)
	wantCode(t, "founding", w.found(0), codes.OK)
	w.wantRoutersToGet("first")
	w.run(time.Second)
	w.wantFoundingRefused()
	w.losing(func() {})
	w.wantFoundingRefused()
	w.activeTable("players", 1)
}

// runSchedule lets time pass while it begins a set whenever one is due, as package backups does. It returns the set in hand.
func (w *world) runSchedule(d time.Duration, dueMs int64) *wire.BackupSet {
	for end := w.clock + d; w.clock < end; w.run(100 * time.Millisecond) {
		if schedule := w.BackupSets.EnsureSchedule(w.clock, 1, dueMs); schedule != nil && schedule.BegunMs < dueMs {
			w.BackupSets.BeginScheduled(w.clock, &wire.BackupSet{Id: "due", CreatedMs: dueMs, KeepMs: 1})
		}
	}
	return w.BackupSets.Current()
}

func TestASetThatIsDueAsTheCatalogCatchesUpIsMade(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.goBack(map[string][]byte{})
	if set := w.runSchedule(silence+5*time.Second, 1); set.GetId() != "due" || set.Status != wire.BackupSet_CREATING || set.KeepMs != 1 {
		t.Errorf("after the catalog was lost, the set in hand is %v", set)
	}
}

func TestAFoundingWhoseAnswerIsLostSucceedsWhenItIsRepeated(t *testing.T) {
	for name, then := range map[string]func(*world){
		"at once":           func(*world) {},
		"never committed":   (*world).failOver,
		"after an election": func(w *world) { w.commit(); w.failOver() },
		"after a reboot":    func(w *world) { w.commit(); w.goBack(w.catalog) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			w.join(3)
			call := w.origin()
			wantCode(t, "the first try", Found(w.Controller, w.clock, call, 3), codes.OK)
			wantCode(t, "before the nodes know", w.Escrow.TakeReceipt()(), codes.Unavailable)
			then(w)
			w.run(2 * silence)
			wantCode(t, "the second try", Found(w.Controller, w.clock, call, 3), codes.OK)
			receipt := w.Escrow.TakeReceipt()
			w.run(time.Second)
			wantCode(t, "its answer", receipt(), codes.OK)
			w.wantFoundingRefused()

			w.goBack(map[string][]byte{}) // with no table, the deposits alone show that there is a cluster
			w.run(2 * silence)
			w.wantFoundingRefused()
			w.wantRoutersToGet("first")
		})
	}
}

// H420. An escrow begins only once there is a level, and that waits for every node which the catalog knows.
func TestAFoundingOutlastsAnElectionBeforeItsFirstDeposit(t *testing.T) {
	w := newWorld(t, 0)
	w.cfg.Level = level.NewGate(0)
	w.failOver()
	setDown(true, w.join(4)[3])
	w.failOver()
	w.run(time.Second)
	wantCode(t, "founding", w.found(3), codes.OK)
	if w.commit(); w.Escrow.record.Origin != 0 {
		t.Fatal("the escrow has begun, so this shows nothing")
	}
	w.failOver()
	w.run(2 * silence)
	w.wantRoutersToGet("first")
}

// H420. Routers get keys as soon as the founding is committed, so from then on it must not rest on the catalog alone.
func TestAFoundingsDepositsGoOutWithItsCommit(t *testing.T) {
	w := newWorld(t, 0)
	w.cfg.Level = level.NewGate(0)
	w.failOver()
	w.join(3)
	w.commit()
	for _, h := range w.hosts { // between two of the controller's reviews
		w.Report(w.clock, &wire.NodeReport{Node: h.id, Levels: levels(0, level.Newest)})
	}
	wantCode(t, "founding", w.found(3), codes.OK)
	w.round()
	w.goBack(map[string][]byte{})
	w.run(2 * silence)
	w.wantRoutersToGet("first")
}

// D199 and H190.
func TestEmptyNodesNeverPassForANewCluster(t *testing.T) {
	for _, empty := range []int{2, 3, 9} {
		w := newWorld(t, 9)
		was := w.activeTable("players", 1)
		w.mustMakeKey("earlier")
		set := w.beginSet("set")
		veterans := w.emptyBeside(empty)
		w.wantNoService("heatsink found")
		setDown(false, veterans[slices.IndexFunc(veterans, func(h *host) bool { return !slices.Contains(w.holders(w.groups[0]), h) })])
		w.wantNoService("yet to hear from")
		w.wantFoundingRefused()
		setDown(false, veterans...)
		w.run(2 * silence)
		w.wantSameTable(was)
		if w.wantRoutersToGet("first", "earlier"); !w.BackupSets.IsCurrent(set) {
			t.Errorf("the set is %v", w.BackupSets.Current())
		}
		w.activeTable("other", 1)
	}
}

// D199. The stale node knows only of keepers that have come back empty.
func TestAStaleNodeBesideEmptyOnesDeniesNoTable(t *testing.T) {
	w := newWorld(t, 3)
	first := w.hosts
	setDown(true, first[2])
	later := w.join(6)
	for _, h := range first {
		_, _ = w.ChangeNode(w.clock, &wire.NodeChange{Address: h.id.Address, Action: wire.NodeChange_DRAIN})
	}
	w.run(time.Minute)
	was := w.activeTable("players", 1)
	setDown(true, later...)
	setDown(false, first[2])
	replaceDisks(first[:2]...)
	w.goBack(map[string][]byte{})
	w.wantNoService("n0, n1")
	setDown(false, later...)
	w.run(2 * silence)
	w.wantSameTable(was)
}

func TestOnlyAnOperatorDoesWithoutMostKeepersDisks(t *testing.T) {
	oldAndEmpty(t, 3, func(w *world, missing func(func())) {
		missing(func() { w.mustMakeKey("later"); replaceDisks(w.hosts[:2]...) })
		w.wantNoService("trust-disks")
		w.wantFoundingRefused()
		w.Escrow.Trust()
		w.run(time.Second)
		w.wantRoutersToGet("first", "later")
		w.mustMakeKey("last")
	})
}

func TestAClusterOfAReleaseWithNoEscrowCountsAsFounded(t *testing.T) {
	w := newWorldOf03(t, 3)
	w.goBack(w.catalog)
	w.wantFoundingRefused()
	w.run(2 * silence)
	w.wantRoutersToGet("first")
	w.activeTable("players", 1)
}

func TestAListOfNodesWithoutADepositEndsNoWait(t *testing.T) {
	w := newWorldOf03(t, 3)
	was := w.activeTable("players", 1)
	w.replaceKey("first", "second") // so that what the nodes tell of is saved in a keyring
	w.goBack(map[string][]byte{})
	w.run(time.Minute)
	w.failOver()
	w.wantFoundingRefused()
	w.run(time.Minute)
	w.wantNoWordOn("other")
	w.wantWaiting("trust-disks")
	w.Escrow.Trust()
	w.run(2 * silence)
	w.wantSameTable(was)
}

func TestAMistakenFoundingLeavesTheOtherNodesUntouched(t *testing.T) {
	w := newWorld(t, 6)
	was := w.activeTable("players", 1)
	w.mustMakeKey("earlier")
	veterans := w.emptyBeside(3)
	wantCode(t, "founding", w.found(0), codes.OK)
	w.mustMakeKey("mistaken")
	var before []host
	for _, h := range veterans {
		before = append(before, *h)
	}
	setDown(false, veterans...)
	w.deliver = func(c Command) bool {
		if slices.Contains(veterans, w.host(c.Address)) {
			t.Fatalf("%s is sent %v", c.Address, c.Op)
		}
		return true
	}
	for _, then := range []func(){w.failOver, func() { w.goBack(maps.Clone(w.catalog)) }, func() {}} {
		w.run(time.Minute)
		w.wantRoutersToGet("first", "mistaken")
		w.wantWaiting("turns away n0, n1, n2, n3, n4, n5")
		then()
	}
	for i, h := range veterans {
		if h.deposits != before[i].deposits || !slices.Equal(h.nodes, before[i].nodes) || w.nodes.byAddress[h.id.Address] != nil {
			t.Errorf("%s has been let in", h.id.Address)
		}
	}

	w.deliver = nil
	replaceDisks(w.hosts[len(veterans):]...)
	w.goBack(map[string][]byte{})
	w.run(2 * silence)
	w.wantSameTable(was)
	w.wantRoutersToGet("first", "earlier")
}

// D1002. Its last try at control's machines, while they were away, has yet to time out.
func TestAFoundingWaitsForANodeThatIsStillDialling(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	veterans := slices.Clone(w.hosts)
	setDown(true, veterans...)
	w.goBack(map[string][]byte{})
	w.join(3)
	w.run(4500*time.Millisecond - w.clock)
	wantCode(t, "founding", w.found(0), codes.Unavailable)
	setDown(false, veterans...)
	w.run(foundAfter)
	w.wantFoundingRefused()
}

// D1001. A node of the second cluster holds a replica of the first one's table, whose descriptor names that one's nodes.
func TestAnotherClustersTableLetsNoneOfItsNodesIn(t *testing.T) {
	for _, away := range []bool{false, true} {
		w := newWorld(t, 6)
		w.activeTable("players", 1)
		g := w.groups[0]
		directory := w.holders(g)[0].directories[g.desc.Table]
		veterans := w.emptyBeside(3)
		wantCode(t, "founding", w.found(0), codes.OK)
		setDown(away, veterans...)
		w.run(2 * silence)
		refilled, m := w.hosts[len(veterans)], g.amend().Members[2]
		m.Store, m.Address = refilled.id.Store, refilled.id.Address
		g.created[m.Address], refilled.directories[g.desc.Table], refilled.full = true, directory, true
		w.run(2 * silence)
		if !away {
			w.wantWaiting("leave it alone")
		}
		_, _ = w.BeginMapRebuild(w.clock, "players")
		w.run(2 * silence)
		if adopted := w.tables.byName["players"] != nil; adopted != away { // nothing shows whose it is while they are away
			t.Errorf("away: %v, adopted: %v", away, adopted)
		}
		setDown(false, veterans...)
		for _, then := range []func(){func() { w.goBack(maps.Clone(w.catalog)) }, func() {}} {
			w.run(time.Minute)
			w.wantWaiting("turns away n0, n1, n2, n3, n4, n5")
			then()
		}
	}
}

// Release 0.4 joined escrows, and a node that was down meanwhile holds the other one.
func TestAKnownNodeWithAnotherEscrowIsLetIn(t *testing.T) {
	other, w := newWorld(t, 3), newWorld(t, 0)
	other.mustMakeKey("other")
	w.goBack(w.catalog) // which gives its escrow another origin
	w.join(3)
	wantCode(t, "founding", w.found(3), codes.OK)
	w.mustMakeKey("own")
	w.losing(func() { w.hosts[0].deposits = other.hosts[0].deposits })
	w.wantRoutersToGet("first", "other", "own")
	if !w.hosts[0].deposits.EqualVT(w.hosts[1].deposits) {
		t.Error("it still holds the other escrow")
	}
}
