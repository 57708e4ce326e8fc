package secrets

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"heatsink/internal/sys/level"
)

const (
	claimFile = "HEATSINK"
	// A data folder of an earlier format is marked with this one, so that the release which made it refuses it.
	// From format 3 on, a folder is marked with the cluster's level instead.
	oldestFormat, formatVersion = 1, 3
)

// A claim says whose a data folder is. Its file has it twice, so that damage to one line can't pass for another cluster's claim.
var (
	claimLine   = regexp.MustCompile(`\w+ data of cluster \w+, format \d+`)
	levelInLine = regexp.MustCompile(`, level (\d+)`)
)

func (s *Secrets) claim(format int) string {
	return fmt.Sprintf("%s data of cluster %s, format %d", s.role, s.ClusterID, format)
}

func (s *Secrets) wholeClaim(l level.Level) string {
	return strings.Repeat(fmt.Sprintf("%s, level %d\n", s.claim(formatVersion), l), 2)
}

// Claim makes sure that a data folder belongs to this cluster and this role, and that this build supports its level.
// It refuses any other, and creates and marks a folder that has no mark, or none that can be read.
// Witnesses are folders inside it that have been claimed too. Their marks count only if its own is gone.
func (s *Secrets) Claim(dir string, witnesses ...string) error {
	text, err := readClaim(dir)
	if err != nil {
		return err
	}
	found := claimLine.FindAllString(string(text), -1)
	if len(found) == 0 {
		found = claimsIn(witnesses)
	}
	isOurs := differsInOneByte(text, s.claim(oldestFormat)+"\n")
	for format := oldestFormat; format <= formatVersion; format++ {
		isOurs = isOurs || slices.Contains(found, s.claim(format))
	}
	if len(found) > 0 && !isOurs {
		return fmt.Errorf("%s holds %s, but this process needs %s: check --dir and --secrets%s", dir, found[0], s.claim(formatVersion), adviceOn(found[0]))
	}
	at := levelIn(text)
	if err := level.Supported(at); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if string(text) == s.wholeClaim(at) {
		return nil
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return s.Folder(dir).SetLevel(at)
}

// readClaim returns nothing for a file that is missing or can't be read.
func readClaim(dir string) ([]byte, error) {
	path := filepath.Join(dir, claimFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) { // it may pass, and if it lasts it mustn't stop every start
		text, err = os.ReadFile(path)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		err = nil
	}
	return text, err
}

// levelIn returns the level that a claim's two lines agree on, or zero. A level that is lost is heard again, but one that damage had raised would spread.
func levelIn(text []byte) level.Level {
	found := levelInLine.FindAllSubmatch(text, -1)
	if len(found) != 2 || !bytes.Equal(found[0][1], found[1][1]) {
		return 0
	}
	n, _ := strconv.ParseUint(string(found[0][1]), 10, 32) // too large a number gives the largest
	return level.Level(n)
}

// A Folder is a data folder that has been claimed.
type Folder struct {
	secrets *Secrets
	dir     string
}

// Folder names a data folder. It doesn't claim it.
func (s *Secrets) Folder(dir string) Folder { return Folder{s, dir} }

// Level returns the level that the folder is marked with, or zero.
func (f Folder) Level() level.Level {
	text, _ := readClaim(f.dir) // it will be heard again
	return levelIn(text)
}

// SetLevel marks the folder, durably.
func (f Folder) SetLevel(l level.Level) error {
	return WriteFile(filepath.Join(f.dir, claimFile), []byte(f.secrets.wholeClaim(l)))
}

func claimsIn(dirs []string) (found []string) {
	for _, dir := range dirs {
		text, _ := os.ReadFile(filepath.Join(dir, claimFile)) // one that can't be read says nothing
		found = append(found, claimLine.FindAllString(string(text), -1)...)
	}
	return found
}

// WriteFile replaces a file that only its owner may read. After a power cut the file
// is either whole or as it was, and once WriteFile has returned it is whole.
func WriteFile(path string, text []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".writing-*")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(f.Name()) }() // it is gone, unless an earlier step failed
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// SyncFolder makes the names in a folder last through a power cut.
func SyncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
