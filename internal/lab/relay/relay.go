// Package relay cuts and caps links between processes on one machine, without privileges.
//
// Each process advertises a relay's address in place of its own. A cut holds back
// the bytes that flow one way between two processes, whichever of them dialled,
// and lets them through when it heals. That is what TCP makes of a network that
// drops packets: silence, and then very old messages.
//
// Only Linux tells who dialled. Elsewhere a cut affects no connection, and Supported is false.
package relay

import (
	"errors"
	"net"
	"sync"
	"time"
)

// A Network is a set of named processes, and the cuts between them. The zero value has none.
type Network struct {
	mu        sync.Mutex
	processes map[string]*process
	cuts      map[[2]string]bool // from, to
	healed    chan struct{}      // closed when the present cuts end
	detours   sync.Map           // from the address that a route leads to, to where it leads for now
}

type process struct {
	pid       func() int
	routes    map[string]string
	listeners []net.Listener
	in, out   link
}

// Add names a process. Its routes lead from the addresses that it advertises to those that it listens on.
func (n *Network) Add(name string, pid func() int, routes map[string]string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.processes == nil {
		n.processes = map[string]*process{}
	}
	n.processes[name] = &process{pid: pid, routes: routes}
}

// Open starts accepting connections for the process.
func (n *Network) Open(name string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.processes[name]
	for from, to := range p.routes {
		listener, err := listen(from)
		if err != nil {
			return err
		}
		p.listeners = append(p.listeners, listener)
		go n.accept(listener, name, p, to)
	}
	return nil
}

// listen tries for a moment, since a child between fork and exec may still hold the last listener.
func listen(address string) (listener net.Listener, err error) {
	for range 100 {
		if listener, err = net.Listen("tcp", address); err == nil {
			break
		}
		time.Sleep(20 * time.Millisecond)
	}
	return listener, err
}

// Close refuses new connections to the process, as its machine would once it is dead.
func (n *Network) Close(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.processes[name]
	for _, listener := range p.listeners {
		listener.Close()
	}
	p.listeners = nil
}

// Cut holds back what any of the first processes sends to any of the second.
func (n *Network) Cut(from, to []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cuts == nil {
		n.cuts, n.healed = map[[2]string]bool{}, make(chan struct{})
	}
	for _, a := range from {
		for _, b := range to {
			n.cuts[[2]string{a, b}] = true
		}
	}
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cuts != nil {
		close(n.healed)
		n.cuts = nil
	}
}

// Misdirect makes the routes to one address lead to another, as a host name does whose IP address has been reused.
// Connections that are open stay as they are, both now and after Redirect.
func (n *Network) Misdirect(from, to string) { n.detours.Store(from, to) }

// Redirect makes every route lead where it should again.
func (n *Network) Redirect() { n.detours.Clear() }

func (n *Network) accept(listener net.Listener, name string, p *process, address string) {
	for {
		in, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			go n.connect(in, name, p, address)
		}
	}
}

func (n *Network) connect(in net.Conn, name string, p *process, address string) {
	defer in.Close()
	if detour, ok := n.detours.Load(address); ok {
		address = detour.(string)
	}
	out, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer out.Close()
	// Finding the dialler takes a moment, which only a cut has to wait for.
	dialler := sync.OnceValue(func() string { return n.dialler(in) })
	var both sync.WaitGroup
	both.Go(func() { n.pump(out, in, &p.in, func() [2]string { return [2]string{dialler(), name} }) })
	both.Go(func() { n.pump(in, out, &p.out, func() [2]string { return [2]string{name, dialler()} }) })
	dialler()
	both.Wait()
}

func (n *Network) dialler(in net.Conn) string {
	n.mu.Lock()
	pids := map[string]func() int{}
	for name, p := range n.processes {
		pids[name] = sync.OnceValue(p.pid)
		go pids[name]() // all at once, since a Child has to ask its busy parent
	}
	n.mu.Unlock()
	holds := farEnd(in)
	for range 2 { // a socket moves to another descriptor once, as an event loop takes it over, and one search may miss both
		for name, pid := range pids {
			if holds(pid()) {
				return name
			}
		}
	}
	return ""
}

// pump copies one direction of a connection. Its end, too, has to cross the link.
func (n *Network) pump(to, from net.Conn, through *link, ends func() [2]string) {
	line := delayLine{to: to, through: through}
	defer line.close()
	buffer := make([]byte, 64<<10)
	for {
		size, err := from.Read(buffer)
		n.await(ends)
		if failed := line.write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}

func (n *Network) await(between func() [2]string) {
	n.mu.Lock()
	calm := n.cuts == nil
	n.mu.Unlock()
	if calm {
		return
	}
	ends := between()
	n.mu.Lock()
	cut, healed := n.cuts[ends], n.healed
	n.mu.Unlock()
	if cut {
		<-healed
	}
}
