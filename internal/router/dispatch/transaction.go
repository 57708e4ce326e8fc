package dispatch

import (
	"time"

	"heatsink/internal/router/routing"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// Allows reports whether the cluster is known to have reached a level.
func (d *Dispatcher) Allows(l level.Level) bool { return d.gate.Allows(l) }

// HearLevel takes control's word of the cluster's level. If this build doesn't support that, its next report to control stops it.
func (d *Dispatcher) HearLevel(l level.Level) { _ = d.gate.Raise(l) }

// Transact is routing.Coordinator.Run, and answers as Table.Send does. It needs level.Transactions.
func (d *Dispatcher) Transact(tables []*Table, requests []*wire.Request, deadline time.Time, gone func() bool, answer func(*wire.Reply)) {
	states := make([]*routing.Table, len(tables))
	for i, t := range tables {
		states[i] = t.state
	}
	now := d.enter()
	defer d.leave(now)
	d.router.Transactions.Run(now, states, requests, deadline.Sub(d.started), gone, answer)
}
