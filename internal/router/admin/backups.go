package admin

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// backupCalls are DynamoDB's calls about backups. Control decides them all.
type backupCalls struct{ dynamo.Backend }

func (b backupCalls) addTo(s *dynamo.Server) {
	dynamo.Handle(s, changing(dynamoDB+"CreateBackup", dynamo.Admin), b.create)
	dynamo.Handle(s, viewing(dynamoDB+"DescribeBackup", dynamo.Describe), b.describe)
	dynamo.Handle(s, viewing(dynamoDB+"ListBackups", dynamo.Anyone), b.list)
	dynamo.Handle(s, changing(dynamoDB+"DeleteBackup", dynamo.Admin), b.delete)
	dynamo.Handle(s, changing(dynamoDB+"RestoreTableFromBackup", dynamo.Admin), b.restore)
	dynamo.Handle(s, changing(heatsink+"RestoreTableWithSettings", dynamo.Admin), b.restoreWithSettings)
}

// These calls have error types of their own, for what the others call ResourceNotFound and ResourceInUse.
type errorKinds map[codes.Code]string

var (
	aboutTable  = errorKinds{codes.NotFound: "TableNotFoundException", codes.FailedPrecondition: "TableInUseException"}
	aboutBackup = errorKinds{codes.NotFound: "BackupNotFoundException", codes.FailedPrecondition: "BackupInUseException", codes.AlreadyExists: "TableAlreadyExistsException"}
)

func (kinds errorKinds) explain(err error) error {
	if s := status.Convert(err); kinds[s.Code()] != "" {
		return dynamo.Reject(kinds[s.Code()], s.Message())
	}
	return err
}

func (b backupCalls) create(ctx context.Context, scope dynamo.Scope, in *request.CreateBackup) (any, error) {
	if err := in.Check(); err != nil {
		return nil, err
	}
	backup, err := b.Control().CreateBackup(ctx, &wire.NewBackup{Table: scope.Table, Name: in.BackupName, By: scope.Caller.Id})
	if err != nil {
		return nil, aboutTable.explain(err)
	}
	return object{"BackupDetails": backupDetails(backup)}, nil
}

func (b backupCalls) describe(ctx context.Context, _ dynamo.Scope, in *request.OnBackup) (any, error) {
	name, _ := in.Backup() // Handle has checked it
	return backupDescription(b.Control().DescribeBackup(ctx, name))
}

func (b backupCalls) delete(ctx context.Context, scope dynamo.Scope, in *request.OnBackup) (any, error) {
	name, _ := in.Backup()
	return backupDescription(b.Control().DeleteBackup(ctx, &wire.BackupDeletion{Table: name.Table, Id: name.Id, By: scope.Caller.Id}))
}

// list shows a key only the backups of tables that its patterns match.
func (b backupCalls) list(ctx context.Context, scope dynamo.Scope, in *request.ListBackups) (any, error) {
	wanted, err := in.Build()
	page := new(wire.BackupList)
	if err == nil && wanted != nil {
		wanted.Patterns = scope.Caller.Tables
		page, err = b.Control().ListBackups(ctx, wanted)
	}
	if err != nil {
		return nil, err
	}
	summaries := make([]object, len(page.Backups))
	for i, backup := range page.Backups {
		summaries[i] = with(backupDetails(backup), description(backup.Table), "TableName", "TableArn", "TableId")
	}
	if page.More {
		return object{"BackupSummaries": summaries, "LastEvaluatedBackupArn": summaries[len(summaries)-1]["BackupArn"]}, nil
	}
	return object{"BackupSummaries": summaries}, nil
}

func (b backupCalls) restore(ctx context.Context, scope dynamo.Scope, in *request.RestoreTableFromBackup) (any, error) {
	return b.startRestore(ctx, scope, in, new(wire.RestoreRequest))
}

// restoreWithSettings also restores what DynamoDB leaves out: tags, time to live and deletion protection.
func (b backupCalls) restoreWithSettings(ctx context.Context, scope dynamo.Scope, in *request.RestoreTableFromBackup) (any, error) {
	return b.startRestore(ctx, scope, in, &wire.RestoreRequest{AllSettings: true})
}

func (b backupCalls) startRestore(ctx context.Context, scope dynamo.Scope, in *request.RestoreTableFromBackup, restore *wire.RestoreRequest) (any, error) {
	if err := checkTarget(scope, &in.RestoreTarget); err != nil {
		return nil, err
	}
	restore.Backup, _ = in.Backup()
	backup, err := b.Control().DescribeBackup(ctx, restore.Backup)
	if err == nil {
		err = fitTarget(restore, &in.RestoreTarget, backup.Table)
	} else if status.Code(err) == codes.NotFound {
		restore.Rejection, err = rejectionOf(err), nil
	}
	if err != nil {
		return nil, aboutBackup.explain(err)
	}
	return sendRestore(ctx, b, scope, &in.RestoreTarget, restore, aboutBackup)
}

