package admin

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// tableCalls are DynamoDB's calls about tables. Control decides them all.
type tableCalls struct{ dynamo.Backend }

func (t tableCalls) addTo(s *dynamo.Server) {
	dynamo.Handle(s, changing(dynamoDB+"CreateTable", dynamo.Admin), t.create)
	dynamo.Handle(s, changing(dynamoDB+"UpdateTable", dynamo.Admin), t.update)
	dynamo.Handle(s, changing(dynamoDB+"DeleteTable", dynamo.Admin), t.delete)
	dynamo.Handle(s, viewing(dynamoDB+"DescribeTable", dynamo.Describe), t.describe)
	dynamo.Handle(s, viewing(dynamoDB+"ListTables", dynamo.Anyone), t.list)
	dynamo.Handle(s, changing(dynamoDB+"TagResource", dynamo.Admin), t.tag)
	dynamo.Handle(s, changing(dynamoDB+"UntagResource", dynamo.Admin), t.untag)
	dynamo.Handle(s, viewing(dynamoDB+"ListTagsOfResource", dynamo.Describe), t.listTags)
	dynamo.Handle(s, changing(dynamoDB+"UpdateTimeToLive", dynamo.Admin), t.updateTimeToLive)
	dynamo.Handle(s, viewing(dynamoDB+"DescribeTimeToLive", dynamo.Describe), t.describeTimeToLive)
	dynamo.Handle(s, changing(heatsink+"PrepareTable", dynamo.Admin), t.prepare)
}

func (t tableCalls) find(ctx context.Context, name string) (*wire.Table, error) {
	table, err := t.Control().DescribeTable(ctx, &wire.TableName{Name: name})
	if status.Code(err) == codes.NotFound {
		return nil, status.Error(codes.NotFound, "Requested resource not found: Table: "+name+" not found")
	}
	return table, err
}

func (t tableCalls) create(ctx context.Context, scope dynamo.Scope, in *request.CreateTable) (any, error) {
	table, err := in.Build()
	if err != nil {
		return nil, err
	}
	table.CreatedBy = scope.Caller.Id
	if table, err = t.Control().CreateTable(ctx, table); err != nil {
		return nil, err
	}
	forgetEarlier(t, table)
	return object{"TableDescription": description(table)}, nil
}

// forgetEarlier drops whatever table had the name before this one was made. The answer to a late copy may be of one that is itself gone.
func forgetEarlier(b dynamo.Backend, made *wire.Table) {
	if known := b.KnownTable([]byte(made.Name)); known != nil && known.Meta().Id != made.Id && made.Status != wire.Table_DELETING {
		b.Forget(made.Name, known.Meta().Id)
	}
}

// A change is a call whose effect depends on the table as it is.
type change interface {
	Check() error
	Build(*wire.Table) (*wire.TableUpdate, error)
}

func (t tableCalls) change(ctx context.Context, scope dynamo.Scope, in change) (*wire.Table, error) {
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

func (t tableCalls) update(ctx context.Context, scope dynamo.Scope, in *request.UpdateTable) (any, error) {
	table, err := t.change(ctx, scope, in)
	if err != nil {
		return nil, err
	}
	return object{"TableDescription": description(table)}, nil
}

func (t tableCalls) delete(ctx context.Context, scope dynamo.Scope, _ *request.OnTable) (any, error) {
	table, err := t.Control().DeleteTable(ctx, &wire.TableName{Name: scope.Table})
	if err != nil {
		return nil, err
	}
	t.Forget(scope.Table, table.Id)
	return object{"TableDescription": description(table)}, nil
}

func (t tableCalls) describe(ctx context.Context, scope dynamo.Scope, _ *request.OnTable) (any, error) {
	table, err := t.find(ctx, scope.Table)
	if err != nil {
		return nil, err
	}
	return object{"Table": description(table)}, nil
}

// list shows a key only the tables that its patterns match. Every key has one at least.
func (t tableCalls) list(ctx context.Context, scope dynamo.Scope, in *request.ListTables) (any, error) {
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
		return object{"TableNames": names, "LastEvaluatedTableName": names[len(names)-1]}, nil
	}
	return object{"TableNames": names}, nil
}

func (t tableCalls) tag(ctx context.Context, scope dynamo.Scope, in *struct {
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
	return object{}, err
}

func (t tableCalls) untag(ctx context.Context, scope dynamo.Scope, in *struct {
	request.OnResource
	TagKeys []string
}) (any, error) {
	if err := request.CheckTagKeys(in.TagKeys); err != nil {
		return nil, err
	}
	_, err := t.Control().UpdateTable(ctx, &wire.TableUpdate{Name: scope.Table, RemoveTags: in.TagKeys, By: scope.Caller.Id})
	return object{}, err
}

func (t tableCalls) listTags(ctx context.Context, scope dynamo.Scope, _ *request.OnResource) (any, error) {
	table, err := t.find(ctx, scope.Table)
	tags := []request.Tag{}
	for _, key := range slices.Sorted(maps.Keys(table.GetTags())) {
		tags = append(tags, request.Tag{Key: key, Value: new(table.Tags[key])})
	}
	return object{"Tags": tags}, err
}

func (t tableCalls) updateTimeToLive(ctx context.Context, scope dynamo.Scope, in *request.UpdateTimeToLive) (any, error) {
	_, err := t.change(ctx, scope, in)
	return object{"TimeToLiveSpecification": in.TimeToLiveSpecification}, err
}

// describeTimeToLive gives no answer while some partition may be expiring items by a time to live that the catalog has missed.
func (t tableCalls) describeTimeToLive(ctx context.Context, scope dynamo.Scope, _ *request.OnTable) (any, error) {
	// After a founding of the catalog, the nodes take about a second to report. A longer wait would hold up the caller's other calls.
	const tries, pause = 12, 250 * time.Millisecond
	for range tries {
		table, err := t.find(ctx, scope.Table)
		if !table.GetUnsure() {
			return object{"TimeToLiveDescription": timeToLive(table)}, err
		}
		wait.For(ctx, pause)
	}
	return nil, status.Error(codes.Unavailable, "control can't be sure of the table's time to live until it has heard from the leader of each partition")
}
