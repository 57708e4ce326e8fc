package backup

import (
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/klauspost/compress/zstd"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/backup/bucket/buckettest"
	"heatsink/internal/cli/cluster"
)

// transferring returns the configuration of a cluster that has the folder as the bucket "exports", and any others.
func transferring(t *testing.T, others ...string) (dir string, _ cluster.Config) {
	_, cfg := inFolder(t)
	cfg, dir = recovering(cfg.Backups), filepath.Join(t.TempDir(), "exports")
	url, err := bucket.FolderURL(dir)
	check(t, err)
	cfg.Flags[cluster.Control] = append(cfg.Flags[cluster.Control], "--exports", strings.Join(append(others, url), ","))
	return dir, cfg
}

func (s site) startExport(in dynamodb.ExportTableToPointInTimeInput) (*dynamodb.ExportTableToPointInTimeOutput, error) {
	in.TableArn = s.describe("players").TableArn
	if in.S3Bucket == nil {
		in.S3Bucket = new("exports")
	}
	return s.db.ExportTableToPointInTime(s.ctx, &in)
}

func (s site) exported(started *dynamodb.ExportTableToPointInTimeOutput, err error) (d *types.ExportDescription) {
	s.t.Helper()
	check(s.t, err)
	s.await("the export has ended", func() bool {
		out, err := s.db.DescribeExport(s.ctx, &dynamodb.DescribeExportInput{ExportArn: started.ExportDescription.ExportArn})
		check(s.t, err)
		d = out.ExportDescription
		return d.ExportStatus != "IN_PROGRESS"
	})
	return d
}

// importInto returns a call that makes a table like createTable's, with a global index on the number n.
func importInto(table, bucket, prefix string, format types.InputFormat, compression types.InputCompressionType) *dynamodb.ImportTableInput {
	return &dynamodb.ImportTableInput{
		S3BucketSource: &types.S3BucketSource{S3Bucket: &bucket, S3KeyPrefix: &prefix}, InputFormat: format, InputCompressionType: compression,
		TableCreationParameters: &types.TableCreationParameters{
			TableName: &table, BillingMode: "PAY_PER_REQUEST",
			AttributeDefinitions: []types.AttributeDefinition{
				{AttributeName: new("pk"), AttributeType: "S"}, {AttributeName: new("sk"), AttributeType: "N"}, {AttributeName: new("n"), AttributeType: "N"},
			},
			KeySchema: []types.KeySchemaElement{{AttributeName: new("pk"), KeyType: "HASH"}, {AttributeName: new("sk"), KeyType: "RANGE"}},
			GlobalSecondaryIndexes: []types.GlobalSecondaryIndex{{
				IndexName: new("by-n"), KeySchema: []types.KeySchemaElement{{AttributeName: new("n"), KeyType: "HASH"}}, Projection: &types.Projection{ProjectionType: "KEYS_ONLY"},
			}},
		},
	}
}

func (s site) imported(started *dynamodb.ImportTableOutput, err error) (d *types.ImportTableDescription) {
	s.t.Helper()
	check(s.t, err)
	s.await("the import has ended", func() bool {
		out, err := s.db.DescribeImport(s.ctx, &dynamodb.DescribeImportInput{ImportArn: started.ImportTableDescription.ImportArn})
		check(s.t, err)
		d = out.ImportTableDescription
		return d.ImportStatus != "IN_PROGRESS"
	})
	return d
}

func dataOf(export *types.ExportDescription) string {
	return path.Dir(*export.ExportManifest) + "/data/"
}

func ofEveryType() attributes {
	item := key("every type", 1)
	maps.Copy(item, attributes{
		"n": number(-7), "it's": &types.AttributeValueMemberS{Value: "\"é\n\\😀"}, "null": &types.AttributeValueMemberNULL{Value: true},
		"b": &types.AttributeValueMemberB{Value: []byte{0, 255}}, "ss": &types.AttributeValueMemberSS{Value: []string{"a", "b"}},
		"ns": &types.AttributeValueMemberNS{Value: []string{"0.001", "2"}}, "bs": &types.AttributeValueMemberBS{Value: [][]byte{{1}}},
		"l": &types.AttributeValueMemberL{Value: []types.AttributeValue{&types.AttributeValueMemberM{Value: attributes{"t": &types.AttributeValueMemberBOOL{Value: true}}}}},
	})
	return item
}

