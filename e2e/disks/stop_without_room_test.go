package disks

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// H41: nothing interrupted a write that waited for room, and a start or a stop waits for such writes.
func TestANodeThatWaitsForRoomStopsWhenItIsToldTo(t *testing.T) {
	t.Parallel()
	rig := startOnDisks(t, []int{96, 96, 96}, "--reserve", "4")
	node := rig.Machines.Members(cluster.Node)[0]
	node.Kill()
	Check(t, os.RemoveAll(filepath.Join(node.Dir, "BALLAST"))) // if it has made one yet, giving it up could end the wait
	_, err := fillUp(node)
	Check(t, errors.Join(err, node.Restart(), workload.Until(Patiently(t), func() error {
		if !strings.Contains(node.LogTail(5), "no room at all") {
			return errors.New("it isn't waiting for room")
		}
		return nil
	})))
	if err := node.Stop(); !strings.Contains(node.LogTail(1), "told to stop") {
		t.Errorf("it ended with %v, and its log with:\n%s", err, node.LogTail(3))
	}
}
