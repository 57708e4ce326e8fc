package shipped

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// fileBytes ends a file. Reads are of parts, so it only trades a writer's memory against the store's objects.
	fileBytes = 16 << 20
	// sectionBytes ends a section, before compression. A fold of some hashes reads only the sections that have any.
	sectionBytes = 1 << 20
	// RoundsInBatch keeps each list short that pruning asks for.
	RoundsInBatch = 16
	// LinkShelf holds the links. Each other shelf's number is a recovery period, in days.
	LinkShelf = 0
	// spareSuffix names the second copy of a file of links. One file has all tables' links, and only those lead to the earlier ones.
	spareSuffix = ".spare"
)

func lineFolder(line uint64) string { return "history/" + keyspace.Format(line) }

func batchFolder(line uint64, shelf uint32, round uint64) string {
	return fmt.Sprintf("%s/%d/%d", lineFolder(line), shelf, round/RoundsInBatch)
}

// A Packer writes parts into the files of one shelf and round. None may be used unless Flush has succeeded, and every call before it.
type Packer struct {
	store  *Store
	folder string
	name   string // of the open file
	data   []byte
	spare  bool // it has links, and so writes each file twice
}

// NewPacker returns one that has written nothing.
func (s *Store) NewPacker(line uint64, shelf uint32, round uint64) *Packer {
	return &Packer{store: s, folder: batchFolder(line, shelf, round)}
}

// NewPackerIn returns one for sections that are no part of any history.
func (s *Store) NewPackerIn(folder string) *Packer { return &Packer{store: s, folder: folder} }

func (p *Packer) add(ctx context.Context, m message) (*wire.StoredPart, error) {
	offset := len(p.data)
	if offset == 0 {
		p.name = p.folder + "/" + rand.Text()
	}
	p.data = p.store.compress(p.data, m)
	part := &wire.StoredPart{File: p.name, Offset: int64(offset), Size: int64(len(p.data) - offset), Sha256: checksum(p.data[offset:])}
	if len(p.data) >= fileBytes {
		return part, p.Flush(ctx)
	}
	return part, nil
}

// Flush returns once all that has been added is durable.
func (p *Packer) Flush(ctx context.Context) error {
	data := p.data
	if p.data = p.data[:0]; len(data) == 0 {
		return nil
	}
	if p.spare {
		if err := p.store.bucket.Put(ctx, p.name+spareSuffix, data); err != nil {
			return err
		}
	}
	return p.store.bucket.Put(ctx, p.name, data)
}

// AddLink returns where the link will be.
func (p *Packer) AddLink(ctx context.Context, link *wire.ShippedLink) (*wire.StoredPart, error) {
	p.spare = true
	return p.add(ctx, link)
}

// AddRows takes rows of one table in any order, each with its timestamp and its commit time. It sorts and thins them in place.
func (p *Packer) AddRows(ctx context.Context, rows []*wire.HistoryRow) (sections []*wire.ShippedSection, err error) {
	for rows = Thin(rows); len(rows) > 0; {
		section, n := &wire.ShippedSection{First: rows[0].Hash, EarliestCommitUs: math.MaxUint64}, 0
		for ; n < len(rows) && section.Bytes < sectionBytes; n++ {
			row := rows[n]
			section.Last, section.Bytes = row.Hash, section.Bytes+int64(row.SizeVT())
			section.EarliestCommitUs, section.LatestUs = min(section.EarliestCommitUs, row.CommitUs), max(section.LatestUs, row.TimestampUs)
		}
		if section.Part, err = p.add(ctx, &wire.ShippedRows{Rows: rows[:n]}); err != nil {
			return nil, err
		}
		sections, rows = append(sections, section), rows[n:]
	}
	return sections, nil
}

// SecondOf returns the first whole second whose restore holds what was committed at that time.
func SecondOf(us uint64) int64 { return int64((us + 1e6 - 1) / 1e6) }

// Thin sorts rows, and leaves out those that no restore would end at. Their request IDs go to the row that replaces them.
func Thin(rows []*wire.HistoryRow) []*wire.HistoryRow {
	slices.SortFunc(rows, func(a, b *wire.HistoryRow) int {
		if a.Hash != b.Hash {
			return cmp.Compare(a.Hash, b.Hash)
		}
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.TimestampUs, b.TimestampUs))
	})
	kept := rows[:0]
	var ids []byte
	for i, row := range rows {
		if i+1 < len(rows) && rows[i+1].Hash == row.Hash && bytes.Equal(rows[i+1].Key, row.Key) && SecondOf(rows[i+1].CommitUs) == SecondOf(row.CommitUs) {
			ids = append(ids, row.Ids...)
			continue
		}
		if len(ids) > 0 {
			row.Ids, ids = append(ids, row.Ids...), nil
		}
		kept = append(kept, row)
	}
	return kept
}

// A Hold packs what one node ships for one call, on the shelves that it needs.
type Hold struct {
	store   *Store
	req     *wire.ShipRequest
	packers map[uint32]*Packer
}

// NewHold returns one that asks nothing of the store until it has rows.
func (s *Store) NewHold(req *wire.ShipRequest) *Hold {
	return &Hold{store: s, req: req, packers: map[uint32]*Packer{}}
}

// AddRows is that of a Packer.
func (h *Hold) AddRows(ctx context.Context, shelf uint32, rows []*wire.HistoryRow) ([]*wire.ShippedSection, error) {
	if len(h.packers) == 0 {
		if err := h.checkShared(ctx); err != nil {
			return nil, err
		}
	}
	if h.packers[shelf] == nil {
		h.packers[shelf] = h.store.NewPacker(h.req.Line, shelf, h.req.Round)
	}
	return h.packers[shelf].AddRows(ctx, rows)
}

// Pending returns how many bytes Flush would write.
func (h *Hold) Pending() (bytes int) {
	for _, p := range h.packers {
		bytes += len(p.data)
	}
	return bytes
}

// Flush is that of a Packer.
func (h *Hold) Flush(ctx context.Context) error {
	if len(h.packers) == 0 {
		return nil
	}
	for _, p := range h.packers {
		if err := p.Flush(ctx); err != nil {
			return err
		}
	}
	return h.checkShared(ctx)
}

// checkShared keeps a node from writing where control won't look, as in a folder that isn't mounted, or has ceased to be.
func (h *Hold) checkShared(ctx context.Context) error {
	err := h.store.CheckManifest(ctx, h.req.Line, h.req.LastRound)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("it can't see control's last manifest: a file:// location must be shared by control and every node")
	}
	return err
}
