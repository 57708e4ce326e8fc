// Package incarnation proves that a node's disk is the latest, and not an old copy.
//
// Nothing on a disk can show that, since a copy would show the same. So each sync carries a
// stamp, and before anything that waited for the sync is acknowledged, the stamp is repeated in
// a mark that is kept outside the disk (package sys/mark). A disk that has reached the mark's
// stamp holds all that the node has ever promised. Any other copy of it doesn't have that stamp.
//
// An incarnation is an unbroken series of runs, each of which began with that proof. They have
// consecutive boot IDs, so a replica needs only one ID to tell whether it is of this incarnation.
// The first may well have begun on an old copy: what a replica did before it is for the replica
// to find out from the others (replica/recovery.go).
package incarnation

import (
	"encoding/binary"

	"heatsink/internal/node/store"
)

// A stamp names one sync of one run.
type stamp struct{ Boot, Syncs uint64 }

var stampKey = append(store.Node.Key(), "stamp"...)

// An Incarnation is the present one of a store. Its mark is this value, as of the last sync.
type Incarnation struct {
	First, Boot uint64 // the boot IDs of its first run, and of this one
	Syncs       uint64 // in this run
	// Trusted says that an operator has vouched for the disk on which it began.
	Trusted bool
}

// Begin continues the incarnation of the mark if the disk has reached that, and otherwise
// starts a new one with the given boot ID, which must be random. The disk must be stamped and
// synced, and the mark replaced, before the run tells anybody its boot ID.
func Begin(disk store.Reader, mark []byte, newBoot uint64) *Incarnation {
	var last Incarnation
	var found stamp
	value, _ := disk.Get(stampKey)
	if decode(mark, &last) && decode(value, &found) {
		// The first stamp of the next boot is that of a run which died before it could replace the mark.
		if found.Boot == last.Boot && found.Syncs >= last.Syncs || found == (stamp{last.Boot + 1, 1}) {
			return &Incarnation{First: last.First, Boot: last.Boot + 1, Trusted: last.Trusted}
		}
	}
	return &Incarnation{First: newBoot, Boot: newBoot}
}

// Stamp comes before each sync. It returns the mark, which must be kept once the sync is done.
func (i *Incarnation) Stamp(disk store.Engine) (mark []byte) {
	i.Syncs++
	batch := disk.NewBatch()
	batch.Set(stampKey, encode(stamp{i.Boot, i.Syncs}))
	batch.Commit()
	return encode(i)
}

func encode(v any) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, v) // it fails only for types of no fixed size
	return data
}

func decode(data []byte, v any) bool {
	n, err := binary.Decode(data, binary.BigEndian, v)
	return err == nil && n == len(data)
}
