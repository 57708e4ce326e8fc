package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"heatsink/internal/sys/secrets"
)

// A checkpoint is the file that tells how far an import has come. It only saves work: the table's tags decide who may write.
type checkpoint struct {
	TableID, Source string
	Run             string // the key of its tag

	Position int64    `json:",omitempty"` // of an export: so many of its first items are done with
	Cursors  []cursor `json:",omitempty"` // of a copy

	Items, Expiring int64 // see Outcome
	Finished        bool  // nothing was left but to remove the tags
}

// readCheckpoint returns an empty one if there is no such file.
func readCheckpoint(path string) (saved checkpoint, _ error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return saved, fmt.Errorf("the checkpoint %s: %w. Delete it, or name another with --checkpoint", path, err)
	}
	return saved, nil
}

func (c *checkpoint) write(path string) error {
	data, _ := json.Marshal(c)
	return secrets.WriteFile(path, data)
}
