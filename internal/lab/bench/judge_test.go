package bench

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

func parse(t *testing.T, line string) *Commands {
	t.Helper()
	commands := new(Commands)
	if _, err := kong.Must(commands).Parse(strings.Fields(line)); err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	return commands
}

// The imaginary table has two partitions. Even keys are in the first, with the hot key, and odd ones in the second.
const hotKey, neighbour, stranger = 0, 2, 1

// imagine makes up a trial in which every request takes 1 ms and is served, and then lets the test spoil it.
func imagine(o *Opening, spoil func(stream string, s *load.Sample)) *trial {
	t := &trial{Name: "run", Ceiling: 500, Plan: load.Plan{Duration: o.end()}, Metered: o.plateau(), Victim: "a", FaultAt: o.surgeAt() + 10*time.Second}
	t.addTable(client.Table{ReadBudget: 1000, WriteBudget: 1000})
	t.Hashes = map[uint32]client.Hash{hotKey: 0, neighbour: 0, stranger: 10}
	t.Maps = []partitionMap{
		{0, []client.Partition{{LastHash: 9, Leader: "a"}, {FirstHash: 10, LastHash: math.MaxUint64, Leader: "b"}}},
		{t.FaultAt + 1, []client.Partition{{LastHash: 9, Leader: "b"}, {FirstHash: 10, LastHash: math.MaxUint64, Leader: "b"}}},
	}
	o.addStreams(t, []uint32{hotKey}, make([]uint32, 3*o.Steady))
	send := func(stream string, table, key uint32, from time.Duration) {
		index := slices.IndexFunc(t.Plan.Streams, func(s load.Stream) bool { return s.Name == stream })
		for i, at := 0, from; at < o.end(); i, at = i+1, at+4*time.Millisecond {
			s := load.Sample{
				Due: at, Sent: at, Done: at + time.Millisecond, Outcome: client.Done,
				Stream: uint8(index), Table: table, Key: key, Kind: load.Kind(i % 2), Units: 1,
			}
			spoil(stream, &s)
			t.Samples = append(t.Samples, s)
		}
	}
	send(ordinary, 0, neighbour, 0)
	send(ordinary, 0, stranger, 0)
	send(quiet, 1, stranger, 0)
	send(hot, 0, hotKey, o.surgeAt())
	t.Samples = pool(t.Samples)
	return t
}

// targets judges so many runs that all went alike, and returns the targets that got the verdict.
func targets(verdict report.Verdict, b benchmark, t *trial, runs int) (targets []string) {
	r, trials := new(report.Report), slices.Repeat([]*trial{t}, runs)
	b.judge(r, trials)
	judgeTrust(r, trials)
	for _, c := range r.With(verdict) {
		targets = append(targets, c.Target)
	}
	return targets
}

func missed(b benchmark, t *trial) []string { return targets(report.Missed, b, t, 8) }

func expectMissed(t *testing.T, got, want []string) {
	t.Helper()
	if !slices.EqualFunc(got, want, strings.Contains) {
		t.Errorf("missed %q, want %q", got, want)
	}
}

