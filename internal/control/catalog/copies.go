package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"heatsink/internal/rpc/wire"
)

// A leader sends its whole database to a member that is new, or too far behind for the log, and etcd
// installs whatever arrives. The leader itself serves from memory, and may not know that its file is
// damaged. So every copy is verified before etcd sees it, and one that fails replaces nothing.

// maxSnapshotHeader bounds the Raft message that comes before the database. It holds little but a list of members.
const maxSnapshotHeader = 1 << 20

var errBadCopy = errors.New("the copy of the catalog is damaged")

// verifiedCopy has write fill a temporary file in a member's folder, and returns that, open at its start, if it is a sound database.
func verifiedCopy(dir string, write func(io.Writer) (int64, error)) (*os.File, error) {
	file, err := os.CreateTemp(datadir.ToSnapDir(dir), "db.tmp") // a name that etcd clears away after a crash
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if _, err := write(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if _, err := checkDatabase(file.Name()); err != nil {
		if !isFailedCall(err) {
			err = fmt.Errorf("%w: %v", errBadCopy, err)
		}
		return nil, errors.Join(err, file.Close())
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// receiveSnapshot passes a snapshot on to etcd only if its database is sound.
func receiveSnapshot(dir string, etcd http.Handler, w http.ResponseWriter, r *http.Request) error {
	var header bytes.Buffer
	var size uint64
	if err := binary.Read(io.TeeReader(r.Body, &header), binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxSnapshotHeader {
		return fmt.Errorf("a snapshot has a header of %d bytes", size)
	}
	if _, err := io.CopyN(&header, r.Body, int64(size)); err != nil {
		return err
	}
	database, err := verifiedCopy(dir, func(file io.Writer) (int64, error) { return io.Copy(file, r.Body) })
	if err != nil {
		return err
	}
	defer func() { _ = database.Close() }() // it is a scratch copy
	verified := r.Clone(r.Context())
	verified.Body = io.NopCloser(io.MultiReader(&header, database))
	etcd.ServeHTTP(w, verified)
	return nil
}

// suspectLeader tells the sender of a damaged copy, which would otherwise send it again for ever.
func (m *Member) suspectLeader(cause error) {
	slog.Warn("catalog: refused the leader's copy", "err", cause)
	ctx, cancel := context.WithTimeout(context.Background(), changeTimeout)
	defer cancel()
	if leader := m.look(ctx).leader(); leader >= 0 {
		_, _ = wire.NewCatalogClient(m.others[leader]).Verify(ctx, &wire.Empty{}) // the next copy brings another try
	}
}

// verify checks the running member's database, as another would receive it, and stops the member if it is damaged.
func (e *etcd) verify() error {
	snapshot := e.Server.Backend().Snapshot()
	database, err := verifiedCopy(e.dir, snapshot.WriteTo)
	_ = snapshot.Close() // it only ends a reading transaction
	if err == nil {
		return database.Close()
	}
	slog.Error("catalog: this process's database can't be verified", "err", err)
	if errors.Is(err, errBadCopy) {
		e.Server.HardStop()
	}
	return err
}
