package disk

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
	"heatsink/internal/node/store/ring"
)

// unflushedIDs is a Bloom filter that has at least every key of the family Requests that is in a memtable.
// Each write looks up its request ID, which is nearly always new. Pebble has filters for its files, but searches its memtables.
//
// Only mayHave can be called without the history's lock.
type unflushedIDs struct {
	seed        maphash.Seed
	generations atomic.Pointer[[2]bloomWords] // the young one, and the old
	oldUntil    ring.Position                 // the last record whose keys are in the old one
}

// bloomWords keeps all of a key's bits in one word.
type bloomWords []atomic.Uint64

func (u *unflushedIDs) reset(memTable int64) {
	const bytesForWord = 1 << 10 // of a memtable, which then holds a few IDs at most
	words := memTable / bytesForWord
	u.seed, u.oldUntil = maphash.MakeSeed(), 0
	u.generations.Store(&[2]bloomWords{make(bloomWords, words), make(bloomWords, words)})
}

func (w bloomWords) locate(hash uint64) (word *atomic.Uint64, bits uint64) {
	return &w[uint32(hash)%uint32(len(w))], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

// add must come before the batch is visible.
func (u *unflushedIDs) add(batch []byte) {
	for w := range writesOf(batch) {
		if w.kind == pebble.InternalKeyKindSet && store.Family(w.key[0]) == store.Requests {
			word, bits := u.generations.Load()[0].locate(maphash.Bytes(u.seed, w.key))
			word.Or(bits)
		}
	}
}

func (u *unflushedIDs) mayHave(key []byte) bool {
	hash := maphash.Bytes(u.seed, key)
	for _, words := range u.generations.Load() {
		if word, bits := words.locate(hash); word.Load()&bits == bits {
			return true
		}
	}
	return false
}

// forgetFlushedIDs drops the old generation, if all its records lie before one that has been flushed.
func (h *history) forgetFlushedIDs(flushed ring.Position) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if u := &h.ids; u.oldUntil < flushed {
		young := u.generations.Load()[0]
		u.generations.Store(&[2]bloomWords{make(bloomWords, len(young)), young})
		u.oldUntil = h.now.record
	}
}

// onlyFilesCanHave reports whether a request's key is in no memtable, and in no snapshot that is queued among them.
// Ask before looking at the files: a key leaves the filter only after it has reached them.
func (h *history) onlyFilesCanHave(key []byte) bool {
	return h.engine.installs.undurable.Load() == 0 && !h.ids.mayHave(key)
}
