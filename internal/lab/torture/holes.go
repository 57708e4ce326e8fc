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
	"heatsink/internal/sys/wait"
)

// The faults here leave a folder with its latest writes, and without some before them.

// mixedDisk unpacks an earlier copy over a node's folder. That cuts short the log which was open at the time.
func mixedDisk(e *episode) error {
	if err := startSmallLogs(e, e.leader); err != nil {
		return err
	}
	overlay := copyToOverlay(e, e.leader)
	writeIntoNextLog(e, e.leader)
	return swapDisk(e, e.leader, overlay)
}

// lostFile deletes a node's last log but one.
func lostFile(e *episode) error {
	if err := startSmallLogs(e, e.leader); err != nil {
		return err
	}
	writeIntoNextLog(e, e.leader)
	return swapDisk(e, e.leader, func() error {
		logs := logsOf(e.leader)
		return os.Remove(logs[max(0, len(logs)-2)])
	})
}

// startSmallLogs restarts a node. Pebble's first few logs of a run are small, and are kept until they add up
// to a flush. But they start larger the more it had to replay, so it takes a second restart.
func startSmallLogs(e *episode, m member) error {
	return errors.Join(e.crash(func() {}, m), e.AwaitReady(e.ctx, m), e.crash(func() {}, m), e.whole())
}

// logsOf returns a node's write-ahead logs, oldest first.
func logsOf(m member) []string {
	logs, _ := filepath.Glob(filepath.Join(m.Dir, "data", "*.log")) // the pattern is well formed
	return logs
}

// writeIntoNextLog writes new keys until the load has filled the node's log, and a sync has reached the next.
// Nothing overwrites those keys, so if they are lost they are still missing when the run reads back.
func writeIntoNextLog(e *episode, m member) {
	const (
		patience = 30 * time.Second // a node that is being drained may have no load
		pause    = 100 * time.Millisecond
	)
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	before, prefix := logsOf(m), fmt.Sprintf("keepsake-%x-", e.rng.Uint32())
	isNew := func(log string) bool { return !slices.Contains(before, log) }
	for i := 0; !slices.ContainsFunc(logsOf(m), isNew) && wait.For(ctx, pause); i++ {
		e.rig.Insist(e.ctx, e.rig.NewRequest(history.Put, e.rig.busy[0].Table, prefix+strconv.Itoa(i)), i)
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
