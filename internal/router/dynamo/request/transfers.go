package request

import (
	"cmp"
	"encoding/json"
	"regexp"
	"strings"

	"heatsink/internal/data/item"
	"heatsink/internal/data/itemfile"
	"heatsink/internal/rpc/wire"
)

const maxPrefix, maxTransferToken, maxTransfersListed = 1024, 256, 25

var validBucket = regexp.MustCompile(`^[\w.-]{1,255}$`)

// newTransfer checks what exports and imports have in common. The whole request is kept, to be shown again.
func newTransfer(broken *violations, kind wire.Transfer_Kind, table, bucket, prefix, token string, whole any) *wire.Transfer {
	if bucket == "" {
		broken.missing("S3Bucket")
	} else if !validBucket.MatchString(bucket) {
		broken.add("S3Bucket", bucket, "satisfy regular expression pattern: "+validBucket.String())
	}
	broken.length("S3Prefix", prefix, len(prefix), 0, maxPrefix)
	broken.length("ClientToken", token, len(token), 0, maxTransferToken)
	request, _ := json.Marshal(whole) // it has just been decoded
	return &wire.Transfer{Kind: kind, Table: table, TableArn: ARNPrefix + table, Bucket: bucket, Prefix: prefix, ClientToken: token, Request: request}
}

// ExportTableToPointInTime is the call of that name. Times are in seconds since 1970.
type ExportTableToPointInTime struct {
	TableArn                          *string
	S3Bucket, S3BucketOwner, S3Prefix string
	S3SseAlgorithm, S3SseKmsKeyId     string
	ClientToken                       string
	ExportFormat, ExportType          string
	ExportTime                        *float64
	IncrementalExportSpecification    *struct {
		ExportFromTime, ExportToTime *float64
		ExportViewType               string
	}
}

// Table returns the name of the table that is to be exported.
func (r *ExportTableToPointInTime) Table() (string, error) {
	if r.TableArn == nil {
		var broken violations
		broken.missing("TableArn")
		return "", broken.err()
	}
	return tableName(*r.TableArn)
}

// Build returns the export that is asked for.
func (r *ExportTableToPointInTime) Build(table string) (*wire.Transfer, error) {
	second := func(at *float64) int64 {
		if at == nil {
			return 0
		}
		return int64(min(max(*at, 1), lastSecond))
	}
	var broken violations
	t := newTransfer(&broken, wire.Transfer_EXPORT, table, r.S3Bucket, r.S3Prefix, r.ClientToken, r)
	format, increment := cmp.Or(r.ExportFormat, "DYNAMODB_JSON"), r.IncrementalExportSpecification
	broken.enum("ExportFormat", format, []string{"DYNAMODB_JSON", "ION"})
	broken.enum("ExportType", cmp.Or(r.ExportType, "FULL_EXPORT"), []string{"FULL_EXPORT", "INCREMENTAL_EXPORT"})
	broken.enum("S3SseAlgorithm", cmp.Or(r.S3SseAlgorithm, "AES256"), []string{"AES256", "KMS"})
	t.Format, t.AtS = wire.Transfer_Format(wire.Transfer_Format_value[format]), second(r.ExportTime)
	if increment != nil {
		view := cmp.Or(increment.ExportViewType, "NEW_AND_OLD_IMAGES")
		broken.enum("incrementalExportSpecification.exportViewType", view, []string{"NEW_IMAGE", "NEW_AND_OLD_IMAGES"})
		t.FromS, t.AtS, t.OldImages = second(increment.ExportFromTime), second(increment.ExportToTime), view != "NEW_IMAGE"
	}
	switch err := broken.err(); {
	case err != nil:
		return nil, err
	case r.S3SseAlgorithm != "" || r.S3SseKmsKeyId != "":
		return nil, Unsupported("S3SseAlgorithm and S3SseKmsKeyId: an export is encrypted as its bucket is")
	case (increment != nil) != (r.ExportType == "INCREMENTAL_EXPORT"):
		return nil, item.Invalid("Invalid Request: IncrementalExportSpecification must be given if, and only if, ExportType is INCREMENTAL_EXPORT")
	case increment != nil && (r.ExportTime != nil || t.FromS == 0):
		return nil, item.Invalid("Invalid Request: An incremental export takes ExportFromTime, and no ExportTime")
	case t.AtS != 0 && t.AtS <= t.FromS:
		return nil, item.Invalid("Invalid Request: ExportToTime must be at least a second after ExportFromTime")
	}
	return t, nil
}

