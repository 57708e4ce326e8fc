package replica

import "time"

// lagLooks is for how many inspections a leader's own disk may hold up what its followers have
// committed. They are counted, not timed, so a pause or a starved thread is never taken for it.
const lagLooks = 7

// A lag is a leader's wait for one sync of entries that are already committed.
type lag struct {
	ticket uint64
	since  time.Duration
	looks  int
}

// holdsUp reports, at an inspection, whether the partition would be better off under another leader.
// The followers must have shown themselves much faster: where all disks are slow, nothing moves.
func (l *lag) holdsUp(now time.Duration, oldest awaitedSync) bool {
	if l.ticket != oldest.ticket {
		*l = lag{ticket: oldest.ticket, since: now}
	}
	l.looks++
	theirs := l.since - oldest.since
	return l.looks > lagLooks && now-l.since > 2*theirs
}
