package disk

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"time"
)

const asidePrefix = "damaged-"

// setAside keeps the files: if every replica were damaged at once, they would be all that is left.
func (e *Engine) setAside(why error) error {
	aside := e.path(asidePrefix + time.Now().UTC().Format("20060102T150405.000"))
	slog.Error("setting the store aside, to rejoin as a new one", "why", why, "moved_to", aside)
	if err := e.fs.Rename(e.path("data"), aside); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := e.syncDir(e.path()); err != nil {
		return err
	}
	return errors.Join(e.fs.RemoveAll(e.path(suspectNote)), e.fs.RemoveAll(e.path(damagedNote)))
}

// asideStores are the stores that had been set aside when this run began.
type asideStores struct {
	folders []string
	bytes   int64
}

// findSetAside does its best: what it misses is kept.
func (e *Engine) findSetAside() *asideStores {
	disk, found := e.options.fs, new(asideStores)
	folders, _ := disk.List(e.path())
	for _, folder := range folders {
		if !strings.HasPrefix(folder, asidePrefix) {
			continue
		}
		found.folders = append(found.folders, folder)
		names, _ := disk.List(e.path(folder))
		for _, name := range names {
			if info, err := disk.Stat(e.path(folder, name)); err == nil {
				found.bytes += info.Size()
			}
		}
	}
	if found.folders == nil {
		return nil
	}
	return found
}

// CrowdedBySetAside reports whether the stores that were set aside take more room than is free above the reserve.
// A refill is about as large as what it replaces, so it may then not fit.
func (e *Engine) CrowdedBySetAside() bool {
	aside := e.aside.Load()
	return aside != nil && aside.bytes > e.Free()-e.room.reserve
}

// DeleteSetAside deletes those stores. The caller must have proof that all they hold is safe elsewhere.
func (e *Engine) DeleteSetAside() {
	aside := e.aside.Swap(nil)
	if aside == nil {
		return
	}
	for _, folder := range aside.folders {
		// It is moved away first, so that no crash leaves half a store under a name that promises a whole one.
		scrap := e.path("staging", folder)
		err := e.fs.Rename(e.path(folder), scrap)
		if err == nil {
			err = e.fs.RemoveAll(scrap)
		}
		slog.Warn("deleting a store that was set aside: its room is needed, and its data is safe on other nodes", "dir", e.path(folder), "err", err)
	}
}
