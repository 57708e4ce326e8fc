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
			card, text := play(t, Config{First: 1, Seeds: 3, Shapes: part.shapes, Announce: []sim.Announcement{part.announce}})
			var sum totals
			for _, row := range card.Rows {
				sum.add(row.Score)
			}
			if sum.requests == 0 || sum.refused > part.refused || sum.over1s > part.over1s {
				t.Errorf("at most %d may be refused, and %d take over a second:\n%s", part.refused, part.over1s, text)
			}
		})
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
