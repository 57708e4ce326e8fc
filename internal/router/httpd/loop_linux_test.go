package httpd

import (
	"sync/atomic"
	"testing"
	"time"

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
	for c := range s.roster.all {
		for c.polled.state.Load() != parked {
			time.Sleep(time.Millisecond)
		}
	}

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
