package dispatch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// catalogTimeout is how long control is waited for before nodes are asked instead.
	catalogTimeout = time.Second
	// maxStrangers is how many nodes with no known tie to a table are asked about it at once.
	maxStrangers = 32
	// listsAsked is how many nodes are asked for their lists of all nodes. They differ only if some are cut off from control too.
	listsAsked = 3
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
		t.learn(routes)
		t.askAround(ctx)
	}
}

// SetNodes takes the addresses of all the cluster's nodes. A table may move to any of them, and be sought there while control is down.
func (d *Dispatcher) SetNodes(addresses []string) {
	defer d.leave(d.enter())
	d.allNodes = addresses
}

// askAround asks the table's nodes, and some others: a small table may have left them all.
// It may even have moved to nodes that joined since the router last heard from control, which the others can name.
func (t *Table) askAround(ctx context.Context) {
	s, q := t.newSurvey(), questions{}
	for _, route := range t.knownRoutes().Overlapping(keyspace.All) {
		for _, m := range route.Desc.Members {
			q[m.Address] = nil
		}
	}
	if lost := s.search(ctx, q, t.shuffledNodes()); lost {
		s.search(ctx, questions{}, s.newcomers(ctx))
	}
}

// search adds some of the candidates to the questions. It goes on to more until each range has been
// described by somebody, unless the network seems to be at fault. It reports whether some range is still lost.
func (s *survey) search(ctx context.Context, q questions, candidates []string) (lost bool) {
	for strangers := range slices.Chunk(candidates, maxStrangers) {
		for _, address := range strangers {
			q[address] = nil
		}
		s.ask(ctx, q)
		members, _ := s.aboutTheLeaderless()
		s.ask(ctx, members)
		answered := slices.ContainsFunc(strangers, func(address string) bool { return !s.failed[address] })
		if _, lost = s.aboutTheLeaderless(); !lost || !answered {
			break
		}
		q = questions{}
	}
	return lost
}

// newcomers returns the nodes that the router doesn't know of, as a few of those that have answered list them.
func (s *survey) newcomers(ctx context.Context) (addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	known, lists, asked := map[string]bool{}, make(chan []string, listsAsked), 0
	for _, address := range s.table.shuffledNodes() {
		known[address] = true
		if failed, tried := s.failed[address]; tried && !failed && asked < listsAsked {
			asked++
			go func() {
				response, _ := s.table.network.Admin(ctx, address, &wire.AdminRequest{ListNodes: true}) // the next refresh asks others
				lists <- response.GetNodes()
			}()
		}
	}
	for range asked {
		for _, address := range <-lists {
			if !known[address] {
				known[address], addresses = true, append(addresses, address)
			}
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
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
