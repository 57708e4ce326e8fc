// Package liveness is a process's account of how late the network is, and of who has fallen silent.
// A router keeps one for its nodes, and a node one for its peers. It has no sockets and no clock.
//
// Lateness must reduce traffic, so everything that depends on it is derived here: the [Pace] of
// batches, and the allowance that is added to every wait for an answer. Both are zero in calm.
// internal/fairness/doc.go tells the whole story.
package liveness

import (
	"math"
	"slices"
	"time"
)

// An Account sums up a process's links. The zero Account has none.
//
// What three quarters of the links have in common is put down to the network, or to this process. So
// a dead peer, a slow machine or a lost zone changes nothing for the others, and is itself given up on time.
type Account struct {
	links         []*Link
	lateness      time.Duration // smoothed
	peak          time.Duration // of the lateness that has stood; fading
	feared        time.Duration // the same, by silence and single round trips, until the links prove to be on time
	heard         time.Duration // the latest word on any link
	deafUntil     time.Duration // the first word after the last time that there was none for deafAfter
	lag, laggedAt time.Duration // see Lag
	inUse, lossy  int           // links, as of the last Review and any loss since
	lossyUntil    time.Duration // the latest of theirs
	reviewed      time.Duration
	silenceCounts bool // as lateness, at the last Review
	scratch       []time.Duration
}

// A Link is the account of one other process.
type Link struct {
	account       *Account
	trips         roundTrips
	reported      time.Duration // the other process's own lateness
	reportedAt    time.Duration // when it had it, at the earliest
	owed          time.Duration // since when an answer is, or zero
	excused       time.Duration // what that has been put off by, for this process's stalls
	used          time.Duration // when an answer was last expected or heard
	slowSince     time.Duration // since when its round trips have been very late, or zero
	pacedAt       time.Duration // when it last was, or zero
	strainedUntil time.Duration // see Strained
	lossyUntil    time.Duration // see Overflows
}

// Add starts a link.
func (a *Account) Add() *Link {
	l := &Link{account: a}
	a.links = append(a.links, l)
	return l
}

// Remove ends a link.
func (a *Account) Remove(l *Link) {
	a.links = slices.DeleteFunc(a.links, func(other *Link) bool { return other == l })
}

// Lateness is how much longer than usual this process's round trips take, as of the last Review.
func (a *Account) Lateness() time.Duration { return a.lateness }

// Grace is how much longer than in calm this process should wait, for anything and anyone.
func (a *Account) Grace() time.Duration { return graceFactor * max(a.peak, a.feared) }

// Review brings the sums up to date. Call it regularly while any answer is owed; a call that comes soon after the last costs nothing.
func (a *Account) Review(now time.Duration) {
	elapsed := now - a.reviewed
	if elapsed < reviewGap {
		return
	}
	a.reviewed, a.silenceCounts = now, a.silenceIsLateness(now)
	if a.Lag(now) == 0 { // which spares every later call the arithmetic
		a.lag = 0
	}
	a.countLinks(now)
	late := max(0, a.reachedBy(now, 3, a.latenessOf)-jitter)
	switch {
	case late > a.lateness:
		a.lateness = approach(a.lateness, late, elapsed, riseTime)
	case a.reachedBy(now, 1, func(l *Link) time.Duration { return l.trips.excess(l.trips.latest) }) > max(jitter, a.lateness/8):
		// Some queue is left, so the pace is about right. Easing it quickly would fill the network again before that could be seen.
		a.lateness = approach(min(a.lateness, max(late, PaceFrom+MaxPace)), late, elapsed, easeTime)
	default:
		a.lateness = approach(a.lateness, late, elapsed, fallTime)
	}
	fade := func(was, is time.Duration) time.Duration {
		return min(max(approach(was, 0, elapsed, peakMemory), is), maxGrace/graceFactor)
	}
	a.peak = fade(a.peak, a.reachedBy(now, 3, (*Link).Standing)-jitter)
	a.feared = fade(a.feared, max(late, a.onset(now)))
	if a.onTime(now) {
		a.feared = 0
	}
}

func (a *Account) countLinks(now time.Duration) {
	a.inUse, a.lossy = 0, 0
	for _, l := range a.links {
		if now < l.lossyUntil {
			a.lossy++
		}
		if l.inUse(now) || now < l.lossyUntil {
			a.inUse++
		}
	}
}

// InUse is how many links have lately been used, as of the last Review.
func (a *Account) InUse() int { return a.inUse }

