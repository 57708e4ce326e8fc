package bench

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
)

// imagineOverload makes up a run in which each stream sends 100 requests a second, all served in 1 ms, and then lets the test spoil them.
func imagineOverload(b *Overload, spoil func(stream string, s *load.Sample)) *trial {
	t := &trial{Plan: load.Plan{Duration: b.after().To}, Facts: map[string]float64{capacityFact: 300}, Vitals: vitals{}}
	for index, stream := range firstAttempts {
		t.addStream(load.Stream{Name: stream})
		for at := time.Duration(0); at < t.Plan.Duration; at += 10 * time.Millisecond {
			s := load.Sample{Due: at, Sent: at, Done: at + time.Millisecond, Outcome: client.Done, Stream: uint8(index)}
			spoil(stream, &s)
			t.Samples = append(t.Samples, s)
		}
	}
	for second := range int(t.Plan.Duration.Seconds()) {
		t.Vitals.note(electionsSeries, second, 0)
		t.Vitals.note(memoryOf(cluster.Node), second, 1e8)
		t.Vitals.note(memoryOf(cluster.Router), second, 1e8)
	}
	condenseByStream(t)
	return t
}

func (w window) holds(s *load.Sample) bool { return w.From <= s.Due && s.Due < w.To }

func TestRecoveryIsWhenServiceIsPromptAndStaysSo(t *testing.T) {
	b := &parse(t, "overload squeeze").Overload
	end := b.during().To
	refuse := func(s *load.Sample) { s.Outcome = client.Unreachable }
	for name, c := range map[string]struct {
		from, to time.Duration // after the trigger's end
		spoil    func(*load.Sample)
		want     float64
	}{
		"at once":          {-b.length(), 0, refuse, 0},
		"after a while":    {-b.length(), 2500 * time.Millisecond, refuse, 3},
		"a relapse":        {7 * time.Second, 7100 * time.Millisecond, refuse, 8},
		"served, but late": {0, 6 * time.Second, func(s *load.Sample) { s.Done += 2 * time.Second }, 6},
		"only to retries":  {0, 6 * time.Second, func(s *load.Sample) { s.Attempt = 1 }, 6},
		"just at the end":  {0, 12 * time.Second, refuse, math.Inf(1)},
	} {
		run := imagineOverload(b, func(_ string, s *load.Sample) {
			if (window{end + c.from, end + c.to}).holds(s) {
				c.spoil(s)
			}
		})
		if got := b.recovery(run); got != c.want {
			t.Errorf("%s: recovery took %v s, want %v", name, got, c.want)
		}
		if got := missed(b, run); (len(got) > 0) != (c.want > 5) {
			t.Errorf("%s: missed %q", name, got)
		}
	}
}

func TestPlateauMissesExactlyWhatWentWrong(t *testing.T) {
	b := &parse(t, "overload plateau").Overload
	oneIn := func(n time.Duration, spoil func(*load.Sample)) *trial {
		return imagineOverload(b, func(_ string, s *load.Sample) {
			if b.during().holds(s) && s.Due%(n*10*time.Millisecond) == 0 {
				spoil(s)
			}
		})
	}
	busy := func(s *load.Sample) { s.Outcome = client.Busy }
	expectMissed(t, missed(b, oneIn(20, busy)), nil)
	expectMissed(t, missed(b, oneIn(5, busy)), []string{"90% of capacity"})
	expectMissed(t, missed(b, oneIn(1000, func(s *load.Sample) { s.Outcome = client.Unknown })), []string{"explicit refusal"})
	expectMissed(t, missed(b, oneIn(1000, func(s *load.Sample) { s.Done += 6 * time.Second })), []string{"explicit refusal"})

	run, last := oneIn(20, busy), int(b.during().To.Seconds())-1
	run.Vitals.note(electionsSeries, last, 1)
	run.Vitals.note(memoryOf(cluster.Router), last, 1e8)
	expectMissed(t, missed(b, run), []string{"routers' memory", "no election"})
}

func TestOnlyHotKeysMayPay(t *testing.T) {
	b := &parse(t, "overload hot-keys").Overload
	for payer, want := range map[string][]string{hot: nil, ordinary: {"bystanders"}, background: {"other tables"}} {
		expectMissed(t, missed(b, imagineOverload(b, func(stream string, s *load.Sample) {
			if stream == payer && s.Due == b.during().From {
				s.Outcome = client.Busy
			}
		})), want)
	}
}

func TestCapacityLeavesOutAGrowingQueue(t *testing.T) {
	b := &parse(t, "overload capacity").Overload
	search := &trial{Plan: load.Plan{Duration: settled + doubling, Streams: []load.Stream{{Name: background}}}}
	// A store that serves 1,000 a second, in order, is offered 900 and then 1,100.
	var free time.Duration
	for at := time.Duration(0); at < search.Plan.Duration; {
		free = max(free, at) + time.Millisecond
		search.Samples = append(search.Samples, load.Sample{Due: at, Sent: at, Done: free, Outcome: client.Done})
		at += time.Duration(float64(time.Second) / load.Ramp{{At: 8 * time.Second, Rate: 900}, {At: 8 * time.Second, Rate: 1100}}.At(at))
	}
	condenseByStream(search)
	if got := b.capacityOf([]*trial{search}); got != 1000 {
		t.Errorf("capacity is %v", got)
	}
}

func TestVitalsLoseNothingOfAMemberThatIsSilentForASecond(t *testing.T) {
	counts := []float64{10, 12, math.NaN(), 17}
	seen := follow(t.Context(), clock(time.Now().Add(-time.Minute)), 3*time.Second, func(context.Context) (reading, error) {
		count := counts[0]
		counts = counts[1:]
		if math.IsNaN(count) {
			return nil, errors.New("timed out")
		}
		return reading{"a_total": count, "level": count}, nil
	})
	if !slices.Equal(seen["a_total"], []float64{2, 0, 5}) || !slices.Equal(seen["level"], []float64{12, 12, 17}) {
		t.Errorf("saw %v", seen)
	}
}

func TestCapacityIsTheRateThatWasHeld(t *testing.T) {
	b := &parse(t, "overload capacity").Overload
	holding := func(rate float64, outcome client.Outcome) *trial {
		run := imagineOverload(b, func(_ string, s *load.Sample) { s.Outcome = outcome })
		run.Facts[heldFact] = rate
		return run
	}
	tooHigh := holding(1000, client.Busy)
	if got := b.capacityOf([]*trial{tooHigh, holding(850, client.Done)}); got != 850 {
		t.Errorf("capacity is %v", got)
	}
	if got := b.capacityOf([]*trial{tooHigh}); !math.IsNaN(got) {
		t.Errorf("no rate was held, yet capacity is %v", got)
	}
}
