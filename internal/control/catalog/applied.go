package catalog

import (
	"bytes"
	"crypto/rand"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A database names the last entry that it has applied, and no checksum covers that number. If it is wrong, etcd skips
// entries or applies them twice. The member's revisions then differ from the others', so every later commit fails on it
// alone, and it is left with the records of an earlier moment, which match their digest.
//
// So each write ends in a random stamp, by which a database's last write can be found in the log.
const stampBytes = 8

// stamped returns the value with a new stamp after it.
func stamped(value []byte) []byte {
	stamp := make([]byte, stampBytes)
	rand.Read(stamp)
	return append(value, stamp...)
}

// progress is how far a database has got.
type progress struct {
	applied      uint64 // the index of the last entry, by its own account
	appliedTerm  uint64 // Raft's term of that entry
	termRevision int64  // of termKey; only commits that name it take effect
	stamp        []byte // of the last write; nil if release 0.2 made that
}

// stampOf returns nil unless this is a stamped write.
func stampOf(key, value []byte) []byte {
	if string(key) == termKey && len(value) == stampBytes || string(key) == digestKey && len(value) == digestBytes+stampBytes {
		return value[len(value)-stampBytes:]
	}
	return nil
}

// check fails if the database's last write isn't the last of those that it claims to have applied.
func (p progress) check(entries []*raftpb.Entry) error {
	var last []byte
	for _, e := range entries {
		var request etcdserverpb.InternalRaftRequest
		if e.GetType() != raftpb.EntryNormal || proto.Unmarshal(e.Data, &request) != nil {
			continue
		}
		if request.Alarm != nil { // writes may have been refused, and nothing shows which
			return nil
		}
		switch stamp := p.stampIn(&request); {
		case stamp == nil:
		case e.GetIndex() <= p.applied:
			last = stamp
		case bytes.Equal(stamp, p.stamp):
			return fmt.Errorf("its database claims to end at entry %d, and holds entry %d", p.applied, e.GetIndex())
		}
	}
	if last != nil && !bytes.Equal(last, p.stamp) {
		return fmt.Errorf("its database claims to end at entry %d, and doesn't have the last write before that", p.applied)
	}
	return nil
}

// stampIn returns the stamp of a request that begins a term, or commits in the database's latest term.
func (p progress) stampIn(request *etcdserverpb.InternalRaftRequest) []byte {
	put := request.Put
	if txn := request.Txn; len(txn.GetSuccess()) > 0 && len(txn.Compare) == 1 && txn.Compare[0].GetModRevision() == p.termRevision {
		put = txn.Success[len(txn.Success)-1].GetRequestPut()
	}
	return stampOf(put.GetKey(), put.GetValue())
}
