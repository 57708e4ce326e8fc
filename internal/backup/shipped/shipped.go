// Package shipped is the form that tables' histories take in the store of backups, for point-in-time recovery:
//
//	history/manifests/LINE-ROUND       a SHA-256, and then the compressed wire.ShippingManifest that it is of
//	history/LINE/SHELF/BATCH/NAME      parts, end to end: sections of changes, or links, which are also in NAME.spare
//	data/base-LINE-ROUND-TABLE/NAME    a base: a backup's files, without a summary
//
// Each round, nodes write sections, and control writes a link for each table that has any, and then a manifest. That lists every
// table with its windows, and each window with its last link. So the latest manifest leads to everything, and by checksums:
// a file that is damaged or missing is never taken for one that has no changes.
//
// A shelf holds the sections of tables with the same recovery period, so that its files expire together. A batch is a run of rounds.
// Nothing is ever replaced, so a write-once bucket works. See journal/shipping-histories.md.
package shipped

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/klauspost/compress/zstd"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/bucket"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A Store is the histories in one bucket. It is safe for concurrent use.
type Store struct {
	archive *archive.Archive
	bucket  bucket.Bucket
	encoder *zstd.Encoder
	decoder *zstd.Decoder // it is given nothing whose checksum hasn't been checked
}

// In returns the histories that lie beside an archive's backups.
func In(a *archive.Archive) *Store {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20), zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true)) // the options are valid
	decoder, _ := zstd.NewReader(nil)
	return &Store{a, a.Bucket(), encoder, decoder}
}

const basePrefix = "base-"

const baseFormat = basePrefix + "%016x-%d-%016x"

func baseID(line, round, table uint64) string { return fmt.Sprintf(baseFormat, line, round, table) }

// originOf is the inverse of baseID. It returns zeros for no ID.
func originOf(id string) (line, round, table uint64) {
	_, _ = fmt.Sscanf(id, baseFormat, &line, &round, &table)
	return line, round, table
}

// IsBase tells a base's ID from a backup's.
func IsBase(id string) bool { return strings.HasPrefix(id, basePrefix) }

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", archive.ErrDamaged, fmt.Sprintf(format, args...))
}

type message interface {
	MarshalVT() ([]byte, error)
}

// compress appends a message.
func (s *Store) compress(to []byte, m message) []byte {
	plain, _ := m.MarshalVT() // generated code, which can't fail
	return s.encoder.EncodeAll(plain, to)
}

func checksum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

func (s *Store) expand(name string, data, sum []byte) ([]byte, error) {
	if !bytes.Equal(checksum(data), sum) {
		return nil, damaged("%s doesn't match its checksum", name)
	}
	return s.decoder.DecodeAll(data, nil)
}

func (s *Store) read(ctx context.Context, part *wire.StoredPart) ([]byte, error) {
	if part.GetSize() <= 0 {
		return nil, damaged("a table's history ends too soon")
	}
	data, err := s.bucket.GetPart(ctx, part.File, part.Offset, part.Size)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged("%s is missing", part.File)
	} else if err != nil {
		return nil, err
	}
	return s.expand(part.File, data, part.Sha256)
}

// Link reads one. Like every read, it fails with archive.ErrDamaged unless the store has just what was written.
func (s *Store) Link(ctx context.Context, part *wire.StoredPart) (*wire.ShippedLink, error) {
	data, err := s.read(ctx, part)
	if errors.Is(err, archive.ErrDamaged) && part != nil {
		spare := part.CloneVT()
		spare.File += spareSuffix
		if again, failure := s.read(ctx, spare); !errors.Is(failure, archive.ErrDamaged) { // release 0.5 wrote none
			data, err = again, failure
		}
	}
	if err != nil {
		return nil, err
	}
	link := new(wire.ShippedLink)
	return link, level.Unmarshal(data, link)
}

// Rows reads a section, as wire.ShippedRows describes it.
func (s *Store) Rows(ctx context.Context, section *wire.ShippedSection) ([]*wire.HistoryRow, error) {
	data, err := s.read(ctx, section.Part)
	if err != nil {
		return nil, err
	}
	rows := new(wire.ShippedRows)
	err = rows.UnmarshalVT(data)
	return rows.Rows, err
}
