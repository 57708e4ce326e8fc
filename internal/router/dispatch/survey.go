package dispatch

import (
	"context"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// askTimeout is what a paused node costs a survey, once.
	askTimeout = 500 * time.Millisecond
	// maxRounds bounds the chase after routes that keep changing.
	maxRounds = 6
)

// A survey asks a table's nodes about its partitions. The table learns from every answer.
type survey struct {
	table  *Table
	led    map[uint64]*wire.PartitionStatus // leaders' own word, by partition
	heard  map[uint64]*wire.PartitionStatus // other replicas'
	waits  map[uint64]string                // what any of a partition's replicas waits for
	failed map[string]bool
}

// questions name the nodes to ask what they lead, each with
// the hashes to describe whether it leads them or not.
type questions map[string][]uint64

func (t *Table) newSurvey() *survey {
	return &survey{t, map[uint64]*wire.PartitionStatus{}, map[uint64]*wire.PartitionStatus{}, map[uint64]string{}, map[string]bool{}}
}

// Partitions describes the table as its nodes see it now, in hash order, without gaps or
// overlaps. A partition has a leader only if that node has just said so itself.
func (t *Table) Partitions(ctx context.Context) ([]*wire.PartitionStatus, error) {
	s := t.newSurvey()
	s.ask(ctx, s.leaders())
	refreshed := false
	for range maxRounds {
		q, _ := s.aboutTheLeaderless()
		if len(q) > 0 && s.ask(ctx, q) {
			continue
		}
		if _, lost := s.aboutTheLeaderless(); !lost || refreshed {
			break
		}
		t.refresh(ctx)
		refreshed = true
	}
	if t.Dropped() {
		return nil, ErrNoTable
	}
	return s.result(), ctx.Err()
}

func (s *survey) leaders() questions {
	q := questions{}
	for _, route := range s.table.knownRoutes().Overlapping(keyspace.All) {
		if leader := route.Desc.Member(route.Leader); leader != nil {
			q[leader.Address] = nil
		}
	}
	return q
}

// aboutTheLeaderless asks the members of each range that no leader has claimed.
// It reports whether some range has been described by nobody at all.
func (s *survey) aboutTheLeaderless() (q questions, lost bool) {
	q = questions{}
	for r, route := range s.table.knownRoutes().Overlapping(keyspace.All) {
		if current(s.led, r, route) != nil {
			continue
		}
		lost = lost || current(s.heard, r, route) == nil
		for _, m := range route.Desc.Members {
			if !s.failed[m.Address] {
				q[m.Address] = append(q[m.Address], r.First)
			}
		}
	}
	return q, lost
}

// current returns the status of the range, unless it is known to be out of date.
func current(statuses map[uint64]*wire.PartitionStatus, r keyspace.Range, route *wire.Route) *wire.PartitionStatus {
	status := statuses[route.Desc.Id]
	if status == nil || status.Route.Desc.Range() != r || route.Leader != 0 && route.Term > status.Route.Term {
		return nil
	}
	return status
}

// ask puts the questions, all at once, and reports whether the answers changed any route.
func (s *survey) ask(ctx context.Context, q questions) (news bool) {
	type answer struct {
		from     string
		response *wire.AdminResponse
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := make(chan answer, len(q))
	for address, hashes := range q {
		go func() {
			response, err := s.table.network.Admin(ctx, address, describe(s.table.id, hashes))
			answers <- answer{address, response, err}
		}()
	}
	for range q {
		a := <-answers
		s.failed[a.from] = a.err != nil
		for _, result := range a.response.GetResults() {
			news = s.table.learn(routesOf(result)) || news
			s.note(result.Partitions)
		}
	}
	return news
}

func describe(table uint64, hashes []uint64) *wire.AdminRequest {
	ops := []*wire.AdminOp{{Table: table, Kind: &wire.AdminOp_DescribeTable{DescribeTable: &wire.Empty{}}}}
	for _, hash := range hashes {
		ops = append(ops, &wire.AdminOp{Table: table, Hash: hash, Kind: &wire.AdminOp_Describe{Describe: &wire.Empty{}}})
	}
	return &wire.AdminRequest{Ops: ops}
}

func routesOf(result *wire.AdminResult) (routes []*wire.Route) {
	for _, status := range result.GetPartitions() {
		routes = append(routes, status.Route)
	}
	return routes
}

func (s *survey) note(statuses []*wire.PartitionStatus) {
	for _, status := range statuses {
		desc, book := status.GetRoute().GetDesc(), s.heard
		if status.Leading {
			book = s.led
		}
		if status.WaitingFor != "" {
			s.waits[desc.GetId()] = status.WaitingFor
		}
		if old := book[desc.GetId()]; desc != nil && (old == nil || !old.Route.Supersedes(status.Route)) {
			book[desc.Id] = status
		}
	}
}

func (s *survey) result() (statuses []*wire.PartitionStatus) {
	for r, route := range s.table.knownRoutes().Overlapping(keyspace.All) {
		status := current(s.led, r, route)
		if status == nil {
			desc := route.Desc.CloneVT()
			desc.First, desc.Last = r.First, r.Last
			status = &wire.PartitionStatus{
				Route:      &wire.Route{Desc: desc, Term: route.Term},
				WaitingFor: s.waits[desc.Id],
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}
