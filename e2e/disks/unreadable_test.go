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

func awaitLine(t *testing.T, m *cluster.Member, says string) {
	t.Helper()
	Check(t, workload.Until(Patiently(t), func() error {
		if !strings.Contains(m.LogTail(1000), says) {
			return errors.New(m.Name + " hasn't logged: " + says)
		}
		return nil
	}))
}

// makeUnreadable puts a link to itself in place of each manifest, so that every call on it fails with an error from the system.
func makeUnreadable(t *testing.T, m *cluster.Member) (mend func()) {
	manifests, err := filepath.Glob(filepath.Join(m.Dir, "data", "MANIFEST-*"))
	Check(t, err)
	kept := func(path string) string { return filepath.Join(m.Dir, filepath.Base(path)) }
	for _, path := range manifests {
		Check(t, errors.Join(os.Rename(path, kept(path)), os.Symlink(path, path)))
	}
	return func() {
		for _, path := range manifests {
			Check(t, os.Rename(kept(path), path))
		}
	}
}

// H52: on each node this looks just like a bad sector. It passes on one of them, and lasts on the other.
func TestAnUnreadableStoreIsKeptUntilTheClusterCanDoWithoutIt(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	putKept(t, rig, Table)
	Check(t, rig.AwaitHealth(Patiently(t)))
	two, mend := ms.Members(cluster.Node)[:2], func() {}
	for _, m := range two {
		ms.Down(m)
		mend = makeUnreadable(t, m)
		Check(t, errors.Join(m.Start(), awaitExit(Patiently(t), ms, m)))
		ms.Pardon(m)
	}
	Check(t, ms.Up(two...))
	for _, m := range two {
		awaitLine(t, m, "the store is kept")
	}
	mend()
	Check(t, readsBackKept(Patiently(t), rig, Table))
	awaitLine(t, two[0], "setting the store aside")
	Check(t, rig.AwaitHealth(Patiently(t)))
}
