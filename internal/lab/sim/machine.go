package sim

import (
	"fmt"
	"time"

	"heatsink/internal/node/incarnation"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

// A machine is an address, a disk and two clocks, on which one process after another runs.
type machine struct {
	poolMessages int // that it has sent to others in the present second

	*host
	w       *world
	zone    string
	disk    disk
	backups []disk
	mark    []byte // until the power is cut

	process   *process // nil while it is down
	dark      bool     // down and without power: nothing answers, not even with a refusal
	staysDown bool
	unproven  bool // it has started without proof, and the cluster has not been whole since

	rate      float64 // of its monotonic clock
	wallError time.Duration
	syncTime  time.Duration
	stall     time.Duration // how long a shard may take to get round to its work
	itemCache int
	lacks     func(key []byte) bool // stands for its store's filter of request IDs, or is nil, so that all jobs take their time
	fullness  wire.Fullness
	crowded   bool // it has no room for any history
	logLimits replica.LogLimits
	receiving []time.Duration // when each of its slow snapshots will end

	allNodes   []string // as control last listed them
	membership *wire.Membership
}

type disk struct {
	*memory.Engine
	store    uint64 // zero until it is formatted
	deposits *wire.Deposits
}

func newMachine(w *world, index int) *machine {
	m := &machine{w: w, host: newHost(fmt.Sprint("n", index), w.NodeLink), disk: disk{Engine: memory.New()}}
	if w.Zones > 0 {
		m.zone = fmt.Sprint("z", index%w.Zones)
	}
	m.rate = 1 + (w.rng.Float64()-0.5)/500
	m.syncTime, m.itemCache = ms, 64<<20
	if w.extremes {
		m.drawExtremes()
		if index%2 == 0 {
			m.lacks = m.lacksID
		}
	}
	m.start()
	m.backUp()
	return m
}

// lacksID is unsure of one ID in four, by the last byte of its name.
func (m *machine) lacksID(key []byte) bool {
	if store.Family(key[0]) != store.Requests || key[len(key)-1]%4 == 0 {
		return false
	}
	_, has := m.disk.Get(key)
	return !has
}

// drawExtremes makes the rare common. Logs are cut hundreds of times sooner than in production, so that short outages need snapshots.
func (m *machine) drawExtremes() {
	w := m.w
	m.syncTime, m.itemCache = pick(w, ms/5, 2*ms, 15*ms), 32<<10
	m.logLimits = replica.LogLimits{Cut: pick[uint64](w, 2, 16, 200), Spare: pick[uint64](w, 0, 4), Bytes: pick[uint64](w, 1, 4<<10, 1<<20), InFlight: 8 << 20}
	if among(w.history.Seed, firstLargeSeed) {
		m.logLimits = largeLogLimits
	}
}

func (m *machine) start() {
	if m.process != nil || m.staysDown {
		return
	}
	run := incarnation.Begin(m.disk, m.mark, m.w.id())
	boot := run.Boot
	if m.disk.store == 0 {
		m.disk.store = boot
	} else if boot == run.First {
		m.w.counts["restarts without proof"]++
		m.unproven = true
	} else {
		m.w.counts["restarts with proof"]++
	}
	m.syncNow(run)
	m.w.log("%s starts as store %04x, boot %04x+%d", m.address, m.disk.store>>48, boot>>48, boot-run.First)
	m.dark = false
	m.process = newProcess(m, &wire.Identity{Address: m.address, Store: m.disk.store, Boot: boot}, run)
}

func (m *machine) syncNow(run *incarnation.Incarnation) {
	m.mark = run.Stamp(m.disk.Engine)
	m.disk.Sync()
}

// crash ends the process, and with it some of what wasn't synced.
func (m *machine) crash(powerCut bool) {
	if powerCut {
		m.mark = nil
	}
	if m.process == nil {
		return
	}
	p := m.process
	p.end()
	m.process, m.dark = nil, powerCut
	unsynced := m.disk.Unsynced()
	keep := pick(m.w, 0, unsynced, m.w.rng.IntN(unsynced+1))
	m.w.log("%s is down, and loses %d batches", m.address, unsynced-keep)
	m.w.counts["batches lost"] += unsynced - keep
	m.disk.Engine = m.disk.Crash(keep)
	if !powerCut {
		p.resetConnections()
	}
}

func (m *machine) backUp() disk {
	m.backups = append(m.backups, disk{m.disk.Clone(), m.disk.store, m.disk.deposits})
	return m.backups[len(m.backups)-1]
}

// swapDisk crashes the machine and gives it a copy of the disk.
func (m *machine) swapDisk(d disk) {
	m.crash(m.w.oneIn(2))
	m.disk, m.w.swapped = disk{d.Clone(), d.store, d.deposits}, m
}

func (m *machine) wallMs() int64 { return m.w.wallMs() + m.wallError.Milliseconds() }

// wallMs is the true time.
func (w *world) wallMs() int64 {
	const someDayMs = 1_800_000_000_000
	return someDayMs + w.now.Milliseconds()
}
