package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	w.commit()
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
			w.wantAttempt(code.String(), origin, true, codes.OK)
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
	w.pass(wire.LateCopyLife)
	w.wantAttempt("the first key's, later", signedAt("later", wire.LateCopyLife), true, codes.OK)
}

// A merge takes many steps, and its caller may hang up during any of them.
func TestAnAttemptThatWasCutShortDecidesNothing(t *testing.T) {
	for _, code := range []codes.Code{codes.Canceled, codes.DeadlineExceeded, codes.Unknown} {
		w := newWorld(t, 3)
		w.attempt(signedAt("a", 0), status.Error(code, "cut short"))
		w.wantAttempt("the retry after "+code.String(), signedAt("a", time.Second), true, codes.OK)
	}
}

// A merge whose caller has given up may yet happen, and is then never decided.
func TestACopyOfAnAttemptThatWasCutShortTakesNoStep(t *testing.T) {
	w := newWorld(t, 3)
	begin := func(what string, signed time.Duration, call uint64, want codes.Code) {
		t.Helper()
		origin := signedAt("merge", signed)
		origin.Call = call
		if err := w.Begin(w.clock, origin); status.Code(err) != want {
			t.Errorf("%s: %v, want %v", what, err, want)
		}
		w.commit()
		w.failOver()
	}
	begin("the first attempt", 0, 1, codes.OK)
	begin("its router's next try", 0, 1, codes.OK)
	begin("a copy", 0, 2, codes.Aborted)
	begin("a retry", time.Second, 3, codes.OK)
	begin("a copy of that", time.Second, 4, codes.Aborted)
	w.pass(wire.LateCopyLife)
	w.wantAttempt("a very late copy", signedAt("merge", time.Second), false, codes.InvalidArgument)
}

func TestAnAttemptTakesNoStepOnceItsCallIsDecidedOrItsKeyRevoked(t *testing.T) {
	w := newWorld(t, 3)
	for _, id := range []string{"key", "other"} {
		if _, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: id, Tables: []string{"*"}, Admin: true}); err != nil {
			t.Fatal(err)
		}
	}
	slow, another := signedAt("merge", 0), signedAt("another", 0)
	another.Caller = "key"
	wantCode(t, "while it is undecided", w.MayStep(w.clock, slow), codes.OK)
	w.wantAttempt("its retry", signedAt("merge", time.Second), true, codes.OK)
	wantCode(t, "after that", w.MayStep(w.clock, slow), codes.Aborted)
	wantCode(t, "another call", w.MayStep(w.clock, another), codes.OK)
	wantCode(t, "revoking its key", w.Keys.Revoke(w.call(), "key"), codes.OK)
	wantCode(t, "after that", w.MayStep(w.clock, another), codes.Unauthenticated)
}
