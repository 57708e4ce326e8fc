package partition

import (
	"strconv"
	"testing"

	"heatsink/internal/node/store/disk"
	"heatsink/internal/rpc/wire"
)

// BenchmarkWrite evaluates and applies writes to 10,000 items of 256 bytes on the real engine, each time under a new ID.
func BenchmarkWrite(b *testing.B) {
	const items, perBatch = 10_000, 16
	for _, kind := range []string{"put", "increment"} {
		b.Run(kind, func(b *testing.B) {
			engine := must(disk.Open(disk.Options{Dir: b.TempDir(), Cache: 256 << 20}))
			defer engine.Close()
			st, batch := newTable().parts[0].state, engine.NewBatch()
			write := func(req *wire.Request) {
				stored, _ := batch.Get(Place(st.Desc.Table, req.Hash, req.Key))
				e := BasisOf(st, 0).Evaluate(batch, req, stored, 1, unlimited)
				Apply(batch, st, &wire.Command{Kind: &wire.Command_Write{Write: e.Command}})
			}
			requests := make([]*wire.Request, items)
			for i := range requests {
				requests[i] = put(keyOf(i, 0), padding(245)).request()
				if write(requests[i]); kind == "increment" {
					requests[i] = increment(keyOf(i, 0)).request()
				}
			}
			for i := 0; b.Loop(); i++ {
				req := requests[i%items]
				req.RequestId = strconv.AppendInt(req.RequestId[:0], int64(i), 10)
				if write(req); i%perBatch == 0 {
					batch.Commit()
					batch = engine.NewBatch()
				}
			}
			batch.Commit()
		})
	}
}
