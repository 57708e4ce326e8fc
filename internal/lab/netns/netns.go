// Package netns turns one Linux machine into several, each a network namespace behind a link that can be capped,
// delayed or blacked out. It needs iproute2, and no privileges: see Reexec.
//
//	hub (the caller's namespace) ── wire ── machine
//	  └──────── management, never capped ──────┘
//
// The caps are in a namespace of their own, the wire. On the machine's own interface a full queue would
// hold its sockets back, whereas a real network drops packets and leaves TCP to find out.
package netns

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"
)

// ErrUnavailable means that this system, or this user, can't have such machines.
var ErrUnavailable = errors.New("capped links need Linux with user namespaces, iproute2 and its token bucket, and /dev/net/tun for a delay")

// Hub is the address at which the machines reach the caller's namespace.
const Hub = "10.6.0.1"

// MaxMachines follows from each having one number in its addresses.
const MaxMachines = 250

const (
	// mtu is Ethernet's, and segmentation offload is off. With larger packets, batches would get past any cap on their number.
	mtu = 1500
	// The kernel's token bucket counts bytes. Charged this much extra, every packet costs about the same.
	packetOverhead, meanPacket = 60_000, 300
	// A link may send this much of its rate at once, or leastBurst packets if that is more.
	burstTime, leastBurst = 4 * time.Millisecond, 10
)

// A Cap is what a link carries each way. Only one of its rates is set.
type Cap struct {
	Packets, Bytes float64       // a second
	Queue          time.Duration // how much waits, at the full rate, before the rest is dropped
}

// A Machine is a namespace for processes to run in, and its link.
type Machine struct {
	Address    string // reached through the link
	Management string // reached directly, from the hub only

	cap        Cap
	host, wire namespace
}

// Start makes so many machines, which last as long as the process. It must have been started by Reexec.
func Start(n int, limit Cap) ([]*Machine, error) {
	if err := checkUnused(); err != nil {
		return nil, err
	}
	machines, err := connect(n, limit)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return machines, nil
}

func connect(n int, limit Cap) ([]*Machine, error) {
	hub, err := currentNamespace()
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(hub.prepare(), hub.run("ip", "address add "+Hub+"/32 dev lo")); err != nil {
		return nil, err
	}
	machines := make([]*Machine, n)
	for i := range machines {
		if machines[i], err = newMachine(hub, i, limit); err != nil {
			return nil, err
		}
	}
	return machines, nil
}

// checkUnused keeps Start from changing a real network.
func checkUnused() error {
	interfaces, err := net.Interfaces()
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 {
			return errors.New("capped links need a network namespace that nothing else uses")
		}
	}
	return err
}

func newMachine(hub namespace, i int, limit Cap) (m *Machine, err error) {
	management, outer, inner := subnet{7, i}, subnet{8, i}, subnet{9, i}
	m = &Machine{Address: inner.ip(2), Management: management.ip(2), cap: limit}
	if m.host, err = newNamespace(); err != nil {
		return nil, err
	}
	if m.wire, err = newNamespace(); err != nil {
		return nil, err
	}
	return m, cmp.Or(
		m.host.prepare(), m.wire.prepare(),
		management.join(hub, fmt.Sprint("manage", i), m.host, "manage"),
		outer.join(hub, fmt.Sprint("machine", i), m.wire, "outer"),
		inner.join(m.wire, "inner", m.host, "eth0"),
		hub.run("ip", "route add "+m.Address+" via "+outer.ip(2)),
		m.wire.run("ip", "route add default via "+outer.ip(1)),
		m.host.run("ip", "route add default via "+inner.ip(1)),
		m.Limit(1),
	)
}

// A subnet is 10.kind.machine.0/24. It has two ends, 1 and 2.
type subnet struct{ kind, machine int }

func (s subnet) ip(end int) string { return fmt.Sprintf("10.%d.%d.%d", s.kind, s.machine, end) }
func (s subnet) mac(end int) string {
	return fmt.Sprintf("02:00:00:%02x:%02x:%02x", s.kind, s.machine, end)
}

