package disks

import (
	"syscall"
	"testing"

	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
)

// H66: the watch for stalls ended with the handover, and the rest of a stop waits for the disk.
func TestANodeThatIsToldToStopStillGivesUpOnAStalledDisk(t *testing.T) {
	t.Parallel()
	if !Long {
		t.Skip("it takes over half a minute")
	}
	rig, traps := StartTrapped(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	_, followers := LeaderOf(t, rig)
	node := followers[0]
	traps[node].HangSyncs()
	defer traps[node].MendSyncs()
	Check(t, EveryRouterWrites(Patiently(t), rig))
	Check(t, awaitComplaint(Patiently(t), node, "stalled"))
	Check(t, syscall.Kill(node.Pid(), syscall.SIGTERM))
	awaitLine(t, node, "has not answered for too long")
	Check(t, awaitExit(Patiently(t), rig.Machines, node))
	rig.Machines.Pardon(node)
}
