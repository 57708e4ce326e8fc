//go:build linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
)

// Each cut lasts until a table has been through its whole life, and others are under load meanwhile.
func TestEveryFeatureWorksAcrossAnyOneCutLink(t *testing.T) {
	t.Parallel()
	for controls, links := range map[int][][2]string{
		1: {{"node", "elected"}, {"node", "another node"}, {"node", "router"}},
		3: {{"node", "elected"}, {"router", "elected"}, {"another control", "elected"}},
	} {
		t.Run(fmt.Sprint(controls, " control processes"), func(t *testing.T) {
			t.Parallel()
			shape := Roomy
			shape.Partitions = 3
			rig := Start(t, cluster.Config{Controls: controls, Ceiling: RoomyCeiling, Backups: "file://" + t.TempDir()}, shape)
			for i, link := range links {
				for j := range link {
					rig.Under(t.Context(), Crowd(workload.Keys("player", 200), 50, workload.Sessions), func(ctx context.Context) error {
						from, to, began := link[j], link[1-j], time.Now()
						over := cutOneWay(t, rig, from, to, fmt.Sprint("table-", i, "-", j))
						t.Logf("from %s to %s: %v", from, to, time.Since(began).Round(100*time.Millisecond))
						rig.Machines.Heal()
						over()
						return rig.AwaitHealth(ctx)
					})
				}
			}
			Verdict(t, rig)
		})
	}
}

// cutOneWay makes a table that every node leads some of, cuts a link, and uses the table.
func cutOneWay(t *testing.T, rig *torture.Rig, from, to, table string) (over func()) {
	ms, ctx := rig.Machines, Patiently(t)
	var described struct {
		Elected string
		Nodes   []struct{ State string }
	}
	Check(t, workload.Until(ctx, func() error {
		err := rig.Operator.Call(ctx, client.Operator+"DescribeCluster", struct{}{}, &described)
		for _, n := range described.Nodes {
			if n.State != "up" {
				err = errors.Join(err, errors.New("a node is "+n.State))
			}
		}
		return err
	}))
	elected := []*cluster.Member{ms.MemberAt(described.Elected)}
	ends := map[string][]*cluster.Member{
		"node": ms.Members(cluster.Node), "another node": ms.Members(cluster.Node)[1:], "router": ms.Members(cluster.Router),
		"elected": elected, "another control": ms.Others(elected, cluster.Control),
	}
	manifest := ms.Manifest()
	u := featureUser{client.New(manifest.Endpoints()[:1], manifest.AccessKey, manifest.SecretKey), rig, table}
	defer u.Close()
	Check(t, u.CreateTable(ctx, client.Table{Name: table, ReadBudget: 1000, WriteBudget: 1000, Partitions: 6, Indexes: []client.Index{{Name: "by-guild", PartitionKey: "guild"}}}))

	over = rig.Fault("cut from " + from + " to " + to)
	ms.Silence(ends[from][:1], ends[to][:1])
	for _, use := range []struct {
		feature string
		do      func(context.Context) error
	}{
		{"transactions", u.transact},
		{"an index", func(ctx context.Context) error { return u.awaitCount(ctx, "by-guild", featureItems) }},
		{"a new index", u.addIndex},
		{"a split", u.split},
		{"backups", u.backUpAndRestore},
		{"expiry", u.expire},
		{"deletion", func(ctx context.Context) error { return u.DeleteTable(ctx, table) }},
	} {
		if err := use.do(Patiently(t)); err != nil {
			t.Fatalf("cut from %s to %s: %s: %v", from, to, use.feature, err)
		}
	}
	return over
}

const featureItems = 30

// A featureUser makes its calls through one router.
type featureUser struct {
	*client.Client
	rig   *torture.Rig
	table string
}

func (u featureUser) transact(ctx context.Context) error {
	var puts []Fields
	for _, key := range workload.Keys("item", featureItems) {
		item := Fields{"pk": Fields{"S": key}, "guild": Fields{"S": key}, "expires": Fields{"N": strconv.FormatInt(time.Now().Add(-time.Hour).Unix(), 10)}}
		puts = append(puts, Fields{"Put": Fields{"TableName": u.table, "Item": item}})
	}
	return u.Insist(ctx, client.Dynamo+"TransactWriteItems", Fields{"TransactItems": puts}, nil)
}

func (u featureUser) awaitCount(ctx context.Context, index string, want int) error {
	return workload.Until(ctx, func() error {
		var got struct{ Count int }
		if err := u.Call(ctx, client.Dynamo+"Scan", Fields{"TableName": u.table, "IndexName": index, "Select": "COUNT"}, &got); err != nil || got.Count == want {
			return err
		}
		return fmt.Errorf("%s has %d entries, not %d", index, got.Count, want)
	})
}

func (u featureUser) addIndex(ctx context.Context) error {
	index := client.Index{Name: "added", PartitionKey: "guild"}
	if err := u.Insist(ctx, client.Dynamo+"UpdateTable", index.Creation(u.table, 1000, 1000), nil); err != nil {
		return err
	}
	return errors.Join(u.AwaitIndex(ctx, u.table, index.Name, "ACTIVE"), u.awaitCount(ctx, index.Name, featureItems))
}

func (u featureUser) split(ctx context.Context) error {
	return workload.Until(ctx, func() error { return u.Split(ctx, u.table, 12345) })
}

func (u featureUser) backUpAndRestore(ctx context.Context) error {
	backup, err := u.rig.StartBackup(ctx, u.Client, u.table)
	if err != nil {
		return err
	}
	if err := errors.Join(u.rig.AwaitBackup(ctx, u.Client, &backup), backup.Err); err != nil {
		return err
	}
	u.table += "-restored"
	if err := u.Insist(ctx, client.Dynamo+"RestoreTableFromBackup", Fields{"BackupArn": backup.ARN, "TargetTableName": u.table}, nil); err != nil {
		return err
	}
	return u.awaitCount(ctx, "by-guild", featureItems)
}

func (u featureUser) expire(ctx context.Context) error {
	on := Fields{"TableName": u.table, "TimeToLiveSpecification": Fields{"AttributeName": "expires", "Enabled": true}}
	if err := u.Insist(ctx, client.Dynamo+"UpdateTimeToLive", on, nil); err != nil {
		return err
	}
	return u.awaitCount(ctx, "by-guild", 0)
}
