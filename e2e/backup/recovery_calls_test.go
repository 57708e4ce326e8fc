package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
)

func (s site) restoreLatest(source, target string) (*dynamodb.RestoreTableToPointInTimeOutput, error) {
	return s.db.RestoreTableToPointInTime(s.ctx, &dynamodb.RestoreTableToPointInTimeInput{SourceTableName: &source, TargetTableName: &target, UseLatestRestorableTime: new(true)})
}

func (s site) holds(table string, want map[string]attributes) {
	s.t.Helper()
	s.awaitActive(table)
	if got := s.scan(table); !reflect.DeepEqual(got, want) {
		s.t.Errorf("%s has %d items, which are not the %d that it should have", table, len(got), len(want))
	}
}

func TestTheCallsOfRecoveryAnswerAsDynamoDBsDo(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	s := start(t, recovering(cfg.Backups))
	s.createTable("players", 2)
	s.fails("TableNotFoundException")(s.setRecovery("nowhere", true))
	s.fails("TableNotFoundException")(s.restoreLatest("nowhere", "copy"))
	s.fails("PointInTimeRecoveryUnavailableException")(s.restoreLatest("players", "copy"))
	for _, wrong := range []types.PointInTimeRecoverySpecification{
		{PointInTimeRecoveryEnabled: new(true), RecoveryPeriodInDays: new(int32(36))},
		{PointInTimeRecoveryEnabled: new(true), RecoveryPeriodInDays: new(int32(0))},
		{PointInTimeRecoveryEnabled: new(false), RecoveryPeriodInDays: new(int32(7))},
	} {
		s.fails("ValidationException")(s.db.UpdateContinuousBackups(s.ctx, &dynamodb.UpdateContinuousBackupsInput{TableName: new("players"), PointInTimeRecoverySpecification: &wrong}))
	}
	for _, wrong := range []dynamodb.RestoreTableToPointInTimeInput{
		{UseLatestRestorableTime: new(true)},
		{SourceTableName: new("players")},
		{SourceTableName: new("players"), UseLatestRestorableTime: new(true), RestoreDateTime: new(time.Now())},
		{SourceTableName: new("players"), SourceTableArn: s.describe("players").TableArn, UseLatestRestorableTime: new(true)},
	} {
		wrong.TargetTableName = new("copy")
		s.fails("ValidationException")(s.db.RestoreTableToPointInTime(s.ctx, &wrong))
	}

	before := s.fill("players", profiles(0, 50))
	for _, at := range []client.Hash{1 << 61, 1 << 62, 3 << 62} { // so that each partition of a copy takes several segments of the base
		s.await("the table has split", func() bool { return s.operator.Split(s.ctx, "players", at) == nil })
	}
	s.turnOnRecovery("players")
	good := s.nextSecond()
	after := s.fill("players", profiles(0, 60))
	s.awaitRestorable(s.nextSecond(), "players")
	described := s.recovery("players")
	if described.PointInTimeRecoveryStatus != "ENABLED" || *described.RecoveryPeriodInDays != 35 || described.EarliestRestorableDateTime.After(good) {
		t.Errorf("recovery is described as %+v", described)
	}
	s.fails("InvalidRestoreTimeException")(s.restoreTo(described.EarliestRestorableDateTime.Add(-time.Millisecond), "players", "copy"))
	s.fails("InvalidRestoreTimeException")(s.restoreTo(time.Now().Add(time.Hour), "players", "copy"))
	s.fails("TableAlreadyExistsException")(s.restoreLatest("players", "players"))
	if out := s.command("backups", "players"); !strings.Contains(out, described.EarliestRestorableDateTime.UTC().Format(time.RFC3339)) {
		t.Errorf("the windows are listed as:\n%s", out)
	}

	out, err := s.db.RestoreTableToPointInTime(s.ctx, &dynamodb.RestoreTableToPointInTimeInput{
		SourceTableArn: s.describe("players").TableArn, TargetTableName: new("earlier"), RestoreDateTime: new(good.Add(999 * time.Millisecond)), BillingModeOverride: "PAY_PER_REQUEST",
	})
	check(t, err)
	if made := out.TableDescription; !made.RestoreSummary.RestoreDateTime.Equal(good) || made.RestoreSummary.SourceBackupArn != nil || made.BillingModeSummary.BillingMode != "PAY_PER_REQUEST" {
		t.Errorf("the restore is described as %+v", made.RestoreSummary)
	}
	_, err = s.restoreLatest("players", "latest")
	check(t, err)
	s.holds("earlier", before)
	s.holds("latest", after)
	if s.recovery("latest").PointInTimeRecoveryStatus != "DISABLED" || len(s.list(dynamodb.ListBackupsInput{})) > 0 {
		t.Error("the copy has recovery on, or a base is listed as a backup")
	}

	if out := s.command("restore-all", "--at", "latest", "--suffix=-again"); !strings.Contains(out, "no history of them: earlier, latest.") {
		t.Errorf("it doesn't name the tables without recovery:\n%s", out)
	}
	s.holds("players-again", after)
	if out, err := s.tryCommand("restore-all", "--at", "latest", "--tables", "players,plyers", "--dry-run"); err == nil || !strings.Contains(out, "plyers: no such table") {
		t.Errorf("a table that it is told to restore, and can't, leads to %v:\n%s", err, out)
	}

	_, err = s.setRecovery("players", false)
	check(t, err)
	s.fails("PointInTimeRecoveryUnavailableException")(s.restoreTo(good, "players", "copy"))
}

