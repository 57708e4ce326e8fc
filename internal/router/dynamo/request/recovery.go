package request

import (
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// UpdateContinuousBackups is the call of that name.
type UpdateContinuousBackups struct {
	OnTable
	PointInTimeRecoverySpecification *struct {
		PointInTimeRecoveryEnabled *bool
		RecoveryPeriodInDays       *int64
	}
}

// Days returns the period of recovery that is asked for, which is zero to turn it off.
func (r *UpdateContinuousBackups) Days() (uint32, error) {
	const path = "pointInTimeRecoverySpecification"
	var broken violations
	wanted, days := r.PointInTimeRecoverySpecification, int64(wire.MaxRecoveryDays)
	if wanted == nil {
		broken.missing(path)
		return 0, broken.err()
	}
	if wanted.PointInTimeRecoveryEnabled == nil {
		broken.missing(path + ".pointInTimeRecoveryEnabled")
	}
	if wanted.RecoveryPeriodInDays != nil {
		days = *wanted.RecoveryPeriodInDays
		broken.between(path+".recoveryPeriodInDays", days, 1, wire.MaxRecoveryDays)
	}
	switch err := broken.err(); {
	case err != nil:
		return 0, err
	case *wanted.PointInTimeRecoveryEnabled:
		return uint32(days), nil
	case wanted.RecoveryPeriodInDays != nil:
		return 0, item.Invalid("Invalid Request: Cannot specify RecoveryPeriodInDays when disabling point-in-time recovery")
	}
	return 0, nil
}

// RestoreTableToPointInTime is the call of that name.
type RestoreTableToPointInTime struct {
	SourceTableName, SourceTableArn *string
	// SourceCluster is Heatsink's own. It chooses among the clusters that share a store.
	SourceCluster           string
	RestoreDateTime         *float64 // seconds since 1970
	UseLatestRestorableTime bool
	RestoreTarget
}

// Table returns the name of the table that is to be copied.
func (r *RestoreTableToPointInTime) Table() (string, error) {
	switch {
	case (r.SourceTableName == nil) == (r.SourceTableArn == nil):
		return "", item.Invalid("Invalid Request: Exactly one of SourceTableName and SourceTableArn must be specified")
	case r.SourceTableArn != nil:
		return OnResource{*r.SourceTableArn}.Table()
	}
	return *r.SourceTableName, checkTableName(*r.SourceTableName)
}

// Point returns the second that is asked for.
func (r *RestoreTableToPointInTime) Point() (point *wire.RestorePoint, err error) {
	point = &wire.RestorePoint{Latest: r.UseLatestRestorableTime}
	if point.Table, err = r.Table(); err != nil {
		return nil, err
	}
	if at := r.RestoreDateTime; (at != nil) == point.Latest {
		return nil, item.Invalid("Invalid Request: Exactly one of RestoreDateTime and UseLatestRestorableTime must be specified")
	} else if at != nil {
		point.AtS = int64(min(max(*at, 0), lastSecond))
	}
	point.Line, err = SourceCluster(r.SourceCluster)
	return point, err
}

// SourceCluster returns the line that a cluster's ID stands for, or zero for none.
func SourceCluster(id string) (uint64, error) {
	if id == "" {
		return 0, nil
	}
	line, err := keyspace.Parse(id)
	if err != nil || line == 0 {
		return 0, item.Invalid("SourceCluster must be a cluster's ID, which has 16 hexadecimal digits")
	}
	return line, nil
}
