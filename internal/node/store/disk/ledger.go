package disk

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ledgerName = "SUMS"
	// A line has a file's name, size, sum and stamp, and then a checksum of its own.
	ledgerFields = "%s %d %x %d %d"
	// The ledger is written afresh once it has doubled, and grown by this many lines more.
	ledgerSlack = 256
)

// A sumLedger keeps the [sums] of the files in data/ for the next run. A line that is lost or damaged only leaves its file unchecked.
// So lines are appended without a sync, and nothing waits for room or ends the process for their sake.
type sumLedger struct {
	sums *sums

	mu        sync.Mutex
	file      vfs.File // nil if it must be written afresh
	linesLeft int
}

func ledgerLine(name string, sum *fileSum) []byte {
	at := sum.checked.Load()
	line := fmt.Appendf(nil, ledgerFields, name, sum.size, sum.crc, at.inode, at.modified)
	return fmt.Appendf(line, " %x\n", crc32.ChecksumIEEE(line))
}

func (l *sumLedger) read() (byName map[string]*fileSum, err error) {
	e := l.sums.engine
	file, err := e.fs.Open(e.path("data", ledgerName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	byName = map[string]*fileSum{}
	for line := range bytes.Lines(text) {
		var name string
		var at stamp
		sum := new(fileSum)
		sum.checked.Store(&at)
		_, _ = fmt.Sscanf(string(line), ledgerFields, &name, &sum.size, &sum.crc, &at.inode, &at.modified) // the comparison says more
		if bytes.Equal(line, ledgerLine(name, sum)) {
			byName[name] = sum
		}
	}
	return byName, errors.Join(err, file.Close())
}

func (l *sumLedger) covers(path string) bool { return filepath.Dir(path) == l.sums.engine.path("data") }

func (l *sumLedger) add(path string, sum *fileSum) {
	if !l.covers(path) {
		return
	}
	l.change(func() error {
		if l.file == nil || l.linesLeft == 0 {
			return l.rewrite()
		}
		l.linesLeft--
		_, err := l.file.Write(ledgerLine(filepath.Base(path), sum))
		return err
	})
}

// refresh records the stamps that have changed, so that the next start needn't read those files again.
func (l *sumLedger) refresh() { l.change(l.rewrite) }

func (l *sumLedger) change(write func() error) {
	l.sums.engine.haltIfFailed()
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := write(); err != nil {
		slog.Warn("the files' checksums could not be recorded; the next flush tries again", "err", err)
		l.close()
	}
}

func (l *sumLedger) rewrite() (err error) {
	l.close()
	var text []byte
	l.linesLeft = ledgerSlack
	for path, sum := range l.sums.byPath.Range {
		if l.covers(path.(string)) {
			text = append(text, ledgerLine(filepath.Base(path.(string)), sum.(*fileSum))...)
			l.linesLeft++
		}
	}
	e := l.sums.engine
	disk, next := e.options.fs, e.path("staging", ledgerName)
	if l.file, err = disk.Create(next, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if _, err := l.file.Write(text); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	return disk.Rename(next, e.path("data", ledgerName))
}

func (l *sumLedger) close() {
	if l.file != nil {
		_ = l.file.Close() // its lines may be lost
		l.file = nil
	}
}
