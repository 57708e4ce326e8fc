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
