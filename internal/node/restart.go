package node

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"heatsink/internal/node/incarnation"
	"heatsink/internal/node/shard"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/disk"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/wait"
)

// A markedDisk follows each sync with its mark, so that the next run can prove the disk to be the latest.
type markedDisk struct {
	store.Engine
	first, boot uint64 // as in the incarnation
	file        *mark.File

	mu          sync.Mutex
	incarnation *incarnation.Incarnation
}

// beginRun gives the run its boot ID. A store's first is the store's own ID.
func beginRun(engine *disk.Engine, markPath string, trust bool) (*markedDisk, error) {
	file, last, err := mark.Open(markPath)
	if err != nil {
		return nil, err
	}
	newBoot := engine.ID()
	if !engine.Fresh() {
		newBoot = rand.Uint64N(math.MaxInt64) + 1
	}
	run := incarnation.Begin(engine, last, newBoot)
	run.Trusted = run.Trusted || trust
	switch {
	case engine.Fresh():
	case run.Boot != run.First:
		slog.Info("the mark proves that the disk is the latest")
	case !trust:
		slog.Info("nothing proves that the disk is the latest, so each replica will ask its peers", "mark", markPath)
	}
	d := &markedDisk{Engine: engine, first: run.First, boot: run.Boot, file: file, incarnation: run}
	d.Sync()
	return d, nil
}

func (d *markedDisk) Sync() {
	d.mu.Lock()
	defer d.mu.Unlock()
	next := d.incarnation.Stamp(d.Engine)
	d.Engine.Sync()
	d.file.Set(next)
}

func (d *markedDisk) trust() {
	d.mu.Lock()
	d.incarnation.Trusted = true
	d.mu.Unlock()
	d.Sync()
}

// TrustDisk ends every replica's wait for its peers, on an operator's word.
func (n *node) TrustDisk(ctx context.Context, _ *wire.Empty) (*wire.DiskTrusted, error) {
	waiting := n.stats(ctx).Waiting
	slog.Warn("an operator has vouched for the disk", "replicas_waiting", waiting)
	n.marked.trust()
	n.changeConditions(func(c *shard.Conditions) { c.TrustDisk = true })
	alive, _ := n.mesh.census()
	return &wire.DiskTrusted{WasWaiting: waiting > 0, Others: append(alive, n.cfg.Control...)}, nil
}

// remedy follows the reason why a replica waits.
func (n *node) remedy() string { return wire.TrustAdvice(n.cfg.Secrets, n.self.Address) }

// tellOfWait logs a recovery that takes too long to be the usual one, since control may be down and show nothing.
func (n *node) tellOfWait() {
	const usual = 3 * time.Second
	if wait.For(n.life, usual) && n.stats(n.life).Waiting > 0 {
		slog.Warn("not ready", "why", n.ready())
	}
}