func TestTournamentMissesExactlyWhatWentWrong(t *testing.T) {
	b := &parse(t, "tournament").Tournament
	within := func(s *load.Sample, from, length time.Duration) bool {
		return b.surgeAt()+from <= s.Due && s.Due < b.surgeAt()+from+length
	}
	for name, c := range map[string]struct {
		spoil  func(stream string, s *load.Sample)
		missed []string
	}{
		"nothing": {func(string, *load.Sample) {}, nil},
		"one bystander has no answer": {func(_ string, s *load.Sample) {
			if s.Key == neighbour && within(s, 0, time.Millisecond) {
				s.Outcome = client.NoAnswer
			}
		}, []string{"No bystander is refused"}},
		"a stall too short to show in the whole surge": {func(_ string, s *load.Sample) {
			if s.Key == neighbour && isWrite(s) && within(s, 0, 100*time.Millisecond) {
				s.Done += 20 * time.Millisecond
			}
		}, []string{"levelled rises at most 1.1 times in the first 2 s", "bystanders' writes rises at most 1.1 times in the first 2 s"}},
		"slow reads among quick refusals": {func(_ string, s *load.Sample) {
			if s.Key == neighbour && isRead(s) && s.Due >= b.surgeAt() {
				if s.Done += time.Millisecond; s.Due%(40*time.Millisecond) != 0 {
					s.Outcome, s.Done = client.TableBudget, s.Due
				}
			}
		}, []string{"No bystander is refused", "levelled", "levelled", "bystanders' reads"}},
		"a key in another partition is slow": {func(stream string, s *load.Sample) {
			if stream == ordinary && s.Key == stranger && s.Due >= b.surgeAt() {
				s.Done += time.Millisecond
			}
		}, nil},
		"the hot key is starved": {func(stream string, s *load.Sample) {
			if stream == hot && s.Due%(40*time.Millisecond) == 0 {
				s.Outcome = client.HotKey
			}
		}, []string{"95% of the room"}},
		"the hot key is served after the surge": {func(stream string, s *load.Sample) {
			if stream == hot {
				s.Done += 8 * time.Second
			}
		}, []string{"answered within 50 ms", "95% of the room"}},
		"one bystander waits": {func(_ string, s *load.Sample) {
			if s.Key == neighbour && within(s, 5*time.Second, time.Millisecond) {
				s.Done += 50 * time.Millisecond
			}
		}, []string{"No bystander waits"}},
		"writes are undercharged": {func(stream string, s *load.Sample) {
			if stream == ordinary && isWrite(s) && s.Due < 10*time.Second {
				s.Units = 5
			}
		}, []string{"110% of the budget"}},
		"a wrong answer for the hot key": {func(stream string, s *load.Sample) {
			if stream == hot && within(s, 0, time.Millisecond) {
				s.Outcome = client.Wrong
			}
		}, []string{"Every answer is right"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectMissed(t, missed(b, imagine(&b.Opening, c.spoil)), c.missed)
		})
	}
}

func TestFailoverTimesTheOutage(t *testing.T) {
	b := &parse(t, "failover").Failover
	faultAt := b.surgeAt() + b.FaultAt
	outage := func(length time.Duration, outcome client.Outcome) *trial {
		return imagine(&b.Opening, func(_ string, s *load.Sample) {
			if s.Key != neighbour || s.Due < faultAt || s.Due >= faultAt+length {
				return
			}
			if s.Outcome = outcome; outcome == client.Done {
				s.Done = faultAt + length
			}
		})
	}
	expectMissed(t, missed(b, outage(250*time.Millisecond, client.Done)), nil)
	expectMissed(t, missed(b, outage(350*time.Millisecond, client.Done)), []string{"within 300 ms"})
	expectMissed(t, missed(b, outage(350*time.Millisecond, client.Unreachable)), []string{"refused in the victim's", "within 300 ms"})
}

func TestAHotKeyAloneMustComeBackThroughEveryRouter(t *testing.T) {
	b := &parse(t, "failover --preset=alone").Failover
	faultAt := b.surgeAt() + b.FaultAt
	lastRouterDownFor := func(length time.Duration) *trial {
		return imagine(&b.Opening, func(stream string, s *load.Sample) {
			s.Router = uint8(s.Due / (4 * time.Millisecond) % 4)
			if stream == hot && s.Router == 3 && s.Due >= faultAt && s.Due < faultAt+length {
				s.Outcome = client.Unreachable
			}
		})
	}
	expectMissed(t, missed(b, lastRouterDownFor(10*time.Millisecond)), nil)
	expectMissed(t, missed(b, lastRouterDownFor(5*time.Second)), []string{"through every router"})
}

func TestBudgetWindowSlidesAndCountsAWriteOnce(t *testing.T) {
	var ss samples
	for at := 5 * time.Second; at < 15*time.Second; at += 10 * time.Millisecond {
		write := load.Sample{Due: at, Done: at, Kind: load.Write, Units: 2, Outcome: client.Done}
		replay, refusal := write, write
		replay.Replay, refusal.Outcome = true, client.TableBudget
		ss = append(ss, write, replay, refusal)
	}
	if least, most := ss.admittedRange(window{0, 20 * time.Second}); least != 100 || most != 200 {
		t.Errorf("admitted from %v to %v a second", least, most)
	}
}

func TestRoomIsWhatBothBudgetsAndEveryCeilingLeave(t *testing.T) {
	claims := map[uint32]claim{1: {sides{700, 300}, 500}, 2: {sides{70, 30}, 500}}
	for _, c := range []struct {
		budgets sides
		want    float64
		binds   bool
	}{{sides{1000, 1000}, 600, false}, {sides{100, 1000}, 430, true}, {sides{1000, 10}, 580, true}, {sides{100, 10}, 110, true}} {
		if got, binds := room(claims, c.budgets); got != c.want || binds != c.binds {
			t.Errorf("budgets of %v leave %v (binding: %v)", c.budgets, got, binds)
		}
	}
}

