package expr

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/lab/knownbug"
)

// MaxEffort is meant to hold one evaluation to about 40 ms. It counts contains as one pass over the item, but
// bytes.Contains ends in Rabin-Karp with a fixed hash. "asuxxtqd" has the hash of "aaaaaaaa", so
// this part seems to match at every position, and is compared in full at each.
func TestContainsCostsNoMoreThanItsEffortSays(t *testing.T) {
	if knownbug.FailsSlowly(t, "S4") {
		return
	}
	it := item.Item{}.With(
		item.Attribute{Name: "part", Value: item.String(strings.Repeat("a", 130_000) + "asuxxtqd")},
		item.Attribute{Name: "whole", Value: item.String(strings.Repeat("a", 270_000))},
	)
	var terms []Expr
	for range 40 {
		terms = append(terms, New(Contains, Attr("whole"), Attr("part")))
	}
	condition := New(Or, terms...)
	if CheckEffort(it, condition, Expr{}) != nil {
		return // a rejection stalls nobody
	}
	const step, slack = 10 * time.Nanosecond, 50
	began := time.Now()
	holds := condition.Holds(it)
	if took, counted := time.Since(began), time.Duration(condition.Effort(it))*step; holds || took > slack*counted {
		t.Errorf("a condition that is counted as %v took %v, and holds: %t", counted, took, holds)
	}
}
