package feed

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

func rigIn(room *Room) *rig {
	r := newRig()
	r.feeder.room = room
	return r.setIndex(true)
}

// laggingIn returns a table whose index is down, and has taken all that it will.
func laggingIn(room *Room) *rig {
	r := rigIn(room)
	r.down["low"], r.down["high"] = true, true
	for i := 0; r.join(i, i, 390_000) == 0; i++ {
		r.wait(reviewEvery)
	}
	return r
}

func TestIndexesThatLagShareANodesRoomAndSpareOneThatKeepsUp(t *testing.T) {
	room := new(Room)
	var lagging []*rig
	for range 10 {
		lagging = append(lagging, laggingIn(room))
	}
	if taken := room.taken.Load(); taken > sharedBytes {
		t.Errorf("they hold %d MiB", taken>>20)
	}
	sound := rigIn(room)
	room.taken.Add(sharedBytes) // so that none of it is left
	for i := range 1000 {
		guild, size := i, 1000
		if i%21 < 2 {
			guild, size = 0, 390_000
		}
		if cause := sound.join(i, guild, size); cause != 0 {
			t.Fatalf("write %d to a sound index was refused as %v", i, cause)
		}
		sound.wait(Period)
	}
	sound.wait(time.Second)
	room.taken.Add(-sharedBytes)
	for _, r := range lagging {
		r.source.Close()
	}
	if taken := room.taken.Load(); taken != 0 {
		t.Errorf("%d bytes are taken, though nothing waits", taken)
	}
}

func TestNoIndexIsFedWhileANodesRoomIsExhausted(t *testing.T) {
	room := new(Room)
	r := rigIn(room)
	room.taken.Add(nodeBytes)
	if r.join(1, 1, 0) == 0 || !r.feeder.Crowded() {
		t.Error("a write, or expiry, may add to it")
	}
	room.taken.Add(-1)
	if cause := r.join(1, 1, 0); cause != 0 {
		t.Errorf("with room again, a write was refused as %v", cause)
	}
}

func TestNoNumberOfLaggingIndexesGetsASoundOneRefused(t *testing.T) {
	room := new(Room)
	for range 2000 {
		laggingIn(room)
	}
	if cause := rigIn(room).join(1, 1, 1000); cause != 0 {
		t.Errorf("a write to a sound index was refused as %v", cause)
	}
}

func TestManyLaggingIndexesLeaveASoundOneRoomForLargeEntries(t *testing.T) {
	if knownbug.FailsSlowly(t, "H118", "was refused as BUSY") {
		return
	}
	room := new(Room)
	for range 300 { // 216 are the fewest that show it
		laggingIn(room)
	}
	if cause := rigIn(room).join(1, 1, 390_000); cause != 0 {
		t.Errorf("a write to a sound index was refused as %v", cause)
	}
}
