package agent

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"testing"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/rpc/wire"
)

// D1032 and D1037.
func TestAFileIsReadInOneVersionToItsEnd(t *testing.T) {
	url, _ := bucket.FolderURL(t.TempDir())
	place, err := bucket.Open(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	first := bytes.Repeat([]byte("a"), fetchBytes+1)
	for name, next := range map[string][]byte{"kept": nil, "as long": bytes.ToUpper(first), "shorter": []byte("b"), "longer": append(first, 'b')} {
		r := &fileReader{ctx: t.Context(), from: place, name: name, sum: md5.New()}
		err, want := errors.Join(place.Put(t.Context(), name, first), r.fetch()), error(nil)
		if next != nil {
			err, want = errors.Join(err, place.Put(t.Context(), name, next)), errReplaced
		}
		if got, unread := io.ReadAll(r); err != nil || unread != want || want == nil && !bytes.Equal(got, first) {
			t.Errorf("%s: %d bytes were read: %v, %v", name, len(got), err, unread)
		}
	}
}

// A vagueStore never says how large its object is.
type vagueStore struct {
	bucket.Source
	object []byte
}

func (v vagueStore) GetVersionedPart(_ context.Context, _ string, offset, _ int64) (bucket.Part, error) {
	return bucket.Part{Data: v.object[offset:], Version: bucket.Version{Size: bucket.UntoldSize}}, nil
}

// D1301.
func TestAnAnswerOfUntoldSizeMustEndWhereTheListingDid(t *testing.T) {
	for listed, sound := range map[int64]bool{2: false, 3: true, 4: false} {
		got, err := io.ReadAll(&fileReader{ctx: t.Context(), from: vagueStore{object: []byte("abc")}, listed: listed, sum: md5.New()})
		if (err == nil) != sound {
			t.Errorf("of %d bytes, %q were read: %v", listed, got, err)
		}
	}
}

// D1482.
func TestAFileThatIsStillCompressedFails(t *testing.T) {
	zip := func(text []byte) []byte {
		var zipped bytes.Buffer
		w := gzip.NewWriter(&zipped)
		if _, err := w.Write(text); err != nil || w.Close() != nil {
			t.Fatal(err)
		}
		return zipped.Bytes()
	}
	once := zip(bytes.Repeat([]byte(`{"Item":{"id":{"S":"a"}}}`+"\n"), 100))
	for _, c := range []struct {
		transfer *wire.Transfer
		file     []byte
	}{{new(wire.Transfer), once}, {&wire.Transfer{Compression: wire.Transfer_GZIP}, zip(once)}} {
		s := &sorter{req: &wire.SortRequest{Transfer: c.transfer, File: new(wire.TransferPart_File)}, part: new(wire.TransferPart)}
		if err := s.read(bytes.NewReader(c.file)); err == nil {
			t.Errorf("as %v, 100 items were counted as %d errors", c.transfer.Compression, s.part.Errors)
		}
	}
}
