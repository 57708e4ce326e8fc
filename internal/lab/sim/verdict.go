package sim

import (
	"fmt"
	"maps"
	"slices"

	"heatsink/internal/lab/history"
)

// A Tester is a *testing.T, or a *rapid.T.
type Tester interface {
	Helper()
	Error(...any)
}

// An Excuse names promises to bystanders that a scenario isn't held to. Its test then says what they are owed instead.
type Excuse []history.Promise

// Nothing excuses lost data, a wrong answer or a limit that is passed.
var excusable = []history.Promise{history.NotRefused, NotKeptWaiting, OutlastsOverload}

// NoBystanders is for a scenario in which ordinary keys by themselves ask for more than its limits, links or disks allow.
var NoBystanders = Excuse{history.NotRefused, NotKeptWaiting}

// OpenBug excuses what a bug in docs/known-issues.md does to a scenario whose subject is something else.
// The label is for the test that compares such marks with that page, so that none outlives its bug.
func OpenBug(label string, promises ...history.Promise) Excuse { return promises }

// Play runs a scenario to its end, and fails the test for each promise that it broke without an excuse.
// The record's times count from the start of the traffic.
func Play(t Tester, s Scenario, excuses ...Excuse) *Record {
	t.Helper()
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
	for _, p := range slices.Concat(excuses...) {
		if !slices.Contains(excusable, p) {
			t.Error(fmt.Sprintf("no scenario is excused from %q", p))
			continue
		}
		delete(report.Violations, p)
	}
	if err := report.Err(); err != nil {
		t.Error(err)
	}
}
