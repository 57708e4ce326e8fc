package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

func TestSeedsWithGlobalIndexes(t *testing.T) {
	runSeeds(t, firstGlobalIndexSeed+*first, (*seeds+3)/4, "global entries checked", "entries backfilled", "late batches of changes")
}

// A league is a calm cluster with production's settings, and a table whose index has each guild's players by score.
type league struct {
	*guilds
	writers map[string]*writers
}

// writers are those of the guilds whose names have one prefix.
type writers struct {
	sent, served int
	refused      map[wire.Refusal]int // for the index's sake
	lags         []time.Duration
}

func (ws *writers) lag(quantile float64) time.Duration {
	slices.Sort(ws.lags)
	return ws.lags[int(quantile*float64(len(ws.lags)-1))]
}

func (ws *writers) String() string {
	return fmt.Sprintf("%d sent, %d served, %v refused; %d entries, %v behind at p99 and %v at most", ws.sent, ws.served, ws.refused, len(ws.lags), ws.lag(0.99), ws.lag(1))
}

// playLeague runs the traffic for so long, and then wants the index to equal its table.
func playLeague(t *testing.T, tableBudget float64, indexBudget uint64, length time.Duration, traffic func(*league)) map[string]*writers {
	t.Parallel()
	w, l := newWorld(*first, nil), &league{writers: map[string]*writers{}}
	w.workLimit = 1 << 40
	w.judge(func() {
		w.build(Cluster{Nodes: 6, Ceiling: 500}, usualPolicy)
		w.faults = &faults{w: w}
		w.runFor(2 * reportEvery)
		spec := specOf("league", 1, tableBudget, 0, true)
		delete(spec.Tags, partitionsTag)
		l.guilds = addGuilds(w, spec, indexBudget)
		l.watch.arrived = func(it item.Item, lag time.Duration) {
			prefix, _, _ := strings.Cut(it.Get("guild").Text(), "-")
			l.writers[prefix].lags = append(l.writers[prefix].lags, lag)
		}
		if !l.checkEnding() {
			return
		}
		w.runFor(idleBefore)
		traffic(l)
		w.runFor(length)
		w.clients.stop()
		w.faults.end()
		l.checkEnding()
	}).check(t)
	for prefix, ws := range l.writers {
		t.Logf("%s: %v", prefix, ws)
	}
	return l.writers
}

// play has players set new scores. Each stays in one of so many guilds.
func (l *league) play(prefix string, perSecond float64, players, guilds int) {
	w, ws := l.w, &writers{refused: map[wire.Refusal]int{}}
	l.writers[prefix] = ws
	w.every(func() time.Duration { return time.Duration(w.rng.ExpFloat64() / perSecond * float64(time.Second)) }, func() bool {
		player := w.rng.IntN(players)
		name := fmt.Sprint(prefix, player)
		ws.sent++
		l.send(name, &wire.Write{Item: l.player(name, fmt.Sprint(prefix, "-", player%guilds), w.rng.Int64N(1_000_000))}, func(r *wire.Reply) {
			if r.Status == wire.Reply_DONE {
				ws.served++
			} else if r.Index == guildIndexes[0].Name {
				ws.refused[r.Refusal]++
			}
		})
		return !w.clients.stopped
	})
}

func wantServed(t *testing.T, ws *writers, quantile float64, lag time.Duration) {
	t.Helper()
	if ws.served != ws.sent || ws.lag(quantile) > lag {
		t.Errorf("want all served, and %v of them at most %v behind: %v", quantile, lag, ws)
	}
}

func TestAGlobalIndexKeepsUpInCalm(t *testing.T) {
	got := playLeague(t, 4000, 4000, 5*time.Second, func(l *league) { l.play("cold", 1000, 5000, 1000) })
	wantServed(t, got["cold"], 0.99, 50*ms)
}

func TestOneIndexKeyTakesFiveCeilingsOfUpdates(t *testing.T) {
	got := playLeague(t, 40_000, 8000, 6*time.Second, func(l *league) {
		l.play("cold", 200, 5000, 1000)
		l.play("hot", 2500, 10_000, 1)
	})
	wantServed(t, got["hot"], 1, time.Second)
	wantServed(t, got["cold"], 0.99, 50*ms)
}

func TestAnIndexKeyThatFallsBehindCostsOnlyItsWriters(t *testing.T) {
	got := playLeague(t, 40_000, 8000, 4*time.Second, func(l *league) {
		l.play("cold", 200, 5000, 1000)
		l.play("hot", 25_000, 1_000_000, 1)
	})
	wantServed(t, got["cold"], 0.99, 100*ms)
	if hot := got["hot"]; hot.refused[wire.Refusal_HOT_KEY] < hot.sent/2 || len(hot.refused) > 1 || hot.served < 4*2500 || hot.lag(1) > 5*time.Second {
		t.Errorf("want most refused as hot-key, at least 2,500 a second served, and none over 5 s behind: %v", hot)
	}
}

