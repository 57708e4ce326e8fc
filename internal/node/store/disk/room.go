package disk

import (
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
	"heatsink/internal/sys/wait"
)

const (
	// maxLastRoom is enough to flush the largest memtables, and then for the compactions that a deletion sets off.
	maxLastRoom = 2 << 30
	// lookEveryBytes is the most that is written to a full disk between two looks at it.
	lookEveryBytes = 256 << 10
	// ballastBelow is how many reserves may be free before ballast is worth its room.
	ballastBelow = 8
	// A small reserve makes files smaller than Pebble's own, so that a compaction of a dozen fits in it.
	topFilesInLastRoom, leastTopFile, usualTopFile = 64, 64 << 10, 2 << 20
)

// room shares out the end of the disk, so that there is always enough left to delete with:
// a store must write in order to free anything. With less free than
//
//	the reserve     the disk is full, and the node takes no writes but deletes;
//	the last room   it is spent, and the node takes no deletes but of whole tables and replicas;
//	the margin      compactions are abandoned, so what remains is for the log and for flushes.
//
// Others may take the room too. So part of the last room is held by a file, the
// ballast, until it is needed. It counts as free.
// What the next flushes will write counts as taken, and so does what a compaction may need beyond the last room.
// Inodes are shared out in the same proportions (inodes.go).
type room struct {
	fs                      vfs.FS
	dir                     string
	reserve, last, margin   int64
	memTable, ballastWanted int64
	topFile                 int64 // the least size for files of the top level, which doubles with each level
	stopping                <-chan struct{}
	exit                    func()
	inodes                  func(dir string) (free, all uint64)
	quota                   func(dir string) quota

	free    atomic.Int64 // at the last look
	owed    atomic.Int64 // to the flushes of what is in memtables, or somewhat less
	kept    atomic.Int64 // for a compaction that the last room is too small for
	credit  atomic.Int64 // bytes that may be written before the next look
	full    atomic.Bool
	cramped atomic.Bool  // down to the margin
	starved atomic.Int32 // writes that are waiting for room
	changed chan struct{}

	mu      sync.Mutex // for a look, and the ballast
	ballast int64
}

func newRoom(o Options) *room {
	last := min(o.Reserve/2, maxLastRoom)
	r := &room{fs: o.fs, dir: o.Dir, reserve: o.Reserve, last: last, margin: last / 8, stopping: o.Stopping, exit: o.exit, inodes: o.inodes, quota: o.quota, changed: make(chan struct{}, 1)}
	if r.inodes == nil {
		r.inodes = countInodes
	}
	if r.quota == nil {
		r.quota = readQuota
	}
	r.memTable, r.ballastWanted = sizeMemTableAndBallast(o.Cache, last)
	r.topFile = usualTopFile
	if last > 0 && !o.unstriped {
		r.topFile = min(max(last/topFilesInLastRoom, leastTopFile), usualTopFile)
	}
	r.free.Store(math.MaxInt64)
	r.credit.Store(lookEveryBytes)
	if info, err := r.fs.Stat(r.ballastPath()); err == nil {
		r.ballast = info.Size()
	}
	return r
}

// sizeMemTableAndBallast makes the ballast half as large again as a memtable. A deletion frees nothing until the memtable
// has been flushed, and the log and a compaction need room meanwhile. The last room must hold the ballast and the margin.
func sizeMemTableAndBallast(cache, last int64) (memTable, ballast int64) {
	const minMemTable, maxMemTable = 1 << 20, 256 << 20
	memTable = min(max(cache/8, minMemTable), maxMemTable)
	if last/2 < minMemTable {
		return memTable, 0
	}
	memTable = min(memTable, last/2)
	return memTable, max(last*3/8, memTable*3/2)
}

// fileSize returns the size of the tables so many levels down. They grow with the memtable, since each that a flush writes has a blob file.
func (r *room) fileSize(depth int) int64 {
	const filesInMemTable = 4
	return max(r.topFile<<depth, r.memTable/filesInMemTable)
}

// compactions returns how many may run at once, usually and at most.
func (r *room) compactions() (usual, most int) {
	if r.full.Load() {
		return 1, 1
	}
	return 1, 3
}

// Fullness looks at the disk. The store does so itself as it writes, but only regular calls notice what others write.
// Compactions that are far behind count as a lack of room (debt.go).
func (e *Engine) Fullness() (full, spent bool) {
	free := e.room.look()
	spent = free < e.room.last || e.WaitingForRoom()
	if full = e.room.full.Load() || spent; !full && free < ballastBelow*e.room.reserve {
		e.room.takeBallast()
	}
	if e.room.nearlyFull() {
		wait.Wake(e.keeper.wake)
	}
	if full {
		wait.Wake(e.cutLogs.wanted)
		wait.Wake(e.squeezer.wanted)
	}
	return full || e.debt.full.Load(), spent || e.debt.spent.Load()
}

// FullnessChanged tells its one reader when to call Fullness at once. A busy node can write its whole reserve within a second.
func (e *Engine) FullnessChanged() <-chan struct{} { return e.room.changed }

// Exhausted reports whether, at the last look, nothing was left for a backlog that a partition's majority waits for.
func (e *Engine) Exhausted() bool { return e.room.exhausted(e.Free()) || e.WaitingForRoom() }

// exhausted allows such backlogs a margin's worth of the last room. The rest is for the ballast and the margin itself.
func (r *room) exhausted(free int64) bool { return free < r.last-r.margin }

// Free returns how many bytes were free at the last look.
func (e *Engine) Free() int64 { return e.room.free.Load() }

