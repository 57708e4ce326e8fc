package dynamo

import (
	"math/bits"
	"sync"

	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/wire"
)

const (
	// roomBytes is for the answers that are too large for their connection's own buffer. One access key on one table may have half.
	roomBytes = 512 << 20
	// An answer of over oneItemBytes leaves this share of the room to smaller ones, so that a table's batches don't shut out its single items.
	// A batch shrinks until it fits, so however small it is, it leaves half of that share.
	oneItemBytes, oneItemShare = 1 << 20, 8
)

var (
	errNoRoom = &refusal{reason: wire.Refusal_BUSY, detail: "The router has no room for the answer just now"}
	// errNoRoomToTell is for a call that can't be refused any more.
	errNoRoomToTell = errUnknown("The router has no room for the answer just now, and the call may have taken effect. Send it again with the same request ID to learn its outcome")
)

// A room shares out the memory of large answers, from when they are made until their clients have taken them.
//
// Nothing is ever taken back, since a client can't be told of an error in the middle of a 200. So whoever holds much is
// refused before the room is full: what a claim's key and table hold must be no more than what it leaves free. See journal/room-for-answers.md.
type room struct {
	most int

	mu      sync.Mutex
	held    int
	byKey   map[string]int
	byTable map[uint64]tableRoom
}

type tableRoom struct {
	held     int
	keyBytes int // of a batch's answer for each key, since one found no room. Otherwise zero
}

func newRoom(most int) *room {
	return &room{most: most, byKey: map[string]int{}, byTable: map[uint64]tableRoom{}}
}

// A claim is what one answer holds. The console's pages have no key, and calls that aren't for items no table.
type claim struct {
	room  *room
	key   string
	table uint64
	batch bool
	bytes int
}

// resize reports whether the claim now holds so many bytes. It can always shrink.
func (c *claim) resize(bytes int) bool {
	r, more := c.room, bytes-c.bytes
	r.mu.Lock()
	defer r.mu.Unlock()
	key, table, free := r.byKey[c.key]+more, r.byTable[c.table], r.most-r.held-more
	if table.held += more; bytes > oneItemBytes {
		free -= r.most / oneItemShare
	} else if c.batch {
		free -= r.most / oneItemShare / 2
	}
	// A mean of the two leaves some to the key's other tables, and to the table's other keys. The table counts for more, since one key often serves them all.
	if more > 0 && (key+3*table.held)/4 > free {
		return false
	}
	c.bytes, r.held, r.byKey[c.key], r.byTable[c.table] = bytes, r.held+more, key, table
	if key == 0 {
		delete(r.byKey, c.key)
	}
	if table.held == 0 {
		delete(r.byTable, c.table)
	}
	return true
}

func (c *claim) release() { c.resize(0) }

// keyBytes returns what a batch should expect of each key, or zero if the table isn't short of room.
func (r *room) keyBytes(table uint64) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byTable[table].keyBytes
}

// expect sets that, for as long as the table holds anything.
func (r *room) expect(table uint64, keyBytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t, holds := r.byTable[table]; holds {
		r.byTable[table] = tableRoom{t.held, keyBytes}
	}
}

// bufferFor returns the size of the buffer that httpd.Exchange.Reserve finds for so many bytes.
func bufferFor(bytes int) int { return 1 << bits.Len(uint(bytes-1)) }

// A space is a call's way to the room. It makes no claim, and takes no lock, while the answer is small.
type space struct {
	room  *room
	http  *httpd.Exchange
	key   string
	table *table // the call's, which may not have been opened yet
	claim *claim // it outlives the call
	batch bool
}

// batchOf makes the answer that of a batch, which takes that table's room. It gives up what it held of another's.
func (s *space) batchOf(t table) {
	*s.table, s.batch = t, true
	if s.claim != nil && s.claim.table != t.id {
		s.claim.release()
		s.claim.table = t.id
	}
}

// hold reports whether the answer may take so much memory.
func (s *space) hold(bytes int) bool {
	if bytes <= quickBytes {
		return true
	}
	if s.claim == nil {
		s.claim = &claim{room: s.room, key: s.key, table: s.table.id, batch: s.batch}
		s.http.Sent = s.claim.release
	}
	return bytes <= s.claim.bytes || s.claim.resize(bytes)
}

// grow reports whether the answer may take so many more bytes, and if so readies it for them.
func (s *space) grow(out *[]byte, bytes int) bool {
	size := cap(*out)
	if all := len(*out) + bytes; all > size {
		size = bufferFor(all)
	}
	if !s.hold(size) {
		return false
	}
	s.http.Out = *out
	s.http.Reserve(bytes)
	*out = s.http.Out
	return true
}

// settle makes the claim that of the finished answer, or reports that there is no room for that. Every answer passes here.
// Until now a call may have had more memory than it claimed, but only while it was computing, which few do at once (lanes.go).
func (s *space) settle() bool {
	size := cap(s.http.Out)
	if len(s.http.Out) <= quickBytes { // it is sent from another buffer
		size = 0
	}
	return s.hold(size) && (s.claim == nil || s.claim.resize(size))
}

// discard drops the answer and its claim, and returns an empty buffer for another.
func (s *space) discard() []byte {
	s.http.Discard()
	s.settle()
	return s.http.Out
}

// noRoom returns what takes the place of an answer for which there is no room. It accepts the nil route of a page.
func (r *route) noRoom() error {
	if r != nil && (r.needs == Write || r.changes) {
		return errNoRoomToTell
	}
	return errNoRoom
}
