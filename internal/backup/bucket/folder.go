package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"
)

// A folder is a Bucket on a file system, once it is [limited]. Since control names the files that nodes open, no name may lead out of it.
type folder string

func (f folder) path(name string) (string, error) {
	local, err := filepath.Localize(name)
	return filepath.Join(string(f), local), err
}

func (f folder) Put(ctx context.Context, name string, data []byte) error {
	path, err := f.path(name)
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if err := makeDir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".partial-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // as a rule it has been renamed; if it stays, it goes with its backup
	_, err = file.Write(data)
	// The owner's group may read it, so that control and the nodes can be different users.
	if err := errors.Join(err, file.Chmod(0o660), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil { // it was given up, and another process may since have deleted the backup
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDir(dir)
}

// makeDir is os.MkdirAll, but what it makes outlasts a loss of power.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o770); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func (f folder) Get(_ context.Context, name string) ([]byte, error) {
	path, err := f.path(name)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func (f folder) GetPart(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	part, err := f.GetVersionedPart(ctx, name, offset, size)
	return part.Data, err
}

func (f folder) GetVersionedPart(_ context.Context, name string, offset, size int64) (part Part, err error) {
	path, err := f.path(name)
	if err != nil {
		return part, err
	}
	file, err := os.Open(path)
	if err != nil {
		return part, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if part.Version, err = versionOf(file); err != nil || offset >= part.Size {
		return Part{}, err
	}
	part.Data = make([]byte, min(size, part.Size-offset))
	_, unread := file.ReadAt(part.Data, offset)
	after, err := versionOf(file)
	if err == nil && after != part.Version {
		err = fmt.Errorf("%s is being written", path)
	}
	return part, cmp.Or(err, unread)
}

// versionOf goes by the inode for a file that is renamed into place, and by the time for one that is written over.
func versionOf(file *os.File) (Version, error) {
	info, err := file.Stat()
	if err != nil {
		return Version{}, err
	}
	return Version{fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino, info.ModTime().UnixNano()), info.Size()}, nil
}

func (f folder) Modified(_ context.Context, name string) (time.Time, error) {
	path, err := f.path(name)
	if err != nil {
		return time.Time{}, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// List includes the partial files that crashes have left, so that they are deleted with the rest.
func (f folder) List(_ context.Context, under string) (map[string]int64, error) {
	sizes := map[string]int64{}
	err := fs.WalkDir(os.DirFS(string(f)), under, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				sizes[name] = info.Size()
			}
		}
		return unlessMissing(err)
	})
	return sizes, err
}

func (f folder) Find(ctx context.Context, prefix string, wanted func(string) bool, most int) (map[string]int64, error) {
	sizes, root := map[string]int64{}, os.DirFS(string(f))
	err := fs.WalkDir(root, path.Dir(prefix), func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil && !utf8.ValidString(name): // package fs opens no such folder
			return fmt.Errorf("%q: %w", name, ErrBadName)
		case err != nil:
			return unlessMissing(err)
		case entry.IsDir() && name != path.Dir(prefix) && !strings.HasPrefix(name, prefix):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasPrefix(name, prefix) || !wanted(name):
			return ctx.Err()
		case !utf8.ValidString(name):
			return fmt.Errorf("%q: %w", name, ErrBadName)
		}
		info, err := fs.Stat(root, name) // unlike the entry, this follows a link
		if errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s: %w", name, ErrNotAFile)
		} else if err != nil {
			return err
		}
		if sizes[name] = info.Size(); len(sizes) > most {
			return fs.SkipAll
		}
		return nil
	})
	return sizes, err
}

// Names reads each folder a little at a time, and asks about no file, since on a network each question is a round trip.
func (f folder) Names(ctx context.Context, under string, enough int, prefixes ...string) (names []string, _ error) {
	path, err := f.path(under)
	if err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, unlessMissing(err)
	}
	defer func() { _ = dir.Close() }() // it was only read
	for ctx.Err() == nil {
		entries, err := dir.ReadDir(1024)
		if err == io.EOF {
			return names, nil
		} else if err != nil {
			return names, unlessMissing(err)
		}
		for _, entry := range entries {
			if len(prefixes) > 0 && !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(entry.Name(), prefix) }) {
				continue
			}
			found := []string{under + "/" + entry.Name()}
			if entry.IsDir() {
				found, err = f.Names(ctx, found[0], enough)
			}
			if names = append(names, found...); err != nil || enough > 0 && len(names) >= enough {
				return names, err
			}
		}
	}
	return nil, ctx.Err()
}

func (f folder) Delete(_ context.Context, name string) error {
	path, err := f.path(name)
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil {
		return unlessMissing(err)
	}
	dir := filepath.Dir(path)
	err = syncDir(dir)
	if dir != string(f) {
		_ = os.Remove(dir) // which works only once it is empty
	}
	return unlessMissing(err)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
