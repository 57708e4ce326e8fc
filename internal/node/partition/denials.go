package partition

import (
	"encoding/binary"
	"iter"
	"math"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A retry is throttled only on its leader's word that no attempt has taken effect. That denial is logged and filed under the
// write's hash, so that it binds whoever leads next, after a restart, a move, a split or a merge too.
//
// No budget pays for denials. So they are small, one record holds all that an entry has of a hot key, and a partition
// keeps only its latest two volumes. See journal/bugs/d51-an-attempt-that-was-given-up.md.
const (
	// DenialsKept is the size of a volume, and so the least number of later denials that one outlasts.
	DenialsKept = 1 << 16
	// After denialLifeMs no router would accept an earlier attempt's signature.
	denialLifeMs = uint64(latecopy.Life / time.Millisecond)

	denialBytes = 8 + 1 // a fingerprint and a count
	tryBytes    = 4     // follow those in a block that has tries. Its key has one more byte
	blockEffort = lookupEffort / 8

	// A hash's blocks are in the order of their dates, so that a write reads only the last seconds'. But an SDK's count stops an attempt of any date.
	// So the denials of its retries also have keys of their own: byCount in place of a date, the fingerprint, and the count.
	byCount = math.MaxUint64
)

// A DenialList gathers the denials for one entry.
type DenialList struct {
	command wire.DenialsCommand
	blocks  map[blockName]*wire.DenialsCommand_Block
	count   int
}

// Len counts the denials that have been added.
func (l *DenialList) Len() int { return l.count }

type blockName struct {
	hash     uint64
	signed   int64
	hasTries bool
}

// Add takes the wire.WriteName of a write, and its attempt that is to be throttled. A try takes level.WholeDenials.
// Without one, the denial stops every attempt of its second that no SDK's own ID shows to be later.
func (l *DenialList) Add(hash uint64, name [nameBytes]byte, throttled wire.Attempt, try wire.SDKTry) {
	at := blockName{hash, throttled.Signed(), try != 0}
	block := l.blocks[at]
	if block == nil {
		if l.blocks == nil {
			l.blocks = map[blockName]*wire.DenialsCommand_Block{}
		}
		block = &wire.DenialsCommand_Block{Hash: hash, SignedS: at.signed, HasTries: at.hasTries}
		l.blocks[at], l.command.Blocks = block, append(l.command.Blocks, block)
	}
	block.Writes = append(binary.BigEndian.AppendUint64(block.Writes, wire.Fingerprint(name)), throttled.Count())
	if at.hasTries {
		block.Writes = binary.BigEndian.AppendUint32(block.Writes, uint32(try))
	}
	l.count++
}

// denialsIn yields the fingerprint and the bytes that follow it, for each write of a block.
func denialsIn(writes []byte, hasTries bool) iter.Seq2[uint64, []byte] {
	size := denialBytes
	if hasTries {
		size += tryBytes
	}
	return func(yield func(uint64, []byte) bool) {
		for len(writes) >= size && yield(binary.BigEndian.Uint64(writes), writes[8:size]) {
			writes = writes[size:]
		}
	}
}

// decodeDenial takes what denialsIn has yielded.
func decodeDenial(signed int64, rest []byte) wire.Denial {
	var try wire.SDKTry
	if len(rest) > 1 {
		try = wire.SDKTry(binary.BigEndian.Uint32(rest[1:]))
	}
	return wire.DenialOf(wire.NewAttempt(signed, rest[0]), try)
}

// Command returns what is to be logged. FileCounts takes level.FiledCounts.
func (l *DenialList) Command(fileCounts bool) *wire.Command {
	l.command.FileCounts = fileCounts
	return &wire.Command{Kind: &wire.Command_Denials{Denials: &l.command}}
}

func denialSpan(desc *wire.Descriptor, volume uint32) store.Span {
	return volumeSpan(desc, volumes+volume)
}

func denialKey(table uint64, volume uint32, hashAndRest ...uint64) []byte {
	key := volumePrefix(table, volumes+volume)
	for _, n := range hashAndRest {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func denialsOf(st *wire.PartitionState) *wire.Denials {
	if st.Denials == nil {
		st.Denials = &wire.Denials{Volumes: []*wire.Denials_Volume{{}, {}}}
	}
	return st.Denials
}

func applyDenials(w store.Writer, st *wire.PartitionState, cmd *wire.DenialsCommand) (took bool) {
	for _, block := range cmd.Blocks {
		if !st.Desc.Range().Contains(block.Hash) { // a split got in first
			return false
		}
	}
	d := denialsOf(st)
	if d.Volumes[d.Open].Count >= DenialsKept {
		d.Open = (d.Open + 1) % volumes
		d.DroppedMs = max(d.DroppedMs, d.Volumes[d.Open].LatestMs)
		dropDenials(w, st, d.Open)
	}
	volume := d.Volumes[d.Open]
	for _, block := range cmd.Blocks {
		// The partition and its count of entries only keep one block from replacing another.
		key := denialKey(st.Desc.Table, d.Open, block.Hash, uint64(block.SignedS), st.Desc.Id+st.Applied)
		if block.HasTries {
			key = append(key, tryBytes)
		}
		w.Set(key, block.Writes)
		for fingerprint, rest := range denialsIn(block.Writes, block.HasTries) {
			if count := rest[0]; cmd.FileCounts && count > 1 {
				w.Set(denialKey(st.Desc.Table, d.Open, block.Hash, byCount, fingerprint, uint64(count)), []byte{count})
			}
			volume.Count++
		}
		d.LatestSignedS = max(d.LatestSignedS, block.SignedS)
	}
	volume.LatestMs = max(st.ClockMs, 1)
	return true
}

func dropDenials(w store.Writer, st *wire.PartitionState, volume uint32) {
	if st.Denials.Volumes[volume].Count > 0 {
		w.DeleteSpan(denialSpan(st.Desc, volume))
		st.Denials.Volumes[volume] = &wire.Denials_Volume{}
	}
}

func forgetOldDenials(w store.Writer, st *wire.PartitionState) {
	for i, volume := range st.Denials.GetVolumes() {
		if st.ClockMs >= volume.LatestMs+denialLifeMs {
			dropDenials(w, st, uint32(i))
		}
	}
}

// joinDenials puts the right side's times on the left's clock.
func joinDenials(left, right *wire.PartitionState) {
	theirs := right.Denials
	if theirs == nil {
		return
	}
	onLeft := func(ms uint64) uint64 {
		if ms == 0 {
			return 0
		}
		return uint64(max(int64(left.ClockMs+ms-right.ClockMs), 1))
	}
	ours := denialsOf(left)
	filled := min(filledSinceTurn(ours, ours.Open), filledSinceTurn(theirs, ours.Open))
	for i, volume := range ours.Volumes { // pieces inherit their parent's counts, so a sum would count those twice
		volume.Count, volume.LatestMs = max(volume.Count, theirs.Volumes[i].Count), max(volume.LatestMs, onLeft(theirs.Volumes[i].LatestMs))
	}
	if open := ours.Volumes[ours.Open]; level.Level(left.Level) >= level.WholeDenials {
		open.Count = min(open.Count, filled)
	} else if ours.Open != theirs.Open { // replicas of release 0.5 must come to the same state
		open.Count = min(open.Count, 1)
	}
	ours.LatestSignedS, ours.DroppedMs = max(ours.LatestSignedS, theirs.LatestSignedS), max(ours.DroppedMs, onLeft(theirs.DroppedMs))
}

// filledSinceTurn returns the highest count that a merge may leave the open volume with. Once that is full the other is dropped,
// and by then a whole volume must have followed this side's denials there.
func filledSinceTurn(side *wire.Denials, open uint32) uint32 {
	switch {
	case side.Volumes[(open+1)%volumes].Count == 0:
		return math.MaxUint32
	case side.Open != open:
		return 1 // zero would say that there is nothing to delete
	}
	return max(side.Volumes[open].Count, 1)
}

// denialsSpanMs returns for how long, at least, no denial has been made that has since been dropped for want of room. It is negative if none ever was.
func denialsSpanMs(st *wire.PartitionState) int64 {
	if dropped := st.Denials.GetDroppedMs(); dropped != 0 {
		return max(int64(st.ClockMs-dropped), 0)
	}
	return -1
}

// denied reports whether a logged denial stops the write (wire.Denial). It stops looking once the effort has passed the limit.
//
// If the attempt is older than the denials on record, it is refused if any of those is of its key. That spares the storm's bystanders.
func (b Basis) denied(disk store.Reader, q request, req *wire.Request, maxEffort int) (denied bool, effort int) {
	attempt, fingerprint, from := wire.AttemptOf(req), wire.Fingerprint(q.name), int64(0)
	if req.CheckCounts {
		denied, effort = b.retryWasDenied(disk, q.hash, fingerprint, attempt.Count()), lookupEffort
	}
	if !req.CheckDenials {
		return denied, effort
	}
	if !req.PredatesMemory {
		from = attempt.EarliestRetry()
	}
	predatesRecord := req.PredatesMemory && b.denialsSpanMs >= 0 && req.Age().Milliseconds() >= b.denialsSpanMs
	for volume := uint32(0); volume < volumes && !denied; volume++ {
		prefix := denialKey(b.table, volume, q.hash)
		span := store.Span{Start: denialKey(b.table, volume, q.hash, uint64(from)), End: denialKey(b.table, volume, q.hash, byCount)}
		disk.Scan(span, false, func(key, writes []byte) bool {
			signed, hasTries := int64(binary.BigEndian.Uint64(key[len(prefix):])), len(key) > len(prefix)+8+8
			effort += blockEffort + len(writes)/bytesPerEffort
			denied = predatesRecord
			for of, rest := range denialsIn(writes, hasTries) {
				denied = denied || of == fingerprint && decodeDenial(signed, rest).Place(req, req.PredatesMemory) != wire.Later
			}
			return !denied && effort <= maxEffort
		})
	}
	return denied, effort
}

// retryWasDenied reports whether an attempt with a higher count is on record, which stops an SDK's at any date.
func (b Basis) retryWasDenied(disk store.Reader, hash, fingerprint uint64, count byte) (found bool) {
	for volume := uint32(0); volume < volumes && !found; volume++ {
		key := func(count uint64) []byte { return denialKey(b.table, volume, hash, byCount, fingerprint, count) }
		disk.Scan(store.Span{Start: key(uint64(count) + 1), End: key(math.MaxUint64)}, false, func(_, _ []byte) bool {
			found = true
			return false
		})
	}
	return found
}

// A denialListing is the part of a Listing that keeps a throttled write out of the next table.
type denialListing struct {
	spans  []store.Span
	dateAt int // in a key

	// A denial doesn't say how far ahead it was dated. So it counts as a fast clock's if it is well after the other writes' dates.
	fastAfterMs int64
	anyFast     bool
}

// latestStoppedMs is the latest date of an earlier attempt of a throttled one, if its SDK has only corrected its clock by steps.
func latestStoppedMs(signed int64) int64 { return (signed + wire.SDKClockSteps) * 1000 }

// listDenials takes writes that have the dates of the records, and adds those of the denials.
func listDenials(st *wire.PartitionState, writes *wire.RecentWrites) denialListing {
	l := denialListing{dateAt: len(denialKey(st.Desc.Table, 0, 0)), fastAfterMs: writes.LatestOtherMs + latecopy.FastMs}
	for i, volume := range st.Denials.GetVolumes() {
		if volume.Count > 0 {
			l.spans = append(l.spans, denialSpan(st.Desc, uint32(i)))
		}
	}
	if len(l.spans) > 0 && st.Denials.LatestSignedS != 0 {
		latest := latestStoppedMs(st.Denials.LatestSignedS)
		l.anyFast = latest > l.fastAfterMs
		writes.LatestSignedMs = max(writes.LatestSignedMs, latest)
		writes.LatestOtherMs = max(writes.LatestOtherMs, min(latest, l.fastAfterMs))
	}
	return l
}

// read takes a row of one of the spans.
func (l denialListing) read(key, block []byte, add func(fingerprint uint64, fast bool)) {
	signed := binary.BigEndian.Uint64(key[l.dateAt:])
	if signed == byCount { // a block has it too
		return
	}
	for fingerprint := range denialsIn(block, len(key) > l.dateAt+8+8) {
		add(fingerprint, l.anyFast && latestStoppedMs(int64(signed)) > l.fastAfterMs)
	}
}
