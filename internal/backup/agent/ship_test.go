package agent

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/backup/shipped/shippedtest"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

type slowBucket struct {
	shippedtest.Memory
	bytesInSecond int
	puts          atomic.Int32
}

func (b *slowBucket) Put(ctx context.Context, _ string, data []byte) error {
	b.puts.Add(1)
	wait.For(ctx, 100*time.Millisecond+time.Duration(len(data))*time.Second/time.Duration(b.bytesInSecond))
	return ctx.Err()
}

// A backlog is a cargo of so many bytes, which can't be compressed.
type backlog struct {
	left   int
	answer wire.Shipment
}

func (b *backlog) Answer() *wire.Shipment { return &b.answer }
func (b *backlog) Close()                 {}

func (b *backlog) Read(batchBytes int, take func([]*wire.HistoryRow, int) bool) {
	for more := true; more && b.left > 0; {
		row := &wire.HistoryRow{Item: make([]byte, min(b.left, batchBytes))}
		rand.NewChaCha8([32]byte{}).Read(row.Item)
		b.left -= len(row.Item)
		more = take([]*wire.HistoryRow{row}, len(row.Item))
	}
}

// H1004. Calls have the times that control gives them by default, and one that fails achieves nothing.
func TestABacklogReachesAStoreHoweverSlow(t *testing.T) {
	for name, test := range map[string]struct{ bytesInSecond, partitions, bytes, rounds, puts int }{
		"a slow store":                   {250_000, 1, 20e6, 6, 100},
		"a slow store, many partitions":  {50_000, 50, 200_000, 12, 200},
		"a quick store gets few objects": {50e6, 4, 3e6, 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			to := &slowBucket{bytesInSecond: test.bytesInSecond}
			if err := shipped.In(archive.In(&to.Memory)).PutManifest(t.Context(), &wire.ShippingManifest{Line: 1, Round: 1}); err != nil {
				t.Fatal(err)
			}
			left, cargoes := map[uint64]int{}, make([]*backlog, test.partitions)
			for p := range uint64(test.partitions) {
				left[p] = test.bytes
			}
			s := &Shipper{Agent: &Agent{archive: archive.In(to)}, Pay: payNothing, Fetch: func(_ context.Context, order *wire.ShipOrder) (Cargo, error) {
				return cargoes[order.Table], nil
			}}
			for range test.rounds {
				request := &wire.ShipRequest{Line: 1, Round: 2, LastRound: 1, WorkMs: 30_000}
				for p, bytes := range left {
					request.Orders, cargoes[p] = append(request.Orders, &wire.ShipOrder{Table: p}), &backlog{left: bytes}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
				_, err := s.Ship(ctx, request)
				cancel()
				for p := range left {
					if err == nil {
						left[p] = cargoes[p].left
					}
					if left[p] == 0 {
						delete(left, p)
					}
				}
			}
			if len(left) > 0 || int(to.puts.Load()) > test.puts {
				t.Errorf("%s: after %d uploads, these bytes are left: %v", name, to.puts.Load(), left)
			}
		})
	}
}
