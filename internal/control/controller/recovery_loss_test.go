package controller

import (
	"testing"
	"time"
)

func TestNodesAreToldIfADeletedTableMayHaveLeftTransactionsUnfinished(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := newWorld(t, 4)
		id := w.activeTable("pool", 1).Id
		if holders := w.holders(w.groups[0]); lost {
			setDown(true, holders...)
			w.run(2 * silence)
			w.declareLost(holders...)
		}
		w.must(w.DeleteTable(w.clock, w.call(), "pool"))
		w.run(time.Second)
		for _, h := range w.hosts {
			if lost && !h.down && !h.dropped[id] {
				t.Error("no node can tell a lock that its anchor is gone")
			}
		}
		if w.failOver(); !w.tables.deleted(id) || w.tables.dropOrder(id).OutcomesLost != lost {
			t.Errorf("with lost disks: %v, the tombstone is %v", lost, w.tables.tombstones[id])
		}
	}
}
