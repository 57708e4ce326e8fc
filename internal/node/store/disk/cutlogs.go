package disk

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"heatsink/internal/node/store"
)

// maxCutLogs is more than a node has replicas. What doesn't fit is freed by ordinary compactions, later.
const maxCutLogs = 1 << 16

// cutLogs are the spans that have been deleted from replicas' logs, and may still take room. Logs are cut all the
// time, and the writes that follow set off the compactions that free them. So these wait until the disk is full.
type cutLogs struct {
	wanted chan struct{}

	mu    sync.Mutex
	byLog map[string]store.Span // one span that covers all of a log's cuts
}

func (c *cutLogs) add(span store.Span) {
	log := string(span.Start[:min(len(span.Start), logPrefixBytes)])
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier, ok := c.byLog[log]; ok {
		span.Start = slices.MinFunc([][]byte{span.Start, earlier.Start}, bytes.Compare)
		span.End = slices.MaxFunc([][]byte{span.End, earlier.End}, bytes.Compare)
	} else if len(c.byLog) >= maxCutLogs {
		return
	}
	if c.byLog == nil {
		c.byLog = map[string]store.Span{}
	}
	c.byLog[log] = span
}

// logPrefixBytes is how much of an entry's key names its table and partition.
var logPrefixBytes = len(store.Log.Key(0, 0))

func (c *cutLogs) take() []store.Span {
	c.mu.Lock()
	defer c.mu.Unlock()
	spans := slices.Collect(maps.Values(c.byLog))
	c.byLog = nil
	return spans
}

// freeLoop compacts cut logs away while the disk is full. It leaves an exhausted disk
// alone, since a flush there could take the last room, which votes need.
func (c *cutLogs) freeLoop(ctx context.Context, e *Engine) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wanted:
		}
		spans := c.take()
		e.history.extent() // a span is added just before its deletion is committed, and this waits for that
		for _, span := range spans {
			if ctx.Err() != nil || !e.room.full.Load() || e.Exhausted() || e.scheduler.resting.Load() {
				c.add(span)
			} else if err := e.compact(ctx, span); isNoRoom(err) {
				c.add(span)
			} else if err != nil && ctx.Err() == nil {
				slog.Warn("a log's old entries could not be freed yet", "err", err)
			}
		}
	}
}
