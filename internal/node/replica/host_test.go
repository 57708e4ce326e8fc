package replica

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// fakeHost is node a, with a disk of its own. The other nodes are alive unless a test says otherwise.
type fakeHost struct {
	neighbours
	batch    store.Batch
	limits   LogLimits
	fullness wire.Fullness
	gate     *level.Gate
	dead     map[string]bool
	epoch    uint64
	leases   map[string]time.Duration
	sent     []*wire.PeerMessage
}

func newHost() *fakeHost {
	return &fakeHost{batch: memory.New().NewBatch(), limits: DefaultLogLimits, dead: map[string]bool{}}
}

func (h *fakeHost) Peer(address string) Peer {
	store := uint64(address[0]-'a') + 1
	return Peer{Address: address, Store: store, Alive: !h.dead[address], Epoch: h.epoch}
}

func (h *fakeHost) Lease(address string) (uint64, time.Duration) { return h.epoch, h.leases[address] }
func (h *fakeHost) LogLimits() LogLimits                         { return h.limits }
func (h *fakeHost) Reader() store.Reader                         { return h.batch }
func (h *fakeHost) Batch() store.ReadWriter                      { return h.batch }
func (h *fakeHost) Remembers(uint64) bool                        { return true }
func (h *fakeHost) Rand() *rand.Rand                             { return rand.New(rand.NewPCG(1, 2)) }
func (h *fakeHost) Delay() time.Duration                         { return 0 }
func (h *fakeHost) AnswerTimer(string) *AnswerTimer              { return new(AnswerTimer) }
func (h *fakeHost) Level() *level.Gate                           { return h.gate }
func (h *fakeHost) MayLead() bool                                { return true }
func (h *fakeHost) Space() store.Space                           { return store.Space{} }
func (h *fakeHost) Crowded(uint64) bool                          { return false }
func (h *fakeHost) Fullness() wire.Fullness                      { return h.fullness }
func (h *fakeHost) Send(_ string, m *wire.PeerMessage)           { h.sent = append(h.sent, m) }
func (h *fakeHost) Sync() uint64                                 { return 1 }

// newState returns that of a new partition on a, b and c.
func newState() *wire.PartitionState {
	desc := voters(1, 1, 2, 3)
	desc.Table, desc.Id, desc.Last, desc.NextReplica = 7, 1, keyspace.All.Last, 4
	return &wire.PartitionState{Desc: desc, Settings: &wire.Settings{}, Applied: firstIndex, AppliedTerm: firstTerm}
}

// newTestCore returns replica 1 of a new partition.
func newTestCore(h *fakeHost) *core {
	record := &wire.ReplicaRecord{Replica: 1, Term: founderTerm, Truncated: firstIndex, TruncatedTerm: firstTerm}
	return newCore(h, nil, Name{7, 1, 1}, record, newState())
}

// entries returns n that follow the index, each with so many bytes.
func entries(term, after uint64, n, size int) (all []*raftpb.Entry) {
	for i := range uint64(n) {
		all = append(all, &raftpb.Entry{Term: &term, Index: new(after + 1 + i), Data: make([]byte, size)})
	}
	return all
}
