package heatmap

import (
	"math"
	"time"
)

// Eight buckets to a doubling put a percentile within 9%, from 16 µs up to 16 s.
const (
	bucketsPerOctave = 8
	buckets          = 20*bucketsPerOctave + 1
	shortest         = 16 * time.Microsecond
)

// A histogram counts latencies. Unlike percentiles, those of many nodes can be added up.
type histogram [buckets]uint32

func (h *histogram) add(took time.Duration) {
	octaves := math.Log2(float64(max(took, shortest)) / float64(shortest))
	h[min(buckets-1, int(math.Ceil(octaves*bucketsPerOctave)))]++
}

func (h *histogram) count() (n uint32) {
	for _, in := range h {
		n += in
	}
	return n
}

// quantile rounds up, to milliseconds at the end of a bucket. It is zero for an empty histogram.
func (h *histogram) quantile(q float64) float32 {
	rank := math.Ceil(q * float64(h.count()))
	for i, in := range h {
		if rank -= float64(in); rank <= 0 && in > 0 {
			return float32(shortest.Seconds() * 1000 * math.Exp2(float64(i)/bucketsPerOctave))
		}
	}
	return 0
}
