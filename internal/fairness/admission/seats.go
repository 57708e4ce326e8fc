package admission

import "time"

// A request that waits holds a connection that its client's other keys need. Nothing says how many connections a client may open,
// but a pool that is full gives itself away: each request follows the last on its connection at once, since a line waits for it.
// Until that is seen, suspects wait as they like. From then on they have seats, and the hottest lose theirs. See journal/pools.md.
const (
	// A pool is taken to be full after fullRun requests in a row have come back to back, over at least fullFor.
	// The count rules out chance for a slow client, and the time for a fast one.
	fullRun, fullFor = 16, 50 * time.Millisecond
	// Its suspects then keep seatsKept of their places, if that is over leastSeats. Its line has drainFor to drain before the next cut.
	seatsKept, leastSeats, drainFor = 0.6, 3, time.Second
	// Seats double in regrowth, in case it was chance after all.
	regrowth = 20 * time.Second
	// allClients stands for their pools together, each of which may have too few requests on this node to be judged.
	allClients = 0
)

// pools has the clients whose suspects wait here, or have lately had their seats cut.
type pools map[uint32]*pool

type pool struct {
	run           int           // of requests that came back to back
	since, cut    time.Duration // when that began, and when the seats were set
	seated, seats float64       // there is no limit while seats is zero
}

// note takes a request that has just come.
func (ps pools) note(now time.Duration, client uint32, backToBack bool) {
	for _, id := range [...]uint32{client, allClients} {
		if p := ps[id]; p != nil && client != 0 {
			if p.run++; !backToBack {
				p.run, p.since = 0, now
			}
		}
	}
}

// seat reports whether the ticket may go on waiting. It is asked in the queue's order, and only one whose rank is in its way can lose.
// A key's first read and its first write need no seat, nor does a request that an outage has held up. And none is
// taken away beside a line of ordinary requests, which would only fill it, and has rules of its own.
func (ps pools) seat(now time.Duration, tk *Ticket, in obstacle, limit *pressure) bool {
	if tk.client == 0 || !tk.key.Repeats(tk.kind) || tk.piledUp() || tk.stale || tk.spared || tk.cleared {
		return true
	}
	mayLose := (in == atLevel || in == atCeiling) && now-limit.lines[ordinaryLine].looked > recovery
	for _, id := range [...]uint32{tk.client, allClients} {
		if ps[id] == nil {
			ps[id] = &pool{since: now}
		}
		p := ps[id]
		if mayLose && p.seats > 0 && p.seated >= p.seats*(1+float64(now-p.cut)/float64(regrowth)) {
			return false
		}
		p.seated++
	}
	return true
}

// judge follows a pass through the queue. It reports whether the pools are all full.
func (ps pools) judge(now time.Duration) (allFull bool) {
	for id, p := range ps {
		full := p.run >= fullRun && now-p.since > fullFor
		if full && now-p.cut > drainFor && seatsKept*p.seated > leastSeats {
			p.cut, p.seats = now, seatsKept*p.seated
		} else if p.seated == 0 && (p.seats == 0 || now-p.cut > regrowth) {
			delete(ps, id)
		}
		p.seated, allFull = 0, allFull || full && id == allClients
	}
	return allFull
}
