package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A meteredFile counts what is asked of it.
type meteredFile struct {
	vfs.File
	data         []byte
	reads, bytes int
}

func (f *meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads, f.bytes = f.reads+1, f.bytes+len(p)
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func (f *meteredFile) Prefetch(_, _ int64) error { return nil }

func newBlob(e *Engine, seed byte, size int) (*blobReader, *meteredFile) {
	file := &meteredFile{data: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(file.data)
	return &blobReader{readFile: readFile{File: file, engine: e}}, file
}

func wantBlock(t *testing.T, blob *blobReader, file *meteredFile, start, size int) {
	block := make([]byte, size)
	if n, err := blob.readInRuns(block, int64(start)); err != nil || !bytes.Equal(block[:n], file.data[start:start+size]) {
		t.Errorf("%d bytes at %d are wrong: %v", size, start, err)
	}
}

func TestInterleavedScansAreEachReadByTheBufferFromTheirSecondBlock(t *testing.T) {
	const block, blocks, scans, apart = 3000, 100, 8, 1 << 20
	blob, file := newBlob(new(Engine), 0, scans*apart)
	for n := range blocks {
		for i := range scans {
			wantBlock(t, blob, file, i*apart+2*n*block, block) // every other value is dead
		}
	}
	if file.reads > scans*blocks/3 {
		t.Errorf("%d blocks took %d reads", scans*blocks, file.reads)
	}
}

func TestReadsOfSingleItemsAreSeldomTakenForAScan(t *testing.T) {
	const block, size, reads = 4 << 10, 8 << 20, 100_000
	blob, file := newBlob(new(Engine), 0, size)
	random := rand.New(rand.NewPCG(1, 2))
	for range reads {
		wantBlock(t, blob, file, random.IntN(size/block)*block, block)
	}
	if extra := file.bytes - reads*block; extra > reads*block/2 {
		t.Errorf("%d bytes were read ahead for each block", extra/reads)
	}
}

func TestARunGetsOnlyItsOwnBytesThoughOthersTakeItsBuffer(t *testing.T) {
	const size = 2 << 20
	e := new(Engine)
	var all sync.WaitGroup
	for seed := range byte(8) {
		all.Go(func() {
			blob, file := newBlob(e, seed, size)
			random := rand.New(rand.NewPCG(1, uint64(seed)))
			for at := 0; at < size; at += random.IntN(runGap / 8) {
				length := min(1+random.IntN(runBufferSize>>random.IntN(5)), size-at)
				wantBlock(t, blob, file, at, length)
				if at += length; random.IntN(4) == 0 {
					b := e.runBuffers.take(sinceStart() + time.Hour)
					b.used = -time.Hour
					b.mu.Unlock()
				}
			}
			if _, err := blob.readInRuns(make([]byte, 10), size); !errors.Is(err, io.EOF) {
				t.Errorf("a read beyond the end gave %v", err)
			}
		})
	}
	all.Wait()
}

func TestBuffersAreBoundedAndGoToAnotherRunOnlyOnceIdle(t *testing.T) {
	var buffers runBuffers
	for range runBufferCount {
		buffers.take(0).mu.Unlock()
	}
	if buffers.take(bufferIdle) != nil || buffers.take(2*bufferIdle) == nil || len(buffers.all) != runBufferCount {
		t.Errorf("there are %d", len(buffers.all))
	}
}

func TestOnlyAQuickRunIsFetchedAheadByTheSystem(t *testing.T) {
	for pause, want := range map[time.Duration]bool{horizon / 20: true, 2 * horizon: false} {
		var ahead readAhead
		var asked int64
		for n := range int64(100) {
			now, end := time.Duration(n+1)*pause, (n+1)*runBufferSize
			if r, _ := ahead.follow(now, end-runBufferSize, end); r != nil {
				if from, length := ahead.fetched(now, r, nil, end); length > mostAhead || length > 0 && from < asked {
					t.Fatalf("asked for %d bytes at %d, having asked up to %d", length, from, asked)
				} else if length > 0 {
					asked = from + length
				}
				if asked > end != want {
					t.Fatalf("with pauses of %v it has read to %d, and asked up to %d", pause, end, asked)
				}
			}
		}
	}
}
