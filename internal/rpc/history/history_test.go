package history

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"heatsink/internal/rpc/wire"
)

func randomBytes(r *rand.Rand, n, alphabet int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.IntN(alphabet))
	}
	return b
}

func TestARowGivesBackEveryState(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		alphabet := []int{1, 2, 256}[r.IntN(3)]
		states, row := [][]byte{randomBytes(r, r.IntN(300), alphabet)}, &wire.HistoryRow{Home: 7, TimestampUs: 100}
		for range 1 + r.IntN(5) {
			next := slices.Clone(states[len(states)-1])
			for range r.IntN(4) {
				at := r.IntN(len(next) + 1)
				next = slices.Replace(next, at, at+r.IntN(len(next)-at+1)>>r.IntN(6), randomBytes(r, r.IntN(20), alphabet)...)
			}
			if r.IntN(10) == 0 {
				next = nil
			}
			row.Patches, row.Item = AppendPatch(row.Patches, states[len(states)-1], next), next
			states, row.Records = append(states, next), row.Records+1
		}
		records, err := Records(row)
		if err != nil || len(records) != len(states)-1 {
			t.Fatal(len(records), err)
		}
		for i, got := range records {
			if !bytes.Equal(got.Old, states[i]) || !bytes.Equal(got.New, states[i+1]) || got.Position != (Position{uint64(101 - len(records) + i), 7}) {
				t.Fatalf("record %d of %x is %+v", i, states, got)
			}
		}
		row.Patches[r.IntN(len(row.Patches))] ^= byte(1 + r.IntN(255))
		_, _ = Records(row) // it may not notice, but must not panic
	}
}

func TestAPatchIsAsShortAsItsChanges(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	old := randomBytes(r, 100_000, 256)
	next := slices.Concat([]byte("a new length"), old[2:60_000], []byte("x"), old[60_001:], []byte("and one more element"))
	if n := len(AppendPatch(nil, old, next)); n > 24 {
		t.Errorf("three small edits take %d bytes", n)
	}
}

func TestEachHashIsInItsShard(t *testing.T) {
	for shards := 1; shards < 200; shards++ {
		for i := range shards {
			r := Shard(i, shards)
			if ShardOf(r.First, shards) != i || ShardOf(r.Last, shards) != i {
				t.Fatalf("shard %d of %d is %v", i, shards, r)
			}
			if Shard(2*i, 2*shards).First != r.First || Shard(2*i+1, 2*shards).Last != r.Last {
				t.Fatalf("shard %d of %d isn't its children's", i, shards)
			}
		}
	}
}
