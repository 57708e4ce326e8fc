package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/backup/bucket/buckettest"
	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/sys/wait"
)

// Each player has this many items, of 8 KB. At 1 MiB a second they take a third of a second to copy.
const players, slots = 48, 40

func inventories() (items []attributes) {
	for p := range players {
		for slot := range int64(slots) {
			item, blob := key(fmt.Sprint("player", p), slot), make([]byte, 8000)
			rand.Read(blob)
			item["blob"] = &types.AttributeValueMemberB{Value: blob}
			items = append(items, item)
		}
	}
	return items
}

// A counter writes ever higher numbers to a player, first below its inventory and then above.
// A copy of one moment has the same number in both, or one more below.
type counter struct{ sent, acknowledged atomic.Int64 }

func (c *counter) run(ctx context.Context, s site, player string) {
	for wait.For(ctx, 50*time.Millisecond) {
		n := c.sent.Add(1)
		for _, slot := range []int64{-1, slots} {
			item := key(player, slot)
			item["n"] = number(n)
			if _, err := s.db.PutItem(ctx, &dynamodb.PutItemInput{TableName: new("players"), Item: item}); err != nil {
				if ctx.Err() == nil {
					s.t.Error(err)
				}
				return
			}
		}
		c.acknowledged.Store(n)
	}
}

func takeCount(items map[string]attributes, player string, slot int64) (n int64) {
	name := nameOf(key(player, slot))
	if v, ok := items[name]["n"].(*types.AttributeValueMemberN); ok {
		n, _ = strconv.ParseInt(v.Value, 10, 64)
	}
	delete(items, name)
	return n
}

// copying waits until a node has copied something more, and returns it.
func (s site) copying(direction string) (node *cluster.Member) {
	s.t.Helper()
	before := map[*cluster.Member]float64{}
	s.await("a node has "+direction+" items", func() bool {
		for _, node = range s.Members(cluster.Node) {
			bytes, err := node.Metric(s.ctx, `heatsink_node_backup_bytes_total{direction="`+direction+`"}`)
			if was, known := before[node]; err == nil && known && bytes > was {
				return true
			}
			before[node] = bytes
		}
		return false
	})
	return node
}

func (s site) restartElectedControl() {
	var status struct{ Elected string }
	check(s.t, s.operator.Call(s.ctx, client.Operator+"DescribeCluster", struct{}{}, &status))
	elected := s.MemberAt(status.Elected)
	elected.Kill()
	check(s.t, elected.Start())
}

// Every fault lands while items are being copied, or the test waits in vain for that.
func TestABackupOutlivesFaultsAndItsCluster(t *testing.T) {
	t.Parallel()
	cfg := cluster.Config{Controls: 3, Nodes: 4, Backups: buckettest.S3(t), Flags: map[cluster.Role][]string{cluster.Node: {"--backup-rate=1"}}}
	old := start(t, cfg)
	old.createTable("players", 2)
	want := old.fill("players", inventories())

	counters := make([]counter, 8)
	counting, stop := context.WithCancel(old.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	least, most := make([]int64, len(counters)), make([]int64, len(counters))
	for i := range counters {
		writers.Go(func() { counters[i].run(counting, old, fmt.Sprint("player", i)) })
	}
	for i := range counters {
		old.await("the counters run", func() bool { least[i] = counters[i].acknowledged.Load(); return least[i] > 2 })
	}

	arn := old.startBackup("players")
	old.copying("exported")
	old.fails("ResourceInUseException")(old.db.DeleteTable(old.ctx, &dynamodb.DeleteTableInput{TableName: new("players")}))
	old.fails("BackupInUseException")(old.restore(arn, "early"))
	old.restartElectedControl()
	old.await("control is back", func() bool { return !old.available(arn) })
	paused := old.copying("exported")
	paused.Pause() // for good
	check(t, old.operator.Split(old.ctx, "players", 1<<62))
	check(t, old.operator.Split(old.ctx, "players", 3<<62))
	check(t, old.operator.Merge(old.ctx, "players", 1<<63))
	old.await("the backup is available", func() bool { return old.available(arn) })
	for i := range counters {
		most[i] = counters[i].sent.Load()
	}
	stop()
	writers.Wait()
	old.Kill()

	fresh := start(t, cfg)
	if arns := fresh.list(dynamodb.ListBackupsInput{}); !slices.Equal(arns, []string{*arn}) {
		t.Fatalf("a new cluster lists %v", arns)
	}
	_, err := fresh.restore(arn, "players")
	check(t, err)
	fresh.copying("loaded")
	fresh.fails("ResourceNotFoundException")(fresh.db.GetItem(fresh.ctx, &dynamodb.GetItemInput{TableName: new("players"), Key: key("player0", 0)}))
	fresh.fails("BackupInUseException")(fresh.db.DeleteBackup(fresh.ctx, &dynamodb.DeleteBackupInput{BackupArn: arn}))
	fresh.restartElectedControl()
	if d := fresh.describe("players"); d.TableStatus != types.TableStatusCreating || !*d.RestoreSummary.RestoreInProgress {
		t.Fatalf("the table is %s while it is being filled", d.TableStatus)
	}
	fresh.copying("loaded").Kill()
	fresh.awaitActive("players")

	got := fresh.scan("players")
	if n := *fresh.backup(arn).SourceTableDetails.ItemCount; n != int64(len(got)) {
		t.Errorf("the backup is said to have %d items, and has %d", n, len(got))
	}
	for i := range counters {
		player := fmt.Sprint("player", i)
		below, above := takeCount(got, player, -1), takeCount(got, player, slots)
		if above < least[i] || below > most[i] || below != above && below != above+1 {
			t.Errorf("%s has %d and %d, and counted from %d to %d during the backup", player, below, above, least[i], most[i])
		}
	}
	sameItems(t, got, want)
}

func sameItems(t *testing.T, got, want map[string]attributes) {
	t.Helper()
	if !maps.EqualFunc(got, want, func(a, b attributes) bool { return reflect.DeepEqual(a, b) }) {
		t.Errorf("%d items are not the %d that were written", len(got), len(want))
	}
}
