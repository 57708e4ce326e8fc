package dispatch

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"heatsink/internal/router/routing"
	"heatsink/internal/sys/wait"
)

// One line sums up setbackSpan, and gives the details of so many nodes and causes at most.
const setbackSpan, setbacksDetailed = time.Second, 5

// LogSetbacks says where and why requests were refused or kept waiting, until the context ends. In calm it says nothing.
func (d *Dispatcher) LogSetbacks(ctx context.Context) {
	for wait.For(ctx, setbackSpan) {
		now := d.enter()
		all := d.router.Setbacks.Take()
		d.leave(now)
		if len(all) > 0 {
			slog.Warn("requests were refused or kept waiting", describeSetbacks(all)...)
		}
	}
}

func describeSetbacks(all []*routing.Setback) (attrs []any) {
	totals := map[routing.Cause]int{}
	for _, s := range all {
		totals[s.Cause] += s.Count
	}
	for _, cause := range slices.Sorted(maps.Keys(totals)) {
		attrs = append(attrs, string(cause), totals[cause])
	}
	var details []string
	for _, s := range all[:min(len(all), setbacksDetailed)] {
		details = append(details, fmt.Sprintf("node=%s cause=%s count=%d longest_ms=%d table=%x hash=%x window=%d waiting=%d delay_ms=%d aim_ms=%d lateness_ms=%d",
			s.Node, s.Cause, s.Count, s.Longest.Milliseconds(), s.Table, s.Hash, s.Window, s.Waiting, s.Delay.Milliseconds(), s.Aim.Milliseconds(), s.Lateness.Milliseconds()))
	}
	return append(attrs, "most", strings.Join(details, "; "))
}
