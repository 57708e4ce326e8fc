package catalog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

// The layout of bbolt's pages. A page has a header, then its elements, then their keys and values.
const (
	pageHeaderBytes, elementBytes = 16, 16
	branchPage, leafPage          = 1, 2
	bucketElement                 = 1
	bucketHeaderBytes             = 16
	metaPages                     = 2
)

// A pageTree checks what bbolt checks whenever etcd opens a database: that the pages form a tree, with its keys in order.
// bbolt's own check can't be used, since it panics on a goroutine of its own, which ends the process.
// This one too panics at an offset that is out of bounds, but on its caller's.
type pageTree struct {
	file     io.ReaderAt
	pageSize int
	seen     []bool // for each page in use
}

// check covers a page and all below it, whose keys must be at least from and, unless that is nil, less than to.
func (t pageTree) check(id uint64, from, to []byte) error {
	page, err := t.read(id)
	if err != nil {
		return err
	}
	return t.checkElements(page, from, to)
}

func (t pageTree) read(id uint64) ([]byte, error) {
	header, offset := make([]byte, pageHeaderBytes), int64(id)*int64(t.pageSize)
	if _, err := t.file.ReadAt(header, offset); err != nil {
		return nil, err
	}
	pages := 1 + uint64(binary.NativeEndian.Uint32(header[12:]))
	if id < metaPages || binary.NativeEndian.Uint64(header) != id || id+pages > uint64(len(t.seen)) {
		return nil, fmt.Errorf("page %d has a bad header", id)
	}
	for i := id; i < id+pages; i++ {
		if t.seen[i] {
			return nil, fmt.Errorf("page %d is used twice", i)
		}
		t.seen[i] = true
	}
	page := make([]byte, int(pages)*t.pageSize)
	_, err := t.file.ReadAt(page, offset)
	return page, err
}

type element struct {
	key, value []byte
	child      uint64 // in a branch
	isBucket   bool   // in a leaf
}

func (t pageTree) checkElements(page, from, to []byte) error {
	kind, count := binary.NativeEndian.Uint16(page[8:]), int(binary.NativeEndian.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) {
		return fmt.Errorf("a page has the kind %#x, and %d elements", kind, count)
	}
	for i := range count {
		e, next := elementAt(page, kind, i), to
		if i+1 < count {
			next = elementAt(page, kind, i+1).key
		}
		if len(e.key) == 0 || bytes.Compare(e.key, from) < 0 || next != nil && bytes.Compare(e.key, next) >= 0 {
			return fmt.Errorf("the key %x is out of order", e.key[:min(len(e.key), 32)])
		}
		var err error
		if kind == branchPage {
			err = t.check(e.child, e.key, next)
		} else if e.isBucket {
			err = t.checkBucket(e.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkBucket takes a bucket's header. A small bucket has no root, and its one page follows.
func (t pageTree) checkBucket(value []byte) error {
	if root := binary.NativeEndian.Uint64(value); root != 0 {
		return t.check(root, nil, nil)
	}
	return t.checkElements(value[bucketHeaderBytes:], nil, nil)
}

func elementAt(page []byte, kind uint16, i int) element {
	at := page[pageHeaderBytes+i*elementBytes : len(page) : len(page)]
	field := func(n int) int { return int(binary.NativeEndian.Uint32(at[4*n:])) }
	if kind == branchPage {
		return element{key: at[field(0):][:field(1)], child: binary.NativeEndian.Uint64(at[8:])}
	}
	both := at[field(1):][:field(2)+field(3)]
	return element{key: both[:field(2)], value: both[field(2):], isBucket: field(0)&bucketElement != 0}
}
