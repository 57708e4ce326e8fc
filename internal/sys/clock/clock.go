// Package clock tells the date in a way that one wrong wall clock can't disturb.
//
// Replication reads no date. But signatures, sessions, time to live and
// UUIDv7s carry dates that others wrote, and those have to be compared with something.
// So nodes tell control what their wall clocks say, a [Poll] there finds the time that
// most agree on, and each process checks its own [Clock] against that. Between checks,
// and for as long as control is down, the monotonic clock shows up any jump.
//
// Time to live deletes by a more cautious date: see passed.go. Writes are dated by package clusterclock.
package clock

import (
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// tolerance is how far apart two clocks may be and still agree. It is far more than
// any message takes, and far less than signatures and UUIDv7s allow.
const tolerance = time.Minute

// Agree reports whether two dates are that close.
func Agree(a, b time.Time) bool { return a.Sub(b).Abs() <= tolerance }

// An Instant is what this machine's two clocks showed at one moment.
type Instant struct {
	Wall time.Time
	Mono time.Duration
}

var origin = time.Now()

// At takes apart a result of time.Now.
func At(t time.Time) Instant { return Instant{t.Round(0), t.Sub(origin)} }

// Now returns the present instant.
func Now() Instant { return At(time.Now()) }

// Uptime reads the kernel's monotonic clock. Unlike an Instant's, it means the same to every process until the machine reboots.
func Uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // every kernel has that clock
	return time.Duration(t.Nano())
}

// UptimeAt returns what [Uptime] showed at a reading of an Instant's monotonic clock. It takes the closest of a few tries, since a pause may part the two.
func UptimeAt(mono time.Duration) (uptime time.Duration) {
	closest := time.Duration(math.MaxInt64)
	for range 4 {
		before, reading, after := Now().Mono, Uptime(), Now().Mono
		if after-before < closest {
			closest, uptime = after-before, reading+mono-(before+after)/2
		}
	}
	return uptime
}

// jumpedSince reports whether the two clocks have moved by different amounts. Either the wall
// clock was set, or the machine slept, which stops the other. Only an outsider can say which.
func (i Instant) jumpedSince(earlier Instant) bool {
	return !Agree(i.Wall, earlier.Wall.Add(i.Mono-earlier.Mono))
}

// shows reports whether the wall clock agrees with a date in Unix milliseconds. Zero is none.
func (i Instant) shows(ms int64) bool { return ms != 0 && Agree(i.Wall, time.UnixMilli(ms)) }

// longAfter counts a jump as a long time, because the machine may have slept.
func (i Instant) longAfter(earlier Instant, long time.Duration) bool {
	return i.Mono-earlier.Mono > long || i.jumpedSince(earlier)
}

// A sample is a date that somebody gave, and when it was heard.
type sample struct {
	said  time.Time
	heard Instant
}

func (s sample) carriedTo(now Instant) time.Time { return s.said.Add(now.Mono - s.heard.Mono) }

// msAt returns the carried date in Unix milliseconds, or zero if there is no sample.
func (s *sample) msAt(now Instant) int64 {
	if s == nil {
		return 0
	}
	return s.carriedTo(now).UnixMilli()
}

// A Clock is one process's idea of the date. The zero Clock has heard nothing yet.
// One goroutine may call Hear, and any may read.
//
// When this machine and the cluster disagree, the blame goes to the one that moved. So a
// machine whose clock has run steadily keeps it, even if most of the others go wrong together.
type Clock struct{ last atomic.Pointer[check] }

type check struct {
	sample
	ownIsWrong bool
}

// blames reports whether a disagreement that is found now is this machine's fault. It isn't if a clock
// that was wrong has been set to what the cluster then said: it is the cluster that has moved since.
func (c *check) blames(now Instant) bool {
	if c.ownIsWrong {
		return !Agree(now.Wall, c.carriedTo(now))
	}
	return now.jumpedSince(c.heard)
}

// Hear takes control's answer to a call: the cluster's time in Unix milliseconds, or zero if
// it has none. An answer that may have lain unread through a pause or a sleep is ignored.
//
// A clock that shows the date of [Tally.Agreed] is never blamed, whatever it has done before: it is the nodes' that have jumped.
func (c *Clock) Hear(asked, now Instant, clusterMs, agreedMs int64) {
	if clusterMs == 0 || now.longAfter(asked, tolerance/2) {
		return
	}
	next, last := &check{sample: sample{time.UnixMilli(clusterMs), now}}, c.last.Load()
	wasWrong := last != nil && last.ownIsWrong
	next.ownIsWrong = !Agree(now.Wall, next.said) && !now.shows(agreedMs) && (last == nil || last.blames(now))
	c.last.Store(next)
	if next.ownIsWrong && !wasWrong {
		slog.Warn("this machine's clock is wrong; going by the cluster's", "ahead_by", now.Wall.Sub(next.said).Round(time.Second))
	} else if wasWrong && !next.ownIsWrong {
		slog.Info("this machine's clock is right again")
	}
}

// A Reading is the date, as well as it is known.
type Reading struct {
	Best time.Time
	// Other is the second opinion. It is far from Best only while it's unclear who is right.
	Other time.Time
	// Checked is false until the cluster has been heard. Both dates are then this machine's.
	Checked bool
}

// Read returns the date at an instant.
func (c *Clock) Read(now Instant) Reading {
	last := c.last.Load()
	if last == nil {
		return Reading{now.Wall, now.Wall, false}
	}
	switch cluster := last.carriedTo(now); {
	case now.jumpedSince(last.heard):
		return Reading{cluster, now.Wall, true}
	case last.ownIsWrong:
		return Reading{cluster, cluster, true}
	default:
		return Reading{now.Wall, cluster, true}
	}
}

// Now returns the best guess at the present date.
func (c *Clock) Now() time.Time { return c.Read(Now()).Best }

// Skew returns how far this machine's wall clock is ahead of the cluster's time, or zero if that is unknown.
func (c *Clock) Skew() time.Duration {
	now := Now()
	if last := c.last.Load(); last != nil {
		return now.Wall.Sub(last.carriedTo(now))
	}
	return 0
}
