package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
)

const (
	// catalogTimeout is how long control is waited for before nodes are asked instead.
	catalogTimeout = time.Second
	// maxStrangers is how many nodes with no known tie to a table are asked about it at once.
	maxStrangers = 32
)

// ErrNoTable says that the table has been deleted.
var ErrNoTable = errors.New("the table has been deleted")

// refresh fetches the table's routes, from control or else from nodes.
func (t *Table) refresh(ctx context.Context) {
	catalogCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	switch routes, err := t.catalog(catalogCtx); {
	case err == nil:
		t.learn(routes)
	case errors.Is(err, ErrNoTable):
		t.Drop()
	default:
		t.askAround(ctx)
	}
}

// SetNodes takes the addresses of all the cluster's nodes. A table may move to any of them, and be sought there while control is down.
func (d *Dispatcher) SetNodes(addresses []string) {
	defer d.leave(d.enter())
	d.allNodes = addresses
}

// askAround asks the table's nodes, and some others: a small table may have left them all.
// It goes on to more of the others until each range has been described by somebody, unless the network seems to be at fault.
func (t *Table) askAround(ctx context.Context) {
	s, q := t.newSurvey(), questions{}
	for _, route := range t.knownRoutes().Overlapping(keyspace.All) {
		for _, m := range route.Desc.Members {
			q[m.Address] = nil
		}
	}
	for strangers := range slices.Chunk(t.shuffledNodes(), maxStrangers) {
		for _, address := range strangers {
			q[address] = nil
		}
		s.ask(ctx, q)
		members, _ := s.aboutTheLeaderless()
		s.ask(ctx, members)
		answered := slices.ContainsFunc(strangers, func(address string) bool { return !s.failed[address] })
		if _, lost := s.aboutTheLeaderless(); !lost || !answered {
			return
		}
		q = questions{}
	}
}

// shuffledNodes returns the nodes that control has listed, or that the router has met.
func (d *Dispatcher) shuffledNodes() []string {
	now := d.enter()
	addresses := slices.AppendSeq(slices.Clone(d.allNodes), d.router.Nodes)
	d.leave(now)
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}
