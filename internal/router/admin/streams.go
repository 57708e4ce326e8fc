package admin

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/wire"
)

// controlPatience is how long DescribeStream waits for control, if the router knows the stream.
const controlPatience = 2 * time.Second

// streamCalls find a table's streams, and places in them. GetRecords is in package dynamo, with the calls for items.
type streamCalls struct{ dynamo.Backend }

func (s streamCalls) addTo(door *dynamo.Server) {
	dynamo.Handle(door, viewing(dynamo.Streams+"ListStreams", dynamo.Anyone), s.list)
	dynamo.Handle(door, viewing(dynamo.Streams+"DescribeStream", dynamo.Describe), s.describe)
	dynamo.Handle(door, viewing(dynamo.Streams+"GetShardIterator", dynamo.Read), s.iterator)
}

// list shows a key only the streams of the tables that its patterns match.
func (s streamCalls) list(ctx context.Context, scope dynamo.Scope, in *request.ListStreams) (any, error) {
	list, err := in.Build()
	if err != nil {
		return nil, err
	}
	tables, err := s.tablesToList(ctx, scope, list)
	if err != nil {
		return nil, err
	}
	streams := []object{}
	for _, table := range tables {
		for _, found := range table.Streams.GetAll() {
			label := request.StreamLabel(found)
			switch {
			case table.Name < list.AfterTable || table.Name == list.AfterTable && label <= list.AfterLabel:
			case len(streams) == list.Limit:
				return object{"Streams": streams, "LastEvaluatedStreamArn": streams[len(streams)-1]["StreamArn"]}, nil
			default:
				streams = append(streams, object{"StreamArn": request.StreamARN(table.Name, found), "StreamLabel": label, "TableName": table.Name})
			}
		}
	}
	return object{"Streams": streams}, nil
}

// tablesToList returns enough to fill the page, and to show whether another follows.
func (s streamCalls) tablesToList(ctx context.Context, scope dynamo.Scope, list request.StreamListing) ([]*wire.Table, error) {
	if list.Table != "" {
		if err := dynamo.Authorize(scope.Caller, dynamo.Describe, list.Table); err != nil {
			return nil, err
		}
		table, err := tableCalls(s).find(ctx, list.Table)
		return []*wire.Table{table}, err
	}
	page, err := s.Control().ListTables(ctx, &wire.ListTablesRequest{
		WithStreams: true, Patterns: scope.Caller.Tables, After: justBefore(list.AfterTable), Limit: uint32(list.Limit) + 2,
	})
	return page.GetTables(), err
}

// justBefore returns text that sorts between a table's name and every name before it.
func justBefore(name string) string {
	if name == "" {
		return ""
	}
	return name[:len(name)-1] + string(rune(name[len(name)-1]-1)) + "~"
}

// known returns the table as this router has last heard of it, or nil.
func (s streamCalls) known(name string) *wire.Table {
	if table := s.KnownTable([]byte(name)); table != nil {
		return table.Latest()
	}
	return nil
}

func (s streamCalls) find(ctx context.Context, name string, in request.OnStream) (*wire.Table, *wire.Stream, error) {
	table, err := s.Control().DescribeTable(ctx, &wire.TableName{Name: name})
	switch found := in.In(table); {
	case found != nil:
		return table, found, nil
	case table.GetUnsure():
		return nil, nil, errStreamUnsure
	case err == nil || status.Code(err) == codes.NotFound:
		return nil, nil, status.Error(codes.NotFound, "Requested resource not found: Stream: "+in.StreamArn+" not found")
	}
	return nil, nil, err
}

// Consumers take a stream or a shard that isn't found for one that has ended, so that is never said on a guess.
var errStreamUnsure = status.Error(codes.Unavailable, "the catalog may be an old copy, so control can't be sure of the table's streams until it has heard from the leader of each partition")

// describe falls back on what the router knows, so that a consumer can start while control is down. That may lack the newest shards.
func (s streamCalls) describe(ctx context.Context, scope dynamo.Scope, in *request.DescribeStream) (any, error) {
	limit, err := in.Check()
	if err != nil {
		return nil, err
	}
	known := s.known(scope.Table)
	if in.In(known) != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, controlPatience)
		defer cancel()
	}
	table, found, err := s.find(ctx, scope.Table, in.OnStream)
	if err != nil {
		if table, found = known, in.In(known); found == nil || status.Code(err) == codes.NotFound {
			return nil, err
		}
	}
	d := with(object{
		"StreamArn": request.StreamARN(table.Name, found), "StreamLabel": request.StreamLabel(found), "StreamStatus": found.Status.String(),
		"StreamViewType": found.View.String(), "CreationRequestDateTime": epochSeconds(found.CreatedMs),
	}, description(table), "TableName", "KeySchema")
	shards := []shardDescription{}
	for shard := range shardsOf(found) {
		if table.Status == wire.Table_CREATING { // none can be read yet
			break
		} else if len(shards) == limit && shard.matches(in) {
			d["LastEvaluatedShardId"] = shards[limit-1].ShardId
			break
		} else if shard.matches(in) {
			shards = append(shards, shard)
		}
	}
	d["Shards"] = shards
	return object{"StreamDescription": d}, nil
}

