package clock

import (
	"maps"
	"slices"
	"time"
)

const (
	// voteLife outlasts a few of a node's reports.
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

	votes  map[string]sample
	result *sample // of the latest count, if that found a majority
}

// Vote takes what a node's wall clock says, in Unix milliseconds. Zero abstains.
func (p *Poll) Vote(now Instant, node string, wallMs int64) {
	if p.votes == nil {
		p.votes = map[string]sample{}
	}
	if wallMs != 0 {
		p.votes[node] = sample{time.UnixMilli(wallMs), now}
	}
}

// Result returns the cluster's time in Unix milliseconds, or zero unless at least
// two nodes, and more than half of all, have lately agreed on it.
func (p *Poll) Result(now Instant) int64 {
	if p.result == nil || now.longAfter(p.result.heard, countEvery) {
		p.result = p.count(now)
	}
	if p.result == nil {
		return 0
	}
	return p.result.carriedTo(now).UnixMilli()
}

// Date is for saying when something was made. It is this machine's time, unless the nodes agree on quite another.
// Theirs is only as good as their reports are prompt, and may step back by a second.
func (p *Poll) Date(now Instant) int64 {
	if agreed := p.Result(now); agreed != 0 && !agree(now.Wall, time.UnixMilli(agreed)) {
		return agreed
	}
	return now.Wall.UnixMilli()
}

func (p *Poll) count(now Instant) *sample {
	maps.DeleteFunc(p.votes, func(_ string, s sample) bool { return now.longAfter(s.heard, voteLife) })
	majority := max(2, max(p.Voters, len(p.votes))/2+1)
	if len(p.votes) < majority {
		return nil
	}
	times := make([]time.Time, 0, len(p.votes))
	for _, w := range p.votes {
		times = append(times, w.carriedTo(now))
	}
	slices.SortFunc(times, time.Time.Compare)
	median := times[len(times)/2]
	if near := slices.DeleteFunc(times, func(t time.Time) bool { return !agree(t, median) }); len(near) < majority {
		return nil
	}
	return &sample{median, now}
}
