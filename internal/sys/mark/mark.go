// Package mark keeps a few bytes for as long as the machine runs, outside a process's data folder.
//
// A process notes there how far its disk has got. Since the mark outlives the process and no copy
// of the folder includes it, the next run can tell whether it has been given an old copy. A mark
// that is missing proves nothing, and costs only a wait. One that is out of date would vouch for an old
// copy. So a mark is never synced and never believed after a reboot, and a process that can't
// replace its mark must not run. Nor is a copy of a mark believed, as far as its file shows it to be one.
package mark

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// size is that of every write, so that each replaces the last, and none needs new room.
const size = 256

// The text ends with when it was written, and with the number of the file that it was written to.
const writtenAt, inodeAt = size - 16, size - 8

// A file's date is within writeLimit of the one in its text. No process can run, stop and have its mark put back so soon.
const writeLimit = 50 * time.Millisecond

// Config holds the flag of the roles that have a disk.
type Config struct {
	MarkDir string `help:"Keep the mark that proves --dir to be the latest here, in memory and outside --dir (default: /dev/shm)." placeholder:"DIR"`
}

func (c Config) dir() string { return cmp.Or(c.MarkDir, defaultDir) }

// Path names the mark of a cluster's member. It goes by the address and not by
// the folder, so that a run on any folder outdates those of all the others.
func (c Config) Path(cluster, address string) string {
	return filepath.Join(c.dir(), "heatsink-"+cluster+"-"+strings.ReplaceAll(address, "/", "_"))
}

// BootID returns what tells this boot of the machine from all others, or nothing if the kernel doesn't say.
func BootID() string { return string(machineBoot("")) }

// Prepare makes the folder for marks, and refuses one that a copy of the data folder, or a snapshot
// of its disk, would include. Such a copy would carry its own proof. The data folder must exist.
func (c Config) Prepare(dataDir string) error {
	data, err := os.Stat(dataDir)
	if err != nil {
		return err
	}
	if c.MarkDir != "" {
		if err := os.MkdirAll(c.MarkDir, 0o700); err != nil {
			return fmt.Errorf("--mark-dir: %w", err)
		}
	}
	marks, err := os.Stat(c.dir())
	if err != nil {
		return nil // the machine lacks the default folder, and Open will warn of that
	}
	const advice = "so an old copy of the data would bring its own mark, and pass for the latest; use a folder in memory, outside --dir"
	if within(c.dir(), data) {
		return fmt.Errorf("--mark-dir: %s is inside --dir, %s", c.dir(), advice)
	}
	// The default is spared, since some systems have no other file system to offer.
	if c.MarkDir != "" && device(marks) == device(data) && !inMemory(c.MarkDir) {
		return fmt.Errorf("--mark-dir: %s is on the same disk as --dir, %s", c.MarkDir, advice)
	}
	return nil
}

// within reports whether the path is the folder or lies under it. It climbs by "..", which
// the kernel resolves after any link, and compares the folders and not their names.
func within(path string, folder os.FileInfo) bool {
	for below := os.FileInfo(nil); ; path += "/.." {
		here, err := os.Stat(path)
		if err != nil || os.SameFile(here, below) { // the root is its own parent
			return false
		}
		if os.SameFile(here, folder) {
			return true
		}
		below = here
	}
}

func device(info os.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Dev) }

// A File holds one mark. The zero File keeps nothing.
type File struct {
	file  *os.File
	boot  []byte // of the machine
	inode uint64
}

// Open takes the file for this process alone, and returns the mark that an earlier one left, or nil.
func Open(path string) (_ *File, mark []byte, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		if _, absent := os.Lstat(path); errors.Is(absent, fs.ErrNotExist) { // any other error may hide a mark that this run would leave out of date
			slog.Warn("no mark can be kept, so after a restart this process will wait for any peer that is down; see --mark-dir", "err", err)
			return &File{}, nil, nil
		}
		return nil, nil, fmt.Errorf("--mark-dir: %w; it is safe to remove that file", err)
	}
	if err := claim(file); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	f, text := &File{file, machineBoot(path), stat.Ino}, make([]byte, size)
	if n, _ := file.ReadAt(text, 0); n == size && isCopy(&stat, text) {
		slog.Warn("the mark has been copied, moved or altered since it was written, so it proves nothing", "mark", path)
	} else if n == size && f.boot != nil {
		if rest, ok := bytes.CutPrefix(text, f.boot); ok && rest[0] > 0 && int(rest[0]) < len(rest) {
			mark = rest[1 : 1+rest[0]]
		}
	}
	return f, mark, nil
}

// isCopy reports whether the text was written to another file, or has been put back into this one since.
// A write sets both of a file's times alike, and nothing can set the time of its last change back. Release 0.3 recorded neither number nor date.
func isCopy(stat *unix.Stat_t, text []byte) bool {
	written, inode := int64(binary.BigEndian.Uint64(text[writtenAt:])), binary.BigEndian.Uint64(text[inodeAt:])
	return stat.Ctim != stat.Mtim || inode != 0 && (inode != stat.Ino || time.Duration(stat.Ctim.Nano()-written) > writeLimit)
}

// fileClock reads the clock by which the kernel dates files.
func fileClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME, &now) // every system has this clock
	return now.Nano()
}

func claim(file *os.File) error {
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid():
		return fmt.Errorf("--mark-dir: %s belongs to another user; it is safe to remove that file", file.Name())
	case syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil:
		return fmt.Errorf("address already in use, by the process that has locked %s: check --listen and --advertise", file.Name())
	}
	return nil
}

// Set replaces the mark, with one of at most 200 bytes. Nil leaves none, and so does a failure.
func (f *File) Set(mark []byte) {
	if f.file == nil {
		return
	}
	var text [size]byte
	n := copy(text[:], f.boot)
	text[n] = byte(copy(text[n+1:writtenAt], mark))
	binary.BigEndian.PutUint64(text[inodeAt:], f.inode)
	const tries = 3 // a process that is paused between the two steps writes a mark that looks like a copy
	for range tries {
		began := time.Now()
		binary.BigEndian.PutUint64(text[writtenAt:], uint64(fileClock()))
		if _, err := f.file.WriteAt(text[:], 0); err != nil {
			if also := f.file.Truncate(0); also != nil {
				panic(errors.Join(err, also))
			}
		}
		if time.Since(began) < writeLimit/2 {
			return
		}
	}
}

// Close leaves the mark for the next process.
func (f *File) Close() {
	if f.file != nil {
		_ = f.file.Close() // each Set has been checked, and nothing waits to be written
	}
}
