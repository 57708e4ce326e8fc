package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestNodesWithManyReplicasElectLeadersAfterARestart(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H1023", shown) {
		play(t, "limits/many_replicas_never_settle.py")
	}
}

func TestARestoreThatDoesNotFitLeavesRoomForOtherTablesWrites(t *testing.T) {
	replay(t, "limits/restore_fills_the_disks.py")
}

func TestARestoredTablesIndexesLeaveRoomForOtherTablesWrites(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H1510", shown) {
		play(t, "limits/restore_fills_the_disks.py", "--indexes")
	}
}
