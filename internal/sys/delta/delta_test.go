package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASmallChangeCostsLittleAndNeedsItsOwnBase(t *testing.T) {
	for _, size := range []int{0, 1, 7, 5000, 300_000} {
		base, other := make([]byte, size), make([]byte, size)
		random := rand.NewChaCha8([32]byte{})
		_, _ = random.Read(base)
		_, _ = random.Read(other)
		next := slices.Concat(base[size/10:size/2], []byte("new"), base[size/2:])
		encoded := Encode(base, next)
		if got, err := Decode(base, encoded); err != nil || !bytes.Equal(got, next) || len(encoded) > 50+size/100 {
			t.Errorf("with a base of %d bytes it took %d, and gave %d: %v", size, len(encoded), len(got), err)
		}
		if got, err := Decode(other, encoded); err == nil && !bytes.Equal(got, next) {
			t.Errorf("another base of %d bytes gave other bytes, and no error", size)
		}
	}
}
