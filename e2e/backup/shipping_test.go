package backup

import (
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/backup/shipped/shippedtest"
	"heatsink/internal/cli/cluster"
	control "heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// A shipyard looks at what a cluster has shipped of one table, in the store itself.
type shipyard struct {
	site
	dir     string
	archive *archive.Archive
	store   *shipped.Store
	control *control.Client

	writes int64
	slots  map[int64]bool           // the items that are there now, by their sort keys. Each is written once
	was    map[int64]map[int64]bool // by second
}

const shippedTable = "ledger"

func startShipyard(t *testing.T, controls, nodes int, every string) *shipyard {
	dir, cfg := inFolder(t)
	cfg.Controls, cfg.Nodes, cfg.Routers, cfg.Flags = controls, nodes, 1, map[cluster.Role][]string{cluster.Control: {"--ship-every", every}}
	y := &shipyard{site: start(t, cfg), dir: dir, slots: map[int64]bool{}, was: map[int64]map[int64]bool{}}
	var err error
	y.archive, err = archive.Open(y.ctx, cfg.Backups)
	check(t, err)
	y.store = shipped.In(y.archive)
	keys, err := secrets.Load(y.Secrets(), secrets.Router)
	check(t, err)
	var addresses []string
	for _, m := range y.Members(cluster.Control) {
		addresses = append(addresses, m.Address)
	}
	y.control, err = control.Dial(addresses, keys.TLS(secrets.Control))
	check(t, err)
	t.Cleanup(func() { y.control.Close() })
	y.createTable(shippedTable, 3)
	y.write()
	y.setDays(7)
	y.await("the table is restorable", func() bool { return shipped.Restorable(y.entry()) })
	return y
}

func (y *shipyard) setDays(days uint32) {
	_, err := y.control.UpdateTable(y.ctx, &wire.TableUpdate{Name: shippedTable, RecoveryDays: &days})
	check(y.t, err)
}

// write adds twenty items, and deletes one.
func (y *shipyard) write() {
	var items []attributes
	for range 20 {
		y.writes++
		items, y.slots[y.writes] = append(items, key(fmt.Sprint("player", y.writes), y.writes)), true
	}
	y.fill(shippedTable, items)
	gone := y.writes / 2
	_, err := y.db.DeleteItem(y.ctx, &dynamodb.DeleteItemInput{TableName: new(shippedTable), Key: key(fmt.Sprint("player", gone), gone)})
	check(y.t, err)
	delete(y.slots, gone)
}

// writeSecond writes, and returns a second that has all writes so far and no later one.
func (y *shipyard) writeSecond() int64 {
	y.write()
	second := time.Now().Add(50*time.Millisecond).Unix() + 1
	time.Sleep(time.Until(time.Unix(second, 0).Add(50 * time.Millisecond)))
	y.was[second] = maps.Clone(y.slots)
	return second
}

func (y *shipyard) entry() *wire.ShippedTable {
	heads, err := y.store.Heads(y.ctx)
	check(y.t, err)
	if len(heads) > 1 {
		y.t.Fatalf("one cluster has %d heads", len(heads))
	} else if len(heads) == 0 || len(heads[0].Tables) == 0 {
		return nil
	}
	return heads[0].Tables[0]
}

func (y *shipyard) awaitShipped(second int64) {
	y.t.Helper()
	y.await("the second is shipped", func() bool {
		windows := shipped.Windows(y.entry())
		return len(windows) > 0 && windows[len(windows)-1].To >= second
	})
}

// wantWindows checks every second that has been written, or that it is in a gap.
func (y *shipyard) wantWindows(n int, gaps ...int64) {
	y.t.Helper()
	t := y.entry()
	if windows := shipped.Windows(t); len(windows) != n {
		y.t.Fatalf("the windows are %v, and there should be %d", windows, n)
	}
	for _, second := range gaps {
		if _, err := y.store.Plan(y.ctx, t, second); err != shipped.ErrNotRestorable {
			y.t.Errorf("second %d should be in a gap, of %v: %v", second, shipped.Windows(t), err)
		}
		delete(y.was, second)
	}
	for second, want := range y.was {
		if got := y.slotsAt(t, second); !maps.Equal(got, want) {
			y.t.Errorf("second %d has %d items, and not its %d", second, len(got), len(want))
		}
	}
}

func (y *shipyard) slotsAt(t *wire.ShippedTable, second int64) map[int64]bool {
	items, err := shippedtest.Fold(y.ctx, y.archive, t, second)
	check(y.t, err)
	slots := map[int64]bool{}
	for _, it := range items {
		slot, _ := it.Get("sk").Whole()
		slots[slot] = true
	}
	return slots
}

func TestShippingLeavesNoGapThroughFaults(t *testing.T) {
	t.Parallel()
	y := startShipyard(t, 3, 4, "300ms")
	controls, nodes := y.Members(cluster.Control), y.Members(cluster.Node)
	y.writeSecond()
	y.await("the table has split", func() bool { return y.operator.Split(y.ctx, shippedTable, 1<<60) == nil })
	nodes[0].Kill()
	y.writeSecond()
	check(t, nodes[0].Start())
	y.await("the table has merged", func() bool { return y.operator.Merge(y.ctx, shippedTable, 1<<60) == nil })
	y.awaitShipped(y.writeSecond())

	// The store goes away, as a folder does that is no longer mounted.
	check(t, os.Rename(y.dir, y.dir+".away"))
	y.writeSecond()
	y.await("the status says so", func() bool {
		status, err := y.control.DescribeCluster(y.ctx, new(wire.Empty))
		return err == nil && len(status.BackupsHeldUp) > 0
	})
	y.await("it is back", func() bool { return os.RemoveAll(y.dir) == nil && os.Rename(y.dir+".away", y.dir) == nil })
	y.awaitShipped(y.writeSecond())
	y.wantWindows(1)

	// Only the partitions then know which manifests are theirs.
	cluster.Each(controls, (*cluster.Member).Kill)
	y.writeSecond()
	for _, m := range controls {
		check(t, m.Wipe())
		check(t, m.Start())
	}
	y.awaitShipped(y.writeSecond())
	y.wantWindows(1)
}

// As a rule no round of all tables falls into this test.
func TestAWindowBeginsAtOnceAndEndsWithTheTablesLastWrite(t *testing.T) {
	t.Parallel()
	y := startShipyard(t, 1, 3, "1m")
	y.setDays(0)
	y.await("it has ended", func() bool { return y.entry().Ending == wire.ShippedTable_TURNED_OFF })
	off := y.writeSecond()
	y.write()
	y.setDays(1)
	y.await("it is restorable again", func() bool { return shipped.Restorable(y.entry()) })
	y.write()
	began := time.Now()
	check(t, y.operator.DeleteTable(y.ctx, shippedTable))
	if windows := shipped.Windows(y.entry()); time.Since(began) < 5*time.Second { // or else control may have stopped waiting
		y.was[windows[len(windows)-1].To] = y.slots
	}
	y.wantWindows(2, off)
	if backups := y.list(dynamodb.ListBackupsInput{}); len(backups) > 0 {
		t.Errorf("bases are listed as backups: %v", backups)
	}
}
