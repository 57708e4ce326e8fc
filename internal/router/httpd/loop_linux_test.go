package httpd

import (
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
