package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

const someDateMs = 1_800_000_000_000

// attempt reports whether a change that would end in err was made, and how the attempt was answered.
func (w *world) attempt(origin *wire.Origin, err error) (made bool, answer error) {
	origin = origin.CloneVT()
	origin.Call = w.call()
	if origin.Id == nil {
		origin.Id = fmt.Append(nil, origin.Call)
	}
	_, answer = Once(w.Controller, w.clock, origin,
		func() (any, error) { made = true; return nil, err },
		func(*wire.Decision) (any, error) { return nil, nil })
	w.round()
	return made, answer
}

func (w *world) wantAttempt(what string, origin *wire.Origin, wantMade bool, want codes.Code) {
	w.t.Helper()
	if made, err := w.attempt(origin, nil); made != wantMade || status.Code(err) != want {
		w.t.Fatalf("%s: made %v, and answered %v; want %v and %v", what, made, err, wantMade, want)
	}
}

func (w *world) pass(d time.Duration) {
	w.clock += d
	w.commit()
}

func signedAt(id string, after time.Duration) *wire.Origin {
	return &wire.Origin{Id: []byte(id), By: "key", SignedMs: someDateMs + after.Milliseconds()}
}

func TestNoCopyOfAChangeIsMadeHoweverLateItComes(t *testing.T) {
	w := newWorld(t, 3)
	w.wantAttempt("the first attempt", signedAt("a", 0), true, codes.OK)
	w.pass(30 * time.Minute)
	w.wantAttempt("a late retry", signedAt("a", 30*time.Minute), false, codes.OK)
	for minute := range 200 {
		w.pass(time.Minute)
		if minute%50 == 0 {
			w.failOver()
		}
		for _, signed := range []time.Duration{-10 * time.Minute, 0, 10 * time.Minute, 30 * time.Minute} {
			if made, _ := w.attempt(signedAt("a", signed), nil); made {
				t.Fatalf("after %d minutes, a copy signed at %v was made", minute, signed)
			}
		}
	}
	for key := range w.catalog {
		if strings.HasPrefix(key, decisionsPrefix) || len(w.decisions.byName)+len(w.decisions.held) > 0 {
			t.Errorf("%s is still remembered", key)
		}
	}
}

func TestNoChangeThatARouterAcceptsIsBarredByForgottenOnes(t *testing.T) {
	w := newWorld(t, 3)
	for minute := range time.Duration(200) {
		for _, skew := range []time.Duration{15 * time.Minute, -15 * time.Minute} {
			w.wantAttempt("a new change", signedAt(fmt.Sprint(minute, skew), minute*time.Minute+skew), true, codes.OK)
		}
		w.pass(time.Minute)
	}
}

func TestARejectionIsFinalAndARefusalIsNot(t *testing.T) {
	w := newWorld(t, 3)
	for code, final := range map[codes.Code]bool{codes.NotFound: true, codes.InvalidArgument: true, codes.Unavailable: false, codes.ResourceExhausted: false} {
		origin := signedAt(code.String(), 0)
		_, _ = w.attempt(origin, status.Error(code, "no"))
		w.failOver()
		if final {
			w.wantAttempt(code.String(), origin, false, code)
		} else {
			w.wantAttempt(code.String(), signedAt(code.String(), time.Second), true, codes.OK)
		}
	}
}

func TestAChangeWithoutASignedIDIsKnownByItsContentsAndDate(t *testing.T) {
	for _, private := range []bool{false, true} {
		w := newWorld(t, 3)
		at := func(signed time.Duration) *wire.Origin {
			return &wire.Origin{Contents: []byte("delete it"), SignedMs: someDateMs + signed.Milliseconds(), Private: private}
		}
		w.wantAttempt("a retry", at(5*time.Second), true, codes.OK)
		w.wantAttempt("its first attempt", at(0), false, codes.Aborted)
		if private {
			w.wantAttempt("a second call in that second", at(5*time.Second), true, codes.OK)
			w.pass(twinWindow)
		}
		w.wantAttempt("a copy", at(5*time.Second), false, codes.Aborted)
		w.wantAttempt("the same call, signed anew", at(6*time.Second), true, codes.OK)
		w.failOver()
		w.wantAttempt("a copy after an election", at(6*time.Second), false, codes.Aborted)
	}
}

func TestOneKeysChangesLeaveRoomForAnothers(t *testing.T) {
	w := newWorld(t, 3)
	long := strings.Repeat("x", 1<<20)
	for i := 0; ; i++ {
		if _, err := w.attempt(signedAt(fmt.Sprint(i, long), 0), nil); status.Code(err) == codes.ResourceExhausted {
			break
		}
		if w.decisions.total > decisionBytes/2+2*len(long) {
			t.Fatalf("one key holds %d bytes", w.decisions.total)
		}
	}
	w.wantAttempt("another key's change", &wire.Origin{By: "other"}, true, codes.OK)
	w.pass(latecopy.Life)
	w.wantAttempt("the first key's, later", signedAt("later", latecopy.Life), true, codes.OK)
}

