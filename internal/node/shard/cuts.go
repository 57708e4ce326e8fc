package shard

import (
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A cutter moves a leader's partition on to the cuts that its writes call for, one at a time. See partition/cuts.go.
type cutter struct {
	l       *leadership
	logging bool
	waiting []*call // for that entry
}

// cutCommand also raises the node's level, since a cut may be the first that it hears of that.
func cutCommand(gate *level.Gate, cut *wire.Cut) *wire.Command {
	must(gate.Raise(level.BackupCuts))
	return &wire.Command{Kind: &wire.Command_Cut{Cut: cut}}
}

// delays reports whether it has taken a step that can't be evaluated until a cut has been logged.
func (k *cutter) delays(c *call) bool {
	l := k.l
	cut := partition.CutAwaited(l.g.replica.State().Cuts, c.req.Step)
	if cut == nil || c.told || !l.open() {
		return false
	}
	if k.log(cut) {
		c.rest(l.s)
		k.waiting = append(k.waiting, c)
	} else {
		l.s.reply(c, askAgain(), 0)
	}
	return true
}

// yieldRoom comes before a delete from full disks, which would free nothing while old rows are kept. The backup that needs them is told so.
func (k *cutter) yieldRoom() {
	r := k.l.g.replica
	for _, cut := range r.State().Cuts {
		if cut.IsKept() && !r.AsLeader().HasRoom(wire.Fullness_FULL) && !r.AsLeader().OthersHaveRoom() {
			k.log(cut.At(wire.Cut_RELEASED))
		}
	}
}

// log reports whether that cut, or another, is on its way.
func (k *cutter) log(cut *wire.Cut) bool {
	if !k.logging {
		k.logging = k.l.command(cutCommand(k.l.s.host.Level(), cut), func(bool) {
			waiting := k.waiting
			k.logging, k.waiting = false, nil
			k.l.reroute(waiting)
		})
	}
	return k.logging
}
