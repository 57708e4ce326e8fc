package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"heatsink/internal/sys/pagecache"
)

// A failed read may come from a bad sector, which lasts, or from a path to the disk that was lost for a while.
// The first must cost the store, or the node would exit for ever. The second must not. So a run that fails to read
// a file only names it, and the next start tells the two apart: a sector is bad if the same place in the file
// fails at all of these tries, while the disk works between each and the next.
//
// Even that is no proof, since part of a shared volume can be away for a while, and for several nodes at once.
// So the tries go on until the cluster has confirmed that it can do without the store.
const suspectTries, suspectPause = 11, time.Second

// suspectName is what the note can say. It is written on a failing disk, and may come back as zeros. The system
// would refuse such a name at every try, which must not pass for a bad sector.
var suspectName = regexp.MustCompile(`^data(/[\w.-]{1,64})?$`)

// isDiskError reports whether a call failed for a reason that may lie in the disk or its file system.
// They have many ways to say so, and the other reasons are few.
func isDiskError(err error) bool {
	for _, other := range []error{fs.ErrPermission, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		if errors.Is(err, other) {
			return false
		}
	}
	return isSystemError(err)
}

// noteRead passes on the outcome of a read.
func (e *Engine) noteRead(path string, err error) error {
	if err == nil || !isSystemError(err) {
		return err
	}
	e.readFailed.Store(true)
	name, _ := filepath.Rel(e.path(), path) // the folder may be mounted elsewhere next time
	if isDiskError(err) && suspectName.MatchString(name) && !e.suspected.Swap(true) {
		notes{e}.leave(suspectNote, name)
	}
	return err
}

// suspects is an engine as the judge of files that failed to be read.
type suspects struct{ *Engine }

// retry reads the file that an earlier run could not.
func (e suspects) retry() error {
	name, _, err := notes(e).read(suspectNote)
	if err != nil || !suspectName.MatchString(name) {
		return err
	}
	for bad, tries := atStat, 0; ; {
		at, err := e.readFrom(e.path(name), bad)
		switch {
		case !isDiskError(err):
			return e.fs.RemoveAll(e.path(suspectNote))
		case at < bad:
			return fmt.Errorf("the disk fails now and then: %w", err)
		case at > bad:
			bad, tries = at, 0
			continue
		}
		if err := e.probe(); err != nil {
			return fmt.Errorf("the disk doesn't work: %w", err)
		}
		if tries++; tries >= suspectTries {
			needed := e.options.ConfirmSpare()
			if needed == nil {
				return fmt.Errorf("%w: %s stays unreadable on a disk that otherwise works: %w", errDamaged, name, err)
			}
			err = fmt.Errorf("%w; the store is kept, since it may be needed: %w", err, needed)
		}
		slog.Warn("a file still can't be read", "file", e.path(name), "offset", max(bad, 0), "err", err)
		select {
		case <-e.options.Stopping:
			return err
		default:
		}
		e.options.sleep(suspectPause)
	}
}

// A place is how far the reading of a file has got: an offset, or one of the steps before.
type place int64

const atStat, atOpen place = -2, -1

// readFrom reads a file to its end, past the kernel's cache, and returns where that failed.
func (e suspects) readFrom(path string, from place) (place, error) {
	disk := e.options.fs
	if path == e.path("data") {
		_, err := disk.List(path)
		return atOpen, err
	}
	info, err := disk.Stat(path)
	if err != nil {
		return atStat, err
	}
	file, err := disk.Open(path)
	if err != nil {
		return atOpen, err
	}
	pagecache.Drop(file.Fd())
	start := int64(max(from, 0))
	read, err := io.Copy(io.Discard, io.NewSectionReader(file, start, max(info.Size()-start, 1)))
	return place(start + read), errors.Join(err, file.Close())
}

// probe writes a new file to the disk, and reads it back from there.
func (e suspects) probe() error {
	path := e.path("staging", "probe")
	if err := notes(e).writeSynced(path, "probe"); err != nil {
		return err
	}
	_, err := e.readFrom(path, 0)
	return errors.Join(err, e.options.fs.Remove(path))
}
