//go:build !race

package scorecard

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"heatsink/internal/lab/short"
	"heatsink/internal/lab/sim"
)

func TestMain(m *testing.M) {
	short.Only()
	m.Run()
}

func play(t *testing.T, cfg Config) (Card, string) {
	t.Helper()
	if cfg.Announce == nil {
		cfg.Announce = []sim.Announcement{sim.Unannounced}
	}
	cfg.Save = filepath.Join(t.TempDir(), "card.json")
	var text strings.Builder
	if err := Run(t.Context(), cfg, &text); err != nil {
		t.Fatal(err)
	}
	var card Card
	if err := card.load(cfg.Save); err != nil {
		t.Fatal(err)
	}
	return card, text.String()
}

func named(shapes ...string) *regexp.Regexp {
	return regexp.MustCompile("^(" + strings.Join(shapes, "|") + ")$")
}

// This is a ratchet: lower a bound when a change has earned that, and never raise one.
//
// Any change to the store reshuffles the runs. So a bound that isn't zero lies a fifth above the worst of ten other sets of seeds.
// Those of the crowds are over twice the worst of four, since one unlucky key can lose dozens of requests.
func TestNoChangeMakesTheScoresWorse(t *testing.T) {
	crowds := named("returning", "tiny", "slow250", "slow250-return", "slow500", "ticks3", "ticks10")
	large := named("large-both", "large-cold", "large-alone", "large-spread", "large-thin")
	for _, part := range []struct {
		name            string
		announce        sim.Announcement
		shapes          *regexp.Regexp
		refused, over1s int
	}{
		{"usual", sim.Unannounced, named("packed", "joiners", "huge-slow", "entries"), 0, 0},
		{"crowds", sim.Unannounced, crowds, 60, 120},
		{"crowds announced", sim.Announced, crowds, 0, 0},
		{"crowds half announced", sim.HalfMissed, crowds, 40, 60},
		{"large", sim.Unannounced, large, 5, 45},
		{"large announced", sim.Announced, large, 0, 5},
		{"others announced", sim.Announced, named("shifting", "links300"), 0, 0},
		{"listed", sim.Listed, named("returning", "huge-slow"), 0, 0},
		{"far too many announced", sim.FarTooMany, named("slow500", "ticks3"), 0, 0},
	} {
		t.Run(part.name, func(t *testing.T) {
			wantAtMost(t, Config{First: 1, Seeds: 3, Shapes: part.shapes, Announce: []sim.Announcement{part.announce}}, part.refused, part.over1s)
		})
	}
}

// The same ratchet at production's settings. Before suspects had seats, thousands took over a second in the first two parts.
// Shapes that take long are left to "heatsink-lab scorecard --budget N --clients pooled".
func TestNoChangeMakesTheScoresWorseInProduction(t *testing.T) {
	for _, part := range []struct {
		name            string
		cfg             Config
		refused, over1s int
	}{
		{"crowds", Config{Budget: 2000, Clients: sim.Pooled, Shapes: named("ticks3", "growing", "large-both")}, 30, 10},
		{"slow keys", Config{Budget: 2000, Clients: sim.Pooled, Shapes: named("heating300", "heating600")}, 5, 5},
		{"announced", Config{Budget: 2000, Clients: sim.Pooled, Shapes: named("ticks3", "large-both"), Announce: []sim.Announcement{sim.Announced}}, 0, 0},
		{"a larger budget", Config{Budget: 10_000, Clients: sim.Pooled, Shapes: named("ticks3", "opening-twice")}, 5, 0},
		{"no pools", Config{Clients: sim.Unpooled, Shapes: named("waves", "ticks10")}, 10, 60},
	} {
		t.Run(part.name, func(t *testing.T) {
			t.Parallel()
			part.cfg.First, part.cfg.Seeds = 1, 1
			wantAtMost(t, part.cfg, part.refused, part.over1s)
		})
	}
}

func wantAtMost(t *testing.T, cfg Config, refused, over1s int) {
	card, text := play(t, cfg)
	var sum totals
	for _, row := range card.Rows {
		sum.add(row.Score)
	}
	if sum.requests == 0 || sum.refused > refused || sum.over1s > over1s {
		t.Errorf("at most %d may be refused, and %d take over a second:\n%s", refused, over1s, text)
	}
}

func TestAComparisonPlaysTheSavedSeedsAndShowsWhatChanged(t *testing.T) {
	saved, _ := play(t, Config{Seeds: 1, Shapes: named("tiny")})
	path := filepath.Join(t.TempDir(), "before.json")
	compare := func() string {
		if err := saved.save(path); err != nil {
			t.Fatal(err)
		}
		_, text := play(t, Config{Seeds: 2, Shapes: named("tiny"), Compare: path})
		return text
	}
	if text := compare(); strings.Contains(text, "→") {
		t.Errorf("nothing has changed, but:\n%s", text)
	}
	saved.Rows[0].Refused = 4711
	if text := compare(); strings.Count(text, "4711→") != 2 {
		t.Errorf("the row and the total should show the change:\n%s", text)
	}
}
