package node

import (
	"sync/atomic"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// A nodeList is all the cluster's nodes, as control last listed them, and this one's cell. The node has no use for it, but passes
// it on to those who can't ask control, and to a catalog that may be an old copy. It is kept on the disk, since a power cut may leave control down.
type nodeList struct {
	latest  atomic.Pointer[wire.NodeList] // nil until control has sent one
	changed chan struct{}
}

const nodeListKey = string(store.Node) + "nodes"

func (l *nodeList) load(disk store.Reader) {
	l.changed = make(chan struct{}, 1)
	disk.Scan(store.Under([]byte(nodeListKey)), false, func(_, value []byte) bool {
		if list := new(wire.NodeList); list.UnmarshalVT(value) == nil {
			l.latest.Store(list)
		}
		return false
	})
}

func (l *nodeList) set(list *wire.NodeList) {
	l.latest.Store(list)
	wait.Wake(l.changed)
}

func (l *nodeList) save(disk store.Engine) {
	value, _ := l.latest.Load().MarshalVT() // generated code, which can't fail
	batch := disk.NewBatch()
	batch.Set([]byte(nodeListKey), value)
	batch.Commit()
	disk.Sync()
}

// saveNodeList has a goroutine of its own, so that no report waits for the disk.
func (n *node) saveNodeList() {
	for n.life.Err() == nil || len(n.allNodes.changed) > 0 {
		select {
		case <-n.life.Done():
		case <-n.allNodes.changed:
			n.allNodes.save(n.marked)
		}
	}
}
