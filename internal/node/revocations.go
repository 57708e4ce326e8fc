package node

import (
	"sync"
	"sync/atomic"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// revocations are the access keys that control has revoked. The node has no use for them, but tells a catalog that may be an old copy.
type revocations struct {
	saved  atomic.Pointer[wire.Revocations] // as synced
	saving sync.Mutex
}

const revocationsKey = string(store.Node) + "revoked"

func (r *revocations) load(disk store.Reader) {
	value, found := disk.Get([]byte(revocationsKey))
	if saved := new(wire.Revocations); found && saved.UnmarshalVT(value) == nil {
		r.saved.Store(saved)
	}
}

// keep waits for the disk. Only one caller does, since control asks again.
func (r *revocations) keep(disk store.Engine, more *wire.Revocations) *wire.AdminResult {
	if !r.saving.TryLock() {
		return &wire.AdminResult{Error: "earlier revocations are still being saved"}
	}
	defer r.saving.Unlock()
	all := r.saved.Load().With(more)
	value, _ := all.MarshalVT() // generated code, which can't fail
	batch := disk.NewBatch()
	batch.Set([]byte(revocationsKey), value)
	batch.Commit()
	disk.Sync()
	r.saved.Store(all)
	return &wire.AdminResult{Status: wire.AdminResult_OK}
}
