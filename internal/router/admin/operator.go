package admin

import (
	"context"
	"encoding/json"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// maxLocated is how many keys one LocateKeys takes.
const maxLocated = 1000

// operatorCalls are Heatsink's own calls, about partitions, nodes and access keys.
type operatorCalls struct{ dynamo.Backend }

func (o operatorCalls) addTo(s *dynamo.Server) {
	// Only an admin may see hashes: with them one could aim keys at a partition.
	dynamo.Handle(s, viewing(heatsink+"DescribePartitions", dynamo.Admin), o.describePartitions)
	dynamo.Handle(s, viewing(heatsink+"LocateKeys", dynamo.Admin), o.locateKeys)
	dynamo.Handle(s, changing(heatsink+"SplitPartition", dynamo.Admin), o.splitPartition)
	dynamo.Handle(s, changing(heatsink+"MergePartitions", dynamo.Admin), o.mergePartitions)
	dynamo.Handle(s, changing(heatsink+"MovePartition", dynamo.Cluster), o.movePartition)
	dynamo.Handle(s, changing(heatsink+"RebuildMap", dynamo.Cluster), o.rebuildMap)
	dynamo.Handle(s, changing(heatsink+"TrustClocks", dynamo.Cluster), o.trustClocks)
	for name, action := range map[string]wire.NodeChange_Action{
		"DrainNode": wire.NodeChange_DRAIN, "UndrainNode": wire.NodeChange_UNDRAIN,
		"RemoveNode": wire.NodeChange_REMOVE, "DeclareNodeLost": wire.NodeChange_DECLARE_LOST, "AssessNodeLoss": wire.NodeChange_ASSESS_LOSS,
	} {
		dynamo.Handle(s, changing(heatsink+name, dynamo.Cluster), func(ctx context.Context, _ dynamo.Scope, in *struct{ Node string }) (any, error) {
			return o.changeNode(ctx, &wire.NodeChange{Address: in.Node, Action: action})
		})
	}
	dynamo.Handle(s, changing(heatsink+"CreateAccessKey", dynamo.Cluster), o.createAccessKey)
	dynamo.Handle(s, viewing(heatsink+"ListAccessKeys", dynamo.Cluster), o.listAccessKeys)
	dynamo.Handle(s, changing(heatsink+"RevokeAccessKey", dynamo.Cluster), o.revokeAccessKey)
}

// UseTable calls use with the table of that name. If that turns out to have been deleted,
// the name may already be another's, so it is looked up once more.
func UseTable(ctx context.Context, b dynamo.Backend, name string, use func(dynamo.Table) error) error {
	deadline, _ := ctx.Deadline()
	for first := true; ; first = false {
		table, err := b.Table(name, deadline)
		if err != nil {
			return err
		}
		if err := use(table); !first || status.Code(err) != codes.NotFound {
			return err
		}
		b.Forget(name, table.Meta().Id)
	}
}

// Survey returns the table of that name, and its partitions.
func Survey(ctx context.Context, b dynamo.Backend, name string) (table dynamo.Table, statuses []*wire.PartitionStatus, err error) {
	err = UseTable(ctx, b, name, func(found dynamo.Table) error {
		table = found
		statuses, err = found.Partitions(ctx)
		return err
	})
	return table, statuses, err
}

func (o operatorCalls) describePartitions(ctx context.Context, scope dynamo.Scope, _ *request.OnPartitions) (any, error) {
	_, statuses, err := Survey(ctx, o, scope.Table)
	return object{"Partitions": ShowPartitions(statuses)}, err
}

// A Partition is one of a table's, as its leader sees it.
type Partition struct {
	ID                  string `json:"Id"`
	FirstHash, LastHash string
	Leader              string
	Replicas            []string
	Healthy             bool
	Items, Bytes        int64
	Load                float32
	SplitReason         string // the latest decision to split, or not to
	WaitingFor          string // if it has no leader: what one of its replicas waits for
}

// ShowPartitions returns partitions as operators see them.
func ShowPartitions(statuses []*wire.PartitionStatus) []Partition {
	partitions := make([]Partition, len(statuses))
	for i, s := range statuses {
		desc, voters := s.Route.Desc, []string{}
		for _, member := range desc.Members {
			if member.Votes() {
				voters = append(voters, member.Address)
			}
		}
		partitions[i] = Partition{
			ID: keyspace.Format(desc.Id), FirstHash: keyspace.Format(desc.First), LastHash: keyspace.Format(desc.Last),
			Leader: desc.Member(s.Route.Leader).GetAddress(), Replicas: voters, Healthy: s.Healthy,
			Items: s.Items, Bytes: s.Bytes, Load: s.Load, SplitReason: s.SplitReason, WaitingFor: s.WaitingFor,
		}
	}
	return partitions
}

func (o operatorCalls) locateKeys(ctx context.Context, scope dynamo.Scope, in *struct {
	request.OnPartitions
	Keys []json.RawMessage
}) (any, error) {
	if len(in.Keys) > maxLocated {
		return nil, item.Invalidf("LocateKeys takes at most %d keys", maxLocated)
	}
	table, statuses, err := Survey(ctx, o, scope.Table)
	if err != nil {
		return nil, err
	}
	var partitions keyspace.Map[uint64]
	for _, p := range statuses {
		partitions.Set(p.Route.Desc.Range(), p.Route.Desc.Id)
	}
	hashes, err := request.Hashes(table.Meta(), in.Keys)
	if err != nil {
		return nil, err
	}
	locations := []object{}
	for _, hash := range hashes {
		id, ok := partitions.Get(hash)
		if !ok {
			return nil, errors.New("the table's partitions are not all known yet")
		}
		locations = append(locations, object{"Hash": keyspace.Format(hash), "PartitionId": keyspace.Format(id)})
	}
	return object{"Locations": locations}, nil
}

// A boundary names a hash at which one of a table's partitions starts, or is to.
type boundary struct {
	request.OnPartitions
	AtHash string
}

func (b *boundary) hash() (uint64, error) {
	hash, err := keyspace.Parse(b.AtHash)
	if err != nil {
		return 0, item.Invalidf("AtHash: %v", err)
	}
	return hash, nil
}

func (o operatorCalls) mergePartitions(ctx context.Context, scope dynamo.Scope, in *boundary) (any, error) {
	hash, err := in.hash()
	if err == nil {
		_, err = o.Control().MergePartitions(ctx, &wire.PartitionBoundary{Table: scope.Table, Hash: hash})
	}
	return object{}, err
}

func (o operatorCalls) movePartition(ctx context.Context, scope dynamo.Scope, in *struct {
	request.OnPartitions
	PartitionId, From, To string
}) (any, error) {
	id, err := keyspace.Parse(in.PartitionId)
	if err != nil {
		return nil, item.Invalidf("PartitionId: %v", err)
	}
	_, err = o.Control().MovePartition(ctx, &wire.PartitionMove{Table: scope.Table, Partition: id, From: in.From, To: in.To})
	return object{}, err
}

func (o operatorCalls) trustClocks(ctx context.Context, _ dynamo.Scope, in *struct{ Date int64 }) (any, error) {
	_, err := o.Control().TrustClocks(ctx, &wire.TrustedDate{UnixSeconds: in.Date})
	return object{}, err
}

func (o operatorCalls) rebuildMap(ctx context.Context, scope dynamo.Scope, _ *request.OnPartitions) (any, error) {
	table, err := o.Control().RebuildMap(ctx, &wire.TableName{Name: scope.Table})
	if err != nil {
		return nil, err
	}
	indexes := []string{} // each has a map of its own
	for _, g := range table.GlobalIndexes {
		if g.Fed() {
			indexes = append(indexes, g.Definition.Name)
		}
	}
	return object{"Partitions": table.Partitions, "GlobalIndexes": indexes}, nil
}

func (o operatorCalls) changeNode(ctx context.Context, change *wire.NodeChange) (any, error) {
	node, err := o.Control().ChangeNode(ctx, change)
	if err != nil {
		return nil, err
	}
	if change.Action == wire.NodeChange_ASSESS_LOSS {
		return object{"TablesAtRisk": append([]string{}, node.TablesAtRisk...)}, nil
	}
	return object{"Replicas": node.Replicas}, nil
}
