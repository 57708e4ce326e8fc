package backup

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
)

func scores(n int) (items []attributes) {
	for i := range int64(n) {
		items = append(items, key(fmt.Sprint("player", i), i))
		items[i]["score"] = number(i * i)
	}
	return items
}

func filesOf(dir string, arn *string) []string {
	files, _ := filepath.Glob(filepath.Join(dir, "data", path.Base(*arn), "*"))
	return files
}

func TestTheFiveCalls(t *testing.T) {
	t.Parallel()
	dir, cfg := inFolder(t)
	s := start(t, cfg)
	s.createTable("scores", 3)
	s.createTable("other", 1)
	empty := s.backUp("scores")
	want := s.fill("scores", scores(300))
	full, other := s.backUp("scores"), s.backUp("other")
	check(t, s.operator.DeleteTable(s.ctx, "scores"))

	between := s.backup(full).BackupDetails.BackupCreationDateTime
	for _, c := range []struct {
		in   dynamodb.ListBackupsInput
		want []string
	}{
		{dynamodb.ListBackupsInput{}, []string{*empty, *full, *other}},
		{dynamodb.ListBackupsInput{TableName: new("scores")}, []string{*empty, *full}},
		{dynamodb.ListBackupsInput{TimeRangeLowerBound: between}, []string{*full, *other}},
		{dynamodb.ListBackupsInput{TimeRangeUpperBound: between}, []string{*empty}},
		{dynamodb.ListBackupsInput{BackupType: types.BackupTypeFilterSystem}, nil},
	} {
		if got := s.list(c.in); !slices.Equal(got, c.want) {
			t.Errorf("%+v lists %v, want %v", c.in, got, c.want)
		}
	}

	_, err := s.db.RestoreTableFromBackup(s.ctx, &dynamodb.RestoreTableFromBackupInput{BackupArn: full, TargetTableName: new("scores"), BillingModeOverride: types.BillingModePayPerRequest})
	check(t, err)
	_, err = s.restore(empty, "blank")
	check(t, err)
	s.awaitActive("scores")
	sameItems(t, s.scan("scores"), want)
	s.awaitActive("blank")
	sameItems(t, s.scan("blank"), nil)
	s.fill("blank", scores(1))
	if d := s.describe("scores"); d.BillingModeSummary.BillingMode != types.BillingModePayPerRequest || *d.RestoreSummary.RestoreInProgress || *d.RestoreSummary.SourceBackupArn != *full {
		t.Errorf("the restored table has %+v and %+v", d.BillingModeSummary, d.RestoreSummary)
	}

	s.fails("TableAlreadyExistsException")(s.restore(full, "other"))
	s.fails("TableNotFoundException")(s.db.CreateBackup(s.ctx, &dynamodb.CreateBackupInput{TableName: new("absent"), BackupName: new("nightly")}))
	s.fails("ValidationException")(s.db.DescribeBackup(s.ctx, &dynamodb.DescribeBackupInput{BackupArn: new(strings.Replace(*full, "scores", "../..", 1))}))

	var tenant struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	check(t, s.operator.Call(s.ctx, client.Operator+"CreateAccessKey", map[string]any{"Tables": []string{"other*"}, "Rights": []string{"read", "admin"}}, &tenant))
	limited := s.as(tenant.AccessKey.AccessKeyId, tenant.AccessKey.SecretAccessKey)
	s.await("the router knows the key", func() bool { _, err := limited.db.ListTables(s.ctx, nil); return err == nil })
	s.fails("AccessDeniedException")(limited.restore(full, "other-copy"))
	s.fails("AccessDeniedException")(limited.restore(other, "stolen"))
	s.fails("BackupNotFoundException")(limited.restore(new(strings.Replace(*full, "scores", "other", 1)), "other-copy"))
	if got := limited.list(dynamodb.ListBackupsInput{}); !slices.Equal(got, []string{*other}) {
		t.Errorf("a key for other tables lists %v", got)
	}

	deleted, err := s.db.DeleteBackup(s.ctx, &dynamodb.DeleteBackupInput{BackupArn: full})
	if check(t, err); deleted.BackupDescription.BackupDetails.BackupStatus != types.BackupStatusDeleted || aws.ToInt64(deleted.BackupDescription.SourceTableDetails.ItemCount) != 300 {
		t.Errorf("deleted %+v", deleted.BackupDescription.BackupDetails)
	}
	s.fails("BackupNotFoundException")(s.restore(full, "again"))
	s.await("its files are gone", func() bool { return len(filesOf(dir, full)) == 0 })
}

