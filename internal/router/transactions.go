package router

import (
	"time"

	"heatsink/internal/router/dispatch"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
)

// Transact implements dynamo.Backend.
func (b *backend) Transact(tables []dynamo.Table, requests []*wire.Request, digest uint64, deadline time.Time, gone func() bool, answer func(*wire.Reply)) {
	routed := make([]*dispatch.Table, len(tables))
	for i, t := range tables {
		t.(*table).markIfAnnounced(requests[i])
		requests[i].Digest = wire.WriteDigest([]byte(t.Meta().Name))
		routed[i] = t.(*table).Table
	}
	b.dispatcher.Transact(routed, requests, digest, deadline, gone, answer)
}