// checkTarget takes admin rights on the new table, as well as on the old. A key's patterns are the same for all
// its rights, so it can read the copy only if it could read the original.
func checkTarget(scope dynamo.Scope, target *request.RestoreTarget) error {
	return cmp.Or(target.Check(), dynamo.Authorize(scope.Caller, dynamo.Admin, target.TargetTableName))
}

// fitTarget works out the new table's settings from the old one's.
func fitTarget(restore *wire.RestoreRequest, target *request.RestoreTarget, old *wire.Table) (err error) {
	restore.Encrypted = target.SSESpecificationOverride.Change(old.Encrypted)
	if restore.Billing, err = target.Billing(old.Billing); err != nil {
		return err
	}
	if restore.Indexes, err = target.Indexes(old); err != nil {
		return err
	}
	restore.GlobalIndexes, err = target.GlobalIndexes(old, restore.Billing)
	return err
}

// rejectionOf is for a restore whose source isn't there. An earlier attempt may have restored it while it was, so control has the last word.
func rejectionOf(err error) *wire.Rejection {
	s := status.Convert(err)
	return &wire.Rejection{Code: uint32(s.Code()), Message: s.Message()}
}

func sendRestore(ctx context.Context, b dynamo.Backend, scope dynamo.Scope, target *request.RestoreTarget, restore *wire.RestoreRequest, kinds errorKinds) (any, error) {
	restore.Table, restore.By = target.TargetTableName, scope.Caller.Id
	table, err := b.Control().RestoreBackup(ctx, restore)
	if err != nil {
		return nil, kinds.explain(err)
	}
	forgetEarlier(b, table)
	return object{"TableDescription": description(table)}, nil
}

// with copies some fields from one object to another.
func with(to, from object, fields ...string) object {
	for _, field := range fields {
		if value, ok := from[field]; ok {
			to[field] = value
		}
	}
	return to
}

func backupDetails(backup *wire.Backup) object {
	details := object{
		"BackupArn":              request.BackupARN(backup.FullName()),
		"BackupName":             backup.Name,
		"BackupStatus":           backup.Status.String(),
		"BackupType":             "USER",
		"BackupSizeBytes":        backup.Table.ItemBytes(),
		"BackupCreationDateTime": epochSeconds(backup.CreatedMs),
	}
	if backup.Problem != "" {
		details["Problem"] = backup.Problem
	}
	return details
}

func backupDescription(backup *wire.Backup, err error) (any, error) {
	if err != nil {
		return nil, aboutBackup.explain(err)
	}
	table := description(backup.Table)
	source := with(object{"TableCreationDateTime": table["CreationDateTime"], "BillingMode": table["BillingModeSummary"].(object)["BillingMode"]},
		table, "TableName", "TableArn", "TableId", "TableSizeBytes", "ItemCount", "KeySchema", "ProvisionedThroughput", "OnDemandThroughput")
	features := object{"TimeToLiveDescription": timeToLive(backup.Table)}
	if len(backup.Table.Indexes) > 0 {
		features["LocalSecondaryIndexes"] = request.Definitions(backup.Table)
	}
	if specification, enabled := table["StreamSpecification"]; enabled {
		features["StreamDescription"] = specification
	}
	var globals []request.GlobalIndex
	for _, g := range backup.Table.GlobalIndexes {
		globals = append(globals, request.GlobalDefinition(g))
	}
	if len(globals) > 0 {
		features["GlobalSecondaryIndexes"] = globals
	}
	return object{"BackupDescription": object{
		"BackupDetails":             backupDetails(backup),
		"SourceTableDetails":        source,
		"SourceTableFeatureDetails": features,
	}}, nil
}

func restoreSummary(table *wire.Table) object {
	restore := table.Restore
	summary := object{
		"SourceTableArn":    request.ARNPrefix + restore.Backup.Table,
		"RestoreDateTime":   epochSeconds(restore.BackupMs),
		"RestoreInProgress": table.Restoring(),
	}
	if restore.Point == nil {
		summary["SourceBackupArn"] = request.BackupARN(restore.Backup)
	} else {
		summary["SourceTableId"] = request.TableID(restore.Point.TableId)
	}
	if restore.AllSettings {
		summary["WithSettings"] = true
	}
	if restore.Edited {
		summary["WrittenSince"] = true
	}
	if restore.Problem != "" {
		summary["Problem"] = restore.Problem
	}
	return summary
}