type shardDescription struct {
	ShardId             string
	ParentShardId       string `json:",omitempty"`
	SequenceNumberRange struct {
		StartingSequenceNumber string
		EndingSequenceNumber   string `json:",omitempty"`
	}
}

func (d *shardDescription) matches(in *request.DescribeStream) bool {
	return d.ShardId > in.ExclusiveStartShardId && (in.ShardFilter == nil || in.ShardFilter.ShardId == d.ParentShardId)
}

// shardsOf yields a stream's shards in the order of their IDs. One is shown as closed only once every partition has left its era,
// since a consumer that begins at LATEST passes over those that are. Its children are listed at once: it may end before then, and
// its consumers must find them.
func shardsOf(s *wire.Stream) iter.Seq[shardDescription] {
	return func(yield func(shardDescription) bool) {
		for i, era := range s.Eras {
			for index := range era.Shards {
				d := shardDescription{ShardId: stream.ShardID(era, index)}
				if i > 0 {
					d.ParentShardId = stream.ShardID(s.Eras[i-1], stream.Parent(s.Eras[i-1], era, index))
				}
				starting, ending := stream.ShardOf(era, index).Sequences()
				if d.SequenceNumberRange.StartingSequenceNumber = starting; era.EndedStampMs != 0 {
					d.SequenceNumberRange.EndingSequenceNumber = ending
				}
				if !yield(d) {
					return
				}
			}
		}
	}
}

func (s streamCalls) iterator(ctx context.Context, scope dynamo.Scope, in *request.GetShardIterator) (any, error) {
	if err := in.Check(); err != nil {
		return nil, err
	}
	meta, it, err := s.findShard(ctx, scope.Table, in)
	if err != nil {
		return nil, err
	}
	switch in.ShardIteratorType {
	case request.TrimHorizon:
		it.Oldest = true
	case request.AtTimestamp:
		us := min(s.Dates().StreamTimestamp(meta, in.TimestampUs(stream.LastTimestamp)), stream.LastTimestamp)
		it.Oldest, it.After = true, stream.Through(max(us, 1)-1)
	case request.AtSequence, request.AfterSequence:
		var ok bool
		if it.After, ok = it.ParseSequence(*in.SequenceNumber); !ok {
			return nil, item.Invalid("Invalid SequenceNumber for the shard: it is not one of " + in.ShardId)
		}
		if in.ShardIteratorType == request.AtSequence {
			it.After = stream.Before(it.After)
		}
	}
	if it, err = dynamo.Seek(s, meta.Name, it, in.ShardIteratorType == request.Latest); err != nil {
		return nil, err
	}
	return object{"ShardIterator": it.Token(meta)}, nil
}

// findShard needs control only for a shard that the router hasn't heard of, since none ever changes.
func (s streamCalls) findShard(ctx context.Context, name string, in *request.GetShardIterator) (table *wire.Table, _ stream.Iterator, err error) {
	table = s.known(name)
	found := in.In(table)
	era, index := stream.Find(found, in.ShardId)
	if era == nil {
		if table, found, err = s.find(ctx, name, in.OnStream); err != nil {
			return nil, stream.Iterator{}, err
		}
		era, index = stream.Find(found, in.ShardId)
	}
	switch {
	case era != nil:
		return table, stream.Iterator{Table: table.Id, View: found.View, Shard: stream.ShardOf(era, index)}, nil
	case table.Unsure:
		return nil, stream.Iterator{}, errStreamUnsure
	}
	return nil, stream.Iterator{}, status.Error(codes.NotFound, "Requested resource not found: Shard does not exist")
}

// describeStreams adds what a table's description says of them.
func describeStreams(d object, table *wire.Table) {
	if latest := table.Streams.Latest(); latest != nil {
		d["LatestStreamArn"], d["LatestStreamLabel"] = request.StreamARN(table.Name, latest), request.StreamLabel(latest)
	}
	if enabled := table.Streams.Enabled(); enabled != nil {
		d["StreamSpecification"] = request.SpecificationOf(enabled)
	}
}
