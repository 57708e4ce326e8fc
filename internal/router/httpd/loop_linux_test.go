package httpd

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"heatsink/internal/sys/evloop"
)

func TestARequestIsSentOnBeforeEarlierRefusalsAreWritten(t *testing.T) {
	t.Parallel()
	const storm = evloop.EventsPerRound / 2
	var refused []*conn
	var unwritten atomic.Int32
	stalled, proceed := make(chan struct{}), make(chan struct{})
	s := open(t, &Server{Limits: roomy, Loops: startLoops(t, 1), Handler: func(x *Exchange) bool {
		switch string(x.Body) {
		case "stall":
			stalled <- struct{}{}
			<-proceed
		case "hot":
			refused = append(refused, x.conn)
		case "ordinary":
			for _, c := range refused {
				if c.phase.Load() == serving {
					unwritten.Add(1)
				}
			}
		}
		return echo(x)
	}})
	var clients []*client
	for range storm + 2 {
		clients = append(clients, s.trusted())
	}
	s.awaitParked()

	clients[0].send(post("stall"))
	<-stalled
	for _, c := range clients[2:] {
		c.send(post("hot"))
	}
	clients[1].send(post("ordinary", "X-Later: 1"))
	close(proceed)
	clients[1].expect(200, "ordinary")
	for _, c := range clients[2:] {
		c.expect(200, "hot")
	}
	if n := unwritten.Load(); n < storm/2 {
		t.Errorf("only %d of %d refusals waited for the ordinary request", n, storm)
	}
}

func (s *site) awaitParked() {
	for c := range s.roster.all {
		for c.polled.state.Load() != parked {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestConnectionsThatWereJustRefusedAreReadLast(t *testing.T) {
	t.Parallel()
	handled, proceed := make(chan string, 8), make(chan struct{})
	s := open(t, &Server{Limits: roomy, Loops: startLoops(t, 1), Handler: func(x *Exchange) bool {
		switch body := string(x.Body); body {
		case "stall":
			handled <- body
			<-proceed
		case "first", "second":
			handled <- body
		case "hot":
			x.Heavy = true
		}
		return echo(x)
	}})
	staller, suspect, other := s.trusted(), s.trusted(), s.trusted()
	suspect.send(post("hot"))
	suspect.expect(200, "hot")
	s.awaitParked()

	staller.send(post("stall"))
	<-handled
	suspect.send(post("first"))
	other.send(post("second"))
	for arrived := 0; arrived < 2; time.Sleep(time.Millisecond) {
		arrived = 0
		for c := range s.roster.all {
			bytes, _ := unix.IoctlGetInt(c.polled.FD(), unix.SIOCINQ)
			arrived += min(bytes, 1)
		}
	}
	close(proceed)
	if got := <-handled; got != "second" {
		t.Error("a request waited for that of a connection that had just been refused")
	}
	suspect.expect(200, "first")
	other.expect(200, "second")
}

// echoOnward leaves its answer to Onward, and tells of both steps.
func echoOnward(tell func(step string, x *Exchange)) Handler {
	return func(x *Exchange) bool {
		tell("handle", x)
		x.Onward = func() {
			if tell("onward", x); echo(x) {
				x.FinishInTurn()
			}
		}
		return true
	}
}

func TestWhatAHandlerLeavesToOnwardIsAnsweredOnce(t *testing.T) {
	everyWay(t, roomy, echoOnward(func(string, *Exchange) {}), func(t *testing.T, s *site) {
		c := s.trusted()
		for _, size := range []int{1, smallWork + 1, BufferBytes + 1, 2} {
			body := strings.Repeat("x", size)
			c.send(post(body)).expect(200, body)
			c.send(post(body)+post("pipelined")).expect(200, body)
			c.expect(200, "pipelined")
		}
	})
}

func TestARoundsRequestsAreAllHandledBeforeAnyIsPassedOn(t *testing.T) {
	t.Parallel()
	const together = evloop.EventsPerRound / 2
	steps, stalled, proceed := make(chan string, 2*together), make(chan struct{}), make(chan struct{})
	s := open(t, &Server{Limits: roomy, Loops: startLoops(t, 1), Handler: echoOnward(func(step string, x *Exchange) {
		if body := string(x.Body); body == "together" {
			steps <- step
		} else if body == "stall" && step == "handle" {
			close(stalled)
			<-proceed
		}
	})})
	var clients []*client
	for range together + 1 {
		clients = append(clients, s.trusted())
	}
	s.awaitParked()

	clients[0].send(post("stall"))
	<-stalled
	for _, c := range clients[1:] {
		c.send(post("together"))
	}
	for c := range s.roster.all { // the kernel may deliver a packet after its write has returned
		for c.phase.Load() == idle && !hasInput(c) {
			time.Sleep(time.Millisecond)
		}
	}
	close(proceed)
	for _, c := range clients[1:] {
		c.expect(200, "together")
	}
	for i := range together {
		if step := <-steps; step != "handle" {
			t.Fatalf("a request was passed on when only %d of %d had been handled", i, together)
		}
	}
}

func hasInput(c *conn) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(c.polled.FD()), Events: unix.POLLIN}}, 0)
	return n > 0
}
