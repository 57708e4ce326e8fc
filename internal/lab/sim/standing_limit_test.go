//go:build !race

package sim

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// Promise 9. The load is within the limits and is served whole, until an overload of 6 s. It goes on unchanged after that.
func TestALimitThatHasStoodServesItsUsualLoadAgain(t *testing.T) {
	t.Parallel()
	const from, to, end = 10 * time.Second, 16 * time.Second, 60 * time.Second
	for name, c := range map[string]struct {
		budget              float64
		partitions, perTick int
		tick                time.Duration
		units               uint32
	}{
		"a third of the budget, in writes that need a loan": {25, 6, 1, 500 * ms, 4},
		"nine tenths of the budget, in bursts 2 s apart":    {100, 1, 180, 2 * time.Second, 1},
		"two thirds of the ceiling, in bursts":              {1000, 1, 300, 900 * ms, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 1))
			var script []Request
			for range c.perTick {
				script = append(script, scriptedWrites(random, 0, end, 1/c.tick.Seconds(), 0, c.units, Cold)...)
			}
			script = append(script, scriptedWrites(random, from, to, 3*c.budget/float64(c.units), 0, c.units, Hot)...)
			for i := range script {
				script[i].Hash >>= 3 // all are in the first partition, and no key comes twice
			}
			r := playScripted(t, scriptedTable(c.budget, c.partitions, end), script, NoBystanders)
			if asked, refused := scriptedTally(r, Cold, 0, from-time.Second); refused > 0 {
				t.Fatalf("%d of %d were refused before the overload", refused, asked)
			}
			if asked, refused := scriptedTally(r, Cold, to+10*time.Second, end); refused > 0 {
				t.Errorf("%d of %d were refused from 10 s to %v after the overload", refused, asked, end-to)
			}
		})
	}
}

// The same, while hot keys take all that the others leave, so that the table never saves up in full.
func TestALimitThatHasStoodServesItsUsualLoadAgainBesideHotKeys(t *testing.T) {
	t.Parallel()
	const from, to, end = 10 * time.Second, 16 * time.Second, 40 * time.Second
	for budget, units := range map[float64]uint32{25: 4, 100: 16} {
		random := rand.New(rand.NewPCG(1, 1))
		script := scriptedWrites(random, 0, end, 2, 0, units, Cold)
		script = append(script, scriptedWrites(random, from, to, 3*budget/float64(units), 0, units, Hot)...)
		for i := range script {
			script[i].Hash >>= 3
		}
		for i := range 30 {
			script = append(script, scriptedWrites(random, time.Second+time.Duration(i)*3*ms, end, 10, 1<<63|random.Uint64(), 1, Hot)...)
		}
		r := playScripted(t, scriptedTable(budget, 6, end), script, NoBystanders)
		if asked, refused := scriptedTally(r, Cold, to+10*time.Second, end); refused > 0 {
			t.Errorf("%d of %d writes of %d units were refused from 10 s to %v after the overload", refused, asked, units, end-to)
		}
	}
}

// The same, for players who come in bursts and retry at once. For as long as they are refused, their retries are more than the budget.
func TestALimitThatHasStoodServesClientsThatRetryAgain(t *testing.T) {
	t.Parallel()
	const budget, from, to, end = 20, 6 * time.Second, 12 * time.Second, 30 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	script := scriptedWrites(random, from, to, 3*budget, 0, 1, Steady)
	for range 8 {
		hash, at := random.Uint64(), time.Duration(random.Int64N(int64(2*time.Second)))
		for i := range 4 {
			script = append(script, scriptedWrites(random, at+time.Duration(i)*ms, end, 0.5, hash, 1, Hot)...)
		}
	}
	s := scriptedTable(budget, 4, end)
	s.Traffic.Retries = 5
	if asked, refused := scriptedTally(playScripted(t, s, script, NoBystanders), Hot, to+10*time.Second, end); refused > 0 {
		t.Errorf("%d of %d were refused from 10 s after the overload", refused, asked)
	}
}

