package controller

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// Losses answers an operator who has lost disks.
type Losses struct {
	tables *tableSet
	nodes  *nodeSet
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
