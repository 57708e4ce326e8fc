package heat

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

func hintOfBan(until time.Duration, stored ...wire.Draw) *wire.BanHint {
	term := &wire.BanHint_Term{FromLot: wire.Lots / 4, SignedUntilS: int64(until / time.Second), UntilNs: int64(until)}
	return &wire.BanHint{Table: 1, Hash: 7, Terms: []*wire.BanHint_Term{term}, Stored: stored, List: wire.DigestOfDraws(stored)}
}

func writeIn(lots func(uint32) bool, now time.Duration) *wire.Request {
	write := &wire.Request{Kind: wire.Request_WRITE, Table: 1, Hash: 7, Key: item.NewKey(item.String("k"), item.Value{}), SignedMs: now.Milliseconds(), Attempt: 1}
	for i := 0; write.RequestId == nil || !lots(wire.LotOf(drawOf(write))); i++ {
		write.RequestId = fmt.Append(nil, i)
	}
	return write
}

func drawOf(write *wire.Request) wire.Draw {
	return wire.DrawOf(wire.WriteName(write.Key, write.RequestId))
}

func closed(lot uint32) bool { return lot >= wire.Lots/4 }

func TestARouterThrottlesUnaskedOnlyWhatATermCovers(t *testing.T) {
	const now = 100 * time.Second
	for name, c := range map[string]struct {
		change func(*wire.Request, *wire.BanHint)
		want   Fate
	}{
		"an SDK's first attempt":  {func(*wire.Request, *wire.BanHint) {}, Denied},
		"an application's own ID": {func(w *wire.Request, _ *wire.BanHint) { w.Attempt = 0 }, Denied},
		"an SDK's retry":          {func(w *wire.Request, _ *wire.BanHint) { w.Attempt = 2 }, Doubted},
		"a fast clock":            {func(w *wire.Request, _ *wire.BanHint) { w.SignedMs += 2000 }, Doubted},
		"a slow clock":            {func(w *wire.Request, _ *wire.BanHint) { w.SignedMs -= 7000 }, Sent},
		"lots yet to be searched": {func(_ *wire.Request, h *wire.BanHint) { h.ListedFrom = wire.Lots }, Doubted},
		"one with a result":       {func(w *wire.Request, h *wire.BanHint) { h.Stored = []wire.Draw{drawOf(w)} }, Sent},
		"one on parole":           {func(w *wire.Request, h *wire.BanHint) { h.Paroled = []wire.Draw{drawOf(w)} }, Sent},
		"an open lot":             {func(w *wire.Request, h *wire.BanHint) { h.Terms[0].FromLot = wire.LotOf(drawOf(w)) + 1 }, Sent},
		"another item":            {func(_ *wire.Request, h *wire.BanHint) { h.Item = 1 }, Sent},
		"a term that has ended": {func(_ *wire.Request, h *wire.BanHint) {
			h.Terms = append(h.Terms, &wire.BanHint_Term{FromLot: 1, SignedUntilS: 99, UntilNs: h.Terms[0].UntilNs})
			h.Terms[0].UntilNs = int64(now)
		}, Doubted},
	} {
		s, write, hint := NewShedder(rand.Float64), writeIn(closed, now), hintOfBan(now+time.Second)
		c.change(write, hint)
		s.HearBans(now, []*wire.BanHint{hint})
		if got := s.ShedWrite(now, write); got != c.want {
			t.Errorf("%s has fate %d, want %d", name, got, c.want)
		}
	}
}

func TestAWriteThatKeepsComingPleadsAndOthersStandForTheBanned(t *testing.T) {
	s, start := NewShedder(rand.Float64), 100*time.Second
	var pleas []time.Duration
	for now := start; now < start+pleadAfter+2*pleadGap; now += RetryAfter {
		s.HearBans(now, []*wire.BanHint{hintOfBan(now + time.Second)})
		if write := writeIn(closed, now); s.ShedWrite(now, write) == Sent {
			if s.StampBanned(now, write); write.Pleads && write.Shed == 0 {
				pleas = append(pleas, now-start)
			}
		}
		open := writeIn(func(lot uint32) bool { return !closed(lot) }, now)
		if s.StampBanned(now, open); open.Pleads || open.Shed != 3 {
			t.Fatalf("one in four is sent, and it says %v", open)
		}
	}
	if !slices.Equal(pleas, []time.Duration{pleadAfter, pleadAfter + pleadGap}) {
		t.Errorf("it pleaded at %v", pleas)
	}
}