func TestAnAttemptThatWasCutShortDecidesNothing(t *testing.T) {
	for _, code := range []codes.Code{codes.Canceled, codes.DeadlineExceeded, codes.Unknown} {
		w := newWorld(t, 3)
		w.attempt(signedAt("a", 0), status.Error(code, "cut short"))
		w.wantAttempt("the retry after "+code.String(), signedAt("a", time.Second), true, codes.OK)
	}
}

func TestALateCopyOfACallThatMetAKeysLimitHasNoEffect(t *testing.T) {
	w := newWorld(t, 3)
	limit := status.Error(codes.ResourceExhausted, "the access key is limited")
	w.attempt(signedAt("a", 0), limit)
	w.attempt(signedAt("a", time.Second), limit)
	w.failOver()
	w.wantAttempt("a copy of the first attempt", signedAt("a", 0), false, codes.ResourceExhausted)
	w.wantAttempt("a copy of the last", signedAt("a", time.Second), false, codes.ResourceExhausted)
	w.attempt(signedAt("b", 0), status.Error(codes.Unavailable, "not yet"))
	w.wantAttempt("a router's next try of another call", signedAt("b", 0), true, codes.OK)
	w.wantAttempt("a retry", signedAt("a", 2*time.Second), true, codes.OK)

	unsigned := signedAt("c", 0)
	unsigned.Contents = []byte("contents")
	w.attempt(unsigned, limit)
	unsigned.Id = []byte("altered")
	w.wantAttempt("a copy under another ID", unsigned, false, codes.Aborted)
}

func TestALateCopyOfACallThatFoundNoRoomHasNoEffect(t *testing.T) {
	w := newWorld(t, 3)
	before := len(w.decisions.byName)
	w.decisions.held["key"], w.decisions.total = decisionBytes, decisionBytes
	for i := range 100 {
		w.wantAttempt("with no room", signedAt(fmt.Sprint(i), 0), false, codes.ResourceExhausted)
	}
	if len(w.decisions.byName) != before+1 {
		t.Errorf("the refusals have left %d decisions", len(w.decisions.byName)-before)
	}
	w.failOver() // which finds room
	w.wantAttempt("a copy", signedAt("99", 0), false, codes.ResourceExhausted)
	w.wantAttempt("a retry", signedAt("99", time.Second), true, codes.OK)
}

// It could turn a time to live back on.
func TestALateCopyOfACallThatAnOldCatalogHasMissedHasNoEffect(t *testing.T) {
	for _, missed := range []bool{true, false} {
		w := newWorld(t, 3)
		w.activeTable("players", 1)
		w.losing(func() {
			if w.cfg.Date = func() int64 { return someDateMs + 10_500 + w.clock.Milliseconds() }; missed {
				w.wantAttempt("the call", signedAt("a", 0), true, codes.OK)
				w.update(budgets(2))
			}
			w.clock = 0
		})
		w.failOver()
		w.wantAttempt("a copy of the call", signedAt("a", 0), !missed, codes.OK)
		w.wantAttempt("another call from before the founding", signedAt("c", 0), !missed, map[bool]codes.Code{true: codes.Unknown}[missed])
		w.wantAttempt("a later call", signedAt("b", 11*time.Second), true, codes.OK)
	}
}

func TestALateCopyOfASplitOfNoTableIsRefusedByTheNext(t *testing.T) {
	w := newWorld(t, 3)
	origin := signedAt("split", 0)
	probe := &wire.Request{RequestId: origin.Id, SignedMs: origin.SignedMs}
	call := &wire.SplitCall{Table: "players", Fingerprint: wire.Fingerprint(wire.WriteName(nil, probe.RequestId))}
	wantCode(t, "with no table", w.RejectSplit(w.clock, origin, call), codes.NotFound)
	w.activeTable("players", 1)
	earlier := w.Routes("players").Earlier
	if !latecopy.BarsCopy(earlier, probe) || latecopy.BarsCopy(earlier, &wire.Request{RequestId: []byte("another"), SignedMs: origin.SignedMs}) {
		t.Errorf("the table refuses %v", earlier)
	}
	wantCode(t, "with the table made meanwhile", w.RejectSplit(w.clock, signedAt("next", 0), call), codes.OK)
}

// D254.
func TestARetryUnderAnotherAccessKeyMakesNoSecondChange(t *testing.T) {
	for outcome, madeAgain := range map[codes.Code]bool{codes.OK: false, codes.NotFound: false, codes.InvalidArgument: true} {
		for _, between := range []func(*world, func()){
			func(_ *world, call func()) { call() },
			func(w *world, call func()) { call(); w.failOver() },
			(*world).losing,
		} {
			w := newWorld(t, 3)
			first, retry := signedAt("by one key", 0), signedAt("by the next", time.Minute)
			first.SharedId, retry.SharedId = []byte("call"), []byte("call")
			between(w, func() { _, _ = w.attempt(first, status.Error(outcome, "")) })
			if madeAgain {
				w.wantAttempt("the retry", retry, true, codes.OK)
			} else {
				w.wantAttempt("the retry", retry, false, outcome)
			}
		}
	}
}
