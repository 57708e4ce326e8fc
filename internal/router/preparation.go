package router

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// Send implements dynamo.Table. It marks the requests of announced keys, so that they give way here too when links are full.
// A router that has missed an announcement loses only that: leaders have their own copy.
func (t *table) Send(req *wire.Request, deadline time.Time, gone func() bool, answer func(*wire.Reply)) {
	t.markIfAnnounced(req)
	t.Table.Send(req, deadline, gone, answer)
}

func (t *table) markIfAnnounced(req *wire.Request) {
	event := t.latest.Load().Preparation
	req.Announced = event != nil && event.Names(t.date().UnixMilli(), req)
}

// heardOfChange fetches a table's new preparation, indexes or streams now, since control may be down when they are wanted.
func (ts *tables) heardOfChange(change *wire.TableChange) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if l := ts.loads[change.Name]; l != nil {
		l.doubted = true
	}
	t := ts.known[change.Name]
	if t == nil {
		return
	}
	if known := t.latest.Load(); known.Preparation.Digest() != change.Preparation || wire.IndexesDigest(known.GlobalIndexes) != change.GlobalIndexes ||
		known.Streams.Digest() != change.Streams {
		ts.recheckSoon(t)
	}
}
