package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"heatsink/internal/sys/secrets"
)

// A checkpoint is the file that tells how far an import has come. It only saves work: the table's tags decide who may write.
type checkpoint struct {
	TableID, Source string
	Run             string // the key of its tag

	Done    spans    `json:",omitempty"` // of an export: the positions of the items that are done with
	Cursors []cursor `json:",omitempty"` // of a copy, or of a follower's pass

	Pass   pass      `json:",omitempty"`
	Stream *position `json:",omitempty"`

	Items, Expiring int64 // see Outcome
	Finished        bool  // nothing was left but to remove the tags

	ClosedBy string `json:",omitempty"` // of a cutover that has finished: the value of its source's wire.ClosedTag
}

// spans are sorted, and none touches the next. Each leaves out its end.
type spans [][2]int64

func (s spans) has(position int64) bool {
	return slices.ContainsFunc(s, func(span [2]int64) bool { return span[0] <= position && position < span[1] })
}

func (s spans) with(from, to int64) (joined spans) {
	all := append(slices.Clone(s), [2]int64{from, to})
	slices.SortFunc(all, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	for _, span := range all {
		if last := len(joined) - 1; last >= 0 && joined[last][1] == span[0] {
			joined[last][1] = span[1]
		} else {
			joined = append(joined, span)
		}
	}
	return joined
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
