package dynamo

import (
	"bytes"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/rpc/wire"
)

// A router keeps sharedPageSlots pages, each of up to sharedPageBytes with its request and its read.
const sharedPageSlots, sharedPageBytes = 64, 256 << 10

// sharedPages spares a crowd's queries from each making the same JSON out of the same read.
//
// It is no cache of data: every query is still authorized, sent and paid for, and uses a page only if its
// own reply has the very bytes that the page was made from. A new page takes the place of any other in its slot.
type sharedPages [sharedPageSlots]atomic.Pointer[sharedPage]

// A sharedPage is what a page's first read came to. It never changes.
type sharedPage struct {
	table         uint64
	request, read []byte

	pageProgress
	out []byte
}

// sharedSlot returns nil unless the reply is to a page's first read, and its leader says that others are asking the same.
func (p *pager) sharedSlot(reply *wire.Reply) *atomic.Pointer[sharedPage] {
	if p.latest != nil || reply.GatherNs == 0 || reply.Status != wire.Reply_DONE {
		return nil
	}
	return &p.server.sharedPages[xxhash.Sum64(p.body)%sharedPageSlots]
}

// takeShared reports whether another query has done the work of accepting this read.
func (p *pager) takeShared(slot *atomic.Pointer[sharedPage], reply *wire.Reply) bool {
	page := slot.Load()
	if page == nil || page.table != p.table.id || !bytes.Equal(page.request, p.body) || !bytes.Equal(page.read, reply.Body) {
		return false
	}
	p.http.Out = p.out[:0]
	p.http.Reserve(len(page.out) + page.lastKey.JSONRoom())
	began := p.began
	p.pageProgress, p.out = page.pageProgress, append(p.http.Out, page.out...)
	p.began = began
	p.cursor.Advance(p.latest)
	return true
}

func (p *pager) keepShared(slot *atomic.Pointer[sharedPage], reply *wire.Reply) {
	if len(p.body)+len(reply.Body)+len(p.out) <= sharedPageBytes {
		slot.Store(&sharedPage{p.table.id, bytes.Clone(p.body), bytes.Clone(reply.Body), p.pageProgress, bytes.Clone(p.out)})
	}
}
