package dynamo

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// maxLocated is how many keys one LocateKeys takes.
const maxLocated = 1000

// operatorCalls are Heatsink's own calls, about partitions, nodes and access keys.
type operatorCalls struct{ Backend }

func (o operatorCalls) addTo(s *Server) {
	// Only an admin may see hashes: with them one could aim keys at a partition.
	Handle(s, Operation{heatsink + "DescribePartitions", Admin, false}, o.describePartitions)
	Handle(s, Operation{heatsink + "LocateKeys", Admin, false}, o.locateKeys)
	Handle(s, Operation{heatsink + "SplitPartition", Admin, true}, o.splitPartition)
	Handle(s, Operation{heatsink + "MergePartitions", Admin, true}, o.mergePartitions)
	Handle(s, Operation{heatsink + "MovePartition", Cluster, true}, o.movePartition)
	Handle(s, Operation{heatsink + "RebuildMap", Cluster, true}, o.rebuildMap)
	Handle(s, Operation{heatsink + "TrustClocks", Cluster, true}, o.trustClocks)
	for name, action := range map[string]wire.NodeChange_Action{
		"DrainNode": wire.NodeChange_DRAIN, "UndrainNode": wire.NodeChange_UNDRAIN,
		"RemoveNode": wire.NodeChange_REMOVE, "DeclareNodeLost": wire.NodeChange_DECLARE_LOST, "AssessNodeLoss": wire.NodeChange_ASSESS_LOSS,
	} {
		Handle(s, Operation{heatsink + name, Cluster, true}, func(ctx context.Context, _ Scope, in *struct{ Node string }) (any, error) {
			return o.changeNode(ctx, &wire.NodeChange{Address: in.Node, Action: action})
		})
	}
	Handle(s, Operation{heatsink + "CreateAccessKey", Cluster, true}, o.createAccessKey)
	Handle(s, Operation{heatsink + "ListAccessKeys", Cluster, false}, o.listAccessKeys)
	Handle(s, Operation{heatsink + "RevokeAccessKey", Cluster, true}, o.revokeAccessKey)
}

