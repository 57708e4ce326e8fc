package backups

import (
	"context"
	"errors"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
)

// deleted takes the outcome of a deletion from the store. If that lacks only its tombstone, the catalog
// keeps the debt, and the deletion ends. Otherwise it would stand in the way of those that would make room.
func (m *Manager) deleted(ctx context.Context, id string, outcome error) error {
	if !errors.Is(outcome, archive.ErrNoTombstone) {
		return outcome
	}
	return m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		if !c.BackupSets.OweTombstone(id) {
			return outcome
		}
		return nil
	})
}

// writeOwedTombstones stops at the first failure, and is called again soon.
func (m *Manager) writeOwedTombstones(ctx context.Context) error {
	var owed []string
	err := m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		owed = c.BackupSets.OwedTombstones()
		return nil
	})
	for ; err == nil && len(owed) > 0; owed = owed[1:] {
		if err := m.checkMounted(ctx); err != nil {
			return err
		}
		if err := m.store.PutTombstone(ctx, owed[0]); err != nil {
			return err
		}
		err = m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
			c.BackupSets.TombstoneWritten(owed[0])
			return nil
		})
	}
	return err
}
