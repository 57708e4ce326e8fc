package routing

import (
	"fmt"
	"testing"
)

// This is a model of the commit protocol, small enough to explore whole. It shares no code with the real one. See journal/transactions.md.
//
// One transaction writes three items in three partitions. Two routers each make an attempt at it, with different anchors.
// A message that has been sent may arrive at any later time, any number of times, or never. A condition may be false whenever it is looked at.
// A node may take any lock for stale at any moment. So no timing, and no router's death or pause, is left out.
const modelItems = 3

var modelAnchors = [...]int{0, 2}

type modelItem struct {
	lock    int8 // one more than the attempt that has it
	fails   bool // the lock holds a failure, and no write
	effects int8
	record  int8 // of the transaction's ID: 1 for a success, -1 for a failure
}

type modelAttempt struct {
	prepared, released uint8 // the items that have said so
	decide, abort      bool  // its router has sent that
	failing            bool  // some item has said that it does
	void, commitment   bool  // at its anchor
	saidYes, saidNo    bool  // the anchor has, to anyone
	committed          bool  // ever
}

type modelState struct {
	items     [modelItems]modelItem
	attempts  [len(modelAnchors)]modelAttempt
	cancelled bool // a client has been told so
}

// successors yields every state that one event leads to. A flaw leaves one rule of the protocol out.
func (s modelState) successors(flaw string, yield func(modelState)) {
	for n, anchor := range modelAnchors {
		me, others := int8(n+1), uint8(1<<modelItems-1)&^(1<<anchor)
		on := func(possible bool, i int, event func(next *modelState, a *modelAttempt, it *modelItem)) {
			if next := s; possible {
				event(&next, &next.attempts[n], &next.items[i])
				yield(next)
			}
		}
		fail := func(next *modelState, _ *modelAttempt, it *modelItem) {
			if next.cancelled = true; flaw != "failures aren't recorded" {
				it.record = -1
			}
		}
		a := s.attempts[n]
		for i, it := range s.items {
			fresh := it.lock == 0 && it.record == 0
			if i == anchor {
				fresh = fresh || flaw == "a decision ignores locks" && it.record == 0
				decides := a.decide && fresh && (!a.void || flaw == "a decision ignores the epoch")
				on(decides, i, fail)
				on(decides, i, func(_ *modelState, a *modelAttempt, it *modelItem) {
					a.committed, a.commitment, it.record = true, true, 1
					it.effects++
				})
				continue
			}
			on(fresh, i, func(_ *modelState, a *modelAttempt, it *modelItem) { it.lock, it.fails, a.failing = me, true, true })
			on(it.lock == me && it.fails && (a.failing || a.saidYes), i, func(next *modelState, a *modelAttempt, it *modelItem) {
				it.lock, it.fails = 0, false
				fail(next, a, it)
			})
			on(fresh, i, func(_ *modelState, a *modelAttempt, it *modelItem) { it.lock, a.prepared = me, a.prepared|1<<i })
			on(it.lock == me && (a.abort || a.saidNo), i, func(_ *modelState, _ *modelAttempt, it *modelItem) { it.lock, it.fails = 0, false })
			on(it.lock == me && !it.fails && (a.saidYes || a.failing && flaw == "a failure is recorded by a commit"), i, func(_ *modelState, _ *modelAttempt, it *modelItem) {
				if it.lock, it.effects = 0, it.effects+1; flaw != "only the anchor records the ID" {
					it.record = 1
				}
			})
			on(it.lock != me && a.commitment, i, func(_ *modelState, a *modelAttempt, _ *modelItem) { a.released |= 1 << i })
		}
		on(a.prepared == others && !a.abort, anchor, func(_ *modelState, a *modelAttempt, _ *modelItem) { a.decide = true })
		on(!a.decide || flaw == "a router aborts what is in doubt", anchor, func(_ *modelState, a *modelAttempt, _ *modelItem) { a.abort = true })
		on(a.commitment, anchor, func(_ *modelState, a *modelAttempt, _ *modelItem) { a.saidYes = true })
		on(true, anchor, func(_ *modelState, a *modelAttempt, _ *modelItem) { a.void = true })
		on(a.void && !a.commitment, anchor, func(_ *modelState, a *modelAttempt, _ *modelItem) { a.saidNo = true })
		on(a.released == others || flaw == "commitments expire", anchor, func(_ *modelState, a *modelAttempt, _ *modelItem) { a.commitment = false })
	}
}

// wrong returns "" if every item that isn't locked shows the transaction just if it has committed.
func (s modelState) wrong() string {
	var winner int8
	for n, a := range s.attempts {
		if a.committed {
			winner = int8(n + 1)
		}
	}
	if winner != 0 && s.cancelled {
		return "it was cancelled, and has committed"
	}
	for i, it := range s.items {
		want := min(winner, 1)
		if it.lock == winner {
			want = 0
		}
		if it.effects != want {
			return fmt.Sprintf("item %d has had %d effects, not %d", i, it.effects, want)
		}
	}
	return ""
}

func exploreModel(flaw string) (states int, wrong string) {
	seen, queue := map[modelState]bool{{}: true}, []modelState{{}}
	for ; len(queue) > 0 && wrong == ""; queue = queue[1:] {
		wrong = queue[0].wrong()
		queue[0].successors(flaw, func(next modelState) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		})
	}
	return len(seen), wrong
}

func TestTheModelOfTheCommitProtocolIsSafe(t *testing.T) {
	states, wrong := exploreModel("")
	if t.Log(states, "states"); wrong != "" || states < 1000 {
		t.Errorf("after %d states: %s", states, wrong)
	}
}

func TestTheModelNeedsEachOfItsRules(t *testing.T) {
	for _, flaw := range []string{
		"failures aren't recorded", "a decision ignores locks", "a decision ignores the epoch",
		"only the anchor records the ID", "a router aborts what is in doubt", "commitments expire", "a failure is recorded by a commit",
	} {
		states, wrong := exploreModel(flaw)
		if t.Logf("if %s, after %d states: %s", flaw, states, wrong); wrong == "" {
			t.Errorf("nothing goes wrong if %s", flaw)
		}
	}
}
