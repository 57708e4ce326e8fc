package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/sys/wait"
)

var tradedTables = []string{"players", "vaults"}

// trade moves gold between two accounts of each table, and from one table to the other. It leaves two receipts in each, under different keys.
func (s site) trade(ctx context.Context) error {
	var actions []types.TransactWriteItem
	receipt := rand.Text()
	for i, table := range tradedTables {
		for side, account := range mathrand.Perm(100)[:2] {
			actions = append(actions,
				types.TransactWriteItem{Put: &types.Put{TableName: &table, Item: key(fmt.Sprint("receipt", side, receipt), 0)}},
				types.TransactWriteItem{Update: &types.Update{
					TableName: &table, Key: key(fmt.Sprint("account", account), 0), UpdateExpression: new("ADD n :n"),
					ExpressionAttributeValues: attributes{":n": number([][]int64{{-3, 2}, {5, -4}}[i][side])},
				}})
		}
	}
	_, err := s.db.TransactWriteItems(ctx, &dynamodb.TransactWriteItemsInput{TransactItems: actions})
	return err
}

// tradesIn counts those in a copy of one of the tradedTables, to which each has added so much gold.
func (s site) tradesIn(table string, gain int64) (trades int64) {
	s.t.Helper()
	items, receipts := s.scan(table), map[string]int{}
	for name := range items {
		if id, ok := strings.CutPrefix(name, "receipt"); ok {
			receipts[id[1:]]++
		}
	}
	var halves, gold int64
	for _, n := range receipts {
		trades, halves = trades+1, halves+int64(n%2)
	}
	for account := range 100 {
		gold += takeCount(items, fmt.Sprint("account", account), 0)
	}
	if halves > 0 || gold != gain*trades || trades == 0 {
		s.t.Errorf("%s has %d gold from %d trades, of which %d have only one receipt", table, gold, trades, halves)
	}
	return trades
}

func TestASetAndATablesOwnBackupHoldWholeTransactionsThroughFaults(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	old := start(t, cluster.Config{Controls: 3, Nodes: 4, Backups: cfg.Backups, Flags: map[cluster.Role][]string{cluster.Node: {"--backup-rate=1"}}})
	for _, table := range tradedTables {
		old.createTable(table, 4)
	}
	old.fill("players", inventories())
	check(t, old.trade(old.ctx))

	trading, stop := context.WithCancel(old.ctx)
	var traders sync.WaitGroup
	defer traders.Wait()
	defer stop()
	for range 4 {
		traders.Go(func() {
			for wait.For(trading, 50*time.Millisecond) {
				_ = old.trade(trading) // a fault may get it cancelled
			}
		})
	}

	var set struct{ SetId string }
	check(t, old.operator.Call(old.ctx, client.Operator+"CreateBackupSet", map[string]string{"BackupName": "nightly"}, &set))
	own := old.startBackup("players")
	killed := old.copying("exported")
	killed.Kill()
	check(t, killed.Start())
	old.copying("exported")
	old.restartElectedControl()
	old.await("the table has split", func() bool { return old.operator.Split(old.ctx, "players", 1<<61) == nil })
	old.await("the backup is available", func() bool { return old.available(own) })
	old.await("the set has ended", func() bool { return !strings.Contains(old.command("backup-sets"), "CREATING") })
	stop()
	traders.Wait()
	old.Kill()

	fresh := start(t, cfg)
	fresh.command("restore-all", set.SetId)
	if sent, received := fresh.tradesIn("players", -1), fresh.tradesIn("vaults", 1); sent != received {
		t.Errorf("the set has %d trades in one table, and %d in the other", sent, received)
	}
	_, err := fresh.restore(own, "alone")
	check(t, err)
	fresh.awaitActive("alone")
	fresh.tradesIn("alone", -1)
}
