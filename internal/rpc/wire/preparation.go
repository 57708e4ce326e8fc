package wire

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/data/item"
)

// NewPreparation returns one that names these keys, in the form that Names needs. It takes over the slices.
func NewPreparation(prefixes [][]byte, hashes []uint64, fromMs, untilMs int64) *Preparation {
	slices.SortFunc(prefixes, bytes.Compare)
	slices.Sort(hashes)
	p := &Preparation{Hashes: slices.Compact(hashes), FromMs: fromMs, UntilMs: untilMs}
	for _, prefix := range prefixes {
		if n := len(p.Prefixes); n == 0 || !bytes.HasPrefix(prefix, p.Prefixes[n-1]) {
			p.Prefixes = append(p.Prefixes, prefix)
		}
	}
	return p
}

// InForce reports whether the event is under way at this date. It accepts nil.
func (p *Preparation) InForce(dateMs int64) bool {
	return p != nil && p.FromMs <= dateMs && dateMs < p.UntilMs
}

// Names reports whether the event is in force, and names the request's key.
func (p *Preparation) Names(dateMs int64, req *Request) bool {
	return p.InForce(dateMs) && req.Kind != Request_SCAN && p.NamesKey(req.Hash, req.Key)
}

// NamesKey takes two binary searches. It accepts nil.
func (p *Preparation) NamesKey(hash uint64, encoded item.Key) bool {
	if p == nil || len(encoded) == 0 {
		return false
	}
	if _, listed := slices.BinarySearch(p.Hashes, hash); listed {
		return true
	}
	// No prefix begins with another, so only the last one that doesn't sort after the key can match.
	key, _ := encoded.Values()
	i, equal := slices.BinarySearchFunc(p.Prefixes, key.Bytes(), bytes.Compare)
	return equal || i > 0 && bytes.HasPrefix(key.Bytes(), p.Prefixes[i-1])
}

// BeginsMs is the date from which it is in force.
func (p *Preparation) BeginsMs() int64 { return cmp.Or(p.FromMs, p.AnnouncedMs) }

// Digest tells a table's preparations apart. It is zero for none.
func (p *Preparation) Digest() uint64 {
	if p == nil {
		return 0
	}
	coded, _ := p.MarshalVT()
	return xxhash.Sum64(coded)
}

// PaysFirst reports whether the request gives way to others wherever room is short: its key has proved hot, or is announced.
// Only the first kind is also refused sooner than kept waiting for a leader, since an announced key may be idle.
func (r *Request) PaysFirst() bool { return r.Heat > 0 || r.Announced }

// FollowsHotKey reports whether the request is a step for an ordinary key, in a hot key's transaction.
func (r *Request) FollowsHotKey() bool { return r.Step.GetOfHotKey() && !r.PaysFirst() }

// SumUp leaves out the keys themselves.
func (p *Preparation) SumUp(table string, spread *Spread) *Announcement {
	keys := uint32(len(p.Hashes)) + spread.GetIndexKeys()
	return &Announcement{Table: table, Prefixes: uint32(len(p.Prefixes)), Keys: keys, FromMs: p.BeginsMs(), UntilMs: p.UntilMs, Spread: spread}
}
