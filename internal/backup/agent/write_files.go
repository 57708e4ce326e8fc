package agent

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/bucket"
	"heatsink/internal/backup/fold"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/item"
	"heatsink/internal/data/itemfile"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// exportFileBytes ends a file of an export, before compression. It is held in memory until then.
const exportFileBytes = 32 << 20

// WriteFiles writes one part of an export.
func (a *Agent) WriteFiles(ctx context.Context, req *wire.WriteFilesRequest) (*wire.TransferPart, error) {
	if err := a.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.slots.Release(1)
	from, err := a.open(ctx, req.Source.Url)
	if err != nil {
		return nil, err
	}
	to, err := bucket.Open(ctx, req.Place)
	if err != nil {
		return nil, err
	}
	if _, err := to.Get(ctx, req.Transfer.ExportKey(itemfile.StartedName)); errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New("it can't see the export that control has begun: a file:// place must be shared by control and every node")
	} else if err != nil {
		return nil, err
	}
	w := &fileWriter{ctx: ctx, to: to, export: req.Transfer, first: req.Source.Segment.First, pay: a.pay, part: new(wire.TransferPart)}
	w.zip, _ = gzip.NewWriterLevel(&w.zipped, gzip.BestSpeed) // the level is valid
	if err = a.writeLines(ctx, from, req, w); errors.Is(err, archive.ErrDamaged) {
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	if err == nil && (w.items > 0 || w.first == 0 && len(w.part.Files) == 0) { // as in DynamoDB, even an empty export has a file
		err = w.endFile()
	}
	return w.part, err
}

func (a *Agent) writeLines(ctx context.Context, from *archive.Archive, req *wire.WriteFilesRequest, w *fileWriter) (err error) {
	source, export := req.Source, req.Transfer
	segments := append([]*wire.BackupSegment{source.Segment}, source.Fold.LaterSegments...)
	foldTo := func(second int64) *fold.Fold {
		return fold.New(shipped.In(from), fold.Host{Pay: a.payForChanges, Forget: func(*wire.Dedup, []byte) {}}, segments, source.Fold.Sections, second+export.LeadS)
	}
	later, earlier := foldTo(export.AtS), foldTo(export.FromS)
	if export.FromS != 0 {
		later = later.Since(export.FromS + export.LeadS)
	}
	for i := 0; i < len(segments) && err == nil; i++ {
		hashes, count := keyspace.Range{First: segments[i].First, Last: segments[i].Last}, int64(0)
		base := counting(read(ctx, from, source.Backup, segments[i].Files, hashes), hashes, &count)
		if export.FromS == 0 {
			err = w.addItems(later.Items(ctx, hashes, base))
		} else {
			err = later.Differences(ctx, hashes, earlier.Items(ctx, hashes, base), func(d fold.Difference) error { return w.addDifference(wire.SchemaOf(req.Keys), d) })
		}
		if err == nil && count != segments[i].Items && segments[i].Items != wire.Uncounted {
			err = fmt.Errorf("%w: a segment of %d items has files with %d", archive.ErrDamaged, segments[i].Items, count)
		}
	}
	return err
}

// A fileWriter writes the gzipped files of one part of an export. Their names depend only on the part, so a second try leaves no extra ones.
type fileWriter struct {
	ctx    context.Context
	to     bucket.Bucket
	export *wire.Transfer
	first  uint64 // of the part's hashes
	pay    func(context.Context, int) error
	part   *wire.TransferPart

	// Of the open file:
	zip                 *gzip.Writer
	zipped              bytes.Buffer
	line                []byte
	items, size, unpaid int
}

func (w *fileWriter) addItems(chunks fold.Chunks) error {
	for entries, err := range chunks {
		for e, rest, ok := entries.Cut(); ok && err == nil; e, rest, ok = rest.Cut() {
			err = w.add("", itemfile.Field{Name: "Item", Item: e.Item})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *fileWriter) addDifference(schema item.Schema, d fold.Difference) error {
	if !w.export.OldImages {
		d.Old = nil
	}
	metadata, _ := item.ParseItem(fmt.Appendf(nil, `{"WriteTimestampMicros":{"N":"%d"}}`, int64(d.CommitUs)-1e6*w.export.LeadS)) // which is valid
	return w.add("Record", itemfile.Field{Name: "Metadata", Item: metadata}, itemfile.Field{Name: "Keys", Item: schema.Attributes(d.Key)},
		itemfile.Field{Name: "OldImage", Item: d.Old}, itemfile.Field{Name: "NewImage", Item: d.New})
}

func (w *fileWriter) add(outer string, fields ...itemfile.Field) (err error) {
	if w.export.Format == wire.Transfer_ION {
		w.line = itemfile.AppendIon(w.line[:0], outer, fields...)
	} else {
		w.line = itemfile.AppendJSON(w.line[:0], fields...)
	}
	_, _ = w.zip.Write(w.line) // to memory
	for _, f := range fields {
		w.part.Bytes += int64(f.Item.Size())
	}
	w.items, w.size = w.items+1, w.size+len(w.line)
	if w.unpaid += len(w.line); w.unpaid >= stride {
		err, w.unpaid = w.pay(w.ctx, w.unpaid), 0
	}
	if err == nil && w.size >= exportFileBytes {
		err = w.endFile()
	}
	return err
}

func (w *fileWriter) endFile() error {
	_ = w.zip.Close() // to memory
	unique, sum := sha256.Sum256(fmt.Append(nil, w.export.Id, w.first, len(w.part.Files))), md5.Sum(w.zipped.Bytes())
	name, ending := strings.ToLower(base32.StdEncoding.EncodeToString(unique[:])[:26]), ".json.gz"
	if w.export.Format == wire.Transfer_ION {
		ending = ".ion.gz"
	}
	file := &wire.TransferPart_File{Key: w.export.DataKey(name + ending), Size: int64(w.zipped.Len()), Items: int64(w.items), Md5: sum[:]}
	err := w.to.Put(w.ctx, file.Key, w.zipped.Bytes())
	w.part.Files, w.part.Items, w.items, w.size = append(w.part.Files, file), w.part.Items+file.Items, 0, 0
	w.zipped.Reset()
	w.zip.Reset(&w.zipped)
	return err
}
