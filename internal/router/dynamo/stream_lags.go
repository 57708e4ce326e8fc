package dynamo

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/wire"
)

// lagsReported bounds a report to control.
const lagsReported = 256

// streamLags has, by table, how far behind the slowest consumer was that has read since the last report.
type streamLags struct {
	mu sync.Mutex
	ms map[string]uint64
}

// note takes the age of a page's last record for its consumer's lag, unless the page has caught up.
func (l *streamLags) note(now time.Time, dates *wire.ClockRecord, table string, page stream.Page) {
	var ms int64
	if n := len(page.Records); n > 0 && !page.CaughtUp && !page.Ended {
		ms = max(0, now.UnixMilli()-int64(dates.DateOf(page.Records[n-1].TimestampUs)/1000))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ms == nil {
		l.ms = map[string]uint64{}
	}
	l.ms[table] = max(l.ms[table], uint64(ms))
}

// TakeStreamLags returns the worst since it was last called, in milliseconds.
func (s *Server) TakeStreamLags() map[string]uint64 {
	s.lags.mu.Lock()
	all := s.lags.ms
	s.lags.ms = nil
	s.lags.mu.Unlock()
	worstFirst := slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Compare(all[b], all[a]) })
	for _, table := range worstFirst[min(len(all), lagsReported):] {
		delete(all, table)
	}
	return all
}
