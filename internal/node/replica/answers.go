package replica

import (
	"bytes"
	"time"
)

const (
	// A second follower is asked to confirm a read once the first has taken twice its usual time, and this much more.
	// That is above a healthy node's hiccups, and rare enough for the timer to wake few threads.
	secondAskAfter = 4 * time.Millisecond
	// A node that is passed over is asked along with the chosen one this often, in case it has become the quicker.
	retimeAfter = time.Second
)

// An AnswerTimer knows how quickly one node answers a shard's heartbeats. All the shard's leaders share it,
// so a node that has stalled holds up a read or two, and not one in each partition.
//
// It times one heartbeat at a time, as TCP does segments. It decides only whom to ask, so no answer's truth depends on it.
type AnswerTimer struct {
	latest, before time.Duration // the last two that were timed
	heard          time.Duration // the node's latest answer of any kind

	sent    time.Duration // the one that is being timed, or else the last
	awaited *follower     // nil once that has answered
	context []byte
}

// usual disregards a single slow answer.
func (t *AnswerTimer) usual() time.Duration { return min(t.latest, t.before) }

// expected is how long an answer would take now: no less than the one that is awaited has taken so far.
func (t *AnswerTimer) expected(now time.Duration) time.Duration {
	if t.awaited != nil {
		return max(t.usual(), now-t.sent)
	}
	return t.usual()
}

// patience is how long an answer may take without being late.
func (t *AnswerTimer) patience() time.Duration { return 2*t.usual() + secondAskAfter }

// stale reports whether the node has not been timed lately.
func (t *AnswerTimer) stale(now time.Duration) bool { return t.sent == 0 || now-t.sent >= retimeAfter }

// asked takes a heartbeat that confirms reads. One that has long been awaited may have been lost, and gives way.
func (t *AnswerTimer) asked(now time.Duration, f *follower, context []byte) {
	if t.awaited != nil && t.stale(now) {
		t.latest, t.before, t.awaited = now-t.sent, now-t.sent, nil
	}
	if t.awaited == nil {
		t.sent, t.awaited, t.context = now, f, context
	}
}

// answered takes an answer to any heartbeat.
func (t *AnswerTimer) answered(now time.Duration, f *follower, context []byte) {
	if t.awaited == f && bytes.Equal(t.context, context) {
		t.latest, t.before, t.awaited = now-t.sent, t.latest, nil
	}
}
