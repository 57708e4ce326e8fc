package sim

import (
	"testing"

	"heatsink/internal/lab/history"
)

type failures struct{ count int }

func (*failures) Helper()        {}
func (f *failures) Error(...any) { f.count++ }

func TestAScenarioIsExcusedOnlyFromPromisesToBystanders(t *testing.T) {
	for _, c := range []struct {
		name   string
		broken history.Promise
		excuse Excuse
		passes bool
	}{
		{"a refusal", history.NotRefused, nil, false},
		{"a refusal, where none is a bystander", history.NotRefused, NoBystanders, true},
		{"a refusal, where only waits are excused", history.NotRefused, Excuse{NotKeptWaiting: 9}, false},
		{"as many refusals as an open bug explains", history.NotRefused, Excuse{history.NotRefused: 2}, true},
		{"more than that", history.NotRefused, Excuse{history.NotRefused: 1}, false},
		{"a lost write, where none is a bystander", history.WritesKept, NoBystanders, false},
		{"a lost write, with an excuse of its own", history.WritesKept, Excuse{history.WritesKept: 9}, false},
	} {
		r, got := Result{Report: &history.Report{Violations: map[history.Promise][]string{}}}, new(failures)
		r.Breach(c.broken, "evidence")
		r.Breach(c.broken, "more evidence")
		if r.check(got, c.excuse); (got.count == 0) != c.passes {
			t.Errorf("%s: %d failures", c.name, got.count)
		}
	}
}
