package dynamo

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// tableCalls are DynamoDB's calls about tables. Control decides them all.
type tableCalls struct{ Backend }

func (t tableCalls) addTo(s *Server) {
	Handle(s, Operation{dynamoDB + "CreateTable", Admin, true}, t.create)
	Handle(s, Operation{dynamoDB + "UpdateTable", Admin, true}, t.update)
	Handle(s, Operation{dynamoDB + "DeleteTable", Admin, true}, t.delete)
	Handle(s, Operation{dynamoDB + "DescribeTable", Describe, false}, t.describe)
	Handle(s, Operation{dynamoDB + "ListTables", Anyone, false}, t.list)
	Handle(s, Operation{dynamoDB + "TagResource", Admin, true}, t.tag)
	Handle(s, Operation{dynamoDB + "UntagResource", Admin, true}, t.untag)
	Handle(s, Operation{dynamoDB + "ListTagsOfResource", Describe, false}, t.listTags)
	Handle(s, Operation{dynamoDB + "UpdateTimeToLive", Admin, true}, t.updateTimeToLive)
	Handle(s, Operation{dynamoDB + "DescribeTimeToLive", Describe, false}, t.describeTimeToLive)
	Handle(s, Operation{dynamoDB + "DescribeContinuousBackups", Describe, false}, t.describeBackups)
	Handle(s, Operation{heatsink + "PrepareTable", Admin, true}, t.prepare)
}

func (t tableCalls) find(ctx context.Context, name string) (*wire.Table, error) {
	table, err := t.Control().DescribeTable(ctx, &wire.TableName{Name: name})
	if status.Code(err) == codes.NotFound {
		return nil, rejection(kindNotFound, "Requested resource not found: Table: "+name+" not found")
	}
	return table, err
}

func (t tableCalls) create(ctx context.Context, scope Scope, in *request.CreateTable) (any, error) {
	table, err := in.Build()
	if err != nil {
		return nil, err
	}
	table.CreatedBy = scope.Caller.Id
	if table, err = t.Control().CreateTable(ctx, table); err != nil {
		return nil, err
	}
	forgetEarlier(t, table)
	return Object{"TableDescription": description(table)}, nil
}

// forgetEarlier drops whatever table had the name before this one was made. The answer to a late copy may be of one that is itself gone.
func forgetEarlier(b Backend, made *wire.Table) {
	if known := b.KnownTable([]byte(made.Name)); known != nil && known.Meta().Id != made.Id && made.Status != wire.Table_DELETING {
		b.Forget(made.Name, known.Meta().Id)
	}
}

// A change is a call whose effect depends on the table as it is.
type change interface {
	Check() error
	Build(*wire.Table) (*wire.TableUpdate, error)
}

func (t tableCalls) change(ctx context.Context, scope Scope, in change) (*wire.Table, error) {
	if err := in.Check(); err != nil {
		return nil, err
	}
	var update *wire.TableUpdate
	table, err := t.Control().DescribeTable(ctx, &wire.TableName{Name: scope.Table})
	if err == nil {
		update, err = in.Build(table)
	}
	// What is wrong now may not be when a late copy comes, and may be the first attempt's doing. So control has the last word.
	if invalid, ok := errors.AsType[item.Invalid](err); ok {
		err = status.Error(codes.InvalidArgument, string(invalid))
	}
	switch s := status.Convert(err); s.Code() {
	case codes.OK:
	case codes.NotFound, codes.InvalidArgument:
		update = &wire.TableUpdate{Name: scope.Table, Rejection: &wire.Rejection{Code: uint32(s.Code()), Message: s.Message()}}
		if _, expiry := in.(*request.UpdateTimeToLive); expiry && table != nil {
			update.TtlAttributeWas = &table.TtlAttribute // "already disabled" describes it, which control may not be able to do yet
		}
	default:
		return nil, err
	}
	update.By, update.FoundingWas = scope.Caller.Id, table.GetFounding()
	return t.Control().UpdateTable(ctx, update)
}

