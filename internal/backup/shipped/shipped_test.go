package shipped_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/backup/shipped/shippedtest"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// Rounds are hours apart here, so that periods pass quickly.
const hour, day = 60 * 60, 24 * 60 * 60

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var ctx = context.Background()

// A cluster ships tables of one partition and one item, whose value is the second in which it was last written.
type cluster struct {
	bucket  *shippedtest.Memory
	archive *archive.Archive
	store   *shipped.Store
	sweeper *shipped.Sweeper

	second, dateLead int64
	tables           map[uint64]*table
	last, aged       *wire.ShippingManifest
	bases            map[string]*shipped.Base
	edits            []shipped.Edit
}

type table struct {
	days   uint32
	idle   bool
	writes []int64
}

func newCluster(tables map[uint64]*table) *cluster {
	c := &cluster{bucket: new(shippedtest.Memory), second: 1_800_000_000, tables: tables, bases: map[string]*shipped.Base{}}
	c.archive = archive.In(c.bucket)
	c.store = shipped.In(c.archive)
	return c.found(1)
}

// found returns a copy of the cluster, with a line of its own.
func (c *cluster) found(line uint64) *cluster {
	next := *c
	next.tables, next.sweeper, next.aged, next.edits, next.bases = map[uint64]*table{}, c.store.NewSweeper(), nil, nil, map[string]*shipped.Base{}
	for id, t := range c.tables {
		next.tables[id] = &table{t.days, t.idle, slices.Clone(t.writes)}
	}
	next.last = shipped.Follow(c.last, line, c.last.GetRound()+1)
	must(0, c.store.PutManifest(ctx, next.last))
	return &next
}

func itemOf(second int64) item.Item {
	return item.Item(nil).With(item.Attribute{Name: "n", Value: item.Int(second)})
}

func (c *cluster) round(seconds int64) {
	c.second += seconds
	us, number := uint64(c.second)*1e6, c.last.Round+1
	r := shipped.NewRound(c.last, number, uint64(seconds)*1000, (c.second+c.dateLead)*1000)
	for _, edit := range c.edits {
		edit(r)
	}
	for _, t := range c.last.Tables {
		if c.tables[t.Table.Id] == nil {
			r.End(t.Table.Id, wire.ShippedTable_DELETED, 0)
		}
	}
	hold := c.store.NewHold(&wire.ShipRequest{Line: c.last.Line, Round: number, LastRound: c.last.Round})
	for id, t := range c.tables {
		r.Describe(&wire.Table{Id: id, RecoveryDays: new(t.days)})
		r.Include(id, []shipped.Partition{{Hashes: keyspace.All, Generation: 1}})
		order := r.Orders(id, keyspace.All)[0]
		s := &wire.Shipment{Last: order.Last, Generation: 1, ClosedUs: us, Cursors: []*wire.ShippingCursor{{Last: order.Last, ThroughUs: us, Line: c.last.Line, Round: number}}}
		if !t.idle || t.writes == nil {
			t.writes = append(t.writes, c.second-int64(c.last.Line)) // so that copies differ
			at := uint64(t.writes[len(t.writes)-1]) * 1e6
			s.Sections = must(hold.AddRows(ctx, t.days, []*wire.HistoryRow{{Key: []byte("k"), Item: itemOf(int64(at / 1e6)), TimestampUs: at, CommitUs: at}}))
		}
		r.Take(order, s)
	}
	must(0, hold.Flush(ctx))
	c.last, c.edits = must(r.Close(ctx, c.store, c.bases, shipped.BasePolicy{LeastMs: day * 1000, MostMs: 7 * day * 1000})), nil
	for _, t := range c.last.Tables {
		if t.Making != "" {
			c.bases[t.Making] = must(c.store.MakeBase(ctx, number, t, func() ([]*wire.BackupSegment, error) {
				w, writes := c.archive.NewWriter(t.Making), c.tables[t.Table.Id].writes
				must(0, w.Add(ctx, item.Entry{Key: []byte("k"), Item: itemOf(writes[len(writes)-1])}))
				return []*wire.BackupSegment{{Last: keyspace.All.Last, Files: must(w.Close(ctx)), ClockUs: us, LatestUs: us}}, nil
			}))
		}
	}
}

func (c *cluster) prune() (err error) {
	if c.edits = must(c.store.Expire(ctx, c.last)); c.aged != nil {
		var swept []shipped.Edit
		swept, err = c.sweeper.Sweep(ctx, c.aged)
		c.edits = append(c.edits, swept...)
	}
	c.aged = c.last
	return errors.Join(err, c.store.DeleteManifests(ctx, c.last.Line))
}

