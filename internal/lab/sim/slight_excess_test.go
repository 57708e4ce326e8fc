//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Promise 9. A key that is written ten times a second, and a dozen that come at random, together ask for a little more than the budget.
// There is no fault and no surge. Writes of 4 units are what two local indexes make of small ones.
func TestSteadyKeysThatStayJustOverTheBudgetAreNotKeptWaiting(t *testing.T) {
	t.Parallel()
	const from, end, steady, others = 10 * time.Second, 25 * time.Second, 10, 40
	for _, units := range []uint32{1, 4} {
		for seed := range uint64(2) {
			random := rand.New(rand.NewPCG(seed, 1))
			script := scriptedWrites(random, 0, end, steady, random.Uint64(), units, Steady)
			var hashes [12]uint64
			for i := range hashes {
				hashes[i] = random.Uint64()
			}
			for at := time.Duration(0); at < end; at += time.Duration(random.ExpFloat64() / others * float64(time.Second)) {
				script = append(script, Request{At: at, Hash: hashes[random.IntN(1+random.IntN(len(hashes)))], Units: units, Class: Cold, Write: true})
			}
			r := playScripted(t, scriptedTable((steady+others)*float64(units)/1.1, 2, end), script, NoBystanders)
			if slow, asked := slowAnswers(r, from); slow*100 > asked {
				t.Errorf("seed %d, with writes of %d units: %d of %d answers took over 250 ms", seed, units, slow, asked)
			}
		}
	}
}
