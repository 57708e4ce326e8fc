package shard

import (
	"math"
	"testing"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// H1300.
func TestExhaustedDisksShipOnlyATableThatIsBeingDeleted(t *testing.T) {
	st := newShippedStage(t)
	st.write(1)
	st.tell(Conditions{Disk: wire.Fullness_EXHAUSTED}, "a", "b", "c")
	st.run(time.Second)
	if _, err := st.tryShip(2); err != errNoRoom {
		t.Errorf("an ordinary order gets %v", err)
	}
	leader, failure := st.holder(st.leader(0), 0), errNotApplied
	command := &wire.ShipCommand{Line: 1, Lines: []uint64{1}, Window: 1, Round: 3, Cursors: st.cursors}
	leader.s.Ship(st.now, &wire.ShipOrder{Table: leader.name.Table, Last: math.MaxUint64, Command: command, FreesRoom: true}, func(c *partition.Cargo, err error) {
		if failure = err; err == nil {
			c.Close()
		}
	})
	st.actors[st.leader(0)].flush()
	if st.run(time.Second); failure != nil {
		t.Errorf("one that frees room gets %v", failure)
	}
}
