package controller

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/delta"
)

// A part of the escrow can have hundreds of kilobytes, of which a call changes a few hundred bytes. So a large one is sealed as
// a base, which is an earlier version, and the difference from that. A node that has the base is sent only the difference.
// It keeps the two together, so that each deposit on a disk or in a report is still whole.

// leastBased is the size below which a part is sealed as it is.
const leastBased = 4 << 10

// A sealer makes the deposits of one part.
type sealer struct {
	latest *wire.Deposit
	size   int    // of its contents
	base   []byte // the contents of its base, if it has one
	spent  int    // on differences from that base
}

// labelOf is authenticated with the contents, so that no node can pass them off as another part, or a later version.
func labelOf(d *wire.Deposit) []byte {
	label := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(d.Part)}, d.Origin), d.Version)
	if d.BaseId != 0 {
		label = binary.BigEndian.AppendUint64(label, d.BaseId)
	}
	return label
}

func labelOfBase(d *wire.Deposit) []byte { return binary.BigEndian.AppendUint64(nil, d.BaseId) }

// seal completes the next deposit. It takes a new base once the differences have cost as much as one.
func (s *sealer) seal(aead cipher.AEAD, d *wire.Deposit, plain []byte, mayBase bool) {
	last := s.latest
	if s.latest, s.size = d, len(plain); !mayBase || len(plain) < leastBased {
		s.base, d.Sealed = nil, aead.Seal(nil, nil, plain, labelOf(d))
		return
	}
	if s.base != nil && s.spent < len(last.Base) {
		d.BaseId, d.Base = last.BaseId, last.Base
	} else {
		digest := sha256.Sum256(plain)
		s.base, s.spent, d.BaseId = plain, 0, binary.BigEndian.Uint64(digest[:])|1
		d.Base = aead.Seal(nil, nil, delta.Encode(nil, plain), labelOfBase(d))
	}
	d.Sealed = aead.Seal(nil, nil, delta.Encode(s.base, plain), labelOf(d))
	s.spent += len(d.Sealed)
}

// forHolderOf returns the latest deposit as it is sent to a node that has a base.
func (s *sealer) forHolderOf(base uint64) *wire.Deposit {
	d := s.latest
	if d.BaseId != base {
		return d
	}
	return &wire.Deposit{Part: d.Part, Version: d.Version, Origin: d.Origin, Sealed: d.Sealed, BaseId: d.BaseId}
}

// An opener opens deposits. It remembers the last of each part, since thousands of nodes show the same one after an election.
type opener [escrowParts]struct {
	deposit *wire.Deposit
	plain   []byte
}

func (o *opener) open(aead cipher.AEAD, d *wire.Deposit) (plain []byte, err error) {
	if uint(d.Part) >= uint(escrowParts) {
		return nil, errors.New("no such part")
	}
	last := &o[d.Part]
	if last.deposit.EqualVT(d) {
		return last.plain, nil
	}
	if plain, err = unseal(aead, d); err == nil {
		last.deposit, last.plain = d, plain
	}
	return plain, err
}

func unseal(aead cipher.AEAD, d *wire.Deposit) (plain []byte, _ error) {
	plain, err := aead.Open(nil, nil, d.Sealed, labelOf(d))
	if err != nil || d.BaseId == 0 {
		return plain, err
	}
	base, err := aead.Open(nil, nil, d.Base, labelOfBase(d))
	if err == nil {
		base, err = delta.Decode(nil, base)
	}
	if err != nil {
		return nil, err
	}
	return delta.Decode(base, plain)
}
