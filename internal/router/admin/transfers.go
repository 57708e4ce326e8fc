package admin

import (
	"context"
	"encoding/json"
	"maps"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/itemfile"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// transferCalls are DynamoDB's calls about exports and imports. Control decides them all.
type transferCalls struct{ dynamo.Backend }

func (t transferCalls) addTo(s *dynamo.Server) {
	dynamo.Handle(s, changing(dynamoDB+"ExportTableToPointInTime", dynamo.Admin), t.export)
	dynamo.Handle(s, viewing(dynamoDB+"DescribeExport", dynamo.Describe), t.describeExport)
	dynamo.Handle(s, viewing(dynamoDB+"ListExports", dynamo.Anyone), t.listExports)
	dynamo.Handle(s, changing(dynamoDB+"ImportTable", dynamo.Admin), t.importTable)
	dynamo.Handle(s, viewing(dynamoDB+"DescribeImport", dynamo.Describe), t.describeImport)
	dynamo.Handle(s, viewing(dynamoDB+"ListImports", dynamo.Anyone), t.listImports)
}

var (
	aboutNewExport = errorKinds{
		codes.NotFound: "TableNotFoundException", codes.FailedPrecondition: "ExportConflictException",
		codes.OutOfRange: "InvalidExportTimeException", codes.Unimplemented: "PointInTimeRecoveryUnavailableException",
	}
	// Only control of release 0.4 lacks the calls.
	aboutNewImport = errorKinds{codes.FailedPrecondition: "ImportConflictException", codes.Unimplemented: "UnknownOperationException"}
	aboutExport    = errorKinds{codes.NotFound: "ExportNotFoundException", codes.Unimplemented: "ExportNotFoundException"}
	aboutImport    = errorKinds{codes.NotFound: "ImportNotFoundException", codes.Unimplemented: "ImportNotFoundException"}
)

func (t transferCalls) export(ctx context.Context, scope dynamo.Scope, in *request.ExportTableToPointInTime) (any, error) {
	export, err := in.Build(scope.Table)
	if err == nil {
		export, err = t.Control().StartTransfer(ctx, &wire.TransferRequest{Transfer: export, By: scope.Caller.Id})
	}
	if err != nil {
		return nil, aboutNewExport.explain(err)
	}
	return object{"ExportDescription": exportDescription(export)}, nil
}

func (t transferCalls) importTable(ctx context.Context, scope dynamo.Scope, in *request.ImportTable) (any, error) {
	wanted, err := in.Build()
	if err != nil {
		return nil, err
	}
	wanted.By = scope.Caller.Id
	begun, err := t.Control().StartTransfer(ctx, wanted)
	if err != nil {
		return nil, aboutNewImport.explain(err)
	}
	if begun.Status == wire.Transfer_IN_PROGRESS {
		forgetEarlier(t, &wire.Table{Name: begun.Table, Id: begun.TableId})
	}
	return object{"ImportTableDescription": importDescription(begun)}, nil
}

func (t transferCalls) describeExport(ctx context.Context, _ dynamo.Scope, in *request.OnExport) (any, error) {
	name, _ := request.TransferName(wire.Transfer_EXPORT, in.ExportArn) // Handle has checked it
	found, err := t.Control().DescribeTransfer(ctx, name)
	if err != nil {
		return nil, aboutExport.explain(err)
	}
	return object{"ExportDescription": exportDescription(found)}, nil
}

func (t transferCalls) describeImport(ctx context.Context, _ dynamo.Scope, in *request.OnImport) (any, error) {
	name, _ := request.TransferName(wire.Transfer_IMPORT, in.ImportArn)
	found, err := t.Control().DescribeTransfer(ctx, name)
	if err != nil {
		return nil, aboutImport.explain(err)
	}
	return object{"ImportTableDescription": importDescription(found)}, nil
}

func (t transferCalls) listExports(ctx context.Context, scope dynamo.Scope, in *struct {
	request.ListTransfers
	MaxResults *int64
}) (any, error) {
	wanted, err := in.Build(wire.Transfer_EXPORT, "MaxResults", in.MaxResults)
	if err != nil {
		return nil, err
	}
	return t.list(ctx, scope, wanted, "ExportSummaries", func(export *wire.Transfer) object {
		return with(object{}, exportDescription(export), "ExportArn", "ExportStatus", "ExportType")
	})
}

func (t transferCalls) listImports(ctx context.Context, scope dynamo.Scope, in *struct {
	request.ListTransfers
	PageSize *int64
}) (any, error) {
	wanted, err := in.Build(wire.Transfer_IMPORT, "PageSize", in.PageSize)
	if err != nil {
		return nil, err
	}
	return t.list(ctx, scope, wanted, "ImportSummaryList", func(found *wire.Transfer) object {
		return with(object{}, importDescription(found), "ImportArn", "ImportStatus", "TableArn", "S3BucketSource", "InputFormat", "StartTime", "EndTime")
	})
}

// list shows a key only those of tables that its patterns match.
func (t transferCalls) list(ctx context.Context, scope dynamo.Scope, wanted *wire.ListTransfersRequest, field string, summary func(*wire.Transfer) object) (any, error) {
	wanted.Patterns = scope.Caller.Tables
	page, err := t.Control().ListTransfers(ctx, wanted)
	if err != nil && status.Code(err) != codes.Unimplemented {
		return nil, err
	}
	summaries := []object{}
	for _, found := range page.GetTransfers() {
		summaries = append(summaries, summary(found))
	}
	if page.GetMore() {
		return object{field: summaries, "NextToken": request.NextToken(page.Transfers[len(summaries)-1].Id)}, nil
	}
	return object{field: summaries}, nil
}

// transferDescription begins with the request's own parameters.
func transferDescription(t *wire.Transfer) object {
	d := object{}
	_ = json.Unmarshal(t.Request, &d) // a router encoded it
	dropEmpty(d)
	d["TableArn"], d["TableId"], d["StartTime"] = t.TableArn, request.TableID(t.TableId), epochSeconds(t.StartedMs)
	if t.EndedMs != 0 {
		d["EndTime"] = epochSeconds(t.EndedMs)
	}
	if t.FailureCode != "" {
		d["FailureCode"], d["FailureMessage"] = t.FailureCode, t.Failure
	} else if t.Failure != "" {
		d["Problem"] = t.Failure
	}
	return d
}

// dropEmpty removes the parameters that weren't given, at any depth.
func dropEmpty(value any) {
	switch value := value.(type) {
	case object:
		maps.DeleteFunc(value, func(_ string, member any) bool {
			dropEmpty(member)
			return member == nil || member == ""
		})
	case []any:
		for _, element := range value {
			dropEmpty(element)
		}
	}
}

func exportDescription(t *wire.Transfer) object {
	d := transferDescription(t)
	d["ExportArn"], d["ExportStatus"], d["ExportFormat"], d["ExportType"] = t.ARN(), t.Status.String(), t.Format.String(), "FULL_EXPORT"
	var at any
	if t.EarliestSecond() != 0 {
		at = t.EarliestSecond()
	}
	if t.FromS == 0 {
		d["ExportTime"] = at
	} else {
		d["ExportType"] = "INCREMENTAL_EXPORT"
		d["IncrementalExportSpecification"] = object{"ExportFromTime": t.FromS, "ExportToTime": at, "ExportViewType": t.View()}
	}
	if t.Status == wire.Transfer_COMPLETED {
		d["ExportManifest"], d["ItemCount"], d["BilledSizeBytes"] = t.ExportKey(itemfile.SummaryName), t.Items, t.Bytes
	}
	dropEmpty(d)
	return d
}

func importDescription(t *wire.Transfer) object {
	d := transferDescription(t)
	d["ImportArn"], d["ImportStatus"], d["InputCompressionType"] = t.ARN(), t.Status.String(), t.Compression.String()
	d["ProcessedItemCount"], d["ProcessedSizeBytes"], d["ErrorCount"], d["ImportedItemCount"] = t.Items+t.Errors, t.Bytes, t.Errors, 0
	if t.HasFilledItsTable() {
		d["ImportedItemCount"] = t.Items
	}
	return d
}