func TestADamagedBackupIsNeverRestoredAsIfWhole(t *testing.T) {
	t.Parallel()
	dir, cfg := inFolder(t)
	s := start(t, cfg)
	s.createTable("scores", 2)
	want := s.fill("scores", scores(300))
	arn := s.backUp("scores")
	var largest string
	var whole []byte
	for _, file := range filesOf(dir, arn) {
		if data, _ := os.ReadFile(file); len(data) > len(whole) {
			largest, whole = file, data
		}
	}

	check(t, os.Remove(largest))
	s.fails("ValidationException")(s.restore(arn, "copy"))

	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	check(t, os.WriteFile(largest, flipped, 0o600))
	for _, table := range []string{"copy", "given-up"} {
		_, err := s.restore(arn, table)
		check(t, err)
		s.await("the table says what is wrong", func() bool {
			if status := s.describe(table).TableStatus; status != types.TableStatusCreating {
				t.Fatalf("the table is %s", status)
			}
			return strings.Contains(s.command("backups", table), filepath.Base(largest)+" doesn't match its checksum")
		})
	}
	s.fails("ResourceNotFoundException")(s.db.Scan(s.ctx, &dynamodb.ScanInput{TableName: new("copy")}))
	check(t, s.operator.DeleteTable(s.ctx, "given-up"))

	check(t, os.WriteFile(largest, whole, 0o600))
	s.awaitActive("copy")
	sameItems(t, s.scan("copy"), want)
	s.await("no restore uses the backup", func() bool {
		_, err := s.db.DeleteBackup(s.ctx, &dynamodb.DeleteBackupInput{BackupArn: arn})
		return err == nil
	})
}

func TestABackupThatCannotBeWrittenSaysWhyAndCanBeGivenUp(t *testing.T) {
	t.Parallel()
	dir, cfg := inFolder(t)
	check(t, os.WriteFile(filepath.Join(dir, "data"), nil, 0o600)) // where a folder should be
	s := start(t, cfg)
	s.createTable("scores", 1)
	abandoned, kept := s.startBackup("scores"), s.startBackup("scores")
	s.await("the backup says what is wrong", func() bool { return strings.Count(s.command("backups"), "not a directory") == 2 })
	_, err := s.db.DeleteBackup(s.ctx, &dynamodb.DeleteBackupInput{BackupArn: abandoned})
	check(t, errors.Join(err, os.Remove(filepath.Join(dir, "data"))))
	s.await("the other is available", func() bool { return s.available(kept) })
	if got := s.list(dynamodb.ListBackupsInput{}); !slices.Equal(got, []string{*kept}) {
		t.Errorf("it lists %v", got)
	}
}

func TestImportingAnExport(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	want := map[string]attributes{}
	var stored bytes.Buffer
	lines := gzip.NewWriter(&stored)
	for i, item := range scores(1000) {
		item["badge"], want[nameOf(item)] = &types.AttributeValueMemberB{Value: []byte("<&>")}, item
		fmt.Fprintf(lines, `{"Item":{"pk":{"S":"player%d"},"sk":{"N":"%[1]d"},"score":{"N":"%d"},"badge":{"B":"PCY+"}}}`+"\n", i, i*i)
	}
	check(t, errors.Join(lines.Close(), os.WriteFile(filepath.Join(dir, "items.json.gz"), stored.Bytes(), 0o600)))

	for _, says := range []string{"Imported 1000 items", "after 1000 from earlier runs"} {
		if out := s.command("import", "scores", dir, "--partition-key", "pk", "--sort-key", "sk:N"); !strings.Contains(out, says) {
			t.Fatal(out)
		}
	}
	sameItems(t, s.scan("scores"), want)
}

