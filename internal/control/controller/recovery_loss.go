package controller

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// Losses answers an operator who has lost disks.
type Losses struct {
	date          func() int64
	confirmations *confirmations
	tables        *tableSet
	nodes         *nodeSet
	partitions    *partitionMap
	directories   *directories
	processes     *processSet
	streams       *streams
	lifecycle     *lifecycle
	out           *outbox
}

// Assess names the tables that declaring a node lost would put at risk. A partition that is led
// without it has a majority that has forgotten nothing. In any other, it may have the only copy of a write.
func (s *Losses) Assess(now time.Duration, address string) (*wire.NodeStatus, error) {
	n := s.nodes.byAddress[address]
	if n == nil {
		return nil, status.Errorf(codes.NotFound, "no node advertises the address %q", address)
	}
	assessed := s.nodes.describe(now, n)
	for _, name := range s.tables.names {
		for p := range s.tables.byName[name].all() {
			if p.route.Desc.MemberOn(n.identity().Store).Votes() && (p.leader() == address || !s.nodes.led(now, p)) {
				assessed.TablesAtRisk = append(assessed.TablesAtRisk, name)
				break
			}
		}
	}
	return assessed, nil
}

// tellOfOrphans returns a line for the status if a node has locks that only an operator can free, or "".
func (s *Losses) tellOfOrphans(report *wire.NodeReport) string {
	for _, id := range report.OrphanedLocks {
		if t := s.tables.byID[id]; t != nil {
			return fmt.Sprintf("%s, table %s: an operator's word on transactions whose outcome was lost, and which keep items locked. See heatsink settle-locks", report.Node.Address, t.Table.Name)
		}
	}
	return ""
}
