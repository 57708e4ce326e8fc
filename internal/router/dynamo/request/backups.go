package request

import (
	"cmp"
	"math"
	"regexp"
	"strings"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

const backupInARN = "/backup/"

// BackupARN returns the name by which clients know a backup.
func BackupARN(name *wire.BackupName) string { return ARNPrefix + name.Table + backupInARN + name.Id }

func backupName(arn string) (*wire.BackupName, error) {
	resource, _ := nameInARN(arn)
	table, id, ok := strings.Cut(resource, backupInARN)
	if !ok || checkTableName(table) != nil {
		return nil, item.Invalid("Invalid Backup ARN")
	}
	return &wire.BackupName{Table: table, Id: id}, nil
}

// OnBackup is the part of a call that names a backup. Rights to a backup are those to its table's name.
type OnBackup struct{ BackupArn string }

// Backup returns the backup's name.
func (r OnBackup) Backup() (*wire.BackupName, error) { return backupName(r.BackupArn) }

// Table returns the name of the table that was backed up.
func (r OnBackup) Table() (string, error) {
	name, err := r.Backup()
	return name.GetTable(), err
}

// CreateBackup is the call of that name.
type CreateBackup struct {
	OnTable
	BackupName string
}

var validBackupName = regexp.MustCompile(`^[\w.-]{3,255}$`)

// Check finds what is wrong whatever the table.
func (r *CreateBackup) Check() error {
	if !validBackupName.MatchString(r.BackupName) {
		return item.Invalid("BackupName must be 3 to 255 letters, digits or _.-")
	}
	return nil
}

// ListBackups is the call of that name.
type ListBackups struct {
	TableName, ExclusiveStartBackupArn, BackupType string
	Limit                                          *int64
	TimeRangeLowerBound, TimeRangeUpperBound       float64 // seconds since 1970
}

// Build returns the page that is asked for, or nil if the call is for a type of backup that Heatsink doesn't make.
func (r *ListBackups) Build() (_ *wire.ListBackupsRequest, err error) {
	const lastSecond = 1e10
	ms := func(seconds float64) int64 { return int64(math.Round(min(max(seconds, 0), lastSecond) * 1000)) }
	list := &wire.ListBackupsRequest{FromMs: ms(r.TimeRangeLowerBound), BeforeMs: ms(r.TimeRangeUpperBound)}
	var broken violations
	kind := cmp.Or(r.BackupType, "USER")
	broken.enum("BackupType", kind, []string{"USER", "SYSTEM", "AWS_BACKUP", "ALL"})
	if r.Limit != nil {
		broken.between("Limit", *r.Limit, 1, 100)
		list.Limit = uint32(*r.Limit)
	}
	if err := broken.err(); err != nil || kind != "USER" && kind != "ALL" {
		return nil, err
	}
	if r.ExclusiveStartBackupArn != "" {
		after, err := backupName(r.ExclusiveStartBackupArn)
		if err != nil {
			return nil, err
		}
		list.After = after.Id
	}
	if r.TableName != "" {
		list.Table, err = tableName(r.TableName)
	}
	return list, err
}

// RestoreTableFromBackup is the call of that name.
type RestoreTableFromBackup struct {
	OnBackup
	RestoreTarget
}

// A RestoreTarget is the part of a restore that describes the new table.
type RestoreTarget struct {
	TargetTableName               string
	BillingModeOverride           string
	ProvisionedThroughputOverride *ProvisionedThroughput
	OnDemandThroughputOverride    *OnDemandThroughput
	SSESpecificationOverride      *SSESpecification

	LocalSecondaryIndexOverride  []IndexDefinition
	GlobalSecondaryIndexOverride []GlobalIndex
}

// Target returns the new table's name.
func (r *RestoreTarget) Target() string { return r.TargetTableName }

func (r *RestoreTarget) overrides() *settings {
	return &settings{
		BillingMode: r.BillingModeOverride, ProvisionedThroughput: r.ProvisionedThroughputOverride,
		OnDemandThroughput: r.OnDemandThroughputOverride, SSESpecification: r.SSESpecificationOverride,
	}
}

// Check finds what is wrong whatever the backup.
func (r *RestoreTarget) Check() error {
	var broken violations
	r.overrides().constrain(&broken)
	constrainIndexes(&broken, "localSecondaryIndexOverride", r.LocalSecondaryIndexOverride)
	constrainGlobalIndexes(&broken, "globalSecondaryIndexOverride", r.GlobalSecondaryIndexOverride)
	return cmp.Or(checkTableName(r.TargetTableName), broken.err(), r.overrides().supported())
}

// Billing returns the new table's, given the backup's.
func (r *RestoreTarget) Billing(old *wire.Billing) (*wire.Billing, error) {
	s := r.overrides()
	keepsMode := s.BillingMode == "" || (s.BillingMode == PayPerRequest) == old.GetPayPerRequest()
	if keepsMode && s.ProvisionedThroughput == nil && s.OnDemandThroughput == nil {
		return old, nil
	}
	return s.billing(old)
}
