package admission

import "time"

// followers is the line of hot keys' transactions that wait for a budget, on behalf of their other items.
//
// They get only what ordinary keys leave. A burst of them arrives and then drains, so it may wait for that. A surge would only
// tie up its clients' connections, so from the limit's first refusal on they leave as their hot keys would. See mayWait.
type followers struct {
	began, counted time.Duration
	waiting, most  int
}

// count notes one that waits. All are counted again each time that the queue is served.
func (f *followers) count(now time.Duration) {
	if now-f.counted > lookGap {
		*f = followers{began: now}
	}
	f.counted, f.waiting = now, f.waiting+1
	f.most = max(f.most, f.waiting)
}

// beginsSurge reports whether a follower that comes now is to be the limit's first refusal: the line has had time to drain, and is about as long as ever.
// That goes both for a line that grows, and for one that its clients' full pools keep at one length.
func (p *pressure) beginsSurge(now time.Duration) bool {
	f := &p.followers
	return !p.refusing(now) && now-f.counted <= lookGap && now-f.began > probation && 10*f.waiting >= 9*f.most
}
