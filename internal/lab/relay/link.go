package relay

import (
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// window is how many packets one direction of a connection may have waiting.
	// Beyond it the relay stops reading, and what is sent meanwhile joins into larger packets.
	window = 64
	// recheck is how soon a waiting packet notices that its link's rate has changed.
	recheck = 10 * time.Millisecond
)

// Limit caps the packets a second, each way, of all the connections that have been made to a process. Zero lifts the cap.
// A packet is what one read returns, so a sender that batches gets more through.
func (n *Network) Limit(name string, packets float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.processes[name].in.setRate(packets)
	n.processes[name].out.setRate(packets)
}

// A link passes packets in the order in which they came, at a limited rate. The zero value has no limit.
type link struct {
	mu           sync.Mutex
	rate         float64
	came, passed float64 // packets so far
	at           time.Time
}

func (l *link) advanceLocked() {
	now := time.Now()
	l.passed = min(l.came, l.passed+l.rate*now.Sub(l.at).Seconds())
	l.at = now
	if l.rate == 0 {
		l.passed = l.came
	}
}

func (l *link) setRate(packets float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advanceLocked()
	l.rate = packets
}

// enqueue returns a new packet's number, or zero if there is no limit.
func (l *link) enqueue() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rate == 0 {
		return 0
	}
	l.advanceLocked()
	l.came++
	return l.came
}

// wait returns how long the packet with that number has yet to wait, at the present rate.
func (l *link) wait(number float64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advanceLocked()
	if number <= l.passed {
		return 0
	}
	return time.Duration((number - l.passed) / l.rate * float64(time.Second))
}

// A delayLine writes each packet to a connection once it has passed a link. Until it first meets a limit it
// writes directly, since benchmarks time requests through relays.
type delayLine struct {
	to      net.Conn
	through *link
	waiting chan packet
	ended   chan struct{} // closed when the writer has
}

type packet struct {
	number float64
	data   []byte
}

func (d *delayLine) write(data []byte) error {
	number := d.through.enqueue()
	if d.waiting == nil && number == 0 {
		_, err := d.to.Write(data)
		return err
	}
	if d.waiting == nil {
		d.waiting, d.ended = make(chan packet, window), make(chan struct{})
		go d.deliver()
	}
	select {
	case d.waiting <- packet{number, slices.Clone(data)}:
		return nil
	case <-d.ended:
		return net.ErrClosed
	}
}

func (d *delayLine) deliver() {
	defer close(d.ended)
	for p := range d.waiting {
		for left := d.through.wait(p.number); left > 0; left = d.through.wait(p.number) {
			time.Sleep(min(left, recheck))
		}
		if _, err := d.to.Write(p.data); err != nil {
			return
		}
	}
}

// close ends the connection, after what is still waiting.
func (d *delayLine) close() {
	if d.waiting != nil {
		close(d.waiting)
		<-d.ended
	}
	d.to.Close()
}
