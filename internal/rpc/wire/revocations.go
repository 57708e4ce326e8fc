package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
)

// MaxRevocations is how many revoked keys are remembered, in about 200 KB.
const MaxRevocations = 10_000

// Fingerprint names a key among Revocations. It takes the secret to work out, so a stolen node can't forge a key's revocation.
func (k *AccessKey) Fingerprint() uint64 {
	sum := sha256.Sum256([]byte("revoked/" + k.Id + "/" + k.Secret))
	return binary.BigEndian.Uint64(sum[:])
}

// Has accepts nil, as do the other methods.
func (r *Revocations) Has(key *AccessKey) bool { return r.HasFingerprint(key.Fingerprint()) }

// HasFingerprint is Has for those who don't hold the key.
func (r *Revocations) HasFingerprint(fingerprint uint64) bool {
	_, revoked := r.GetRevokedMs()[fingerprint]
	return revoked
}

// With returns the latest MaxRevocations of both. It changes neither, and returns r itself if the other adds nothing.
func (r *Revocations) With(other *Revocations) *Revocations {
	if len(other.GetRevokedMs()) == 0 {
		return r
	}
	all := maps.Clone(other.RevokedMs)
	if maps.Copy(all, r.GetRevokedMs()); len(all) > MaxRevocations {
		oldestFirst := slices.SortedFunc(maps.Keys(all), func(a, b uint64) int { return cmp.Or(cmp.Compare(all[a], all[b]), cmp.Compare(a, b)) })
		for _, key := range oldestFirst[:len(all)-MaxRevocations] {
			delete(all, key)
		}
	}
	if both := (&Revocations{RevokedMs: all}); !r.Covers(both) {
		return both
	}
	return r
}

// Covers reports whether r has all of the other's keys.
func (r *Revocations) Covers(other *Revocations) bool {
	for key := range other.GetRevokedMs() {
		if _, ok := r.GetRevokedMs()[key]; !ok {
			return false
		}
	}
	return true
}
