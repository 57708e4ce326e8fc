package placement

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// A slowWorld has three nodes that give up leading as real ones do: all at once, and until they have kept up for 5 s.
type slowWorld struct {
	*world
	ids       []ID
	slowUntil [3]time.Duration
}

const fairShare = 6

func newSlowWorld(t *testing.T) *slowWorld {
	w := &slowWorld{world: newWorld(t, 3, 3)}
	w.ids = w.addTable(3 * fairShare)
	for _, id := range w.ids {
		w.edit(id, func(p *Partition) { p.Load = 20 })
	}
	w.settle()
	return w
}

func (w *slowWorld) leads(node int) int { return w.Usage(name(node)).Leaders }

func (w *slowWorld) giveUp(node int) {
	w.slowUntil[node] = w.now + 5*time.Second
	w.pending = slices.DeleteFunc(w.pending, func(s Step) bool { return s.To == name(node) })
	for i, id := range w.ids {
		w.edit(id, func(p *Partition) {
			if p.Leader == name(node) {
				p.Leader = name((node + 1 + i%2) % 3)
			}
		})
	}
}

func (w *slowWorld) run(span time.Duration) {
	for range span / time.Second {
		for node, until := range w.slowUntil {
			w.SetCongestion(name(node), 0, 0, w.now < until)
		}
		w.second()
	}
}

// staySlow has the node give up whenever it leads half of its share, and returns how often that was.
func (w *slowWorld) staySlow(node int, span time.Duration) (times int) {
	for range span / time.Second {
		if len(w.pending) == 0 && w.leads(node) >= fairShare/2 {
			w.giveUp(node)
			times++
		}
		w.run(time.Second)
	}
	return times
}

// soon covers the 5 s for which a node says that it is slow, and a partition's rest after its last transfer.
const soon = 5*time.Second + leaderRest

func (w *slowWorld) wantEvenAfter(span time.Duration) {
	w.t.Helper()
	w.run(span)
	w.wantSpread("leaders", leaders, fairShare-1, fairShare+1)
}

func TestANodeThatStaysSlowIsGivenLeadersEverMoreSeldom(t *testing.T) {
	w := newSlowWorld(t)
	if times := w.staySlow(0, time.Minute); times != 2 {
		t.Errorf("it gave up its leaders %d times in the first minute, want the onset and one trial", times)
	}
	if times := w.staySlow(0, time.Hour); times > 10 {
		t.Errorf("it gave up its leaders %d times in the next hour", times)
	}
	w.wantEvenAfter(longestBackoff + soon)

	w.run(trialLength)
	w.giveUp(0) // by now that is a first time again
	w.wantEvenAfter(soon)
}

// Each trial that fails has requests refused, though the other two nodes could serve them all.
func TestANodeThatStaysSlowIsNotOverloadedAgain(t *testing.T) {
	if knownbug.Fails(t, "F16") {
		return
	}
	if times := newSlowWorld(t).staySlow(0, time.Hour); times > 1 {
		t.Errorf("it was given more than it could lead %d times in an hour", times-1)
	}
}

func TestANodeThatWasSlowOnceSoonLeadsAgain(t *testing.T) {
	w := newSlowWorld(t)
	for range 3 {
		w.giveUp(0)
		w.run(6 * time.Second)
		w.giveUp(0) // no trial has failed, since it has been given nothing yet
		w.wantEvenAfter(10 * time.Second)
		w.run(trialLength)
	}
}

func TestNodesThatAreSlowInTurnAreNotAllSpared(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		w := newSlowWorld(t)
		for range 2 {
			for node := range nodes {
				w.giveUp(node)
				w.run(15 * time.Second)
			}
		}
		w.wantEvenAfter(soon)
	}
}

func TestANodeThatRelapsedStillRelievesOthersThatCannotKeepUp(t *testing.T) {
	w := newSlowWorld(t)
	w.staySlow(0, 30*time.Second)
	if led := w.leads(0); led != 0 {
		t.Fatalf("it leads %d after a relapse", led)
	}
	for range 5 {
		w.SetCongestion(name(1), 0, 40*time.Millisecond, false)
		w.SetCongestion(name(2), 0, 40*time.Millisecond, false)
		w.SetCongestion(name(0), 0, 0, false)
		w.second()
	}
	if led := w.leads(0); led < fairShare/2 {
		t.Errorf("it leads %d", led)
	}
}
