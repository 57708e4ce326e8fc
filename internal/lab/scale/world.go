package scale

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

const (
	// partitionBytes makes production's 108,000 partitions hold 45 TB.
	partitionBytes = 417 << 20
	// A move takes leastMoveTime, and then copies moveRate bytes a second.
	leastMoveTime, moveRate = 500 * time.Millisecond, 28e6
	// electionTime is how long a frozen node's partitions have no leader.
	electionTime = 400 * time.Millisecond
	zones        = 3
)

// A world is the stand-in nodes, and the truth about their partitions.
type world struct {
	ctx         context.Context
	began       time.Time
	manner      atomic.Pointer[Manner]
	delayed     delayed
	counts      counts
	lateReports atomic.Int64 // that took over a second

	nodes     []*node
	byAddress map[string]*node

	mu            sync.RWMutex
	tables        map[uint64][]*partition // in the order of their hashes
	healthChanges int                     // each has every leader report
}

type partition struct {
	route    *wire.Route // never changed in place
	settings uint64
	bytes    int64
	load     float32
	moving   bool
}

// counts are of what the stand-ins have been sent and have done, by name.
type counts struct {
	mu     sync.Mutex
	byName map[string]int
}

func (c *counts) add(name string, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byName[name] += n
}

// take returns those since it was last called.
func (c *counts) take() (taken map[string]int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken, c.byName = c.byName, map[string]int{}
	return taken
}

func newWorld(ctx context.Context) *world {
	w := &world{ctx: ctx, began: time.Now(), byAddress: map[string]*node{}, tables: map[uint64][]*partition{}}
	w.manner.Store(new(Manner))
	w.counts.take()
	return w
}

func (w *world) now() time.Duration { return time.Since(w.began) }

// start starts nodes that last until the world's context ends.
func (w *world) start(count int, keys *secrets.Secrets, controls []string) error {
	var listeners []net.Listener
	for i := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		context.AfterFunc(w.ctx, func() { _ = listener.Close() }) // its server may have
		n := newNode(w, i, listener.Addr().String())
		w.nodes, w.byAddress[n.id.Address], listeners = append(w.nodes, n), n, append(listeners, listener)
	}
	for i, n := range w.nodes {
		control, err := dialControl(w.ctx, keys, controls)
		if err != nil {
			return err
		}
		server := link.NewStreamServer(keys.TLS(secrets.Control, secrets.Router), link.Requests.Handle(n.serve))
		wire.RegisterNodeServer(server, n)
		wire.RegisterBackupAgentServer(server, &backupAgent{world: w})
		context.AfterFunc(w.ctx, server.Stop)
		go server.Serve(listeners[i])
		go n.reportTo(control)
	}
	go w.delayed.run(w.ctx, w.now)
	go w.postRanks()
	return nil
}

func (w *world) find(table, hash uint64) *partition {
	all := w.tables[table]
	i, _ := slices.BinarySearchFunc(all, hash, func(p *partition, hash uint64) int { return cmp.Compare(p.route.Desc.Last, hash) })
	if i < len(all) && all[i].route.Desc.First <= hash {
		return all[i]
	}
	return nil
}

func (w *world) add(p *partition) {
	all := w.tables[p.route.Desc.Table]
	i, _ := slices.BinarySearchFunc(all, p.route.Desc.First, func(p *partition, hash uint64) int { return cmp.Compare(p.route.Desc.First, hash) })
	w.tables[p.route.Desc.Table] = slices.Insert(all, i, p)
	w.leaderOf(p).changed[p] = true
}

func (w *world) leaderOf(p *partition) *node {
	return w.byAddress[p.route.Desc.Member(p.route.Leader).GetAddress()]
}

func (w *world) isFrozen(m *wire.Member) bool { return w.byAddress[m.Address].frozen.Load() }

func (w *world) setRoute(p *partition, desc *wire.Descriptor, leader uint64) {
	term := p.route.Term
	if leader != p.route.Leader {
		term++
	}
	p.route = &wire.Route{Desc: desc, Leader: leader, Term: term}
	w.leaderOf(p).changed[p] = true
}

