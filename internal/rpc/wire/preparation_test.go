package wire

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"heatsink/internal/data/item"
)

func TestAPreparationNamesJustTheKeysThatBeginWithAPrefixOrAreListed(t *testing.T) {
	text := func(least int) *rapid.Generator[[]byte] {
		return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), least, 4)
	}
	rapid.Check(t, func(t *rapid.T) {
		prefixes, hashes := rapid.SliceOfN(text(0), 0, 8).Draw(t, "prefixes"), rapid.SliceOf(rapid.Uint64Max(20)).Draw(t, "hashes")
		key, sort := text(1).Draw(t, "key"), text(1).Draw(t, "sort key")
		req := &Request{Key: item.NewKey(item.Binary(key), item.Binary(sort)), Hash: rapid.Uint64Max(20).Draw(t, "hash")}
		want := slices.Contains(hashes, req.Hash) || slices.ContainsFunc(prefixes, func(p []byte) bool { return bytes.HasPrefix(key, p) })
		if got := NewPreparation(prefixes, hashes, 0, 2).Names(1, req); got != want {
			t.Fatalf("named: %v", got)
		}
	})
}

func TestAPreparationNamesNothingOutsideItsTimesAndNoScan(t *testing.T) {
	everything, req := NewPreparation([][]byte{{}}, nil, 10, 20), &Request{Key: item.NewKey(item.String("a"), item.Value{})}
	for date, want := range map[int64]bool{9: false, 10: true, 19: true, 20: false} {
		if everything.Names(date, req) != want {
			t.Errorf("at %d, want %v", date, want)
		}
	}
	if req.Kind = Request_SCAN; everything.Names(15, req) {
		t.Error("a scan was named by the key at which it goes on")
	}
}

func BenchmarkTheLargestPreparation(b *testing.B) {
	prefixes, hashes, requests := make([][]byte, 100), make([]uint64, 1000), make([]*Request, 4096)
	for i := range prefixes {
		prefixes[i] = fmt.Appendf(nil, "tournament#%d#", i)
	}
	for i := range hashes {
		hashes[i] = rand.Uint64()
	}
	for i := range requests {
		requests[i] = &Request{Hash: rand.Uint64(), Key: item.NewKey(item.String(fmt.Sprintf("tournament#%d#board", rand.IntN(200))), item.Value{})}
	}
	p := NewPreparation(prefixes, hashes, 0, 2)
	for i := 0; b.Loop(); i++ {
		p.Names(1, requests[i%len(requests)])
	}
}
