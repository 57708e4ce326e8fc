package heat

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
)

// A Fate is what a router is to do with a write.
type Fate uint8

const (
	Sent    Fate = iota
	Doubted      // refuse it as HOT_KEY, once its leader has denied it
	Denied       // refuse it at once
)

// heardBans are a router's, by its own clock.
type heardBans struct {
	until atomic.Int64 // when the last term ends

	mu        sync.RWMutex
	byItem    map[banKey]*wire.BanHint
	nextSweep time.Duration
	repeats   *repeats
}

// HearBans takes over those that came with a batch of replies.
func (s *Shedder) HearBans(now time.Duration, hints []*wire.BanHint) {
	if len(hints) == 0 {
		return
	}
	b := &s.bans
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byItem == nil {
		b.byItem, b.repeats = map[banKey]*wire.BanHint{}, new(repeats)
	}
	if now >= b.nextSweep {
		b.nextSweep = now + sweepGap
		maps.DeleteFunc(b.byItem, func(_ banKey, h *wire.BanHint) bool { return int64(now-listKept) > h.UntilNs() })
	}
	for _, h := range hints {
		last := b.byItem[keyOfBan(h)]
		switch {
		case last == nil && len(b.byItem) >= maxBans:
			continue
		case h.Kept == 0:
			if last != nil && h.UntilNs() <= int64(now) && last.UntilNs() > int64(now) { // a former leader's
				continue
			}
		case last == nil || last.List != h.KeptOf || int(h.Kept) > len(last.Stored):
			h.Stored, h.List, h.ListedFrom = nil, 0, wire.Lots // it still says which writes not to send
		case len(h.Stored) == 0:
			h.Stored = last.Stored[len(last.Stored)-int(h.Kept):]
		default:
			h.Stored = slices.Concat(h.Stored, last.Stored[len(last.Stored)-int(h.Kept):])
		}
		b.byItem[keyOfBan(h)] = h
		b.until.Store(max(b.until.Load(), h.UntilNs()))
		if table := &s.tables[h.Table%stripes]; table.Load() < h.UntilNs() {
			table.Store(h.UntilNs())
		}
	}
}

// HasBans returns false if ShedWrite would do just what Shed does, so that a write's ID and sort key needn't be decoded for it.
func (s *Shedder) HasBans(now time.Duration, table, hash uint64) bool {
	if int64(now) >= s.bans.until.Load() {
		return false
	}
	_, hinted := s.stripes[hash%stripes].get(now, tableKey{table, hash})
	return hinted
}

// banOn returns nil unless a term of the write's item has yet to end.
func (b *heardBans) banOn(now time.Duration, write *wire.Request) (*wire.BanHint, *repeats) {
	if int64(now) >= b.until.Load() {
		return nil, nil
	}
	key := banKey{write.Table, write.Hash, wire.ItemOf(write.Key)}
	b.mu.RLock()
	defer b.mu.RUnlock()
	if h := b.byItem[key]; h != nil && int64(now) < h.UntilNs() {
		return h, b.repeats
	}
	return nil, nil
}

// ShedWrite is Shed for a write that is no transaction's, and has its table, hash, key, ID, date and count.
// Under a ban it is the lot that decides, so that results stay out of the lots that the next term may close.
func (s *Shedder) ShedWrite(now time.Duration, write *wire.Request) Fate {
	ban, seen := s.bans.banOn(now, write)
	if ban == nil {
		if s.Shed(now, write.Table, write.Hash, write.Key, true) {
			return Doubted
		}
		return Sent
	}
	name, attempt := wire.WriteName(write.Key, write.RequestId), wire.AttemptOf(write)
	draw := wire.DrawOf(name)
	switch {
	case wire.LotOf(draw) < s.firstShed(now, write, ban) || ban.Lists(draw):
		return Sent
	case seen.persists(now, name):
		return Sent // to plead
	case attempt.Signed() != 0 && attempt.Signed() < ban.Terms[0].SignedUntilS-int64(SlowClock/time.Second)-1:
		return Sent // to tell its leader that there is a slow clock
	case ban.Denies(int64(now), draw, attempt):
		return Denied
	}
	return Doubted
}

// firstShed is the lowest lot that the ban or the key's latest hint would have refused.
func (s *Shedder) firstShed(now time.Duration, write *wire.Request, ban *wire.BanHint) uint32 {
	first := ban.ClosedFrom(int64(now))
	if p, ok := s.stripes[write.Hash%stripes].get(now, tableKey{write.Table, write.Hash}); ok && !p.spares(write.Key) {
		return min(first, wire.FirstLotOf(float64(p.share(now, true))))
	}
	return first
}

// StampBanned follows Stamp for a request that is no transaction's. A write that was sent in spite of its lot stands for no others.
func (s *Shedder) StampBanned(now time.Duration, req *wire.Request) {
	if !req.Bannable() {
		return
	}
	ban, _ := s.bans.banOn(now, req)
	if ban == nil {
		return
	}
	draw, first := wire.DrawOf(wire.WriteName(req.Key, req.RequestId)), s.firstShed(now, req, ban)
	if req.Shed = 0; wire.LotOf(draw) < first {
		req.Shed = float32(wire.Lots-first) / float32(first)
	} else {
		req.Pleads = !ban.Lists(draw)
	}
}

// All attempts of a call draw one lot. So one that a router has been refusing for pleadAfter is sent on, and then again after each pleadGap.
const pleadAfter, pleadGap = 5 * time.Second, time.Second

// repeats remembers when a sample of the refused writes first came. Each slot has a tag from one's name, and that time in ticks.
// A slot is kept for three times pleadAfter, so the more often a write comes, the likelier it is to get one.
type repeats [1 << 15]atomic.Uint64

func (r *repeats) persists(now time.Duration, name [16]byte) bool {
	const tick = time.Second / 16
	slot, tag := &r[int(binary.BigEndian.Uint16(name[4:]))%len(r)], binary.BigEndian.Uint32(name[6:])
	mark := func(since time.Duration) { slot.Store(uint64(tag)<<32 | uint64(uint32(since/tick))) }
	held := slot.Load()
	age, own := time.Duration(uint32(now/tick)-uint32(held))*tick, uint32(held>>32) == tag
	switch {
	case own && age >= pleadAfter:
		mark(now - pleadAfter + pleadGap)
		return true
	case !own && (held == 0 || age > 3*pleadAfter):
		mark(now)
	}
	return false
}
