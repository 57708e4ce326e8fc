package controller

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// An upgrade is a controller that hears only of its members' levels.
type upgrade struct {
	*Controller
	now     time.Duration
	records map[string][]byte
}

// open elects a controller whose own folder has no level.
func (u *upgrade) open() (err error) {
	u.now = 0
	u.Controller, err = Open(Config{
		Policy: Policy{Grace: time.Hour}, Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
		Level: level.NewGate(0), FirstKey: &wire.AccessKey{Id: "root"},
	}, u.records)
	return err
}

func newUpgrade(t *testing.T) *upgrade {
	u := &upgrade{records: map[string][]byte{}}
	if err := u.open(); err != nil {
		t.Fatal(err)
	}
	return u
}

func levels(current, newest level.Level) *wire.Levels {
	return &wire.Levels{Current: uint32(current), Newest: uint32(newest)}
}

// hear lets a second pass, in which each node reports. It returns the level that others may then be told.
func (u *upgrade) hear(nodes ...*wire.Levels) level.Level {
	u.now += time.Second
	for i, l := range nodes {
		u.Report(u.now, &wire.NodeReport{Node: &wire.Identity{Address: fmt.Sprint("node-", i), Store: uint64(i + 1)}, Full: true, Levels: l})
	}
	out := u.Flush(u.now)
	maps.Copy(u.records, out.Records)
	return out.Level
}

const older = level.Oldest

func TestAClusterWithNoLevelTakesTheNewestThatAllSupport(t *testing.T) {
	for _, least := range []level.Level{older, level.Newest} {
		u := &upgrade{records: map[string][]byte{keyringKey: {}}} // it has been founded
		if err := u.open(); err != nil {
			t.Fatal(err)
		}
		if got := u.hear(); got != 0 {
			t.Errorf("it took level %d before it had heard of a node", got)
		}
		if got := u.hear(levels(0, level.Newest), levels(0, least)); got != least {
			t.Errorf("it took level %d, not %d", got, least)
		}
		if err := u.Levels.Require(u.now, level.Newest); (err == nil) != (least == level.Newest) {
			t.Errorf("at level %d: %v", least, err)
		}
	}
}

func TestAStoppedClusterBelowTheOldestLevelTakesTheNewest(t *testing.T) {
	stored, _ := (&wire.ClusterLevel{Level: uint32(level.Oldest - 1)}).MarshalVT()
	u := &upgrade{records: map[string][]byte{levelKey: stored, keyringKey: {}}}
	if err := u.open(); err != nil || u.hear() != 0 {
		t.Fatalf("before it has heard of a node, it is at level %d: %v", u.hear(), err)
	}
	if got := u.hear(levels(0, level.Newest)); got != level.Newest {
		t.Errorf("it took level %d", got)
	}
}

// H421. Replaced machines run the new release, and have no level in their folders.
func TestAnEmptyCatalogBesideEmptyNodesFinishesNoUpgrade(t *testing.T) {
	empty, veteran := levels(0, level.Newest), levels(older, older)
	u := newUpgrade(t)
	for range 10 {
		if got := u.hear(empty, empty, empty); got != 0 {
			t.Fatalf("it took level %d, though the cluster's other nodes may be silent", got)
		}
	}
	if got := u.hear(empty, empty, empty, veteran); got != older {
		t.Errorf("beside a node of the release before, it is at level %d", got)
	}
}

// foundWithNoLevel makes a new cluster, in which meanwhile passes the time before the founding.
func foundWithNoLevel(t *testing.T, meanwhile func(*world)) *world {
	w := newWorld(t, 3)
	w.cfg.Level, w.catalog = level.NewGate(0), map[string][]byte{}
	for _, h := range w.hosts {
		h.nodes, h.deposits = nil, nil
	}
	w.failOver()
	meanwhile(w)
	wantCode(t, "founding", w.found(3), codes.OK)
	for _, h := range w.hosts { // between two of the controller's reviews
		w.Report(w.clock, &wire.NodeReport{Node: h.id, Levels: levels(0, level.Newest)})
	}
	return w
}

func TestANewClustersFirstScheduledSetExpires(t *testing.T) {
	w := foundWithNoLevel(t, func(w *world) { w.runSchedule(silence, 1) })
	if set := w.runSchedule(time.Second, 1); set.GetKeepMs() != 1 {
		t.Errorf("the first set is %v", set)
	}
}

