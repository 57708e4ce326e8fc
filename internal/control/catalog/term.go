package catalog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/sys/wait"
)

const (
	// termKey is rewritten by each elected process, which fences off those before it.
	termKey = "term"
	// Records lie between these two keys.
	recordPrefix, recordsEnd = "r/", "r0"
	// commitTimeout ends a term whose writes go nowhere.
	commitTimeout = 5 * time.Second
)

// ErrDeposed means that the term is over.
var ErrDeposed = errors.New("no longer the elected control process")

// A Term is one process's sole right to the records, so it can keep them all in memory.
// After any error the term is over, and a failed Commit may or may not have taken effect.
type Term struct {
	etcd      *etcd
	processes int
	revision  int64
	digest    digest
	history   int64 // bytes written since the last compaction
}

// Founding tells apart the clusters that have been founded on the catalog's logs. Within one, nothing that was committed is ever lost.
func (t *Term) Founding() uint64 { return uint64(t.etcd.Server.Cluster().ID()) }

// FoundingNumber orders the foundings: it is above that of every log which this cluster was founded on.
func (t *Term) FoundingNumber() uint64 { return t.etcd.founding() }

// Lead calls serve for each term that this member leads, until the context ends. The
// context that serve gets ends soon after its term does. The elected process is simply
// etcd's leader: that needs no lease, and its reads and writes take no extra hop.
func (m *Member) Lead(ctx context.Context, serve func(context.Context, *Term)) {
	for wait.For(ctx, lookEvery) {
		e := m.etcd.Load()
		if e == nil || m.Ready() != nil || !e.leading() {
			continue
		}
		ctx, end := e.whileLeading(ctx)
		term, err := e.beginTerm(ctx, len(m.cfg.Controls))
		if err == nil {
			err = m.awaitAgreement(ctx, e)
		}
		if err == nil {
			m.obstacle.Store(nil)
			serve(ctx, term)
		} else if ctx.Err() == nil {
			m.noteObstacle("elected, but can't write to the catalog: " + err.Error())
		}
		end()
	}
}

func (m *Member) noteObstacle(why string) {
	if old := m.obstacle.Swap(&why); old == nil || *old != why {
		slog.Error("catalog: " + why)
	}
}

// Obstacle says why this member could not begin a term when it last tried, or returns "".
func (m *Member) Obstacle() string {
	if why := m.obstacle.Load(); why != nil {
		return *why
	}
	return ""
}

func (e *etcd) beginTerm(ctx context.Context, processes int) (*Term, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := e.clearAlarms(ctx); err != nil {
		return nil, err
	}
	put, err := e.Server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(termKey), Value: stamped(nil)})
	if err != nil {
		return nil, err
	}
	if err := e.compact(ctx, put.Header.Revision); err != nil { // nobody knows how much the terms before have left
		return nil, err
	}
	e.marker.advance()
	return &Term{etcd: e, processes: processes, revision: put.Header.Revision}, nil
}

// Load returns every record, and must come before any Commit. If they are
// damaged it stops this member, which then rejoins with another's copy.
// It is quicker if it is given some names, in order, that divide the records evenly.
func (t *Term) Load(ctx context.Context, stretches ...string) (map[string][]byte, error) {
	records, err := t.read(ctx, stretches)
	if err != nil {
		return nil, err
	}
	stored, err := t.etcd.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(digestKey), Revision: t.revision})
	if err == nil && len(stored.Kvs) > 0 {
		if err = t.digest.check(stored.Kvs[0].Value); err != nil {
			t.etcd.Server.HardStop()
		}
	}
	return records, err
}

// Get returns one record as it was last committed, or nil. The member need not lead.
func (m *Member) Get(ctx context.Context, name string) ([]byte, error) {
	e := m.etcd.Load()
	if err := m.Ready(); err != nil || e == nil {
		return nil, cmp.Or(err, errors.New(noLeader))
	}
	ctx, cancel := context.WithTimeout(ctx, electionMs*time.Millisecond) // a read that an election has dropped is never answered
	defer cancel()
	found, err := e.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(recordPrefix + name)})
	if err != nil || len(found.Kvs) == 0 {
		return nil, err
	}
	return found.Kvs[0].Value, nil
}

// read reads the stretches of names side by side.
func (t *Term) read(ctx context.Context, starts []string) (map[string][]byte, error) {
	bounds := []string{recordPrefix}
	for _, name := range starts {
		bounds = append(bounds, recordPrefix+name)
	}
	bounds = append(bounds, recordsEnd)
	stretches := make([]*etcdserverpb.RangeResponse, len(bounds)-1)
	var reading errgroup.Group
	for i := range stretches {
		reading.Go(func() (err error) {
			stretches[i], err = t.etcd.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(bounds[i]), RangeEnd: []byte(bounds[i+1]), Revision: t.revision})
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	count := 0
	for _, stretch := range stretches {
		count += len(stretch.Kvs)
	}
	records := make(map[string][]byte, count)
	t.digest.hashes = make(map[string]uint64, count)
	for _, stretch := range stretches {
		for _, kv := range stretch.Kvs {
			name := string(kv.Key[len(recordPrefix):])
			records[name] = kv.Value
			t.digest.set(name, present(kv.Value))
		}
	}
	return records, nil
}

// Commit writes the records, all or none; a nil value deletes. Success also proves that no later
// term had begun when it was called; with no records that is all it does, and it touches no disk.
func (t *Term) Commit(ctx context.Context, records map[string][]byte) error {
	if !redundant(len(t.etcd.voters()), t.processes) {
		return ErrDeposed
	}
	txn := &etcdserverpb.TxnRequest{Compare: []*etcdserverpb.Compare{{
		Key: []byte(termKey), Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
		TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: t.revision},
	}}}
	if len(records) == 0 {
		// Without a read in it, etcd would answer from this member's own copy, however stale.
		txn.Success = append(txn.Success, read(termKey))
	}
	for name, value := range records {
		t.digest.set(name, value)
		txn.Success = append(txn.Success, write(recordPrefix+name, value))
	}
	if len(records) > 0 {
		txn.Success = append(txn.Success, write(digestKey, stamped(t.digest.bytes())))
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	response, err := t.etcd.Server.Txn(ctx, txn)
	if len(records) > 0 {
		t.etcd.marker.advance()
	}
	if err != nil {
		return err
	}
	if !response.Succeeded {
		return ErrDeposed
	}
	return t.trimHistory(ctx, records, response.Header.Revision)
}

func read(key string) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte(key)}}}
}

func write(key string, value []byte) *etcdserverpb.RequestOp {
	if value == nil {
		remove := &etcdserverpb.DeleteRangeRequest{Key: []byte(key)}
		return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: remove}}
	}
	put := &etcdserverpb.PutRequest{Key: []byte(key), Value: value}
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}
}
