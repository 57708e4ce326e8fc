package clock

import (
	"encoding/json"
	"time"
)

// A Memory is the date of [Tally.Agreed], carried forward on the monotonic clock. No wall clock has a say in it. It is for one goroutine.
type Memory struct {
	date           *sample
	beforeRebootMs int64
}

// Ms returns the date in Unix milliseconds, or zero if none has been heard.
func (m *Memory) Ms(now Instant) int64 { return m.date.msAt(now) }

// BeforeRebootMs returns a date that was saved nobody knows how long ago, or zero.
func (m *Memory) BeforeRebootMs() int64 { return m.beforeRebootMs }

// Hear keeps the later date. A message's delay makes a date earlier, and that would add up as it goes round.
func (m *Memory) Hear(now Instant, agreedMs int64) {
	if agreedMs > m.Ms(now) {
		*m = Memory{date: &sample{time.UnixMilli(agreedMs), now}}
	}
}

// A Boot is a reading of [Uptime], and what tells that boot of the machine from all others. Its ID is empty if nothing does.
type Boot struct {
	ID     string        `json:"id"`
	Uptime time.Duration `json:"uptime"`
}

type savedMemory struct {
	Ms   int64 `json:"ms"`
	Boot Boot  `json:"boot"`
}

// Save returns the date for a later process.
func (m *Memory) Save(now Instant, boot Boot) []byte {
	raw, _ := json.Marshal(savedMemory{m.Ms(now), boot}) // it can't fail
	return raw
}

// Load takes what Save returned, or nil. It may be from an old copy of a disk, or from another machine.
func (m *Memory) Load(now Instant, boot Boot, raw []byte) {
	var saved savedMemory
	if json.Unmarshal(raw, &saved) != nil || saved.Ms == 0 {
		return
	}
	if since := boot.Uptime - saved.Boot.Uptime; boot.ID != "" && boot.ID == saved.Boot.ID && since >= 0 {
		m.Hear(now, saved.Ms+since.Milliseconds())
	} else {
		m.beforeRebootMs = saved.Ms
	}
}