// LossyShare is the part of the links that have lately seemed to lose a packet.
func (a *Account) LossyShare() float64 { return float64(a.lossy) / float64(max(1, a.inUse, a.lossy)) }

// onTime reports whether the links all answer promptly, or nearly all if they are many. The end of a cut looks for a moment like the
// onset of an overload: some links are still silent, and the others bring old echoes. That must not put off the next election by seconds.
func (a *Account) onTime(now time.Duration) bool {
	return a.reachedBy(now, 1, func(l *Link) time.Duration { return max(l.trips.excess(l.trips.latest), l.Silence(now)) }) <= PaceFrom
}

// Standing is the part of the link's round trips that is a queue, and has lasted.
func (l *Link) Standing() time.Duration { return l.trips.excess(l.trips.standing.value()) }

// onset is the lateness by single round trips, while several links are silent. A queue that fills at once drops packets before any
// lateness has stood, and their links would be given up for it. With no silence it may be a hiccup, and there is nobody to wait for.
func (a *Account) onset(now time.Duration) time.Duration {
	if a.reachedBy(now, 1, func(l *Link) time.Duration { return l.Silence(a.heard) }) <= PaceFrom {
		return 0
	}
	return a.reachedBy(now, 3, func(l *Link) time.Duration { return max(l.trips.excess(l.trips.latest), a.latenessOf(l)) }) - PaceFrom
}

// latenessOf takes a link's silence for a round trip that is at least so late, but only up to the latest word from anyone.
// One that hears nobody can't tell a late network from being cut off: see BlackoutGrace.
func (a *Account) latenessOf(l *Link) time.Duration {
	if !a.silenceCounts {
		return l.Standing()
	}
	return max(l.Standing(), min(l.Silence(a.heard), maxGrace/graceFactor))
}

// silenceIsLateness reports whether there is reason to blame the network for the links that are silent: they are many, or one
// that answers is late. A few may just be dead, paused or cut off, and to wait longer for them would put their elections off.
func (a *Account) silenceIsLateness(now time.Duration) bool {
	silent := 0
	for _, l := range a.links {
		switch {
		case !l.inUse(now):
		case l.Silence(a.heard) > 0:
			silent++
		case l.Late():
			return true
		}
	}
	return silent >= manyPeers
}

func (l *Link) inUse(now time.Duration) bool { return l.used != 0 && now-l.used < inUseFor }

// reachedBy returns the value that so many quarters of the links in use reach.
func (a *Account) reachedBy(now time.Duration, quarters int, value func(*Link) time.Duration) time.Duration {
	a.scratch = a.scratch[:0]
	for _, l := range a.links {
		if l.inUse(now) {
			a.scratch = append(a.scratch, value(l))
		}
	}
	if len(a.scratch) == 0 {
		return 0
	}
	slices.Sort(a.scratch)
	return a.scratch[len(a.scratch)*(4-quarters)/4]
}

// approach moves a value toward a goal with the given time constant, and lets it arrive.
func approach(value, goal, elapsed, timeConstant time.Duration) time.Duration {
	left := time.Duration(float64(value-goal) * math.Exp(-float64(elapsed)/float64(timeConstant)))
	return goal + left.Truncate(100*time.Microsecond)
}

// BlackoutGrace is how much longer a node should wait for its peers when many have fallen silent together, and none is heard.
//
// If the whole network has stalled, giving them up would only have every group start afresh when it is back. But if a
// message sent since then has reached a router and come back, at the time given, then it is this node that is cut
// off from its peers. Requests wait on it, and the sooner it gives up, the sooner they go elsewhere.
func (a *Account) BlackoutGrace(now, reachedRouter time.Duration) time.Duration {
	if now-a.heard < 2*PingInterval || reachedRouter > a.heard+PingInterval {
		return 0
	}
	silent := 0
	for _, l := range a.links {
		if l.Silence(now) > 0 {
			silent++
		}
	}
	if silent < max(manyPeers, len(a.links)/2) {
		return 0
	}
	return maxGrace
}

// Rejoining returns until when a process that was cut off from everyone should expect links to come back by themselves.
// That time may be past. While it hears nobody it is still to come, for as long as its connections can last.
//
// Meanwhile a silent link is no worse than the rest, and nothing is gained by replacing its connection or its leaders.
func (a *Account) Rejoining(now time.Duration) (until time.Duration) {
	switch {
	case now-a.heard > ConnectionLife:
		return 0
	case a.heard != 0 && now-a.heard > deafAfter:
		return now + rejoinFor
	case a.deafUntil != 0:
		return a.deafUntil + rejoinFor
	default:
		return 0
	}
}

