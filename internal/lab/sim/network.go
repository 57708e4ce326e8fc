package sim

import (
	"slices"
	"time"
)

// A traffic is one of the connections that a node has to another. Each keeps its own order.
type traffic int

const (
	pings traffic = iota
	messages
	snapshots
	traffics
)

// A network behaves as TCP does. A connection delivers in order; a cut holds its data until it
// heals or the sender hangs up; and when data is lost the sender finds out, sooner or later.
type network struct {
	w     *world
	paths map[[2]*machine]*path
	base  time.Duration // the usual delay
}

// A path runs one way between two machines.
type path struct {
	cuts    int
	rejects int           // a firewall refuses connections, as if the process had gone
	lossy   int           // connections keep breaking
	delay   time.Duration // on top of the usual

	held    []packet
	arrival [traffics]time.Duration // of the last packet sent
}

type packet struct {
	from    *process
	to      *process // the run that was listening when it was sent, if any
	address string
	traffic traffic
	deliver func(to *process)
}

func newNetwork(w *world) *network {
	return &network{w: w, paths: map[[2]*machine]*path{}, base: pick(w, ms/10, ms, 4*ms)}
}

func (n *network) path(from, to *machine) *path {
	key := [2]*machine{from, to}
	if n.paths[key] == nil {
		n.paths[key] = &path{}
	}
	return n.paths[key]
}

func (n *network) latency() time.Duration { return n.w.around(n.base)() }

func (n *network) send(from *process, address string, t traffic, deliver func(to *process)) {
	to := n.w.machine(address)
	n.transmit(n.path(from.machine, to), packet{from, to.process, address, t, deliver})
}

func (n *network) transmit(path *path, p packet) {
	switch to := n.w.machine(p.address); {
	case path.cuts > 0:
		path.held = append(path.held, p)
	case path.rejects > 0 || p.to == nil && !to.dark:
		n.lose(p)
		if p.traffic == pings {
			n.refuse(p.from, to)
		}
	case p.to == nil || path.lossy > 0 && n.w.oneIn(8):
		n.lose(p)
	default:
		at := max(path.arrival[p.traffic], n.w.now+n.latency()+n.w.between(0, path.delay))
		path.arrival[p.traffic] = at
		n.w.after(at-n.w.now, func() {
			if p.to.ended {
				n.lose(p)
			}
			p.to.run(func() { p.deliver(p.to) })
		})
	}
}

func (n *network) lose(p packet) {
	if p.traffic == messages {
		p.from.after(n.w.between(0, 50*ms), func() { p.from.tracker.Lost(p.address) })
	}
}

func (n *network) refuse(dialler *process, by *machine) {
	dialler.after(2*n.latency(), func() {
		dialler.tracker.Refused(dialler.now(), by.address)
	})
}

// closed resets the connections to a process that has ended. Those who hear of it redial, and are refused.
func (n *network) closed(m *machine) {
	for _, other := range n.w.machines {
		if !m.dark && other.process != nil && n.path(m, other).cuts == 0 {
			n.refuse(other.process, m)
		}
	}
}

// hangUp may or may not lose what a cut is holding: the kernel goes on trying for a while.
func (n *network) hangUp(from *process, address string) {
	if path := n.path(from.machine, n.w.machine(address)); n.w.oneIn(2) {
		path.held = slices.DeleteFunc(path.held, func(p packet) bool { return p.from == from })
	}
}

// cut blocks a path until the function that it returns is called.
func (n *network) cut(from, to *machine) (heal func()) {
	path := n.path(from, to)
	path.cuts++
	return func() {
		path.cuts--
		held := path.held
		path.held = nil
		for _, p := range held {
			n.transmit(path, p)
		}
	}
}
