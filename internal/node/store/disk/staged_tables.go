package disk

import (
	"bufio"
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// stagedDepth is the level whose size of file a snapshot's have: 16 MiB by default.
const stagedDepth = 3

// stagedTables writes a snapshot's table files. Each has a tombstone for its part of a span, which hides what was there before
// but not the file's own pairs. One part ends where the next begins, and Pebble ingests all the files in one step.
//
// The files are of bounded size. A compaction rewrites whole files, and frees nothing until it ends,
// so a file of a whole partition would need that much room and time for the first write to reach it.
type stagedTables struct {
	engine *Engine
	id     string
	names  []string

	writer *sstable.Writer // of the last file, while that is open
	start  []byte          // of its part
	size   int64           // of its pairs
}

func (t *stagedTables) open() bool { return t.writer != nil }

func (t *stagedTables) begin(start []byte) error {
	e := t.engine
	name := e.installs.stagedPath(t.id, len(t.names))
	file, err := e.fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	out := tableFile{file, bufio.NewWriterSize(&slicedFile{File: file}, slice)} // the transfer sets the pace
	t.names, t.start, t.size = append(t.names, name), bytes.Clone(start), 0
	t.writer = sstable.NewWriter(out, e.pebble.MakeWriterOptions(0, e.db.TableFormat()))
	return nil
}

// set goes on to another file if this one is full.
func (t *stagedTables) set(key, value []byte) error {
	if room := t.engine.room; t.size >= min(room.memTable, room.fileSize(stagedDepth)) {
		if err := t.end(key); err != nil {
			return err
		}
		if err := t.begin(key); err != nil {
			return err
		}
	}
	t.size += int64(len(key) + len(value))
	return t.writer.Set(key, value)
}

// end closes the open file, if there is one. Its part stops short of the key.
func (t *stagedTables) end(key []byte) error {
	if !t.open() {
		return nil
	}
	return errors.Join(t.writer.DeleteRange(t.start, key), t.close())
}

// addAlone writes a file of one key, with no value and no tombstone.
func (t *stagedTables) addAlone(key []byte) error {
	if err := t.begin(key); err != nil {
		return err
	}
	return errors.Join(t.writer.Set(key, nil), t.close())
}

func (t *stagedTables) close() error {
	defer func() { t.writer = nil }()
	return t.writer.Close()
}

// discard ignores errors, since whatever stays goes at the next start.
func (t *stagedTables) discard() {
	if t.open() {
		_ = t.close()
	}
	for _, name := range t.names {
		_ = t.engine.fs.Remove(name)
	}
	t.names = nil
}

// A tableFile is Pebble's Writable with a larger buffer. Pebble's own makes a system call for every block.
type tableFile struct {
	file   vfs.File
	buffer *bufio.Writer
}

func (f tableFile) Write(p []byte) error {
	_, err := f.buffer.Write(p)
	return err
}

func (f tableFile) Finish() error {
	err := f.buffer.Flush()
	if err == nil {
		err = f.file.Sync()
	}
	return errors.Join(err, f.file.Close())
}

func (f tableFile) Abort() { _ = f.file.Close() }
