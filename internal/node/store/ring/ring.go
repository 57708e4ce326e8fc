// Package ring is a write-ahead log whose records can be read back by their positions.
//
// The log is a sequence of checksummed blocks in a few files. A file whose records are no longer needed is renamed to
// follow the last one, so in steady state a sync only overwrites: it changes no metadata and needs no free space.
//
// The package starts no goroutine: whoever calls [Ring.Sync] does the writing. It uses only ordinary writes and
// fdatasync, and leaves caching to the kernel. journal/ring.md has the argument for recovery.
package ring

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged marks an error that is evidence in the files, unlike a call that has failed.
var ErrDamaged = errors.New("the log is damaged")

// Config says where a ring is kept.
type Config struct {
	FS      vfs.FS
	Dir     string
	Scratch string // a folder on the same file system, for files that aren't whole yet. The caller empties it at start
	Size    int64  // how many bytes of files are kept for reuse. The ring starts small, and outgrows this for as long as it must

	// Patiently makes a write that the log can't do without, and repeats it for as long as its error may pass.
	Patiently func(write func() error) error
}

// A Ring is an open log. It is safe for concurrent use.
type Ring struct {
	files *files

	mu      sync.Mutex // never held during a call to the system
	open    run        // appended since the last sync began
	writing run        // by the sync that is under way, if one is

	syncing sync.Mutex
	sum     uint32 // of the last block written
	failed  error  // of a write or sync. A later block would vouch for those that it lost

	doubtful uint64 // the first block that Open found and that may not have been synced
}

// lengthSize is the size of the number before each record.
const lengthSize = 4

// Create makes an empty ring, in place of any that is in the folder.
func Create(c Config) (*Ring, error) {
	f, err := openFiles(c)
	if err != nil {
		return nil, err
	}
	return &Ring{files: f}, f.removeStrays()
}

// Append adds one record, which is the parts joined, and returns the position of its first byte.
// It also returns how many bytes now wait in memory for a sync. It never waits for the disk.
func (r *Ring) Append(parts ...[]byte) (at Position, unsynced int) {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	var length [lengthSize]byte
	le.PutUint32(length[:], uint32(size))
	r.mu.Lock()
	defer r.mu.Unlock()
	at = r.open.next()
	r.open.add(length[:])
	for _, p := range parts {
		r.open.add(p)
	}
	return at, len(r.open.bytes)
}

// Sync returns once every record that was appended before the call is durable. Once it has failed, it writes nothing more, and fails for ever.
func (r *Ring) Sync() error {
	const maxIdleBuffer = 8 << 20
	r.syncing.Lock()
	defer r.syncing.Unlock()
	if r.failed != nil {
		return r.failed
	}

	r.mu.Lock()
	if len(r.open.bytes) == 0 {
		r.mu.Unlock()
		return nil
	}
	padding := r.open.pad()
	write := r.open
	r.open, r.writing = run{write.end(), r.writing.bytes}, write
	r.mu.Unlock()

	r.sum = write.seal(r.sum, padding)
	if r.failed = r.files.store(write); r.failed != nil {
		return r.failed
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.writing.bytes = write.bytes[:0]; cap(write.bytes) > maxIdleBuffer {
		r.writing.bytes = nil
	}
	return nil
}

// Provide writes new files ahead of the log's end, until about so many bytes are ready, or most of one file if that is more.
// It is never necessary: a sync that finds no file makes one, but is slower for it, and needs room on the disk.
// Provide, Trim and Release are for one goroutine.
func (r *Ring) Provide(bytes int64) error { return r.files.provide(r.blockAhead(bytes)) }

// Trim removes the files that Provide would not have made.
func (r *Ring) Trim(bytes int64) error {
	r.syncing.Lock() // so that no write goes beyond the end as it is now
	return r.files.trim(r.blockAhead(bytes), r.syncing.Unlock)
}

func (r *Ring) blockAhead(bytes int64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.open.end() + max(uint64(bytes)/blockSize, r.files.usualBlocks()*3/4)
}

// Release lets the ring reuse what lies before a record, which must have been synced. Nobody may read there any more.
func (r *Ring) Release(before Position) error { return r.files.release(before.block()) }

// Bytes returns the size of the ring's files.
func (r *Ring) Bytes() int64 { return r.files.list().bytes() }

// Close syncs nothing.
func (r *Ring) Close() error { return r.files.close() }

// A Reader reads parts of records, for one goroutine.
type Reader struct {
	ring   *Ring
	blocks run // those that it read last
	value  []byte
}

// NewReader returns a reader, which needs no closing.
func (r *Ring) NewReader() *Reader { return &Reader{ring: r} }

// Read returns so many bytes from an offset in a record, whether that has been synced or not. They are valid until the next call.
func (r *Reader) Read(record Position, offset, size int) ([]byte, error) {
	r.value = append(r.value[:0], make([]byte, size)...)
	at := record + lengthSize + Position(offset)
	if size == 0 || r.ring.copyUnsynced(r.value, at) {
		return r.value, nil
	}
	if first, last := at.block(), (at + Position(size) - 1).block(); !r.blocks.holds(first) || !r.blocks.holds(last) {
		r.blocks.cover(first, last+1)
		if err := r.ring.readIntact(r.blocks); err != nil {
			r.blocks = run{}
			return nil, err
		}
	}
	r.blocks.copyOut(r.value, at)
	return r.value, nil
}

// copyUnsynced fills p if its record is still in memory. No record is divided between two writes.
func (r *Ring) copyUnsynced(p []byte, at Position) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, blocks := range [...]*run{&r.open, &r.writing} {
		if blocks.holds(at.block()) {
			blocks.copyOut(p, at)
			return true
		}
	}
	return false
}

func (r *Ring) readIntact(blocks run) error {
	return r.files.list().each(blocks, func(s *segment, part run) error {
		if err := s.read(part); err != nil {
			return err
		}
		for n := part.first; n < part.end(); n++ {
			if !part.block(n).is(n) {
				return fmt.Errorf("%w: block %d, in %s, has a wrong checksum or number", ErrDamaged, n, s.path)
			}
		}
		return nil
	})
}