func TestAnIndexOverItsBudgetRefusesItsHottestFeedersFirst(t *testing.T) {
	got := playLeague(t, 2000, 300, 20*time.Second, func(l *league) {
		l.play("cold", 50, 1_000_000, 1_000_000)
		l.play("hot", 1000, 1_000_000, 20)
	})
	wantServed(t, got["cold"], 0.99, time.Second)
	if hot := got["hot"]; hot.served > 300*(20+10) || hot.served < 200*20 {
		t.Errorf("want the rest of the budget served, and at most 10 s of it waiting: %v", hot)
	}
}

// The crowd's keys come only three times as often as the quiet ones, and each node sees a sixth of that.
func TestAnAnnouncedCrowdOfIndexKeysGetsNoOtherWriterRefused(t *testing.T) {
	got := playLeague(t, 4000, 200, 30*time.Second, func(l *league) {
		w := l.w
		event := wire.NewPreparation([][]byte{[]byte("cup-")}, nil, 0, w.wallMs()+time.Hour.Milliseconds())
		_, err := w.control.UpdateTable(w.control.now(), &wire.TableUpdate{Name: l.table.name, PreparedTable: l.table.id, Preparation: event})
		must(err)
		w.runFor(2 * time.Second)
		l.play("cup", 600, 1_000_000, 600)
		l.play("quiet", 30, 1_000_000, 100)
		l.play("new", 20, 1_000_000, 1_000_000)
	})
	wantServed(t, got["quiet"], 0.99, time.Second)
	wantServed(t, got["new"], 0.99, time.Second)
	if cup := got["cup"]; cup.served < 120*30 || cup.served > 200*(30+15) {
		t.Errorf("want the rest of the budget served, and at most 15 s of it waiting: %v", cup)
	}
}

func TestAnIndexOverItsBudgetSaysSo(t *testing.T) {
	got := playLeague(t, 2000, 300, 20*time.Second, func(l *league) { l.play("cold", 1000, 1_000_000, 1_000_000) })
	if ws := got["cold"]; ws.refused[wire.Refusal_TABLE_BUDGET] < (ws.sent-ws.served)*9/10 || ws.served > 300*(20+15) || ws.served < 270*20 {
		t.Errorf("want the budget served, at most 15 s of it waiting, and the rest refused for it: %v", ws)
	}
}

func TestAnIndexWithNoMajorityRefusesOnlyItsHotFeeders(t *testing.T) {
	got := playLeague(t, 4000, 300, 12*time.Second, func(l *league) {
		w := l.w
		l.play("cold", 50, 1_000_000, 1_000_000)
		l.play("hot", 200, 1_000_000, 1)
		for _, m := range w.leaders(w.control.tables[1])[0].Route.Desc.Members[:2] {
			w.after(8*time.Second, w.faults.pause(w.machine(m.Address)))
		}
	})
	if cold, hot := got["cold"], got["hot"]; len(cold.refused) > 0 || cold.lag(1) < 7*time.Second || hot.refused[wire.Refusal_HOT_KEY] == 0 {
		t.Errorf("want cold keys' changes to wait out the outage, and the hot key's writers refused:\ncold: %v\nhot: %v", cold, hot)
	}
}

func TestAGlobalIndexIsFedThroughRestartsWithControlDown(t *testing.T) {
	got := playLeague(t, 1000, 1000, 8*time.Second, func(l *league) {
		w := l.w
		l.play("cold", 300, 5000, 1000)
		for _, m := range w.machines {
			w.faults.cutBothWays(m.host, w.control.host) // for good
			w.after(2*time.Second, func() { m.crash(false) })
			w.after(3*time.Second, m.start)
		}
		w.troubles.add(w.machines...)
	})
	if ws := got["cold"]; ws.served < ws.sent*2/3 || ws.lag(1) > 4*time.Second {
		t.Errorf("want service and the index back within 3 s of the restart: %v", ws)
	}
}

func TestAnEntryGetsThroughABudgetThatCouldNeverHoldIt(t *testing.T) {
	const budget, units = 5, 100
	got := playLeague(t, 1000, budget, time.Second, func(l *league) {
		l.writers["large"] = &writers{}
		it := with(l.player("ann", "large", 1), "padding", item.String(strings.Repeat("x", units<<10)))
		l.send("ann", &wire.Write{Item: it}, func(*wire.Reply) {})
	})
	if lag := got["large"].lag(1).Seconds(); lag < 0.9*units/budget || lag > 1.2*units/budget {
		t.Errorf("%d units took %.1f s at %d a second", units, lag, budget)
	}
}
