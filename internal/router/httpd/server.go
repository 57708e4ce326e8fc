// Package httpd is the router's HTTP/1.1 server. It differs from a library's in two ways.
//
// It schedules. With a goroutine for each connection, an ordinary request waits behind every hot one that
// came just before it. Here an event loop reads all the sockets that are ready and shows each request to the
// handler, which sends the ordinary ones on. Those that it refuses are answered afterwards, and their connections are read last (loop.go, backlog.go).
//
// And no client can use it up. When connections or memory for bodies run short, the clients that have kept the
// router waiting longest are told so and cut off, and the newcomer is served (roster.go).
// A response can't be taken back once it has begun, so it is the handler that must bound those.
// Connections that have yet to prove themselves take turns on a few of the cores (turns.go), and past a limit wait to begin (lobby.go).
//
// A loop does only what is quick: a small request of the form that SDKs send (parse.go), from a connection
// that has proved itself. For anything else the connection gets a goroutine, and package net/http reads what
// is unusual (conn.go). Where there is no epoll, that is how every request is served.
package httpd

import (
	"context"
	"crypto/tls"
	"errors"
	"hash/crc32"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/fdtable"
	"heatsink/internal/sys/wait"
)

// A Handler is shown each request. It may be on an event loop, so it must neither wait nor compute for long.
//
// It returns true if it has filled in the response already. That needed nothing of the cluster, so it is a
// refusal or a rejection, and is sent once other requests have been seen to. Otherwise it must call
// [Exchange.Finish], once, from any goroutine. It also returns true if it has set [Exchange.Onward].
type Handler func(*Exchange) (answered bool)

// Limits bound what clients can take.
type Limits struct {
	Connections          int           // fewer, if the process may not open so many files
	Strangers            int           // connections that have yet to be trusted
	FirstRequest         time.Duration // for which a stranger isn't evicted to make room, besides its waits for its first turns: newer ones wait in the lobby
	Turns                int           // strangers, pages and pipelined requests that may be computed at once; one at least
	ConnectionsPerClient int           // from one IP address; zero for no limit
	Body                 int           // bytes
	Bodies               int64         // the bytes that may be held for those too large for their connection's own buffer

	Transfer time.Duration // to send a request, or to take a response
	Idle     time.Duration // between requests, for a trusted connection
	Drain    time.Duration // for requests in hand, once the server is to stop. A response that has begun by then still has its Transfer
}

// Why a request couldn't be read, besides that it isn't HTTP.
var (
	ErrTooLarge     = errors.New("the request's body is too large")
	ErrTooSlow      = errors.New("the request took too long to arrive")
	ErrNoMemory     = errors.New("the router is short of memory, and this request had held the most for the longest")
	ErrCrowded      = errors.New("the router has too many connections, and this was among the least used")
	ErrGreedyClient = errors.New("there are too many connections from this address")
	ErrStopping     = errors.New("the router is stopping")
)

// acceptPause follows a failure to accept, which is most likely for want of files.
const acceptPause = 20 * time.Millisecond

// A Server answers HTTP requests.
type Server struct {
	Handler Handler
	// Screen is shown the head of a request whose body would take memory beyond its connection's own buffer, before any of that
	// is read. It may wait. It returns who the request says that it is from, or else the request's Err. It may be nil.
	Screen func(*Header) (sender uint64, err error)

	TLS    *tls.Config // nil for plain HTTP
	Limits Limits
	// Loops serve the connections that have proved themselves. With none, each has a goroutine.
	Loops *evloop.Loops

	backlog   backlog
	responses responses
	roster    *roster
	era       atomic.Uint32 // moves on with each Disperse
}

// Disperse has each connection that is open now closed after its next response, so that its client goes through the load balancer again.
func (s *Server) Disperse() { s.era.Add(1) }

// Serve answers clients until the context ends, and returns once their requests have been answered.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	limitUnsent(listener)
	s.roster = newRoster(s.Limits, fdtable.Reserve(s.Limits.Connections+spareFiles))
	if s.Loops != evloop.None {
		s.Loops.Add(&s.responses)
		s.Loops.AddLast(&s.backlog)
	}
	defer s.roster.drain()
	lobby := newLobby(s.roster, s.admit)
	defer lobby.clear()
	var background sync.WaitGroup
	defer background.Wait()
	accepting, stop := context.WithCancel(ctx)
	defer stop()
	background.Go(func() { s.roster.watch(accepting) })
	background.Go(func() { lobby.usher(accepting) })
	return s.accept(ctx, listener, lobby)
}

func (s *Server) accept(ctx context.Context, listener net.Listener, lobby *lobby) error {
	for s.roster.makeRoom(ctx, s.roster.freeSlots, s.roster.evictSilent) {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			lobby.receive(newcomer{socket, <-s.roster.free})
		case errors.Is(err, net.ErrClosed) && ctx.Err() == nil:
			return err
		default:
			slog.Debug("can't accept a connection", "err", err)
			wait.For(ctx, acceptPause)
		}
	}
	return nil
}

func clientOf(socket net.Conn) netip.Addr {
	address, _ := socket.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr() // which is the zero address if that is nil
}

func (s *Server) admit(n newcomer) {
	c := &conn{server: s, era: s.era.Load(), slot: n.slot, client: clientOf(n.socket), socket: n.socket, finished: make(chan struct{}, 1), interrupt: make(chan struct{}, 1)}
	c.clientSum = crc32.ChecksumIEEE(c.client.Unmap().AsSlice())
	if err := c.adopt(); err != nil {
		slog.Debug("can't accept a connection", "err", err)
		s.roster.free <- n.slot
		return
	}
	c.parts.turnTaker = turnTaker{c.socket, c}
	c.stream = &c.parts.turnTaker
	if s.TLS != nil {
		c.stream = tls.Server(&c.parts.turnTaker, s.TLS)
	}
	c.enter(idle)
	s.roster.add(c)
	if c.polled != nil && c.polled.Watch(c) != nil {
		c.evict(ErrCrowded) // the kernel's limit on watches is the only likely cause
	}
	go c.attend()
}
