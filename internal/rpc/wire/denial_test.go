package wire

import (
	"math/rand/v2"
	"testing"
)

// So a cache that keeps one Denial for each ID judges exactly as a log that has them all.
func TestAJoinedDenialIsExactlyAsStrictAsItsParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() *Request {
		count := byte(random.IntN(4))
		return &Request{
			SignedMs: 1000 * random.Int64N(6), Attempt: []uint32{0, uint32(count), uint32(count) + CountMayRestart}[random.IntN(3)],
			SdkTry: uint32(NewSDKTry([]byte("ab")[:random.IntN(3)], count)),
		}
	}
	for range 200_000 {
		write, cameFirst := draw(), random.IntN(4) == 0
		var joined Denial
		var throttled []*Request
		want := Later
		for i := range 1 + random.IntN(4) {
			throttled = append(throttled, draw())
			d := DenialOf(AttemptOf(throttled[i]), SDKTry(throttled[i].SdkTry))
			if want = max(want, d.Place(write, cameFirst)); i > 0 {
				d = d.Join(joined)
			}
			joined = d
		}
		if got := joined.Place(write, cameFirst); got != want {
			t.Fatalf("%v, which came first: %t, has place %d after %v, want %d", write, cameFirst, got, throttled, want)
		}
	}
}

// D1134. A router reports every count from 127 on as 127.
func TestAtTheHighestCountTheDateOrdersAttempts(t *testing.T) {
	const highest = CountMayRestart - 1
	d := DenialOf(NewAttempt(100, highest), 0)
	for signed, want := range map[int64]Place{99: Earlier, 100: Tied, 101: Later} {
		if got := d.Place(&Request{SignedMs: signed * 1000, Attempt: highest}, false); got != want {
			t.Errorf("an attempt of second %d has place %d, want %d", signed, got, want)
		}
	}
}
