package dispatch

import (
	"time"

	"heatsink/internal/router/routing"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// Gate returns the one in its Options.
func (d *Dispatcher) Gate() *level.Gate { return d.gate }

// Transact is routing.Coordinator.Run, and answers as Table.Send does.
func (d *Dispatcher) Transact(tables []*Table, requests []*wire.Request, digest uint64, deadline time.Time, gone func() bool, answer func(*wire.Reply)) {
	states := make([]*routing.Table, len(tables))
	for i, t := range tables {
		states[i] = t.state
	}
	d.do(func(now time.Duration) {
		d.router.Transactions.Run(now, states, requests, digest, deadline.Sub(d.started), gone, answer)
	})
}
