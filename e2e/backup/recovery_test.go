package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/backup/bucket/buckettest"
	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/sys/wait"
)

// recovering returns the configuration of a cluster that ships twice a second.
func recovering(backups string) cluster.Config {
	return cluster.Config{Backups: backups, Flags: map[cluster.Role][]string{cluster.Control: {"--ship-every=500ms"}}}
}

func (s site) setRecovery(table string, on bool) (*dynamodb.UpdateContinuousBackupsOutput, error) {
	return s.db.UpdateContinuousBackups(s.ctx, &dynamodb.UpdateContinuousBackupsInput{
		TableName: &table, PointInTimeRecoverySpecification: &types.PointInTimeRecoverySpecification{PointInTimeRecoveryEnabled: &on},
	})
}

func (s site) recovery(table string) *types.PointInTimeRecoveryDescription {
	s.t.Helper()
	out, err := s.db.DescribeContinuousBackups(s.ctx, &dynamodb.DescribeContinuousBackupsInput{TableName: &table})
	check(s.t, err)
	return out.ContinuousBackupsDescription.PointInTimeRecoveryDescription
}

// turnOnRecovery returns once the tables can be restored.
func (s site) turnOnRecovery(tables ...string) {
	s.t.Helper()
	for _, table := range tables {
		_, err := s.setRecovery(table, true)
		check(s.t, err)
	}
	s.awaitRestorable(time.Time{}, tables...)
}

func (s site) awaitRestorable(at time.Time, tables ...string) {
	s.t.Helper()
	for _, table := range tables {
		s.await(fmt.Sprint(table, " can be restored to ", at), func() bool {
			latest := s.recovery(table).LatestRestorableDateTime
			return latest != nil && !latest.Before(at)
		})
	}
}

// clockError is how far the date of a write may be from the test's own clock, which is the nodes' too. Dates are in whole milliseconds.
const clockError = 10 * time.Millisecond

// nextSecond returns one that is after all writes so far, once all later ones will be after it.
func (s site) nextSecond() time.Time {
	at := time.Now().Add(clockError).Truncate(time.Second).Add(time.Second)
	wait.For(s.ctx, time.Until(at.Add(clockError)))
	return at
}

func (s site) restoreTo(at time.Time, source, target string) (*dynamodb.RestoreTableToPointInTimeOutput, error) {
	return s.db.RestoreTableToPointInTime(s.ctx, &dynamodb.RestoreTableToPointInTimeInput{SourceTableName: &source, TargetTableName: &target, RestoreDateTime: &at})
}

// A deed is one write, as its client saw it. It took effect between the two times.
type deed struct {
	sent, answered time.Time
	gold           map[string]int64 // by table and account
}

func (d deed) fits(at time.Time, held bool) bool {
	if held {
		return d.sent.Before(at.Add(clockError))
	}
	return d.answered.After(at.Add(-clockError))
}

// A ledger is the clients' record. A deed with a receipt leaves it in each table that it has gold in.
type ledger struct {
	mu              sync.Mutex
	deeds, removals map[string]deed // by receipt
}

const accounts = 20

// work moves gold between the tables, or adds some to one by a write of one item. It also puts notes, and deletes each a little later.
func (l *ledger) work(ctx context.Context, s site, worker int) {
	random := rand.New(rand.NewPCG(clustertest.Seed(), uint64(worker)))
	record := func(book map[string]deed, receipt string, gold map[string]int64, write func() error) {
		sent := time.Now()
		if err := write(); err == nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			book[receipt+"/0"] = deed{sent, time.Now(), gold}
		} else if !strings.Contains(err.Error(), "TransactionCanceledException") {
			s.t.Errorf("%s: %v", receipt, err)
		}
	}
	for n := 0; wait.For(ctx, 20*time.Millisecond); n++ {
		receipt, gold, amount := fmt.Sprint("receipt", worker, "-", n), map[string]int64{}, 1+random.Int64N(1000)
		var actions []types.TransactWriteItem
		for i, table := range tradedTables {
			account, change := fmt.Sprint("account", random.IntN(accounts)), []int64{-amount, amount}[i]
			gold[table+" "+account] = change
			actions = append(actions, types.TransactWriteItem{Put: &types.Put{TableName: &table, Item: key(receipt, 0)}}, types.TransactWriteItem{Update: &types.Update{
				TableName: &table, Key: key(account, 0), UpdateExpression: new("ADD n :n"), ExpressionAttributeValues: attributes{":n": number(change)},
			}})
		}
		record(l.deeds, receipt, gold, func() error {
			_, err := s.db.TransactWriteItems(s.ctx, &dynamodb.TransactWriteItemsInput{TransactItems: actions})
			return err
		})
		note := func(n int) string { return fmt.Sprint("note", worker, "-", n) }
		record(l.deeds, note(n), nil, func() error {
			_, err := s.db.PutItem(s.ctx, &dynamodb.PutItemInput{TableName: new("players"), Item: key(note(n), 0)})
			return err
		})
		record(l.removals, note(n-30), nil, func() error {
			_, err := s.db.DeleteItem(s.ctx, &dynamodb.DeleteItemInput{TableName: new("players"), Key: key(note(n-30), 0)})
			return err
		})
	}
}

