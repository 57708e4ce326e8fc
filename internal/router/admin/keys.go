package admin

import (
	"context"
	"log/slog"
	"regexp"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
)

// KeyLimits bound the tables that an access key's patterns match, all together. Zero is no limit.
type KeyLimits struct {
	Tables, Partitions, Budget uint64 `json:",omitempty"`
}

var validKeyID, validSecret = regexp.MustCompile(`^[\w.-]{3,128}$`), regexp.MustCompile(`^[!-~]{16,128}$`)

// A secret stays out of the audit log, which shows a change as it was decoded.
type secret string

func (secret) MarshalJSON() ([]byte, error) { return []byte(`"hidden"`), nil }

func (o operatorCalls) createAccessKey(ctx context.Context, scope dynamo.Scope, in *struct {
	Tables, Rights []string
	Comment        string
	Limits         KeyLimits

	// Of a key that is carried over from another cluster.
	AccessKeyId     string `json:",omitempty"`
	SecretAccessKey secret `json:",omitempty"`
}) (any, error) {
	key := &wire.AccessKey{Id: in.AccessKeyId, Secret: string(in.SecretAccessKey), Tables: in.Tables, Comment: in.Comment}
	if key.Id+key.Secret != "" && !(validKeyID.MatchString(key.Id) && validSecret.MatchString(key.Secret)) {
		return nil, item.Invalidf("A key's ID must be 3 to 128 letters, digits or _.-, and its secret 16 to 128 ASCII characters without spaces")
	}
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
	if in.AccessKeyId == "" {
		shown["SecretAccessKey"] = key.Secret
	}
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
