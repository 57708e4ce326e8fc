package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"heatsink/internal/sys/secrets"
)

// A checkpoint is the file that tells how far imports have come. It is named for a table, and so may serve
// several: those of that name in other clusters, and earlier ones. It forgets none, since none is known to be gone.
type checkpoint struct{ Tables []*progress }

// progress is what has been imported into one table.
type progress struct {
	TableID    string
	Export     string           // its digest: another export may have some of the same files, and must write them again
	Ended      map[string]int64 // by digest, the items of each export that is wholly in the table, and must not be written again
	Prefix     string           // of the request IDs: every run gives a batch the same one
	Covered    []string         // the prefixes of other imports of this export, under which each batch is sent too
	Written    map[string]int64 // by a file's checksum, how many of its first items are in the table
	Rejections int              // how many runs the next window has stopped. Each gives it new IDs
}

// readCheckpoint returns an empty one if there is no such file.
func readCheckpoint(path string) (*checkpoint, error) {
	var file struct {
		checkpoint
		progress // an earlier release kept just one
	}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; delete it to start again", path, err)
	}
	file.Tables = slices.DeleteFunc(append(file.Tables, &file.progress), func(p *progress) bool { return p == nil || p.Written == nil })
	return &file.checkpoint, nil
}

// of returns nil for a table into which nothing has been imported.
func (c *checkpoint) of(tableID string) *progress {
	for _, p := range c.Tables {
		if p.TableID == tableID {
			return p
		}
	}
	return nil
}

// hasEnded reports whether the export has been imported into any table.
func (c *checkpoint) hasEnded(export string) bool {
	return slices.ContainsFunc(c.Tables, func(p *progress) bool {
		_, ended := p.Ended[export]
		return ended
	})
}

// unfinished returns the prefixes of the export's imports that haven't ended. A batch names its table,
// so one of theirs can land in a table that has been made again, which has lost the tag that told of it.
func (c *checkpoint) unfinished(export string) (prefixes []string) {
	for _, p := range c.Tables {
		if _, ended := p.Ended[export]; p.Export == export && p.Prefix != "" && !ended {
			prefixes = slices.Concat(prefixes, p.Covered, []string{p.Prefix, inRound(p.Prefix, p.Rejections)})
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(prefixes)))
}

// save syncs, since a run that had lost the prefix would send under new IDs what an earlier one may still have on its way.
// It reads the file again, with its folder locked, because an import into another cluster may be running beside this one.
func (p *progress) save(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	_ = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX) // some network file systems have no such locks, and one import needs none
	saved, err := readCheckpoint(path)
	if err != nil {
		return err
	}
	saved.Tables = append(slices.DeleteFunc(saved.Tables, func(other *progress) bool { return other.TableID == p.TableID }), p)
	data, _ := json.Marshal(saved)
	return secrets.WriteFile(path, data)
}