// move adds a learner, and after the time that a snapshot would take has it replace the voter. A real move has two more generations between.
func (w *world) move(p *partition, m *wire.MoveReplica) {
	desc, to := p.route.Desc.CloneVT(), w.byAddress[m.To.Address]
	from := desc.MemberOn(m.FromStore)
	if p.moving || from == nil || to.held[p] {
		return
	}
	learner := &wire.Member{Replica: desc.NextReplica, Store: m.To.Store, Address: m.To.Address, Boot: m.To.Boot, Role: wire.Member_LEARNER, Replaces: from.Replica}
	desc.Members, desc.NextReplica, desc.Generation = append(desc.Members, learner), desc.NextReplica+1, desc.Generation+1
	p.moving, to.held[p], to.directories[desc.Table] = true, true, max(to.directories[desc.Table], w.leaderOf(p).directories[desc.Table])
	w.setRoute(p, desc, p.route.Leader)
	time.AfterFunc(leastMoveTime+time.Duration(float64(p.bytes)/moveRate*1e9), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		desc, leader := desc.CloneVT(), p.route.Leader
		desc.Members = slices.DeleteFunc(desc.Members, func(m *wire.Member) bool { return m.Replica == from.Replica })
		joined := desc.Member(learner.Replica)
		joined.Role, joined.Replaces, desc.Generation, p.moving = wire.Member_VOTER, 0, desc.Generation+3, false
		if leader == from.Replica {
			leader = learner.Replica
		}
		left := w.byAddress[from.Address]
		if delete(left.held, p); !slices.ContainsFunc(w.tables[desc.Table], func(p *partition) bool { return left.held[p] }) {
			delete(left.directories, desc.Table)
		}
		w.setRoute(p, desc, leader)
	})
}

// splitForBudget splits a partition as its leader would, in as many rounds as that takes.
func (w *world) splitForBudget(p *partition, settings *wire.Settings) {
	parent, pieces := *p, split.ForCapacity(p.route.Desc, settings, 0).Pieces
	for i, piece := range pieces {
		desc := parent.route.Desc.CloneVT()
		if desc.First, desc.Last, desc.Generation = piece.First, piece.Last, desc.Generation+1; i > 0 {
			desc.Id, p = rand.Uint64()|1, new(partition)
		}
		*p = partition{route: &wire.Route{Desc: desc, Leader: parent.route.Leader, Term: parent.route.Term}, settings: parent.settings, bytes: parent.bytes / int64(len(pieces))}
		if w.leaderOf(p).changed[p] = true; i > 0 {
			w.add(p)
		}
		for _, m := range desc.Members {
			w.byAddress[m.Address].held[p] = true
		}
		w.splitForBudget(p, settings)
	}
}

// crowding returns the most of a table's partitions that one node leads, and that one holds.
func (w *world) crowding(table uint64) (partitions, mostLed, mostHeld int) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	led, held := map[*node]int{}, map[string]int{}
	for _, p := range w.tables[table] {
		led[w.leaderOf(p)]++
		mostLed = max(mostLed, led[w.leaderOf(p)])
		for _, m := range p.route.Desc.Members {
			held[m.Address]++
			mostHeld = max(mostHeld, held[m.Address])
		}
	}
	return len(w.tables[table]), mostLed, mostHeld
}

// freeze freezes those nodes, and thaws the others. It returns once their partitions have new leaders.
func (w *world) freeze(which func(*node) bool) {
	for _, n := range w.nodes {
		n.frozen.Store(which(n))
	}
	due, winners := time.Now().Add(electionTime), map[*partition]uint64{}
	for _, n := range w.nodes { // in small steps, so that the survivors go on answering
		w.mu.RLock()
		for p := range n.held {
			if !n.frozen.Load() || w.leaderOf(p) != n {
				continue
			}
			if alive := slices.DeleteFunc(slices.Clone(p.route.Desc.Members), func(m *wire.Member) bool { return !m.Votes() || w.isFrozen(m) }); len(alive) >= 2 {
				winners[p] = alive[rand.IntN(len(alive))].Replica
			}
		}
		w.mu.RUnlock()
	}
	wait.For(w.ctx, time.Until(due))
	w.mu.Lock()
	defer w.mu.Unlock()
	for p, winner := range winners {
		w.setRoute(p, p.route.Desc, winner)
	}
	w.healthChanges++
}
