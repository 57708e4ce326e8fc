package disks

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
)

// startReleased runs the program as deploy/release builds it. Without cgo, Pebble's cache is on Go's heap.
func startReleased(t *testing.T, nodes, cacheMiB, partitions int) *torture.Rig {
	if !Long {
		t.Skip("it takes gigabytes, so it runs only at full size")
	}
	binary := clustertest.Program(t, clustertest.Build{Name: "released", Env: []string{"CGO_ENABLED=0"}})
	flags := map[cluster.Role][]string{cluster.Node: {"--cache", strconv.Itoa(cacheMiB)}, cluster.Control: {"--grace", "1h"}}
	return Start(t, cluster.Config{Binary: binary, Nodes: nodes, Ceiling: 1_000_000, Flags: flags},
		client.Table{ReadBudget: 1_000_000, WriteBudget: 1_000_000, Partitions: partitions, Fixed: true})
}

// callForEach makes one call for each of so many keys, a few at a time, until it succeeds.
func callForEach(t *testing.T, rig *torture.Rig, keys int, call string, fields func(key Fields) Fields) {
	const clients = 8
	var all sync.WaitGroup
	errs := make([]error, clients)
	for c := range clients {
		all.Go(func() {
			for i := c; i < keys && errs[c] == nil; i += clients {
				request := fields(Fields{"S": strconv.Itoa(i)})
				request["TableName"] = Table
				ctx := Patiently(t)
				errs[c] = workload.Until(ctx, func() error { return rig.Operator.Call(ctx, client.Dynamo+call, request, nil) })
			}
		})
	}
	all.Wait()
	Check(t, errors.Join(errs...))
}

// putCompressible spares the disk: items take their full size only in memory.
func putCompressible(t *testing.T, rig *torture.Rig, keys, kib int) {
	piece := make([]byte, 1000)
	rand.Read(piece)
	value := Fields{"B": bytes.Repeat(piece, kib)}
	callForEach(t, rig, keys, "PutItem", func(key Fields) Fields { return Fields{"Item": Fields{"pk": key, "v": value}} })
}

func wantPeakMemoryUnder(t *testing.T, rig *torture.Rig, mib uint64) {
	for _, m := range rig.Machines.Members(cluster.Node) {
		proc, err := procfs.NewProc(m.Pid())
		Check(t, err)
		status, err := proc.NewStatus()
		Check(t, err)
		fmt.Fprintf(t.Output(), "%s has had %d MiB resident\n", m.Name, status.VmHWM>>20)
		if status.VmHWM>>20 >= mib {
			t.Errorf("%s should stay under %d MiB", m.Name, mib)
		}
	}
}

func TestAReleasedNodeThatServesReadsTakesUnderTwiceItsCache(t *testing.T) {
	const cacheMiB, itemKiB = 1024, 32
	const keys = cacheMiB << 10 / itemKiB * 5 / 4
	rig := startReleased(t, 3, cacheMiB, 1)
	putCompressible(t, rig, keys, itemKiB)
	for range 3 {
		callForEach(t, rig, keys, "GetItem", func(key Fields) Fields {
			return Fields{"Key": Fields{"pk": key}, "ProjectionExpression": "pk", "ConsistentRead": true}
		})
	}
	wantPeakMemoryUnder(t, rig, 2*cacheMiB)
}

// catchUp has so many nodes lose a zone, which misses 18 MB of updates in each partition, and returns once it has caught up.
func catchUp(t *testing.T, nodes, cacheMiB, partitions int) *torture.Rig {
	keys := 8 * partitions
	rig := startReleased(t, nodes, cacheMiB, partitions)
	putCompressible(t, rig, keys, 380)
	all := rig.Machines.Members(cluster.Node)
	away := slices.DeleteFunc(slices.Clone(all), func(m *cluster.Member) bool { return m.Zone != all[1].Zone })
	rig.Machines.Down(away...)
	for range 6 {
		callForEach(t, rig, keys, "UpdateItem", func(key Fields) Fields {
			return Fields{"Key": Fields{"pk": key}, "UpdateExpression": "ADD n :one", "ExpressionAttributeValues": Fields{":one": Fields{"N": "1"}}}
		})
	}
	Check(t, rig.Machines.Up(away...))
	Check(t, rig.Machines.AwaitReady(Patiently(t), away...))
	began := time.Now()
	Check(t, rig.AwaitHealth(Patiently(t)))
	t.Logf("it caught up in %v", time.Since(began))
	return rig
}

// Each partition that catches up holds entries in memory, on its leader and on its follower, so their sum must be bounded.
func TestACatchUpOfManyPartitionsTakesUnderThreeTimesTheCache(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	const cacheMiB = 256
	wantPeakMemoryUnder(t, catchUp(t, 3, cacheMiB, 192), 3*cacheMiB)
}

func TestAZoneThatIsTenTimesAsFarBehindCatchesUpInTheSameMemory(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	const cacheMiB, besideCacheMiB = 32, 384
	for _, partitions := range []int{24, 240} {
		t.Run(strconv.Itoa(partitions), func(t *testing.T) {
			wantPeakMemoryUnder(t, catchUp(t, 6, cacheMiB, partitions), cacheMiB+besideCacheMiB)
		})
	}
}
