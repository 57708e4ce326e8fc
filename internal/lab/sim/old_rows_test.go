package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

func TestATransactionThatJustFitsItsCeilingIsServed(t *testing.T) { rewriteLargeItems(t, false) }

func TestATransactionThatJustFitsItsCeilingIsServedDuringABackup(t *testing.T) {
	if !knownbug.Fails(t, "H84", "the transaction was not served") {
		rewriteLargeItems(t, true)
	}
}

// rewriteLargeItems updates 9 MB in one partition, which is 2.5 s of its ceiling. With a backup's old rows that doesn't fit one log entry.
func rewriteLargeItems(t *testing.T, backedUp bool) {
	t.Parallel()
	w := newWorld(*first, nil)
	w.workLimit, w.bank = 1<<40, &bank{w: w}
	w.judge(func() {
		w.build(Cluster{Nodes: 3, Routers: 1, Ceiling: 7500}, usualPolicy)
		w.faults = &faults{w: w}
		w.runFor(2 * reportEvery)
		m, c := market{w.bank, t}, w.control
		holdings := m.idleTables(1, 24, 100_000)
		for i := range holdings {
			m.putAll(fmt.Sprint(i), 390, holdings[i:i+1])
		}
		if saves := c.named("saves0"); backedUp {
			job := &wire.BackupJob{Id: w.id(), Backup: &wire.Backup{Table: &wire.Table{Id: saves.id}}}
			_, err := c.Backups.Create(job.Id, "", saves.name, new(wire.Backup))
			must(err)
			cut, _, err := c.BackupCuts.Take(c.now(), job)
			must(err)
			c.flush()
			k := w.clients.claimants(saves, 0)[0].process.workerOf(saves.id)
			k.post(func() {
				k.shard.SnapshotItems(k.now(), saves.id, keyspace.Range{}, cut, func(s *partition.Snapshot, err error) {
					must(err)
					s.Close()
				})
			})
		}
		w.runFor(5 * time.Second)
		b := new(tab)
		m.pay(b, w.routers[0], holdings...)
		if w.runFor(2 * requestTimeout); b.outcomes["DONE"] != 1 {
			t.Errorf("the transaction was not served: %v", b)
		}
	}).check(t)
}