// Stalled takes the news that this process didn't run for so long. That part of every silence was its own.
func (a *Account) Stalled(now, length time.Duration) {
	for _, l := range a.links {
		if l.owed != 0 {
			more := min(length, max(0, excusedStalls*length-l.excused))
			l.owed, l.excused = min(l.owed+more, now), l.excused+more
		}
	}
}

// Lagged takes the news that work has waited so long for this process. It may be told of one wait many times.
func (a *Account) Lagged(now, length time.Duration) {
	a.lag, a.laggedAt = max(a.Lag(now), min(length, maxLag)), now
}

// Lag is the longest of those waits, fading. Any recent message may have waited as long, to leave or to be read.
func (a *Account) Lag(now time.Duration) time.Duration {
	if a.lag == 0 {
		return 0
	}
	return approach(a.lag, 0, now-a.laggedAt, peakMemory)
}

// Lag is that of the link's account.
func (l *Link) Lag(now time.Duration) time.Duration { return l.account.Lag(now) }

// Expect notes that an answer is owed from the given time on, unless one is owed already.
func (l *Link) Expect(from time.Duration) {
	l.used = max(l.used, from)
	if l.owed == 0 {
		l.owed, l.excused = max(from, 1), 0
	}
}

// Hear takes a sign of life, and the lateness that its sender reports. Nothing is owed after it.
func (l *Link) Hear(now, reported time.Duration) {
	a := l.account
	if a.heard != 0 && now-a.heard > deafAfter && l.Silence(now) > PunctualDeadAfter {
		a.deafUntil = now
	}
	if now-a.heard >= 2*PingInterval { // the other links' silence counts from now on, and the next Review must not miss that
		a.reviewed = min(a.reviewed, now-reviewGap)
	}
	l.owed, l.reported, l.used, a.heard = 0, reported, now, now
	if l.Pace() > 0 {
		l.pacedAt = now
	}
}

// Gone takes proof that the other process has ended. Its silence then says nothing of the network.
func (l *Link) Gone() { l.owed, l.used = 0, 0 }

// Absent is Gone for a process that is still waited for. Its silence goes on, but has no say in the account.
func (l *Link) Absent() { l.used = 0 }

// Time takes the length of a round trip, without the time that the other end held it.
func (l *Link) Time(now, roundTrip time.Duration) {
	l.reportedAt = now - roundTrip
	l.trips.add(now, max(roundTrip, 0))
	l.Delayed(now, l.trips.excess(roundTrip))
	if beyond := roundTrip - l.trips.recent.value() - firstRetransmission; beyond >= 0 && beyond >= l.Lag(now) {
		if now >= l.lossyUntil {
			l.account.lossy++
		}
		l.lossyUntil, l.account.lossyUntil = now+recentMemory, now+recentMemory
	}
	// Against the quickest trip, however long that is: a path that has always been long is not bad.
	if roundTrip-l.trips.quickest.value() < badAt {
		l.slowSince = 0
	} else if l.slowSince == 0 {
		l.slowSince = now
	}
}

// Unread takes the news that this process has been behind in reading the link for so long. One that is short of CPU
// is then late on its busiest link alone, for a queue of its own, so the round trips until now are no evidence of a bad link.
func (l *Link) Unread(length time.Duration) {
	if length >= strainAt {
		l.slowSince = 0
	}
}

// Delayed takes news of something that has arrived so much later than it would in calm.
func (l *Link) Delayed(now, by time.Duration) {
	if by >= strainAt || l.Pace() > 0 {
		l.strainedUntil = now + recentMemory
	}
}

// Bad reports whether this link alone is very late: neither end is late on its others, or has lately been. While a
// node's network is full its lateness comes and goes, and any one of its connections may be the unlucky one.
// One that is short of CPU is far later on a busy connection than to its peers, so any lateness at all counts.
// Only once the link has been very late for seconds on end, and far later than the other end's lateness explains, is it bad all the same.
// Only round trips that began after the first slow one count, so that one stall of either end is no evidence.
func (l *Link) Bad(now time.Duration) bool {
	if !l.inUse(now) || l.slowSince == 0 {
		return false
	}
	slowFor := l.reportedAt - l.slowSince
	if calm := l.Lateness() == 0 && (l.pacedAt == 0 || now-l.pacedAt > recentMemory); calm {
		return slowFor >= badAfter
	}
	return slowFor >= recentMemory && l.account.lateness == 0 && l.Standing() >= badAt+2*l.reported
}

