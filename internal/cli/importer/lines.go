package importer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"

	"heatsink/internal/data/item"
	"heatsink/internal/data/itemfile"
	"heatsink/internal/rpc/wire"
)

const readSize = 64 << 10

// readJSON reads a small file that holds one value.
func readJSON(path string, into any) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(itemfile.AsText(f), itemfile.MaxLine))
	if err == nil && item.CheckUnicode(text) != nil {
		err = itemfile.ErrNotUnicode
	} else if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		return fmt.Errorf("%s can't be read as JSON: %w", path, err)
	}
	return nil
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

var errFileChanged = errors.New("it has changed since the import began")

// eachLine hands over those that aren't blank, and counts the stored bytes that it reads.
func (f file) eachLine(ctx context.Context, read *atomic.Int64, take func(line int64, text []byte) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	stored, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer stored.Close()
	sum := md5.New()
	unzipped, err := gzip.NewReader(bufio.NewReaderSize(countingReader{io.TeeReader(stored, sum), read}, readSize))
	if err != nil {
		return fmt.Errorf("it isn't a gzipped file: %w", err)
	}
	if err := itemfile.EachRecord(unzipped, func(line int64, text []byte) error { return cmp.Or(ctx.Err(), take(line, text)) }); err != nil {
		return err
	} else if base64.StdEncoding.EncodeToString(sum.Sum(nil)) != f.md5 {
		return errFileChanged
	}
	return nil
}

// contents are what a reading of the whole export has found.
type contents struct {
	items, units int64
	firsts       []int64 // the position of each file's first item, and then the number of items
	replaced     *positions
}

// checkItems comes before the table is made, since a mended file is another export, which would need another table.
func (e *Export) checkItems(ctx context.Context, table *wire.Table, read *atomic.Int64) (c contents, _ error) {
	keys, err := newKeyLog(e.Bytes)
	if err != nil {
		return c, err
	}
	defer keys.close()
	schema, indexes := wire.SchemaOf(table), wire.IndexesOf(table)
	var mu sync.Mutex // for c and keys
	c.firsts = make([]int64, len(e.files)+1)
	err = e.eachWindow(ctx, read, runtime.GOMAXPROCS(0), func(_ context.Context, w window) error {
		hashes, units := make([]keyHash, len(w.lines)), int64(0)
		for i, line := range w.lines {
			var key item.Key
			it, err := itemfile.ParseJSON(line.text)
			if err == nil {
				key, err = itemfile.Check(it, schema, indexes)
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", line.number, err)
			}
			hashes[i], units = hashKey(key), units+int64(item.WriteUnits(it.Size()))*int64(1+len(indexes))
		}
		mu.Lock()
		defer mu.Unlock()
		c.units, c.firsts[w.file+1] = c.units+units, c.firsts[w.file+1]+int64(len(w.lines))
		return keys.add(w, hashes)
	})
	if err != nil {
		return c, err
	}
	for i := range e.files {
		c.firsts[i+1] += c.firsts[i]
	}
	c.items = c.firsts[len(e.files)]
	if c.replaced, err = keys.replaced(c.firsts); err != nil {
		return c, err
	}
	return c, e.checkCounts(c)
}