func TestAnExportIsImportedAgainUnchangedThroughFaults(t *testing.T) {
	t.Parallel()
	dir, cfg := transferring(t, buckettest.S3(t))
	cfg.Controls, cfg.Nodes, cfg.Flags[cluster.Node] = 3, 4, []string{"--backup-rate=1"}
	s := start(t, cfg)
	s.createTable("players", 9)
	s.fill("players", profiles(0, 500))
	s.turnOnRecovery("players")
	s.fill("players", append(profiles(400, 3000), ofEveryType()))
	want := s.scan("players")

	fail := func(node int) {
		s.Members(cluster.Node)[node].Kill()
		s.restartElectedControl()
		check(t, s.Members(cluster.Node)[node].Start())
	}
	asJSON, err := s.startExport(dynamodb.ExportTableToPointInTimeInput{S3Prefix: new("nightly/")}) // without a time, it has every write so far
	check(t, err)
	asIon, err := s.startExport(dynamodb.ExportTableToPointInTimeInput{S3Bucket: new("vault"), ExportFormat: "ION"})
	check(t, err)
	s.awaitRestorable(*asJSON.ExportDescription.ExportTime, "players")
	fail(0)
	inFolder, inBucket := s.exported(asJSON, nil), s.exported(asIon, nil)
	if inFolder.ExportStatus != "COMPLETED" || inBucket.ExportStatus != "COMPLETED" || *inFolder.ItemCount != int64(len(want)) {
		t.Fatalf("the exports have ended as %+v and %+v", inFolder, inBucket)
	}

	fromJSON, err := s.db.ImportTable(s.ctx, importInto("from-json", "exports", dataOf(inFolder), "DYNAMODB_JSON", "GZIP"))
	check(t, err)
	fromIon, err := s.db.ImportTable(s.ctx, importInto("from-ion", "vault", "", "ION", "GZIP"))
	check(t, err)
	fail(1)
	for table, started := range map[string]*dynamodb.ImportTableOutput{"from-json": fromJSON, "from-ion": fromIon} {
		d := s.imported(started, nil)
		if made := s.describe(table); d.ImportStatus != "COMPLETED" || d.ImportedItemCount != int64(len(want)) || made.TableStatus == "CREATING" || made.RestoreSummary != nil || *made.TableId != *d.TableId {
			t.Fatalf("the import has ended as %+v, and its table is %+v", d, made)
		}
		s.holds(table, want)
		s.fill(table, profiles(0, 1)) // it takes writes at once
	}
	s.command("import", "by-command", filepath.Join(dir, "nightly"), "--partition-key=pk:S", "--sort-key=sk:N") // which checks the manifests too
	s.holds("by-command", want)
}

func gunzip(t *testing.T, file string) []byte {
	zipped, err := os.ReadFile(file)
	check(t, err)
	r, err := gzip.NewReader(bytes.NewReader(zipped))
	check(t, err)
	text, err := io.ReadAll(r)
	check(t, err)
	return text
}