func TestANewClusterHasItsLevelByItsFirstTable(t *testing.T) {
	w := foundWithNoLevel(t, func(w *world) { w.run(silence) })
	w.must(w.CreateTable(w.clock, w.call(), 0, &wire.Table{
		Name: "players", PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, Billing: &wire.Billing{ReadUnits: 1, WriteUnits: 1},
	}))
	if got := w.Levels.current; got != level.Newest {
		t.Errorf("its partitions are made at level %d", got)
	}
}

func TestOnlyAnOperatorFinishesAnUpgradeAndOnlyOnceAllCan(t *testing.T) {
	u, before, after := newUpgrade(t), levels(older, older), levels(older, level.Newest)
	wantObstacle := func(reason string) {
		t.Helper()
		if err := u.Levels.Finish(u.now, level.Newest); err == nil || !strings.Contains(err.Error(), reason) {
			t.Fatalf("want %q: %v", reason, err)
		}
	}
	u.hear(before, before, before)
	u.hear(after, after, before)
	wantObstacle("node-2 supports levels up to")
	u.ReportMember(u.now, &wire.MemberReport{Member: &wire.Process{Address: "router-0", Levels: after}})
	for range 5 {
		if got := u.hear(after, after, after); got != older {
			t.Fatalf("it went to level %d by itself", got)
		}
	}
	wantObstacle("router-0 is down")
	if err := u.open(); err != nil {
		t.Fatal(err)
	}
	wantObstacle("node-0 is down") // a successor has yet to hear from it
	u.hear(after, after, after)
	u.ReportMember(u.now, &wire.MemberReport{Member: &wire.Process{Address: "router-0", Levels: after}})
	if err := u.Levels.Finish(u.now, level.Newest+1); err == nil {
		t.Error("it went to a level that nobody supports")
	}
	if err := u.Levels.Finish(u.now, level.Newest); err != nil || u.hear() != level.Newest {
		t.Fatal(err)
	}
	if err := u.open(); err != nil || u.hear() != level.Newest {
		t.Errorf("a successor has lost the level: %v", err)
	}
}

func TestACatalogThatIsBehindTakesItsLevelFromTheFolders(t *testing.T) {
	before, after, finished, later := levels(older, older), levels(older, level.Newest), levels(level.Newest, level.Newest), levels(level.Newest+1, level.Newest+1)
	for name, c := range map[string]struct {
		nodes []*wire.Levels
		want  level.Level
	}{
		"an upgrade that isn't finished":    {[]*wire.Levels{after, after, after}, older},
		"one has heard that it is":          {[]*wire.Levels{finished, after, after}, level.Newest},
		"one says so, and would stop two":   {[]*wire.Levels{finished, before, before}, older},
		"most say so, beside a straggler":   {[]*wire.Levels{finished, finished, before}, level.Newest},
		"one says that control is too old":  {[]*wire.Levels{later, after, after}, older},
		"most say that control is too old ": {[]*wire.Levels{later, later, after}, level.Newest + 1},
	} {
		u := newUpgrade(t)
		u.hear(before, before, before)
		if got := u.hear(c.nodes...); got != c.want {
			t.Errorf("%s: level %d, not %d", name, got, c.want)
		}
		if err := u.open(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if got := newUpgrade(t).hear(after, after, after); got != older {
		t.Errorf("a catalog that was lost during an upgrade finished it, at level %d", got)
	}
}

func TestACatalogOfALaterReleaseIsRefused(t *testing.T) {
	later, _ := (&wire.ClusterLevel{Level: uint32(level.Newest + 1)}).MarshalVT()
	for key, value := range map[string][]byte{levelKey: later, "streams/1": nil} {
		if err := (&upgrade{records: map[string][]byte{key: value}}).open(); !errors.Is(err, level.ErrUnknown) {
			t.Errorf("%s: %v", key, err)
		}
	}
}

// A router has run on through a second founding, and taken that cluster's level.
func TestAnotherClustersRouterFinishesNoUpgrade(t *testing.T) {
	u, after := newUpgrade(t), levels(older, level.Newest)
	u.hear(levels(older, older), levels(older, older), levels(older, older))
	for range 5 {
		u.ReportMember(u.now, &wire.MemberReport{Member: &wire.Process{Address: "router-0", Levels: levels(level.Newest, level.Newest)}, Cluster: 1})
		if got := u.hear(after, after, after); got != older {
			t.Fatalf("it went to level %d", got)
		}
	}
}
