package backups

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A past is what one cluster has shipped, by the names of its tables. It never changes.
type past struct {
	manifest *wire.ShippingManifest
	byName   map[string][]*wire.ShippedTable // the oldest first
	own      bool
	summary  func() *wire.ClusterPast
}

func pastOf(manifest *wire.ShippingManifest, own bool) *past {
	p := &past{manifest, map[string][]*wire.ShippedTable{}, own, nil}
	p.summary = sync.OnceValue(p.sumUp)
	for _, t := range manifest.GetTables() {
		p.byName[t.Table.GetName()] = append(p.byName[t.Table.GetName()], t)
	}
	for _, tables := range p.byName {
		slices.SortFunc(tables, func(a, b *wire.ShippedTable) int { return cmp.Compare(a.Table.GetCreatedMs(), b.Table.GetCreatedMs()) })
	}
	return p
}

func (p *past) sumUp() *wire.ClusterPast {
	sum := &wire.ClusterPast{Line: p.manifest.GetLine(), Own: p.own, Needs: shipped.NeededLines(p.manifest)}
	for name := range p.byName {
		if p.has(name) {
			sum.Tables, sum.LatestS = sum.Tables+1, max(sum.LatestS, p.latestOf(name))
		}
	}
	return sum
}

// has leaves out a table that is listed only because it ended with nothing to restore.
func (p *past) has(name string) bool {
	return slices.ContainsFunc(p.byName[name], func(t *wire.ShippedTable) bool { return isLive(t) || len(t.Windows) > 0 })
}

func isLive(t *wire.ShippedTable) bool { return t.Ending == wire.ShippedTable_NOT_ENDED }

// latestOf returns the last second to which a table of that name can be restored, or zero.
func (p *past) latestOf(name string) (second int64) {
	for _, t := range p.byName[name] {
		for _, w := range shipped.Windows(t) {
			second = max(second, w.To)
		}
	}
	return second
}

// includes reports whether that round of a line is part of this past. Once a copy has left a line, the later rounds are the original's alone.
func (p *past) includes(line, round uint64) bool {
	return p.manifest.GetLine() == line || slices.ContainsFunc(p.manifest.GetAncestors(), func(a *wire.Ancestor) bool { return a.Line == line && a.Round >= round })
}

// supersedes is like includes, but not for a line from whose old disks this one began: that has items which this one never had.
func (p *past) supersedes(line, round uint64) bool {
	return p.includes(line, round) && !slices.ContainsFunc(p.manifest.GetAncestors(), func(a *wire.Ancestor) bool { return a.Line == line && a.Copied })
}

// windowsOf returns the times to which a table may be restored. The period counts back from the latest of them and not
// from now, so that no clock can hide what the store still has of a cluster that was lost long ago.
func windowsOf(t *wire.ShippedTable) (windows []*wire.Timeline_Window) {
	const day = 24 * 60 * 60
	stored, earliest := shipped.Windows(t), int64(0)
	if days := int64(t.Table.GetRecoveryDays()); days > 0 && len(stored) > 0 {
		earliest = stored[len(stored)-1].To - days*day
	}
	slices.SortFunc(stored, func(a, b shipped.Window) int { return cmp.Compare(a.From, b.From) })
	for _, w := range stored {
		switch n := len(windows); {
		case w.To < earliest:
		case n > 0 && w.From <= windows[n-1].LastS+1:
			windows[n-1].LastS = max(windows[n-1].LastS, w.To)
		default:
			windows = append(windows, &wire.Timeline_Window{FirstS: max(w.From, earliest), LastS: w.To})
		}
	}
	return windows
}

// A pastCache keeps the manifests that were last read. One lists all of a cluster's tables, and restore-all asks about each of those.
type pastCache struct {
	reading singleflight.Group
	named   atomic.Pointer[past] // the last that was asked for by its line

	mu     sync.Mutex
	own    *past
	stored storedPasts
}

type storedPasts struct {
	rounds map[uint64][]uint64 // that the store had just before they were read
	pasts  []*past
}

// ofOwn takes this cluster's latest manifest.
func (c *pastCache) ofOwn(manifest *wire.ShippingManifest) *past {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.own == nil || c.own.manifest != manifest {
		c.own = pastOf(manifest, true)
	}
	return c.own
}

// ofOthers returns those of the other clusters that ship to the store, or once did. With archive.ErrDamaged it returns those that can be read.
func (c *pastCache) ofOthers(ctx context.Context, store *shipped.Store, own *past) ([]*past, error) {
	found, err, _ := c.reading.Do("", func() (any, error) { return c.read(ctx, store) })
	others := slices.DeleteFunc(slices.Clone(found.([]*past)), func(p *past) bool { return own.supersedes(p.manifest.Line, p.manifest.Round) })
	for i := len(others) - 1; i >= 0; i-- { // the oldest first
		if p := others[i]; own.hasAllOf(p) || slices.ContainsFunc(others, func(q *past) bool { return q != p && q.hasAllOf(p) }) {
			others = slices.Delete(others, i, i+1)
		}
	}
	return others, err
}

// hasAllOf reports whether another line has shipped nothing, and began from a manifest that this one has gone on from. If a catalog is lost
// just after its founding, no partition knows of its line, which would pass for a second cluster.
func (p *past) hasAllOf(other *past) bool {
	ancestors := other.manifest.Ancestors
	if len(ancestors) == 0 {
		return false
	}
	parent := ancestors[len(ancestors)-1]
	hasShipped := slices.ContainsFunc(other.manifest.Tables, func(t *wire.ShippedTable) bool {
		return slices.ContainsFunc(t.Windows, func(w *wire.RecoveryWindow) bool { return w.ElapsedMs > parent.ElapsedMs })
	})
	return !hasShipped && p.supersedes(parent.Line, parent.Round)
}

// ofLine returns what was shipped under one line, and nothing of those that have gone on from it. That is nil if the store has no manifest of it.
func (c *pastCache) ofLine(ctx context.Context, store *shipped.Store, line uint64) (*past, error) {
	found, err, _ := c.reading.Do(keyspace.Format(line), func() (any, error) {
		rounds, err := store.Rounds(ctx)
		last := c.named.Load()
		if err != nil || len(rounds[line]) == 0 {
			return nil, err
		} else if last != nil && last.manifest.Line == line && last.manifest.Round == rounds[line][0] {
			return last, nil
		}
		manifest, err := store.Latest(ctx, line)
		if manifest == nil {
			return nil, err
		}
		last = pastOf(manifest, false)
		c.named.Store(last)
		return last, nil
	})
	p, _ := found.(*past)
	return p, err
}

func (c *pastCache) read(ctx context.Context, store *shipped.Store) (pasts []*past, _ error) {
	rounds, err := store.Rounds(ctx)
	c.mu.Lock()
	last := c.stored
	c.mu.Unlock()
	if err != nil {
		return nil, err
	} else if maps.EqualFunc(rounds, last.rounds, slices.Equal) {
		return last.pasts, nil
	}
	heads, err := store.Heads(ctx)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return nil, err
	}
	whole := err == nil
	for _, head := range heads {
		pasts, whole = append(pasts, pastOf(head, false)), whole && len(rounds[head.Line]) > 0 && head.Round >= rounds[head.Line][0]
	}
	if whole { // otherwise a good copy may be put back
		c.mu.Lock()
		c.stored = storedPasts{rounds, pasts}
		c.mu.Unlock()
	}
	return pasts, err
}