func TestAnExportHoldsItsTimeAndStaysInItsPlace(t *testing.T) {
	t.Parallel()
	dir, cfg := transferring(t)
	s := start(t, cfg)
	type export = dynamodb.ExportTableToPointInTimeInput
	s.createTable("players", 2)
	s.fails("PointInTimeRecoveryUnavailableException")(s.startExport(export{}))
	put := func(player string, n int64) {
		item := key(player, 0)
		item["n"] = number(n)
		s.fill("players", []attributes{item})
	}
	remove := func(player string) {
		_, err := s.db.DeleteItem(s.ctx, &dynamodb.DeleteItemInput{TableName: new("players"), Key: key(player, 0)})
		check(t, err)
	}
	put("same", 1)
	put("changed", 1)
	s.turnOnRecovery("players")
	put("deleted", 1)
	from := s.nextSecond()
	put("changed", 2)
	put("changed", 3)
	put("new", 1)
	put("came and went", 1)
	remove("came and went")
	remove("deleted")
	to := s.nextSecond()
	put("later", 1)

	for _, prefix := range []string{"..", "../x", "a/../../x", "/etc", "a//b", `a\..`} {
		s.fails("ValidationException")(s.startExport(export{S3Prefix: &prefix}))
		s.fails("ValidationException")(s.db.ImportTable(s.ctx, importInto("copy", "exports", prefix, "CSV", "")))
	}
	s.fails("ValidationException")(s.startExport(export{S3Prefix: new("nightly/AWSDynamoDB/another/data")})) // S32
	s.fails("ValidationException")(s.startExport(export{S3Bucket: new("unlisted")}))
	s.fails("ValidationException")(s.startExport(export{ExportType: "INCREMENTAL_EXPORT"}))
	s.fails("InvalidExportTimeException")(s.startExport(export{ExportTime: new(from.Add(-time.Hour))}))
	s.fails("InvalidExportTimeException")(s.startExport(export{ExportTime: new(from.Add(time.Hour))}))
	s.fails("ExportNotFoundException")(s.db.DescribeExport(s.ctx, &dynamodb.DescribeExportInput{ExportArn: new(*s.describe("players").TableArn + "/export/../../USED")}))

	full := s.exported(s.startExport(export{ExportTime: &from, ClientToken: new("once")}))
	if again := s.exported(s.startExport(export{ExportTime: &from, ClientToken: new("once")})); *again.ExportArn != *full.ExportArn || *full.ItemCount != 3 {
		t.Errorf("the export is %+v, and its token gave %+v", full, again)
	}
	s.fails("ExportConflictException")(s.startExport(export{ExportTime: &to, ClientToken: new("once")}))

	for _, name := range []string{"manifest-summary", "manifest-files"} { // D1038
		name = filepath.Join(dir, filepath.Dir(*full.ExportManifest), name)
		text, err := os.ReadFile(name + ".json")
		check(t, err)
		sum := md5.Sum(text)
		if stored, err := os.ReadFile(name + ".md5"); string(stored) != base64.StdEncoding.EncodeToString(sum[:]) {
			t.Errorf("%s.md5 holds %q: %v", name, stored, err)
		}
	}

	increment := s.exported(s.startExport(export{
		ExportType: "INCREMENTAL_EXPORT", IncrementalExportSpecification: &types.IncrementalExportSpecification{ExportFromTime: &from, ExportToTime: &to},
	}))
	files, err := filepath.Glob(filepath.Join(dir, "AWSDynamoDB", "data", "*.json.gz"))
	check(t, err)
	got := map[string]string{}
	for _, file := range files {
		for line := range bytes.Lines(gunzip(t, file)) {
			var record struct {
				Metadata struct {
					WriteTimestampMicros struct {
						N int64 `json:",string"`
					}
				}
				Keys, OldImage, NewImage map[string]map[string]string
			}
			check(t, json.Unmarshal(line, &record))
			if at := time.UnixMicro(record.Metadata.WriteTimestampMicros.N); at.Before(from) || at.After(to) {
				t.Errorf("%s is dated outside the export's times", line)
			}
			got[record.Keys["pk"]["S"]] = record.OldImage["n"]["N"] + ">" + record.NewImage["n"]["N"]
		}
	}
	if want := map[string]string{"changed": "1>3", "new": ">1", "deleted": "1>"}; !reflect.DeepEqual(got, want) || *increment.ItemCount != 3 {
		t.Errorf("the incremental export has %v", got)
	}

	var listed []string
	for pages := dynamodb.NewListExportsPaginator(s.db, &dynamodb.ListExportsInput{MaxResults: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(s.ctx)
		check(t, err)
		listed = append(listed, *page.ExportSummaries[0].ExportArn)
	}
	if !slices.Equal(listed, []string{*increment.ExportArn, *full.ExportArn}) || len(s.list(dynamodb.ListBackupsInput{})) > 0 {
		t.Errorf("the exports are listed as %v, or as backups", listed)
	}

	// An export that has lost a file is never imported as if it were whole.
	files, err = filepath.Glob(filepath.Join(dir, dataOf(full), "*"))
	check(t, err)
	check(t, os.Rename(files[0], filepath.Join(dir, dataOf(full), "renamed.json.gz")))
	if d := s.imported(s.db.ImportTable(s.ctx, importInto("copy", "exports", dataOf(full), "DYNAMODB_JSON", "GZIP"))); d.ImportStatus != "FAILED" || !strings.Contains(*d.FailureMessage, "is missing") {
		t.Errorf("the import has ended as %+v", d)
	}
}

func TestAnImportKeepsEachKeysLastLineAndSaysWhatItLeftOut(t *testing.T) {
	t.Parallel()
	dir, cfg := transferring(t)
	s := start(t, cfg)
	encoder, _ := zstd.NewWriter(nil)
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	_, _ = zip.Write([]byte(strings.Repeat(`{"Item":{"pk":{"S":"ann"},"sk":{"N":"0"}}}`+"\n", 10)))
	check(t, zip.Close())
	check(t, os.MkdirAll(dir, 0o700))
	for name, data := range map[string][]byte{
		"scores-1": encoder.EncodeAll([]byte("pk|sk|n\nann|0|1\nbob|0|1\nbob|0|2\ncy|0|many\n"), nil),
		"scores-2": encoder.EncodeAll([]byte("n|pk|sk\n3|ann|0\n4||0\n"), nil),
		"scores-3": nil,
		"junk":     []byte("junk\n"),
		"cut":      zipped.Bytes()[:zipped.Len()-1],
	} {
		check(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}

	in := importInto("scores", "exports", "scores-", "CSV", "ZSTD")
	in.InputFormatOptions, in.ClientToken = &types.InputFormatOptions{Csv: &types.CsvOptions{Delimiter: new("|")}}, new("once")
	d := s.imported(s.db.ImportTable(s.ctx, in))
	if d.ImportStatus != "FAILED" || *d.FailureCode != "ItemValidationError" || d.ErrorCount != 2 || d.ProcessedItemCount != 6 || !strings.Contains(*d.FailureMessage, "scores-1, line 5") ||
		!reflect.DeepEqual(d.TableCreationParameters, in.TableCreationParameters) {
		t.Errorf("the import has ended as %+v", d)
	}
	if items := s.scan("scores"); takeCount(items, "ann", 0) != 3 || takeCount(items, "bob", 0) != 2 || len(items) > 0 {
		t.Errorf("the table has %v", s.scan("scores"))
	}
	s.await("its index is filled", func() bool { return s.describe("scores").GlobalSecondaryIndexes[0].IndexStatus == "ACTIVE" })
	if indexed, err := s.db.Scan(s.ctx, &dynamodb.ScanInput{TableName: new("scores"), IndexName: new("by-n")}); err != nil || indexed.Count != 2 {
		t.Errorf("its index has %v: %v", indexed, err)
	}
	if again := s.imported(s.db.ImportTable(s.ctx, in)); *again.ImportArn != *d.ImportArn {
		t.Error("the same token began another import")
	}
	in.ClientToken = nil
	s.fails("ResourceInUseException")(s.db.ImportTable(s.ctx, in))

	for table, c := range map[string]struct {
		prefix      string
		compression types.InputCompressionType
		code        string
	}{"cut-short": {"cut", "GZIP", "S3ObjectError"}, "not-unzipped": {"cut", "NONE", "S3ObjectError"}, "no-items": {"junk", "NONE", "NoValidItems"}, "from-nothing": {"nothing/", "NONE", "S3NoSuchKey"}} {
		if d := s.imported(s.db.ImportTable(s.ctx, importInto(table, "exports", c.prefix, "DYNAMODB_JSON", c.compression))); d.ImportStatus != "FAILED" || *d.FailureCode != c.code {
			t.Errorf("%s has ended as %+v", table, d)
		}
	}
	s.await("the tables of the failed imports have gone", func() bool {
		tables, err := s.db.ListTables(s.ctx, new(dynamodb.ListTablesInput))
		return err == nil && slices.Equal(tables.TableNames, []string{"scores"})
	})
	if list, err := s.db.ListImports(s.ctx, new(dynamodb.ListImportsInput)); err != nil || len(list.ImportSummaryList) != 5 {
		t.Errorf("the imports are listed as %v: %v", list, err)
	}
}
