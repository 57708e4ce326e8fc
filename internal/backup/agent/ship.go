package agent

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/rpc/wire"
)

const (
	// batchBytes of a partition's rows are sorted and thinned together.
	batchBytes = 2 << 20
	// lateBatchBytes is all that a partition may ship once the round's time is up. So one table's backlog doesn't hold up the quiet ones.
	lateBatchBytes = 128 << 10
	// A table that is behind may go at so many times the pace of background work. That can fall below what a busy node is writing, which would then never be restorable.
	haste = 8
	// ordersAhead hides the time that a partition takes to log its command.
	ordersAhead = 8
	// orderPatience ends the wait for a partition that can't log it. It is asked again.
	orderPatience = 2 * time.Second
)

// A Cargo is what a partition has to ship.
type Cargo interface {
	// Answer returns the shipment, whose cursors move as Read goes on.
	Answer() *wire.Shipment
	// Read passes on rows, in batches of about so many bytes, until take returns false.
	Read(batchBytes int, take func(rows []*wire.HistoryRow, bytes int) bool)
	Close()
}

// A Shipper is an Agent that also ships histories, for point-in-time recovery.
type Shipper struct {
	*Agent
	// Fetch fails unless the node leads the partition that holds the order's first hash.
	Fetch func(context.Context, *wire.ShipOrder) (Cargo, error)
	Pay   func(ctx context.Context, bytes int) error
	// Shipped counts bytes of rows.
	Shipped atomic.Uint64

	working sync.Mutex // one call at a time bounds its memory
	uplink  uplink
}

// Stop is that of the Agent, for all calls.
func (s *Shipper) Stop() {
	s.working.Lock()
	s.Agent.Stop()
}

type fetched struct {
	cargo Cargo
	err   error
}

// Ship packs the partitions' rows together, so that a node writes few files however many tables it has.
func (s *Shipper) Ship(ctx context.Context, req *wire.ShipRequest) (*wire.ShipResponse, error) {
	if !s.working.TryLock() {
		return nil, errStillShipping
	}
	defer s.working.Unlock()
	to, err := s.open(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hold, response := shipped.In(to).NewHold(req), new(wire.ShipResponse)
	late := time.Now().Add(time.Duration(req.WorkMs) * time.Millisecond)
	s.uplink.begin(ctx, late)
	for next := range s.fetchAhead(ctx, req.Orders) {
		f := <-next
		if f.err == nil && s.uplink.isSpent() {
			f.cargo.Close()
			f.err = errSlowStore
		}
		if f.err != nil {
			response.Shipments = append(response.Shipments, &wire.Shipment{Problem: f.err.Error()})
			continue
		}
		if err == nil {
			err = s.stow(ctx, hold, req.Orders[len(response.Shipments)], f.cargo, late)
		}
		if f.cargo.Close(); err != nil {
			cancel() // and go on, to close those that have been fetched
		}
		response.Shipments = append(response.Shipments, f.cargo.Answer())
	}
	if err == nil {
		err = cmp.Or(ctx.Err(), s.uplink.flush(ctx, hold))
	}
	return response, err
}

var (
	errStillShipping = errors.New("it is still shipping for an earlier call")
	errSlowStore     = errors.New("the store of backups is too slow to take all its changes in one round")
)

func (s *Shipper) fetchAhead(ctx context.Context, orders []*wire.ShipOrder) <-chan chan fetched {
	coming := make(chan chan fetched, ordersAhead)
	go func() {
		defer close(coming)
		for i := 0; i < len(orders) && ctx.Err() == nil; i++ {
			next := make(chan fetched, 1)
			coming <- next
			go func() {
				ctx, cancel := context.WithTimeout(ctx, orderPatience)
				defer cancel()
				cargo, err := s.Fetch(ctx, orders[i])
				next <- fetched{cargo, err}
			}()
		}
	}()
	return coming
}

func (s *Shipper) stow(ctx context.Context, hold *shipped.Hold, order *wire.ShipOrder, cargo Cargo, late time.Time) (err error) {
	size, speed, answer := min(batchBytes, s.uplink.loadBytes()), 1, cargo.Answer()
	if time.Now().After(late) {
		size, speed = lateBatchBytes, haste
	} else if order.Behind {
		speed = haste
	}
	cargo.Read(size, func(rows []*wire.HistoryRow, bytes int) bool {
		var sections []*wire.ShippedSection
		if sections, err = hold.AddRows(ctx, order.Shelf, rows); err == nil {
			answer.Sections = append(answer.Sections, sections...)
			s.Shipped.Add(uint64(bytes))
			err = s.Pay(ctx, (bytes+itemOverhead*len(rows))/speed)
		}
		if err == nil && hold.Pending() >= s.uplink.loadBytes() {
			err = s.uplink.flush(ctx, hold)
		}
		return err == nil && time.Now().Before(late)
	})
	return err
}
