package clock

import (
	"maps"
	"slices"
	"time"
)

const (
	// voteLife outlasts a few of a node's reports, and two of a router's calls.
	voteLife = 5 * time.Second
	// countEvery spares a large cluster a sort for each of its reports.
	countEvery = 250 * time.Millisecond
)

// A Poll finds the time that most nodes agree on. The process that holds it has no vote,
// since it may share a machine with one of them. The zero Poll is ready.
type Poll struct {
	// Voters is how many nodes there are, heard or not. Without it, the first few to report
	// would be a majority, and they may all be on the one machine whose clock is wrong.
	Voters int

	votes  ballots
	result *sample // of the latest count, if that found a majority
	own    Clock   // this machine's, checked against the results
}

// Vote takes what a node's wall clock says, in Unix milliseconds. Zero abstains.
func (p *Poll) Vote(now Instant, node string, wallMs int64) { p.votes.cast(now, node, wallMs) }

// Result returns the cluster's time in Unix milliseconds, or zero unless at least
// two nodes, and more than half of all, have lately agreed on it.
func (p *Poll) Result(now Instant) int64 {
	if p.result == nil || now.longAfter(p.result.heard, countEvery) {
		p.result = p.count(now)
		p.own.Hear(now, now, p.result.msAt(now), 0)
	}
	return p.result.msAt(now)
}

// Date is for saying when something was made or deleted. It is this machine's time, unless the nodes agree on quite another.
// As in a router, a clock that was right and has run steadily is kept, and so is one that shows the date of [Tally.Agreed]:
// the date is compared with those that routers accept.
// The nodes' time is only as good as their reports are prompt, and may step back by a second.
func (p *Poll) Date(now Instant, agreedMs int64) int64 {
	if polled := p.Result(now); polled != 0 && p.own.last.Load().ownIsWrong && !now.shows(agreedMs) {
		return polled
	}
	return now.Wall.UnixMilli()
}

func (p *Poll) count(now Instant) *sample {
	// The machine may have slept, and here an early date is as wrong as a late one.
	maps.DeleteFunc(p.votes, func(_ string, s sample) bool { return now.jumpedSince(s.heard) })
	times := p.votes.dates(now)
	majority := max(2, max(p.Voters, len(p.votes))/2+1)
	if len(p.votes) < majority {
		return nil
	}
	slices.SortFunc(times, time.Time.Compare)
	median := times[len(times)/2]
	if near := slices.DeleteFunc(times, func(t time.Time) bool { return !Agree(t, median) }); len(near) < majority {
		return nil
	}
	return &sample{median, now}
}
