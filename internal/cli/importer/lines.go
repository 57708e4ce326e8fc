package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
)

const (
	windowItems, windowBytes = 5000, 16 << 20
	// maxLine has room for an item of 400 KB, however much larger its JSON is.
	maxLine = 16 << 20
)

// A window is the items between two checkpoints: what is held in memory, and written again after a crash.
type window struct {
	first    int64 // its first item's number in the file, from 1. Blank lines don't count
	items    []writeRequest
	lines    []int64      // of each
	replaced map[int]bool // by a later one of the same key
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count.Add(int64(n))
	return n, err
}

// windows hands over the file's items but for the first few, and counts the stored bytes that it reads.
func (f file) windows(skip int64, read *atomic.Int64, take func(*window) error) error {
	stored, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer stored.Close()
	text, err := gzip.NewReader(countingReader{stored, read})
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, maxLine)
	w, size, line := &window{first: skip + 1}, 0, int64(1)
	for ; lines.Scan(); line++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if skip > 0 {
			skip--
			continue
		}
		p, err := parseLine(lines.Bytes())
		if err != nil {
			return fmt.Errorf("line %d: %w", line, cmp.Or(lines.Err(), err)) // a file that is cut short ends in half a line
		}
		w.items, w.lines, size = append(w.items, writeRequest{p}), append(w.lines, line), size+len(lines.Bytes())
		if len(w.items) == windowItems || size >= windowBytes {
			if err := take(w); err != nil {
				return err
			}
			w, size = &window{first: w.first + int64(len(w.items))}, 0
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	} else if len(w.items) == 0 {
		return nil
	}
	return take(w)
}

func parseLine(line []byte) (p put, err error) {
	if err = json.Unmarshal(line, &p); err == nil && p.Item == nil {
		err = errors.New("it has no Item: only a full export can be imported, not an incremental one")
	}
	return p, err
}

// checkLines comes before anything is sent, since a mended file is another export, which can't follow an unfinished one at once.
func (e *Export) checkLines(ctx context.Context, read *atomic.Int64) error {
	defer read.Store(0)
	for _, f := range e.files {
		if err := f.windows(0, read, func(*window) error { return ctx.Err() }); err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
	}
	return nil
}

// findReplaced lets a key's last line win. Windows are written in order, but a window's batches side by side.
func (w *window) findReplaced(schema []request.KeySchemaElement) {
	later := map[string]bool{}
	w.replaced = map[int]bool{}
	for i, it := range slices.Backward(w.items) {
		if key, ok := keyOf(it.PutRequest.Item, schema); ok {
			w.replaced[i], later[key] = later[key], true
		}
	}
}

// keyOf gives a key one form, however it is spelled. An item without a valid one is left for the table to reject.
func keyOf(text json.RawMessage, schema []request.KeySchemaElement) (_ string, ok bool) {
	var attributes map[string]json.RawMessage
	if json.Unmarshal(text, &attributes) != nil || len(schema) == 0 {
		return "", false
	}
	key := object{}
	for _, k := range schema {
		key[k.AttributeName] = attributes[k.AttributeName]
	}
	text, _ = json.Marshal(key)
	parsed, err := item.ParseItem(text)
	return string(parsed), err == nil
}
