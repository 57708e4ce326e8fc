package controller

import (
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

// CreateAccessKey adds a key whose ID, secret and creation time the caller has drawn.
func (s *Controller) CreateAccessKey(call uint64, key *wire.AccessKey) (*wire.AccessKey, error) {
	if id, repeated := s.keyCall(call); repeated {
		if i := s.keyIndex(id); i >= 0 {
			return s.keyring.Keys[i], nil
		}
		return nil, status.Error(codes.NotFound, "the key was created, and has already been revoked")
	}
	switch {
	case len(key.Tables) == 0 || len(key.Tables) > maxPatterns:
		return nil, invalid("a key needs 1 to %d patterns of table names; * matches every table", maxPatterns)
	case slices.ContainsFunc(key.Tables, func(p string) bool { return !validPattern.MatchString(p) }):
		return nil, invalid("a pattern holds only the characters of table names, and *")
	case !key.Read && !key.Write && !key.Admin:
		return nil, invalid("a key needs at least one of the rights read, write and admin")
	case len(key.Comment) > maxCommentLength:
		return nil, invalid("a key's comment may be at most %d bytes", maxCommentLength)
	case len(s.keyring.Keys) >= maxKeys:
		return nil, status.Errorf(codes.ResourceExhausted, "the cluster has %d access keys; revoke one first", maxKeys)
	}
	s.keyring.Keys = append(s.keyring.Keys, key)
	s.saveKeys(call, key.Id)
	return key, nil
}

// RevokeAccessKey removes a key, unless that would lock every operator out.
func (s *Controller) RevokeAccessKey(call uint64, id string) error {
	if _, repeated := s.keyCall(call); repeated {
		return nil
	}
	i := s.keyIndex(id)
	if i < 0 {
		return status.Errorf(codes.NotFound, "there is no access key %q", id)
	}
	rest := slices.Delete(slices.Clone(s.keyring.Keys), i, i+1)
	if !slices.ContainsFunc(rest, (*wire.AccessKey).RulesCluster) {
		return status.Error(codes.FailedPrecondition, "this is the last key with admin rights on *; create another first")
	}
	s.keyring.Keys = rest
	s.saveKeys(call, id)
	return nil
}

// ListAccessKeys returns the keys without their secrets.
func (s *Controller) ListAccessKeys() *wire.AccessKeyList {
	list := &wire.AccessKeyList{}
	for _, key := range s.keyring.Keys {
		key = key.CloneVT()
		key.Secret = ""
		list.Keys = append(list.Keys, key)
	}
	return list
}

func (s *Controller) keyIndex(id string) int {
	return slices.IndexFunc(s.keyring.Keys, func(k *wire.AccessKey) bool { return k.Id == id })
}

func (s *Controller) keyCall(call uint64) (id string, found bool) {
	for _, c := range s.keyring.Calls {
		if c.Call == call {
			return c.Key, true
		}
	}
	return "", false
}

func (s *Controller) saveKeys(call uint64, id string) {
	k := s.keyring
	k.Calls = append(k.Calls[max(0, len(k.Calls)-maxKeyCalls+1):], &wire.KeyCall{Call: call, Key: id})
	k.Changed = s.news.next()
	s.dirty[keyringKey] = k
}
