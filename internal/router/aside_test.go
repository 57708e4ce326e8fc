package router

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARouterStandsAsideOnlyWhileControlSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dispersed := 0
		a := &aside{disperse: func() { dispersed++ }}
		want := func(when string, ready error, times int) {
			t.Helper()
			if a.ready() != ready || dispersed != times {
				t.Errorf("%s: /readyz says %v, and clients were dispersed %d times", when, a.ready(), dispersed)
			}
		}
		want("at first", nil, 0)
		for range 10 {
			a.hear(true)
			time.Sleep(time.Second)
		}
		want("while it is told to", errAside, 1)
		a.hear(false)
		want("once it is told not to", nil, 1)
		a.hear(true)
		time.Sleep(asideLease)
		want("with control down", nil, 2)
	})
}

func TestARouterThatReachesNoNodeLeavesOnControlsWordOrWithoutControl(t *testing.T) {
	dispersed := 0
	a := &aside{disperse: func() { dispersed++ }}
	for _, step := range []struct {
		when  string
		do    func()
		ready error
		times int
	}{
		{"without control", func() { a.look(false, true) }, nil, 0},
		{"without nodes, as the others may be", func() { a.look(true, false) }, nil, 0},
		{"told to", func() { a.hear(true) }, errCutOff, 1},
		{"back", func() { a.look(false, false); a.hear(false) }, nil, 1},
		{"without either", func() { a.look(true, true); a.look(true, true) }, errIsolated, 2},
		{"with a node again", func() { a.look(false, true) }, nil, 2},
	} {
		if step.do(); a.ready() != step.ready || dispersed != step.times {
			t.Errorf("%s: /readyz says %v, and clients were dispersed %d times", step.when, a.ready(), dispersed)
		}
	}
}