// ImportTable is the call of that name.
type ImportTable struct {
	ClientToken                       string
	S3BucketSource                    struct{ S3Bucket, S3BucketOwner, S3KeyPrefix string }
	InputFormat, InputCompressionType string
	InputFormatOptions                *struct {
		Csv *struct {
			Delimiter  string
			HeaderList []string
		}
	}
	TableCreationParameters *struct {
		TableName              *string
		KeySchema              []KeySchemaElement
		AttributeDefinitions   []AttributeDefinition
		BillingMode            string
		ProvisionedThroughput  *ProvisionedThroughput
		OnDemandThroughput     *OnDemandThroughput
		SSESpecification       *SSESpecification
		GlobalSecondaryIndexes []GlobalIndex
	}
}

func (r *ImportTable) creation() *CreateTable {
	p := r.TableCreationParameters
	if p == nil {
		return new(CreateTable)
	}
	return &CreateTable{
		TableName: p.TableName, KeySchema: p.KeySchema, AttributeDefinitions: p.AttributeDefinitions, GlobalSecondaryIndexes: p.GlobalSecondaryIndexes,
		settings: settings{BillingMode: p.BillingMode, ProvisionedThroughput: p.ProvisionedThroughput, OnDemandThroughput: p.OnDemandThroughput, SSESpecification: p.SSESpecification},
	}
}

// Table returns the new table's name.
func (r *ImportTable) Table() (string, error) { return r.creation().Table() }

// Build returns the import that is asked for, and its table.
func (r *ImportTable) Build() (*wire.TransferRequest, error) {
	table, err := r.creation().Build()
	if err != nil {
		return nil, err
	}
	var broken violations
	t := newTransfer(&broken, wire.Transfer_IMPORT, table.Name, r.S3BucketSource.S3Bucket, r.S3BucketSource.S3KeyPrefix, r.ClientToken, r)
	broken.enum("InputFormat", r.InputFormat, []string{"DYNAMODB_JSON", "ION", "CSV"})
	broken.enum("InputCompressionType", cmp.Or(r.InputCompressionType, "NONE"), []string{"GZIP", "ZSTD", "NONE"})
	t.Format, t.Compression = wire.Transfer_Format(wire.Transfer_Format_value[r.InputFormat]), wire.Transfer_Compression(wire.Transfer_Compression_value[r.InputCompressionType])
	if options := r.InputFormatOptions; options != nil && options.Csv != nil {
		t.CsvDelimiter, t.CsvHeader = options.Csv.Delimiter, options.Csv.HeaderList
		broken.enum("inputFormatOptions.csv.delimiter", cmp.Or(t.CsvDelimiter, ","), strings.Split(",;:|\t ", ""))
		if t.Format != wire.Transfer_CSV {
			err = item.Invalid("Invalid Request: InputFormatOptions are only for the InputFormat CSV")
		}
	}
	return &wire.TransferRequest{Transfer: t, Table: table}, cmp.Or(broken.err(), err, itemfile.CheckHeader(t.CsvHeader))
}

// TransferName returns what an ARN names.
func TransferName(kind wire.Transfer_Kind, arn string) (*wire.TransferName, error) {
	resource, _ := nameInARN(arn)
	table, id, ok := strings.Cut(resource, "/"+kind.Word()+"/")
	if !ok || checkTableName(table) != nil {
		return nil, item.Invalidf("Invalid ARN of an %s", kind.Word())
	}
	return &wire.TransferName{Kind: kind, Table: table, Id: id}, nil
}

// OnExport is the part of a call that names an export. The rights to one are those to its table's name.
type OnExport struct{ ExportArn string }

// Table returns the name of the table that was exported.
func (r OnExport) Table() (string, error) {
	name, err := TransferName(wire.Transfer_EXPORT, r.ExportArn)
	return name.GetTable(), err
}

// OnImport is OnExport for an import.
type OnImport struct{ ImportArn string }

// Table returns the name of the table that it made.
func (r OnImport) Table() (string, error) {
	name, err := TransferName(wire.Transfer_IMPORT, r.ImportArn)
	return name.GetTable(), err
}

// ListTransfers is what ListExports and ListImports share.
type ListTransfers struct{ TableArn, NextToken string }

// Build takes the most that a page may have, which the two calls name differently.
func (r ListTransfers) Build(kind wire.Transfer_Kind, param string, limit *int64) (list *wire.ListTransfersRequest, err error) {
	most := *cmp.Or(limit, new(int64(maxTransfersListed)))
	var broken violations
	broken.between(param, most, 1, maxTransfersListed)
	list = &wire.ListTransfersRequest{Kind: kind, Limit: uint32(most), Before: strings.TrimRight(r.NextToken, "=")}
	if r.TableArn != "" {
		list.Table, err = tableName(r.TableArn)
	}
	return list, cmp.Or(broken.err(), err)
}

// NextToken returns that of a page which ends at the ID. It is padded, since SDKs want an import's to have 112 characters.
func NextToken(id string) string { return id + strings.Repeat("=", 112-len(id)) }
