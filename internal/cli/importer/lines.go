package importer

import (
	"bufio"
	"bytes"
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
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// maxLine has room for an item of 400 KB, however much larger its JSON is.
const maxLine = 16 << 20

const readSize = 64 << 10

// asText drops a byte order mark, and turns the UTF-16 that one announces into UTF-8. It leaves other bytes as they are.
func asText(r io.Reader) io.Reader { return transform.NewReader(r, unicode.BOMOverride(transform.Nop)) }

var errNotUnicode = errors.New("it has bytes that are not UTF-8, or half of a surrogate pair: save the file as UTF-8")

// readJSON reads a small file that holds one value.
func readJSON(path string, into any) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(asText(f), maxLine))
	if err == nil && item.CheckUnicode(text) != nil {
		err = errNotUnicode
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
	lines := bufio.NewScanner(asText(unzipped))
	lines.Buffer(make([]byte, readSize), maxLine)
	line := int64(1)
	for ; lines.Scan(); line++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		} else if lines.Err() != nil { // a file that is cut short ends in half a line
			break
		} else if err := cmp.Or(ctx.Err(), take(line, lines.Bytes())); err != nil {
			return err
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	} else if base64.StdEncoding.EncodeToString(sum.Sum(nil)) != f.md5 {
		return errFileChanged
	}
	return nil
}

func parseLine(line []byte) (p put, err error) {
	if err = json.Unmarshal(line, &p); err != nil && bytes.ContainsRune(line, '\r') {
		err = errors.New("it has a carriage return without a line feed: end each line with LF or CRLF")
	} else if err != nil {
		err = fmt.Errorf(`each line must be one {"Item":{...}}, in DynamoDB JSON, and this one is %.60q: %w`, line, err)
	} else if p.Item == nil {
		err = errors.New("it has no Item: only a full export can be imported, not an incremental one")
	}
	return p, err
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
			it, key, err := checkLine(line.text, schema, indexes)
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

func checkLine(text []byte, schema item.Schema, indexes []index.Index) (item.Item, item.Key, error) {
	p, err := parseLine(text)
	if item.CheckUnicode(text) != nil {
		return nil, nil, errNotUnicode
	} else if err != nil {
		return nil, nil, err
	}
	it, err := item.ParseItem(p.Item)
	if err != nil {
		return nil, nil, fmt.Errorf("its Item is not valid DynamoDB JSON: %w", err)
	}
	key, err := schema.KeyOfItem(it)
	if err != nil {
		return nil, nil, fmt.Errorf("it doesn't fit the keys that were given for the table: %w", err)
	}
	return it, key, cmp.Or(it.Validate(), index.CheckPut(indexes, it))
}
