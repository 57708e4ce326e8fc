package controller

import (
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

func administrator(id string) *wire.AccessKey {
	return &wire.AccessKey{Id: id, Secret: "of " + id, Tables: []string{"*"}, Admin: true}
}

// replaceKey makes one administrator's key, and revokes another.
func (w *world) replaceKey(old, next string) {
	w.t.Helper()
	if _, err := w.Keys.Create(w.call(), administrator(next)); err != nil {
		w.t.Fatal(err)
	}
	if err := w.Keys.Revoke(w.call(), old); err != nil {
		w.t.Fatal(err)
	}
	w.round()
}

func (w *world) wantRoutersToGet(want ...string) {
	w.t.Helper()
	var got []string
	for _, key := range w.Changes(0).Keys.Keys {
		got = append(got, key.Id)
	}
	if !slices.Equal(got, want) || w.Escrow.CheckCaughtUp() != nil {
		w.t.Fatalf("routers get the keys %v, want %v; they must wait: %v", got, want, w.Escrow.CheckCaughtUp())
	}
}

func TestNeitherAnOldCatalogNorAnEmptyOneBringsARevokedKeyBack(t *testing.T) {
	for _, c := range []struct{ empty, of03 bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		w, empty := newWorld(t, 3), c.empty
		w.of03 = c.of03
		w.replaceKey("first", "stolen")
		old := maps.Clone(w.catalog)
		w.hosts[0].down = true
		w.replaceKey("stolen", "later")
		w.run(time.Second)
		if w.hosts[0].down, w.hosts[1].down = false, true; empty {
			clear(old)
		}
		w.goBack(old)
		if !empty && w.Escrow.CheckCaughtUp() == nil {
			t.Error("a new router would be given the old keys")
		}
		if empty && c.of03 {
			w.Escrow.Trust()
		}
		for range (silence + time.Second) / (100 * time.Millisecond) { // it waits for the node that is down
			if w.run(100 * time.Millisecond); w.Escrow.CheckCaughtUp() == nil && w.Keys.index("stolen") >= 0 {
				t.Fatalf("after %v, a router would be given the revoked key", w.clock)
			}
		}
		if c.of03 {
			w.wantRoutersToGet()
		} else {
			w.wantRoutersToGet("later")
		}
		if !w.hosts[0].revoked.Has(administrator("stolen")) {
			t.Error("the node that was down has not been told")
		}

		w.cfg.FirstKey = administrator("new")
		w.failOver()
		w.run(2 * time.Second)
		w.wantRoutersToGet(map[bool]string{true: "new", false: "later"}[c.of03])
	}
}

func TestARevocationIsConfirmedOnlyOnceTwoNodesHaveIt(t *testing.T) {
	w := newWorld(t, 3)
	w.hosts[0].down, w.hosts[1].down = true, true
	w.replaceKey("first", "second")
	receipt := w.Revocations.Receipt()
	w.wantRoutersToGet("second")
	if w.run(5 * time.Second); status.Code(receipt()) != codes.Unavailable {
		t.Fatalf("with one node: %v", receipt())
	}
	w.hosts[0].down = false
	if w.run(2 * time.Second); receipt() != nil {
		t.Fatal(receipt())
	}
}

func TestARevokedKeyMakesNoSuccessorWhileNoNodeCanSaySo(t *testing.T) {
	w := newWorld(t, 3)
	w.missing(func() { w.replaceKey("first", "second") })
	for _, h := range w.hosts {
		h.down = true
	}
	w.run(time.Minute)
	if _, err := w.makeKey("the thief's"); status.Code(err) != codes.Unavailable {
		t.Fatalf("got %v", err)
	}
	setDown(false, w.hosts[:2]...)
	w.run(2 * time.Second)
	w.wantRoutersToGet("second")
}

func TestTheFirstKeysRevocationOutlastsAnyNumberOfOthers(t *testing.T) {
	w := newWorld(t, 3)
	w.replaceKey("first", "second")
	many := map[uint64]int64{}
	for i := range int64(2 * wire.MaxRevocations) {
		many[uint64(i)] = 1 + i
	}
	all := w.hosts[0].revoked.With(&wire.Revocations{RevokedMs: many})
	if len(all.RevokedMs) != wire.MaxRevocations || !all.Has(w.cfg.FirstKey) || all.RevokedMs[2*wire.MaxRevocations-1] == 0 {
		t.Errorf("%d are kept; the first key's among them: %v", len(all.RevokedMs), all.Has(w.cfg.FirstKey))
	}
}

// S11: its router may not have heard.
func TestControlMakesNoChangeForAKeyFromTheMomentThatItIsRevoked(t *testing.T) {
	w := newWorld(t, 3)
	w.replaceKey("first", "second")
	origin := &wire.Origin{Call: w.call(), Caller: "first"}
	_, err := Once(w.Controller, w.clock, origin, func() (*wire.AccessKey, error) { return w.Keys.Create(origin.Call, administrator("the thief's")) }, nil)
	wantCode(t, "making a key", err, codes.Unauthenticated)
	w.wantRoutersToGet("second")
}

func TestACatalogWithNoAdministratorDoesNotTakeAFirstKeyThatAnEarlierReleaseRevoked(t *testing.T) {
	w := newWorld(t, 3)
	if _, err := w.Keys.Create(w.call(), administrator("second")); err != nil {
		t.Fatal(err)
	}
	if err := w.Keys.Revoke(w.call(), "first"); err != nil {
		t.Fatal(err)
	}
	w.Keys.record.Revocations, w.Revocations.stale = nil, false // release 0.2 kept no list
	w.round()
	w.missing(func() { w.replaceKey("second", "third") })
	w.run(2 * time.Second)
	w.wantRoutersToGet()
}
