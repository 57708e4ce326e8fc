package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// recoveryCalls are those of point-in-time recovery. As with backups, the rights to a table's past are those to its name.
type recoveryCalls struct{ dynamo.Backend }

func (r recoveryCalls) addTo(s *dynamo.Server) {
	dynamo.Handle(s, changing(dynamoDB+"UpdateContinuousBackups", dynamo.Admin), r.update)
	dynamo.Handle(s, viewing(dynamoDB+"DescribeContinuousBackups", dynamo.Describe), r.describe)
	dynamo.Handle(s, changing(dynamoDB+"RestoreTableToPointInTime", dynamo.Admin), r.restore)
	dynamo.Handle(s, changing(heatsink+"RestoreTableToTimeWithSettings", dynamo.Admin), r.restoreWithSettings)
	dynamo.Handle(s, viewing(heatsink+"DescribeTimelines", dynamo.Describe), r.describeTimelines)
	dynamo.Handle(s, viewing(heatsink+"ListTimelines", dynamo.Cluster), r.listTimelines)
}

var (
	aboutRecovery = errorKinds{
		codes.NotFound: "TableNotFoundException", codes.FailedPrecondition: "ContinuousBackupsUnavailableException",
	}
	aboutRestorePoint = errorKinds{
		codes.NotFound: "TableNotFoundException", codes.FailedPrecondition: "TableInUseException", codes.AlreadyExists: "TableAlreadyExistsException",
		codes.OutOfRange: "InvalidRestoreTimeException", codes.Unimplemented: "PointInTimeRecoveryUnavailableException",
	}
)

func (r recoveryCalls) update(ctx context.Context, scope dynamo.Scope, in *request.UpdateContinuousBackups) (any, error) {
	days, err := in.Days()
	if err != nil {
		return nil, err
	}
	table, err := r.Control().UpdateTable(ctx, &wire.TableUpdate{Name: scope.Table, RecoveryDays: &days, By: scope.Caller.Id})
	if err != nil {
		return nil, aboutRecovery.explain(err)
	}
	return continuousBackups(table, nil), nil // the change has been made, so the answer mustn't depend on the store
}

func (r recoveryCalls) describe(ctx context.Context, scope dynamo.Scope, _ *request.OnTable) (any, error) {
	table, err := r.Control().DescribeTable(ctx, &wire.TableName{Name: scope.Table})
	var windows []*wire.Timeline_Window
	if table.GetRecoveryDays() > 0 {
		var list *wire.TimelineList
		list, err = r.Control().ListTimelines(ctx, &wire.TimelinesRequest{Table: scope.Table, OnlyOwn: true})
		for _, t := range list.GetTimelines() {
			if t.TableId == table.Id {
				windows = t.Windows
			}
		}
	}
	return continuousBackups(table, windows), aboutRecovery.explain(err)
}

// continuousBackups says that recovery is on before any time can be restored, since tools that turn it on wait for that.
func continuousBackups(table *wire.Table, windows []*wire.Timeline_Window) object {
	recovery := object{"PointInTimeRecoveryStatus": "DISABLED"}
	if days := table.GetRecoveryDays(); days > 0 {
		recovery = object{"PointInTimeRecoveryStatus": "ENABLED", "RecoveryPeriodInDays": days}
	}
	if n := len(windows); n > 0 {
		recovery["EarliestRestorableDateTime"], recovery["LatestRestorableDateTime"] = windows[0].FirstS, windows[n-1].LastS
	}
	return object{"ContinuousBackupsDescription": object{"ContinuousBackupsStatus": "ENABLED", "PointInTimeRecoveryDescription": recovery}}
}

func (r recoveryCalls) restore(ctx context.Context, scope dynamo.Scope, in *request.RestoreTableToPointInTime) (any, error) {
	return r.startRestore(ctx, scope, in, new(wire.RestoreRequest))
}

func (r recoveryCalls) restoreWithSettings(ctx context.Context, scope dynamo.Scope, in *request.RestoreTableToPointInTime) (any, error) {
	return r.startRestore(ctx, scope, in, &wire.RestoreRequest{AllSettings: true})
}

func (r recoveryCalls) startRestore(ctx context.Context, scope dynamo.Scope, in *request.RestoreTableToPointInTime, restore *wire.RestoreRequest) (any, error) {
	point, err := in.Point()
	if err != nil {
		return nil, err
	}
	if err := checkTarget(scope, &in.RestoreTarget); err != nil {
		return nil, err
	}
	switch past, err := r.Control().FindRestorePoint(ctx, point); status.Code(err) {
	case codes.OK:
		if err := fitTarget(restore, &in.RestoreTarget, past.Table); err != nil {
			return nil, err
		}
		restore.Point = past.Point
	case codes.NotFound, codes.OutOfRange, codes.Unimplemented, codes.InvalidArgument:
		restore.Rejection = rejectionOf(err)
	case codes.Unavailable: // nothing has been asked for yet, so the outcome is known
		return nil, status.Error(codes.Aborted, status.Convert(err).Message())
	default:
		return nil, aboutRestorePoint.explain(err)
	}
	return sendRestore(ctx, r, scope, &in.RestoreTarget, restore, aboutRestorePoint)
}

func (r recoveryCalls) describeTimelines(ctx context.Context, scope dynamo.Scope, _ *request.OnTable) (any, error) {
	return r.timelines(ctx, &wire.TimelinesRequest{Table: scope.Table})
}

func (r recoveryCalls) listTimelines(ctx context.Context, _ dynamo.Scope, in *struct{ After, SourceCluster string }) (any, error) {
	line, err := request.SourceCluster(in.SourceCluster)
	if err != nil {
		return nil, err
	}
	return r.timelines(ctx, &wire.TimelinesRequest{After: in.After, Line: line})
}

func (r recoveryCalls) timelines(ctx context.Context, wanted *wire.TimelinesRequest) (any, error) {
	list, err := r.Control().ListTimelines(ctx, wanted)
	if status.Code(err) == codes.Unimplemented { // control is of release 0.4, which has shipped nothing
		err = nil
	}
	timelines := []object{}
	for _, t := range list.GetTimelines() {
		windows := []object{}
		for _, w := range t.Windows {
			windows = append(windows, object{"First": w.FirstS, "Last": w.LastS})
		}
		timelines = append(timelines, object{
			"TableName": t.Table, "TableId": request.TableID(t.TableId), "CreationDateTime": epochSeconds(t.CreatedMs),
			"Tags": t.Tags, "Windows": windows, "Ended": t.Ended, "TurnedOff": t.TurnedOff, "GoneAfter": t.GoneAfterS, "Listed": t.ListedS,
			"Cluster": keyspace.Format(t.Line), "Own": t.Own, "DeletedHere": t.DeletedHere,
		})
	}
	clusters := []object{}
	for _, c := range list.GetClusters() {
		needs := []string{}
		for _, line := range c.Needs {
			needs = append(needs, keyspace.Format(line))
		}
		cluster := object{"Cluster": keyspace.Format(c.Line), "Own": c.Own, "Needs": needs}
		if wanted.Table == "" { // or else the caller may have no right to know of other tables
			cluster["Tables"], cluster["Latest"] = c.Tables, c.LatestS
		}
		clusters = append(clusters, cluster)
	}
	return object{"Timelines": timelines, "Clusters": clusters, "More": list.GetMore()}, err
}
