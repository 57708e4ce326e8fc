package fold

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"testing"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// BenchmarkTheWorstFold is of a full partition each of whose items has changed, over a week. So every section has hashes from all over it.
func BenchmarkTheWorstFold(b *testing.B) {
	const rounds, writes = 7 * 24 * 60, 100
	a, err := archive.Open(b.Context(), "file://"+b.TempDir())
	check(b, err)
	store := shipped.In(a)
	packer := store.NewPacker(1, 1, 1)
	var sections []*wire.ShippedSection
	var shippedBytes, readBytes int
	for round := range uint64(rounds) {
		var rows []*wire.HistoryRow
		for range writes {
			row := &wire.HistoryRow{Hash: mathrand.Uint64(), Item: make([]byte, 1000), TimestampUs: round + 1, CommitUs: round + 1}
			rand.Read(row.Item[:667])
			row.Key = binary.BigEndian.AppendUint64(nil, row.Hash)
			rows = append(rows, row)
		}
		added, err := packer.AddRows(b.Context(), rows)
		check(b, err)
		sections, shippedBytes = append(sections, added...), shippedBytes+int(added[0].Bytes)
	}
	check(b, packer.Flush(b.Context()))
	host := Host{Pay: func(_ context.Context, bytes int) error { readBytes += bytes; return nil }}
	for b.Loop() {
		items := 0
		for chunk, err := range New(store, host, []*wire.BackupSegment{{Last: keyspace.All.Last}}, sections, 1).Items(b.Context(), keyspace.All, func(func(item.Packed, error) bool) {}) {
			check(b, err)
			for _, rest, ok := chunk.Cut(); ok; _, rest, ok = rest.Cut() {
				items++
			}
		}
		if items != rounds*writes {
			b.Fatalf("it has %d items", items)
		}
	}
	b.ReportMetric(float64(readBytes)/float64(shippedBytes*b.N), "readings")
}
