package shipped

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	manifestsFolder = "history/manifests"
	manifestFormat  = manifestsFolder + "/%016x-%012d"
)

func manifestName(line, round uint64) string { return fmt.Sprintf(manifestFormat, line, round) }

// PutManifest ends a round.
func (s *Store) PutManifest(ctx context.Context, m *wire.ShippingManifest) error {
	data := s.compress(make([]byte, sha256.Size), m)
	copy(data, checksum(data[sha256.Size:]))
	return s.bucket.Put(ctx, manifestName(m.Line, m.Round), data)
}

// Rounds returns, for each line, the rounds that have a manifest, the latest first.
func (s *Store) Rounds(ctx context.Context) (map[uint64][]uint64, error) {
	names, err := s.bucket.List(ctx, manifestsFolder)
	rounds := map[uint64][]uint64{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(names))) {
		var line, round uint64
		if _, err := fmt.Sscanf(name, manifestFormat, &line, &round); err == nil && name == manifestName(line, round) {
			rounds[line] = append(rounds[line], round)
		}
	}
	return rounds, err
}

// CheckManifest fails with fs.ErrNotExist if that round has none. It reads next to nothing.
func (s *Store) CheckManifest(ctx context.Context, line, round uint64) error {
	_, err := s.bucket.GetPart(ctx, manifestName(line, round), 0, 1)
	return err
}

// Manifest fails with fs.ErrNotExist if that round has none.
func (s *Store) Manifest(ctx context.Context, line, round uint64) (*wire.ShippingManifest, error) {
	name := manifestName(line, round)
	data, err := s.bucket.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	n, m := min(len(data), sha256.Size), new(wire.ShippingManifest)
	if data, err = s.expand(name, data[n:], data[:n]); err != nil {
		return nil, err
	}
	if err := level.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if m.Line != line || m.Round != round {
		return nil, damaged("%s is another round's", name)
	}
	return m, nil
}

// Heads returns the latest sound manifest of each line that no other has taken over whole, the most recently written first.
// There is one for each cluster that has shipped to the store. If some line has no sound one, it returns the others and archive.ErrDamaged.
func (s *Store) Heads(ctx context.Context) (heads []*wire.ShippingManifest, err error) {
	const tries = 3 // a manifest is deleted some rounds after it was written
	for range tries {
		if heads, err = s.heads(ctx); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return heads, err
}

func (s *Store) heads(ctx context.Context) (heads []*wire.ShippingManifest, damage error) {
	lines, err := s.Rounds(ctx)
	if err != nil {
		return nil, err
	}
	// A line's rounds go on from its ancestors', so it comes before those that it has superseded, and they need not be read.
	superseded := map[uint64]uint64{}
	for _, line := range slices.SortedFunc(maps.Keys(lines), func(a, b uint64) int { return cmp.Compare(lines[b][0], lines[a][0]) }) {
		m, err := s.firstSound(ctx, line, slices.DeleteFunc(lines[line], func(round uint64) bool { return round <= superseded[line] }))
		switch {
		case errors.Is(err, archive.ErrDamaged):
			damage = err
		case err != nil:
			return nil, err
		case m != nil:
			heads = append(heads, m)
			for _, a := range m.Ancestors {
				if !a.Copied {
					superseded[a.Line] = max(superseded[a.Line], a.Round)
				}
			}
		}
	}
	slices.SortStableFunc(heads, func(a, b *wire.ShippingManifest) int { return cmp.Compare(b.WrittenMs, a.WrittenMs) })
	return heads, damage
}

// Latest returns a line's latest sound manifest, or nil if it has no manifest. It fails with archive.ErrDamaged if all are.
func (s *Store) Latest(ctx context.Context, line uint64) (*wire.ShippingManifest, error) {
	lines, err := s.Rounds(ctx)
	if err != nil {
		return nil, err
	}
	return s.firstSound(ctx, line, lines[line])
}

func (s *Store) firstSound(ctx context.Context, line uint64, rounds []uint64) (m *wire.ShippingManifest, err error) {
	for _, round := range rounds {
		if m, err = s.Manifest(ctx, line, round); !errors.Is(err, archive.ErrDamaged) {
			break
		}
	}
	return m, err
}
