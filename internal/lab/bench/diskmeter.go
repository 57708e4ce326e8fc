package bench

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	"heatsink/internal/sys/pagecache"
	"heatsink/internal/sys/wait"
)

// A diskMeter watches what nodes do to the disk. It asks the kernel, so it works for any build.
type diskMeter struct {
	members    []*cluster.Member
	peakMemory uint64 // of any node, at any call of use
}

// use sums the counts of the nodes' present processes.
func (m *diskMeter) use() (all process.DiskUse) {
	for _, node := range m.members {
		one, _ := process.DiskUseOf(node.Pid()) // one that has crashed fails the run anyway
		all.Read, all.Written, m.peakMemory = all.Read+one.Read, all.Written+one.Written, max(m.peakMemory, one.PeakMemory)
	}
	return all
}

// sum adds up a series of the nodes' metrics.
func (m *diskMeter) sum(ctx context.Context, series string) (total float64) {
	for _, node := range m.members {
		value, _ := node.Metric(ctx, series) // likewise
		total += value
	}
	return total
}

// settle waits until the nodes leave the disk alone, and returns when they began to.
func (m *diskMeter) settle(ctx context.Context) (since time.Time) {
	const quietFor, quietBytes = 3 * time.Second, 1 << 20 // for each node and second
	since = time.Now()
	for last := m.use(); time.Since(since) < quietFor && wait.For(ctx, time.Second); {
		now := m.use()
		if now.Read+now.Written > last.Read+last.Written+quietBytes*uint64(len(m.members)) {
			since = time.Now()
		}
		last = now
	}
	return since
}

func (m *diskMeter) eachFile(visit func(path string, info fs.FileInfo)) {
	for _, node := range m.members {
		_ = filepath.Walk(node.Dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() { // files come and go meanwhile
				visit(path, info)
			}
			return nil
		})
	}
}

// space returns the bytes that the nodes' files take.
func (m *diskMeter) space() (bytes float64) {
	const blockSize = 512
	m.eachFile(func(_ string, info fs.FileInfo) { bytes += float64(info.Sys().(*syscall.Stat_t).Blocks * blockSize) })
	return bytes
}

// keepUncached drops the nodes' files from the kernel's cache, as a machine with little memory would.
// It spares those that are being written, since dropping them would start their writes early.
func (m *diskMeter) keepUncached(ctx context.Context) {
	const every, finishedAfter = 250 * time.Millisecond, 2 * time.Second
	for wait.For(ctx, every) {
		m.eachFile(func(path string, info fs.FileInfo) {
			if time.Since(info.ModTime()) < finishedAfter {
				return
			}
			if file, err := os.Open(path); err == nil {
				pagecache.Drop(file.Fd())
				file.Close()
			}
		})
	}
}
