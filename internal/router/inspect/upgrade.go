package inspect

import (
	"context"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
)

// The calls for upgrades. Both answer with an Upgrade.
const (
	DescribeUpgrade = "Heatsink.DescribeUpgrade"
	FinishUpgrade   = "Heatsink.FinishUpgrade"
)

// An Upgrade says who runs what.
type Upgrade struct {
	Level       uint32 // the cluster's
	NewestLevel uint32 // that any member which is up supports
	Members     []UpgradeMember
}

// An UpgradeMember is a process of any role. Its levels are zero until it has reported.
type UpgradeMember struct {
	Role, Address, Zone, Version string
	Up                           bool
	Level, NewestLevel           uint32
	Obstacle                     string // why it keeps the cluster from the newest level
}

func (c calls) addUpgradeCalls(door *dynamo.Server) {
	dynamo.Handle(door, dynamo.Operation{Target: DescribeUpgrade, Needs: dynamo.Cluster}, func(ctx context.Context, _ dynamo.Scope, _ *struct{}) (any, error) {
		return c.upgrade(ctx, 0)
	})
	dynamo.Handle(door, dynamo.Operation{Target: FinishUpgrade, Needs: dynamo.Cluster, Changes: true}, func(ctx context.Context, _ dynamo.Scope, in *struct{ Level uint32 }) (any, error) {
		if in.Level == 0 {
			return nil, item.Invalidf("FinishUpgrade needs the Level to raise the cluster to")
		}
		return c.upgrade(ctx, in.Level)
	})
}

func (c calls) upgrade(ctx context.Context, finish uint32) (any, error) {
	s, err := c.Control().Upgrade(ctx, &wire.UpgradeRequest{Finish: finish})
	if err != nil {
		return nil, err
	}
	u := Upgrade{Level: s.Level, NewestLevel: s.Newest}
	for _, m := range s.Members {
		u.Members = append(u.Members, UpgradeMember{
			Role: m.Role, Address: m.Address, Zone: m.Zone, Version: m.Version, Up: m.Up,
			Level: m.Levels.GetCurrent(), NewestLevel: m.Levels.GetNewest(), Obstacle: m.Obstacle,
		})
	}
	return u, nil
}
