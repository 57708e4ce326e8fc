package feed

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// writers join new players to guilds, at random times.
type writers struct {
	rate          float64
	first, guilds int
	refused       int
}

// play returns the most changes that waited.
func (r *rig) play(d time.Duration, all ...*writers) (most int) {
	random, player := rand.New(rand.NewPCG(2, 2)), 0
	for end := r.now + d; r.now < end; r.wait(Period) {
		for _, w := range all {
			for at := random.ExpFloat64(); at < w.rate*Period.Seconds(); at += random.ExpFloat64() {
				player++
				if r.join(player, w.first+random.IntN(w.guilds), 0) != 0 {
					w.refused++
				}
			}
		}
		most = max(most, len(r.source.waiting))
	}
	return most
}

// spareOthers plays one node's part of a surge of three times an index's budget.
func spareOthers(t *testing.T, hotKeys int, nodes float64) {
	r := newRig().setIndex(true)
	r.budget = 200 / nodes
	quiet, fresh := &writers{rate: 30 / nodes, first: 1000, guilds: 100}, &writers{rate: 20 / nodes, first: 2000, guilds: 1 << 30}
	most := r.play(time.Minute, &writers{rate: 600 / nodes, guilds: hotKeys}, quiet, fresh)
	if quiet.refused+fresh.refused > 0 {
		t.Errorf("beside %d hot keys on %v nodes, %d writes to quiet keys and %d to new ones were refused", hotKeys, nodes, quiet.refused, fresh.refused)
	}
	if float64(most) > mostRooms*indexLag.Seconds()*r.budget {
		t.Errorf("with %d hot keys on %v nodes, %d changes waited", hotKeys, nodes, most)
	}
}

func TestACrowdOfHotKeysGetsNoOtherWriterRefused(t *testing.T) {
	for _, hotKeys := range []int{5, 30, 100, 300} {
		spareOthers(t, hotKeys, 3)
	}
	spareOthers(t, 100, 9)
}

func TestACrowdOfSlowKeysGetsNoOtherWriterRefused(t *testing.T) {
	if !knownbug.Fails(t, "F125", "were refused") {
		spareOthers(t, 600, 3)
		spareOthers(t, 300, 9)
	}
}

func TestAnIndexWithNoHotKeyFallsOnlySoFarBehind(t *testing.T) {
	for _, keys := range []int{1000, 10_000, 1 << 30} {
		r := newRig().setIndex(true)
		r.budget = 50
		most := r.play(time.Minute, &writers{rate: 250, guilds: keys})
		if float64(most) > mostRooms*indexLag.Seconds()*r.budget {
			t.Errorf("with %d keys, %d changes waited", keys, most)
		}
	}
}
