package node

import (
	"errors"
	"sync"

	"heatsink/internal/node/incarnation"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// A witness remembers the latest run that it has seen at each address, and so can tell if a later one's proof is false.
// It keeps that on the disk, to know it after a restart too. An old copy does no harm: no earlier run disproves a true mark.
type witness struct {
	changed chan struct{}

	mu   sync.Mutex
	runs map[string]*seenRun
}

type seenRun struct {
	lineage   *wire.Lineage
	unsaved   bool
	disproved uint64 // the boot of one that has come since
}

// seenKeys is followed by an address.
const seenKeys = string(store.Node) + "seen"

func (w *witness) load(disk store.Reader) {
	w.changed, w.runs = make(chan struct{}, 1), map[string]*seenRun{}
	disk.Scan(store.Under([]byte(seenKeys)), false, func(key, value []byte) bool {
		if lineage := new(wire.Lineage); lineage.UnmarshalVT(value) == nil {
			w.runs[string(key[len(seenKeys):])] = &seenRun{lineage: lineage}
		}
		return true
	})
}

var errFalseProof = errors.New("the sender has run elsewhere since its mark was left")

// admit takes the first batch of a stream.
func (w *witness) admit(hello *wire.PeerBatch) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	from := hello.Sender
	switch seen := w.runs[from.Address]; {
	case seen != nil && incarnation.Disproves(seen.lineage, hello.Lineage, from.Boot):
		seen.disproved = from.Boot
		return errFalseProof
	case len(hello.Lineage.GetOrigins()) == 0: // such a run disproves no other
	case seen == nil || !seen.lineage.EqualVT(hello.Lineage):
		w.runs[from.Address] = &seenRun{lineage: hello.Lineage, unsaved: true}
		wait.Wake(w.changed)
	}
	return nil
}

func (w *witness) disprovedAt(address string) (boot uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if seen := w.runs[address]; seen != nil {
		return seen.disproved
	}
	return 0
}

// save makes what has been seen durable. It holds no lock while it waits for the disk, since pings need that lock.
func (w *witness) save(disk store.Engine) {
	unsaved := map[string]*wire.Lineage{}
	w.mu.Lock()
	for address, seen := range w.runs {
		if seen.unsaved {
			unsaved[address], seen.unsaved = seen.lineage, false
		}
	}
	w.mu.Unlock()
	if len(unsaved) == 0 {
		return
	}
	batch := disk.NewBatch()
	for address, lineage := range unsaved {
		value, _ := lineage.MarshalVT() // generated code, which can't fail
		batch.Set([]byte(seenKeys+address), value)
	}
	batch.Commit()
	disk.Sync()
}

func (n *node) saveWitnessed() {
	for n.life.Err() == nil {
		select {
		case <-n.life.Done():
		case <-n.witness.changed:
		}
		n.witness.save(n.marked)
	}
}
