package node

import (
	"errors"
	"sync"
	"sync/atomic"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// The node keeps two records for control, and shows them to a catalog that may be an old copy.
const (
	revocationsKey = string(store.Node) + "revoked"
	depositsKey    = string(store.Node) + "escrow"
)

// A keptRecord is one of them.
type keptRecord[T any, P interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}] struct {
	key    []byte
	saved  atomic.Pointer[T] // as synced
	saving sync.Mutex
}

func (r *keptRecord[T, P]) load(disk store.Reader, key string) {
	r.key = []byte(key)
	value, found := disk.Get(r.key)
	if saved := new(T); found && P(saved).UnmarshalVT(value) == nil {
		r.saved.Store(saved)
	}
}

// update waits for the disk. Only one caller does, since control asks again.
func (r *keptRecord[T, P]) update(disk store.Engine, change func(*T) (*T, error)) *wire.AdminResult {
	if !r.saving.TryLock() {
		return &wire.AdminResult{Error: "an earlier version is still being saved"}
	}
	defer r.saving.Unlock()
	next, err := change(r.saved.Load())
	if err != nil {
		return &wire.AdminResult{Error: err.Error()}
	}
	value, _ := P(next).MarshalVT() // generated code, which can't fail
	batch := disk.NewBatch()
	batch.Set(r.key, value)
	batch.Commit()
	disk.Sync()
	r.saved.Store(next)
	return &wire.AdminResult{Status: wire.AdminResult_OK}
}

func (n *node) keepRevocations(more *wire.Revocations) *wire.AdminResult {
	return n.revoked.update(n.marked, func(held *wire.Revocations) (*wire.Revocations, error) { return held.With(more), nil })
}

func (n *node) keepDeposits(more *wire.Deposits) *wire.AdminResult {
	return n.deposits.update(n.marked, func(held *wire.Deposits) (*wire.Deposits, error) {
		all, ok := held.With(more)
		if !ok || more.ToStore != n.self.Store {
			return nil, errors.New("the deposits are out of date, or are for another store")
		}
		n.level.Join(all.Cluster())
		return all, nil
	})
}
