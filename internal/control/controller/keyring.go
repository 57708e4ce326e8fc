package controller

import (
	"cmp"
	"regexp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

const (
	// maxKeys keeps small the list that every router holds, and is sent whenever it changes.
	maxKeys          = 2000
	maxPatterns      = 32
	maxCommentLength = 256
	// maxKeyCalls is how many changes may pass between two tries of one call.
	maxKeyCalls = 256
)

var validPattern = regexp.MustCompile(`^[\w.*-]{1,255}$`)

// A Keyring holds the cluster's access keys.
type Keyring struct {
	record   *wire.Keyring
	out      *outbox
	changes  *changelog
	escrow   safekeeping
	revoking func(*wire.AccessKey) // hears of a key that is about to go
}

// Create adds a key that has its ID, secret and creation time.
func (k *Keyring) Create(call uint64, key *wire.AccessKey) (*wire.AccessKey, error) {
	if id, repeated := k.call(call); repeated {
		return k.madeBy(call, id)
	}
	switch {
	case k.index(key.Id) >= 0:
		return nil, status.Errorf(codes.AlreadyExists, "there is an access key %s already", key.Id)
	case k.record.Revocations.Has(key):
		return nil, invalid("the access key %s has been revoked here, and can't come back with the same secret", key.Id)
	case len(key.Tables) == 0 || len(key.Tables) > maxPatterns:
		return nil, invalid("a key needs 1 to %d patterns of table names; * matches every table", maxPatterns)
	case slices.ContainsFunc(key.Tables, func(p string) bool { return !validPattern.MatchString(p) }):
		return nil, invalid("a pattern holds only the characters of table names, and *")
	case !key.Read && !key.Write && !key.Admin:
		return nil, invalid("a key needs at least one of the rights read, write and admin")
	case key.Limits != nil && key.RulesCluster():
		return nil, invalid("a key with admin rights on * can make other keys, so limits wouldn't hold it; give it narrower patterns")
	case len(key.Comment) > maxCommentLength:
		return nil, invalid("a key's comment may be at most %d bytes", maxCommentLength)
	case len(k.record.Keys) >= maxKeys:
		return nil, status.Errorf(codes.ResourceExhausted, "the cluster has %d access keys; revoke one first", maxKeys)
	}
	k.record.Keys = append(k.record.Keys, key)
	k.save(call, key.Id)
	return key, nil
}

// Revoke removes a key, unless that would lock every operator out.
func (k *Keyring) Revoke(call uint64, id string) error {
	if _, repeated := k.call(call); repeated {
		return nil
	}
	i := k.index(id)
	if i < 0 {
		return status.Errorf(codes.NotFound, "there is no access key %q", id)
	}
	rest := slices.Delete(slices.Clone(k.record.Keys), i, i+1)
	if !slices.ContainsFunc(rest, (*wire.AccessKey).RulesCluster) {
		return status.Error(codes.FailedPrecondition, "this is the last key with admin rights on *; create another first")
	}
	k.revoking(k.record.Keys[i])
	k.record.Keys = rest
	k.save(call, id)
	return nil
}

// Admit rejects a call whose key has been revoked. Its router has checked that too, but may not have heard yet.
func (k *Keyring) Admit(origin *wire.Origin) error {
	if origin.Caller == "" {
		return nil
	}
	if i := k.index(origin.Caller); i >= 0 && (origin.CallerFingerprint == 0 || origin.CallerFingerprint == k.record.Keys[i].Fingerprint()) {
		return nil
	}
	return cmp.Or(k.escrow.CheckCaughtUp(), status.Errorf(codes.Unauthenticated, "the access key %s has been revoked", origin.Caller))
}

// List returns the keys without their secrets.
func (k *Keyring) List() *wire.AccessKeyList {
	list := &wire.AccessKeyList{}
	for _, key := range k.record.Keys {
		key = key.CloneVT()
		key.Secret = ""
		list.Keys = append(list.Keys, key)
	}
	return list
}

func (k *Keyring) index(id string) int {
	return slices.IndexFunc(k.record.Keys, func(key *wire.AccessKey) bool { return key.Id == id })
}

// call returns the key that a recent call created or revoked.
func (k *Keyring) call(call uint64) (id string, found bool) {
	for _, c := range k.record.Calls {
		if c.Call == call {
			return c.Key, true
		}
	}
	return "", false
}

func (k *Keyring) save(call uint64, id string) {
	r := k.record
	r.Calls = append(r.Calls[max(0, len(r.Calls)-maxKeyCalls+1):], &wire.KeyCall{Call: call, Key: id})
	k.publish()
}

// publish has the record committed, and routers told.
func (k *Keyring) publish() {
	k.record.Changed = k.changes.next()
	k.out.put(keyringKey, k.record)
}

// Made answers a repeat of the call that made a key. Only the router that asked is told the secret, since anybody may have sent a copy.
func (k *Keyring) Made(call uint64, first *wire.Decision) (*wire.AccessKey, error) {
	key, err := k.madeBy(first.Call, first.Made)
	if err == nil && call != first.Call {
		return nil, status.Errorf(codes.AlreadyExists, "this request has already created the key %s, and its secret is told only once. If that answer was lost, revoke the key and create another", first.Made)
	}
	return key, err
}

// madeBy returns the key that a call made, and never a later one of its ID.
func (k *Keyring) madeBy(call uint64, id string) (*wire.AccessKey, error) {
	calls := k.record.Calls
	made := slices.IndexFunc(calls, func(c *wire.KeyCall) bool { return c.Call == call })
	replaced := made >= 0 && slices.ContainsFunc(calls[made+1:], func(c *wire.KeyCall) bool { return c.Key == id })
	if i := k.index(id); i >= 0 && !replaced {
		return k.record.Keys[i], nil
	}
	return nil, status.Error(codes.NotFound, "the key was created, and has already been revoked")
}
