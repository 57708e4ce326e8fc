package partition

import (
	"encoding/binary"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// Each recent write leaves a record under its request ID, made in
// the same batch as the write, so that a retry gets the first result and has no effect.
//
// Records are never deleted one by one. They go into one of two volumes, each a
// span on disk, and a volume is dropped whole once its newest record is old enough.
// A write pays for that by looking in both. See journal/request-ids.md.
const (
	volumes = 2
	// nameBytes is the length of a wire.WriteName.
	nameBytes = 16

	// promisedMs is how long clients are told that an ID is remembered.
	promisedMs = latecopy.RetrySpanMs
	// Records are kept longer than promised. A write may take effect half a minute after its date, by the partition's clock,
	// which then stops to wait for it. The rest is for clocks' rates, and for a retry that arrives in time to be evaluated.
	keepMs = promisedMs + 60_000

	// maxSkewMs is how far from the true time a router lets a signature be dated (sigv4.MaxSkew). A signed write's record
	// is kept this much longer, so that the dates that are barred when it goes are ones that routers reject anyway.
	maxSkewMs = latecopy.MaxSkewMs
)

// IDLife is how long a signed write's record is kept if no later one shares its volume. A test of outages must outlast it.
const IDLife = (keepMs + maxSkewMs) * time.Millisecond

const (
	errForgotten item.Invalid = "The request ID is a UUIDv7 dated so long ago that its result may have been forgotten. This attempt had no effect; an earlier one may have"
	errStale     item.Invalid = "The request was signed at about the time of writes whose IDs have been forgotten, so it may be a late copy of one. This attempt had no effect; an earlier one may have"
	errFuture    item.Invalid = wire.DatedAhead
)

var mismatch = marshal(&wire.WriteResult{Status: wire.WriteResult_MISMATCH})

// Recall returns the recorded result of a write, if it has one, without proposing it.
// What it finds is final. If it finds nothing, the write may yet turn out to be a replay, such as one that must be logged.
func (b Basis) Recall(r store.Reader, req *wire.Request) (Outcome, bool) {
	if req.Kind == wire.Request_PROBE {
		return b.probe(r, req)
	}
	q := requestOf(req)
	first, found, _ := q.recall(r, b)
	if found && q.mustRecordAgain(r, b, req, first) {
		return first, false
	} else if req.Step != nil {
		return b.recallStep(r, req, first)
	}
	return first, found
}

// HasResult reports whether the write of this wire.WriteName has a result on record.
func (b Basis) HasResult(r store.Reader, hash uint64, name [nameBytes]byte) bool {
	_, found, _ := request{hash: hash, name: name}.recall(r, b)
	return found
}

// A request is a write as its record knows it.
type request struct {
	hash        uint64
	name        [nameBytes]byte
	digest      uint64 // of the body; a collision would only replay a result in place of a mismatch
	otherDigest uint64 // see wire.Step; zero if there is none
}

func identify(hash uint64, key, id []byte, digest uint64) request {
	return request{hash: hash, name: wire.WriteName(key, id), digest: digest}
}

// requestOf takes a write, or a step of a transaction.
func requestOf(req *wire.Request) request {
	if req.Step == nil {
		return identify(req.Hash, req.Key, req.RequestId, wire.WriteDigest(req.Body))
	}
	q := identify(req.Hash, req.Key, req.RequestId, req.Step.Digest)
	q.otherDigest = req.Step.OtherDigest
	return q
}

// hasDigest tells the write from another under the same ID.
func (q request) hasDigest(digest uint64) bool {
	return digest == q.digest || digest == q.otherDigest && digest != 0
}

func (q request) keyIn(table uint64, volume uint32) []byte {
	return append(binary.BigEndian.AppendUint64(volumePrefix(table, volume), q.hash), q.name[:]...)
}

func splitRecordKey(key []byte) (hash uint64, name [nameBytes]byte) {
	at := len(key) - nameBytes
	return binary.BigEndian.Uint64(key[at-8:]), [nameBytes]byte(key[at:])
}

func volumePrefix(table uint64, volume uint32) []byte {
	return append(store.Requests.Key(table), byte(volume))
}

func volumeSpan(desc *wire.Descriptor, volume uint32) store.Span {
	return store.Hashes(volumePrefix(desc.Table, volume), desc.Range())
}

// recall returns the ID's result if it has one, and otherwise any bar. A mismatch that a bar holds counts as a result.
func (q request) recall(r store.Reader, b Basis) (first Outcome, found bool, barred bar) {
	for i, inUse := range b.inUse {
		if !inUse {
			continue
		}
		record, ok := r.Get(q.keyIn(b.table, uint32(i)))
		if !ok {
			continue
		}
		units, n := binary.Uvarint(record[8:])
		switch result, plain := cutPlainDigest(record[8+n:], units); {
		case units&barMark != 0:
			barred = barred.join(decodeBar(result))
		case !q.hasDigest(binary.BigEndian.Uint64(record)) && (plain == 0 || !q.hasDigest(plain)):
			return Outcome{Body: mismatch, Replayed: true}, true, bar{}
		default:
			return Outcome{Body: result, Units: uint32(units), Replayed: true}, true, bar{}
		}
	}
	if barred.mismatches(q.digest) {
		return Outcome{Body: mismatch, Replayed: true}, true, barred
	}
	return Outcome{}, false, barred
}

// fastMark is set in a record, above the 32 bits of its units, if the write was dated over latecopy.FastMs ahead.
const fastMark = 1 << 32

func marked(record []byte, mark uint64) bool {
	units, _ := binary.Uvarint(record[8:])
	return units&mark != 0
}

// A record is what is kept of a write. Its result holds an item only if the client asked for one,
// and the write was then priced by its size, so budgets bound the records too.
type record struct {
	request
	markedUnits   uint64
	signedMs      int64
	signedAheadMs uint32
	uuidMs        uint64 // the date of its ID, if that has one
	result        []byte
}

// recordOf returns that of a lone write.
func recordOf(cmd *wire.WriteCommand) record {
	r := record{
		request: identify(cmd.Hash, cmd.Key, cmd.RequestId, cmd.Digest), markedUnits: uint64(cmd.Units),
		signedMs: cmd.SignedMs, signedAheadMs: cmd.SignedAheadMs, result: cmd.Result,
	}
	r.uuidMs, _ = latecopy.UUIDDate(cmd.RequestId, cmd.RandomId)
	if cmd.SignedAheadMs > latecopy.FastMs {
		r.markedUnits |= fastMark
	}
	if cmd.PlainDigest != 0 {
		r.markedUnits, r.result = r.markedUnits|plainMark, withPlainDigest(r.result, cmd.PlainDigest)
	}
	if cmd.Bar {
		r.markedUnits |= barMark
	}
	return r
}

func (r record) store(w store.Writer, st *wire.PartitionState) {
	open := openVolume(st)
	value := make([]byte, 0, 8+binary.MaxVarintLen32+len(r.result))
	value = binary.AppendUvarint(binary.BigEndian.AppendUint64(value, r.digest), r.markedUnits)
	w.Set(r.keyIn(st.Desc.Table, open), append(value, r.result...))

	volume, keepUntil := st.Dedup.Volumes[open], st.ClockMs+keepMs
	if r.signedMs != 0 {
		keepUntil += maxSkewMs + uint64(r.signedAheadMs)
		volume.LatestOtherMs = latestOther(volume)
		if r.markedUnits&fastMark == 0 {
			volume.LatestOtherMs = max(volume.LatestOtherMs, r.signedMs)
		}
		volume.Signed = latecopy.AddDates(volume.Signed, r.signedMs, r.signedMs)
		volume.SignedAheadMs = max(volume.SignedAheadMs, r.signedAheadMs)
	}
	volume.KeepUntilMs = max(volume.KeepUntilMs, keepUntil)
	volume.NewestUuidMs = max(volume.NewestUuidMs, r.uuidMs)
}

// openVolume returns the volume for a new record. It moves on to the other one
// when that is empty and this one has been open for keepMs, so under steady
// writes a record lives between one and two times as long as it must.
func openVolume(st *wire.PartitionState) uint32 {
	if st.Dedup == nil {
		st.Dedup = &wire.Dedup{Volumes: []*wire.Dedup_Volume{{}, {}}, OpenedMs: st.ClockMs}
	}
	dedup := st.Dedup
	next := (dedup.Open + 1) % volumes
	if st.ClockMs >= dedup.OpenedMs+keepMs && dedup.Volumes[next].KeepUntilMs == 0 {
		dedup.Open, dedup.OpenedMs = next, st.ClockMs
	}
	return dedup.Open
}

func forgetOldRecords(w store.Writer, st *wire.PartitionState) {
	for i, volume := range st.Dedup.GetVolumes() {
		if volume.KeepUntilMs != 0 && st.ClockMs >= volume.KeepUntilMs {
			w.DeleteSpan(volumeSpan(st.Desc, uint32(i)))
			st.Dedup.ForgottenUuidMs = max(st.Dedup.ForgottenUuidMs, volume.NewestUuidMs)
			st.Dedup.ForgottenSigned = latecopy.JoinDates(st.Dedup.ForgottenSigned, volume.Signed)
			volume.KeepUntilMs, volume.NewestUuidMs, volume.Signed, volume.SignedAheadMs, volume.LatestOtherMs = 0, 0, nil, 0, 0
			st.Fence++ // a search that began before now may miss its record, and not know that its date is barred
		}
	}
}

// checkForgotten rejects a write without a record if it might once have had one. That compares only dates that clients
// wrote, so no clock of ours can let one apply twice. Such a rejection needs no record, since every copy will meet it too.
func (b Basis) checkForgotten(req *wire.Request) error {
	if date, ok := latecopy.UUIDDate(req.RequestId, req.RandomId); ok && date <= b.forgottenUUIDMs {
		return errForgotten
	}
	return b.checkSigned(req.SignedMs)
}

// datedAhead reports whether the ID is a UUIDv7 whose date, once forgotten, would bar everybody's IDs. Time lifts that, so its rejection is recorded.
// The signature's date, which a router has checked, stands in for a voter whose clock is unknown.
func (b Basis) datedAhead(req *wire.Request) bool {
	date, ok := latecopy.UUIDDate(req.RequestId, req.RandomId)
	return ok && int64(date)-latecopy.MaxUUIDLeadMs > max(b.wallMs, min(b.LatestWallMs, req.SignedMs))
}
