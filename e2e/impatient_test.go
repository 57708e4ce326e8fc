package e2e

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
)

// D52: clients give each attempt 300 ms, and so retry while a fault is holding an earlier one up.
func TestAnImpatientClientsThrottledWriteWasNotStored(t *testing.T) {
	t.Parallel()
	rig, all := StartDirect(t, cluster.Config{Nodes: 3}, client.Table{ReadBudget: 400, WriteBudget: 100, Partitions: 1, Fixed: true})
	game := &game{manifest: all.Manifest(), ended: map[string]error{}, http: &http.Client{Transport: gameClient.Transport, Timeout: 300 * time.Millisecond}}
	playing, stop := context.WithCancel(t.Context())
	var players sync.WaitGroup
	var lull atomic.Bool // as each fault ends, so that there are tokens for the attempts that it has held up
	players.Go(func() {
		for ; playing.Err() == nil; time.Sleep(4 * time.Millisecond) {
			if !lull.Load() {
				players.Go(func() { game.join(playing) })
			}
		}
	})
	time.Sleep(2 * time.Second) // for the key to be found hot
	random, nodes, routers := rand.New(rand.NewPCG(Seed(), 0)), all.Members(cluster.Node), all.Members(cluster.Router)
	for round := range Size(6, 24) {
		partition, err := rig.Locate(Patiently(t), Table, 0)
		Check(t, err)
		leader := nodes[max(0, slices.IndexFunc(nodes, func(m *cluster.Member) bool { return m.Address == partition.Leader }))]
		router := routers[random.IntN(len(routers))]
		fault := [...]struct{ paused, killed []*cluster.Member }{
			{paused: []*cluster.Member{router}},
			{paused: []*cluster.Member{router}, killed: []*cluster.Member{leader}},
			{paused: []*cluster.Member{leader}},
			{paused: []*cluster.Member{leader}, killed: []*cluster.Member{router}},
			{paused: []*cluster.Member{leader, router}},
			{killed: []*cluster.Member{leader, router}},
		}[round%6]
		cluster.Each(fault.paused, (*cluster.Member).Pause)
		time.Sleep(600*time.Millisecond + time.Duration(random.Int64N(int64(600*time.Millisecond))))
		cluster.Each(fault.killed, (*cluster.Member).Kill)
		lull.Store(true)
		time.Sleep(time.Second)
		cluster.Each(fault.paused, (*cluster.Member).Resume)
		for _, m := range fault.killed {
			Check(t, m.Start())
		}
		time.Sleep(200 * time.Millisecond)
		lull.Store(false)
		time.Sleep(1300 * time.Millisecond)
	}
	stop()
	players.Wait()
	game.http = gameClient
	if game.check(t); game.unanswered.Load() == 0 {
		t.Error("no attempt was given up")
	}
}