// Space returns about how the disk is used. It may read the disk.
func (e *Engine) Space() store.Space {
	const largest = 1 << 50 // for a file system that can't tell
	logs := usageOf(e.db, store.Under(store.Log.Key()))
	return store.Space{Stored: int64(e.Metrics().DiskSpaceUsage()), Logs: logs, Room: min(e.room.look(), largest) - e.room.reserve}
}

// HistoryRoom returns how large one table's history may be before it counts as filling the disk. That falls with the room that is
// left, so the largest is stopped first, and with over an hour of a day's history to spare. All but the smallest stop short of the reserve.
func (e *Engine) HistoryRoom() int64 {
	const perFreeByte, smallInReserve = 16, 8
	spare := min(e.Free(), math.MaxInt64/perFreeByte) - 2*e.room.reserve
	return max(perFreeByte*spare, e.room.reserve/smallInReserve)
}

// WaitingForRoom reports whether some write is blocked until space is freed.
func (e *Engine) WaitingForRoom() bool { return e.room.starved.Load() > 0 }

// look returns how many bytes are free. A full disk stays so until a quarter more
// than the reserve is free, so that the answer doesn't flutter.
func (r *room) look() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	usage, err := r.fs.GetDiskUsage(r.dir)
	if err != nil {
		r.credit.Store(lookEveryBytes)
		return r.free.Load()
	}
	quota := r.quota(r.dir)
	usage.AvailBytes = min(usage.AvailBytes, quota.bytes.free)
	inInodes := r.roomInInodes(quota.inodes)
	free, need := min(max(0, int64(usage.AvailBytes)+r.ballast-r.owed.Load()-r.kept.Load()), inInodes), r.reserve
	if r.full.Load() {
		need += need / 4
	}
	full, was := free < need, r.free.Swap(free)
	if r.full.Swap(full) != full || (free < r.last) != (was < r.last) || r.exhausted(free) != r.exhausted(was) {
		wait.Wake(r.changed)
	}
	r.cramped.Store(min(int64(usage.AvailBytes), inInodes) < r.margin)
	r.credit.Store(max((free-r.reserve)/2, lookEveryBytes))
	return free
}

// wrote looks at the disk if what has been written since the last look could matter.
func (r *room) wrote(bytes int) {
	if r.credit.Add(-int64(bytes)) < 0 {
		r.look()
	}
}

// owe hears of bytes that go into a memtable.
func (r *room) owe(bytes int) {
	r.owed.Add(int64(bytes))
	r.wrote(bytes)
}

// flushed takes the size of some memtables, which is more than went into them.
func (r *room) flushed(bytes uint64) { r.owed.Add(-min(int64(bytes), r.owed.Load())) }

// keepForCompactions allows for one file and all those below it. Files grow with the store, and the reserve doesn't.
func (r *room) keepForCompactions(m *pebble.Metrics) {
	const files = 12
	lowest := m.Levels[len(m.Levels)-1]
	need := lowest.TablesSize * files / max(lowest.TablesCount, files)
	if r.last > 0 {
		r.kept.Store(max(0, need-(r.last-2*r.margin-r.ballastWanted)))
	}
}

// nearlyFull reports whether, at the last look, the disk could fill before ordinary compactions have freed what is deleted now.
func (r *room) nearlyFull() bool { return r.free.Load() < ballastBelow*r.reserve }

// scarce reports whether the disk is near enough to full that room should be given back at once.
func (r *room) scarce() bool { return r.look() < ballastBelow*r.reserve+deadBehind }

// mayCompact reports whether more than the margin is left.
func (r *room) mayCompact() bool {
	if r.cramped.Load() {
		r.look()
	}
	return !r.cramped.Load()
}

// patiently repeats a write for as long as it fails for lack of room. Unlike a sync, a write
// that failed has lost nothing, and to Pebble it is then merely slow instead of fatal.
func (r *room) patiently(write func() error) error {
	const retryEvery = 100 * time.Millisecond
	// Pebble can't be closed during a write. Exiting is as safe as a crash, and by then the node has handed over what it led.
	const stopAfter = 5 * time.Second
	err := write()
	if !isNoRoom(err) {
		return err
	}
	slog.Error("the disk has no room at all; waiting for some", "dir", r.dir, "err", err)
	r.starved.Add(1)
	defer r.starved.Add(-1)
	for began, running := time.Now(), time.Now(); isNoRoom(err); err = write() {
		if time.Sleep(retryEvery); time.Since(began) > keepBallastFor {
			r.dropBallast()
		}
		select {
		case <-r.stopping:
			if time.Since(running) > stopAfter {
				slog.Error("told to stop while the disk has no room; exiting without closing the store", "dir", r.dir)
				r.exit()
			}
		default:
			running = time.Now()
		}
	}
	return err
}

func isNoRoom(err error) bool {
	return err != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

func (r *room) ballastPath() string { return filepath.Join(r.dir, ballastFile) }

// takeBallast does its best: some file systems can't set room aside. It replaces one that an earlier run made too small.
func (r *room) takeBallast() {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := r.ballastWanted
	if r.ballast >= size {
		return
	}
	r.ballast = 0
	file, err := r.fs.Create(r.ballastPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	if err = file.Preallocate(0, size); err == nil {
		_, err = file.WriteAt([]byte{0}, size-1) // so that its length tells the next run what it holds
	}
	if errors.Join(err, file.Close()) != nil {
		_ = r.fs.Remove(r.ballastPath()) // it may hold part of the room
		return
	}
	r.ballast = size
}

func (r *room) dropBallast() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ballast > 0 {
		err := r.fs.Remove(r.ballastPath())
		slog.Warn("the disk has run out of room; giving up the ballast", "mib", r.ballast>>20, "err", err)
		r.ballast = 0
	}
}
