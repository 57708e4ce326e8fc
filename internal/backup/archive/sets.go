package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const setsFolder = "sets"

func setName(id string) string { return setsFolder + "/" + id }

// MemberID returns the ID of the backup at that place in a set's list. It has the date of the set's own ID, which must be valid.
func MemberID(set *wire.BackupSet, place int) string {
	_, suffix, _ := strings.Cut(set.Id, "-")
	random, _ := strconv.ParseUint(suffix, 16, 32)
	return NewID(set.CreatedMs, random+1+uint64(place))
}

// PutMembers writes a set's list.
func (a *Archive) PutMembers(ctx context.Context, id string, members []*wire.BackupSetMember) (*wire.BackupFile, error) {
	data, _ := (&wire.BackupSetMembers{Members: members}).MarshalVT() // generated code, which can't fail
	return a.put(ctx, id, data, checksum(data))
}

// Members reads a set's list.
func (a *Archive) Members(ctx context.Context, set *wire.BackupSet) ([]*wire.BackupSetMember, error) {
	data, err := a.get(ctx, set.Id, set.List)
	if err != nil {
		return nil, err
	}
	list := new(wire.BackupSetMembers)
	if err := level.Unmarshal(data, list); err != nil {
		return nil, damaged("its list of tables: %v", err)
	}
	return list.Members, nil
}

// PutSet writes a set's summary, which makes it exist.
func (a *Archive) PutSet(ctx context.Context, set *wire.BackupSet) error {
	summary, _ := set.MarshalVT()
	return a.bucket.Put(ctx, setName(set.Id), append(checksum(summary), summary...))
}

// Deleted reports whether a backup or a set has a tombstone.
func (a *Archive) Deleted(ctx context.Context, id string) (bool, error) {
	_, err := a.bucket.Get(ctx, tombstoneName(id))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// DeletedFrom returns the IDs that have tombstones, among those that share a date with one of the sets, as its members' do.
func (a *Archive) DeletedFrom(ctx context.Context, sets []*wire.BackupSet) (map[string]bool, error) {
	var dates []string
	for _, set := range sets {
		dates = append(dates, DateOf(set.Id)+"-")
	}
	names, err := a.bucket.Names(ctx, tombstonesFolder, 0, dates...)
	deleted := map[string]bool{}
	for _, name := range names {
		deleted[strings.TrimPrefix(name, tombstonesFolder+"/")] = true
	}
	return deleted, err
}

// Set returns a set's summary, or fs.ErrNotExist. One that can't be read is returned as DAMAGED.
func (a *Archive) Set(ctx context.Context, id string) (*wire.BackupSet, error) {
	data, err := a.bucket.Get(ctx, setName(id))
	if err != nil {
		return nil, err
	}
	if deleted, err := a.Deleted(ctx, id); deleted || err != nil {
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	set := new(wire.BackupSet)
	if summary, intact := splitSummary(data); !intact || set.UnmarshalVT(summary) != nil || set.Id != id {
		return &wire.BackupSet{Id: id, Status: wire.BackupSet_DAMAGED, Problem: setName(id) + " is not as it was written"}, nil
	}
	return set, nil
}

// SetIDs names the sets that have a summary, the oldest first.
func (a *Archive) SetIDs(ctx context.Context) (ids []string, _ error) {
	found, err := a.bucket.List(ctx, setsFolder)
	for path := range found {
		if id := strings.TrimPrefix(path, setsFolder+"/"); ValidID(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids, err
}

// DeleteSet removes a set's own files, and not its members'.
func (a *Archive) DeleteSet(ctx context.Context, id string) error {
	if err := a.bucket.Delete(ctx, restoringName(id)); err != nil {
		return err
	}
	return a.remove(ctx, setName(id), id)
}

// DateOf returns the part of an ID that a set and its members share.
func DateOf(id string) string {
	date, _, _ := strings.Cut(id, "-")
	return date
}

func restoringName(id string) string { return "restoring/" + DateOf(id) }

// MarkRestoring changes the mark of the set that holds the backup.
func (a *Archive) MarkRestoring(ctx context.Context, backup string) error {
	return a.bucket.Put(ctx, restoringName(backup), []byte(rand.Text()))
}

// RestoringMark returns a set's mark, which is empty if nobody has restored from it.
func (a *Archive) RestoringMark(ctx context.Context, set string) (string, error) {
	mark, err := a.bucket.Get(ctx, restoringName(set))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(mark), err
}