func (c *cluster) runDays(n int) {
	for range n {
		for range 4 {
			c.round(6 * hour)
		}
		_ = c.prune() // the tests look at what is left
	}
}

// wantRestorable restores the ends of each table's window, and the start of its period, by what the store says of the cluster.
func (c *cluster) wantRestorable(t *testing.T) {
	t.Helper()
	m := must(c.store.Latest(ctx, c.last.Line))
	for id, table := range c.tables {
		entry := shipped.Find(m, id)
		w := shipped.Windows(entry)[0]
		for _, second := range []int64{w.From, max(c.second-int64(table.days)*day, table.writes[0]+6*hour), c.second - 9, c.second} {
			at, _ := slices.BinarySearch(table.writes, second+1)
			items, err := shippedtest.Fold(ctx, c.archive, entry, second)
			if err != nil || !slices.Equal(items["k"], itemOf(table.writes[at-1])) {
				t.Fatalf("table %d at %d, in %v: %v, %v", id, second, w, items, err)
			}
		}
	}
}

// objects counts a file and its spare as one.
func (c *cluster) objects(folder string) int {
	names := map[string]bool{}
	for name := range must(c.bucket.List(ctx, folder)) {
		names[strings.TrimSuffix(name, ".spare")] = true
	}
	return len(names)
}

func (c *cluster) size() int { return c.objects("history") + c.objects("data") }

func TestPruningKeepsEachPeriodAndNoMore(t *testing.T) {
	c := newCluster(map[uint64]*table{1: {days: 1}, 2: {days: 7}, 3: {days: 2, idle: true}})
	var sizes []int
	for range 56 {
		c.runDays(1)
		c.wantRestorable(t)
		sizes = append(sizes, c.size())
	}
	if early, late := slices.Max(sizes[:28]), slices.Max(sizes[28:]); late > early+early/10 {
		t.Errorf("the store goes on growing: %v", sizes)
	}
	if short, long := c.objects("history/0000000000000001/1"), c.objects("history/0000000000000001/7"); short >= long {
		t.Errorf("a day's changes are %d files, and a week's %d", short, long)
	}
	if w := shipped.OpenWindow(shipped.Find(c.last, 3)); !strings.Contains(w.Newest.Id, "-2-") {
		t.Errorf("a table that never changed has been copied again, as %s", w.Newest.Id)
	}

	last := shipped.Find(c.last, 2)
	clear(c.tables)
	c.runDays(6)
	must(shippedtest.Fold(ctx, c.archive, shipped.Find(c.last, 2), shipped.Windows(last)[0].To))
	if c.runDays(12); len(c.last.Tables)+len(c.last.Discarded) > 0 || c.size() != c.objects("history/manifests") {
		t.Errorf("deleted tables leave %v", slices.Sorted(maps.Keys(must(c.bucket.List(ctx, "history")))))
	}
}

func TestAJumpOfTheDatePrunesNothing(t *testing.T) {
	c := newCluster(map[uint64]*table{1: {days: 7}})
	c.runDays(3)
	c.dateLead = 50 * 365 * day
	c.runDays(12)
	c.wantRestorable(t)
}

func TestAClusterAndItsCopyLeaveEachOthersFiles(t *testing.T) {
	tables := func() map[uint64]*table { return map[uint64]*table{1: {days: 3}, 2: {days: 3, idle: true}} }
	for name, reboots := range map[string]bool{"the original keeps its line": false, "both have new lines": true} {
		for stopped := range 2 {
			t.Run(fmt.Sprint(name, ", and one stops: ", stopped), func(t *testing.T) {
				c := newCluster(tables())
				c.runDays(8)
				both := []*cluster{c, c.found(2)}
				if reboots {
					both[0] = c.found(3)
				}
				both[0].round(hour)
				both[1].round(hour)
				running := both[1-stopped]
				running.tables[1].days, running.tables[2].idle = 1, false
				running.runDays(45)
				for _, c := range both {
					c.wantRestorable(t)
				}
				if n := running.objects(fmt.Sprintf("history/%016x", running.last.Line)); n > 200 { // of 500 that it has written, and 100 that it shares
					t.Errorf("the one that runs has %d files", n)
				}
			})
		}
	}
}