func TestAnImportThatHasNothingLeftToWriteSaysHowToStartAgain(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	var stored bytes.Buffer
	lines := gzip.NewWriter(&stored)
	fmt.Fprintln(lines, `{"Item":{"pk":{"S":"player"},"sk":{"N":"1"}}}`)
	check(t, errors.Join(lines.Close(), os.WriteFile(filepath.Join(dir, "items.json.gz"), stored.Bytes(), 0o600)))
	writes := func() {
		t.Helper()
		if out := s.command("import", "scores", dir, "--partition-key", "pk", "--sort-key", "sk:N"); !strings.Contains(out, "Imported 1 items") || strings.Contains(out, "Nothing was written") {
			t.Fatal(out)
		}
	}

	writes()
	if out := s.command("import", "scores", dir, "--partition-key", "pk", "--sort-key", "sk:N"); !strings.Contains(out, "Nothing was written") || !strings.Contains(out, "delete the table") {
		t.Fatal(out)
	}
	_, err := s.db.DeleteTable(s.ctx, &dynamodb.DeleteTableInput{TableName: new("scores")})
	check(t, err)
	writes()
	if n := len(s.scan("scores")); n != 1 {
		t.Errorf("the second table has %d items", n)
	}
}

func TestOneKeysBackupsDoNotShutOutAnothers(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	cfg.Flags = map[cluster.Role][]string{cluster.Node: {"--backup-rate", "1"}}
	s := start(t, cfg)
	s.createTable("greedy", 1)
	s.createTable("scores", 12) // so that it needs every node
	s.fill("greedy", scores(10_000))
	s.fill("scores", scores(100))
	var tenant struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	check(t, s.operator.Call(s.ctx, client.Operator+"CreateAccessKey", map[string]any{"Tables": []string{"greedy"}, "Rights": []string{"admin"}}, &tenant))
	greedy := client.New(s.Manifest().Endpoints()[:1], tenant.AccessKey.AccessKeyId, tenant.AccessKey.SecretAccessKey)
	defer greedy.Close()
	s.await("the router knows the key", func() bool { return greedy.Call(s.ctx, client.Dynamo+"ListTables", struct{}{}, nil) == nil })

	var last struct{ BackupDetails struct{ BackupArn *string } }
	var arns []*string
	s.await("the key is refused", func() bool {
		last.BackupDetails.BackupArn = nil
		err := greedy.Call(s.ctx, client.Dynamo+"CreateBackup", map[string]any{"TableName": "greedy", "BackupName": "again"}, &last)
		if err == nil {
			arns = append(arns, last.BackupDetails.BackupArn)
		}
		return client.IsType(err, "LimitExceededException")
	})
	_, err := s.restore(s.backUp("scores"), "copy")
	check(t, err)
	if waiting := slices.DeleteFunc(slices.Clone(arns), s.available); len(waiting) < 10 {
		t.Errorf("the other key's backup waited until only %d of %d were left", len(waiting), len(arns))
	}
}

func TestARepeatedRestoreGetsItsTableThoughTheBackupHasBeenDeleted(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	s := start(t, cfg)
	s.createTable("scores", 1)
	arn := s.backUp("scores")
	restore := func(id string) error {
		return s.operator.CallAs(s.ctx, id, client.Dynamo+"RestoreTableFromBackup", map[string]any{"BackupArn": arn, "TargetTableName": "copy"}, nil)
	}
	check(t, restore("first"))
	s.await("the restore has let go of the backup", func() bool {
		return s.operator.Call(s.ctx, client.Dynamo+"DeleteBackup", map[string]any{"BackupArn": arn}, nil) == nil
	})
	s.await("the backup is gone", func() bool { return client.IsType(restore(rand.Text()), "BackupNotFoundException") })
	if err := restore("first"); err != nil {
		t.Errorf("the call made a table, and its repeat got %v", err)
	}
}
