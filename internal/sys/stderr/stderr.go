// Package stderr writes to standard error without ever waiting for it.
//
// Standard error blocks when a pipe's reader stops, a terminal is paused, or a log's disk stalls. Roles log under locks and on
// event loops, so a line that waited would stop the process from serving. See journal/a-blocked-log.md.
package stderr

import (
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// maxQueued is several thousand lines.
	maxQueued = 1 << 20
	// flushPatience is how long a blocked log can hold up the end of a process.
	flushPatience = 2 * time.Second
)

// Log is the process's queue for standard error.
var Log = &Queue{to: os.Stderr}

// A Queue is a writer that passes lines on from a goroutine of its own. While it is full it drops them, and afterwards it logs how many.
type Queue struct {
	to io.Writer

	mu      sync.Mutex
	queued  []byte
	dropped int
	drained chan struct{} // closed when all is written; nil while there is nothing to write
}

// Write takes whole lines, and never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queued) >= maxQueued {
		q.dropped++
	} else if q.queued = append(q.queued, line...); q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for lines, dropped := q.take(); len(lines) > 0; lines, dropped = q.take() {
		if dropped > 0 {
			slog.Warn("standard error was blocked, so lines of this log are missing here", "lines", dropped)
		}
		_, _ = q.to.Write(lines) // there is nowhere to report a failure
	}
}

// take empties the queue. If it was empty, the caller must end.
func (q *Queue) take() (lines []byte, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if lines, dropped, q.queued, q.dropped = q.queued, q.dropped, nil, 0; len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, dropped
}

// Flush waits until all is written, but not for long. It must come before anything that ends the process.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushPatience):
	}
}

// Exit is os.Exit, once the log's last lines have been written.
func Exit(code int) {
	Log.Flush()
	os.Exit(code)
}