// join links two namespaces. Each knows the other's hardware address for good, so that no ARP request can be dropped.
func (s subnet) join(a namespace, aName string, b namespace, bName string) error {
	configure := func(n namespace, name string, end, other int) error {
		return n.run("ip",
			fmt.Sprintf("link set dev %s address %s mtu %d gso_max_segs 1 up", name, s.mac(end), mtu),
			fmt.Sprintf("address add %s/24 dev %s", s.ip(end), name),
			fmt.Sprintf("neighbour add %s lladdr %s dev %s nud permanent", s.ip(other), s.mac(other), name))
	}
	return errors.Join(
		a.run("ip", fmt.Sprintf("link add name %s type veth peer name %s netns %s", aName, bName, b.path())),
		configure(a, aName, 1, 2), configure(b, bName, 2, 1))
}

// Enter moves the calling thread onto the machine, for good. It suits process.Start.
func (m *Machine) Enter() error { return m.host.enter() }

// Limit holds the link to a share of its cap. Its queues keep their size, so a slower link is also a later one.
func (m *Machine) Limit(share float64) error {
	rate, overhead, packetCost := m.cap.Bytes, 0, float64(mtu)
	queue := fmt.Sprintf("bfifo limit %.0f", max(m.cap.Bytes*m.cap.Queue.Seconds(), leastBurst*mtu))
	if m.cap.Packets > 0 {
		rate, overhead, packetCost = m.cap.Packets*(packetOverhead+meanPacket), packetOverhead, packetOverhead+mtu
		queue = fmt.Sprintf("pfifo limit %.0f", max(m.cap.Packets*m.cap.Queue.Seconds(), leastBurst))
	}
	burst := max(rate*share*burstTime.Seconds(), leastBurst*packetCost)
	var commands []string
	for _, device := range []string{"inner", "outer"} {
		commands = append(commands,
			fmt.Sprintf("qdisc replace dev %s root handle 1: tbf rate %.0fbps burst %.0f overhead %d limit 100000000", device, rate*share, min(burst, 1<<30), overhead),
			fmt.Sprintf("qdisc replace dev %s parent 1:1 handle 2: %s", device, queue))
	}
	return m.wire.run("tc", commands...)
}

// Blackout drops every packet, both ways, until the function that it returns is called.
func (m *Machine) Blackout() (undo func() error, err error) {
	return func() error { return m.wire.run("ip", "rule delete blackhole") }, m.wire.run("ip", "rule add blackhole")
}

// Traffic counts what a link has carried and dropped, both ways together.
type Traffic struct{ Packets, Bytes, Drops float64 }

// Traffic reads the link's counters.
func (m *Machine) Traffic() (sum Traffic, err error) {
	out, err := m.wire.output(exec.Command("tc", "-json", "-statistics", "qdisc", "show"))
	if err != nil {
		return sum, err
	}
	var queues []struct {
		Kind string
		Traffic
	}
	err = json.Unmarshal(out, &queues)
	for _, q := range queues {
		if q.Kind == "tbf" {
			sum = Traffic{sum.Packets + q.Packets, sum.Bytes + q.Bytes, sum.Drops + q.Drops}
		}
	}
	return sum, err
}

// A namespace lives for as long as its file is open.
type namespace struct{ file *os.File }

func currentNamespace() (namespace, error) {
	file, err := os.Open("/proc/thread-self/ns/net")
	return namespace{file}, err
}

func newNamespace() (n namespace, err error) {
	err = onOwnThread(func() error {
		if err := unshare(); err != nil {
			return fmt.Errorf("making a network namespace: %w", err)
		}
		n, err = currentNamespace()
		return err
	})
	return n, err
}

// onOwnThread calls f on a thread that ends with it, so that f may change the thread's namespace.
func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}

func (n namespace) path() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

func (n namespace) do(f func() error) error {
	return onOwnThread(func() error {
		if err := n.enter(); err != nil {
			return err
		}
		return f()
	})
}

func (n namespace) prepare() error {
	err := n.run("ip", "link set dev lo up")
	// A delayed packet comes back in by another interface than its source's, which rp_filter would drop.
	for name, value := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"} {
		err = errors.Join(err, n.do(func() error { return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0) }))
	}
	return err
}

// run gives commands to ip or tc.
func (n namespace) run(program string, commands ...string) error {
	cmd := exec.Command(program, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := n.output(cmd); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(commands, "; "), err, out)
	}
	return nil
}

func (n namespace) output(cmd *exec.Cmd) (out []byte, err error) {
	err = n.do(func() error {
		out, err = cmd.CombinedOutput()
		return err
	})
	return out, err
}
