package secrets

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

const (
	claimFile = "HEATSINK"
	// A data folder of an earlier format is marked with this one, so that the release which made it refuses it.
	oldestFormat, formatVersion = 1, 2
)

// A claim says whose a data folder is. Its file has it twice, so that damage to one line can't pass for another cluster's claim.
var claimLine = regexp.MustCompile(`\w+ data of cluster \w+, format \d+`)

func (s *Secrets) claim(format int) string {
	return fmt.Sprintf("%s data of cluster %s, format %d", s.role, s.ClusterID, format)
}

// Claim makes sure that a data folder belongs to this cluster and this role. It refuses
// anyone else's, and creates and marks a folder that has no mark, or none that can be read.
// Witnesses are folders inside it that have been claimed too. Their marks count only if its own is gone.
func (s *Secrets) Claim(dir string, witnesses ...string) error {
	path := filepath.Join(dir, claimFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) { // it may pass, and if it lasts it mustn't stop every start
		text, err = os.ReadFile(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return err
	}
	ours := s.claim(formatVersion)
	whole := strings.Repeat(ours+"\n", 2)
	if string(text) == whole {
		return nil
	}
	found := claimLine.FindAllString(string(text), -1)
	if len(found) == 0 {
		found = claimsIn(witnesses)
	}
	old := s.claim(oldestFormat)
	isOurs := slices.Contains(found, ours) || slices.Contains(found, old) || differsInOneByte(text, old+"\n")
	if len(found) > 0 && !isOurs {
		return fmt.Errorf("%s holds %s, but this process needs %s: check --dir and --secrets", dir, found[0], ours)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return WriteFile(path, []byte(whole))
}

func claimsIn(dirs []string) (found []string) {
	for _, dir := range dirs {
		text, _ := os.ReadFile(filepath.Join(dir, claimFile)) // one that can't be read says nothing
		found = append(found, claimLine.FindAllString(string(text), -1)...)
	}
	return found
}

// differsInOneByte recognises a damaged claim of release 0.2, which has one line. Clusters' IDs are random, and never so alike.
func differsInOneByte(text []byte, claim string) bool {
	if len(text) != len(claim) {
		return false
	}
	differences := 0
	for i := range text {
		if text[i] != claim[i] {
			differences++
		}
	}
	return differences == 1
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
