package backups

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// Control that finds itself at new addresses during a set can't tell whether it has moved or been copied. So it finishes the set
// in a way that can't harm a cluster which is still making it: it writes under new IDs, and its summary gives way to that one's.

func (s *Sets) moved(ctx context.Context) (moved bool, err error) {
	err = s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		moved = c.BackupSets.Moved()
		return nil
	})
	return moved, err
}

// renameIfMoved gives new IDs to the backups that a set has yet to publish, as it starts over.
func (s *Sets) renameIfMoved(ctx context.Context, set *wire.BackupSet, members []*wire.BackupSetMember) error {
	if moved, err := s.moved(ctx); err != nil || !moved || set.Started > 0 {
		return err
	}
	alias := set.CloneVT()
	alias.Id = archive.NewID(set.CreatedMs, rand.Uint64())
	err := inParallel(ctx, members, func(ctx context.Context, i int, member *wire.BackupSetMember) error {
		_, err := s.m.store.Summary(ctx, backupOf(member))
		if errors.Is(err, fs.ErrNotExist) {
			member.Backup, err = archive.MemberID(alias, i), nil
		}
		return err
	})
	if err != nil {
		return err
	}
	if set.List, err = s.m.store.PutMembers(ctx, set.Id, members); err != nil {
		return err
	}
	return s.save(ctx, set, set)
}

// outranks reports whether this cluster began the current set, and the summary that the store has of it is a copy's.
func (s *Sets) outranks(ctx context.Context, stored *wire.BackupSet) (bool, error) {
	if moved, err := s.moved(ctx); err != nil || moved || !restorable(stored) {
		return false, err
	}
	members, err := s.m.store.Members(ctx, stored)
	for i, member := range members {
		if member.Backup != archive.MemberID(stored, i) {
			return true, nil
		}
	}
	if errors.Is(err, archive.ErrDamaged) {
		return false, nil
	}
	return false, err
}
