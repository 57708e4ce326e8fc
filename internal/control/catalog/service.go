package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

const (
	// changeTimeout bounds one change of members.
	changeTimeout = 3 * time.Second
	// doorTimeout is how long a process that died while joining keeps the next one out.
	doorTimeout = 10 * time.Second
)

// quickReconnect finds a restarted member soon, which is cheap among so few.
var quickReconnect = grpc.WithConnectParams(grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: lookEvery, Multiplier: 1.2, MaxDelay: 4 * lookEvery},
	MinConnectTimeout: changeTimeout,
})

// The door lets processes join one at a time. A starting etcd questions every other
// member before it answers any, so two that start together would wait for each other.
//
// Its lock is held for every change of members. A process must have at most one, and etcd can't tell that a stand-in is its.
type door struct {
	sync.Mutex
	holder string // a peer URL
	since  time.Time
}

var errNotNow = status.Error(codes.Unavailable, "not the catalog's leader, or another process is joining")

type service struct {
	wire.UnimplementedCatalogServer
	m *Member
}

func (s service) Standing(context.Context, *wire.Empty) (*wire.CatalogStanding, error) {
	return s.m.ownStanding(), nil
}

func (s service) Verify(context.Context, *wire.Empty) (*wire.Empty, error) {
	e := s.m.etcd.Load()
	if e == nil || !e.leading() || !s.m.door.TryLock() { // nobody is let in meanwhile
		return nil, errNotNow
	}
	defer s.m.door.Unlock()
	return &wire.Empty{}, e.verify()
}

func (s service) Pledge(_ context.Context, request *wire.CatalogPledge) (*wire.Empty, error) {
	// If this process had no part in the founding that the founder's log is of, its own logs were done without. So is one that it could not read.
	standing := s.m.standing.Load()
	if waits(standing) && (standing.Damaged != "" || request.Base > max(s.m.pledges.highest.Load(), foundingOf(standing.LastTerm))) {
		if err := markOverruled(s.m.cfg.Dir); err != nil {
			return nil, err
		}
	}
	return &wire.Empty{}, s.m.pledge(request.Founding, func() bool { return s.m.standing.Load().GetSpell() == request.Spell })
}

func (s service) Join(ctx context.Context, request *wire.CatalogJoin) (*wire.CatalogRoster, error) {
	e, d, url := s.m.etcd.Load(), &s.m.door, peerURL(request.Address)
	if e == nil || !e.leading() || s.m.indexOf(url) < 0 || !d.TryLock() {
		return nil, errNotNow
	}
	defer d.Unlock()
	ctx, cancel := e.whileLeading(ctx)
	defer cancel()
	if err := e.catchUp(ctx); err != nil {
		return nil, err
	}
	if !s.m.redundant(e) && request.Pledged != e.founding() {
		return nil, status.Error(codes.FailedPrecondition, "the process has not pledged itself to this founding")
	}
	members := e.Server.Cluster().Members()
	joining := slices.ContainsFunc(members, func(m *membership.Member) bool { return m.IsLearner && m.PeerURLs[0] == d.holder })
	if joining && d.holder != url && time.Since(d.since) < doorTimeout {
		return nil, errNotNow
	}
	d.holder, d.since = url, time.Now()
	if err := s.m.makeRoom(ctx, e, url); err != nil {
		return nil, err
	}
	members, err := e.Server.AddMember(ctx, membership.Member{
		ID:             types.ID(rand.Uint64() | 1),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{url}, IsLearner: true},
	})
	if err != nil {
		return nil, err
	}
	if s.m.voters(e)[s.m.indexOf(url)] != 0 { // a stand-in, whose addition had timed out, and has taken effect after all
		return nil, errNotNow
	}
	roster := &wire.CatalogRoster{}
	for _, m := range members {
		roster.Members = append(roster.Members, &wire.CatalogMember{Id: uint64(m.ID), PeerUrl: m.PeerURLs[0]})
	}
	return roster, nil
}

func (s service) Promote(ctx context.Context, learner *wire.CatalogMember) (*wire.Empty, error) {
	e := s.m.etcd.Load()
	if e == nil || !e.leading() {
		return nil, errNotNow
	}
	s.m.door.Lock() // it waits, since those who knock could keep it out for long
	defer s.m.door.Unlock()
	ctx, cancel := e.whileLeading(ctx)
	defer cancel()
	err := e.catchUp(ctx)
	switch member := e.Server.Cluster().Member(types.ID(learner.Id)); {
	case err != nil:
	case member == nil:
		err = status.Error(codes.NotFound, "not a member")
	case member.IsLearner:
		_, err = e.Server.PromoteMember(ctx, learner.Id)
	}
	if err == nil && len(e.voters()) > len(s.m.cfg.Controls)/2 {
		err = s.m.addStandIns(ctx, e, 0)
	}
	return &wire.Empty{}, err
}

// makeRoom removes any learner, and the old member of the process that is joining.
func (m *Member) makeRoom(ctx context.Context, e *etcd, url string) error {
	for _, old := range e.Server.Cluster().Members() {
		if !old.IsLearner {
			continue
		}
		if _, err := e.Server.RemoveMember(ctx, uint64(old.ID)); err != nil {
			return err
		}
	}
	old := m.voters(e)[m.indexOf(url)]
	if old == 0 {
		return nil
	}
	if m.redundant(e) {
		if err := m.addStandIns(ctx, e, 1); err != nil {
			return err
		}
	}
	_, err := e.Server.RemoveMember(ctx, old)
	return err
}

// addStandIns makes the quorum a majority of the processes, even after so many voters have left. Three voters of five processes
// have a quorum of two, and four have one of three. So a process that has no member gets a voter that never runs, until it joins.
func (m *Member) addStandIns(ctx context.Context, e *etcd, leaving int) error {
	for i, address := range m.cfg.Controls {
		if redundant(len(e.voters())-leaving, len(m.cfg.Controls)) {
			return nil
		}
		if slices.ContainsFunc(e.Server.Cluster().Members(), func(member *membership.Member) bool { return m.indexOf(member.PeerURLs[0]) == i }) {
			continue
		}
		standIn := membership.Member{ID: newStandInID(), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{standInURL(address)}}}
		if _, err := e.Server.AddMember(ctx, standIn); err != nil {
			return err
		}
	}
	return nil
}
