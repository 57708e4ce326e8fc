// Package audit logs who changed what, and who was turned away. Every line has the attribute "audit".
package audit

import (
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"

	"heatsink/internal/sys/stderr"
)

// MaxRequest bounds a change's request. It is logged whole, since a caller could push anything
// past a cut, so a larger one must not be made. The most tags that a table may have take under 80 KiB.
const MaxRequest = 128 << 10

// maxQuoted is how much of a failure's message, or of an attempt's request, is quoted.
const maxQuoted = 1024

// A Change is a call that altered a table, a backup, a node or an access key, or may have.
type Change struct {
	Call, Table string
	By, From    string // an access key's ID, and the client's address
	Request     []byte // as it was decoded, in JSON. No such call takes a secret
	Unknown     bool   // the cluster didn't answer
}

// Announce comes before the call, so that a crash can't leave a change without a trace.
// It is short, since a call that is then rejected may be repeated without limit.
func (c Change) Announce() {
	slog.Info("a change is about to be tried", "audit", "attempt", "call", c.Call, "table", c.Table,
		"by", c.By, "from", c.From, "request", string(c.Request[:min(len(c.Request), maxQuoted)]))
	stderr.Log.Flush()
}

// Log is never rate-limited: only an admin can make a change, and none may be hidden behind others.
func (c Change) Log() {
	outcome := "done"
	if c.Unknown {
		outcome = "unknown"
	}
	slog.Info("a change was asked for", "audit", "change", "call", c.Call, "table", c.Table,
		"by", c.By, "from", c.From, "outcome", outcome, "request", string(c.Request))
}

// Anyone who reaches a router can fail, so each kind of failure gets only so many lines.
const linesPerSecond, linesAtOnce = 1, 20

// Failures logs one kind of failure.
type Failures struct {
	kind    string
	limit   *rate.Limiter
	skipped atomic.Int64
}

// NewFailures returns a log whose lines have the kind as their "audit".
func NewFailures(kind string) *Failures {
	return &Failures{kind: kind, limit: rate.NewLimiter(linesPerSecond, linesAtOnce)}
}

// A Failure is a caller who was turned away.
type Failure struct {
	// By is the access key that the caller named, but only if there is one. Anything else may be a secret in the wrong field.
	By        string
	From, Why string
}

// Log never waits, and calls describe only if there is room for a line. The next line counts those that had none.
func (f *Failures) Log(describe func() Failure) {
	if !f.limit.Allow() {
		f.skipped.Add(1)
		return
	}
	failure := describe()
	go slog.Warn("a caller was turned away", "audit", f.kind, "by", failure.By, "from", failure.From,
		"why", failure.Why[:min(len(failure.Why), maxQuoted)], "skipped", f.skipped.Swap(0))
}