// UseTable calls use with the table of that name. If that turns out to have been deleted,
// the name may already be another's, so it is looked up once more.
func UseTable(ctx context.Context, b Backend, name string, use func(Table) error) error {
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
func Survey(ctx context.Context, b Backend, name string) (table Table, statuses []*wire.PartitionStatus, err error) {
	err = UseTable(ctx, b, name, func(found Table) error {
		table = found
		statuses, err = found.Partitions(ctx)
		return err
	})
	return table, statuses, err
}

func (o operatorCalls) describePartitions(ctx context.Context, scope Scope, _ *request.OnPartitions) (any, error) {
	_, statuses, err := Survey(ctx, o, scope.Table)
	return Object{"Partitions": ShowPartitions(statuses)}, err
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

func (o operatorCalls) locateKeys(ctx context.Context, scope Scope, in *struct {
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
	locations := []Object{}
	for _, hash := range hashes {
		id, ok := partitions.Get(hash)
		if !ok {
			return nil, errors.New("the table's partitions are not all known yet")
		}
		locations = append(locations, Object{"Hash": keyspace.Format(hash), "PartitionId": keyspace.Format(id)})
	}
	return Object{"Locations": locations}, nil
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

func (o operatorCalls) mergePartitions(ctx context.Context, scope Scope, in *boundary) (any, error) {
	hash, err := in.hash()
	if err == nil {
		_, err = o.Control().MergePartitions(ctx, &wire.PartitionBoundary{Table: scope.Table, Hash: hash})
	}
	return Object{}, err
}

func (o operatorCalls) splitPartition(ctx context.Context, scope Scope, in *boundary) (any, error) {
	hash, err := in.hash()
	if err != nil {
		return nil, err
	}
	probe, _ := probeFor(hash, scope.Origin)
	for {
		if err := o.split(ctx, scope, hash); status.Code(err) != codes.NotFound || probe.RequestId == nil {
			return Object{}, err
		}
		call := &wire.SplitCall{Table: scope.Table, Fingerprint: wire.Fingerprint(wire.WriteName(nil, probe.RequestId))}
		if _, err := o.Control().RejectSplit(ctx, call); err != nil {
			return nil, err
		}
		wait.For(ctx, insistencePause) // the table has just been made
	}
}

func (o operatorCalls) split(ctx context.Context, scope Scope, hash uint64) error {
	return UseTable(ctx, o, scope.Table, func(table Table) error {
		return onceAt(ctx, table, hash, scope.Origin, func(wanted func() error) error {
			if scope.Caller.Limits.GetPartitions() > 0 { // for other keys, splits need no control
				if _, err := o.Control().ReserveSplit(ctx, &wire.PartitionBoundary{Table: scope.Table, Hash: hash, By: scope.Caller.Id}); err != nil {
					return err
				}
			}
			return table.Split(ctx, hash, scope.Caller.Fingerprint(), wanted)
		})
	})
}

func (o operatorCalls) movePartition(ctx context.Context, scope Scope, in *struct {
	request.OnPartitions
	PartitionId, From, To string
}) (any, error) {
	id, err := keyspace.Parse(in.PartitionId)
	if err != nil {
		return nil, item.Invalidf("PartitionId: %v", err)
	}
	_, err = o.Control().MovePartition(ctx, &wire.PartitionMove{Table: scope.Table, Partition: id, From: in.From, To: in.To})
	return Object{}, err
}

func (o operatorCalls) trustClocks(ctx context.Context, _ Scope, in *struct{ Date int64 }) (any, error) {
	_, err := o.Control().TrustClocks(ctx, &wire.TrustedDate{UnixSeconds: in.Date})
	return Object{}, err
}

func (o operatorCalls) rebuildMap(ctx context.Context, scope Scope, _ *request.OnPartitions) (any, error) {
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
	return Object{"Partitions": table.Partitions, "GlobalIndexes": indexes}, nil
}

func (o operatorCalls) changeNode(ctx context.Context, change *wire.NodeChange) (any, error) {
	node, err := o.Control().ChangeNode(ctx, change)
	if err != nil {
		return nil, err
	}
	if change.Action == wire.NodeChange_ASSESS_LOSS {
		return Object{"TablesAtRisk": append([]string{}, node.TablesAtRisk...)}, nil
	}
	return Object{"Replicas": node.Replicas}, nil
}

// KeyLimits bound the tables that an access key's patterns match, all together. Zero is no limit.
type KeyLimits struct {
	Tables, Partitions, Budget uint64 `json:",omitempty"`
}

func (o operatorCalls) createAccessKey(ctx context.Context, scope Scope, in *struct {
	Tables, Rights []string
	Comment        string
	Limits         KeyLimits
}) (any, error) {
	key := &wire.AccessKey{Tables: in.Tables, Comment: in.Comment}
	if in.Limits != (KeyLimits{}) {
		key.Limits = &wire.Usage{Tables: in.Limits.Tables, Partitions: in.Limits.Partitions, Budget: in.Limits.Budget}
	}
	for _, right := range in.Rights {
		flag, ok := rightFlags(key)[right]
		if !ok {
			return nil, item.Invalidf("Rights: %q is not read, write or admin", right)
		}
		*flag = true
	}
	key, err := o.Control().CreateAccessKey(ctx, key)
	if err != nil {
		return nil, err
	}
	slog.Info("created an access key", "audit", "key", "id", key.Id, "by", scope.Caller.Id)
	shown := showKey(key)
	shown["SecretAccessKey"] = key.Secret
	return Object{"AccessKey": shown}, nil
}

func (o operatorCalls) listAccessKeys(ctx context.Context, _ Scope, _ *struct{}) (any, error) {
	list, err := o.Control().ListAccessKeys(ctx, &wire.Empty{})
	keys := []Object{}
	for _, key := range list.GetKeys() {
		keys = append(keys, showKey(key))
	}
	return Object{"AccessKeys": keys}, err
}

func (o operatorCalls) revokeAccessKey(ctx context.Context, _ Scope, in *struct{ AccessKeyId string }) (any, error) {
	if _, err := o.Control().RevokeAccessKey(ctx, &wire.AccessKeyId{Id: in.AccessKeyId}); err != nil {
		return nil, err
	}
	return Object{}, nil
}

func rightFlags(key *wire.AccessKey) map[string]*bool {
	return map[string]*bool{"read": &key.Read, "write": &key.Write, "admin": &key.Admin}
}

// showKey leaves out the secret.
func showKey(key *wire.AccessKey) Object {
	rights := []string{}
	for _, right := range []string{"read", "write", "admin"} {
		if *rightFlags(key)[right] {
			rights = append(rights, right)
		}
	}
	return Object{
		"AccessKeyId": key.Id, "Tables": key.Tables, "Rights": rights,
		"Comment": key.Comment, "CreationDateTime": epochSeconds(key.CreatedMs),
		"Limits": KeyLimits{key.Limits.GetTables(), key.Limits.GetPartitions(), key.Limits.GetBudget()},
	}
}
