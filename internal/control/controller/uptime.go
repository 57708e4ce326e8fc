package controller

import "time"

// electionTime is what an election counts as: enough to end the window for twins, since nobody knows how long it took.
const electionTime = twinWindow

// uptime is the time that has elapsed under elected control processes. Records are stamped with it, and a successor goes on
// from the latest stamp. So it lags real time, whatever the wall clocks do, and what ages by it is kept long enough.
type uptime struct{ electedAt time.Duration }

func (u *uptime) stamp(now time.Duration) int64 { return (u.electedAt + now).Milliseconds() }

func (u *uptime) since(now time.Duration, stampMs int64) time.Duration {
	return u.electedAt + now - time.Duration(stampMs)*time.Millisecond
}

// loaded takes the stamp of a record that is being read.
func (u *uptime) loaded(stampMs int64) {
	u.electedAt = max(u.electedAt, time.Duration(stampMs)*time.Millisecond+electionTime)
}
