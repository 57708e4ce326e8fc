package controller

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// usualWorld has control's own default for budgets, and a ceiling of 10,000.
func usualWorld(t *testing.T, at level.Level) *world {
	w := newWorld(t, 3)
	w.cfg.DefaultBudget, w.cfg.Ceiling = 0, 10_000
	w.holdLevel(at)
	return w
}

func onDemandSpec(name string, limit uint64) *wire.Table {
	t := spec(name, limit)
	t.Billing.PayPerRequest = true
	return t
}

// wantCapacity checks what every partition of a table goes by: its budgets, and how many partitions it has while it is idle.
func (w *world) wantCapacity(name string, reads, writes uint64, partitions int) {
	w.t.Helper()
	t := w.tables.byName[name]
	for _, g := range w.groups {
		s := g.settings
		if got := split.InitialPartitions(s, 1); g.desc.Table == t.Table.Id && (s.ReadBudget != reads || s.WriteBudget != writes || got != partitions) {
			w.t.Fatalf("%s has budgets of %d and %d, and calls for %d partitions; want %d, %d and %d", name, s.ReadBudget, s.WriteBudget, got, reads, writes, partitions)
		}
	}
}

func TestAnOnDemandTableStartsSmallWhateverItsBudgets(t *testing.T) {
	w := usualWorld(t, level.Warmth)
	for name, limit := range map[string]uint64{"usual": 0, "limited": 10_000_000} {
		asked := onDemandSpec(name, limit)
		asked.Streams = &wire.Streams{All: []*wire.Stream{{}}}
		w.must(w.CreateTable(w.clock, w.call(), 0, asked))
		w.run(5 * time.Second)
		made := w.wantStatus(name, wire.Table_ACTIVE)
		w.wantCapacity(name, max(limit, 40_000), max(limit, 40_000), 1)
		table := w.tables.byName[name]
		if shards, counted := made.Streams.Enabled().LastEra().Shards, table.usage(table.Settings).Partitions; made.Partitions != 1 || shards != 1 || counted != 1 {
			t.Errorf("%s has %d partitions and %d shards, and keys' limits count %d", name, made.Partitions, shards, counted)
		}
		if most := splitLimit(table.Settings, 0); uint64(most)*w.cfg.Ceiling < 2*2*made.ReadBudget {
			t.Errorf("%s may split into only %d partitions, which can't carry its budgets", name, most)
		}
	}
}

func TestWarmThroughputCallsForPartitionsAndLiftsTheDefaultBudget(t *testing.T) {
	w := usualWorld(t, level.Warmth)
	asked := onDemandSpec("players", 0)
	asked.GlobalIndexes = []*wire.GlobalIndex{globalIndex("by-guild", 0)}
	asked.GlobalIndexes[0].Billing = &wire.Billing{PayPerRequest: true, WriteUnits: 70}
	w.must(w.CreateTable(w.clock, w.call(), 0, asked))
	w.run(time.Second)
	w.wantCapacity(byGuild, 40_000, 70, 1)

	warm := &wire.Throughput{Reads: 90_000, Writes: 10_000}
	w.update(&wire.TableUpdate{Billing: &wire.Billing{PayPerRequest: true, Warm: warm}})
	w.wantCapacity("players", 90_000, 40_000, 20)
	w.wantCapacity(byGuild, 90_000, 70, 18)
	if shown := w.must(w.DescribeTable("players")); !shown.Warming || !shown.GlobalIndexes[0].State.Warming {
		t.Error("it is shown as warm, though these nodes never split")
	}
	w.update(&wire.TableUpdate{Billing: &wire.Billing{PayPerRequest: true, Warm: &wire.Throughput{Reads: 1, Writes: 1}}})
	w.wantCapacity("players", 40_000, 40_000, 1)
	w.wantCapacity(byGuild, 40_000, 70, 1)
}

func TestAProvisionedTableKeepsItsPartitionsOnDemand(t *testing.T) {
	w := usualWorld(t, level.Warmth)
	w.activeTable("players", 5)
	w.update(&wire.TableUpdate{Billing: &wire.Billing{ReadUnits: 5, WriteUnits: 6000, Warm: &wire.Throughput{Reads: 9000}}})
	w.wantCapacity("players", 5, 6000, 3)
	w.update(budgets(50_000))
	w.update(&wire.TableUpdate{Billing: &wire.Billing{PayPerRequest: true}})
	w.wantCapacity("players", 50_000, 50_000, 20)
}

func TestOnDemandTablesKeepTheRulesOf04UntilTheUpgradeIsFinished(t *testing.T) {
	w := usualWorld(t, level.Warmth-1)
	players := onDemandSpec("players", 10_000)
	players.GlobalIndexes = []*wire.GlobalIndex{globalIndex("by-guild", 0)}
	players.GlobalIndexes[0].Billing.PayPerRequest = true
	w.must(w.CreateTable(w.clock, w.call(), 0, players))
	w.must(w.CreateTable(w.clock, w.call(), 0, onDemandSpec("usual", 0)))
	w.run(5 * time.Second)
	w.wantCapacity("usual", 2000, 2000, 1)
	w.wantCapacity("players", 10_000, 10_000, 4)
	w.wantCapacity(byGuild, 10_000, 10_000, 4)
	for _, table := range w.tables.byID {
		if needed := max(level.Needed(table.TableRecord), level.Needed(describedIn(table.Settings))); needed >= level.Warmth {
			t.Errorf("the record of %s needs level %d", table.Table.Name, needed)
		}
	}
	w.wantRejected("a warm throughput", &wire.TableUpdate{Name: "players", Billing: &wire.Billing{PayPerRequest: true, Warm: &wire.Throughput{Reads: 1}}}, codes.InvalidArgument)

	w.Levels.raise(level.Warmth)
	for range 2 { // a successor finds the same
		w.run(5 * time.Second)
		w.wantCapacity("usual", 40_000, 40_000, 1)
		w.wantCapacity("players", 10_000, 10_000, 4)
		w.wantCapacity(byGuild, 40_000, 40_000, 4)
		w.wantStatus("players", wire.Table_ACTIVE)
		w.failOver()
	}
}

func TestABackupHasNoMarkThatARestoreWouldPutBack(t *testing.T) {
	w := usualWorld(t, level.Warmth)
	for name, limit := range map[string]uint64{"usual": 0, "limited": 10_000_000} {
		w.must(w.CreateTable(w.clock, w.call(), 0, onDemandSpec(name, limit)))
		w.run(5 * time.Second)
		backup, err := w.Backups.Create(w.call(), "", name, &wire.Backup{Id: name})
		if err != nil || backup.Table.Billing.Grows() != (limit > 0) {
			t.Fatalf("the backup of %s is %v, %v", name, backup, err)
		}
		w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: name + "2"}, backup))
		if was, is := w.tables.byName[name].Table.Billing, w.tables.byName[name+"2"].Table.Billing; !was.Grows() || !was.EqualVT(is) {
			t.Errorf("%s has %v, and its copy %v", name, was, is)
		}
	}
}
