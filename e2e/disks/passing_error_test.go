package disks

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// The path to two nodes' disks is lost for a moment, as with a SAN or a cloud's volumes. No synced byte is harmed.
func TestAPassingIOErrorOnTwoNodesLosesNoTable(t *testing.T) {
	t.Parallel()
	rig, traps := StartTrapped(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	putKept(t, rig, Table)
	_, followers := LeaderOf(t, rig)
	for _, m := range followers {
		traps[m].FailSyncs(syscall.EIO)
	}
	var a client.Answer
	rig.Operator.Send(client.Request{Target: client.Dynamo + "PutItem", Body: []byte(Put("other", `{"N":"1"}`))}, &a)
	for _, m := range followers {
		Check(t, awaitExit(Patiently(t), ms, m))
		traps[m].MendSyncs()
	}
	Check(t, ms.Up(followers...))
	if err := readsBackKept(Patiently(t), rig, Table); err != nil {
		t.Fatalf("all three nodes are up, and their disks work: %v", err)
	}
}

// These are the steps of "Putting a damaged store back" in docs/runbooks/disks.md.
func TestStoresThatWereSetAsideCanBePutBack(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	putKept(t, rig, Table)
	Check(t, rig.AwaitHealth(Patiently(t)))
	two := ms.Members(cluster.Node)[:2]
	for _, m := range two {
		ms.Down(m)
		Check(t, os.WriteFile(filepath.Join(m.Dir, "DAMAGED"), []byte("a block failed its checksum"), 0o600))
	}
	Check(t, ms.Up(two...))
	wait.For(t.Context(), 5*time.Second) // until everybody has heard of the new stores
	for _, m := range two {
		ms.Down(m)
		data := filepath.Join(m.Dir, "data")
		aside, _ := filepath.Glob(filepath.Join(m.Dir, "damaged-*"))
		if len(aside) != 1 {
			t.Fatalf("%s has set aside %q", m.Name, aside)
		}
		Check(t, errors.Join(os.Rename(data, data+".new"), os.Rename(aside[0], data)))
	}
	Check(t, ms.Up(two...))
	Check(t, readsBackKept(Patiently(t), rig, Table))
	Check(t, rig.AwaitHealth(Patiently(t)))
}

// The store takes 55% of its disk.
func TestAStoreThatIsSetAsideLeavesRoomForItsRefill(t *testing.T) {
	if !Long {
		t.Skip("its disks take over a GiB of memory, so it runs only at full size")
	}
	t.Parallel()
	rig := startOnDisks(t, []int{512, 512, 512}, "--reserve", "48")
	ms, ctx := rig.Machines, Patiently(t)
	Check(t, rig.AddTable(ctx, client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 100_000, Partitions: 8, Fixed: true}))
	put := hoarder(rig, 256)
	for range 4 * 280 {
		Check(t, workload.Until(ctx, put))
	}
	Check(t, rig.AwaitHealth(ctx))
	m := ms.Members(cluster.Node)[0]
	ms.Down(m)
	tables, _ := filepath.Glob(filepath.Join(m.Dir, "data", "*.sst"))
	Check(t, errors.Join(os.Remove(tables[len(tables)/2]), ms.Up(m)))
	wait.For(ctx, 5*time.Second) // until control has heard of the new store
	if !strings.Contains(m.LogTail(1000), "setting the store aside") {
		t.Skip("nothing needed the file that was lost")
	}
	if err := rig.AwaitHealth(Patiently(t)); err != nil {
		t.Fatalf("%v\n%s", err, m.LogTail(3))
	}
}

// The stores that took the place of the two hold a table by now. Were both replaced at once, that would lose its majority instead.
func TestStoresArePutBackInTurnWhenTheirSuccessorsHoldData(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	putKept(t, rig, Table)
	Check(t, rig.AwaitHealth(Patiently(t)))
	two := ms.Members(cluster.Node)[:2]
	for _, m := range two {
		ms.Down(m)
		Check(t, os.WriteFile(filepath.Join(m.Dir, "DAMAGED"), []byte("a block failed its checksum"), 0o600))
	}
	Check(t, ms.Up(two...))
	wait.For(t.Context(), 5*time.Second) // until everybody has heard of the new stores
	later := client.Table{Name: "later", ReadBudget: 100, WriteBudget: 100, Partitions: 2, Fixed: true}
	Check(t, rig.AddTable(Patiently(t), later))
	putKept(t, rig, later.Name)
	for _, m := range two {
		ctx := Patiently(t)
		Check(t, workload.Until(ctx, func() error {
			partitions, err := rig.Describe(ctx, later.Name)
			if slices.ContainsFunc(partitions, func(p client.Partition) bool { return !p.Healthy }) {
				return errors.New("the later table is a replica short")
			}
			return err
		}))
		ms.Down(m)
		data := filepath.Join(m.Dir, "data")
		aside, _ := filepath.Glob(filepath.Join(m.Dir, "damaged-*"))
		if len(aside) != 1 {
			t.Fatalf("%s has set aside %q", m.Name, aside)
		}
		Check(t, errors.Join(os.Rename(data, data+".new"), os.Rename(aside[0], data), ms.Up(m)))
		wait.For(ctx, 5*time.Second) // until control has heard of the store
	}
	Check(t, errors.Join(readsBackKept(Patiently(t), rig, Table), readsBackKept(Patiently(t), rig, later.Name)))
	Check(t, rig.AwaitHealth(Patiently(t)))
}
