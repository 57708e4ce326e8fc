// Package clocks simulates machines that keep the cluster's clock, with the nodes' and control's real code (package clusterclock).
// It has no goroutine, so a seed replays exactly.
package clocks

import (
	"math/rand/v2"
	"strconv"
	"time"

	"heatsink/internal/rpc/clusterclock"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

// A World is some nodes, and the elected control process.
type World struct {
	Now     time.Time // the true time
	Nodes   []*Machine
	Control *Machine
	Keeper  *clusterclock.Keeper // nil while control is down
	InUse   bool                 // the cluster has a table
	Rough   bool                 // some messages take long

	rand    *rand.Rand
	resumes time.Time // when control's pause ends
}

// A Machine has two clocks, and a node unless it is control's.
type Machine struct {
	WallError time.Duration
	Rate      float64 // by which both its clocks gain
	Cut       bool    // from control

	w      *World
	name   string
	boots  int
	asleep bool
	uptime time.Duration
	began  time.Duration // the uptime when its process did
	disk   []byte
	own    *clusterclock.Own // nil while the node is down

	next   time.Time // of its report's next stage
	asked  clock.Instant
	vote   *wire.ClockVote
	answer *wire.ClockAnswer
}

// New returns a world whose processes have all just started.
func New(seed uint64, now time.Time, nodes int) *World {
	w := &World{Now: now, InUse: true, rand: rand.New(rand.NewPCG(seed, 0))}
	w.Control = &Machine{w: w, uptime: time.Hour}
	for i := range nodes {
		m := &Machine{w: w, name: strconv.Itoa(i), uptime: w.upTo(1000 * time.Hour)}
		w.Nodes = append(w.Nodes, m)
		m.Start()
	}
	w.Elect()
	return w
}

func (w *World) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// Elect replaces control's process.
func (w *World) Elect() { w.Keeper = clusterclock.NewKeeper(w.rand.Uint64()) }

// Read returns what control knows.
func (w *World) Read() clusterclock.Reading {
	if w.Keeper == nil {
		return clusterclock.Reading{}
	}
	return w.Keeper.Read(w.Control.uptime)
}

// Trust is an operator's word that the wall clocks are right.
func (w *World) Trust() error { return w.Keeper.Set(w.Control.uptime, w.Now) }

// SetWalls gives every node's wall clock the same error.
func (w *World) SetWalls(wrongBy time.Duration) {
	for _, m := range w.Nodes {
		m.WallError = wrongBy
	}
}

// PowerCut reboots every machine after an outage.
func (w *World) PowerCut(outage time.Duration) {
	for _, m := range w.Nodes {
		m.Stop()
	}
	w.Run(outage)
	for _, m := range w.Nodes {
		m.Reboot()
	}
	w.Elect()
}

// Sleep suspends some machines, which stops their monotonic clocks.
func (w *World) Sleep(d time.Duration, machines ...*Machine) {
	for _, m := range machines {
		m.asleep, m.next = true, m.next.Add(d)
	}
	w.Run(d)
	for _, m := range machines {
		m.asleep = false
	}
}

// PauseControl stops its process from now on. Its clocks run on, and votes lie unread until it resumes.
func (w *World) PauseControl(d time.Duration) { w.resumes = w.Now.Add(d) }

// Run lets time pass.
func (w *World) Run(d time.Duration) {
	for end := w.Now.Add(d); ; {
		var first *Machine
		for _, m := range w.Nodes {
			if m.own != nil && !m.next.After(end) && (first == nil || m.next.Before(first.next)) {
				first = m
			}
		}
		if first == nil {
			w.advance(end)
			return
		}
		w.advance(first.next)
		first.step()
	}
}

func (w *World) advance(to time.Time) {
	passed := max(to.Sub(w.Now), 0)
	w.Now = w.Now.Add(passed)
	w.Control.age(passed)
	for _, m := range w.Nodes {
		m.age(passed)
	}
}

func (m *Machine) age(passed time.Duration) {
	if gain := time.Duration(float64(passed) * m.Rate); !m.asleep {
		m.uptime, m.WallError = m.uptime+passed+gain, m.WallError+gain
	}
}

func (w *World) delay() time.Duration {
	switch n := w.rand.IntN(100); {
	case w.Rough && n == 0:
		return w.upTo(4 * time.Second)
	case w.Rough && n < 10:
		return w.upTo(100 * time.Millisecond)
	}
	return 50*time.Microsecond + w.upTo(400*time.Microsecond)
}

func (m *Machine) step() {
	switch w := m.w; {
	case m.answer != nil:
		now := m.now()
		if m.own.Hear(m.asked, now, m.answer); m.own.Unsaved(now.Mono) {
			m.disk = m.own.Save(now.Mono, m.boot())
		}
		m.answer, m.next = nil, w.Now.Add(time.Second)
	case m.vote == nil:
		m.asked = m.now()
		m.vote, m.next = m.own.Vote(m.asked), w.Now.Add(w.delay())
	case w.Keeper == nil || w.Control.asleep || m.Cut:
		m.vote, m.next = nil, w.Now.Add(time.Second)
	case w.Now.Before(w.resumes):
		m.next = w.resumes
	default:
		w.Keeper.Expect(w.Control.uptime, len(w.Nodes), w.InUse)
		m.answer, m.vote, m.next = w.Keeper.Hear(w.Control.uptime, m.name, m.vote, 0), nil, w.Now.Add(w.delay())
	}
}

func (m *Machine) now() clock.Instant {
	return clock.Instant{Wall: m.w.Now.Add(m.WallError), Mono: m.uptime - m.began}
}

func (m *Machine) boot() clock.Boot {
	return clock.Boot{ID: m.name + "/" + strconv.Itoa(m.boots), Uptime: m.uptime}
}

// Read returns the node's timestamp, which is zero if it is down or has no clock.
func (m *Machine) Read() (us int64, record *wire.ClockRecord) {
	if m.own == nil {
		return 0, nil
	}
	return m.own.Read(m.now().Mono)
}

// Error returns how far the date that the node would give a write is ahead of the true time.
func (m *Machine) Error() (_ time.Duration, known bool) {
	us, record := m.Read()
	return time.UnixMicro(int64(record.DateOf(uint64(us)))).Sub(m.w.Now), us != 0
}

// Stop kills the node.
func (m *Machine) Stop() { m.own = nil }

// Start starts the node, or restarts it.
func (m *Machine) Start() {
	m.own, m.began, m.vote, m.answer, m.next = new(clusterclock.Own), m.uptime, nil, nil, m.w.Now.Add(m.w.upTo(time.Second))
	m.own.Load(0, m.boot(), m.disk)
}

// Reboot starts the node with a new uptime.
func (m *Machine) Reboot() {
	m.boots, m.uptime = m.boots+1, m.w.upTo(time.Minute)
	m.Start()
}

// Wipe empties the node's disk.
func (m *Machine) Wipe() { m.disk = nil }
