package ring

import (
	"errors"
	"fmt"
	"slices"
)

// A Visitor is shown records in order. The bytes are valid only during the call.
type Visitor func(at Position, record []byte) error

// errChanged is no evidence of damage: after a failed sync, the kernel may at any moment forget what it could not write.
var errChanged = errors.New("the log has changed since it was first read")

// Open visits the records from one position to the end of the log, and proves that this is its end. It changes no file.
// The ring can be read at once, but [Ring.Resume] must come before anything is appended.
func Open(c Config, from Position, visit Visitor) (*Ring, error) {
	f, err := openFiles(c)
	if err != nil {
		return nil, err
	}
	f.useFrom(from.block())
	p, err := f.parse(from, visit)
	if err == nil && p.next >= f.list().end() {
		err = fmt.Errorf("%w: the file for block %d is missing or too short", ErrDamaged, p.next)
	}
	if err == nil {
		err = f.checkNeverSynced(p.next)
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	return &Ring{files: f, open: run{first: p.next}, sum: p.sum, doubtful: max(p.lastWrite, from.block())}, nil
}

// CheckUnused returns an [ErrDamaged] if the folder has a ring that was written to after its first sync.
func CheckUnused(c Config) error {
	f, err := openFiles(c)
	if err != nil {
		return err
	}
	return errors.Join(f.checkNeverSynced(0), f.close())
}

// Resume makes durable all that Open found, removes the files that are no part of it, and visits the records from a position again.
func (r *Ring) Resume(from Position, visit Visitor) error {
	if err := r.files.removeStrays(); err != nil {
		return err
	}
	// If the last sync failed, the kernel has marked its pages clean, and only writing them again gets them to the disk.
	var last run
	last.cover(r.doubtful, r.open.first)
	if err := r.readIntact(last); errors.Is(err, ErrDamaged) {
		return errChanged
	} else if err != nil {
		return err
	}
	if err := r.files.store(last); err != nil {
		return err
	}
	p, err := r.files.parse(from, visit)
	if err == nil && (p.next != last.end() || p.sum != r.sum) {
		err = errChanged
	}
	for _, s := range r.files.list() {
		if s.end > p.next {
			s.uncache()
		}
	}
	return err
}

// checkNeverSynced tells a torn write from damage in the middle of the log. It reads every later block of every file,
// since there is no limit to how much may have been destroyed.
func (f *files) checkNeverSynced(missing uint64) error {
	return walk(slices.Concat(f.list(), f.strays), missing, func(number uint64, b block) error {
		if b.is(number) && b.firstOfWrite() > missing {
			return fmt.Errorf("%w: block %d is lost, though it had been synced when block %d was written", ErrDamaged, missing, number)
		}
		return nil
	})
}

// walk visits whatever the files hold from a block on.
func walk(all []*segment, from uint64, visit func(number uint64, b block) error) error {
	const stride = 256 // blocks
	var blocks run
	for _, s := range all {
		for n := max(from, s.first); n < s.end; n++ {
			if n == s.first || !blocks.holds(n) {
				blocks.cover(n, min(n+stride, s.end))
				_ = s.Prefetch(s.offset(blocks), 4*stride*blockSize) // it is only advice
				if err := s.read(blocks); err != nil {
					return err
				}
			}
			if err := visit(n, blocks.block(n)); err != nil {
				return err
			}
		}
	}
	return nil
}

// A parser finds the records in blocks, for as long as each block follows on from the last.
type parser struct {
	from  Position
	visit Visitor

	next      uint64 // the block that it expects
	sum       uint32 // of the one before that
	lastWrite uint64 // the first block of that one's write

	at     Position
	record []byte // as much as it has seen of the one at that position, with its length
}

var errEnd = errors.New("the log ends here")

func (f *files) parse(from Position, visit Visitor) (*parser, error) {
	p := &parser{from: from, visit: visit, next: from.block()}
	err := walk(f.list(), p.next, p.take)
	if err == errEnd {
		err = nil
	}
	return p, err
}

func (p *parser) take(number uint64, b block) error {
	if !b.is(number) || number > p.from.block() && b.previous() != p.sum {
		return errEnd
	}
	p.next, p.sum, p.lastWrite = number+1, b.sum(), b.firstOfWrite()
	if p.lastWrite == number {
		p.record = p.record[:0] // a write begins with a record, so one that is unfinished was torn by a crash
	}
	at := max(Position(number*payloadSize), p.from)
	for rest := b.payload()[min(at.offset(), len(b.payload())):]; len(rest) > 0; {
		if len(p.record) == 0 {
			p.at = at
		}
		n := min(len(rest), p.lacks())
		p.record, rest, at = append(p.record, rest[:n]...), rest[n:], at+Position(n)
		if p.lacks() == 0 {
			if err := p.visit(p.at, p.record[lengthSize:]); err != nil {
				return err
			}
			p.record = p.record[:0]
		}
	}
	return nil
}

// lacks returns how many more bytes complete the record's length, or if that is known, the record.
func (p *parser) lacks() int {
	if len(p.record) < lengthSize {
		return lengthSize - len(p.record)
	}
	return lengthSize + int(le.Uint32(p.record)) - len(p.record)
}
