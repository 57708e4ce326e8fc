package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/node/store"
)

// awaitComparison waits until every partition is healthy and has compared its replicas, and wants so many of them disputed.
func (c caller) awaitComparison(disputed float64) {
	c.t.Helper()
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		s := c.must("Heatsink.DescribeCluster", Fields{})
		if dig(s, "UnhealthyPartitions") != 0.0 || dig(s, "UncomparedPartitions") != 0.0 || dig(s, "DisputedPartitions") != disputed {
			return fmt.Errorf("the cluster is %v", s)
		}
		return nil
	}))
}

// Release 0.2 didn't chain its writes, so its store with a gap is the same as one that never made them. Only the other replicas can show it.
func TestAGapAmongUnchainedWritesIsNoticed(t *testing.T) {
	t.Parallel()
	r := releases[slices.IndexFunc(releases, func(r release) bool { return r.commit == "c80e2ca" })]
	dir := r.unpack(t)
	db, err := pebble.Open(filepath.Join(dir, "node-0", "data"), &pebble.Options{})
	Check(t, err)
	all := store.Under(store.Items.Key())
	items, err := db.NewIter(&pebble.IterOptions{LowerBound: all.Start, UpperBound: all.End})
	Check(t, err)
	var lost []byte
	for items.First(); items.Valid() && lost == nil; items.Next() {
		if bytes.Contains(items.Value(), []byte("player-")) {
			lost = bytes.Clone(items.Key())
		}
	}
	if lost == nil {
		t.Fatal("the fixture has no such item")
	}
	Check(t, errors.Join(items.Close(), db.Delete(lost, pebble.Sync), db.Close()))

	callerOf(t, clustertest.Start(t, r.config(t, dir)), 0).awaitComparison(1)
}
