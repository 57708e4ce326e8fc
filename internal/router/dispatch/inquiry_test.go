package dispatch

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func retryOf(hash uint64, id any) *wire.Request {
	req := put(hash, id)
	req.MayRepeat = true
	return req
}

// throttling is a leader that admits nothing, and finds the same of every ID that it is asked about.
func throttling(finding wire.Finding) func(*wire.Request) *wire.Reply {
	return func(req *wire.Request) *wire.Reply {
		switch {
		case req.Kind == wire.Request_INQUIRY:
			reply := &wire.Reply{Status: done}
			for range wire.Inquired(req.Body) {
				reply.Body = append(reply.Body, finding)
			}
			return reply
		case req.Retry && finding == wire.Seen:
			return &wire.Reply{Status: done}
		}
		return overBudget
	}
}

func TestARetryIsThrottledOnlyIfItsLeaderHasNotSeenIt(t *testing.T) {
	for finding, want := range map[wire.Finding]*wire.Reply{wire.Unseen: overBudget, wire.Seen: {Status: done}, wire.AskAgain: unreachable} {
		inWorld(t, func(w *world) {
			w.heat(1)
			w.with(func() { w.answer = throttling(finding) })
			if got := w.expect(w.start(retryOf(1, "x")), want.Status, hotLimit); got.Refusal != want.Refusal {
				t.Errorf("with finding %d, got %v", finding, got.Reply)
			}
			asked := len(w.requests(wire.Request_INQUIRY))
			if w.expect(w.start(put(1, "first")), refused, roundTrip); len(w.requests(wire.Request_INQUIRY)) != asked {
				t.Error("the leader was asked about a write that has no ID of its client's")
			}
		})
	}
}

func TestOnlyAHotKeysLateRefusalHurriesItsInquiry(t *testing.T) {
	for _, c := range []struct {
		cause   wire.Refusal
		waited  time.Duration
		hurried bool
	}{{wire.Refusal_HOT_KEY, 30 * ms, true}, {wire.Refusal_HOT_KEY, ms, false}, {wire.Refusal_TABLE_BUDGET, 30 * ms, false}} {
		inWorld(t, func(w *world) {
			w.with(func() {
				w.answer = func(req *wire.Request) *wire.Reply {
					if req.Kind == wire.Request_WRITE {
						return &wire.Reply{Status: refused, Refusal: c.cause, OwnNs: int64(c.waited)}
					}
					return throttling(wire.Unseen)(req)
				}
			})
			w.expect(w.start(retryOf(1, "x")), refused, hotLimit)
			if asked := w.requests(wire.Request_INQUIRY); len(asked) != 1 || asked[0].Hurried != c.hurried {
				t.Errorf("%+v: the leader was asked %v", c, asked)
			}
		})
	}
}

func TestARetryIsNotThrottledIfNoLeaderCanBeAsked(t *testing.T) {
	for _, state := range []nodeState{paused, dead} {
		inWorld(t, func(w *world) {
			w.heat(1)
			w.set("a", state)
			for i := range 10 {
				shed := &wire.Request{Kind: wire.Request_INQUIRY, Hash: 1, RequestId: []byte{byte(i)}}
				if got := w.expect(w.start(shed), refused, hotLimit); got.Refusal.OverALimit() {
					t.Fatalf("retry %d got %v", i, got.Reply)
				}
				time.Sleep(70 * ms)
			}
		})
	}
}

func TestAStormOfShedRetriesMakesFewRequests(t *testing.T) {
	inWorld(t, func(w *world) {
		const retries, apart = 2000, 50 * time.Microsecond
		w.heat(1)
		w.with(func() { w.answer = throttling(wire.Unseen) })
		var pending []<-chan result
		for range retries {
			pending = append(pending, w.start(&wire.Request{Kind: wire.Request_INQUIRY, Hash: 1}))
			time.Sleep(apart)
		}
		for _, p := range pending {
			if got := w.expect(p, refused, roundTrip+2*ms); got.Refusal != wire.Refusal_HOT_KEY {
				t.Fatalf("got %v", got.Reply)
			}
		}
		if n := len(w.requests(wire.Request_INQUIRY, wire.Request_WRITE)); n > retries/16 {
			t.Errorf("%d retries made %d requests", retries, n)
		}
	})
}

// The leader answers pings and no inquiry, as one does whose disk is slow to read.
func TestANodeThatOwesManyInquiriesIsSentFewer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.heat(1)
		w.with(func() { w.answer = always(nil) })
		var pending []<-chan result
		for range 200 {
			pending = append(pending, w.start(&wire.Request{Kind: wire.Request_INQUIRY, Hash: 1}))
			time.Sleep(ms)
		}
		if n := len(w.requests(wire.Request_INQUIRY)); n < 8 || n > 18 {
			t.Errorf("200 ms of refusals made %d inquiries", n)
		}
		for _, p := range pending {
			w.expect(p, refused, patience)
		}
	})
}

// The leader answers pings, as one does whose disk or followers have stalled.
func TestAHotKeysStalledWritesAreFewAndAreWaitedFor(t *testing.T) {
	inWorld(t, func(w *world) {
		w.heat(1)
		w.with(func() { w.answer = always(nil) })
		var pending []<-chan result
		for i := range 100 {
			pending = append(pending, w.start(put(1, i)))
			time.Sleep(5 * ms)
		}
		sent := len(w.requests(wire.Request_WRITE))
		if sent == 0 || sent > 16 {
			t.Fatalf("%d writes were sent", sent)
		}
		for _, p := range slices.Backward(pending[sent:]) {
			w.expect(p, refused, 0)
		}
		for _, p := range pending[:sent] {
			if got := w.expect(p, unknown, patience); got.took < patience {
				t.Fatalf("a write was unknown after %v, when its node could still have logged it", got.took)
			}
		}
		w.with(func() { w.answer = nil })
		w.expect(w.start(put(1, "later")), done, hotLimit)
	})
}
