package admin

import (
	"context"
	"log/slog"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
)

// KeyLimits bound the tables that an access key's patterns match, all together. Zero is no limit.
type KeyLimits struct {
	Tables, Partitions, Budget uint64 `json:",omitempty"`
}

func (o operatorCalls) createAccessKey(ctx context.Context, scope dynamo.Scope, in *struct {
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
	return object{"AccessKey": shown}, nil
}

func (o operatorCalls) listAccessKeys(ctx context.Context, _ dynamo.Scope, _ *struct{}) (any, error) {
	list, err := o.Control().ListAccessKeys(ctx, &wire.Empty{})
	keys := []object{}
	for _, key := range list.GetKeys() {
		keys = append(keys, showKey(key))
	}
	return object{"AccessKeys": keys}, err
}

func (o operatorCalls) revokeAccessKey(ctx context.Context, _ dynamo.Scope, in *struct{ AccessKeyId string }) (any, error) {
	if _, err := o.Control().RevokeAccessKey(ctx, &wire.AccessKeyId{Id: in.AccessKeyId}); err != nil {
		return nil, err
	}
	return object{}, nil
}

func rightFlags(key *wire.AccessKey) map[string]*bool {
	return map[string]*bool{"read": &key.Read, "write": &key.Write, "admin": &key.Admin}
}

// showKey leaves out the secret.
func showKey(key *wire.AccessKey) object {
	rights := []string{}
	for _, right := range []string{"read", "write", "admin"} {
		if *rightFlags(key)[right] {
			rights = append(rights, right)
		}
	}
	return object{
		"AccessKeyId": key.Id, "Tables": key.Tables, "Rights": rights,
		"Comment": key.Comment, "CreationDateTime": epochSeconds(key.CreatedMs),
		"Limits": KeyLimits{key.Limits.GetTables(), key.Limits.GetPartitions(), key.Limits.GetBudget()},
	}
}
