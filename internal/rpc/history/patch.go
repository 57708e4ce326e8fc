package history

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// A patch turns some bytes into others. It is a list of edits, each of which is
//
//	bytes to keep, bytes to drop, length (three varints), that many bytes to insert
//
// and keeps whatever follows the last. In a row, each patch comes after its length.
type patch []byte

// AppendPatch adds to a row's patches the one that turns a write's new item back into its old one.
func AppendPatch(patches, old, next []byte) []byte {
	var room [64]byte
	d := differ{edits: room[:0]}
	d.diff(next, old)
	return protowire.AppendBytes(patches, d.edits)
}

func split(patches []byte) (each []patch, ok bool) {
	for len(patches) > 0 {
		p, n := protowire.ConsumeBytes(patches)
		if n < 0 {
			return nil, false
		}
		each, patches = append(each, p), patches[n:]
	}
	return each, true
}

func (p patch) apply(from []byte) (to []byte, ok bool) {
	for len(p) > 0 {
		var keep, drop uint64
		for _, count := range []*uint64{&keep, &drop} {
			var n int
			if *count, n = protowire.ConsumeVarint(p); n < 0 {
				return nil, false
			}
			p = p[n:]
		}
		inserted, n := protowire.ConsumeBytes(p)
		if n < 0 || keep > uint64(len(from)) || drop > uint64(len(from))-keep {
			return nil, false
		}
		if to == nil { // only now, since most patches of a put drop nearly all
			to = make([]byte, 0, len(from)-int(drop)+len(p))
		}
		to, from, p = append(append(to, from[:keep]...), inserted...), from[keep+drop:], p[n:]
	}
	return append(to, from...), true
}

// A differ finds a short patch, but not the shortest, in a few passes over the bytes.
type differ struct {
	edits []byte
	kept  int // bytes since the last edit
}

// anchorBytes is about the least that two edits must lie apart to be shorter than one.
const anchorBytes = 6

// diff keeps what the two begin and end with. If a piece from the middle of the rest is in both, it does the same on either side of that.
func (d *differ) diff(from, to []byte) {
	head := commonPrefix(from, to)
	from, to, d.kept = from[head:], to[head:], d.kept+head
	tail := commonSuffix(from, to)
	from, to = from[:len(from)-tail], to[:len(to)-tail]
	if inFrom, inTo, found := anchor(from, to); found {
		d.diff(from[:inFrom], to[:inTo])
		d.diff(from[inFrom:], to[inTo:])
	} else if len(from)+len(to) > 0 {
		d.edits = protowire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(d.edits, uint64(d.kept)), uint64(len(from))), to)
		d.kept = 0
	}
	d.kept += tail
}

// anchor tries three pieces of to, none of which is near an end, so that diff's depth is logarithmic.
func anchor(from, to []byte) (inFrom, inTo int, found bool) {
	if len(to) <= anchorBytes || len(from) <= anchorBytes {
		return 0, 0, false
	}
	for _, quarters := range [...]int{2, 1, 3} {
		inTo = (len(to) - anchorBytes) * quarters / 4
		piece := to[inTo : inTo+anchorBytes]
		// Bytes that repeat would be found too early, so it first looks where they would be if one side of them had kept its length.
		for _, inFrom = range [...]int{inTo, inTo + len(from) - len(to)} {
			if inFrom >= 0 && inFrom < len(from) && bytes.HasPrefix(from[inFrom:], piece) {
				return inFrom, inTo, true
			}
		}
		if inFrom = bytes.Index(from, piece); inFrom >= 0 {
			return inFrom, inTo, true
		}
	}
	return 0, 0, false
}

// stride is how many bytes are compared at once, which is many times quicker than one by one.
const stride = 64

func commonPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for n+stride <= most && bytes.Equal(a[n:n+stride], b[n:n+stride]) {
		n += stride
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for n+stride <= most && bytes.Equal(a[len(a)-n-stride:len(a)-n], b[len(b)-n-stride:len(b)-n]) {
		n += stride
	}
	for n < most && a[len(a)-n-1] == b[len(b)-n-1] {
		n++
	}
	return n
}
