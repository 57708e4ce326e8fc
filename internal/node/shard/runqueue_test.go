package shard

import (
	"slices"
	"testing"
	"time"
)

func TestEachGroupGetsOneTurnWhenItIsReadyOrDue(t *testing.T) {
	var q runQueue
	a, b, c := new(group), new(group), new(group)
	want := func(now time.Duration, next time.Duration, groups ...*group) {
		t.Helper()
		var ran []*group
		q.takeTurns(now, func(g *group) { ran = append(ran, g) })
		if !slices.Equal(ran, groups) || q.next(now) != next {
			t.Fatalf("at %d, %d groups ran and the next is due at %d; want %d and %d", now, len(ran), q.next(now), len(groups), next)
		}
	}
	q.schedule(a, 30)
	q.schedule(b, 20)
	q.schedule(c, 10)
	q.schedule(c, 0)
	q.schedule(a, 15)
	want(10, 15)
	q.add(b)
	q.add(b)
	want(20, 0, b, a)
}

func TestWorkThatATurnMakesWaitsForTheNextRound(t *testing.T) {
	var q runQueue
	turns := 0
	q.add(new(group))
	if q.takeTurns(5, func(g *group) { turns++; q.add(g) }); turns != 1 || q.next(5) != 5 {
		t.Errorf("%d turns, and the next is due at %d", turns, q.next(5))
	}
}
