package control

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/control/client"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// A mapsSnapshot is every table's map, encoded once for all the routers that are starting. Its parts are in the order of names.
type mapsSnapshot []*wire.MapsPart

// mapsSnapshots are those of one term. A router's first call waits for one that is begun after it. Any later one will
// do for its other calls, which therefore need neither the controller nor a commit, even if the term has just ended.
type mapsSnapshots struct {
	leader *leader
	series uint64
	next   shared[mapsSnapshot]
	latest atomic.Pointer[mapsSnapshot]
}

func newMapsSnapshots(l *leader) *mapsSnapshots {
	m := &mapsSnapshots{leader: l, series: rand.Uint64() | 1}
	m.next.term, m.next.work = l.ctx, m.make
	return m
}

func (m *mapsSnapshots) part(ctx context.Context, request *wire.MapsRequest) (*wire.MapsPart, error) {
	if request.Series != m.series || m.latest.Load() == nil {
		if _, err := m.next.get(ctx); err != nil {
			return nil, err
		}
	}
	parts := *m.latest.Load()
	return parts[slices.IndexFunc(parts, func(p *wire.MapsPart) bool { return p.Last > request.After || p.Last == "" })], nil
}

// make lets other calls have their turns between the parts. Packing a part takes three times as long as gathering it.
func (m *mapsSnapshots) make() (parts mapsSnapshot, rest time.Duration, _ error) {
	l := m.leader
	var packing errgroup.Group
	packing.SetLimit(3)
	for last := ""; len(parts) == 0 || last != ""; {
		var list *wire.RoutesList
		l.besidePlan(func(s *controller.Controller, _ time.Duration) { list, last = s.Maps.After(last) })
		part := &wire.MapsPart{Last: last, Series: m.series}
		parts = append(parts, part)
		packing.Go(func() error { part.Maps = client.Pack(list); return nil })
		l.metrics.fetched.Add(float64(len(list.Tables)))
	}
	_, err := decideIn(l.ctx, l, l.besidePlan, func(*controller.Controller, time.Duration) (any, error) { return nil, nil })
	if err := cmp.Or(err, packing.Wait()); err != nil {
		return nil, 0, err
	}
	m.latest.Store(&parts)
	return parts, 0, nil
}
