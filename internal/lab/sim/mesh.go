package sim

import (
	"time"

	"heatsink/internal/node/peers"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/outbox"
	"heatsink/internal/rpc/wire"
)

// frameBytes is what a stream and TLS add to a batch.
const frameBytes = 30

// A line is a process's stream of messages to one machine.
type line struct {
	sender[*wire.PeerMessage]
	gap time.Duration // what the other node last asked for between batches
}

// writeTo returns a write for the run that is listening on the machine now, if any.
func (p *process) writeTo(m *machine, t cargo, bytes int, deliver func(to *process)) write {
	to := m.process
	if t != snapshots {
		p.sent(bytes)
	}
	lose := func(refused bool) {
		if t == messages {
			p.after(p.w.between(0, 50*ms), func() { p.tracker.Lost(m.address) })
			if to != nil {
				to.after(p.w.between(0, 50*ms), func() { to.loseLine(p.machine) })
			}
		} else if t == pings && refused {
			p.refusedBy(m)
		}
	}
	return write{by: p, bytes: frameBytes + bytes, lose: lose, arrive: func() {
		if to == nil || to.ended {
			lose(to == nil && !m.dark)
		} else {
			to.run(func() { deliver(to) })
		}
	}}
}

func (p *process) sent(bytes int) {
	p.effort.Bytes += float64(bytes)
	p.effort.Batches++
}

// sendNow is for traffic that has no outbox here.
func (p *process) sendNow(address string, t cargo, bytes int, deliver func(to *process)) {
	m := p.w.machine(address)
	p.w.network.shared(p.machine.host, m.host, t).write(p.writeTo(m, t, bytes, deliver))
}

// loseLine takes the end of the connection that it shares with that machine, which the other side has hung up or lost.
func (p *process) loseLine(m *machine) {
	p.w.network.shared(p.machine.host, m.host, messages).forget(p)
	p.tracker.Lost(m.address)
}

func (p *process) refusedBy(m *machine) {
	p.after(2*p.w.network.latency(), func() { p.tracker.Refused(p.now(), m.address) })
}

// resetConnections is for a process that has ended on a machine that runs on. Those who hear of it redial, and are refused.
func (p *process) resetConnections() {
	for _, other := range p.w.machines {
		if other.process != nil && p.w.network.path(p.machine.host, other.host).cuts == 0 {
			other.process.refusedBy(p.machine)
		}
	}
	for _, s := range p.streams {
		s.reset()
	}
}

func (p *process) sendMessage(address string, m *wire.PeerMessage) {
	l := p.lines[address]
	if l == nil {
		l = p.openLine(p.w.machine(address))
		p.lines[address] = l
	}
	if dropped := l.Put(peers.FlowOf(m), m, m.SizeVT()); len(dropped) > 0 {
		p.tracker.Lost(address)
	}
}

func (p *process) openLine(m *machine) *line {
	l := &line{}
	l.queue, l.conn, l.run = outbox.New[*wire.PeerMessage](outbox.Messages), p.w.network.shared(p.machine.host, m.host, messages), p.run
	l.pack = func(queued []*wire.PeerMessage, _ bool) (write, time.Duration) {
		batch := (&wire.PeerBatch{Messages: queued, GapNs: int64(p.gap())}).CloneVT() // as a socket would
		data := p.writeTo(m, messages, batch.SizeVT(), func(to *process) { to.takeMessages(p.self, batch) })
		return data, max(p.gap(), l.gap)
	}
	return l
}

func (p *process) takeMessages(from *wire.Identity, batch *wire.PeerBatch) {
	if l := p.lines[from.Address]; l != nil {
		l.gap = time.Duration(batch.GapNs)
	}
	p.tracker.Overheard(from.Address, p.now())
	p.workerOf(batch.Messages[0].Table).spend(batchCost)
	for _, m := range batch.Messages {
		p.workerOf(m.Table).deliver(from, m)
	}
}

// The three methods below make a process its tracker's peers.Env.

func (p *process) Ping(address string, ping *wire.Ping) {
	if p.tracker.Stuck() {
		return
	}
	ping.WallMs = p.machine.wallMs()
	p.sendNow(address, pings, ping.SizeVT(), func(to *process) { to.tracker.Receive(to.now(), p.self, ping) })
}

func (p *process) Changed(peer replica.Peer) {
	p.w.log("%s sees %s: alive %v, boot %04x, epoch %d", p.self.Address, peer.Address, peer.Alive, peer.Boot>>48, peer.Epoch)
	for _, k := range p.workers {
		k.post(func() { k.view.Learn(peer) })
	}
}

// HangUp may or may not lose what the sockets hold: the kernel goes on trying for a while.
// It ends the other node's stream of messages too, once that hears of it.
func (p *process) HangUp(address string) {
	if l := p.lines[address]; l != nil {
		l.closed = true
		delete(p.lines, address)
		m := p.w.machine(address)
		if other := m.process; other != nil {
			reset := func() { other.run(func() { other.loseLine(p.machine) }) }
			p.w.network.shared(p.machine.host, m.host, messages).write(write{arrive: reset, lose: func(bool) { p.w.after(0, reset) }})
		}
	}
	if p.w.oneIn(2) {
		for _, t := range []cargo{pings, messages, snapshots} {
			p.w.network.shared(p.machine.host, p.w.machine(address).host, t).forget(p)
		}
	}
}
