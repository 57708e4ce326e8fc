package admission

import "time"

// Rank alone can shut a key out altogether, for as long as those that rank above it have a backlog,
// as they do after every failover. So a key that has had no turn is reprieved: one of its requests
// ranks like a key's first. Busy keys' reprieves come out of a ration that is small, so as to cost
// bystanders little. journal/starvation.md has the reasons.
const (
	// The ration is this share of the ceiling or of this node's slices, and at most maxRation units a second.
	rationShare = 0.1
	maxRation   = 16
	// A busy key is starving once it has had no turn for starvingAfter. It may then draw on the
	// ration in advance, by as long as it has starved, so that the hungriest are the last to be denied.
	starvingAfter = 250 * time.Millisecond
	maxAdvance    = time.Second
	// If the ration couldn't go round the busy keys in this time, none gets any.
	// That is a surge, in which it would keep no key alive and bystanders need every token.
	longestRound = 1500 * time.Millisecond
)

// plead tries a ticket, and once more if it is then reprieved.
func (t *Table) plead(now time.Duration, tk *Ticket) obstacle {
	in := t.try(now, tk)
	if in == none || !t.reprieves(now, tk) {
		return in
	}
	tk.key.Turn[tk.kind], tk.wait.reprieved = now, true
	return t.try(now, tk)
}

func (t *Table) reprieves(now time.Duration, tk *Ticket) bool {
	k, since := tk.key, tk.partition.since
	switch {
	case k == nil || tk.wait.reprieved || t.live.queue.overload.on:
		return false
	case k.Turn[tk.kind] < since && now-since < newLeader && (!k.Rank.Hot || k.Rank.Suspect):
		return true // to a new leader this is the key's first request, whatever is known of its habit
	default:
		return k.Busy() && t.drawRation(now, tk)
	}
}

// drawRation pays for a reprieve, if the ticket's key has starved for long enough.
func (t *Table) drawRation(now time.Duration, tk *Ticket) bool {
	l := t.live
	ration := min(maxRation, rationShare*min(float64(t.settings.Ceiling), l.accounts[tk.kind].Slice))
	advance := max(0, l.rationedUntil-now).Seconds() + float64(tk.Units)/ration
	starved := now - tk.key.Turn[tk.kind] - starvingAfter
	if advance > min(starved, maxAdvance).Seconds() || float64(l.keys.Busy()) > ration*longestRound.Seconds() {
		return false
	}
	l.rationedUntil = now + time.Duration(advance*float64(time.Second))
	return true
}
