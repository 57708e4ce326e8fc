package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"hash"
	"io"

	"github.com/klauspost/compress/zstd"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// fileBytes is where a file ends, before compression. A reader checks a file whole before it
// uses any of it, so this is also what a reader holds in memory.
const fileBytes = 4 << 20

// A Writer files items, or records of request IDs, as an item.Packed compressed with Zstandard.
// It compresses and sums as it goes, so that no one call keeps a core for long.
type Writer struct {
	archive *Archive
	id      string
	files   []*wire.BackupFile

	// Of the open file:
	encoder     *zstd.Encoder
	compressed  bytes.Buffer
	sum         hash.Hash
	size        int
	first, last uint64
	entry       item.Packed
}

// NewWriter returns a writer of files for the backup.
func (a *Archive) NewWriter(id string) *Writer {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // the options are valid
	return &Writer{archive: a, id: id, encoder: encoder, sum: sha256.New()}
}

// Add takes the next item.
func (w *Writer) Add(ctx context.Context, e item.Entry) error {
	if w.size == 0 {
		w.compressed.Reset()
		w.sum.Reset()
		w.encoder.Reset(io.MultiWriter(&w.compressed, w.sum))
		w.first, w.last = e.Hash, e.Hash
	}
	w.entry, w.first, w.last = w.entry[:0].Append(e), min(w.first, e.Hash), max(w.last, e.Hash)
	if _, err := w.encoder.Write(w.entry); err != nil {
		return err
	}
	if w.size += len(w.entry); w.size >= fileBytes {
		return w.endFile(ctx)
	}
	return nil
}

func (w *Writer) endFile(ctx context.Context) error {
	if err := w.encoder.Close(); err != nil {
		return err
	}
	file, err := w.archive.put(ctx, w.id, w.compressed.Bytes(), w.sum.Sum(nil))
	file.First, file.Last = w.first, w.last
	w.files, w.size = append(w.files, file), 0
	return err
}

// Close returns the files, once all are durable. Whatever is added after that begins a new list of files.
func (w *Writer) Close(ctx context.Context) (files []*wire.BackupFile, err error) {
	if w.size > 0 {
		err = w.endFile(ctx)
	}
	files, w.files = w.files, nil
	return files, err
}

// Items returns what a file holds, if that is just what was written.
func (a *Archive) Items(ctx context.Context, id string, file *wire.BackupFile) (item.Packed, error) {
	data, err := a.get(ctx, id, file)
	if err != nil {
		return nil, err
	}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*fileBytes))
	defer decoder.Close()
	return decoder.DecodeAll(data, nil)
}
