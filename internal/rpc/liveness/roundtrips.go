package liveness

import "time"

// roundTrips tells a link's queue from its length.
type roundTrips struct {
	latest   time.Duration
	standing minimum // has lasted for a while
	recent   minimum // over some seconds
	quickest minimum // over a long time

	// A queue rises and falls, and a longer path doesn't. So round trips that keep to one value show what the path has become.
	level      time.Duration
	steadiness int
}

func (r *roundTrips) add(now, trip time.Duration) {
	if r.standing.ends != 0 && now >= r.standing.ends {
		r.judgeLevel(now, r.standing.present)
	}
	r.latest = trip
	r.standing.add(now, trip, standingFor)
	r.recent.add(now, trip, recentMemory)
	r.quickest.add(now, trip, usualMemory)
}

// judgeLevel takes the quickest round trip of a span that has just ended.
func (r *roundTrips) judgeLevel(now, trip time.Duration) {
	const stray = 4 // spans that one which strays from the level counts against
	switch {
	case (trip - r.level).Abs() < jitter/2:
		r.steadiness = min(r.steadiness+1, steadySpans)
	case r.steadiness >= stray:
		r.steadiness -= stray
	default:
		r.level, r.steadiness = trip, 0
	}
	if r.steadiness == steadySpans && r.level > r.usual()+jitter && r.level <= longestUsual {
		r.quickest = minimum{r.level, r.level, now + usualMemory}
	}
}

func (r *roundTrips) usual() time.Duration { return min(r.quickest.value(), longestUsual) }

func (r *roundTrips) excess(trip time.Duration) time.Duration { return max(0, trip-r.usual()) }

// A minimum is the least value of the present span of time and the one before it.
// So it falls at once, and rises only when nothing has been low for a whole span.
type minimum struct {
	present, before time.Duration
	ends            time.Duration // the present span; zero before the first value
}

func (m *minimum) add(now, value, span time.Duration) {
	switch {
	case m.ends == 0:
		*m = minimum{value, value, now + span}
	case now >= m.ends:
		*m = minimum{value, m.present, now + span}
	default:
		m.present = min(m.present, value)
	}
}

func (m *minimum) value() time.Duration { return min(m.present, m.before) }
