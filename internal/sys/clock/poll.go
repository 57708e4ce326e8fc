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
	firm   map[string]firmVote
	result *sample // of the latest count, if that found a majority
	own    Clock   // this machine's, checked against the results
}

// Vote takes what a node's wall clock says, in Unix milliseconds. Zero abstains.
func (p *Poll) Vote(now Instant, node string, wallMs int64) {
	if p.votes.cast(now, node, wallMs); wallMs == 0 {
		return
	}
	if p.firm == nil {
		p.firm = map[string]firmVote{}
	}
	vote, last := sample{time.UnixMilli(wallMs), now}, p.firm[node]
	if last.said.IsZero() {
		last = firmVote{sample: vote, first: now.Mono, latest: now.Mono}
	}
	fall, silence := last.carriedTo(now).Sub(vote.said), now.Mono-last.latest
	if fell := fall > smallestJump; fell && (last.fellAt == nil || fall < silence) {
		last.fellAt = &now
	} else if !fell || now.Mono-last.fellAt.Mono >= smallestJump/2 {
		last.sample, last.fellAt = vote, nil
	}
	last.latest, last.counts = now.Mono, last.counts || now.Mono-last.first >= smallestJump/2 && silence < 2*smallestJump
	p.firm[node] = last
}

// A firmVote falls only once a later vote bears that out. One that has lain unread, as through a pause, looks like a clock that was put back.
// So one that ends a silence longer than its fall bears nothing out.
type firmVote struct {
	sample
	fellAt        *Instant
	first, latest time.Duration // when its node voted
	counts        bool          // the first may have lain unread too, so a later one must have come without a silence
}

// Span returns the earliest and the latest date that a majority of any three nodes can show: it leaves out the one furthest on either side.
// The nodes needn't agree, but most must have been heard. Two of three that disagree aren't enough:
// either may be the one wrong clock, and the span would seem to fall when the third was heard.
func (p *Poll) Span(now Instant) (earliest, latest time.Time, known bool) {
	p.votes.dates(now)
	var dates []time.Time
	for node, vote := range p.firm {
		if _, live := p.votes[node]; live && vote.counts {
			dates = append(dates, vote.carriedTo(now))
		} else if now.Mono-vote.heard.Mono > time.Hour {
			delete(p.firm, node)
		}
	}
	if len(dates) <= p.Voters/2 {
		return earliest, latest, false
	}
	if slices.SortFunc(dates, time.Time.Compare); len(dates) >= 3 {
		dates = dates[1 : len(dates)-1]
	} else if len(dates) < p.Voters && dates[len(dates)-1].Sub(dates[0]) > smallestJump {
		return earliest, latest, false
	}
	return dates[0], dates[len(dates)-1], true
}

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
	if near := slices.DeleteFunc(times, func(t time.Time) bool { return !agree(t, median) }); len(near) < majority {
		return nil
	}
	return &sample{median, now}
}
