package disk

import (
	"math/rand/v2"
	"testing"
)

func TestInterleavedScansAreEachReadAheadFromTheirSecondBlock(t *testing.T) {
	const block, scans, apart = 3000, 8, 100 << 20
	var ahead readAhead
	var asked [scans]int64
	for n := range int64(1000) {
		for i := range asked {
			start := int64(i)*apart + 2*n*block // every other value is dead
			if n >= 2 && start+block > asked[i] {
				t.Fatalf("block %d of scan %d had not been asked for", n, i)
			}
			if from, length := ahead.after(start, start+block); length > 0 {
				if from < asked[i] || length > mostAhead {
					t.Fatalf("asked for %d bytes at %d, having asked up to %d", length, from, asked[i])
				}
				asked[i] = from + length
			}
		}
	}
}

func TestReadsOfSingleItemsAreSeldomTakenForAScan(t *testing.T) {
	const block, file, reads = 4 << 10, 8 << 20, 100_000
	var ahead readAhead
	random, extra := rand.New(rand.NewPCG(1, 2)), int64(0)
	for range reads {
		start := random.Int64N(file/block) * block
		_, length := ahead.after(start, start+block)
		extra += length
	}
	if extra > reads*block/2 {
		t.Errorf("%d bytes were read ahead for each block", extra/reads)
	}
}
