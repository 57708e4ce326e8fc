package catalog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// digestKey holds a digest of all the records, and is rewritten with every change to them. etcd's
// database has no checksums, and one flipped bit in a table's seed would hide all of its items.
const digestKey = "digest"

// digestBytes is the size of a digest. A stamp follows it (applied.go).
const digestBytes = 8

// etcdVersion matches those that etcd can open, and 3.0.0, which a cluster has until its members have agreed.
var etcdVersion = regexp.MustCompile(`^3\.([05-9]|\d\d)\.0$`)

var errDamaged = errors.New("the catalog's records don't match their digest")

// A digest sums the hashes of records, so that a change costs no more than its own size.
type digest struct {
	hashes map[string]uint64
	sum    uint64
}

// set takes a record's new value; nil deletes.
func (d *digest) set(name string, value []byte) {
	d.sum -= d.hashes[name]
	if value == nil {
		delete(d.hashes, name)
		return
	}
	if d.hashes == nil {
		d.hashes = map[string]uint64{}
	}
	hash := xxhash.NewWithSeed(xxhash.Sum64String(name))
	_, _ = hash.Write(value) // it never fails
	d.hashes[name] = hash.Sum64()
	d.sum += hash.Sum64()
}

func (d *digest) bytes() []byte { return binary.BigEndian.AppendUint64(nil, d.sum) }

// check compares with what is stored. A catalog that has never stored a digest passes.
func (d *digest) check(stored []byte) error {
	if stored != nil && !bytes.HasPrefix(stored, d.bytes()) {
		return errDamaged
	}
	return nil
}

// viewDatabase reads the file of a member that isn't running. bbolt maps it into memory, and trusts the offsets in it.
func viewDatabase(path string, read func(*bbolt.Tx) error) (err error) {
	if info, err := os.Stat(path); err != nil {
		return err
	} else if info.Size() == 0 { // bbolt would try to write to it
		return fmt.Errorf("%s is empty", path)
	}
	var db *bbolt.DB
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
			return
		case interface{ Addr() uintptr }: // that is how a read of a mapped file fails, since a pageTree has checked the offsets
			err = &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
		default:
			err = fmt.Errorf("%s is damaged: %v", path, cause)
		}
		if db != nil {
			go func() { _ = db.Close() }() // it never returns if the panic has left one of bbolt's locks held
		}
	}()
	if db, err = bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second}); errors.Is(err, bolterrors.ErrTimeout) {
		return &fs.PathError{Op: "lock", Path: path, Err: syscall.EWOULDBLOCK}
	} else if err != nil {
		return err
	}
	return cmp.Or(db.View(read), db.Close())
}

// checkDatabase checks the file of a member that isn't running, before it can be copied to the others.
func checkDatabase(path string) (p progress, err error) {
	file, err := os.Open(path)
	if err != nil {
		return p, err
	}
	defer func() { _ = file.Close() }() // it is only read
	err = viewDatabase(path, func(tx *bbolt.Tx) error {
		pageSize := tx.DB().Info().PageSize
		tree := pageTree{file: file, pageSize: pageSize, seen: make([]bool, tx.Size()/int64(pageSize))}
		if err := tree.check(uint64(tx.Cursor().Bucket().Root()), nil, nil); err != nil {
			return fmt.Errorf("%s is damaged: %w", path, err)
		}
		if err := checkOwnRecords(tx); err != nil {
			return fmt.Errorf("%s is damaged: %w", path, err)
		}
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil {
			if index := meta.Get(schema.MetaConsistentIndexKeyName); index != nil {
				p.applied = binary.BigEndian.Uint64(index)
			}
			if term := meta.Get(schema.MetaTermKeyName); len(term) == 8 {
				p.appliedTerm = binary.BigEndian.Uint64(term)
			}
		}
		if revisions := tx.Bucket(schema.Key.Name()); revisions != nil {
			return cmp.Or(checkRevisions(revisions, &p), checkCompactions(tx, revisions))
		}
		return nil
	})
	return p, err
}

// checkOwnRecords reads what etcd keeps about the cluster, as it does at a start, where it panics at any fault.
func checkOwnRecords(tx *bbolt.Tx) error {
	return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
		members, removed := bytes.Equal(name, schema.Members.Name()), bytes.Equal(name, schema.MembersRemoved.Name())
		if bytes.Equal(name, schema.Key.Name()) {
			return nil
		}
		// etcd would make an empty bucket in the place of one whose name has changed, and an empty catalog has no digest.
		if !slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return bytes.Equal(name, b.Name()) }) {
			return fmt.Errorf("it has an unknown bucket, %q", name)
		}
		return bucket.ForEach(func(key, value []byte) (err error) {
			switch {
			case members:
				var member membership.Member
				if json.Unmarshal(value, &member) != nil || member.ID.String() != string(key) || len(member.PeerURLs) != 1 {
					return fmt.Errorf("the record of the member %q can't be read", key)
				}
				_, err = types.NewURLs(member.PeerURLs)
			case removed:
				_, err = types.IDFromString(string(key))
			case bytes.Equal(key, schema.ClusterClusterVersionKeyName), bytes.Equal(key, schema.MetaStorageVersionName):
				if !etcdVersion.Match(value) || string(value) > version.Version {
					return fmt.Errorf("it is of version %q", value)
				}
			case bytes.Equal(key, schema.MetaConfStateName):
				err = json.Unmarshal(value, new(raftpb.ConfState))
			}
			return err
		})
	})
}

// checkCompactions fails if one is beyond the last write. etcd would go on from there, and so number its writes unlike the other members.
func checkCompactions(tx *bbolt.Tx, revisions *bbolt.Bucket) error {
	meta := tx.Bucket(schema.Meta.Name())
	last, _ := revisions.Cursor().Last()
	if meta == nil || last == nil {
		return nil
	}
	for _, key := range [][]byte{schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName} {
		if at := meta.Get(key); at != nil && mvcc.BytesToRev(at).Main > mvcc.BytesToRev(last).Main {
			return fmt.Errorf("its %s is beyond its last revision", key)
		}
	}
	return nil
}

// checkRevisions also notes the last write.
func checkRevisions(revisions *bbolt.Bucket, p *progress) error {
	var d digest
	var stored, foreign []byte
	err := revisions.ForEach(func(revision, raw []byte) error {
		var kv mvccpb.KeyValue
		err := proto.Unmarshal(raw, &kv)
		if at := mvcc.BytesToRev(revision); !mvcc.IsTombstone(revision) && at.Main != kv.ModRevision {
			return fmt.Errorf("revision %d is filed under %d", kv.ModRevision, at.Main)
		}
		switch name, isRecord := strings.CutPrefix(string(kv.Key), recordPrefix); {
		case isRecord && mvcc.IsTombstone(revision):
			d.set(name, nil)
		case isRecord:
			d.set(name, present(kv.Value))
		case name == digestKey:
			stored, p.stamp = kv.Value, stampOf(kv.Key, kv.Value)
		case name == termKey:
			p.termRevision, p.stamp = kv.ModRevision, stampOf(kv.Key, kv.Value)
		default:
			foreign = present(kv.Key)
		}
		return err
	})
	if err == nil && (stored != nil || p.termRevision != 0) && (foreign != nil || p.termRevision == 0) {
		err = fmt.Errorf("its key %q or %q is missing or misspelt", termKey, digestKey)
	}
	return errors.Join(err, d.check(stored))
}

// present keeps an empty value, which etcd returns as nil, from passing for a deletion.
func present(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}
