package routing

import (
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// When calls pile up for only a few nodes, the cluster is not overloaded, and the cure is to give their partitions other leaders.
// So a router tells such an outlier, which can't see the queue, and puts off refusing its calls. See journal/outliers.md.
const (
	// A node is an outlier if calls pile up for no more than one in outlierAmong.
	outlierAmong = 3
	// Lines don't all begin to grow at once, so the others count sooner.
	othersAfter = liveness.FallsBehindAfter / 2
)

// markOutliers takes the nodes that are watched, and the number in use.
func markOutliers(now time.Duration, watched []*node, inUse int) {
	behind := 0
	for _, n := range watched {
		for i := range n.window.lines {
			if n.window.lines[i].pilesUp(now, othersAfter) {
				behind++
				break
			}
		}
	}
	for _, n := range watched {
		n.window.outlier = outlierAmong*max(behind, 1) <= inUse
	}
}

// fallsBehind reports whether the node is to be told so.
func (w *window) fallsBehind(now time.Duration) bool {
	return w.outlier && w.lines[wire.Line_ORDINARY].pilesUp(now, liveness.FallsBehindAfter)
}

// pilesUp reports whether the line is being cut, or has grown for so long. One that shrinks is a backlog that its node is working off.
func (l *line) pilesUp(now, lasting time.Duration) bool {
	return l.stands || l.length() > standingRoom && l.length() >= l.longest-1 && now-l.since >= lasting
}

// holdsBack reports whether more than a few calls wait that a wider window might serve. If many routers say so, their node has them all try one.
// A surge on a full link loses few packets once it is held back, so any sign of one rules that out.
func (w *window) holdsBack(now time.Duration) bool {
	l := &w.lines[wire.Line_ORDINARY]
	return (l.stands || l.length() > standingRoom) && w.waiting() == l.calls.Len() && (w.surgeUntil == 0 || now >= w.surgeUntil+surgeFoundIn)
}

// hotKeysWait reports whether some do, or are being refused. They would fill a wider window, and with it the link.
func (w *window) hotKeysWait(now time.Duration) bool {
	return now < w.surgeUntil || w.lines[wire.Line_MILDLY_HOT].calls.Len() > 0
}
