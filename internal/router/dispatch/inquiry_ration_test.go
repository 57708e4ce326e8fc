package dispatch

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// inRationedWorld has a leader that throttles all writes, and has told the router its gap.
func inRationedWorld(t *testing.T, gap time.Duration, story func(w *world)) {
	inWorld(t, func(w *world) {
		w.with(func() { w.inquiryGap = gap })
		w.heat(1)
		w.with(func() { w.answer = throttling(wire.Unseen) })
		story(w)
	})
}

func shedWrite() *wire.Request { return &wire.Request{Kind: wire.Request_INQUIRY, Hash: 1} }

func (w *world) expectRefusal(req *wire.Request, want wire.Refusal, within time.Duration) {
	w.t.Helper()
	if got := w.expect(w.start(req), refused, within); got.Refusal != want {
		w.t.Fatalf("got %v; want %v", got.Reply, want)
	}
}

func TestAQuestionWaitsForItsGapOrForAnotherBatch(t *testing.T) {
	const gap = 15 * ms
	inRationedWorld(t, gap, func(w *world) {
		if got := w.expect(w.start(shedWrite()), refused, gap+roundTrip); got.took < gap {
			t.Errorf("a question that had no company left after %v", got.took-roundTrip)
		}
		pending := w.start(shedWrite())
		time.Sleep(2 * ms)
		w.start(get(2))
		if got := w.expect(pending, refused, 2*ms+roundTrip); got.Refusal != wire.Refusal_HOT_KEY {
			t.Errorf("got %v", got.Reply)
		}
	})
}

func TestTurnsGoFirstToLastAttemptsAndTheRestGetA503AtOnce(t *testing.T) {
	gap, asked := 200*ms, wire.InquiryWait+roundTrip
	inRationedWorld(t, gap, func(w *world) {
		last, overBudget := shedWrite(), shedWrite()
		last.LastAttempt, overBudget.Grounds = true, []wire.Refusal{wire.Refusal_TABLE_BUDGET}
		w.expectRefusal(shedWrite(), wire.Refusal_HOT_KEY, asked)
		w.expectRefusal(shedWrite(), wire.Refusal_BUSY, 0)
		w.expectRefusal(last.CloneVT(), wire.Refusal_HOT_KEY, asked)
		w.expectRefusal(last.CloneVT(), wire.Refusal_BUSY, 0)
		time.Sleep(gap)
		w.expectRefusal(shedWrite(), wire.Refusal_BUSY, 0) // the last attempt has had this turn
		time.Sleep(gap)
		w.expectRefusal(shedWrite(), wire.Refusal_HOT_KEY, asked)
		if n := len(w.requests(wire.Request_INQUIRY)); n != 3 {
			t.Errorf("three throttles made %d inquiries", n)
		}
		if got := w.expect(w.start(overBudget), refused, asked); !got.Refusal.OverALimit() {
			t.Errorf("a key that isn't hot got %v", got.Reply)
		}
	})
}

// A 503 would say that the try which was lost had no effect.
func TestAWriteInDoubtIsAskedAboutOutOfTurn(t *testing.T) {
	inRationedWorld(t, time.Second, func(w *world) {
		w.expectRefusal(shedWrite(), wire.Refusal_HOT_KEY, wire.InquiryWait+roundTrip)
		w.with(func() {
			w.answer = func(req *wire.Request) *wire.Reply {
				switch {
				case req.Kind != wire.Request_WRITE:
					return throttling(wire.Unseen)(req)
				case req.Retry:
					return &wire.Reply{Status: refused, Refusal: wire.Refusal_HOT_KEY}
				}
				return &wire.Reply{Status: unknown}
			}
		})
		w.expectRefusal(retryOf(1, "x"), wire.Refusal_HOT_KEY, 2*wire.InquiryWait)
	})
}

func TestWaitingQuestionsHoldFewOfOneClientsConnections(t *testing.T) {
	inRationedWorld(t, wire.InquiryWait, func(w *world) {
		const writes, apart = 500, 2 * ms
		var pending []<-chan result
		for range writes {
			pending = append(pending, w.start(shedWrite()))
			time.Sleep(apart)
		}
		var waited time.Duration
		for _, p := range pending {
			waited += w.expect(p, refused, wire.InquiryWait+roundTrip).took - roundTrip
		}
		if held := float64(waited) / float64(writes*apart); held < 0.1 || held > 0.3 {
			t.Errorf("they held %.2f connections on average", held)
		}
	})
}
