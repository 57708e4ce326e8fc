package httpd

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/router/lane"
)

// The certificate is asked for in the costly part of a handshake, which a stranger gets for one packet.
func TestStrangersHandshakesTakeTurnsAndHoldUpNoTrustedClient(t *testing.T) {
	t.Parallel()
	const turns, strangers = 2, 20
	var besieged atomic.Bool
	entered, release := make(chan struct{}, strangers), make(chan struct{})
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if besieged.Load() {
			entered <- struct{}{}
			<-release
		}
		return &certificates()[0], nil
	}}
	limits := roomy
	limits.Turns = turns
	s := open(t, &Server{Handler: echo, Limits: limits, Loops: startLoops(t, 1), TLS: config})
	trusted := s.dial()
	trusted.send(post("hello")).expect(200, "hello")

	besieged.Store(true)
	var shaking sync.WaitGroup
	for range strangers {
		shaking.Go(func() {
			conn, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", s.address, &tls.Config{InsecureSkipVerify: true})
			if err != nil {
				t.Error(err)
				return
			}
			conn.Close()
		})
	}
	for range turns {
		<-entered
	}
	trusted.send(post("again")).expect(200, "again")
	time.Sleep(200 * time.Millisecond)
	if more := len(entered); more > 0 {
		t.Errorf("%d handshakes were computed at once, with %d turns", turns+more, turns)
	}
	close(release)
	shaking.Wait()
}

func TestNoTurnIsHeldWhileItsConnectionWaits(t *testing.T) {
	handler := func(x *Exchange) bool {
		if string(x.Body) != "held" {
			return echo(x)
		}
		x.Status, x.last = 200, true
		go func() {
			for x.conn.evicted.Load() == nil {
				time.Sleep(time.Millisecond)
			}
			x.Finish()
		}()
		return false
	}
	everyWay(t, roomy, handler, func(t *testing.T, s *site) {
		s.dial().send("POST / HTTP/1.1\r\nHo")                                  // waits for its client
		s.dial().send(post("held"))                                             // for its handler
		unread := s.dial().send(post("x", "X-Stranger: 1", "X-Times: 8000000")) // for room to write
		defer unread.Close()
		time.Sleep(100 * time.Millisecond)
		s.dial().send(post("hello")).expect(200, "hello")
	})
}

// No event loop sees a request that was read with the one before it, so nothing else would make it wait for others.
func TestPagesAndPipelinedRequestsTakeTurnsThoughTheyAreTrusted(t *testing.T) {
	t.Parallel()
	var handled atomic.Int32
	var turns atomic.Pointer[lane.Lane]
	s := open(t, &Server{Limits: roomy, Loops: startLoops(t, 1), Handler: func(x *Exchange) bool {
		turns.Store(x.conn.server.roster.turns)
		if x.Page != nil || string(x.Body) == "second" {
			handled.Add(1)
		}
		return echo(x)
	}})
	pipeliner, browser, ordinary := s.trusted(), s.trusted(), s.trusted()
	turns.Load().Enter(queue.Request{}, time.Time{})
	pipeliner.send(post("first")+post("second")).expect(200, "first")
	browser.send("GET /page HTTP/1.1\r\nHost: x\r\n\r\n")
	ordinary.send(post("hello")).expect(200, "hello")
	time.Sleep(200 * time.Millisecond)
	if n := handled.Load(); n > 0 {
		t.Errorf("%d of 2 requests were handled without a turn", n)
	}
	turns.Load().Leave()
	pipeliner.expect(200, "second")
	browser.expect(200, "")
}

// takeTheOnlyTurn returns a function that waits until so many connections are queued for it, and one that gives it up.
func (s *site) takeTheOnlyTurn(turns *lane.Lane) (awaitQueue func(int), leave func()) {
	turns.Enter(queue.Request{}, time.Time{})
	return func(n int) {
		for began := time.Now(); turns.Waiting() < n; time.Sleep(time.Millisecond) {
			if time.Since(began) > patience {
				s.t.Errorf("%d connections wait for a turn, not %d", turns.Waiting(), n)
				return
			}
		}
	}, turns.Leave
}

// rush makes so many connections at once, each with a request that is sent as soon as it can be.
func (s *site) rush(connections int) (wait func()) {
	var all sync.WaitGroup
	for range connections {
		all.Go(func() { s.trusted() })
	}
	return all.Wait
}

