package controller

import (
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// startFalsely has an empty catalog hear three new nodes and no others, and returns those others.
func (w *world) startFalsely() (veterans []*host) { return w.emptyBeside(3) }

func (w *world) emptyBeside(newNodes int) (veterans []*host) {
	veterans = slices.Clone(w.hosts)
	setDown(true, veterans...)
	w.goBack(map[string][]byte{})
	w.join(newNodes)
	w.run(silence)
	return veterans
}

func (w *world) beginSet(id string) *wire.BackupSet {
	w.t.Helper()
	set := &wire.BackupSet{Id: id}
	_, err := answer(w, w.origin(), func() (*wire.BackupSet, error) { return set, w.BackupSets.Begin(w.clock, set) })
	wantCode(w.t, "beginning a set", err, codes.OK)
	return set
}

func (w *world) wantKept(set *wire.BackupSet, keys ...string) {
	w.t.Helper()
	wantCode(w.t, "giving out keys", w.Escrow.CheckCaughtUp(), codes.OK)
	if !w.BackupSets.IsCurrent(set) || slices.ContainsFunc(keys, func(id string) bool { return w.Keys.index(id) < 0 }) {
		w.t.Errorf("the set is %v, and the keys are %v", w.BackupSets.Current(), w.Keys.List())
	}
}

// D212. One of the earlier keepers may also sleep through it all, and be the first to report.
func TestNoFoundingFollowsTheEscrowThatAFalseStartHasTakenOver(t *testing.T) {
	for _, sleepers := range []int{0, 1} {
		oldAndEmpty(t, 9, func(w *world, missing func(func())) {
			w.mustMakeKey("earlier")
			setDown(false, w.startFalsely()[sleepers:]...)
			w.run(2 * silence)
			var set *wire.BackupSet
			missing(func() {
				w.mustMakeKey("later")
				set = w.beginSet("set")
				setDown(false, w.hosts...)
			})
			w.run(2 * silence)
			w.wantKept(set, "earlier", "later")
			w.losing(func() {})
			w.wantKept(set, "earlier", "later")
		})
	}
}

func TestAChangeOutlastsItsCatalogAfterAFalseStart(t *testing.T) {
	w := newWorld(t, 9)
	setDown(false, w.startFalsely()[1:]...)
	w.run(2 * silence)
	w.activeTable("players", 1)
	w.losing(func() {
		w.deliver = func(c Command) bool { return c.Op.GetConfigure() == nil }
		w.must(w.askToUpdate(budgets(2)))
		w.deliver = nil
		setDown(false, w.hosts...)
	})
	w.wantSettings("", 2)
}

func TestEitherFolderKeepsEitherSetHoweverManyNodesAFalseStartHasMet(t *testing.T) {
	for met := range 10 {
		for _, trueFolder := range []bool{false, true} {
			for _, earlierSet := range []bool{false, true} {
				w := newWorld(t, 9)
				w.mustMakeKey("earlier")
				var set *wire.BackupSet
				if earlierSet {
					set = w.beginSet("set")
				}
				folder := maps.Clone(w.catalog)
				setDown(false, w.startFalsely()[9-met:]...)
				w.run(2 * silence)
				w.mustMakeKey("later")
				if !earlierSet {
					set = w.beginSet("set")
				}
				if !trueFolder {
					folder = w.catalog
				}
				setDown(false, w.hosts...)
				w.goBack(folder)
				w.run(2 * silence)
				if w.wantKept(set, "earlier", "later"); t.Failed() {
					t.Fatalf("nodes met: %d; on the true folder: %t; the set is the earlier catalog's: %t", met, trueFolder, earlierSet)
				}
			}
		}
	}
}

// D210 and D199.
func TestARunningRouterIsBelievedByALaterControllerAndAfterAFalseStart(t *testing.T) {
	for name, c := range map[string]struct {
		callsFirst bool
		then       func(*world)
	}{
		"election":                 {true, (*world).failOver},
		"founding":                 {true, func(w *world) { w.goBack(w.catalog) }},
		"false start":              {false, func(w *world) { w.mustMakeKey("later") }},
		"false start and election": {false, func(w *world) { w.mustMakeKey("later"); w.failOver() }},
		"false start, call and founding": {false, func(w *world) {
			w.mustMakeKey("later")
			w.Escrow.HearOfEarlierCatalog(w.clock, true)
			w.run(time.Second)
			w.goBack(w.catalog)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			was, veterans := w.activeTable("players", 1), w.hosts
			w.mustMakeKey("earlier")
			set := w.beginSet("set")
			setDown(true, veterans...)
			w.goBack(map[string][]byte{})
			w.Escrow.HearOfEarlierCatalog(w.clock, c.callsFirst)
			w.join(3)
			c.then(w)
			w.run(2 * silence)
			for range 5 {
				w.Escrow.HearOfEarlierCatalog(w.clock, true)
				for range 2 {
					wantCode(t, "giving out keys", w.Escrow.CheckCaughtUp(), codes.Unavailable)
					w.wantNoWordOn("players")
					w.run(silence)
				}
			}
			setDown(false, veterans...)
			w.run(time.Second)
			w.Escrow.HearOfEarlierCatalog(w.clock, true)
			w.run(2 * silence)
			w.wantSameTable(was)
			if w.wantKept(set, "earlier"); !c.callsFirst {
				w.wantKept(set, "later")
			}
		})
	}
}

// The empty nodes have been refilled, and their replicas name the others. So the router's list no longer differs.
func TestARouterIsBelievedThoughTheCatalogHasLearntItsNodesAddresses(t *testing.T) {
	w := newWorld(t, 3)
	for _, h := range w.startFalsely() {
		w.nodes.introduce(w.clock, h.id)
	}
	w.Escrow.HearOfEarlierCatalog(w.clock, false)
	w.run(2 * silence)
	wantCode(t, "giving out keys", w.Escrow.CheckCaughtUp(), codes.Unavailable)
}

func TestAfterARebootOnlyARouterThatHasKnownAnEarlierEscrowIsBelieved(t *testing.T) {
	w := newWorld(t, 3)
	was, first := w.activeTable("players", 1), w.Escrow.Origin()
	w.mustMakeKey("earlier")
	folder := maps.Clone(w.catalog)
	veterans := w.startFalsely()
	second := w.Escrow.Origin()
	hear := func(origin uint64, want codes.Code) {
		t.Helper()
		for range 4 {
			w.Escrow.HearOfEarlierFounding(w.clock, origin, true)
			w.run(silence)
		}
		wantCode(t, "giving out keys", w.Escrow.CheckCaughtUp(), want)
	}
	w.goBack(w.catalog)
	hear(second, codes.OK)
	hear(first, codes.Unavailable)
	w.wantNoWordOn("players")
	setDown(false, veterans...)
	hear(first, codes.OK)
	w.wantSameTable(was)
	w.wantRoutersToGet("first", "earlier")

	w.goBack(folder) // which was presumed to be a new cluster's too, and rightly
	hear(second, codes.OK)
	hear(first, codes.OK)
}

// D223.
func TestUndoingAFalseStartSendsTheKeepersNoneOfItsDeposits(t *testing.T) {
	w := newWorld(t, 5)
	w.mustMakeKey("earlier")
	w.cfg.Founding += 100
	veterans := w.startFalsely()
	setDown(true, w.hosts...)
	w.Escrow.HearOfEarlierCatalog(w.clock, true)
	setDown(false, veterans...)
	w.run(3 * silence)
	w.goBack(map[string][]byte{})
	w.run(3 * silence)
	w.wantRoutersToGet("first", "earlier")
}

func TestTwoEmptyNodesDoNotPassForANewClusterThoughNoRouterIsRunning(t *testing.T) {
	w := newWorld(t, 3)
	was := w.activeTable("players", 1)
	w.mustMakeKey("earlier")
	veterans := w.emptyBeside(2)
	w.run(time.Minute)
	_, err := w.DescribeTable("players")
	wantCode(t, "describing it", err, codes.Unavailable)
	wantCode(t, "giving out keys", w.Escrow.CheckCaughtUp(), codes.Unavailable)
	setDown(false, veterans...)
	w.run(2 * silence)
	w.wantSameTable(was)
	w.wantRoutersToGet("first", "earlier")
}

// The twin of the next test: its control has the same folder and flags, and hears the same.
func TestANewClusterServesOnceItsThirdNodeHasReported(t *testing.T) {
	w := newWorld(t, 0)
	w.emptyBeside(2)
	w.join(1)
	w.wantRoutersToGet("first")
	w.activeTable("players", 1)
}

func TestThreeEmptyNodesDoNotPassForANewClusterThoughNoRouterIsRunning(t *testing.T) {
	if knownbug.Fails(t, "D199", "describing it") {
		return
	}
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.startFalsely()
	_, err := w.DescribeTable("players")
	wantCode(t, "describing it", err, codes.Unavailable)
}

func TestAFalseStartDeniesNoTableOnceOneOldNodeHasReported(t *testing.T) {
	w := newWorld(t, 9)
	was := w.activeTable("players", 1)
	holders := w.holders(w.groups[0])
	others := slices.DeleteFunc(w.startFalsely(), func(h *host) bool { return slices.Contains(holders, h) })
	setDown(false, others[0])
	w.run(2 * silence)
	_, err := w.DescribeTable("players")
	wantCode(t, "describing it", err, codes.Unavailable)
	w.failOver()
	w.run(2 * silence)
	w.wantNoWordOn("players")
	setDown(false, w.hosts...)
	w.run(2 * silence)
	w.wantSameTable(was)
	w.activeTable("other", 1)
}
