package controller

import (
	"fmt"
	"testing"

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
