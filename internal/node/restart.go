package node

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"heatsink/internal/node/incarnation"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/disk"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/wait"
)

// A markedDisk follows each sync with its mark, so that the next run can prove the disk to be the latest.
type markedDisk struct {
	store.Engine
	first, boot uint64 // as in the incarnation
	lineage     *wire.Lineage
	foundOld    bool // as this run began
	file        *mark.File
	disproved   chan struct{} // closed once a peer has shown the mark to be out of date

	mu          sync.Mutex
	incarnation *incarnation.Incarnation
	void        bool // no mark may be left any more
}

// beginRun gives the run its boot ID. A store's first is the store's own ID.
func beginRun(engine *disk.Engine, markPath string) (*markedDisk, error) {
	file, last, err := mark.Open(markPath)
	if err != nil {
		return nil, err
	}
	newBoot := engine.ID()
	if !engine.Fresh() {
		newBoot = rand.Uint64N(math.MaxInt64) + 1
	}
	run := incarnation.Begin(engine, last, newBoot)
	old := run.IsOld(engine, last)
	switch {
	case engine.Fresh():
	case old:
		slog.Warn("the disk is an old copy that has yet to catch up, so each replica will ask its peers", "mark", markPath)
	case run.Boot != run.First:
		slog.Info("the mark proves that the disk is the latest")
	default:
		slog.Info("nothing proves that the disk is the latest, so each replica will ask its peers", "mark", markPath)
	}
	d := &markedDisk{Engine: engine, first: run.First, boot: run.Boot, lineage: run.Lineage(engine), file: file, disproved: make(chan struct{}), incarnation: run, foundOld: old}
	d.Sync()
	return d, nil
}

func (d *markedDisk) Sync() {
	d.mu.Lock()
	defer d.mu.Unlock()
	next := d.incarnation.Stamp(d.Engine)
	d.Engine.Sync()
	if !d.void {
		d.file.Set(next)
	}
}

var errDisproved = errors.New("a peer has seen this node run elsewhere, so its mark was out of date and its disk may be an old copy. " +
	"The mark has been cleared: start the node again, and its replicas will ask their peers what they have missed")

// disprove ends the run, since its replicas have taken part as if they had forgotten nothing. The next run has no proof.
func (d *markedDisk) disprove() {
	if d.giveUpMark() {
		close(d.disproved)
	}
}

// giveUpMark clears the mark for good, and reports whether it had stood until then.
func (d *markedDisk) giveUpMark() (stood bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	stood, d.void = !d.void, true
	d.file.Set(nil)
	return stood
}

func (d *markedDisk) trust() {
	d.mu.Lock()
	d.incarnation.Trusted = true
	d.mu.Unlock()
	d.Sync()
}

// remedy follows the reason why a replica waits.
func (n *node) remedy() string { return link.Remedy(n.operatorFolder, n.self.Address) }

// tellOfWait logs a recovery that takes too long to be the usual one, since control may be down and show nothing.
func (n *node) tellOfWait() {
	const usual = 3 * time.Second
	if wait.For(n.life, usual) && n.stats(n.life).Waiting > 0 {
		slog.Warn("not ready", "why", n.ready())
	}
}
