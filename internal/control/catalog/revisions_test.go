package catalog

import (
	"bytes"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A member with any of these would skip commits, and a founder has nobody to outvote it.
func TestADatabaseThatWouldMisjudgeACommitIsDamaged(t *testing.T) {
	term := []byte("\x0a\x04term\x10")
	eachTerm := func(tx *bbolt.Tx, change func(b *bbolt.Bucket, revision, value []byte) error) error {
		revisions, found := tx.Bucket(schema.Key.Name()), map[string][]byte{}
		must(0, revisions.ForEach(func(revision, value []byte) error {
			if bytes.HasPrefix(value, term) {
				found[string(revision)] = bytes.Clone(value)
			}
			return nil
		}))
		for revision, value := range found {
			must(0, change(revisions, []byte(revision), value))
		}
		return nil
	}
	raise := func(key []byte) func(*bbolt.Tx) error {
		return func(tx *bbolt.Tx) error {
			meta := tx.Bucket(schema.Meta.Name())
			revision := bytes.Clone(meta.Get(schema.ScheduledCompactKeyName))
			revision[5] ^= 1
			return meta.Put(key, revision)
		}
	}
	for name, damage := range map[string]func(*bbolt.Tx) error{
		"the term's key is misspelt": func(tx *bbolt.Tx) error {
			return eachTerm(tx, func(b *bbolt.Bucket, revision, value []byte) error {
				value[2] ^= 1
				return b.Put(revision, value)
			})
		},
		"the term's key is gone": func(tx *bbolt.Tx) error {
			return eachTerm(tx, func(b *bbolt.Bucket, revision, _ []byte) error { return b.Delete(revision) })
		},
		"the last compaction is ahead": raise(schema.FinishedCompactKeyName),
		"the next compaction is ahead": raise(schema.ScheduledCompactKeyName),
	} {
		t.Run(name, func(t *testing.T) {
			cfg := soleConfig(t)
			if !runSoleMember(t, cfg, func(*etcd) {}) {
				t.Fatal("a new catalog took no write")
			}
			sound := must(readLog(must(logDirs(cfg.Dir))[0]))
			db := must(bbolt.Open(sound.database, 0o600, &bbolt.Options{NoSync: true}))
			must(0, db.Update(damage))
			must(0, db.Close())
			if _, err := readLog(sound.dir); err == nil || !isDamaged(sound.dir, err) {
				t.Errorf("it doesn't count as damaged: %v", err)
			}
		})
	}
}
