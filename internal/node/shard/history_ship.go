package shard

import (
	"errors"
	"math"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

var errNoClock = errors.New("a partition's nodes have yet to hear the cluster's clock")

// Ship logs an order's command, and freezes the rows that it asks for. An order without one only asks for the partition's marks.
// It calls done once, now or from a later call.
func (s *Shard) Ship(now time.Duration, order *wire.ShipOrder, done func(*partition.Cargo, error)) {
	s.now = now
	g := s.tables.holder(order.Table, order.First)
	switch {
	case !g.leads():
		done(nil, errNotLeading)
		return
	case order.Command == nil || partition.IsLate(g.replica.State(), order.Command):
		answer := &wire.Shipment{Marks: g.replica.State().History.GetShipping().CloneVT().GetMarks()}
		if order.Command != nil {
			answer.Problem = "a partition has been shipped in a later round"
		}
		done(&partition.Cargo{Shipment: answer}, nil)
		return
	case !order.FreesRoom && !g.replica.AsLeader().HasRoom(wire.Fullness_EXHAUSTED):
		done(nil, errNoRoom)
		return
	}
	must(s.host.Level().Raise(level.PointInTime))
	clock := clockOf(s.host, g.applied())
	if !clock.timed {
		done(nil, errNoClock)
		return
	}
	cmd := order.Command.CloneVT()
	cmd.Generation = g.applied().Generation
	logCommand(g, &wire.Command{Kind: &wire.Command_Ship{Ship: cmd}}, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		lockedUs := uint64(math.MaxUint64)
		for _, lock := range g.lead.locks.current() {
			lockedUs = min(lockedUs, lock.TimestampUs)
		}
		cargo := partition.NewCargo(g.replica.State(), order, lockedUs)
		if cargo.ClockSetting = clock.setting; g.lead.dater.vouchesForAll(g.replica.State()) {
			cargo.Misdatings = nil
		}
		if !cargo.HasRows() {
			done(cargo, nil)
			return
		}
		s.host.afterSync(func() {
			if !g.retired && g.held != nil && cargo.Freeze(s.cfg.Engine, g.replica.State()) {
				done(cargo, nil)
			} else {
				done(nil, errNotApplied)
			}
		})
	})
}
