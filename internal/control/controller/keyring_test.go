package controller

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
)

func TestKeyringKnowsASecondTry(t *testing.T) {
	k := newWorld(t, 3).Keys
	k.record, k.changes = &wire.Keyring{}, newChangelog()
	create := func(call uint64) error {
		_, err := k.Create(call, &wire.AccessKey{Id: fmt.Sprint(call), Tables: []string{"*"}, Admin: true})
		return err
	}
	for _, call := range []uint64{1, 2, 2} {
		wantCode(t, "creating", create(call), codes.OK)
	}
	for range 2 {
		wantCode(t, "revoking", k.Revoke(3, "2"), codes.OK)
	}
	wantCode(t, "a late try at creating the revoked key", create(2), codes.NotFound)
	if keys := k.List().Keys; len(keys) != 1 || k.record.Changed != 3 {
		t.Errorf("%v after %d changes", keys, k.record.Changed)
	}
}

// replace gives the key's ID to another secret.
func replace(t *testing.T, w *world, key *wire.AccessKey) {
	t.Helper()
	if _, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: "root-" + key.Secret, Tables: []string{"*"}, Admin: true}); err != nil {
		t.Fatal(err)
	}
	wantCode(t, "revoking", w.Keys.Revoke(w.call(), key.Id), codes.OK)
	_, err := w.Keys.Create(w.call(), key)
	wantCode(t, "making it again", err, codes.OK)
}

func TestARevokedSecretIsNotTakenForTheNextKeyOfItsID(t *testing.T) {
	w := newWorld(t, 3)
	leaked := &wire.AccessKey{Id: "ops", Secret: "leaked", Tables: []string{"*"}, Admin: true}
	next := &wire.AccessKey{Id: "ops", Secret: "next", Tables: []string{"logs"}, Read: true}
	first := w.call()
	_, err := w.Keys.Create(first, leaked)
	wantCode(t, "creating", err, codes.OK)
	replace(t, w, next)

	wantCode(t, "the old secret", w.Keys.Admit(&wire.Origin{Caller: "ops", CallerFingerprint: leaked.Fingerprint()}), codes.Unauthenticated)
	wantCode(t, "the new one", w.Keys.Admit(&wire.Origin{Caller: "ops", CallerFingerprint: next.Fingerprint()}), codes.OK)
	_, err = w.Keys.Create(first, leaked)
	wantCode(t, "a late try at making the old key", err, codes.NotFound)
	_, err = w.Keys.Made(first, &wire.Decision{Call: first, Made: "ops"})
	wantCode(t, "a late repeat of that call", err, codes.NotFound)
}

func TestAKeyThatIsMadeAgainIsLimitedOnItsOwnTables(t *testing.T) {
	w := newTenant(t, &wire.Usage{Tables: 2})
	w.allowed(w.createTable("t.a", 1))
	replace(t, w.world, &wire.AccessKey{Id: "tenant", Secret: "next", Tables: []string{"u.*"}, Admin: true, Limits: &wire.Usage{Tables: 2}})
	w.allowed(w.createTable("u.a", 1))
	w.allowed(w.createTable("u.b", 1))
	w.refused("2 tables", w.createTable("u.c", 1))
}

func TestALateDepositReplacesNoKeyByAnotherOfItsID(t *testing.T) {
	w := newWorld(t, 3)
	old := &wire.AccessKey{Id: "ops", Secret: "old", Tables: []string{"*"}, Admin: true}
	next := &wire.AccessKey{Id: "ops", Secret: "next", Tables: []string{"*"}, Admin: true}
	_, err := w.Keys.Create(w.call(), old)
	wantCode(t, "creating", err, codes.OK)
	replace(t, w, next)
	escrowContents{keys: w.Keys, firstKey: w.Revocations.firstKey}.takeKeys(&wire.KeysDeposit{Keys: []*wire.AccessKey{old}}, true)
	wantCode(t, "the current key", w.Keys.Admit(&wire.Origin{Caller: "ops", CallerFingerprint: next.Fingerprint()}), codes.OK)
}

// S1301.
func TestALogoutIsConfirmedOnlyOnceItWouldOutlastTheCatalog(t *testing.T) {
	w := newWorld(t, 3)
	w.run(time.Second)
	setDown(true, w.hosts...)
	wantCode(t, "logging out", w.Sessions.End(w.clock, &wire.Origin{Caller: "first"}, 100), codes.OK)
	receipt := w.Escrow.TakeReceipt()
	w.run(time.Second)
	wantCode(t, "with the nodes down", receipt(), codes.Unavailable)
	setDown(false, w.hosts...)
	w.run(10 * time.Second)
	wantCode(t, "with the nodes up", receipt(), codes.OK)
	w.goBack(map[string][]byte{})
	if w.run(time.Minute); w.Keys.List().Keys[0].SessionsEndedS != 100 {
		t.Errorf("a new catalog has %v", w.Keys.List())
	}
}