func TestALineDeletesItsAncestorsFilesInTime(t *testing.T) {
	c := newCluster(map[uint64]*table{1: {days: 3}, 2: {days: 3, idle: true}})
	c.runDays(8)
	before, next := c.size(), c.found(2)
	delete(next.tables, 1)
	if next.runDays(34); next.size() < before || len(must(c.store.Heads(ctx))) != 1 {
		t.Errorf("of %d files, %d are left. The original may only be away", before, next.size())
	}
	next.runDays(4)
	next.wantRestorable(t)
	if n := next.objects("history/0000000000000001"); n > 0 || len(next.last.Ancestors)+len(next.last.Discarded) > 0 || len(must(c.store.Rounds(ctx))) != 1 {
		t.Errorf("%d files are left, and %v, %v", n, next.last.Ancestors, next.last.Discarded)
	}
}

func TestAWriteOnceBucketIsPrunedOnceItAllows(t *testing.T) {
	c, retained := newCluster(map[uint64]*table{1: {days: 1}}), true
	written := map[string]bool{}
	c.bucket.Refuse = func(name string, deleting bool) bool {
		if !deleting && written[name] {
			t.Errorf("%s is replaced", name)
		}
		written[name] = true
		return deleting && retained
	}
	c.runDays(20)
	c.wantRestorable(t)
	full := c.size()
	retained = false
	if c.runDays(2); c.size() > full/3 {
		t.Errorf("of %d files, %d are left", full, c.size())
	}
	c.wantRestorable(t)
}

// Enough rounds for several milestones.
func TestNoDamageGivesAWrongRestore(t *testing.T) {
	c := newCluster(map[uint64]*table{1: {days: 1}})
	for range 140 {
		c.round(10)
	}
	entry, want := shipped.Find(c.last, 1), itemOf(c.second-1)
	if plan := must(c.store.Plan(ctx, entry, c.second)); len(plan.Sections) != 139 {
		t.Fatalf("139 rounds since the base have %d sections", len(plan.Sections))
	}
	files := must(c.bucket.List(ctx, "history/0000000000000001"))
	maps.Copy(files, must(c.bucket.List(ctx, "data")))
	for name := range files { // as release 0.5 left it, so that every file matters
		if strings.HasSuffix(name, ".spare") {
			must(0, c.bucket.Delete(ctx, name))
			delete(files, name)
		}
	}
	noticed, r := 0, rand.New(rand.NewPCG(1, 2))
	for name := range files {
		sound := must(c.bucket.Get(ctx, name))
		switch flipped := slices.Clone(sound); {
		case len(sound) == 0 || r.IntN(3) == 0:
			must(0, c.bucket.Delete(ctx, name))
		case r.IntN(2) == 0:
			must(0, c.bucket.Put(ctx, name, sound[:len(sound)-1]))
		default:
			flipped[r.IntN(len(flipped))] ^= 1
			must(0, c.bucket.Put(ctx, name, flipped))
		}
		if items, err := shippedtest.Fold(ctx, c.archive, entry, c.second); errors.Is(err, archive.ErrDamaged) {
			noticed++
		} else if err != nil || !slices.Equal(items["k"], want) {
			t.Errorf("without %s: %v, %v", name, items, err)
		}
		must(0, c.bucket.Put(ctx, name, sound))
	}
	if noticed != len(files)-3 { // all but the base's marker, and the first round's section and link
		t.Errorf("damage to %d of %d files was noticed", noticed, len(files))
	}
}

// H1100.
func TestNoOneFileOfLinksIsNeeded(t *testing.T) {
	c := newCluster(map[uint64]*table{1: {days: 1}, 2: {days: 1}})
	c.runDays(3)
	for name := range must(c.bucket.List(ctx, "history/0000000000000001/0")) {
		sound := must(c.bucket.Get(ctx, name))
		must(0, c.bucket.Put(ctx, name, make([]byte, len(sound))))
		c.wantRestorable(t)
		must(0, c.bucket.Delete(ctx, name))
		c.wantRestorable(t)
		must(0, c.bucket.Put(ctx, name, sound))
	}
}

func TestADamagedManifestGivesWayToTheOneBefore(t *testing.T) {
	c := newCluster(map[uint64]*table{1: {days: 1}})
	c.runDays(2)
	names := slices.Sorted(maps.Keys(must(c.bucket.List(ctx, "history/manifests"))))
	for i, name := range slices.Backward(names) {
		must(0, c.bucket.Put(ctx, name, []byte("junk")))
		heads, err := c.store.Heads(ctx)
		if i > 0 && (err != nil || heads[0].Round != c.last.Round-uint64(len(names)-i)) || i == 0 && !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("with %d sound manifests: %v, %v", i, heads, err)
		}
	}
}

