package catalog

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// transplant makes, in a new folder, a new cluster of one member that holds all of an old
// member's data: its database, and every write in its log, committed or not. That is what
// electing the old member would have kept. Indexes carry on, and terms go on from the one given.
// The zero log makes an empty cluster.
//
// etcd's own ways won't do. Restoring a snapshot drops the log. --force-new-cluster drops what
// lies beyond a commit index that is never synced, and panics if the member was a learner.
func transplant(old log, to, peerURL string, term uint64) error {
	id := rand.Uint64() | 1
	if err := copyDatabase(old, to); err != nil {
		return err
	}
	applied, appliedTerm, err := resetMembers(to, &membership.Member{
		ID: types.ID(id), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL}},
	})
	if err != nil {
		return err
	}
	var entries []*raftpb.Entry
	for _, e := range old.entries {
		if e.GetIndex() > applied {
			entries = append(entries, onlyData(e))
		}
	}
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &id, ClusterID: new(rand.Uint64() | 1)})
	if err != nil {
		return err
	}
	// Until this is whole the new folder trails the old one, so a crash here loses nothing.
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(to), metadata)
	if err != nil {
		return err
	}
	err = w.SaveSnapshot(&walpb.Snapshot{Index: &applied, Term: &appliedTerm, ConfState: &raftpb.ConfState{Voters: []uint64{id}}})
	state := &raftpb.HardState{Term: new(max(term, old.term, appliedTerm)), Commit: new(max(old.index, applied))}
	return errors.Join(err, w.Save(state, entries), w.Sync(), w.Close())
}

// onlyData blanks an entry that is about the old cluster's members.
func onlyData(e *raftpb.Entry) *raftpb.Entry {
	var request etcdserverpb.InternalRaftRequest
	if e.GetType() == raftpb.EntryNormal && proto.Unmarshal(e.Data, &request) == nil && (request.Txn != nil || request.Put != nil) {
		return e
	}
	return &raftpb.Entry{Term: e.Term, Index: e.Index}
}

func copyDatabase(old log, to string) error {
	if err := os.MkdirAll(datadir.ToSnapDir(to), 0o700); err != nil || old.index == 0 {
		return err
	}
	source, err := os.Open(old.database)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }() // it is only read
	target, err := os.OpenFile(datadir.ToBackendFileName(to), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}

// resetMembers returns the last entry that the database has applied.
func resetMembers(dir string, only *membership.Member) (index, term uint64, err error) {
	db := backend.NewDefaultBackend(zap.New(logBridge{}), datadir.ToBackendFileName(dir))
	schema.CreateMetaBucket(db.BatchTx())
	members := schema.NewMembershipBackend(zap.NewNop(), db)
	members.MustCreateBackendBuckets()
	db.ForceCommit()
	err = members.TrimMembershipFromBackend()
	members.MustSaveMemberToBackend(only)
	index, term = schema.ReadConsistentIndex(db.ReadTx())
	if index == 0 {
		// The log must begin with a snapshot, since no entry says who the members are. A first entry never holds data.
		index, term = 1, 1
		db.BatchTx().LockOutsideApply()
		schema.UnsafeUpdateConsistentIndex(db.BatchTx(), index, term)
		db.BatchTx().Unlock()
	}
	return index, term, errors.Join(err, db.Close())
}

// syncFolders makes the names on the way to a member's files survive a power cut.
func syncFolders(dir string) (err error) {
	for _, path := range []string{datadir.ToSnapDir(dir), datadir.ToMemberDir(dir), dir, filepath.Dir(dir)} {
		err = errors.Join(err, syncPath(path))
	}
	return err
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
