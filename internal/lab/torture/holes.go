package torture

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/history"
	"heatsink/internal/node/store/ring"
	"heatsink/internal/sys/wait"
)

// The faults here leave a folder with its latest writes, and without some before them.

// mixedDisk unpacks an earlier copy over a node's folder. That cuts short the file of the log which was in use at the time.
func mixedDisk(e *episode) error {
	overlay := copyToOverlay(e, e.leader)
	writeIntoNewFile(e, e.leader)
	return swapDisk(e, e.leader, overlay)
}

// lostFile deletes the oldest file of a node's log.
func lostFile(e *episode) error {
	writeIntoNewFile(e, e.leader)
	return swapDisk(e, e.leader, func() error {
		files := logFiles(e.leader)
		if len(files) == 0 {
			return fmt.Errorf("%s has no log", e.leader.Name)
		}
		return os.Remove(files[0])
	})
}

// logFiles returns the files of a node's log, oldest first. The last few may not be in use yet.
func logFiles(m member) []string {
	files, _ := filepath.Glob(filepath.Join(m.Dir, "data", "*"+ring.Extension)) // the pattern is well formed
	return files
}

// writeIntoNewFile writes new keys until the node's log has reached a file that it doesn't have yet.
// Nothing overwrites those keys, so if they are lost they are still missing when the run reads back.
func writeIntoNewFile(e *episode, m member) {
	const (
		patience = 30 * time.Second // a node that is being drained may have no load
		pause    = 100 * time.Millisecond
		padding  = 40 << 10 // fills a file in a few seconds
	)
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	before, prefix := logFiles(m), fmt.Sprintf("keepsake-%x-", e.rng.Uint32())
	firstSeen := map[string]time.Time{}
	isNewAndInUse := func(file string) bool {
		info, err := os.Stat(file)
		if err != nil || slices.Contains(before, file) {
			return false
		}
		if _, seen := firstSeen[file]; !seen {
			firstSeen[file] = info.ModTime()
		}
		return info.ModTime().After(firstSeen[file])
	}
	for i := 0; !slices.ContainsFunc(logFiles(m), isNewAndInUse) && wait.For(ctx, pause); i++ {
		put := e.rig.NewRequest(history.Put, e.rig.busy[0].Table, prefix+strconv.Itoa(i))
		put.Padding = padding
		e.rig.Insist(e.ctx, put, i)
	}
	e.wait(200, 500)
}

// copyToOverlay copies the disk of a running member, and returns how to unpack the copy over it.
func copyToOverlay(e *episode, m member) (overlay func() error) {
	folder := filepath.Join(e.Dir(), m.Name+".old")
	var err error
	e.freeze(func() {
		e.wait(100, 100) // a pause takes a moment to reach every thread
		err = m.CopyDisk(folder)
	}, m)
	return func() error { return errors.Join(err, m.OverlayDisk(folder), os.RemoveAll(folder)) }
}

// controlMixedDisk unpacks over a control process's folder a copy from before a table that must not be forgotten.
func controlMixedDisk(e *episode) error {
	m := e.any(cluster.Control)
	overlay := copyToOverlay(e, m)
	if err := addKeepsake(e); err != nil {
		return err
	}
	e.hold()
	return swapDisk(e, m, overlay)
}

// controlLostFile deletes a control process's database, or a segment of its log.
func controlLostFile(e *episode) error {
	m, pattern := e.any(cluster.Control), pick(e.rng, []string{"snap/db", "wal/*.wal"})
	if err := addKeepsake(e); err != nil {
		return err
	}
	return swapDisk(e, m, func() error {
		files, _ := filepath.Glob(filepath.Join(m.Dir, "etcd-*", "member", pattern)) // the pattern is well formed
		if len(files) == 0 {
			return fmt.Errorf("%s has no %s", m.Name, pattern)
		}
		return os.Remove(pick(e.rng, files))
	})
}
