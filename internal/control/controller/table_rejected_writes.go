package controller

import (
	"container/list"
	"time"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// These bound rejectedWrites to about 40 MB.
const maxRejectedNames, maxRejectedWrites = 1024, 1024

// rejectedWrites remembers the writes that were told that their table doesn't exist. Another attempt of one may still
// be on its way, and no partition can bar it. So the table's routers are told of them, once there is such a table.
//
// Clients can make up names freely, and no budget pays for that, so none of this goes into the catalog.
// See journal/bugs/d96-rejected-after-an-effect.md.
type rejectedWrites struct {
	byName map[string]*list.Element
	byAge  list.List // of *rejections
}

type rejections struct {
	name   string
	latest time.Duration
	writes *wire.RejectedWrites
}

// NoteRejected takes writes that are about to be rejected, unless a table of that name takes requests.
func NoteRejected(s *Controller, now time.Duration, name string, writes *wire.RejectedWrites) {
	if t, err := s.tables.named(name); len(writes.GetUntilMs()) > 0 && (err != nil || !t.takesRequests()) {
		s.earlier.rejected.add(now, name, writes, s.date())
	}
}

func (r *rejectedWrites) add(now time.Duration, name string, more *wire.RejectedWrites, dateMs int64) {
	writes := latecopy.AddRejected(r.of(name), more)
	latecopy.TrimRejected(writes, maxRejectedWrites, dateMs)
	if r.byName == nil {
		r.byName = map[string]*list.Element{}
	} else if old := r.byName[name]; old != nil {
		r.byAge.Remove(old)
	}
	r.byName[name] = r.byAge.PushBack(&rejections{name, now, writes})
	r.forget(now)
}

// of returns nil if there are none.
func (r *rejectedWrites) of(name string) *wire.RejectedWrites {
	if e := r.byName[name]; e != nil {
		return e.Value.(*rejections).writes
	}
	return nil
}

// forget drops the names whose writes' signatures have expired, and the oldest of too many.
func (r *rejectedWrites) forget(now time.Duration) {
	for e := r.byAge.Front(); e != nil; e = r.byAge.Front() {
		oldest := e.Value.(*rejections)
		if r.byAge.Len() <= maxRejectedNames && now-oldest.latest < latecopy.Life {
			return
		}
		r.byAge.Remove(e)
		delete(r.byName, oldest.name)
	}
}
