package importer

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"heatsink/internal/data/item"
)

const (
	// bytesPerBucket of a gzipped export hold at most about 10 million items, whose keys take 500 MB to compare.
	bytesPerBucket = 32 << 20
	maxBuckets     = 4096
	// bitsInFile number a file's items. That leaves room for 16 million files.
	bitsInFile = 40
)

// A keyLog finds the lines of an export that a later one of the same key replaces, so that each key is written once.
// To write them all in order would not do. A run that starts over could apply the first line again, since the table has
// forgotten its request ID, and then have the last one taken for a repeat.
//
// It spreads the keys' hashes over temporary files, so that an export may have more keys than memory holds.
type keyLog struct{ buckets []bucket }

type bucket struct {
	file *os.File
	*bufio.Writer
}

type keyHash = [16]byte

func newKeyLog(exportBytes int64) (*keyLog, error) {
	l := new(keyLog)
	for range min(exportBytes/bytesPerBucket+1, maxBuckets) {
		f, err := os.CreateTemp("", "heatsink-import-")
		if err == nil {
			l.buckets = append(l.buckets, bucket{f, bufio.NewWriter(f)})
			err = os.Remove(f.Name()) // now, so that a kill leaves nothing
		}
		if err != nil {
			l.close()
			return nil, scratchError(err)
		}
	}
	return l, nil
}

func scratchError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("an import needs 24 bytes for each item in $TMPDIR: %w", err)
}

func (l *keyLog) close() {
	for _, b := range l.buckets {
		_ = b.file.Close()
	}
}

func hashKey(key item.Key) keyHash {
	sum := sha256.Sum256(key)
	return keyHash(sum[:])
}

// add takes the keys of a window's lines. An item's position isn't known until the files before it have been read, so its file stands for that.
func (l *keyLog) add(w window, keys []keyHash) error {
	for i, key := range keys {
		b := l.buckets[binary.BigEndian.Uint32(key[:])%uint32(len(l.buckets))]
		record := binary.BigEndian.AppendUint64(append(b.AvailableBuffer(), key[:]...), uint64(w.file)<<bitsInFile|uint64(w.first+int64(i)))
		if _, err := b.Write(record); err != nil {
			return scratchError(err)
		}
	}
	return nil
}

// replaced takes contents.firsts.
func (l *keyLog) replaced(firsts []int64) (*positions, error) {
	found := &positions{bits: make([]byte, firsts[len(firsts)-1]/8+1)}
	for _, b := range l.buckets {
		flushed := b.Flush()
		if _, err := b.file.Seek(0, io.SeekStart); err != nil || flushed != nil {
			return nil, scratchError(errors.Join(flushed, err))
		}
		last, records := map[keyHash]int64{}, bufio.NewReader(b.file)
		for record := make([]byte, len(keyHash{})+8); ; {
			if _, err := io.ReadFull(records, record); err == io.EOF {
				break
			} else if err != nil {
				return nil, scratchError(err)
			}
			place := binary.BigEndian.Uint64(record[len(keyHash{}):])
			position := firsts[place>>bitsInFile] + int64(place&(1<<bitsInFile-1))
			if other, repeated := last[keyHash(record)]; repeated {
				found.add(min(position, other))
				position = max(position, other)
			}
			last[keyHash(record)] = position
		}
	}
	return found, nil
}

// positions are a set of an export's items, which are numbered from 0 through all its files.
type positions struct {
	bits  []byte
	count int64
}

func (p *positions) add(at int64) { p.bits[at/8], p.count = p.bits[at/8]|1<<(at%8), p.count+1 }

func (p *positions) has(at int64) bool {
	return at/8 < int64(len(p.bits)) && p.bits[at/8]&(1<<(at%8)) != 0
}
