// Package delta compresses bytes, by themselves or against an earlier version that the receiver has. It keeps no state.
package delta

import (
	"math/bits"

	"github.com/klauspost/compress/zstd"
)

// Encode returns what Decode needs besides the base, which may be empty.
func Encode(base, next []byte) []byte {
	window := min(max(1<<bits.Len(uint(len(base)+len(next))), zstd.MinWindowSize), zstd.MaxWindowSize)
	options := []zstd.EOption{zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window), zstd.WithZeroFrames(true)}
	if len(base) > 0 {
		options = append(options, zstd.WithEncoderDictRaw(1, base))
	}
	encoder, _ := zstd.NewWriter(nil, options...) // they are valid
	return encoder.EncodeAll(next, nil)
}

// Decode fails if the bytes are damaged, or refer to another base.
func Decode(base, encoded []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderDictRaw(1, base))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(encoded, nil)
}
