package wire

import (
	"hash/crc32"
	"math"
	"time"
)

// An Attempt is what a write itself tells of its place among the attempts under its ID: the second in
// which it was signed, and its SDK's count. Either is zero if it is unknown.
type Attempt uint64

// SDKClockSteps is by how many seconds an SDK's dates can go back. It sets its clock by the dates of answers, which are to the second.
const SDKClockSteps = 2

// CountMayRestart is added to a count, which is less, under an ID that may be either the SDK's or the application's own, as a transaction's token is.
// The attempt then precedes both those with a higher count and those with a later date.
const CountMayRestart = 1 << 7

// NewAttempt takes a date in Unix seconds.
func NewAttempt(signed int64, count byte) Attempt { return Attempt(max(signed, 0))<<8 | Attempt(count) }

// AttemptOf returns a write's.
func AttemptOf(write *Request) Attempt {
	return NewAttempt(write.SignedMs/1000, byte(min(write.Attempt, math.MaxUint8)))
}

// Signed is in Unix seconds.
func (a Attempt) Signed() int64 { return int64(a >> 8) }

// Count is 1 for an SDK's first attempt.
func (a Attempt) Count() byte { return byte(a) &^ CountMayRestart }

// HasToken reports whether the ID is a transaction's token, and so the count may restart.
func (a Attempt) HasToken() bool { return a&CountMayRestart != 0 }

// CountDecides reports whether the ID is an SDK's own. That takes a new one for each call, so the count orders the attempts whatever their dates.
func (a Attempt) CountDecides() bool { return a.Count() != 0 && !a.HasToken() }

// EarliestRetry is the earliest date of any throttled attempt that can stop this one, unless its CountDecides. See Denial.
func (a Attempt) EarliestRetry() int64 {
	if a.Count() == 0 {
		return max(a.Signed(), 1)
	}
	return max(a.Signed()-SDKClockSteps, 0)
}

// An SDKTry names one call of an SDK's, and counts its attempts. Under an application's own ID, which many calls may share,
// it is all that can order two attempts within a second. It is zero if the client doesn't tell.
type SDKTry uint32

// NewSDKTry takes the ID that the SDK gave the call.
func NewSDKTry(call []byte, count byte) SDKTry {
	if len(call) == 0 || count == 0 {
		return 0
	}
	return SDKTry(crc32.ChecksumIEEE(call))<<8 | SDKTry(count)
}

// Follows reports whether t is a later attempt of the same call.
func (t SDKTry) Follows(other SDKTry) bool { return other != 0 && t>>8 == other>>8 && t > other }

// Join returns what an attempt must follow to be later than both. None follows that of two calls.
func (t SDKTry) Join(other SDKTry) SDKTry {
	if t>>8 != other>>8 {
		return math.MaxUint32
	}
	return max(t, other)
}

// Age is how long before its arrival at a node a write reached its router's machine.
func (r *Request) Age() time.Duration {
	return (time.Duration(r.UnreadMs) + time.Duration(r.WaitedMs) + time.Duration(r.QueuedMs)) * time.Millisecond
}
