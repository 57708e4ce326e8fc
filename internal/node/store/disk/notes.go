package disk

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The files by which a run tells the next what it met.
const damagedNote, suspectNote = "DAMAGED", "SUSPECT"

// notes is an engine as their writer and reader. They bypass [guardedFS], since most are written after a failure.
type notes struct{ *Engine }

// leave does its best on a disk that is failing. Should the note be lost, the next run meets the same fault.
func (e notes) leave(name, text string) {
	if err := e.writeSynced(e.path(name), text); err != nil {
		slog.Error("a note for the next start could not be written", "note", e.path(name), "err", err)
	}
}

// writeSynced may take the ballast's room: without a note and a probe, every start would meet the same fault.
func (e notes) writeSynced(path, text string) error {
	write := func() error {
		file, err := e.options.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = io.WriteString(file, text)
		return errors.Join(err, file.Sync(), file.Close())
	}
	if err := write(); !isNoRoom(err) {
		return err
	}
	e.room.dropBallast()
	return write()
}

func (e notes) read(name string) (text string, found bool, err error) {
	note, err := e.options.fs.Open(e.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	raw, _ := io.ReadAll(note) // that it is there says the most
	return string(raw), true, note.Close()
}