// A table that is near its budget is sent one batch. That keeps the mean of its demand over the budget for seconds, but a short queue serves everybody.
func TestOneBatchIsNoLastingOverload(t *testing.T) {
	t.Parallel()
	const at, end = 12 * time.Second, 22 * time.Second
	for _, c := range []struct{ budget, usual, batch float64 }{{20, 16, 40}, {100, 90, 100}} {
		random := rand.New(rand.NewPCG(1, 1))
		script := append(scriptedWrites(random, 0, end, c.usual, 0, 1, Cold), scriptedWrites(random, at, at+100*ms, 10*c.batch, 0, 1, Cold)...)
		if asked, refused := scriptedTally(playScripted(t, scriptedTable(c.budget, 4, end), script, Excuse{NotKeptWaiting: math.MaxInt}), Cold, 0, end); refused > 0 {
			t.Errorf("on a budget of %v, %d of %d were refused", c.budget, refused, asked)
		}
	}
}

// Promise 9. A table is sent twice its budget in ticks, and no key comes twice. It saves up between ticks, but stays over its budget.
func TestAnOverloadThatComesInTicksIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	for _, tick := range []time.Duration{500 * ms, 600 * ms} {
		if slow, asked := slowAnswersToTicks(t, tick); slow*100 > asked {
			t.Errorf("with a tick of %v, %d of %d answers took over 250 ms", tick, slow, asked)
		}
	}
}

// The same, with ticks further apart. No queue shows that: once some nodes refuse at once, the queues of the others drain.
func TestAnOverloadThatComesInSlowTicksIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	for _, tick := range []time.Duration{750 * ms, 900 * ms, 2 * time.Second} {
		if slow, asked := slowAnswersToTicks(t, tick); slow*100 > asked {
			t.Errorf("with a tick of %v, %d of %d answers took over 250 ms", tick, slow, asked)
		}
	}
}

// The same, with ticks so far apart that the demand has faded to within the budget by the next.
func TestAnOverloadThatComesEveryThreeSecondsIsRefusedAtOnce(t *testing.T) {
	if knownbug.Fails(t, "F2", `answers took over 250 ms`) {
		return
	}
	t.Parallel()
	if slow, asked := slowAnswersToTicks(t, 3*time.Second); slow*100 > asked {
		t.Errorf("%d of %d answers took over 250 ms", slow, asked)
	}
}

// slowAnswersToTicks sends a table twice its budget, and counts the answers from 10 s on.
func slowAnswersToTicks(t *testing.T, tick time.Duration) (slow, asked int) {
	const budget, from, end = 100, 10 * time.Second, 25 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	var script []Request
	for range int(2 * budget * tick.Seconds()) {
		script = append(script, scriptedWrites(random, time.Duration(random.Int64N(int64(50*ms))), end, 1/tick.Seconds(), 0, 1, Cold)...)
	}
	return slowAnswers(playScripted(t, scriptedTable(budget, 4, end), script, NoBystanders), from)
}

func slowAnswers(r *Record, from time.Duration) (slow, asked int) {
	for _, o := range r.Outcomes {
		if o.At >= from {
			if asked++; o.Decided-o.At > 250*ms {
				slow++
			}
		}
	}
	return slow, asked
}

// Promise 9. A small table stays at three times its budget. Too few requests wait on any one node for their queue to count as standing.
func TestASmallTableThatStaysOverItsBudgetIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	const from, end = 10 * time.Second, 30 * time.Second
	r := playScripted(t, scriptedTable(10, 4, end), scriptedWrites(rand.New(rand.NewPCG(1, 1)), 0, end, 30, 0, 1, Cold), NoBystanders)
	if slow, asked := slowAnswers(r, from); slow*100 > asked {
		t.Errorf("%d of %d answers took over 250 ms", slow, asked)
	}
}