// As when a router has been restarted behind a load balancer. It is the router that keeps them waiting, so they aren't silent.
// The test has a short time limit, and so runs alone: see everyWayAlone.
func TestNewcomersWhoWaitForATurnAreNotEvictedForOthers(t *testing.T) {
	var turns atomic.Pointer[lane.Lane]
	limits := roomy
	limits.Strangers, limits.FirstRequest = 8, 2*time.Second
	s := open(t, &Server{Limits: limits, Loops: startLoops(t, 1), TLS: &tls.Config{Certificates: certificates()}, Handler: func(x *Exchange) bool {
		turns.Store(x.conn.server.roster.turns)
		return echo(x)
	}})
	s.trusted()
	awaitQueue, leave := s.takeTheOnlyTurn(turns.Load())
	wait := s.rush(2 * limits.Strangers)
	awaitQueue(limits.Strangers)
	time.Sleep(limits.FirstRequest + 2*lastWordsTimeout)
	leave()
	wait()
}

// Were each turn to wait behind all the newcomers, none would be served until the last had shaken hands,
// and each would have used up its request's time meanwhile.
func TestAConnectionThatHasBegunGoesBeforeThoseThatHaveNot(t *testing.T) {
	t.Parallel()
	const newcomers = 20
	var turns atomic.Pointer[lane.Lane]
	var served, place atomic.Int32
	s := open(t, &Server{Limits: roomy, Loops: startLoops(t, 1), Handler: func(x *Exchange) bool {
		turns.Store(x.conn.server.roster.turns)
		if n := served.Add(1); string(x.Body) == "begun" {
			place.Store(n)
		}
		return echo(x)
	}})
	s.trusted()
	served.Store(0)
	request := post("begun")

	awaitQueue, leave := s.takeTheOnlyTurn(turns.Load())
	begun := s.dial().send(request[:10])
	awaitQueue(1)
	leave()

	awaitQueue, leave = s.takeTheOnlyTurn(turns.Load())
	wait := s.rush(newcomers)
	awaitQueue(newcomers)
	begun.send(request[10:])
	awaitQueue(newcomers + 1)
	leave()
	begun.expect(200, "begun")
	if wait(); place.Load() > 2 {
		t.Errorf("%d of %d newcomers went before it", place.Load()-1, newcomers)
	}
}

// The kernel's queue knows no addresses, so newcomers mustn't wait there once the places for strangers are taken.
func TestOneAddressCannotKeepAnothersNewConnectionsWaiting(t *testing.T) {
	t.Run("the flood has slots", func(t *testing.T) { floodBesideAnotherAddress(t, roomy.Connections) })
	t.Run("the flood wants every slot", func(t *testing.T) { floodBesideAnotherAddress(t, 16) })
}

// A router that may open few files has fewer slots than places for strangers, so nobody ever waits in its lobby.
func TestOneAddressCannotKeepAnotherWaitingThoughFilesAreFew(t *testing.T) {
	if knownbug.FailsSlowly(t, "S10", `it was given no place|of another address's connections`) {
		return
	}
	floodBesideAnotherAddress(t, 8)
}

func (s *site) hasPlace(client netip.Addr) bool {
	for c := range s.roster.all {
		if c.client.Unmap() == client && c.awaitsFirstTurn() {
			return true
		}
	}
	return false
}

func floodBesideAnotherAddress(t *testing.T, connections int) {
	var turns atomic.Pointer[lane.Lane]
	var served, place atomic.Int32
	limits := roomy
	limits.Connections, limits.Strangers, limits.FirstRequest = connections, 8, time.Hour
	s := open(t, &Server{Limits: limits, Loops: startLoops(t, 1), Handler: func(x *Exchange) bool {
		turns.Store(x.conn.server.roster.turns)
		if n := served.Add(1); string(x.Body) == "other" {
			place.Store(n)
		}
		return echo(x)
	}})
	s.trusted()
	served.Store(0)
	awaitQueue, leave := s.takeTheOnlyTurn(turns.Load())
	for range 4 * limits.Strangers {
		io.WriteString(s.dial(), post("flood")) // it may have been closed
	}
	places := min(limits.Strangers, connections/2) // that the flood has at least
	awaitQueue(places)
	socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", s.address)
	if err != nil {
		leave()
		t.Skip("this system has only one loopback address: ", err)
	}
	defer socket.Close()
	other := (&client{socket, t, bufio.NewReader(socket)}).send(post("other"))
	for began := time.Now(); !s.hasPlace(netip.MustParseAddr("127.0.0.2")); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Error("it was given no place while the flood waited")
			break
		}
	}
	awaitQueue(places + 1)
	leave()
	if other.expect(200, "other"); int(place.Load()) > limits.Strangers {
		t.Errorf("it waited for %d of another address's connections", place.Load()-1)
	}
}
