package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/bucket"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/data/itemfile"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// sortedBytes of items are sorted together. The more there are, the fewer hashes each section spans, and the less a fold reads in vain.
	sortedBytes = 64 << 20
	// fetchBytes of a file are fetched at a time.
	fetchBytes = 8 << 20
	// positionBits of a change's timestamp count its file's items, and those above are the file. So a key's last item wins.
	positionBits = 40
)

// SortFile reads one file of an import. It leaves out the items that PutItem would reject, and fails with DATA_LOSS if the file can't be read to its end.
func (a *Agent) SortFile(ctx context.Context, req *wire.SortRequest) (*wire.TransferPart, error) {
	if err := a.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.slots.Release(1)
	notes, err := a.open(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	place, err := bucket.Open(ctx, req.Place)
	if err := cmp.Or(err, notes.CheckBegun(ctx, req.Transfer.Id)); err != nil {
		return nil, err
	}
	file := &fileReader{ctx: ctx, from: place, name: req.File.Key, listed: req.File.Size, sum: md5.New()}
	s := &sorter{
		ctx: ctx, req: req, schema: wire.SchemaOf(req.Keys), indexes: wire.IndexesOf(req.Keys), pay: a.pay,
		packer: shipped.In(notes).NewPackerIn(archive.NotesFolder(req.Transfer.Id)), part: new(wire.TransferPart),
	}
	if err = file.fetch(); err == io.EOF { // tools leave empty files as marks, which no decompressor takes
		err = nil
	} else if err == nil {
		err = s.read(file)
	}
	if err == nil && req.File.Md5 != nil && !bytes.Equal(file.sum.Sum(nil), req.File.Md5) {
		err = fmt.Errorf("it doesn't match its checksum in %s", itemfile.ManifestName)
	}
	if passing := cmp.Or(file.err, s.err); passing != nil {
		return nil, passing
	} else if err != nil {
		return nil, status.Errorf(codes.DataLoss, "%s: %v", req.File.Key, err)
	}
	if err := s.endBatch(); err != nil {
		return nil, err
	}
	return s.part, s.packer.Flush(ctx)
}

// A fileReader reads one version of an object, of any size, to its end.
type fileReader struct {
	ctx     context.Context
	from    bucket.Source
	name    string
	listed  int64 // its size, if the store's answers don't tell that
	sum     hash.Hash
	version bucket.Version // of the first part
	offset  int64
	fetched []byte
	err     error // the store's, which says nothing of the file
}

var errReplaced = errors.New("it was replaced or changed while it was being read")

func (r *fileReader) Read(p []byte) (int, error) {
	if len(r.fetched) == 0 {
		if err := r.fetch(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.fetched)
	r.fetched = r.fetched[n:]
	return n, nil
}

func (r *fileReader) size() int64 {
	if r.version.Size == bucket.UntoldSize {
		return r.listed
	}
	return r.version.Size
}

func (r *fileReader) fetch() error {
	if r.err != nil {
		return r.err
	} else if r.offset > 0 && r.offset == r.size() {
		return io.EOF
	}
	var part bucket.Part
	if part, r.err = r.from.GetVersionedPart(r.ctx, r.name, r.offset, fetchBytes); r.offset == 0 {
		r.version = part.Version
	}
	switch {
	case r.err != nil:
		return r.err
	case part.Version != r.version || r.offset+int64(len(part.Data)) > r.size():
		return errReplaced
	case r.size() == 0:
		return io.EOF
	case len(part.Data) == 0:
		r.err = fmt.Errorf("%s: the store gave an empty answer", r.name)
		return r.err
	}
	r.fetched, r.offset = part.Data, r.offset+int64(len(part.Data))
	r.sum.Write(r.fetched)
	return nil
}

// A sorter turns a file's items into sections.
type sorter struct {
	ctx     context.Context
	req     *wire.SortRequest
	schema  item.Schema
	indexes []index.Index
	pay     func(context.Context, int) error
	packer  *shipped.Packer
	part    *wire.TransferPart

	batch         []*wire.HistoryRow
	bytes, unpaid int
	err           error // of the store or the node, which says nothing of the file
}

func (s *sorter) read(file io.Reader) error {
	transfer := s.req.Transfer
	switch transfer.Compression {
	case wire.Transfer_GZIP:
		unzipped, err := gzip.NewReader(file)
		if err != nil {
			return fmt.Errorf("it isn't a gzipped file: %w", err)
		}
		file = unzipped
	case wire.Transfer_ZSTD:
		decoder, _ := zstd.NewReader(file, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(128<<20)) // the options are valid
		defer decoder.Close()
		file = decoder
	}
	file, err := uncompressed(file)
	if err != nil {
		return err
	}
	switch transfer.Format {
	case wire.Transfer_CSV:
		keys := []string{s.req.Keys.PartitionKey.GetName()}
		if sortKey := s.req.Keys.SortKey; sortKey != nil {
			keys = append(keys, sortKey.Name)
		}
		return itemfile.CSV{Delimiter: cmp.Or(transfer.CsvDelimiter, ",")[0], Header: transfer.CsvHeader, Keys: keys, KeyTypes: keyTypes(s.req.Keys)}.Each(file, s.take)
	case wire.Transfer_ION:
		return itemfile.EachItem(file, itemfile.ParseIon, s.take)
	}
	return itemfile.EachItem(file, itemfile.ParseJSON, s.take)
}

// uncompressed fails for a file that has yet to be decompressed. Its bytes would be counted as some number of wrong items.
func uncompressed(file io.Reader) (io.Reader, error) {
	start, err := io.ReadAll(io.LimitReader(file, 4))
	switch {
	case bytes.HasPrefix(start, []byte("\x1f\x8b")), bytes.HasPrefix(start, []byte("\x28\xb5\x2f\xfd")):
		return nil, errors.New("it is compressed, and not as InputCompressionType says. All the files of an import must be compressed alike")
	case err != nil:
		return nil, err
	}
	return io.MultiReader(bytes.NewReader(start), file), nil
}

func keyTypes(keys *wire.IndexedTable) map[string]item.Type {
	types := map[string]item.Type{}
	add := func(a *wire.KeyAttribute) { types[a.GetName()] = item.TypeNamed(a.GetType()) }
	add(keys.PartitionKey)
	add(keys.SortKey)
	for _, x := range keys.Indexes {
		add(x.PartitionKey)
		add(&wire.KeyAttribute{Name: x.SortKey, Type: x.SortType})
	}
	return types
}

func (s *sorter) take(line int64, it item.Item, wrong error) error {
	var key item.Key
	if wrong == nil {
		key, wrong = itemfile.Check(it, s.schema, s.indexes)
	}
	work := len(it) + itemOverhead
	if wrong != nil {
		s.part.Errors++
		s.part.FirstError = cmp.Or(s.part.FirstError, fmt.Sprintf("%s, line %d: %.500s", s.req.File.Key, line, bytes.ToValidUTF8([]byte(wrong.Error()), nil)))
	} else {
		s.batch = append(s.batch, &wire.HistoryRow{
			Hash: keyspace.Seed(s.req.Seed).Hash(key.Partition()), Key: key, Item: it, TimestampUs: uint64(s.req.Number)<<positionBits + uint64(s.part.Items+1), CommitUs: 1,
		})
		s.part.Items, s.part.Bytes, s.bytes = s.part.Items+1, s.part.Bytes+int64(it.Size()), s.bytes+len(key)+work+itemOverhead
	}
	if s.unpaid += work; s.unpaid >= stride {
		s.err, s.unpaid = cmp.Or(s.pay(s.ctx, s.unpaid), s.ctx.Err()), 0
	}
	if s.err == nil && s.bytes >= sortedBytes {
		s.err = s.endBatch()
	}
	return s.err
}

func (s *sorter) endBatch() error {
	sections, err := s.packer.AddRows(s.ctx, s.batch)
	s.part.Sections, s.batch, s.bytes = append(s.part.Sections, sections...), nil, 0
	return err
}
