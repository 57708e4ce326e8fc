package controller

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A Survey asks a table's nodes about its partitions, for those who can't wait for their reports.
type Survey struct {
	// Done is closed when leaders have spoken for every hash, or every node has answered.
	Done <-chan struct{}

	table *table
	heard keyspace.Map[*wire.PartitionStatus]
}

// Survey starts a survey.
func (s *Controller) Survey(name string) (*Survey, error) {
	t, err := s.tables.named(name)
	if err != nil {
		return nil, err
	}
	done, pending := make(chan struct{}), len(t.Directory.Hosts)
	survey := &Survey{Done: done, table: t}
	op := &wire.AdminOp{Table: t.Table.Id, Kind: &wire.AdminOp_DescribeTable{DescribeTable: &wire.Empty{}}}
	for _, address := range t.Directory.Hosts {
		s.out.send(address, op, func(_ time.Duration, result *wire.AdminResult) {
			survey.hear(result.GetPartitions())
			if pending--; pending == 0 || pending > 0 && survey.complete() {
				pending = 0
				close(done)
			}
		})
	}
	return survey, nil
}

func (v *Survey) hear(statuses []*wire.PartitionStatus) {
	for _, status := range statuses {
		span := status.Route.Desc.Range()
		if old, ok := v.heard.Get(span.First); status.Leading && (!ok || status.Route.Supersedes(old.Route)) {
			v.heard.Set(span, status)
		}
	}
}

// status returns what the partition's leader has said, unless something newer is known.
func (v *Survey) status(p *partition) *wire.PartitionStatus {
	if status, ok := v.heard.Get(p.span.First); ok && !p.route.Supersedes(status.Route) && !p.isPlaceholder() {
		return status
	}
	return nil
}

func (v *Survey) complete() bool {
	for p := range v.table.all() {
		if v.status(p) == nil {
			return false
		}
	}
	return true
}

// Result returns what is known so far. It reads the Controller, so only the owner of that may call it.
func (v *Survey) Result() *wire.PartitionList {
	list := &wire.PartitionList{}
	for p := range v.table.all() {
		status := v.status(p)
		if status == nil {
			desc := p.route.Desc.CloneVT()
			desc.First, desc.Last = p.span.First, p.span.Last
			status = &wire.PartitionStatus{Route: &wire.Route{Desc: desc, Term: p.route.Term}, Bytes: p.bytes, Items: p.items}
		}
		list.Partitions = append(list.Partitions, status)
	}
	return list
}
