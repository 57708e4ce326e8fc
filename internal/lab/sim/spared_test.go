//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
)

// Each seed draws a surge of two to five times a limit. Most of those go beyond the promise's proviso before they end.
func TestNoSurgeGetsAFirstVisitRefused(t *testing.T) {
	t.Parallel()
	playSurges(t, *seeds/8, 2000, func(w *world, tr *Traffic) {
		tr.HotUnits = pick[uint32](w, 1, 1, 4)
		if w.oneIn(3) {
			tr.Tick = w.between(300*ms, 1500*ms)
		}
	})
}

// Each seed draws a surge of two or three times a limit.
func TestFirstVisitsAreSparedToTheEndOfManyMildSurges(t *testing.T) {
	t.Parallel()
	runs := *seeds / 16
	covered := playSurges(t, runs, 1200, func(w *world, tr *Traffic) {
		if w.oneIn(3) {
			tr.Tick = w.between(200*ms, 500*ms)
		}
	})
	if 3*covered < runs {
		t.Errorf("the promise covered only %d of %d surges", covered, runs)
	}
}

// playSurges plays them on 5 to 300 keys, and returns how many the promise covered to their end.
func playSurges(t *testing.T, runs uint64, highestRate float64, shape func(*world, *Traffic)) (covered uint64) {
	for seed := *first; seed < *first+runs; seed++ {
		w := &world{rng: rand.New(rand.NewPCG(seed, 4))}
		s := slowCrowd(pick(w, 5, 40, 150, 300))
		s.Seed, s.WriteBudget, s.Partitions = seed, 400, pick(w, 1, 4)
		if w.oneIn(3) {
			s.WriteBudget, s.Ceiling, s.Partitions = 2000, 400, 1
		}
		tr := &s.Traffic
		tr.SurgeAt, tr.Duration, tr.Hot, tr.Skew, tr.Returning = 4*second, 11*second, pick(w, 800.0, highestRate), pick(w, 0.0, 1), 0.3
		tr.Cold = 30
		tr.SteadyKeys, tr.BurstSize, tr.ColdUnits = 3, pick(w, 3, 16), []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 8}
		shape(w, tr)
		r := Observe(s)
		r.check(t, NoBystanders) // the others are for the scorecard to count
		if visits := r.FirstVisits(); len(visits) > 0 && visits[len(visits)-1].At > tr.Duration-second {
			covered++
		}
	}
	return covered
}

func TestARefusedFirstVisitBreaksThePromiseOnlyWithinItsProviso(t *testing.T) {
	for rate, want := range map[float64]bool{90: true, 110: false} {
		r := Observe(scriptedTable(100, 1, second))
		for _, request := range scriptedWrites(rand.New(rand.NewPCG(1, 1)), 0, 5*second, rate, 0, 1, Cold) {
			r.Outcomes = append(r.Outcomes, Outcome{Request: request, Decided: request.At})
		}
		r.checkFirstVisits()
		if broken := len(r.Violations[FirstVisitsSpared]) > 0; broken != want {
			t.Errorf("%v new keys a second were refused on a budget of 100, and the promise was broken: %v", rate, broken)
		}
	}
}
