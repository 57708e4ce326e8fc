package access

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// newTenant makes an admin's key for the tables named t.*, as an operator would.
func newTenant(t *testing.T, c *cluster.Cluster, limits ...string) (id string, _ *client.Client) {
	m := c.Manifest()
	cmd := exec.Command(clustertest.Binary(t), append([]string{"keys", "create", "--json", "--tables", "t.*", "--rights", "admin"}, limits...)...)
	cmd.Env = []string{"HEATSINK_ENDPOINTS=" + m.Endpoints()[0], "HEATSINK_ACCESS_KEY=" + m.AccessKey, "HEATSINK_SECRET_KEY=" + m.SecretKey}
	var out struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	Check(t, json.Unmarshal(must(cmd.Output()), &out))
	for _, router := range m.Endpoints() {
		one := client.New([]string{router}, out.AccessKey.AccessKeyId, out.AccessKey.SecretAccessKey)
		Check(t, workload.Until(Patiently(t), func() error { return one.Call(t.Context(), client.Dynamo+"ListTables", Fields{}, nil) }))
	}
	return out.AccessKey.AccessKeyId, client.New(m.Endpoints(), out.AccessKey.AccessKeyId, out.AccessKey.SecretAccessKey)
}

// rush makes 40 calls at once, and returns how many succeeded. The rest must have met a limit.
func rush(t *testing.T, call func(i int) error) int {
	var done atomic.Int64
	var all sync.WaitGroup
	for i := range 40 {
		all.Go(func() {
			if err := call(i); err == nil {
				done.Add(1)
			} else if !client.IsType(err, "LimitExceededException") {
				t.Error(err)
			}
		})
	}
	all.Wait()
	return int(done.Load())
}

func restore(t *testing.T, c *client.Client, from, to string) error {
	var made struct{ BackupDetails struct{ BackupArn string } }
	Check(t, c.Call(Patiently(t), client.Dynamo+"CreateBackup", Fields{"TableName": from, "BackupName": "nightly"}, &made))
	var err error
	Check(t, workload.Until(Patiently(t), func() error {
		err = c.Call(t.Context(), client.Dynamo+"RestoreTableFromBackup", Fields{"BackupArn": made.BackupDetails.BackupArn, "TargetTableName": to}, nil)
		if client.IsType(err, "BackupInUseException") {
			return err
		}
		return nil
	}))
	return err
}

func setBudget(t *testing.T, c *client.Client, table string, units int) error {
	budget := Fields{"ReadCapacityUnits": units, "WriteCapacityUnits": units}
	return c.Call(Patiently(t), client.Dynamo+"UpdateTable", Fields{"TableName": table, "ProvisionedThroughput": budget}, nil)
}

func TestLimitsHoldAgainstARushAndAnElection(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3, Routers: 2, Backups: "file://" + t.TempDir()})
	_, tenant := newTenant(t, c, "--max-tables=3", "--max-partitions=8", "--max-budget=100")
	ctx := Patiently(t)
	create := func(i int) error {
		return tenant.CreateTable(ctx, client.Table{Name: fmt.Sprint("t.", i), ReadBudget: 10, WriteBudget: 10, Fixed: true})
	}
	if n := rush(t, create); n != 3 {
		t.Fatalf("%d tables were created, want 3", n)
	}
	var list struct{ TableNames []string }
	Check(t, tenant.Call(ctx, client.Dynamo+"ListTables", Fields{}, &list))
	tables := list.TableNames

	// Control changes hands again and again while the splits are asked for.
	var restarts sync.WaitGroup
	restarts.Go(func() {
		for _, m := range c.Members(cluster.Control) {
			if err := errors.Join(m.Restart(), m.WaitReady(ctx)); err != nil {
				t.Error(err)
			}
		}
	})
	split := func(i int) error { return tenant.Split(ctx, tables[i%3], client.Hash(i+1)<<56) }
	during := rush(t, split)
	restarts.Wait()
	partitions, after := 0, rush(t, split)
	for _, table := range tables {
		partitions += len(must(tenant.Partitions(ctx, table)))
	}
	if during != 5 || after != 5 || partitions != 8 {
		t.Errorf("%d splits were allowed, and %d when they were repeated, making %d partitions; want 5, 5 and 8", during, after, partitions)
	}

	if err := restore(t, tenant, tables[0], "t.restored"); !client.IsType(err, "LimitExceededException") {
		t.Errorf("restoring a fourth table: %v", err)
	}
	if err := setBudget(t, tenant, tables[0], 31); !client.IsType(err, "LimitExceededException") {
		t.Errorf("raising the budgets to 102: %v", err)
	}
	Check(t, setBudget(t, tenant, tables[0], 30))
}

func TestTheLogSaysWhoDidWhat(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Backups: "file://" + t.TempDir()})
	id, tenant := newTenant(t, c)
	ctx, router := Patiently(t), c.Members(cluster.Router)[0]
	Check(t, tenant.CreateTable(ctx, client.Table{Name: "t.a", ReadBudget: 10, WriteBudget: 10}))
	Check(t, setBudget(t, tenant, "t.a", 77))
	Check(t, restore(t, tenant, "t.a", "t.b"))
	Check(t, tenant.DeleteTable(ctx, "t.a"))
	_ = tenant.DeleteTable(ctx, "theirs")
	must(http.Post("http://"+router.Address+"/console/session", "application/json", strings.NewReader(`{"ID":"`+id+`","Secret":"guess"}`))).Body.Close()
	const guesses = 500
	for forger, i := client.New([]string{router.Address}, id, "guess"), 0; i < guesses; i++ {
		_ = forger.Call(ctx, client.Dynamo+"GetItem", Fields{}, nil)
	}

	who := " by=" + id + ` from=127\.0\.0\.1:\d+ `
	Check(t, workload.Until(ctx, func() error {
		log := must(os.ReadFile(router.Log))
		for _, line := range []string{
			"audit=change call=CreateTable table=t.a" + who + "outcome=done",
			"audit=change call=UpdateTable table=t.a" + who + "outcome=done request=.*77",
			"audit=change call=RestoreTableFromBackup table=t.b" + who + "outcome=done",
			"audit=change call=DeleteTable table=t.a" + who + "outcome=done",
			"audit=denied" + who + ".*theirs", "audit=login" + who, "audit=signature" + who,
		} {
			if !regexp.MustCompile(line).Match(log) {
				return fmt.Errorf("no %s in\n%s", line, log)
			}
		}
		return nil
	}))
	if log := string(must(os.ReadFile(router.Log))); strings.Count(log, "audit=signature") > guesses/2 || strings.Contains(log, "guess") {
		t.Errorf("the log has too much of the guesses:\n%s", log)
	}
}
