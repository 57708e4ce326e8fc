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

// An Incarnation is the present one of a store.
type Incarnation struct {
	progress
	// replaced is the last mark of the store that this one took over from, until this one holds a replica (old.go).
	replaced []byte
}

// A progress is what a mark says, as of the last sync.
type progress struct {
	First, Boot uint64 // the boot IDs of its first run, and of this one
	Syncs       uint64 // in this run
	// Trusted says that an operator has vouched for the disk on which it began.
	Trusted bool
}

// Begin continues the incarnation of the mark if the disk has reached that, and otherwise
// starts a new one with the given boot ID, which must be random. The disk must be stamped and
// synced, and the mark replaced, before the run tells anybody its boot ID.
func Begin(disk store.Reader, mark []byte, newBoot uint64) *Incarnation {
	own, replaced := splitMark(mark)
	if last, ok := reached(disk, own); ok {
		return &Incarnation{progress{First: last.First, Boot: last.Boot + 1, Trusted: last.Trusted}, replaced}
	}
	i := &Incarnation{progress: progress{First: newBoot, Boot: newBoot}}
	if _, used := disk.Get(stampKey); !used {
		i.replaced = lastToPromise(mark)
	}
	return i
}

// reached decodes one store's mark, and reports whether the disk has got that far.
func reached(disk store.Reader, mark []byte) (last progress, ok bool) {
	var found stamp
	value, _ := disk.Get(stampKey)
	if !decode(mark, &last) || !decode(value, &found) {
		return last, false
	}
	// The first stamp of the next boot is that of a run which died before it could replace the mark.
	return last, found.Boot == last.Boot && found.Syncs >= last.Syncs || found == (stamp{last.Boot + 1, 1})
}

// Stamp comes before each sync. It returns the mark, which must be kept once the sync is done.
func (i *Incarnation) Stamp(disk store.Engine) (mark []byte) {
	i.Syncs++
	batch := disk.NewBatch()
	batch.Set(stampKey, encode(stamp{i.Boot, i.Syncs}))
	batch.Commit()
	if i.replaced != nil && holdsReplica(disk) {
		i.replaced = nil
	}
	return append(encode(i.progress), i.replaced...)
}

func encode(v any) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, v) // it fails only for types of no fixed size
	return data
}

func decode(data []byte, v any) bool {
	n, err := binary.Decode(data, binary.BigEndian, v)
	return err == nil && n == len(data)
}
