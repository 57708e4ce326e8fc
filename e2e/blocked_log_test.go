//go:build linux

package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// Every process logs to a pipe that is full, and that nobody reads.
func TestAClusterServesThroughAFailoverThoughNoLogCanBeWritten(t *testing.T) {
	t.Parallel()
	rig, all := StartDirect(t, cluster.Config{Controls: 1, Nodes: 3, Routers: 1, Ceiling: RoomyCeiling}, Roomy)
	pipe := filepath.Join(t.TempDir(), "pipe")
	Check(t, unix.Mkfifo(pipe, 0o600))
	fd, err := unix.Open(pipe, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	Check(t, err)
	defer unix.Close(fd)
	for err == nil {
		_, err = unix.Write(fd, make([]byte, 4096))
	}
	members := slices.Concat(all.Members(cluster.Control), all.Members(cluster.Node), all.Members(cluster.Router))
	defer cluster.Each(members, (*cluster.Member).Kill)
	cluster.Each(members, (*cluster.Member).Kill)
	for _, m := range members {
		file := m.Log
		m.Log = pipe
		err := m.Start()
		m.Log = file // which a failure's report reads
		Check(t, err)
	}
	ctx := Patiently(t)
	write := func() error { return Send(rig.Operator, 0, "PutItem", "", Put("key", `{"N":"1"}`)).Err() }
	Check(t, all.WaitReady(ctx))
	Check(t, workload.Until(ctx, write))

	partition, err := rig.Locate(ctx, Table, 0)
	Check(t, err)
	nodes := all.Members(cluster.Node)
	nodes[max(0, slices.IndexFunc(nodes, func(m *cluster.Member) bool { return m.Address == partition.Leader }))].Kill()
	Check(t, workload.Until(ctx, write))
}
