package heat

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
)

// Bans ride on replies, and cause no packet of their own. A router that has heard nothing for a term asks about its next throttle,
// and the answer brings it all of that node's bans. An item's list of results is sent once, and then only what is added to it.
const (
	// maxBans bounds those of a node, and those that a router remembers.
	maxBans = 4096
	// A batch takes no more bans once their lists have listedInBatch draws, since replies wait behind them.
	listedInBatch = 2048
	// A router keeps a list for listKept after its ban has ended, and a node counts on half of that.
	listKept = 10 * time.Second
	// A list is sent whole every listRepeat, for a router that had no room for it, or has had another node's meanwhile.
	listRepeat = time.Minute
	// clockMargin is more than two machines' monotonic clocks part by between a request and the end of a term.
	clockMargin = 25 * time.Millisecond
)

type banKey struct{ table, hash, item uint64 }

func keyOfBan(h *wire.BanHint) banKey { return banKey{h.Table, h.Hash, h.Item} }

// A BanBoard holds the latest hint of each of a node's bans. It is safe for concurrent use, and the zero BanBoard is empty.
type BanBoard struct {
	count atomic.Uint64 // ever posted

	mu   sync.Mutex
	bans []postedBan // oldest first
}

type postedBan struct {
	number uint64
	hint   *wire.BanHint
}

// Post takes a hint by the node's clock, which must not change afterwards.
func (b *BanBoard) Post(now time.Duration, hint *wire.BanHint) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bans = slices.DeleteFunc(b.bans, func(p postedBan) bool { return keyOfBan(p.hint) == keyOfBan(hint) || p.hint.UntilNs() <= int64(now) })
	if len(b.bans) < maxBans {
		b.bans = append(b.bans, postedBan{b.count.Add(1), hint})
	}
}

// A BanFeed is one router's place at a BanBoard. Hear is for the stream's reader, and Take for its writer.
type BanFeed struct {
	lead atomic.Int64 // the router's clock is at least this far ahead of the node's; zero until it is known

	cursor    uint64
	sent      map[banKey]sentBan
	nextSweep time.Duration
}

type sentBan struct {
	hint  *wire.BanHint
	whole time.Duration // when its list last was
}

// Hear takes a batch of requests. However long that was on its way, it can only make terms end sooner at the router.
func (f *BanFeed) Hear(now time.Duration, batch *wire.RequestBatch) {
	if sent := cmp.Or(batch.StampNs, batch.SentNs); sent != 0 {
		f.lead.Store(cmp.Or(sent-int64(now+clockMargin), -1))
	}
}

// Take returns the hints that the router has yet to be sent, by its clock. With none, it costs one atomic load.
func (f *BanFeed) Take(now time.Duration, b *BanBoard) (hints []*wire.BanHint) {
	if f.cursor == b.count.Load() && f.sent == nil {
		return nil
	}
	f.sweep(now)
	lead := f.lead.Load()
	if f.cursor == b.count.Load() || lead == 0 {
		return nil
	}
	b.mu.Lock()
	first, _ := slices.BinarySearchFunc(b.bans, f.cursor+1, func(p postedBan, number uint64) int { return cmp.Compare(p.number, number) })
	news, count := slices.Clone(b.bans[first:]), b.count.Load()
	b.mu.Unlock()
	listed := 0
	for _, p := range news {
		if listed >= listedInBatch {
			return hints
		}
		if f.cursor = p.number; p.hint.UntilNs() > int64(now) {
			hint := f.abridge(now, p.hint, lead)
			hints, listed = append(hints, hint), listed+len(hint.Stored)
		}
	}
	f.cursor = count
	return hints
}

func (f *BanFeed) sweep(now time.Duration) {
	if now < f.nextSweep {
		return
	}
	f.nextSweep = now + time.Second
	for key, s := range f.sent {
		if int64(now-listKept/2) > s.hint.UntilNs() {
			delete(f.sent, key)
		}
	}
	if len(f.sent) == 0 {
		f.sent = nil
	}
}

// abridge returns the router's copy of a hint.
func (f *BanFeed) abridge(now time.Duration, h *wire.BanHint, lead int64) *wire.BanHint {
	short := &wire.BanHint{Table: h.Table, Hash: h.Hash, Item: h.Item, ListedFrom: h.ListedFrom, Stored: h.Stored, Paroled: h.Paroled, List: h.List}
	for _, t := range h.Terms {
		short.Terms = append(short.Terms, &wire.BanHint_Term{FromLot: t.FromLot, SignedUntilS: t.SignedUntilS, UntilNs: t.UntilNs + lead})
	}
	last, known := f.sent[keyOfBan(h)]
	if !known || now-last.whole >= listRepeat {
		last.whole = now
	} else if kept := sharedEnd(last.hint, h); kept > 0 {
		short.Stored, short.Kept, short.KeptOf = h.Stored[:len(h.Stored)-kept], uint32(kept), last.hint.List
	}
	if f.sent == nil {
		f.sent = map[banKey]sentBan{}
	}
	f.sent[keyOfBan(h)] = sentBan{h, last.whole}
	return short
}

// sharedEnd counts the draws that two lists end in.
func sharedEnd(a, b *wire.BanHint) (n int) {
	if a.List == b.List {
		return len(b.Stored)
	}
	for n < min(len(a.Stored), len(b.Stored)) && a.Stored[len(a.Stored)-1-n] == b.Stored[len(b.Stored)-1-n] {
		n++
	}
	return n
}
