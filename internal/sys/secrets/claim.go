package secrets

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	claimFile     = "HEATSINK"
	formatVersion = 1 // of a data folder
)

// Claim makes sure that a data folder belongs to this cluster and this role.
// It creates and marks a folder that has no mark, and refuses anyone else's.
func (s *Secrets) Claim(dir string) error {
	path := filepath.Join(dir, claimFile)
	ours := fmt.Sprintf("%s data of cluster %s, format %d", s.role, s.ClusterID, formatVersion)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		return WriteFile(path, []byte(ours+"\n"))
	} else if err != nil {
		return err
	}
	if found := strings.TrimSpace(string(text)); found != ours {
		return fmt.Errorf("%s holds %s, but this process needs %s: check --dir and --secrets", dir, found, ours)
	}
	return nil
}

// WriteFile replaces a file that only its owner may read. After a power cut the file
// is either whole or as it was, and once WriteFile has returned it is whole.
func WriteFile(path string, text []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".writing-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