func (t tableCalls) update(ctx context.Context, scope Scope, in *request.UpdateTable) (any, error) {
	table, err := t.change(ctx, scope, in)
	if err != nil {
		return nil, err
	}
	return Object{"TableDescription": description(table)}, nil
}

func (t tableCalls) delete(ctx context.Context, scope Scope, _ *request.OnTable) (any, error) {
	table, err := t.Control().DeleteTable(ctx, &wire.TableName{Name: scope.Table})
	if err != nil {
		return nil, err
	}
	t.Forget(scope.Table, table.Id)
	return Object{"TableDescription": description(table)}, nil
}

func (t tableCalls) describe(ctx context.Context, scope Scope, _ *request.OnTable) (any, error) {
	table, err := t.find(ctx, scope.Table)
	if err != nil {
		return nil, err
	}
	return Object{"Table": description(table)}, nil
}

// list shows a key only the tables that its patterns match. Every key has one at least.
func (t tableCalls) list(ctx context.Context, scope Scope, in *request.ListTables) (any, error) {
	list, err := in.Build()
	if err != nil {
		return nil, err
	}
	list.Patterns = scope.Caller.Tables
	page, err := t.Control().ListTables(ctx, list)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(page.Tables))
	for i, table := range page.Tables {
		names[i] = table.Name
	}
	if page.More {
		return Object{"TableNames": names, "LastEvaluatedTableName": names[len(names)-1]}, nil
	}
	return Object{"TableNames": names}, nil
}

func (t tableCalls) tag(ctx context.Context, scope Scope, in *struct {
	request.OnResource
	Tags []request.Tag
}) (any, error) {
	if len(in.Tags) == 0 {
		return nil, item.Invalid("Tags must hold at least one tag")
	}
	tags, err := request.Tags(in.Tags)
	if err == nil {
		_, err = t.Control().UpdateTable(ctx, &wire.TableUpdate{Name: scope.Table, SetTags: tags, By: scope.Caller.Id})
	}
	return Object{}, err
}

func (t tableCalls) untag(ctx context.Context, scope Scope, in *struct {
	request.OnResource
	TagKeys []string
}) (any, error) {
	if err := request.CheckTagKeys(in.TagKeys); err != nil {
		return nil, err
	}
	_, err := t.Control().UpdateTable(ctx, &wire.TableUpdate{Name: scope.Table, RemoveTags: in.TagKeys, By: scope.Caller.Id})
	return Object{}, err
}

func (t tableCalls) listTags(ctx context.Context, scope Scope, _ *request.OnResource) (any, error) {
	table, err := t.find(ctx, scope.Table)
	tags := []request.Tag{}
	for _, key := range slices.Sorted(maps.Keys(table.GetTags())) {
		tags = append(tags, request.Tag{Key: key, Value: new(table.Tags[key])})
	}
	return Object{"Tags": tags}, err
}

func (t tableCalls) updateTimeToLive(ctx context.Context, scope Scope, in *request.UpdateTimeToLive) (any, error) {
	_, err := t.change(ctx, scope, in)
	return Object{"TimeToLiveSpecification": in.TimeToLiveSpecification}, err
}

// describeTimeToLive gives no answer while some partition may be expiring items by a time to live that the catalog has missed.
func (t tableCalls) describeTimeToLive(ctx context.Context, scope Scope, _ *request.OnTable) (any, error) {
	// After a founding of the catalog, the nodes take about a second to report. A longer wait would hold up the caller's other calls.
	const tries, pause = 12, 250 * time.Millisecond
	for range tries {
		table, err := t.find(ctx, scope.Table)
		if !table.GetUnsure() {
			return Object{"TimeToLiveDescription": timeToLive(table)}, err
		}
		wait.For(ctx, pause)
	}
	return nil, status.Error(codes.Unavailable, "control can't be sure of the table's time to live until it has heard from the leader of each partition")
}