func withID(id string) func(*dynamodb.Options) {
	return func(o *dynamodb.Options) {
		o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
			return smithyhttp.SetHeaderValue("X-Heatsink-Request-Id", id)(stack)
		})
	}
}

// This follows docs/runbooks/bad-deploy.md.
func TestABadDeployIsUndoneAndNoRetryAppliesTwice(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	s := start(t, recovering(cfg.Backups))
	for _, table := range []string{"players", "vaults", "chat"} {
		s.createTable(table, 2)
		if table != "chat" {
			_, err := s.db.TagResource(s.ctx, &dynamodb.TagResourceInput{ResourceArn: s.describe(table).TableArn, Tags: []types.Tag{{Key: new("game"), Value: new("cup")}}})
			check(t, err)
		}
	}
	add := func(ctx context.Context, id string) int64 {
		out, err := s.db.UpdateItem(ctx, &dynamodb.UpdateItemInput{
			TableName: new("players"), Key: key("ann", 0), UpdateExpression: new("ADD n :n"), ExpressionAttributeValues: attributes{":n": number(1)}, ReturnValues: "ALL_NEW",
		}, withID(id))
		check(t, err)
		return takeCount(map[string]attributes{"ann/0": out.Attributes}, "ann", 0)
	}
	// Only one of its items changes, and only that one's record is shipped. Whichever is its anchor, that must be enough.
	pay := func(n int) {
		actions := []types.TransactWriteItem{{Update: &types.Update{
			TableName: new("vaults"), Key: key("ann", 0), UpdateExpression: new("ADD n :n"), ExpressionAttributeValues: attributes{":n": number(1)},
		}}, {ConditionCheck: &types.ConditionCheck{TableName: new("players"), Key: key(fmt.Sprint("ban", n), 0), ConditionExpression: new("attribute_not_exists(pk)")}}}
		if n%4 >= 2 { // in one partition
			actions[1].ConditionCheck.TableName, actions[1].ConditionCheck.Key = new("vaults"), key("ann", 1)
		}
		actions[0], actions[n%2] = actions[n%2], actions[0]
		_, err := s.db.TransactWriteItems(s.ctx, &dynamodb.TransactWriteItemsInput{TransactItems: actions, ClientRequestToken: new(fmt.Sprint("payment", n))})
		check(t, err)
	}
	const writes = 10
	write := func(first, last int) {
		for n := first; n <= last; n++ {
			if pay(n); add(s.ctx, fmt.Sprint("write", n)) != int64(n) {
				t.Errorf("write %d has another result", n)
			}
		}
	}
	write(1, 2) // these are in the base
	s.turnOnRecovery("players", "vaults", "chat")
	write(3, writes)
	good := s.nextSecond()
	add(s.ctx, "bad")
	s.fill("vaults", profiles(0, 10))
	s.awaitRestorable(good, tradedTables...)

	restoreAll := []string{"restore-all", "--at", good.Format(time.RFC3339), "--tag", "game=cup"}
	var planned struct{ TableNames []string }
	check(t, json.Unmarshal([]byte(s.command(append(restoreAll, "--dry-run", "--json")...)), &planned))
	if !reflect.DeepEqual(planned.TableNames, tradedTables) {
		t.Fatalf("it would restore %v", planned.TableNames)
	}
	for _, table := range tradedTables {
		check(t, s.operator.DeleteTable(s.ctx, table))
	}
	s.command(restoreAll...)
	s.command(restoreAll...) // it finds its work done

	write(1, writes+1) // all but the last are retries
	for _, table := range tradedTables {
		if items := s.scan(table); takeCount(items, "ann", 0) != writes+1 || len(items) > 0 {
			t.Errorf("%s has %v", table, s.scan(table))
		}
	}
	s.awaitRestorable(time.Now(), tradedTables...) // recovery is on again
}

func TestARestoreToATimeWaitsForADamagedFileAndOutlivesControl(t *testing.T) {
	t.Parallel()
	dir, cfg := inFolder(t)
	old := start(t, recovering(cfg.Backups))
	old.createTable("players", 2)
	old.fill("players", profiles(0, 100))
	old.turnOnRecovery("players")
	old.fill("players", profiles(50, 100))
	want := old.scan("players")
	old.awaitRestorable(old.nextSecond(), "players")
	old.Kill()

	// All the files of changes are on the shelf of the table's recovery period.
	files, err := filepath.Glob(filepath.Join(dir, "history", "*", "35", "*", "*"))
	if check(t, err); len(files) == 0 {
		t.Fatal("no changes were shipped")
	}
	for _, file := range files {
		check(t, os.Rename(file, file+".away"))
	}
	s := start(t, cluster.Config{Controls: 3, Backups: cfg.Backups})
	_, err = s.restoreLatest("players", "players")
	check(t, err)
	s.await("the restore names a missing file", func() bool { return strings.Contains(s.command("backups", "players"), "is missing") })
	s.restartElectedControl()
	if status := s.describe("players").TableStatus; status != "CREATING" {
		t.Fatalf("the table is %s", status)
	}
	for _, file := range files {
		check(t, os.Rename(file+".away", file))
	}
	s.holds("players", want)
}
