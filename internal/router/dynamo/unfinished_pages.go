package dynamo

import (
	"container/list"
	"sync"
	"time"
)

const (
	// unfinishedBytes bounds what a router keeps of refused pages. Each counts for unfinishedOverhead besides its JSON and its key.
	unfinishedBytes, unfinishedOverhead = 64 << 20, 512
	// unfinishedLife outlasts botocore's longest pause between two attempts, which is 20 s by default.
	unfinishedLife = 30 * time.Second
)

// An unfinishedPage is one that was refused.
type unfinishedPage struct {
	key string // names the access key, the table, the SDK's call and its parameters
	pageProgress
	out    []byte
	keptAt time.Time
}

func (u *unfinishedPage) weight() int { return unfinishedOverhead + len(u.out) + len(u.lastKey) }

// unfinishedPages keeps them for the SDK's next attempt. If each attempt began afresh, a page that takes longer to read than one attempt may
// would never be served, and one that waits for the budget would be read again each time and lose its turn.
//
// Only a later attempt of the same call takes one, so its items are still as new as the start of that call.
// Losing one costs only its reads, and the oldest go first.
type unfinishedPages struct {
	mu     sync.Mutex
	byKey  map[string]*list.Element
	byAge  list.List
	weight int
}

func (u *unfinishedPages) keep(now time.Time, page *unfinishedPage) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byKey == nil {
		u.byKey = map[string]*list.Element{}
	}
	u.remove(page.key) // two attempts can overlap
	page.keptAt = now
	u.byKey[page.key] = u.byAge.PushBack(page)
	u.weight += page.weight()
	u.trim(now)
}

// take returns nil if there is no such page.
func (u *unfinishedPages) take(now time.Time, key string) *unfinishedPage {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.trim(now)
	return u.remove(key)
}

func (u *unfinishedPages) trim(now time.Time) {
	for u.byAge.Len() > 0 {
		oldest := u.byAge.Front().Value.(*unfinishedPage)
		if u.weight <= unfinishedBytes && now.Sub(oldest.keptAt) <= unfinishedLife {
			return
		}
		u.remove(oldest.key)
	}
}

func (u *unfinishedPages) remove(key string) *unfinishedPage {
	element := u.byKey[key]
	if element == nil {
		return nil
	}
	page := u.byAge.Remove(element).(*unfinishedPage)
	delete(u.byKey, key)
	u.weight -= page.weight()
	return page
}
