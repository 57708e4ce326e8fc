package heat

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

func entry(sort string) item.Key { return item.NewKey(item.String("cup"), item.String(sort)) }

// floodItems sends one key 2,000 writes a second for 3 s, and serves a quarter. It returns what a router then knows.
func floodItems(itemOf func(i int) item.Key) (*Shedder, time.Duration) {
	var t Tracker
	t.SetCeiling(500)
	s, now := NewShedder(func() float64 { return 0.5 }), time.Second
	for i := range 6000 {
		now += time.Second / 2000
		k := t.Observe(now, Offer{Hash: 7, Key: itemOf(i), Kind: Write, Units: 1})
		switch {
		case k == nil:
		case i%4 == 0:
			k.Admit(Write, 1)
		default:
			k.Refuse(Write)
		}
		if i%500 == 499 {
			t.Age(now)
			if hint := k.Hint(now, 1, true); hint != nil {
				s.Hear(now, []*wire.HeatHint{hint})
			}
		}
	}
	return s, now
}

func TestRoutersShedOnlyAKeysHotItems(t *testing.T) {
	s, now := floodItems(func(i int) item.Key {
		if i%25 == 0 {
			return entry(fmt.Sprint(i))
		}
		return entry([]string{"meta", "top"}[i%2])
	})
	for sort, want := range map[string]bool{"meta": true, "top": true, "entry#7": false} {
		req := &wire.Request{Table: 1, Hash: 7, Kind: wire.Request_WRITE, Key: entry(sort)}
		if s.Stamp(now, req); s.Shed(now, 1, 7, req.Key, true) != want || req.Shed > 0 != want || req.Heat == 0 {
			t.Errorf("%s should be shed: %v; it is stamped %v", sort, want, req)
		}
	}
}

// One item is the hottest, but to shed only that would let most of the flood through.
func TestAFloodThatIsSpreadOverAKeysItemsIsShedWhole(t *testing.T) {
	s, now := floodItems(func(i int) item.Key {
		if i%5 == 0 {
			return entry("meta")
		}
		return entry(fmt.Sprint(i))
	})
	if s.ShedsByItem(now, 1, 7) || !s.Shed(now, 1, 7, entry("new"), true) {
		t.Error("a new item is spared")
	}
}

// An announced key is hot from its first request, long before a limit could have come to refuse it otherwise.
func TestAnAnnouncedKeysItemsAreToldApartFromItsFirstRequests(t *testing.T) {
	s := newScene()
	for range 5 {
		s.offer(Offer{Hash: 7, Key: entry("meta"), Kind: Write, Announced: true})
	}
	class := s.offer(Offer{Hash: 7, Key: entry("entry#1"), Kind: Write, Announced: true})
	if k := s.Find(7); !k.ForCoolItem() || s.ForCoolItem(class, k).Hot {
		t.Error("its sixth request, for another item, ranks as hot")
	}
}

func TestRoutersSpareQuietItemsHoweverManyShareTheFlood(t *testing.T) {
	for _, header := range []bool{false, true} {
		for _, matches := range []int{15, 16, 17, 60, 200} {
			random := rand.New(rand.NewPCG(1, 1))
			s, now := floodItems(func(i int) item.Key {
				switch {
				case i%51 == 0:
					return entry(fmt.Sprint(i))
				case header && i%2 == 0:
					return entry("meta")
				}
				return entry(fmt.Sprint("match", random.IntN(matches)))
			})
			if quiet, hot := s.Shed(now, 1, 7, entry("new"), true), s.Shed(now, 1, 7, entry("match3"), true); quiet || !hot {
				t.Errorf("%d matches, header %v: a quiet item is shed: %v, and a match: %v", matches, header, quiet, hot)
			}
		}
	}
}