func TestFairnessIsAmongKeysThatWantMore(t *testing.T) {
	if got := (jain{}).with(100, 20, 20).with(50, 20, 20).with(3, 3, 3).index(); got != 1 {
		t.Errorf("equal shares, and a key that has all it wants, give %v", got)
	}
	if got := (jain{}).with(100, 40, 40).with(50, 0, 0).index(); got != 0.5 {
		t.Errorf("all to one of two keys gives %v", got)
	}
}

func TestTheTotalIsConstantUnlessItIsToldToGrow(t *testing.T) {
	rates := parse(t, "tournament").Tournament.rates()
	if math.Abs(rates.crowd-rates.hot) > 1e-6 || math.Abs(rates.hot/(rates.players+rates.steady+rates.hot)-0.7) > 1e-6 {
		t.Errorf("got %+v", rates)
	}
}

func TestEveryPresetIsValidAndGivesWayToAFlag(t *testing.T) {
	for command, list := range map[string]presets{"tournament": tournamentPresets, "neighbour": neighbourPresets, "budget": budgetPresets, "failover": failoverPresets, "scale": scalePresets, "peak": peakPresets} {
		for _, p := range list {
			named, spelled := parse(t, command+" --preset="+p.name), parse(t, command+" --preset="+p.name+" "+p.flags)
			if !reflect.DeepEqual(named.byName(command), spelled.byName(command)) {
				t.Errorf("%s --preset=%s isn't the same as its flags", command, p.name)
			}
			if b := named.byName(command); cmp.Or(b.check(), b.flags().checkShared()) != nil {
				t.Errorf("%s --preset=%s: %v", command, p.name, cmp.Or(b.check(), b.flags().checkShared()))
			}
		}
	}
	if b := parse(t, "tournament --preset=retries,packed --retries=3").Tournament; b.Retries != 3 || b.Overload != 2 || b.Pack != 4 {
		t.Errorf("got %+v", b.Opening)
	}
}

func TestNeighbourMissesExactlyWhatWentWrong(t *testing.T) {
	b := &parse(t, "neighbour --preset=over-budget --budget=500").Neighbour
	imagine := func(spoil func(stream string, s *load.Sample)) *trial {
		t := b.plan(&rig{System: new(System), flags: &b.Flags}, round{})
		for i, at := 0, time.Duration(0); at < b.end(); i, at = i+1, at+time.Millisecond {
			for index, stream := range t.Plan.Streams {
				s := load.Sample{Due: at, Sent: at, Done: at + time.Millisecond, Outcome: client.Done, Stream: uint8(index), Kind: load.Kind(i % 2)}
				if stream.Name == noisy && i%2 == 0 {
					s.Outcome = client.TableBudget
				}
				if at >= b.surgeAt() {
					spoil(stream.Name, &s)
				}
				t.Samples = append(t.Samples, s)
			}
		}
		return t
	}
	delay := func(whose string, outcome client.Outcome) *trial {
		return imagine(func(stream string, s *load.Sample) {
			if stream == whose && s.Outcome == outcome {
				s.Done += 60 * time.Millisecond
			}
		})
	}
	expectMissed(t, missed(b, delay("nobody", client.Done)), nil)
	expectMissed(t, missed(b, delay(noisy, client.Done)), []string{"usual speed"})
	expectMissed(t, missed(b, delay(noisy, client.TableBudget)), []string{"refused within 50 ms"})
	expectMissed(t, missed(b, delay(quiet, client.Done)), slices.Repeat([]string{"the quiet tables'"}, 6))
}

func TestEveryListedCaseIsValid(t *testing.T) {
	for name := range suites {
		if cases, err := parse(t, "suite "+name).Suite.parse(); err != nil || len(cases) != 2*len(strings.Fields(suites[name])) {
			t.Errorf("%s has %d cases: %v", name, len(cases), err)
		}
	}
	cases, _ := parse(t, "suite twice+packed --clients=sdk --runs=7 --with=--calm=3s").Suite.parse()
	if b := cases[0].benchmark.(*Tournament); b.Openings != 7 || b.Overload != 2 || b.Pack != 4 || b.GameServers == 0 || b.Calm != 3*time.Second || b.Surge != 10*time.Second {
		t.Errorf("got %+v", b)
	}
}
