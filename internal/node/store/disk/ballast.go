package disk

import (
	"log/slog"
	"os"
	"path/filepath"
	"time"
)

const (
	ballastFile = "BALLAST"
	// Whoever is filling the disk must run out of room first, or it would take the ballast's too.
	keepBallastFor = 2 * time.Second
)

// WriteBeforeOpen makes a write without which the store in a folder can't be opened. It may take the ballast's room.
func WriteBeforeOpen(dir string, write func() error) error {
	err := write()
	if isNoRoom(err) {
		time.Sleep(keepBallastFor)
		err = write()
	}
	if isNoRoom(err) && os.Remove(filepath.Join(dir, ballastFile)) == nil {
		slog.Warn("the disk has run out of room; giving up the ballast")
		err = write()
	}
	return err
}