// audit checks copies of the tradedTables, whose names have a suffix, against the record. It returns how many trades they hold.
func (l *ledger) audit(s site, suffix string, at time.Time) (trades int) {
	s.t.Helper()
	tables, gold := map[string]map[string]attributes{}, map[string]int64{}
	for _, table := range tradedTables {
		tables[table] = s.scan(table + suffix)
	}
	take := func(table, name string) bool {
		defer delete(tables[table], name)
		return tables[table][name] != nil
	}
	for name, d := range l.deeds {
		held := take("players", name)
		removal, removed := l.removals[name]
		right := d.fits(at, held)
		if removed && held {
			right = right && removal.fits(at, false)
		} else if removed {
			right = right || removal.fits(at, true)
		}
		if d.gold != nil && take("vaults", name) != held {
			s.t.Errorf("at %v, only one table has %s", at, name)
		} else if !right {
			s.t.Errorf("at %v, %s is there: %t. It was written from %v to %v, and deleted from %v to %v", at, name, held, d.sent, d.answered, removal.sent, removal.answered)
		}
		if held && d.gold != nil {
			trades++
			for account, change := range d.gold {
				gold[account] += change
			}
		}
	}
	for table, items := range tables {
		for i := range accounts {
			account := fmt.Sprint("account", i)
			if got, want := takeCount(items, account, 0), gold[table+" "+account]; got != want {
				s.t.Errorf("at %v, %s in %s has %d gold, and its receipts come to %d", at, account, table, got, want)
			}
		}
		for name := range maps.Keys(items) {
			s.t.Errorf("at %v, %s has %s, which nobody wrote", at, table, name)
		}
	}
	return trades
}

func TestTablesAreRestoredToAnySecondOfSplitsCrashesAndAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	store := buckettest.Start(t)
	cfg := recovering(store.Location)
	cfg.Controls, cfg.Nodes = 3, 4
	old := start(t, cfg)
	for _, table := range tradedTables {
		old.createTable(table, 2)
	}
	l := &ledger{deeds: map[string]deed{}, removals: map[string]deed{}}
	working, stop := context.WithCancel(old.ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for worker := range 4 {
		workers.Go(func() { l.work(working, old, worker) })
	}
	old.turnOnRecovery(tradedTables...) // so the first copies are made amid transactions
	first := old.nextSecond()

	split := func(table string, at client.Hash) {
		old.await("the table has split", func() bool { return old.operator.Split(old.ctx, table, at) == nil })
	}
	restart := func(node int) {
		m := old.Members(cluster.Node)[node]
		m.Kill()
		old.nextSecond()
		check(t, m.Start())
	}
	split("players", 1<<61)
	restart(0)
	store.Down.Store(true)
	split("vaults", 3<<62)
	restart(1)
	old.await("the table has merged", func() bool {
		return old.operator.Call(old.ctx, client.Operator+"MergePartitions", map[string]string{"TableName": "players", "AtHash": "2000000000000000"}, nil) == nil
	})
	old.nextSecond()
	store.Down.Store(false)
	old.restartElectedControl()
	restart(2)
	last := old.nextSecond()
	old.awaitRestorable(last, tradedTables...)
	stop()
	workers.Wait()

	// However slow the machine, eight seconds from the first to the last are tried. Half are restored by a cluster that has only the store.
	const tried = 8
	restore := func(s site, parity int) {
		var restores sync.WaitGroup
		for i := parity; i < tried; i += 2 {
			at, suffix := first.Add(last.Sub(first)*time.Duration(i)/(tried-1)).Truncate(time.Second), fmt.Sprint("-", i)
			restores.Go(func() {
				s.command("restore-all", "--at", at.Format(time.RFC3339), "--suffix="+suffix)
				trades := l.audit(s, suffix, at)
				if t.Logf("%v has %d trades", at, trades); trades == 0 && at.Equal(last) {
					t.Error("nothing was traded")
				}
			})
		}
		restores.Wait()
	}
	restore(old, 0)
	old.Kill()
	restore(start(t, recovering(store.Location)), 1)
}
