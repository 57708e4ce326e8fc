package level

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// A Gate holds the highest level that one process has heard of, and which cluster that is of. It is safe for concurrent use.
// A nil Gate is at Newest, which spares tests of other things from making one.
type Gate struct {
	level   atomic.Uint32
	reached [latest + 1]chan struct{}

	cluster   atomic.Uint64
	following sync.Mutex
}

// NewGate returns a gate at a level, which must be supported.
func NewGate(l Level) *Gate {
	g := new(Gate)
	for i := range g.reached {
		g.reached[i] = make(chan struct{})
	}
	close(g.reached[0])
	if err := g.Raise(l); err != nil {
		panic(err)
	}
	return g
}

// Level returns the gate's level.
func (g *Gate) Level() Level {
	if g == nil {
		return Newest
	}
	return Level(g.level.Load())
}

// Allows reports whether a feature may be used. Once true, it stays so.
func (g *Gate) Allows(feature Level) bool { return feature <= g.Level() }

// Reached returns a channel that is closed once the gate is at the level or above.
func (g *Gate) Reached(l Level) <-chan struct{} {
	if g == nil {
		g = NewGate(Newest)
	}
	return g.reached[l]
}

// Raise takes word that the cluster has reached a level. It fails if this build is too old for that, and ignores one below Oldest.
func (g *Gate) Raise(to Level) error {
	if err := Supported(to); err != nil {
		return err
	}
	for at := g.Level(); at < OfStored(to); at = g.Level() {
		if g.level.CompareAndSwap(uint32(at), uint32(to)) {
			for _, reached := range g.reached[at+1 : to+1] {
				close(reached)
			}
		}
	}
	return nil
}

// MayJoin fails if another process runs below Oldest, and this one has yet to hear of a level.
// Once it has, the other is only a straggler, or has an old catalog.
func (g *Gate) MayJoin(theirs Level) error {
	if g.Level() != 0 {
		return nil
	}
	return checkRunning(theirs)
}

// Meet comes before a request from a process that is at one level, and supports up to another, which is zero if it doesn't say.
// It fails if either of the two is too old for the other. Otherwise the gate now allows whatever the request may hold.
func (g *Gate) Meet(theirs, theirNewest Level) error {
	if err := checkRunning(theirs); err != nil {
		return err
	}
	if ours := max(g.Level(), Oldest); theirNewest != 0 && theirNewest < ours {
		return fmt.Errorf("the cluster has been upgraded to level %d, and the caller supports levels up to %d: upgrade it", ours, theirNewest)
	}
	return g.Raise(theirs)
}

// Lacking tells a user why a feature can't be used yet.
func Lacking(feature, at Level) string {
	return fmt.Sprintf(`this needs cluster level %d, and the cluster is at level %d: an operator must finish the upgrade, with "heatsink upgrade --finish"`, feature, at)
}
