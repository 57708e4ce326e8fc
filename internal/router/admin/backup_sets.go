package admin

import (
	"context"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// backupSetCalls are the operator's calls about backups of all tables. They name no table, so they take rights to the whole cluster.
type backupSetCalls struct{ dynamo.Backend }

func (b backupSetCalls) addTo(s *dynamo.Server) {
	dynamo.Handle(s, changing(heatsink+"CreateBackupSet", dynamo.Cluster), b.create)
	dynamo.Handle(s, viewing(heatsink+"DescribeBackupSet", dynamo.Cluster), b.describe)
	dynamo.Handle(s, viewing(heatsink+"ListBackupSets", dynamo.Cluster), b.list)
	dynamo.Handle(s, changing(heatsink+"DeleteBackupSet", dynamo.Cluster), b.delete)
}

func (b backupSetCalls) create(ctx context.Context, _ dynamo.Scope, in *struct{ BackupName string }) (any, error) {
	if err := (&request.CreateBackup{BackupName: in.BackupName}).Check(); err != nil {
		return nil, err
	}
	set, err := b.Control().CreateBackupSet(ctx, &wire.BackupSetRequest{Name: in.BackupName})
	return object{"SetId": set.GetId()}, aboutBackup.explain(err)
}

func (b backupSetCalls) delete(ctx context.Context, _ dynamo.Scope, in *struct{ SetId string }) (any, error) {
	_, err := b.Control().DeleteBackupSet(ctx, &wire.BackupSetRequest{Id: in.SetId})
	return object{}, aboutBackup.explain(err)
}

func (b backupSetCalls) list(ctx context.Context, _ dynamo.Scope, _ *struct{}) (any, error) {
	list, err := b.Control().ListBackupSets(ctx, new(wire.BackupSetRequest))
	sets := []object{}
	for _, set := range list.GetSets() {
		sets = append(sets, backupSetDetails(set))
	}
	return object{"Sets": sets}, err
}

func (b backupSetCalls) describe(ctx context.Context, _ dynamo.Scope, in *struct {
	SetId string
	From  uint32
}) (any, error) {
	page, err := b.Control().DescribeBackupSet(ctx, &wire.BackupSetRequest{Id: in.SetId, From: in.From})
	if err != nil {
		return nil, aboutBackup.explain(err)
	}
	members := make([]object, len(page.Members))
	for i, member := range page.Members {
		members[i] = object{"TableName": member.Table, "Outcome": member.Outcome.String()}
		if member.Outcome == wire.BackupSetMember_SAVED {
			members[i]["BackupArn"] = request.BackupARN(&wire.BackupName{Table: member.Table, Id: member.Backup})
		}
	}
	return object{"Set": backupSetDetails(page.Set), "Members": members, "Next": page.Next}, nil
}

func backupSetDetails(set *wire.BackupSet) object {
	cluster := ""
	if set.Line != 0 {
		cluster = keyspace.Format(set.Line)
	}
	return object{
		"Cluster": cluster, "Control": set.Control,
		"SetId": set.Id, "BackupName": set.Name, "Status": set.Status.String(), "CreationDateTime": epochSeconds(set.CreatedMs),
		"Tables": set.Tables, "Done": set.Done, "Missed": set.Missed, "Problem": set.Problem, "KeepSeconds": float64(set.KeepMs) / 1000,
	}
}
