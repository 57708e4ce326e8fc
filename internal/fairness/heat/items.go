package heat

import (
	"slices"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

const (
	// An item is hot within its key if it has had a part in fewItems of the key's requests, and at least hotItemRequests lately.
	fewItems        = 16
	hotItemRequests = 4
	// A smaller part will do while the other items ask for too much to be spared. Up to maxItems are then counted, which bounds a hint too.
	maxItems = 256
	// Routers spare a key's other items only while those take at most this part of what is let through, or no more than a steady key might.
	// Beyond that the key's flood is spread over them, and has to be shed too.
	sparedShare = 0.75
)

// items finds the hottest items of one key, so that they can pay first: a leaderboard's header may be flooded while its entries are not.
// It is Misra and Gries's summary, so a count is never too high, and no quiet item is taken for hot. The counts fade as the key's do.
type items struct {
	slots        []itemCount
	requests     float64
	coolRequests float64
	asked, cool  [Kinds]float64 // units, for all items and for the cool ones
	hotShare     float64        // of the requests, that makes an item hot
	room         int            // for slots
	latestCool   bool
}

type itemCount struct {
	id       uint64
	requests float64
}

func (s *items) fade(by float64) {
	for i := range s.slots {
		s.slots[i].requests *= by
	}
	s.requests *= by
	for kind := range Kinds {
		s.asked[kind] *= by
	}
	s.fadeCool(by)
}

func (s *items) fadeCool(by float64) {
	s.coolRequests *= by
	for kind := range Kinds {
		s.cool[kind] *= by
	}
}

// count takes so many requests for one item, of this price each.
func (s *items) count(id uint64, kind Kind, requests, units float64) {
	s.requests += requests
	s.asked[kind] += requests * units
	hot := s.add(id, requests) >= s.bar()
	// Among a key's first requests no item is hot yet. Those that are about to be must not use up the room of the cool ones.
	if s.latestCool = !hot && s.anyHot(); s.latestCool || !hot && s.requests > fewItems {
		s.coolRequests += requests
		s.cool[kind] += requests * units
	}
}

// add returns the item's count.
func (s *items) add(id uint64, requests float64) float64 {
	least := 0
	for i := range s.slots {
		slot := &s.slots[i]
		if slot.id == id {
			slot.requests += requests
			return slot.requests
		}
		if slot.requests < s.slots[least].requests {
			least = i
		}
	}
	if len(s.slots) < s.room {
		s.slots = append(s.slots, itemCount{id, requests})
		return requests
	}
	cut := min(requests, s.slots[least].requests)
	for i := range s.slots {
		s.slots[i].requests -= cut
	}
	if requests > cut {
		s.slots[least] = itemCount{id, requests - cut}
	}
	return requests - cut
}

func (s *items) bar() float64 { return max(hotItemRequests, s.hotShare*s.requests) }

func (s *items) anyHot() bool {
	bar := s.bar()
	return slices.ContainsFunc(s.slots, func(c itemCount) bool { return c.requests >= bar })
}

// belowBar is the requests that were for no item that is now hot.
func (s *items) belowBar() float64 {
	rest, bar := s.requests, s.bar()
	for _, slot := range s.slots {
		if slot.requests >= bar {
			rest -= slot.requests
		}
	}
	return max(0, rest)
}

// reviewItems lowers the bar until the items beneath it fit within what the key is served. So however many items share a flood, they bear its refusals.
func (k *Key) reviewItems() {
	s := k.items
	if s == nil {
		return
	}
	s.slots = slices.DeleteFunc(s.slots, func(c itemCount) bool { return c.requests < 0.5 })
	s.hotShare, s.room = 1.0/fewItems, fewItems
	if !k.announced && !k.visits.beyondChance {
		return
	}
	fitting := clearlyLess * s.requests * k.attained() / max(1, k.asked)
	if s.belowBar() <= max(fitting, hotItemRequests*fewItems) {
		return
	}
	for s.bar() > hotItemRequests && s.belowBar() > fitting {
		s.hotShare /= 2
	}
	s.room = maxItems
	if s.belowBar() > fitting { // the flood is spread over items that come once, and those that come a few times aren't to blame
		s.hotShare = 1.0 / fewItems
		return
	}
	s.hotShare /= 2 // once more, or like items would lie on both sides of it
	if rest := s.belowBar(); rest < s.coolRequests {
		s.fadeCool(rest / s.coolRequests)
	}
}

// countItem follows a request. A key's items are told apart only if it is announced or has had more than half a burst, and they have sort keys.
func (k *Key) countItem(o Offer) {
	if len(o.Key) == 0 || k.items == nil && !k.announced && k.requests <= burstRequests/2 {
		return
	}
	id := wire.ItemOf(o.Key)
	if k.items == nil && id != 0 {
		k.items = &items{hotShare: 1.0 / fewItems, room: fewItems}
	}
	if k.items != nil {
		k.items.count(id, o.Kind, (1+o.Shed)*float64(max(1, o.Readers)), float64(o.Units))
	}
}

// ForCoolItem reports whether the key's latest request was for none of its hot items, and it has some. The key may be nil.
func (k *Key) ForCoolItem() bool { return k != nil && k.items != nil && k.items.latestCool }

// ForCoolItem returns the class for a request that is for a cool item, given its key's. While the cool items together ask for clearly less than the key's share,
// they rank as the mildest of keys. What they take counts against the key, so it gets no more in all.
func (t *Tracker) ForCoolItem(c Class, k *Key) Class {
	if cool := k.items.cool; cool[Read]+cool[Write] >= clearlyLess*max(k.attained(), t.share) {
		return c
	}
	return Class{Busy: c.Busy, Rank: min(c.Rank, MildestRank), Ceiling: min(c.Ceiling, MildestRank), Budget: min(c.Budget, MildestRank)}
}

// aim turns the shares of a key's requests that are to be shed into shares of its hot items' requests, and names those items.
// It changes nothing if they can't bear all the shedding.
func (k *Key) aim(shares [Kinds]float64) (aimed [Kinds]float64, hot []uint64) {
	s := k.items
	if s == nil || shares == [Kinds]float64{} {
		return shares, nil
	}
	for kind, share := range shares {
		if share == 0 {
			continue
		}
		cool, demand := s.cool[kind]/counted(k.at-k.born)/memory.Seconds(), k.flows[kind].demand
		if cool > max(sparedShare*(1-share)*demand, min(maxBaseline, demand/2)) {
			return shares, nil
		}
		aimed[kind] = min(share*demand/(demand-cool), max(share, 1-trickle/demand))
	}
	for _, slot := range s.slots {
		if slot.requests >= s.bar() {
			hot = append(hot, slot.id)
		}
	}
	return aimed, hot
}

// ShedsByItem reports whether only some of the key's items are being shed, so that Shed needs a request's sort key too.
func (s *Shedder) ShedsByItem(now time.Duration, table, hash uint64) bool {
	p, ok := s.stripes[hash%stripes].get(now, tableKey{table, hash})
	return ok && len(p.hint.Items) > 0
}

func (p posted) spares(key item.Key) bool {
	return len(p.hint.Items) > 0 && !slices.Contains(p.hint.Items, wire.ItemOf(key))
}