// timeToLive calls a change complete only once no item can expire by the earlier setting.
func timeToLive(table *wire.Table) Object {
	switch attribute, stopping := table.GetTtlAttribute(), table.GetTtlStopping(); {
	case attribute != "" && stopping:
		return Object{"TimeToLiveStatus": "ENABLING", "AttributeName": attribute}
	case attribute != "":
		return Object{"TimeToLiveStatus": "ENABLED", "AttributeName": attribute}
	case stopping:
		return Object{"TimeToLiveStatus": "DISABLING"}
	}
	return Object{"TimeToLiveStatus": "DISABLED"}
}

// describeBackups says that there are no continuous ones. Tools that manage tables ask this of every one.
func (t tableCalls) describeBackups(ctx context.Context, scope Scope, _ *request.OnTable) (any, error) {
	_, err := t.Control().DescribeTable(ctx, &wire.TableName{Name: scope.Table})
	return Object{"ContinuousBackupsDescription": Object{
		"ContinuousBackupsStatus":        "DISABLED",
		"PointInTimeRecoveryDescription": Object{"PointInTimeRecoveryStatus": "DISABLED"},
	}}, aboutTable.explain(err)
}

// description returns DynamoDB's TableDescription.
func description(table *wire.Table) Object {
	var keys []request.KeySchemaElement
	for i, key := range []*wire.KeyAttribute{table.PartitionKey, table.SortKey} {
		if key != nil {
			keys = append(keys, request.KeySchemaElement{AttributeName: key.Name, KeyType: [...]string{"HASH", "RANGE"}[i]})
		}
	}
	d := Object{
		"TableName":                 table.Name,
		"TableArn":                  request.ARNPrefix + table.Name,
		"TableId":                   tableUUID(table.Id),
		"TableStatus":               table.Status.String(),
		"CreationDateTime":          epochSeconds(table.CreatedMs),
		"KeySchema":                 keys,
		"AttributeDefinitions":      request.AttributeDefinitions(table),
		"ItemCount":                 table.Items,
		"TableSizeBytes":            table.ItemBytes(),
		"DeletionProtectionEnabled": table.DeletionProtection,
	}
	if len(table.Indexes) > 0 {
		d["LocalSecondaryIndexes"] = describeIndexes(table)
	}
	if len(table.GlobalIndexes) > 0 {
		d["GlobalSecondaryIndexes"] = describeGlobalIndexes(table)
	}
	if table.Restore != nil {
		d["RestoreSummary"] = restoreSummary(table)
	}
	mode := request.Provisioned
	if table.Billing.GetPayPerRequest() {
		mode = request.PayPerRequest
	}
	d["BillingModeSummary"] = Object{"BillingMode": mode}
	describeBudgets(d, table)
	return d
}

// describeBudgets adds what the descriptions of a table and of a global index both say.
func describeBudgets(d Object, table *wire.Table) {
	read, write := table.Billing.GetReadUnits(), table.Billing.GetWriteUnits()
	if table.Billing.GetPayPerRequest() {
		read, write = 0, 0
		// Tools that manage tables take a limit that their owner never set for one to remove, again and again.
		if limits := request.LimitsOf(table.Billing); limits != (request.OnDemandThroughput{}) {
			d["OnDemandThroughput"] = limits
		}
	}
	if table.ReadBudget > 0 { // the record of one that is gone has none
		d["WarmThroughput"] = Object{"ReadUnitsPerSecond": table.ReadBudget, "WriteUnitsPerSecond": table.WriteBudget, "Status": table.Status.String()}
	}
	d["ProvisionedThroughput"] = Object{"ReadCapacityUnits": read, "WriteCapacityUnits": write, "NumberOfDecreasesToday": 0}
}

// tableUUID gives a table's ID the form that DynamoDB's have.
func tableUUID(id uint64) string {
	return uuid.NewSHA1(uuid.Nil, binary.BigEndian.AppendUint64(nil, id)).String()
}

func epochSeconds(ms int64) float64 { return float64(ms) / 1000 }
