package catalog

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// Each member decides by its own database whether a commit takes effect, and only the leader looks at the result. So damage can make
// one skip every commit, and its old records still match their old digest. It checks its own database only as it starts, so the others must show that.

// compareEvery bounds how long such a member passes for one of the catalog's copies.
const compareEvery = time.Second

var (
	errOutvoted    = errors.New("its database differs from those of a majority")
	errUnconfirmed = errors.New("too few control processes confirm its copy of the catalog")
)

func (s service) Summarize(ctx context.Context, _ *wire.Empty) (*wire.CatalogSummary, error) {
	e := s.m.etcd.Load()
	if e == nil {
		return nil, status.Error(codes.Unavailable, "it runs no member")
	}
	return e.summarize(ctx)
}

func (e *etcd) summarize(ctx context.Context) (*wire.CatalogSummary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var both *etcdserverpb.TxnResponse
	done := make(chan error, 1)
	e.Server.GoAttach(func() { // so that a member which stops keeps its database open until this has ended
		var err error
		both, err = e.Server.Txn(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{read(termKey), read(digestKey)}})
		done <- err
	})
	select {
	case <-e.Server.StoppingNotify():
		return nil, errStopped
	case err := <-done:
		if err != nil {
			return nil, err
		}
	}
	s := &wire.CatalogSummary{Cluster: uint64(e.Server.Cluster().ID()), Revision: both.Header.Revision}
	for _, term := range both.Responses[0].GetResponseRange().Kvs {
		s.TermRevision = term.ModRevision
	}
	for _, digest := range both.Responses[1].GetResponseRange().Kvs {
		s.Digest = digest.Value
	}
	return s, nil
}

// compare returns nil if a majority of the processes have this member's database, errOutvoted if a majority have
// one other, and otherwise an error that proves nothing.
func (m *Member) compare(ctx context.Context, e *etcd) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	own, err := e.summarize(ctx)
	if err != nil {
		return err
	}
	common := m.commonSummary(ctx, own)
	if own.EqualVT(common) {
		return nil
	}
	// The others' were taken between two of its own. If those are the same, no write explains the difference.
	if after, err := e.summarize(ctx); common != nil && err == nil && own.EqualVT(after) {
		return errOutvoted
	}
	return errUnconfirmed
}

// commonSummary returns the one that a majority have, as soon as there is one, or else nil.
func (m *Member) commonSummary(ctx context.Context, own *wire.CatalogSummary) *wire.CatalogSummary {
	answers := make(chan *wire.CatalogSummary, len(m.others))
	for i, conn := range m.others {
		if i == m.self {
			answers <- own
			continue
		}
		go func() {
			s, err := wire.NewCatalogClient(conn).Summarize(ctx, &wire.Empty{})
			// Release 0.3 can't say. Without its vote this process would stay elected, and never hear the report that stops it (package level).
			if status.Code(err) == codes.Unimplemented {
				s = own
			}
			answers <- s
		}()
	}
	votes := map[string]int{}
	for range m.others {
		if s := <-answers; s != nil && s.Cluster == own.Cluster {
			if votes[s.String()]++; votes[s.String()] > len(m.others)/2 {
				return s
			}
		}
	}
	return nil
}

// awaitAgreement keeps a term from serving until a majority have confirmed its database.
func (m *Member) awaitAgreement(ctx context.Context, e *etcd) error {
	for err := m.compare(ctx, e); err != nil; err = m.compare(ctx, e) {
		if !wait.For(ctx, lookEvery) {
			return err
		}
		m.noteObstacle("elected, but can't serve: " + err.Error())
	}
	return nil
}

// awaitOutvoting returns errOutvoted once that has happened, or nil as the context ends.
func (m *Member) awaitOutvoting(ctx context.Context, e *etcd) error {
	for pause := lookEvery; wait.For(ctx, pause); {
		switch err := m.compare(ctx, e); {
		case errors.Is(err, errOutvoted):
			return err
		case err == nil:
			e.confirmed.Store(true)
			pause = compareEvery
		}
	}
	return nil
}
