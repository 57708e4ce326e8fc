package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"heatsink/internal/lab/history"
	"heatsink/internal/lab/short"
)

// A Tester is a *testing.T, or a *rapid.T.
type Tester interface {
	Helper()
	Error(...any)
}

// An Excuse names promises to bystanders that a scenario isn't held to, and how often a run may break each.
// Its test then says what they are owed instead.
type Excuse map[history.Promise]int

// Nothing excuses lost data, a wrong answer or a limit that is passed.
var excusable = []history.Promise{history.NotRefused, NotKeptWaiting, OutlastsOverload}

// NoBystanders is for a scenario in which ordinary keys by themselves ask for more than its limits, links or disks allow.
var NoBystanders = Excuse{history.NotRefused: math.MaxInt, NotKeptWaiting: math.MaxInt}

// OpenBug excuses what a bug in docs/known-issues.md does to a scenario whose subject is something else.
// It allows so many breaches of each promise in a run: a few times as many as have been seen, so that the bug can't grow far unnoticed.
// The label is for the test that compares such marks with that page, so that none outlives its bug.
func OpenBug(label string, most int, promises ...history.Promise) Excuse {
	excuse := Excuse{}
	for _, p := range promises {
		excuse[p] = most
	}
	return excuse
}

// Play runs a scenario to its end, and fails the test for each promise that it broke without an excuse.
// The record's times count from the start of the traffic.
func Play(t Tester, s Scenario, excuses ...Excuse) *Record {
	t.Helper()
	if test, ok := t.(testing.TB); ok {
		short.Skip(test)
	}
	r := play(s, nil)
	r.check(t, excuses...)
	return r
}

// Observe is Play for a caller that judges the record itself, its broken promises included. It also checks FirstVisitsSpared.
func Observe(s Scenario) *Record {
	r := play(s, nil)
	r.checkFirstVisits()
	return r
}

func (r Result) check(t Tester, excuses ...Excuse) {
	t.Helper()
	report := *r.Report
	report.Violations = maps.Clone(report.Violations)
	for _, excuse := range excuses {
		for p, most := range excuse {
			if !slices.Contains(excusable, p) {
				t.Error(fmt.Sprintf("no scenario is excused from %q", p))
			} else if len(report.Violations[p]) <= most {
				delete(report.Violations, p)
			}
		}
	}
	if err := report.Err(); err != nil {
		t.Error(err)
	}
}
