package controller

import (
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
)

// records returns what the catalog holds of tables and their partitions.
func (w *world) records() map[string]string {
	records := map[string]string{}
	for key, value := range w.catalog {
		if strings.HasPrefix(key, partitionPrefix) || strings.HasPrefix(key, tablePrefix) {
			records[key] = string(value)
		}
	}
	return records
}

// wantTrueMap checks that routers are told of the groups as they are.
func (w *world) wantTrueMap(name string) {
	w.t.Helper()
	routes := w.Routes(name).Routes
	for _, route := range routes {
		if g := w.group(route.Desc.Table, route.Desc.First); !g.desc.EqualVT(route.Desc) || route.Term != g.term {
			w.t.Errorf("the map has %v in place of %v, in term %d", route, g.desc, g.term)
		}
	}
	if len(routes) != len(w.groups) {
		w.t.Errorf("the map has %d partitions, of %d", len(routes), len(w.groups))
	}
}

// forge returns the group's status, changed.
func (w *world) forge(g *group, change func(*wire.PartitionStatus)) *wire.PartitionStatus {
	status := w.status(g, w.leader(g).Address).CloneVT()
	change(status)
	return status
}

func farAhead(s *wire.PartitionStatus) {
	s.Route.Desc.Generation, s.Route.Desc.Members[0].Address = 1<<60, "nowhere"
}

func TestAFalseReportChangesNoRecord(t *testing.T) {
	for name, lie := range map[string]func(*wire.PartitionStatus){
		"a generation far ahead": farAhead,
		"a split":                func(s *wire.PartitionStatus) { s.Route.Desc.Generation++; s.Route.Desc.Last /= 2 },
		"other members":          func(s *wire.PartitionStatus) { s.Route.Term++; s.Route.Desc.Members[1].Address = "nowhere" },
		"no members":             func(s *wire.PartitionStatus) { s.Route.Desc.Generation++; s.Route.Desc.Members = nil },
		"an inverted range":      func(s *wire.PartitionStatus) { s.Route.Desc.Generation++; s.Route.Desc.First, s.Route.Desc.Last = 9, 3 },
		"the last settings":      func(s *wire.PartitionStatus) { s.SettingsVersion = math.MaxUint64 - 1 },
		"a deletion":             func(s *wire.PartitionStatus) { s.Deleted = true },
		"later settings":         func(s *wire.PartitionStatus) { s.SettingsVersion += 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			table, g := w.activeTable("players", 1), w.groups[0]
			before := w.records()
			for _, h := range w.hosts { // its leader, its followers, and a stranger
				status := []*wire.PartitionStatus{w.forge(g, lie)}
				w.Report(w.clock, &wire.NodeReport{Node: h.id, Led: status})
				w.run(time.Second)
				w.Report(w.clock, &wire.NodeReport{Node: h.id, Leaderless: status, Full: true, Directories: map[uint64]uint64{table.Id: math.MaxUint64 - 1}})
				w.run(time.Second)
			}
			if w.wantTrueMap("players"); !maps.Equal(w.records(), before) {
				t.Error("the records have changed")
			}
			w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", Billing: &wire.Billing{ReadUnits: 2, WriteUnits: 2}}))
			if w.run(time.Second); g.settings.Version != 1<<versionShift+2 {
				t.Errorf("the next settings are %v", g.settings)
			}
		})
	}
}

func TestATrueReportCountsThoughItsQuestionIsLostOrLate(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.deliver = func(Command) bool { return false }
	upper := w.split(w.groups[0])
	w.run(time.Second)
	w.deliver = nil
	w.run(2 * resyncEvery)
	w.wantTrueMap("players")

	upper.amend()
	w.report()
	questions := w.commit()
	answer := w.perform(w.host(questions[0].Address), questions[0].Op)
	upper.load = 7
	w.report()
	w.Answer(w.clock, questions[0], answer)
	if load := w.must(w.DescribeTable("players")).Load; load != 7 {
		t.Errorf("the load is %v, and the latest report said 7", load)
	}
}

// watchAdvice returns a function that reports whether control has advised rebuild-map since.
func (w *world) watchAdvice() (advised func() bool) {
	var log strings.Builder
	w.confirmations.log = slog.New(slog.NewTextHandler(&log, nil))
	return func() bool { return strings.Contains(log.String(), "rebuild-map") }
}

func TestNoRebuildIsAdvisedForAMapThatMendsItself(t *testing.T) {
	for name, mishap := range map[string]func(*world){
		"the replica has moved away before it is asked": func(w *world) {
			w.report()
			for _, question := range w.commit() {
				w.Answer(w.clock, question, &wire.AdminResult{Status: wire.AdminResult_OK})
			}
		},
		"questions are lost for a minute": func(w *world) {
			w.deliver = func(Command) bool { return false }
			w.run(time.Minute)
			w.deliver = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			w.activeTable("players", 1)
			advised := w.watchAdvice()
			for range 2 { // the first must not count against the second
				w.groups[0].amend()
				mishap(w)
				w.run(time.Minute)
				w.wantTrueMap("players")
			}
			if advised() {
				t.Error("control advised rebuild-map")
			}
		})
	}
}

