package partition

import (
	"strconv"
	"testing"

	"heatsink/internal/node/store/disk"
	"heatsink/internal/rpc/wire"
)

// BenchmarkApply writes to 10,000 items of 256 bytes on the real engine, each time under a new ID.
func BenchmarkApply(b *testing.B) {
	const items, perBatch = 10_000, 16
	for _, kind := range []string{"put", "increment"} {
		b.Run(kind, func(b *testing.B) {
			engine := must(disk.Open(disk.Options{Dir: b.TempDir(), Cache: 256 << 20}))
			defer engine.Close()
			tb := newTable()
			st, batch := tb.parts[0].state, engine.NewBatch()
			commands := make([]*wire.Command, items)
			for i := range commands {
				commands[i] = tb.propose(put(keyOf(i, 0), padding(245)))
				if Apply(batch, st, commands[i]); kind == "increment" {
					commands[i] = tb.propose(increment(keyOf(i, 0)))
				}
			}
			for i := 0; b.Loop(); i++ {
				cmd := commands[i%items]
				w := cmd.GetWrite()
				w.RequestId = strconv.AppendInt(w.RequestId[:0], int64(i), 10)
				if Apply(batch, st, cmd); i%perBatch == 0 {
					batch.Commit()
					batch = engine.NewBatch()
				}
			}
			batch.Commit()
		})
	}
}
