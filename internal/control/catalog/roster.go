package catalog

import (
	"encoding/json"
	"math/rand/v2"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A stand-in's ID is even, and that of a member which runs is odd.
func newStandInID() types.ID    { return types.ID(rand.Uint64()&^1 | 2) }
func standsIn(id types.ID) bool { return id%2 == 0 }

// standInURL names the process, and leads nowhere: it is that of a Unix socket which nobody makes. A joining etcd takes its cluster
// and its ID from the first member that answers, and the process itself may still be running a cluster that the others have left.
func standInURL(address string) string {
	peer, _ := peerAddress(address) // New has checked it
	return "unixs://" + peer
}

// membersIn returns, for each process, the voter that a log knows it to have run, or zero.
// The log must be one that readLog has passed.
func (m *Member) membersIn(l log) ([]uint64, error) {
	ids := make([]uint64, len(m.cfg.Controls))
	if l.index == 0 {
		return ids, nil
	}
	return ids, viewDatabase(l.database, func(tx *bbolt.Tx) error {
		members := tx.Bucket(schema.Members.Name())
		if members == nil {
			return nil
		}
		return members.ForEach(func(_, value []byte) error {
			var member membership.Member
			if json.Unmarshal(value, &member) != nil || member.IsLearner || standsIn(member.ID) {
				return nil
			}
			if i := m.indexOf(member.PeerURLs[0]); i >= 0 {
				ids[i] = uint64(member.ID)
			}
			return nil
		})
	})
}
