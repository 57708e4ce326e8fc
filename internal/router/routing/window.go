package routing

import (
	"cmp"
	"math"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

const (
	// A window holds as many tries as its node answers in targetDelay, and spareTries more. Those are what lets it
	// grow, and what brings the windows of all routers to the same size. The target is far above any delay of a
	// cluster that keeps up, so that bursts, hiccups and a long path pass, and far enough below a second that
	// leases and tokens survive it.
	targetDelay, spareTries = 175 * time.Millisecond, 2
	// That is more than many links can queue. So while one loses packets the target is this, or TCP's backoff would keep
	// some connection silent for seconds: its writes would end unknown, and its node be taken for dead.
	overflowDelay = 100 * time.Millisecond
	// While answers take less than this, there is no window.
	calmDelay = 25 * time.Millisecond
	// While calls wait for it, it grows by at most this factor in a round trip.
	// It is less on a link that is strained or overflows, and for those that yield: a burst of the backlog would overflow a link that has only just drained.
	backlogGrowth, strainedGrowth, overflowGrowth, yieldingGrowth = 4, 2, 1.5, 1.25
	// Its means are over the last so many answers, or over this long if that is fewer.
	windowSamples, windowMemory = 16, 200 * time.Millisecond

	// As at every limit, busy keys leave room for others. Were they to fill their windows, they would make the node so slow that
	// all routers' windows shrank to less than other keys need. Those that only yield may have most of it:
	// on a network that is late but not full, a window is barely larger than what is under way, and a smaller share would shrink it to nothing.
	hotShare, yieldingShare = 1 - heat.HotWatermark, 5.0 / 6
	// They lose the difference when a ping has gone unanswered for stallTime and the pace, and win it back over regainTime.
	stallTime, regainTime = targetDelay / 2, 8 * time.Second
	// As a surge begins, a window with no backlog claims this part of its size, and one with so many windows' worth claims it all.
	leastClaim, wholeClaimAt = 0.65, 2
	// maxNotices keeps those of a batch to about one packet.
	maxNotices = 64

	// A queue stands once it has neither emptied nor halved for standsAfter. That outlasts the time that
	// leaders need to find most of a surge's hot keys. It is then cut to half a window and standingRoom more, if it is twice that.
	standsAfter, standingRoom = 2 * time.Second, 8
	// That is only before a node that is overloaded or a link that is congested, or if it is longer than this.
	longQueue = 1024
	// While busier keys wait behind it, or hot ones are refused, a surge is under way, and more of its keys will be found. It may then hold so many times that room, or about 3 s.
	surgeRooms = 20
	// A surge's slowest keys, which come about twice a second, take this long to find.
	surgeFoundIn = 6 * time.Second
	// Only the last keptPlaces calls of a table, or of a suspect, then wait in it for longer than standingWait and the pace.
	// Clients that are kept waiting send copies, which would be the overload.
	standingWait, keptPlaces = 100 * time.Millisecond, standingRoom / 2
	// A mildly hot key's call never waits longer than this, since it holds one of its client's connections.
	mildPatience = 400 * time.Millisecond
	// A line is a passing burst again once it has had room for everyone for this long. Retries come in waves, with gaps between them.
	recovery = 500 * time.Millisecond
)

// A window bounds the tries that a router has under way on one node, so that what the node or its links
// can't carry is refused here, where that is cheap and has no effect.
//
// It goes by Little's law: the tries under way, over the time that they take, are the rate at which they are
// answered. It needn't know whether packets, bytes or processors are short. Nor does it have to search
// for its size, so it closes within one round trip of an overload, and opens within one of its end.
type window struct {
	behind, delay float64 // means over answered tries: how many were under way as each began, and the seconds that it took
	updated       time.Duration
	slowSince     time.Duration // see judge
	overloaded    bool
	stalled       time.Duration // see shareToYielding; zero for never
	surgeUntil    time.Duration // a little after it last refused a hot key, which waits in no line
	onset         onset         // see claim
	outlier       bool          // most of the router's other windows have room; see markOutliers

	// Calls that find it full wait in the line that their keys' leaders name. Each line is judged alone, so that busy keys can't cost the others their wait.
	lines  [wire.Line_MILDLY_HOT + 1]line
	census census // while the ordinary line stands
	passed int    // calls that have left since one did out of turn; see pop
}

// A line is calls that wait for a window.
//
// It is of use against a burst, which arrives and then drains. One that stands only makes every request late,
// and ties up its client's connections. So it is then kept just long enough for its flows to take turns in it.
type line struct {
	calls          queue.Queue[*call]
	since          time.Duration // when it last emptied or halved, or lost half as many to other lines
	longest, moved int           // since then: its length, and the calls that have left it for another
	stands         bool          // until it has emptied, and has refused nobody for a while
	refused        time.Duration // when it last did
}

// length leaves out an outage's backlog, which is no sign of overload: it doesn't grow, is in nobody's way, and ends with its deadlines.
// To refuse it sooner would bring it back as retries, among those who came after it.
func (l *line) length() int { return l.calls.Len() - l.calls.Hot() }

// setBacklogAside makes what a failover has piled up wait as an outage's backlog does, if it is long and still there when any failover should be over.
func (l *line) setBacklogAside(now time.Duration) {
	if l.length() <= longQueue {
		return
	}
	late := false
	behind := l.calls.Sweep(func(c *call) bool {
		if c.queued.Hot {
			return false
		}
		if late = late || c.held > 0 && now-c.began > longestFailover; late {
			l.calls.Charge(c.queued.Flow, -c.queued.Cost)
		}
		return late
	})
	for _, c := range behind { // those that weren't held move up
		c.queued.Hot = c.held > 0
		l.calls.Push(c.queued, c)
	}
}

// waiting counts the calls in all lines.
func (w *window) waiting() int { return w.waitingTo(wire.Line_MILDLY_HOT) }

// waitingTo counts the calls in a line, and in those that come before it.
func (w *window) waitingTo(last wire.Line) (n int) {
	for i := range last + 1 {
		n += w.lines[i].calls.Len()
	}
	return n
}

// place is that of the call in its line. Ordinary calls take turns by table, so that the table with the most loses.
// An outage's backlog yields to those who came after it, as it does at its leader, and is the first to be cut.
// In the other lines keys take turns, and those that have asked for most lose.
func (c *call) place() queue.Request {
	if c.rank.Line == wire.Line_ORDINARY {
		return queue.Request{Flow: queue.Flow{ID: c.req.Table, Hot: c.req.Stale}, Cost: c.weight}
	}
	return queue.Request{Flow: queue.Flow{ID: c.req.Table ^ c.req.Hash}, Cost: c.weight * int64(c.rank.Asked)}
}

// observe takes an answered try, and how long it took apart from waits that are its own.
func (w *window) observe(now time.Duration, behind int, took time.Duration) {
	weight := min(1, max(1.0/windowSamples, float64(now-w.updated)/float64(windowMemory)))
	w.behind += weight * (float64(behind+1) - w.behind)
	w.delay += weight * (took.Seconds() - w.delay)
	w.updated = now
	w.census.served++
}

// An aim is what a window is sized for, which depends on the state of its link.
type aim struct {
	path, paced time.Duration // the parts of a try's delay that are no queue of its node's
	queued      time.Duration // the rest
	growth      float64       // the most in a round trip, while calls wait
}

func (a aim) delay() time.Duration { return a.path + a.paced + a.queued }

// size returns how many tries may be under way, given the least that their delay is known to be.
func (w *window) size(now time.Duration, a aim, atLeast time.Duration) int {
	delay := max(w.delay, atLeast.Seconds())
	if delay < (calmDelay+a.path).Seconds() && w.waiting() == 0 {
		return math.MaxInt
	}
	growth := a.delay().Seconds() / max(delay, calmDelay.Seconds())
	if w.waiting() > 0 { // a few quick answers don't show that a whole backlog would get them
		growth = min(growth, a.growth)
	}
	return int(w.behind*growth*w.claim(now, a)) + spareTries
}

// claim is the part of its size that the window takes. As a surge begins on a paced link, that goes by its backlog of ordinary calls.
//
// All routers' windows see the same delay, so each would keep what it has. One that had lost a packet would be left with half a window
// for seconds, and its bystanders would wait while other routers served the surge. No claim is over one, since the link may overflow.
// The rule starves the surge's keys on a network that is only late. So it ends once most of them have been found, or all if the link loses packets.
func (w *window) claim(now time.Duration, a aim) float64 {
	ordinary := &w.lines[wire.Line_ORDINARY]
	surging := ordinary.calls.Len() < w.waiting() || now < w.surgeUntil
	lasts := standsAfter
	if a.growth == overflowGrowth {
		lasts = surgeFoundIn
	}
	if a.paced == 0 || ordinary.stands || !surging || w.onset.observe(now) >= lasts {
		return 1
	}
	backlog := float64(ordinary.calls.Len()) / max(w.behind, standingRoom)
	return leastClaim + (1-leastClaim)*min(1, backlog/wholeClaimAt)
}

// An onset dates a surge. Another can begin once there has been no sign of it for surgeFoundIn.
type onset struct{ began, seen time.Duration }

// observe takes a sign of a surge, and returns that surge's age.
func (o *onset) observe(now time.Duration) time.Duration {
	if o.seen == 0 || now-o.seen > surgeFoundIn {
		o.began = now
	}
	o.seen = now
	return now - o.began
}

// shareToYielding is how full the window may be for a call that yields. A link that stalls has likely overflowed and lost packets,
// which one that is only late does not. So they then get a hot key's share, and win back the rest slowly.
func (w *window) shareToYielding(now time.Duration) float64 {
	if w.stalled == 0 {
		return yieldingShare
	}
	return hotShare + (yieldingShare-hotShare)*min(1, float64(now-w.stalled)/float64(regainTime))
}

// restart is for a node that is back from a long silence. All that has piled up for it is about to come at once.
func (w *window) restart(now time.Duration) {
	w.behind, w.delay, w.updated = 1, targetDelay.Seconds(), now
	w.slowSince, w.overloaded = 0, false
}

// resume is for a node that is back from a short one. The calls that were held meanwhile come at once too, and answers
// from before it, or the quick ones that are the first to arrive, would let them all through.
func (w *window) resume() { w.delay = max(w.delay, targetDelay.Seconds()) }

// judge takes an answered try, and whether it took too long for the window to grow.
//
// A node is overloaded once a try is slow that began after another was known to be. One round of slow answers may
// be a pause. Until then calls wait only for the window to grow, and refusing them would relieve nobody.
func (w *window) judge(now, began time.Duration, slow bool) {
	if !slow {
		w.slowSince = 0
	} else if w.slowSince == 0 {
		w.slowSince = now
	}
	w.overloaded = slow && began >= w.slowSince
}

// loosened doubles a size for each targetDelay without an answer, for a node that is prompt in all else. The tries
// that it holds are then waiting for something of their own, such as a majority, and must not shut out its other partitions.
// If answers have been taking longer, it waits as long: on a thin stream such a gap is usual, and the doublings would feed the delay.
func (w *window) loosened(now time.Duration, size int) int {
	const doublings = 10
	usual := max(targetDelay, time.Duration(w.delay*float64(time.Second)))
	return min(size, places) << min((now-w.updated)/usual, doublings)
}

// wait queues a call that has found the window full, and returns those that must be refused.
func (w *window) wait(now time.Duration, c *call, size int, congested bool) (refused []*call) {
	w.relent(now)
	l := &w.lines[c.rank.Line]
	length := l.length()
	if length <= l.longest/2 || l.moved > l.longest/2 { // while its keys are being told apart, it is worth the wait
		l.since, l.longest, l.moved = now, 0, 0
	}
	l.longest = max(l.longest, length)
	brief := max(1, min(size, places)/2) // these leave within about standingWait
	room := brief + standingRoom
	excessive := length > w.tolerated(now, c.rank.Line, brief) && (w.overloaded || congested || length > longQueue)
	l.stands = l.stands || now-l.since >= standsAfter && excessive
	l.calls.MaxLen = 0
	if w.cuts(c.rank.Line) {
		l.calls.MaxLen = room
	}
	c.queued = c.place()
	if l.stands && c.rank.Line == wire.Line_ORDINARY && w.shorten(c, brief) {
		refused = []*call{c}
	} else {
		refused = l.calls.Push(c.queued, c)
	}
	if len(refused) > 0 {
		l.refused = now
	}
	return refused
}

// shorten bounds the wait in a standing line of ordinary calls. It reports whether a new one is to be refused at once, and not after it has waited in vain.
func (w *window) shorten(c *call, brief int) (refuse bool) {
	calls := &w.lines[wire.Line_ORDINARY].calls
	room := calls.MaxLen
	if w.census.crowded {
		calls.MaxLen = brief
	}
	if calls.Len() <= 2*room { // those that have waited already keep their places, and the line shrinks as they leave
		calls.MaxLen = max(calls.MaxLen, calls.Len())
	}
	return w.census.crowded && w.census.loud(c.req.Table) || calls.Queued(c.queued.Flow) >= max(keptPlaces, brief)
}

// tolerated is how long a line may stay, though it doesn't drain, without being cut. So many calls make a brief wait.
// A cut refuses bystanders along with the keys of a surge that have yet to be found, so it is put off while there may be such keys.
// It is put off as long before an outlier, whose partitions should get other leaders meanwhile.
func (w *window) tolerated(now time.Duration, l wire.Line, brief int) int {
	early, busierWait, room := now-w.lines[l].since < surgeFoundIn, w.waitingTo(l) < w.waiting(), brief+standingRoom
	switch {
	case early && l == wire.Line_SUSPECTS:
		return longQueue
	case early && (busierWait || now < w.surgeUntil || w.outlier):
		return min(surgeRooms*room, longQueue)
	case busierWait: // a thin stream's calls would reach their deadlines before they had filled so many rooms
		return min(max(surgeRooms*brief, 2*room), longQueue)
	default:
		return 2 * room
	}
}

// relent ends the standing of lines that have had room for everyone.
func (w *window) relent(now time.Duration) {
	for i := range w.lines {
		l := &w.lines[i]
		// A thin stream's refusals are far apart, however lasting the excess.
		crowded := i == int(wire.Line_ORDINARY) && w.census.crowded && now-w.census.began < 2*standsAfter
		l.stands = l.stands && (l.calls.Len() > 0 || now-l.refused < recovery || crowded)
	}
	if !w.lines[wire.Line_ORDINARY].stands {
		w.census = census{}
	}
}

// cuts reports whether a line is kept short. It is if it stands, or if the ordinary one does, which leaves it next to nothing to wait for.
func (w *window) cuts(l wire.Line) bool {
	return w.lines[l].stands || w.lines[wire.Line_ORDINARY].stands
}

// grantTurn makes a call that yields an ordinary one, if the ordinary line is being cut for other tables' sake and its own table has few calls there.
// Busy keys yield to their own table's ordinary ones, but behind another table's overload they would get next to nothing.
func (w *window) grantTurn(now time.Duration, c *call) {
	l := &w.lines[wire.Line_ORDINARY]
	if c.yields() && l.stands && now-l.refused < recovery {
		own := l.calls.Queued(queue.Flow{ID: c.req.Table})
		c.inTurn = c.inTurn || own < keptPlaces && 2*own < l.calls.Len()
	}
	if c.inTurn {
		c.rank = heat.Rank{}
	}
}

// mostNotices is how many of the calls that wait a batch may tell of, for this call to be one.
//
// While a line stands they are kept in proportion to what the link carries, since the excess has no bound. They must go on for keys
// that yield, which would otherwise look the milder the more they were refused. Of ordinary calls one is enough, to say that some wait:
// those that are refused come back as retries, which would make suspects of them all. What is served finds the busy keys among them.
func (w *window) mostNotices(c *call, size int) int {
	switch {
	case !w.cuts(c.rank.Line):
		return maxNotices
	case c.yields():
		return min(size, maxNotices)
	default:
		return 1
	}
}

// pop removes the call whose turn it is. That is in the first line to have any, but the next has a small part whatever happens, as in every queue.
// Were that part the last line's, keys that are known to be hot would be served while suspects, among them players, got nothing.
func (w *window) pop() *call {
	var first, next *line
	for i := range w.lines {
		if l := &w.lines[i]; l.calls.Len() > 0 && first == next {
			first, next = cmp.Or(first, l), l
		}
	}
	w.passed++
	if first == next || w.passed >= queue.HotWeight {
		first, w.passed = next, 0
	}
	c, _ := first.calls.Pop()
	return c
}

// pick removes calls out of turn, each if there are more places for it than calls have been picked.
func (w *window) pick(places func(*call) int) []*call {
	count := 0
	return w.remove(func(c *call) bool {
		if places(c) <= count {
			return false
		}
		count++
		return true
	})
}

// remove takes the calls that pass the test out of their lines.
func (w *window) remove(test func(*call) bool) (removed []*call) {
	for i := range w.lines {
		removed = append(removed, w.lines[i].calls.Sweep(test)...)
	}
	return removed
}

// sweep removes the calls that pass the test or have waited too long, and those that the test has given another line, or a later place.
// A wait for a leader is no part of that.
func (w *window) sweep(now, pace time.Duration, test func(*call) bool) (refused, moved []*call) {
	w.relent(now)
	w.lines[wire.Line_ORDINARY].setBacklogAside(now)
	for i := range w.lines {
		l, cut, kept := &w.lines[i], map[queue.Flow]int{}, w.kept(wire.Line(i))
		l.calls.Sweep(func(c *call) bool {
			flow, waited := c.queued.Flow, now-c.began-c.held
			late := w.cuts(wire.Line(i)) && waited > standingWait+pace && l.calls.Queued(flow)-cut[flow] > kept
			switch {
			case test(c) || late || c.rank.Line == wire.Line_MILDLY_HOT && waited > mildPatience:
				refused, l.refused = append(refused, c), now
			case c.rank.Line != wire.Line(i), c.place().Cost > c.queued.Cost:
				moved = append(moved, c)
				l.moved++
			default:
				return false
			}
			cut[flow]++
			l.calls.Charge(flow, -c.queued.Cost) // a flow doesn't pay for what it wasn't given
			return true
		})
	}
	return refused, moved
}

// kept is how many calls of each flow may wait for their turns in a line that is being cut, however long that takes. A window opens
// only as answers come, and those may be further apart than standingWait. So a quiet table, or a player among suspects, would be cut at the head of the line.
func (w *window) kept(l wire.Line) int {
	if l == wire.Line_ORDINARY || l == wire.Line_SUSPECTS && !w.lines[wire.Line_ORDINARY].stands {
		return keptPlaces
	}
	return 0
}
