package catalog

import (
	"encoding/binary"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// The log has three terms, a commit of a deposed term, and commits that leave the digest as it was.
// Only numbers that put the same writes before and after them may pass.
func TestADatabaseThatMisnamesItsLastEntryIsDamaged(t *testing.T) {
	cfg := soleConfig(t)
	if !runSoleMember(t, cfg, func(e *etcd) {
		same := map[string][]byte{"record": nil}
		deposed, term := must(e.beginTerm(t.Context(), 1)), must(e.beginTerm(t.Context(), 1))
		must(term.Load(t.Context()))
		must(0, term.Commit(t.Context(), same))
		must(0, term.Commit(t.Context(), same))
		if deposed.Commit(t.Context(), same) == nil {
			t.Error("a deposed term commits")
		}
	}) {
		t.Fatal("a new catalog took no write")
	}
	whole := must(readLog(must(logDirs(cfg.Dir))[0]))
	var commits []uint64
	for _, e := range whole.entries {
		var request etcdserverpb.InternalRaftRequest
		if proto.Unmarshal(e.Data, &request) == nil && request.Txn != nil {
			commits = append(commits, e.GetIndex())
		}
	}
	lastWrite := commits[len(commits)-2] // the deposed term's had no effect
	for claimed := whole.start; claimed <= whole.index; claimed++ {
		db := must(bbolt.Open(whole.database, 0o600, &bbolt.Options{NoSync: true}))
		must(0, db.Update(func(tx *bbolt.Tx) error {
			return tx.Bucket(schema.Meta.Name()).Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, claimed))
		}))
		must(0, db.Close())
		if _, err := readLog(whole.dir); (err == nil) != (claimed >= lastWrite) {
			t.Errorf("its last write is entry %d, and it claims to end at %d: %v", lastWrite, claimed, err)
		}
	}

	// A database that lacks the writes which it claims.
	if (progress{applied: whole.index, stamp: stamped(nil)}).check(whole.entries) == nil {
		t.Error("a database that has skipped entries passes for sound")
	}
}
