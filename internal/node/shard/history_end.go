package shard

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// endPatience is how long one order waits for locks. Control repeats it.
const endPatience = time.Second

// configure logs a table's settings. Those that end its history first wait for the locks that are held now: a transaction
// is acknowledged before its locked items are written, and one that was acknowledged before its stream was disabled must be in it whole.
func (c adminCall) configure(g *group, settings *wire.Settings) {
	st, cmd := g.replica.State(), &wire.Command{Kind: &wire.Command_Settings{Settings: settings}}
	if st.Settings.History.GetShards() == 0 || settings.History.GetShards() > 0 || settings.Deleted {
		c.log(g, cmd)
		return
	}
	generation, lead := st.Desc.Generation, g.lead
	unlocked := func(gone bool) {
		// A merge would bring in locks that nobody has waited for.
		if desc := g.replica.State().Desc; gone && g.leads() && g.lead == lead && desc.Generation == generation && desc.Merge == nil {
			g.s.runQueue.add(g)
			c.log(g, cmd)
		} else {
			c.conclude(errLocked)
		}
	}
	switch {
	case !g.replica.AsLeader().Established():
		c.conclude(errNotApplied)
	case !lead.locks.await(nil, keyspace.All, g.s.now+endPatience, func(gone bool) { g.s.host.afterSync(func() { unlocked(gone) }) }):
		unlocked(true)
	}
}
