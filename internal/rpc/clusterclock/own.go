package clusterclock

import (
	"cmp"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

const (
	// strayFor is how long a node's clock must be far from the others' before it jumps. One answer may be of a control process that has slept.
	strayFor = 2 * second
	// saveEvery is how far back the clock can start after every machine has rebooted, if their wall clocks are slow.
	saveEvery = 15 * second
)

// An Own is a node's copy of the clock. The zero Own has none yet. Any goroutine may call Read, and one the rest.
type Own struct {
	state atomic.Pointer[state]

	savedUs        int64 // by an earlier process
	lastSave       *wire.SavedClock
	keeper         uint64
	echoUs, readUs int64 // of the last answer
	strayedUs      int64 // when it was first found far from the others, or zero

	oldOffsetUs, oldSinceUs int64 // of release 0.5's median from the monotonic clock, and since when that has held
}

// A state never changes.
type state struct {
	record   *wire.ClockRecord
	offsetUs int64 // from the monotonic clock
	running  bool
}

func (o *Own) load() *state { return cmp.Or(o.state.Load(), &stopped) }

var stopped state

// Read returns the timestamp at a reading of the monotonic clock, or zero if the node has no clock. The caller must not change the record.
func (o *Own) Read(mono time.Duration) (us int64, record *wire.ClockRecord) {
	s := o.load()
	if !s.running {
		return 0, s.record
	}
	return s.offsetUs + mono.Microseconds(), s.record
}

// Vote returns what a report is to say.
func (o *Own) Vote(now clock.Instant) *wire.ClockVote {
	us, record := o.Read(now.Mono)
	return &wire.ClockVote{
		Record: record, Us: us, SavedUs: o.savedUs, WallUs: now.Wall.UnixMicro(), Keeper: o.keeper, EchoUs: o.echoUs, SinceUs: now.Mono.Microseconds() - o.readUs,
	}
}

// Hear takes control's answer to the report that was sent at an instant. If the clock had strayed, it returns how far that has jumped.
func (o *Own) Hear(asked, now clock.Instant, a *wire.ClockAnswer) (jumped time.Duration) {
	nowUs, delayUs := now.Mono.Microseconds(), (now.Mono - asked.Mono).Microseconds()
	sinceUs := min(nowUs-o.readUs, second)
	o.keeper, o.echoUs, o.readUs = a.Keeper, a.EchoUs, nowUs
	us, record := o.Read(now.Mono)
	if a.EarliestUs == 0 || delayUs > longestDelay || a.Record.Number() < record.Number() {
		return 0
	}
	earliest, latest := a.EarliestUs, a.LatestUs+delayUs
	switch off := beyond(us, earliest, latest); {
	case us == 0 || a.Record.Number() > record.Number():
		us = within(now, a.Record, earliest, latest)
	case max(off, -off) <= a.SlackUs:
		us += creep(off, mergeRate, sinceUs)
		if max(a.SkewUs, -a.SkewUs) <= tolerance {
			us -= creep(a.SkewUs/4, followRate, sinceUs) // a quarter, since the skew is a round of reports old
		}
	case o.strayedUs == 0 || nowUs-o.strayedUs < strayFor:
		o.strayedUs = cmp.Or(o.strayedUs, nowUs)
		return 0
	default:
		us, jumped = within(now, a.Record, earliest, latest), time.Duration(off)*time.Microsecond
	}
	o.strayedUs = 0
	o.state.Store(&state{a.Record, us - nowUs, true})
	return jumped
}

// within chooses a timestamp between two bounds. A wall clock that fits is exact, where a message is always late.
func within(now clock.Instant, record *wire.ClockRecord, earliestUs, latestUs int64) int64 {
	if us := now.Wall.UnixMicro() + record.LeadUs(); beyond(us, earliestUs-nearness, latestUs+nearness) == 0 {
		return us
	}
	return earliestUs
}

func creep(wantedUs, rate, sinceUs int64) int64 {
	most := rate * sinceUs / second
	return min(max(wantedUs, -most), most)
}

// HearOld takes the answer of a control process of release 0.5: the median of the wall clocks, in milliseconds, or zero.
// One answer may be late by any time, so it can only bear this machine's out. If that is wrong, it takes a median that has kept pace for a while.
func (o *Own) HearOld(asked, now clock.Instant, clusterMs int64) {
	us, nowUs, delayUs := now.Wall.UnixMicro(), now.Mono.Microseconds(), (now.Mono - asked.Mono).Microseconds()
	if o.load().running || clusterMs == 0 || delayUs > oldDelay {
		return
	}
	if beyond(us, clusterMs*ms-nearness, clusterMs*ms+oldDelay+delayUs) != 0 {
		offsetUs := clusterMs*ms - nowUs
		if abs(offsetUs-o.oldOffsetUs) > nearness {
			o.oldOffsetUs, o.oldSinceUs = offsetUs, nowUs
		}
		if nowUs-o.oldSinceUs < strayFor {
			return
		}
		us = max(offsetUs, o.oldOffsetUs) + nowUs
	}
	o.state.Store(&state{&wire.ClockRecord{AgreedUs: uint64(us), StartedUs: uint64(us)}, us - nowUs, true})
}

// Unsaved reports whether the clock is due to be saved.
func (o *Own) Unsaved(mono time.Duration) bool {
	us, record := o.Read(mono)
	saved := o.lastSave.GetRecord()
	return us != 0 && (us-o.lastSave.GetUs() >= saveEvery || record.Number() != saved.Number() || (record.GetDisputedUs() == 0) != (saved.GetDisputedUs() == 0))
}

// Save returns the clock for a later process, or nil if there is none. The boot must be read at that instant.
func (o *Own) Save(mono time.Duration, boot clock.Boot) []byte {
	us, record := o.Read(mono)
	if us == 0 {
		return nil
	}
	o.lastSave = &wire.SavedClock{Record: record, Us: us, Boot: boot.ID, UptimeUs: boot.Uptime.Microseconds()}
	raw, _ := o.lastSave.MarshalVT() // generated code, which can't fail
	return raw
}

// Load takes what Save returned, or nil. It may be from an old copy of a disk, or from another machine.
func (o *Own) Load(mono time.Duration, boot clock.Boot, raw []byte) {
	saved := new(wire.SavedClock)
	if saved.UnmarshalVT(raw) != nil {
		return
	}
	sinceUs := boot.Uptime.Microseconds() - saved.UptimeUs
	o.savedUs = saved.Us
	o.state.Store(&state{saved.Record, saved.Us + sinceUs - mono.Microseconds(), boot.ID != "" && boot.ID == saved.Boot && sinceUs >= 0})
}