// Strained reports whether the link has lately been paced, or shown a long queue. It may then overflow at any moment, and lose packets.
// Lateness alone would miss that: between bursts that overflow it, a link can be empty.
func (l *Link) Strained(now time.Duration) bool { return l.Pace() > 0 || now < l.strainedUntil }

// StrainedSince is the same, but forgets what came before the time given.
func (l *Link) StrainedSince(at time.Duration) bool {
	return l.Pace() > 0 || l.strainedUntil > max(at, 0)+recentMemory
}

// Overflows reports whether the link is strained, and a round trip has lately taken as long as one does that loses a packet.
// A full link loses packets, and one that is only late does not. Which connection loses one is chance, so the others are witnesses too.
func (l *Link) Overflows(now time.Duration) bool {
	a := l.account
	return (now < l.lossyUntil || now < a.lossyUntil && LossIsShared(a.lossy, a.inUse)) && l.Strained(now)
}

// LossIsShared reports whether so many connections that have lost packets, out of so many, show that what they share is full.
func LossIsShared(lossy, all int) bool { return lossWitnesses*lossy >= all }

// Strained reports whether any of the links is.
func (a *Account) Strained(now time.Duration) bool {
	return slices.ContainsFunc(a.links, func(l *Link) bool { return l.Strained(now) })
}

// Path is how long a round trip to the other process and one from there to its peers take, without their queues.
// Sending less would not shorten a delay that holds steady, or one that neither end has on its other links.
func (l *Link) Path() time.Duration {
	usual := l.trips.usual()
	switch {
	case l.Lateness() == 0:
		return usual + max(usual, l.trips.latest)
	case l.trips.steadiness >= steadySpans/4:
		path := max(usual, l.trips.level)
		return path + max(path, min(l.reported, 2*path))
	default:
		return 2 * usual
	}
}

// Congested reports whether the link is paced, and its own round trips show a queue too.
// The pace alone doesn't: after an outage it follows from the silence of links that have yet to come back.
func (l *Link) Congested() bool {
	return l.Pace() > 0 && l.Standing() > PaceFrom
}

// Late reports whether the link's latest round trip shows a queue, which need not have lasted.
func (l *Link) Late() bool { return l.trips.excess(l.trips.latest) > PaceFrom }

// Silence is for how long an answer has been owed.
func (l *Link) Silence(now time.Duration) time.Duration {
	if l.owed == 0 {
		return 0
	}
	return max(0, now-l.owed)
}

// Owes reports whether an answer is owed. Its Silence may still be zero, just after this process has stalled.
func (l *Link) Owes() bool { return l.owed != 0 }

// Lateness is that of whichever end is later.
func (l *Link) Lateness() time.Duration { return max(l.account.lateness, l.reported) }

// Queueing is the part of the lateness that sending less could cure. What even the quickest recent round trip had is left out.
func (l *Link) Queueing() time.Duration {
	return max(0, l.Lateness()-l.trips.excess(l.trips.recent.value()))
}

// Pace is the gap to leave between batches on this link.
func (l *Link) Pace() time.Duration { return Pace(l.Lateness()) }

// Allowance is how much longer than in calm an answer on this link may take, if it waits for the pace so many times.
func (l *Link) Allowance(paces time.Duration) time.Duration {
	return l.account.Grace() + paces*l.Pace()
}

// Pace is the gap that a process which is so late leaves between batches, and asks others to leave.
// A stream then carries as much as before, in fewer packets.
func Pace(lateness time.Duration) time.Duration {
	return min(max(0, lateness-PaceFrom), MaxPace)
}

// Delay is how much longer than usual a message and its answer then take, with their waits for the pace.
// Whatever is repeated for want of an answer must wait that much longer.
func Delay(lateness time.Duration) time.Duration { return lateness + 2*Pace(lateness) }

// CatchUpPause is how long to rest after sending a follower so many bytes that no request waits for.
// It begins with the first lateness, so that requests aren't paced for their sake.
func CatchUpPause(lateness time.Duration, bytes int) time.Duration {
	return min(lateness, MaxPace) * time.Duration(bytes) / catchUpBytes
}

// SnapshotPause is the same for a snapshot. It yields far less: until it ends, the partition has no copy to spare.
func SnapshotPause(lateness time.Duration, bytes int) time.Duration {
	return Pace(lateness) * time.Duration(bytes) / snapshotBytes
}