func TestAStreamCarriesAListOnceAndItsTermsByTheRoutersClock(t *testing.T) {
	const lead, delay = time.Hour, 300 * time.Millisecond
	var board BanBoard
	var feed BanFeed
	s, forgetful, now := NewShedder(rand.Float64), NewShedder(rand.Float64), time.Second
	for i, c := range []struct{ stored, sent []wire.Draw }{
		{[]wire.Draw{5, 7, 9}, []wire.Draw{5, 7, 9}},
		{[]wire.Draw{5, 7, 9}, nil},
		{[]wire.Draw{1, 2, 7, 9}, []wire.Draw{1, 2}},
	} {
		now += time.Second
		board.Post(now, hintOfBan(now+time.Second, c.stored...))
		feed.Hear(now, &wire.RequestBatch{StampNs: int64(lead + now - delay)})
		batch := &wire.ReplyBatch{Bans: feed.Take(now, &board)}
		if len(batch.Bans) != 1 || !slices.Equal(batch.Bans[0].Stored, c.sent) || feed.Take(now, &board) != nil {
			t.Fatalf("step %d sent %v", i, batch)
		}
		if s.HearBans(lead+now, batch.CloneVT().Bans); i > 0 {
			forgetful.HearBans(lead+now, batch.CloneVT().Bans)
			if fate := forgetful.ShedWrite(lead+now, writeIn(closed, now)); fate != Doubted {
				t.Errorf("with half a list, the fate is %d", fate)
			}
		}
		if h := s.bans.byItem[banKey{1, 7, 0}]; !slices.Equal(h.Stored, c.stored) || h.UntilNs() != int64(lead+now+time.Second-delay-clockMargin) {
			t.Errorf("step %d left %v", i, h)
		}
	}
}

// Clients that retry each call until it is stored stop coming once each has drawn a banned lot.
func TestABanThatLeavesTheRoomUnusedIsNotWishedAgain(t *testing.T) {
	const gap = time.Second / 4
	for came, stuck := range map[int]bool{25: false, 0: true} {
		k := &Key{Hash: 7, requests: 5000, asked: 5000, told: told{share: [Kinds]float64{Write: 0.9}, aimedWrites: 0.9}}
		k.flows[Write].demand = 1000
		write := &wire.Request{Kind: wire.Request_WRITE, SignedMs: 1000}
		k.NoteWrite(0, write)
		var wishes []*BanWish
		for now := gap; now < 2*time.Second; now += gap {
			if wishes = k.BanWishes(now, gap); wishes != nil {
				wishes[0].Closed = 0.9
				wishes[0].Answered()
			}
			for range came {
				k.NoteWrite(now, write)
			}
		}
		if (wishes == nil) != stuck {
			t.Errorf("with %d writes in each review it wishes for %v", came, wishes)
		}
	}
}

func TestBansAreWishedOnlyForTheItemsThatAreShed(t *testing.T) {
	header, entry := item.NewKey(item.String("board"), item.String("header")), item.NewKey(item.String("board"), item.String("entry"))
	k := &Key{Hash: 7, requests: 5000, asked: 5000}
	k.flows[Write].demand = 1000
	k.NoteWrite(time.Second, &wire.Request{Kind: wire.Request_WRITE, Key: entry, SignedMs: 1000})
	if k.told = (told{share: [Kinds]float64{Write: 0.9}, aimedWrites: 0.9}); k.BanWishes(time.Second, time.Second/4) != nil {
		t.Error("a flood over many items would ban the quiet ones too")
	}
	k.told.items = []uint64{wire.ItemOf(header)}
	if w := k.BanWishes(time.Second, time.Second/4); len(w) != 1 || w[0].Item != wire.ItemOf(header) || w[0].Share != 0.9 {
		t.Errorf("it wishes for %v", w)
	}
	if k.told.aimedWrites = 0; k.BanWishes(time.Second, time.Second/4) != nil {
		t.Error("a key that isn't shed would be banned")
	}
}
