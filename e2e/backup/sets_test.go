package backup

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
)

// extras returns what RestoreTableFromBackup leaves out, and the budgets.
func (s site) extras(table string) []any {
	s.t.Helper()
	d := s.describe(table)
	tags, err := s.db.ListTagsOfResource(s.ctx, &dynamodb.ListTagsOfResourceInput{ResourceArn: d.TableArn})
	check(s.t, err)
	expiry, err := s.db.DescribeTimeToLive(s.ctx, &dynamodb.DescribeTimeToLiveInput{TableName: &table})
	check(s.t, err)
	return []any{tags.Tags, expiry.TimeToLiveDescription, d.DeletionProtectionEnabled, d.ProvisionedThroughput}
}

func TestAllTablesAreRestoredIntoANewClusterWithTheirSettings(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	old := start(t, cfg)
	indexed := old.guildMembers("members")
	old.createTable("taken", 1)
	saved := old.fill("taken", scores(5))
	_, err := old.db.TagResource(old.ctx, &dynamodb.TagResourceInput{ResourceArn: old.describe("members").TableArn, Tags: []types.Tag{{Key: new("team"), Value: new("red")}}})
	check(t, err)
	_, err = old.db.UpdateTable(old.ctx, &dynamodb.UpdateTableInput{TableName: new("members"), DeletionProtectionEnabled: new(true)})
	check(t, err)
	_, err = old.db.UpdateTimeToLive(old.ctx, &dynamodb.UpdateTimeToLiveInput{
		TableName: new("members"), TimeToLiveSpecification: &types.TimeToLiveSpecification{AttributeName: new("until"), Enabled: new(true)},
	})
	check(t, err)
	var set struct{ SetId string }
	out := old.command("backup-all", "--json")
	check(t, json.Unmarshal([]byte(out[strings.LastIndex(out, "{"):]), &set))

	fresh := start(t, cfg)
	fresh.createTable("taken", 1)
	others := fresh.fill("taken", scores(2))
	restore := exec.CommandContext(fresh.ctx, clustertest.Binary(t), "restore-all", set.SetId, "--cluster", cluster.ManifestName)
	restore.Dir = fresh.Dir()
	if out, err := restore.CombinedOutput(); err == nil || !strings.Contains(string(out), "taken: a table of this name exists") {
		t.Fatalf("with a name taken, the restore ended with %v:\n%s", err, out)
	}
	sameItems(t, fresh.scan("taken"), others)
	sameItems(t, fresh.scan("members"), old.scan("members"))
	sameItems(t, fresh.scanIndex("members"), indexed)
	if got, want := fresh.extras("members"), old.extras("members"); !reflect.DeepEqual(got, want) {
		both, _ := json.Marshal([]any{got, want})
		t.Errorf("the settings differ from the original's: %s", both)
	}

	// A second run does what is left, and undoes no write to what the first restored. It fails for that table (D1106).
	later, expired := key("later", 1), key("expired", 1)
	expired["until"] = number(fresh.describe("members").CreationDateTime.Unix() - 3600)
	fresh.fill("members", []attributes{later, expired})
	check(t, fresh.operator.DeleteTable(fresh.ctx, "taken"))
	fresh.await("control has heard of the write", func() bool {
		out, err := fresh.tryCommand("restore-all", set.SetId, "--tables", "members")
		return err != nil && strings.Contains(out, "has been written to since")
	})
	if out, err := fresh.tryCommand("restore-all", set.SetId); err == nil || !strings.Contains(out, "these have not: members.") {
		t.Errorf("the second run ended with %v:\n%s", err, out)
	}
	sameItems(t, fresh.scan("taken"), saved)
	fresh.await("the item has expired", func() bool { return fresh.scan("members")[nameOf(expired)] == nil })
	if fresh.scan("members")[nameOf(later)] == nil {
		t.Error("the second run undid a write")
	}

	fresh.command("backup-sets", "delete", set.SetId)
	if left := fresh.list(dynamodb.ListBackupsInput{}); len(left) > 0 || strings.Contains(old.command("backup-sets"), set.SetId) {
		t.Errorf("the deleted set is still listed, or has left the backups %v", left)
	}
}

// D1241. A new cluster's schedule makes such a set at once, and it is the newest.
func TestARestoreOfNoTableFails(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	s := start(t, cfg)
	var set struct{ SetId string }
	out := s.command("backup-all", "--json")
	check(t, json.Unmarshal([]byte(out[strings.LastIndex(out, "{"):]), &set))
	if out, err := s.tryCommand("restore-all", set.SetId); err == nil || !strings.Contains(out, "no table to restore") {
		t.Errorf("the restore ended with %v:\n%s", err, out)
	}
}

// H1007. With two routers, a command gives each less time than that waits for control.
func TestCommandsSayThatTheStoreIsNotMounted(t *testing.T) {
	t.Parallel()
	dir, cfg := inFolder(t)
	cfg.Routers = 2
	s := start(t, cfg)
	s.createTable("players", 1)
	s.command("backup-all")
	check(t, os.Rename(dir, filepath.Join(t.TempDir(), "away")))
	if out, err := s.tryCommand("backup-sets"); err == nil || !strings.Contains(out, "Is it mounted") || strings.Contains(out, "/readyz") {
		t.Errorf("the command ended with %v:\n%s", err, out)
	}
}
