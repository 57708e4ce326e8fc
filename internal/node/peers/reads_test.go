package peers

import (
	"testing"
	"time"
)

// readFor keeps eight reads under way, each of which takes so long.
func (v *vigil) readFor(span, each time.Duration) {
	const readers = 8
	before := v.reads.endedSince
	for passed := Interval; passed <= span; passed += Interval {
		v.DiskReads(v.now+Interval, readers, before+uint64(readers*passed/each))
		v.look(Interval, 0)
	}
}

func TestANodeIsSlowIfItsReadsStaySlowAndItsPeersDoNot(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		span, each, peersWait time.Duration
		slow                  bool
	}{
		"a busy disk":        {10 * s, 20 * ms, 0, false},
		"a hiccup":           {2 * s, 2 * s, 0, false},
		"a sick one":         {4 * s, 500 * ms, 0, true},
		"a sicker one":       {4 * s, 2 * s, 0, true},
		"all disks are slow": {10 * s, 500 * ms, 200 * ms, false},
	} {
		v := newVigil(c.peersWait)
		if v.readFor(c.span, c.each); v.Slow() != c.slow {
			t.Errorf("%s: slow is %v", name, v.Slow())
		}
	}
}

func TestANodeStaysSlowUntilItsReadsAreQuick(t *testing.T) {
	v := newVigil(0)
	v.readFor(4*time.Second, time.Second)
	for second := range 60 {
		if v.readFor(time.Second, time.Second); !v.Slow() || !v.DoubtsReads() {
			t.Fatalf("it passed for well in second %d", second)
		}
	}
	if v.readFor(time.Minute, ms); v.Slow() || v.DoubtsReads() {
		t.Error("it has not recovered")
	}
}
