package router

import (
	"net"
	"os"
	"sync"
	"time"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

// reportedTop is how many of the worst tables, of the busiest and of the hottest keys a report lists.
// It keeps a report near 40 KB, however many are in use.
const reportedTop = 256

// shownTop is the same for a screen.
const shownTop = 10

// takeTraffic returns what clients have been told since the last call, and where they wait for a leader.
// Those that wait won't have an answer to count for some seconds yet.
func (ts *tables) takeTraffic() *wire.Traffic {
	sum := ts.meter.Take()
	if leaderless := ts.dispatcher.Leaderless(longElection); len(leaderless) > 0 {
		ts.mu.RLock()
		for name, t := range ts.known {
			if n := leaderless[t.Table]; n > 0 {
				sum.Leaderless(name, n)
			}
		}
		ts.mu.RUnlock()
	}
	return sum.Top(reportedTop)
}

// recentTraffic keeps what the last report took, for operators who look while control doesn't hear reports.
type recentTraffic struct {
	source func() *wire.Traffic

	mu    sync.Mutex
	since time.Time
	last  *wire.Traffic
	span  time.Duration // that it was counted over
}

func (r *recentTraffic) take() *wire.Traffic {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last, r.span, r.since = r.source(), time.Since(r.since), time.Now()
	return r.last
}

func (r *recentTraffic) rates() *wire.Traffic {
	r.mu.Lock()
	defer r.mu.Unlock()
	var sum traffic.Sum
	if r.span > 0 {
		sum.Add(r.last, 1/r.span.Seconds())
	}
	return sum.Top(shownTop)
}

// longElection is far longer than requests wait through a split or a handover.
const longElection = 250 * time.Millisecond

// nameOf returns what a router is listed as. All that listen on every interface would have the same address.
func nameOf(address string) string {
	host, port, err := net.SplitHostPort(address)
	if name, _ := os.Hostname(); err == nil && name != "" && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return net.JoinHostPort(name, port)
	}
	return address
}
