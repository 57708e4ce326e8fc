package e2etest

import (
	"bytes"
	"errors"
	"testing"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/disk"
	"heatsink/internal/sys/secrets"
)

// Plant restarts a node with other items than its log gave it, in a store that passes every check of its own.
// Change is given each stored row, and returns what is to be there instead, or nil for nothing.
func Plant(t *testing.T, c *cluster.Cluster, node *cluster.Member, change func(row []byte) []byte) {
	t.Helper()
	keys, err := secrets.Load(c.Secrets(), secrets.Node)
	Check(t, errors.Join(err, node.Stop()))
	engine, err := disk.Open(disk.Options{Dir: node.Dir, Address: node.Address, Cluster: keys.ClusterID, Cache: 64 << 20})
	Check(t, err)
	batch := engine.NewBatch()
	engine.Scan(store.Under(store.Items.Key()), false, func(key, row []byte) bool {
		if next := change(bytes.Clone(row)); next == nil {
			batch.Delete(key)
		} else if !bytes.Equal(next, row) {
			batch.Set(key, next)
		}
		return true
	})
	batch.Commit()
	engine.Sync()
	Check(t, errors.Join(engine.Close(), node.Start()))
}
