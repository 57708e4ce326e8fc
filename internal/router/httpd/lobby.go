package httpd

import (
	"context"
	"hash/maphash"
	"net"
	"net/netip"
	"sync"

	"heatsink/internal/fairness/queue"
)

// A newcomer has been accepted, and has a slot on the roster. Nothing has been read from it, and it has no goroutine or buffer.
type newcomer struct {
	socket net.Conn
	slot   int32
}

// A lobby is where newcomers wait while the places for strangers are taken. They leave it fairly by address,
// whereas in the kernel's queue one address's flood would stand before everybody. The roster's slots bound it.
type lobby struct {
	roster  *roster
	admit   func(newcomer)
	arrived chan struct{} // wakes usher

	mu      sync.Mutex
	waiting queue.Queue[newcomer]
	passed  int // newcomers admitted ahead of those who wait, less those who have been admitted from the queue since
}

func newLobby(r *roster, admit func(newcomer)) *lobby {
	return &lobby{roster: r, admit: admit, arrived: make(chan struct{}, 1)}
}

func flowOf(client netip.Addr) queue.Flow {
	return queue.Flow{ID: maphash.Comparable(strangerSeed, network(client))}
}

// receive admits a newcomer, or has it wait.
func (l *lobby) receive(n newcomer) {
	if !l.detain(n) {
		l.admit(n)
	}
}

func (l *lobby) detain(n newcomer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	flow := flowOf(clientOf(n.socket))
	places, few := l.roster.placesForStrangers(), l.roster.few()
	switch {
	case l.waiting.Len() == 0:
		if l.passed = 0; places > 0 {
			return false
		}
	// An address that has no part in the rush gets one of a few more places. But only
	// while the queue moves too, or a stream of such newcomers would keep every place taken.
	case l.waiting.Queued(flow) == 0 && places+few > 0 && l.passed < few:
		l.passed++
		return false
	}
	// So that accepting goes on, the last slot is taken back from the address that has the most waiting.
	l.waiting.MaxLen = l.waiting.Len() + len(l.roster.free)
	l.dismiss(l.waiting.Push(queue.Request{Flow: flow, Cost: 1}, n))
	select {
	case l.arrived <- struct{}{}:
	default:
	}
	return true
}

// usher admits those who wait as places come free, until the context ends.
func (l *lobby) usher(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.arrived:
		}
		for l.occupied() && l.roster.makeRoom(ctx, l.roster.placesForStrangers, l.evictIfUseful) {
			l.admit(l.next())
		}
	}
}

// evictIfUseful spares the silent, who may be honest and slow, if whoever got their places would only wait for a turn.
func (l *lobby) evictIfUseful() {
	if l.roster.freeSlots() == 0 || !l.heldUpByTurns() {
		l.roster.evictSilent()
	}
}

// heldUpByTurns reports whether many wait for a first turn, and among them some from the address of everybody in the lobby.
// Turns are fair by address, so one address's backlog is no reason to keep another waiting here.
func (l *lobby) heldUpByTurns() bool {
	unbegun, behind := 0, map[queue.Flow]bool{}
	for c := range l.roster.all {
		if c.awaitsFirstTurn() {
			unbegun++
			behind[flowOf(c.client)] = true
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	others := l.waiting.Len()
	for flow := range behind {
		others -= l.waiting.Queued(flow)
	}
	return unbegun >= l.roster.few() && others == 0
}

func (l *lobby) occupied() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting.Len() > 0
}

// next is for usher alone. Nothing else shortens the queue while it runs.
func (l *lobby) next() newcomer {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, _ := l.waiting.Pop()
	l.passed = max(0, l.passed-1)
	return n
}

// clear dismisses everybody. It is to follow usher.
func (l *lobby) clear() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dismiss(l.waiting.Drain())
}

func (l *lobby) dismiss(newcomers []newcomer) {
	for _, n := range newcomers {
		n.socket.Close()
		l.roster.free <- n.slot
	}
}
