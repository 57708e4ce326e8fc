package backup

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/workload"
)

func TestIndexesComeThroughAnImportAndRestores(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	s, dir := start(t, cfg), t.TempDir()
	ladders := &workload.Ladders{Client: s.operator, Table: "ladders"}
	check(t, ladders.Create(s.ctx, budget))
	var stored bytes.Buffer
	lines := gzip.NewWriter(&stored)
	for i := range 60 { // half of them are in a guild
		guild := []string{"", `,"guild":{"N":"7"}`}[i%2]
		fmt.Fprintf(lines, `{"Item":{"pk":{"S":"cup%d"},"sk":{"N":"%d"},"score":{"N":"%d"},"games":{"N":"1"}%s}}`+"\n", i%7, i, i*i%11, guild)
	}
	check(t, errors.Join(lines.Close(), os.WriteFile(filepath.Join(dir, "items.json.gz"), stored.Bytes(), 0o600)))
	var described json.RawMessage
	check(t, s.operator.Call(s.ctx, client.Dynamo+"DescribeTable", map[string]any{"TableName": "ladders"}, &described))
	_, err := s.db.DeleteTable(s.ctx, &dynamodb.DeleteTableInput{TableName: new("ladders")})
	check(t, errors.Join(err, os.WriteFile(filepath.Join(s.Dir(), "ladders.json"), described, 0o600)))
	if out := s.command("import", "ladders", dir, "--like", "ladders.json"); strings.Contains(out, "WITHOUT") {
		t.Error(out)
	}
	check(t, s.operator.Split(s.ctx, "ladders", 1<<63))
	check(t, ladders.CompareAll(s.ctx))

	made, err := s.db.CreateBackup(s.ctx, &dynamodb.CreateBackupInput{TableName: new("ladders"), BackupName: new("nightly")})
	check(t, err)
	arn := made.BackupDetails.BackupArn
	var listed []types.LocalSecondaryIndexInfo
	s.await("the backup is available", func() bool {
		out, err := s.db.DescribeBackup(s.ctx, &dynamodb.DescribeBackupInput{BackupArn: arn})
		check(t, err)
		listed = out.BackupDescription.SourceTableFeatureDetails.LocalSecondaryIndexes
		return out.BackupDescription.BackupDetails.BackupStatus == types.BackupStatusAvailable
	})
	restore := func(table string, indexes []types.LocalSecondaryIndex) (any, error) {
		return s.db.RestoreTableFromBackup(s.ctx, &dynamodb.RestoreTableFromBackupInput{BackupArn: arn, TargetTableName: &table, LocalSecondaryIndexOverride: indexes})
	}
	last := types.LocalSecondaryIndex{IndexName: listed[2].IndexName, KeySchema: listed[2].KeySchema, Projection: listed[2].Projection}
	changed := last
	changed.KeySchema = listed[0].KeySchema
	s.fails("ValidationException")(restore("changed", []types.LocalSecondaryIndex{changed}))
	for table, indexes := range map[string][]types.LocalSecondaryIndex{"all": nil, "last": {last}, "none": {}} {
		_, err := restore(table, indexes)
		check(t, err)
	}
	for table, want := range map[string]string{"ladders": "60 whole:60 keys:60 some:30", "all": "60 whole:60 keys:60 some:30", "last": "60 some:30", "none": "60"} {
		s.await(table+" counts "+want, func() bool {
			d := s.describe(table)
			got := fmt.Sprint(*d.ItemCount)
			for _, x := range d.LocalSecondaryIndexes {
				got += fmt.Sprint(" ", *x.IndexName, ":", *x.ItemCount)
			}
			return d.TableStatus == types.TableStatusActive && got == want
		})
	}
	check(t, (&workload.Ladders{Client: s.operator, Table: "all"}).CompareAll(s.ctx))
	if d := s.describe("all"); *d.TableSizeBytes != *s.describe("none").TableSizeBytes || *d.LocalSecondaryIndexes[0].IndexSizeBytes != *d.TableSizeBytes {
		t.Errorf("the table has %d bytes, and an index of all of it %d", *d.TableSizeBytes, *d.LocalSecondaryIndexes[0].IndexSizeBytes)
	}
	kept, err := s.db.Scan(s.ctx, &dynamodb.ScanInput{TableName: new("last"), IndexName: last.IndexName})
	if check(t, err); kept.Count != 30 {
		t.Errorf("the index that was kept gives %d items", kept.Count)
	}

	if out := s.command("status"); !strings.Contains(out, "Indexes:     7;") {
		t.Error(out)
	}
	if out := strings.Join(strings.Fields(s.command("tables", "last")), " "); !strings.Contains(out, "last some guild INCLUDE 30") {
		t.Error(out)
	}

	var tenant struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	check(t, s.operator.Call(s.ctx, client.Operator+"CreateAccessKey", map[string]any{"Tables": []string{"last", "some"}, "Rights": []string{"read"}}, &tenant))
	reader := s.as(tenant.AccessKey.AccessKeyId, tenant.AccessKey.SecretAccessKey)
	s.await("the key reads its table's index", func() bool {
		_, err := reader.db.Scan(s.ctx, &dynamodb.ScanInput{TableName: new("last"), IndexName: last.IndexName})
		return err == nil
	})
	s.fails("AccessDeniedException")(reader.db.Scan(s.ctx, &dynamodb.ScanInput{TableName: new("all"), IndexName: last.IndexName}))
}