func TestARebuildIsAdvisedForAMapThatStaysWrong(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("players", 1)
	advised, g := w.watchAdvice(), w.groups[0]
	old, moved := g.desc.CloneVT(), g.amend()
	moved.Members, g.created, w.forgetful = nil, map[string]bool{}, true
	for _, h := range w.hosts { // the partition has left every node that control would ask
		if old.MemberOn(h.id.Store) == nil {
			moved.Members = append(moved.Members, &wire.Member{Replica: moved.NextReplica, Store: h.id.Store, Address: h.id.Address})
			moved.NextReplica++
			g.created[h.id.Address] = true
		}
	}
	if w.run(stuckAfter + 2*resyncEvery); !advised() {
		t.Error("control gave no advice")
	}
}

func TestNoReplicaIsToldThatNothingIsNewerWhileAReportIsHeld(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	g := w.groups[0]
	stale := w.forge(g, func(s *wire.PartitionStatus) { s.Leading, s.NeedsControl = false, true })
	g.amend()
	w.report()
	w.Report(w.clock, &wire.NodeReport{Node: w.host(g.desc.Members[2].Address).id, Leaderless: []*wire.PartitionStatus{stale}})
	if slices.ContainsFunc(w.commit(), func(c Command) bool { return c.Op.GetCollect() != nil }) {
		t.Error("it was sent the old descriptor as the newest")
	}
}

// The move ends, and the two voters that made it come back on old disks, before any report has told of it.
func TestControlVouchesForNoDescriptorThatAMoveMayHaveOutdated(t *testing.T) {
	for _, moved := range []bool{true, false} {
		w := newWorld(t, 4)
		w.activeTable("players", 1)
		g := w.groups[0]
		old := g.desc
		asker := w.host(old.Members[1].Address)
		newcomer := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return old.MemberOn(h.id.Store) == nil })]
		if err := w.MovePartition(w.clock, &wire.PartitionMove{Table: "players", Partition: old.Id, From: old.Members[2].Address, To: newcomer.id.Address}); err != nil {
			t.Fatal(err)
		}
		for _, c := range w.commit() {
			if moved {
				w.perform(w.host(c.Address), c.Op)
			}
		}
		w.failOver()
		var told []uint64
		w.deliver = func(c Command) bool {
			if desc := c.Op.GetCollect(); desc != nil {
				told = append(told, desc.Generation)
				if c.Op.VouchedTo != asker.id.Boot {
					t.Errorf("control vouched to run %d, want %d", c.Op.VouchedTo, asker.id.Boot)
				}
			}
			return true
		}
		ask := func() {
			for range 10 {
				w.clock += time.Second
				if !newcomer.down {
					w.Report(w.clock, &wire.NodeReport{Node: newcomer.id})
				}
				w.Report(w.clock, &wire.NodeReport{Node: asker.id, Leaderless: []*wire.PartitionStatus{{Route: &wire.Route{Desc: old}, NeedsControl: true}}})
				w.round()
			}
		}
		newcomer.down = true
		if ask(); told != nil {
			t.Fatalf("with the newcomer down, control vouched for generations %v", told)
		}
		if waiting := w.DescribeCluster(w.clock).Waiting; len(waiting) != 2 || !strings.Contains(waiting[0], "confirms no change") || !strings.Contains(waiting[1], "word from "+newcomer.id.Address) {
			t.Errorf("the status says %q", waiting)
		}
		newcomer.down = false
		if ask(); !slices.Equal(slices.Compact(told), []uint64{g.desc.Generation}) {
			t.Errorf("control vouched for generations %v, want %d", told, g.desc.Generation)
		}
	}
}

func TestASpoiledMapIsRebuiltFromTheNodes(t *testing.T) {
	w := newWorld(t, 6)
	table := w.activeTable("players", 1)
	lower := w.groups[0]
	w.split(w.split(lower))
	w.run(time.Second)
	spoiled := w.forge(lower, farAhead).Route.Desc
	spoiled.Last, spoiled.Members = math.MaxUint64, spoiled.Members[:1]
	for key := range w.records() {
		if strings.HasPrefix(key, partitionPrefix) {
			w.catalog[key], _ = spoiled.MarshalVT()
		}
	}
	w.failOver()
	w.run(time.Second)
	rebuild := func() error {
		r, err := w.BeginMapRebuild(w.clock, "players")
		wantCode(t, "asking", err, codes.OK)
		w.round()
		<-r.Done
		_, err = w.FinishMapRebuild(w.clock, r)
		w.run(time.Second)
		return err
	}

	created, before := lower.created, w.records()
	lower.created = nil // it has no leader
	if wantCode(t, "with a gap", rebuild(), codes.FailedPrecondition); !maps.Equal(w.records(), before) {
		t.Error("a rebuild that failed has changed the records")
	}

	lower.created = created
	cursor := w.Cursor()
	wantCode(t, "rebuilding", rebuild(), codes.OK)
	w.wantTrueMap("players")
	if changes := w.Changes(cursor).Tables; len(changes) != 1 || changes[0].MapVersion != 1 {
		t.Errorf("routers hear of %v", changes)
	}
	w.failOver()
	w.run(time.Second)
	if w.wantTrueMap("players"); slices.Contains(w.tables.byID[table.Id].Directory.Hosts, "nowhere") {
		t.Error("the directory still has the false node")
	}
}