// If two partitions merge between their answers, a transaction may commit under the home that has answered, from a lock that neither has told of.
func TestATimeIsRestorableAtOnceOnlyIfTheTableKeptItsShape(t *testing.T) {
	c := newCluster(map[uint64]*table{1: {days: 1}})
	c.runDays(1)
	halves, start := keyspace.All.Divide(2), shipped.OpenWindow(c.last.Tables[0]).ToUs
	for i, round := range []struct {
		right *wire.Shipment // nil for no answer
		want  uint64         // the round whose time is then restorable
	}{
		{&wire.Shipment{Generation: 1}, 1},
		{&wire.Shipment{Generation: 2}, 1},
		{nil, 1},
		{&wire.Shipment{Generation: 1, CutShort: true}, 1},
		{&wire.Shipment{Generation: 2}, 4},
		{&wire.Shipment{Generation: 1}, 6},
	} {
		r := shipped.NewRound(c.last, c.last.Round+1, 1, 0)
		r.Include(1, []shipped.Partition{{Hashes: halves[0], Generation: 1}, {Hashes: halves[1], Generation: 1}})
		for half, s := range []*wire.Shipment{{Generation: 1}, round.right} {
			if order := r.Orders(1, halves[half])[0]; s != nil {
				s.Last, s.ClosedUs, s.Cursors = order.Last, start+uint64(i+1+100*half), order.Command.Cursors
				r.Take(order, s)
			}
		}
		c.last = must(r.Close(ctx, c.store, nil, shipped.BasesFor(60_000)))
		if got := shipped.OpenWindow(c.last.Tables[0]).ToUs - start; got != round.want {
			t.Errorf("round %d makes the time of round %d restorable", i+1, got)
		}
	}
}

func TestThinningKeepsWhatEachSecondEndsWith(t *testing.T) {
	var rows []*wire.HistoryRow
	for i, commitUs := range []uint64{1, 999_999, 1_000_000, 1_000_001, 2_500_000} {
		for _, key := range []string{"b", "a"} {
			rows = append(rows, &wire.HistoryRow{Key: []byte(key), TimestampUs: 3e6 + uint64(i), CommitUs: commitUs, Ids: []byte{'0' + byte(i)}})
		}
	}
	var kept []string
	for _, row := range shipped.Thin(rows) {
		kept = append(kept, fmt.Sprintf("%s %d %s", row.Key, row.CommitUs, row.Ids))
	}
	if want := []string{"a 1000000 012", "a 1000001 3", "a 2500000 4", "b 1000000 012", "b 1000001 3", "b 2500000 4"}; !slices.Equal(kept, want) {
		t.Errorf("kept %q", kept)
	}
}

// BenchmarkARoundOfProduction is control's work for 30,000 tables of three partitions, of which a third have changes.
func BenchmarkARoundOfProduction(b *testing.B) {
	bucket, random := new(shippedtest.Memory), rand.New(rand.NewPCG(1, 2))
	store, last := shipped.In(archive.In(bucket)), shipped.Follow(nil, 1, 1)
	must(0, store.PutManifest(ctx, last))
	noise := func() []byte { return fmt.Appendf(nil, "%016x%016x", random.Uint64(), random.Uint64()) }
	var planned []shipped.Partition
	for _, hashes := range keyspace.All.Divide(3) {
		planned = append(planned, shipped.Partition{Hashes: hashes, Generation: 1})
	}
	for b.Loop() {
		r := shipped.NewRound(last, last.Round+1, 60_000, 0)
		for id := range uint64(30_000) {
			if last.Round == 1 {
				r.Describe(&wire.Table{Id: id, Name: string(noise()), Seed: noise(), RecoveryDays: new(uint32(35)), PartitionKey: &wire.KeyAttribute{Name: "pk"}, Billing: new(wire.Billing)})
			}
			r.Include(id, planned)
			for _, p := range planned {
				order, us := r.Orders(id, p.Hashes)[0], 18e14+last.Round*6e7+random.Uint64N(1e6)
				s := &wire.Shipment{Last: order.Last, Generation: 1, ClosedUs: us, Cursors: []*wire.ShippingCursor{{First: order.First, Last: order.Last, ThroughUs: us, Line: 1, Round: last.Round + 1}}}
				if id%3 == 0 {
					s.Sections = []*wire.ShippedSection{{Part: &wire.StoredPart{File: string(noise()), Size: 1e6, Sha256: noise()}, First: random.Uint64(), Last: random.Uint64()}}
				}
				r.Take(order, s)
			}
		}
		last = must(r.Close(ctx, store, nil, shipped.BasesFor(60_000)))
	}
	b.ReportMetric(float64(slices.Max(slices.Collect(maps.Values(must(bucket.List(ctx, "history/manifests"))))))/1e6, "MB/manifest")
}
