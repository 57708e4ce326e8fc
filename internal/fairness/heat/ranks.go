package heat

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// While requests wait at routers' windows, their leader ranks the keys that should give way to others there.
// Every router is offered every rank, over links that are already full, so ranks are packed tightly (journal/bugs/f1-crowd-fills-the-links.md).

const (
	// A packed rank is the low four bytes of its key's hash, and one for its line and what it has asked for.
	rankBytes = 5
	// No more ranks are sent at a time than fill about one packet.
	maxRankBytes = 1280
	// A mildly hot key's rank is repeated this often.
	rankRepeat = rememberFor / 2
	// A suspect's is repeated whenever it has come again, and lapses after suspectFor. So at a router, as at a leader,
	// the wait itself tells keys apart: a surge's key falls back, and a player who stays quiet moves up.
	suspectFor = acquittal / 2

	// A key is ranked by what its surplus has beyond that of the busiest player, who makes playerRate visits a second.
	// One quick return makes it a suspect, since that only puts it behind keys that have come once. About five make it mildly hot, and it may then be refused.
	suspectSurplus, mildSurplus, playerRate = 0.2, 3, 0.7
)

// A Rank says where a key's requests wait for a window, unless they are stamped as hot. The zero Rank is an ordinary key's.
type Rank struct {
	Line  wire.Line
	Asked float32 // units, lately
}

// ranked is what routers were last told of a key's rank.
type ranked struct {
	at, visited time.Duration // when, and the key's latest visit until then
	line        wire.Line
}

// Rank returns a hint, or nil, of the keys that should give way to others at routers' windows, those that ask most first.
// Call it a few times a second while requests wait there, after the keys' own hints. It leaves out those that aren't led here.
//
// It needs no flood and no refusal, as Hint does: a key that gives way loses nothing unless a window is short of room.
func (t *Tracker) Rank(now time.Duration, table uint64, led func(hash uint64) bool) *wire.HeatHint {
	var due []*Key
	for _, k := range t.keys {
		line := t.line(now, k)
		news := line > k.ranked.line || now-k.ranked.at >= rankRepeat
		if line == wire.Line_SUSPECTS {
			news = k.visits.visited > max(k.ranked.visited, now-suspectFor)
		}
		if line != wire.Line_ORDINARY && news && now-k.told.at > hintRepeat && led(k.Hash) {
			due = append(due, k)
		}
	}
	if due == nil {
		return nil
	}
	slices.SortStableFunc(due, func(a, b *Key) int { return cmp.Compare(b.asked, a.asked) })
	all := &wire.HeatHint{Table: table}
	for ; len(due) > 0 && len(all.Ranks) < maxRankBytes; due = due[1:] {
		k := due[0]
		rank := Rank{t.line(now, k), float32(k.asked)}
		k.ranked = ranked{now, k.visits.visited, rank.Line}
		all.Ranks = rank.Pack(all.Ranks, k.Hash)
	}
	return all
}

// line is where the key's requests are to wait. Routers may refuse a mildly hot key, and players often get so far by chance.
// In an outage's wake the windows are short of room for its backlog's sake, and for no key's. So it then takes a hot key.
func (t *Tracker) line(now time.Duration, k *Key) wire.Line {
	remembered := -math.Expm1(float64(k.born-k.visits.visited)/float64(surplusMemory)) * surplusMemory.Seconds()
	surplus := k.visits.unusual() - (playerRate-coldRate)*remembered
	if now-k.visits.visited >= acquittal {
		surplus = 0
	}
	switch {
	case (k.evidence(now) >= suspicion || surplus >= mildSurplus) && (now >= t.wakeUntil || k.Hot(now)):
		return wire.Line_MILDLY_HOT
	case surplus >= suspectSurplus:
		return wire.Line_SUSPECTS
	default:
		return wire.Line_ORDINARY
	}
}

// Pack appends a key's rank. What it has asked for is kept in quarters of an octave.
func (r Rank) Pack(to []byte, hash uint64) []byte {
	asked := byte(min(math.Round(4*math.Log2(max(1, float64(r.Asked)))), math.MaxInt8))
	return append(binary.LittleEndian.AppendUint32(to, uint32(hash)), asked<<1|byte(r.Line-wire.Line_SUSPECTS))
}

// A rankKey names a ranked key. Another key shares it about once in four billion, and then gives way too.
type rankKey struct {
	table uint64
	hash  uint32
}

// A heardRank is a rank as a router holds it.
type heardRank struct {
	Rank
	at, until time.Duration
}

// ranksIn yields the ranks in a hint that has just been heard.
func ranksIn(now time.Duration, h *wire.HeatHint) iter.Seq2[rankKey, heardRank] {
	unrepeated := now + rankRepeat + hintRepeat
	return func(yield func(rankKey, heardRank) bool) {
		for b := h.Ranks; len(b) >= rankBytes; b = b[rankBytes:] {
			last := b[rankBytes-1]
			r := heardRank{Rank{wire.Line_SUSPECTS + wire.Line(last&1), float32(math.Exp2(float64(last>>1) / 4))}, now, unrepeated}
			if r.Line == wire.Line_SUSPECTS {
				r.until = now + suspectFor
			}
			if !yield(rankKey{h.Table, binary.LittleEndian.Uint32(b)}, r) {
				return
			}
		}
	}
}
