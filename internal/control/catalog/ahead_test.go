package catalog

import (
	"encoding/binary"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestTheMarkExcusesADatabaseOnlyAsFarAsItsProcessHadGot(t *testing.T) {
	cfg := soleConfig(t)
	if !runSoleMember(t, cfg, func(e *etcd) {
		e.marker.follow(e.dir)
		term := must(e.beginTerm(t.Context(), 1))
		must(term.Load(t.Context()))
		must(0, term.Commit(t.Context(), map[string][]byte{"record": nil}))
		e.Server.Backend().ForceCommit()
	}) {
		t.Fatal("a new catalog took no write")
	}
	m, dir, _, err := openMarker(cfg.Dir, cfg.Mark)
	must(0, err)
	defer m.file.Close()
	whole := must(readLog(dir))
	if applied := must(checkDatabase(whole.database)).applied; m.saved < applied || m.saved > whole.index {
		t.Fatalf("the mark says %d, the database ends at entry %d, and the log at %d", m.saved, applied, whole.index)
	}

	m.saved = whole.index + 2
	for name, c := range map[string]struct {
		index, term uint64
		excused     bool
	}{
		"as far as the mark":                 {whole.index + 2, whole.term, true},
		"beyond the mark":                    {whole.index + 3, whole.term, false},
		"with another write than its log's":  {whole.start + 1, whole.term, false},
		"with a later leader's in its place": {whole.start + 1, whole.term + 1, true},
	} {
		db := must(bbolt.Open(whole.database, 0o600, &bbolt.Options{NoSync: true}))
		must(0, db.Update(func(tx *bbolt.Tx) error {
			meta := tx.Bucket(schema.Meta.Name())
			must(0, meta.Put(schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, c.term)))
			return meta.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, c.index))
		}))
		must(0, db.Close())
		if _, err := readLog(dir); err == nil || m.excuses(err) != c.excused {
			t.Errorf("a database %s: %v; excused: %v", name, err, m.excuses(err))
		}
	}
}
