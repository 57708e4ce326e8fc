package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/history"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// In the seeds from firstBackupSeed on, which are the second half of a bank's, its tables are also backed up all the time: each by itself, and both as a set.
const firstBackupSeed = firstBankSeed + 500_000

// The promises of backups that only a simulation can check.
const (
	BackupsKnowIDs history.Promise = "a backup has the request IDs of the writes that it holds, and of no others"
	BackupsEnd     history.Promise = "backups end, and leave no old rows behind"
)

// An archivist makes one backup after another. It stands in for package backups, and leaves cuts to the real controller.
type archivist struct {
	*bank
	tables []*table      // several are a set
	until  time.Duration // it begins none later

	// Of the backup in hand:
	id      uint64 // zero if there is none
	began   time.Duration
	set     *wire.BackupSet
	copied  int // tables
	job     *wire.BackupJob
	next    uint64 // hash
	asked   int    // only the latest call's answer counts
	items   map[holding]history.Value
	records map[recordName]bool
}

type recordName struct {
	table string
	name  [16]byte
}

func (b *bank) startBackups(until time.Duration) {
	w, pools, players := b.w, b.w.control.named("pools"), b.w.control.named("players")
	for _, tables := range [][]*table{{pools}, {players}, {players, pools}} {
		a := &archivist{bank: b, tables: tables, until: until}
		b.archivists = append(b.archivists, a)
		w.after(w.between(0, 2*time.Second), a.step)
	}
}

// step has one more segment copied, and sees that the next step follows.
func (a *archivist) step() {
	w, c := a.w, a.w.control
	if a.id == 0 && w.now >= a.until {
		return
	}
	a.asked++
	asked := a.asked
	carryOn := func() {
		if a.asked == asked {
			a.asked++
			w.after(w.between(0, pick(w, 5*ms, 300*ms)), a.step)
		}
	}
	cut := a.takeCut()
	t := a.tables[a.copied]
	c.flush()
	leaders := w.clients.claimants(t, a.next)
	if cut == nil || len(leaders) == 0 {
		w.after(100*ms, carryOn)
		return
	}
	w.after(callTimeout, carryOn)
	hashes := keyspace.Range{First: a.next, Last: pick(w, keyspace.All.Last, keyspace.All.Last, max(a.next, w.rng.Uint64()))}
	k := pick(w, leaders...).process.workerOf(t.id)
	k.post(func() {
		k.shard.SnapshotItems(k.now(), t.id, hashes, cut, func(s *partition.Snapshot, err error) {
			if err == nil {
				defer s.Close()
			}
			switch {
			case a.asked != asked:
			case errors.Is(err, partition.ErrCutGone):
				a.lose()
			case err == nil && !w.oneIn(5): // or else its files are lost
				a.take(t, s)
			}
			carryOn()
		})
	})
}

// takeCut starts whatever has yet to be started. It returns nil if control isn't ready.
func (a *archivist) takeCut() *wire.Cut {
	w, c := a.w, a.w.control
	if !a.open() {
		return nil
	}
	if a.id == 0 {
		a.id, a.began, a.items, a.records = w.id(), w.now, map[holding]history.Value{}, map[recordName]bool{}
		if len(a.tables) > 1 {
			a.set = &wire.BackupSet{Id: fmt.Sprint(a.id)}
			must(c.BackupSets.Begin(c.now(), a.set))
			order := c.BackupSets.Tables()
			place := func(t *table) int {
				return slices.IndexFunc(order, func(m *wire.BackupSetMember) bool { return m.Table == t.name })
			}
			a.tables = slices.SortedFunc(slices.Values(a.tables), func(one, other *table) int { return place(one) - place(other) })
		}
	}
	if a.job == nil {
		var err error
		t, job := a.tables[a.copied], &wire.BackupJob{Id: w.id()}
		if a.set != nil {
			err = c.BackupSets.Start(job.Id, a.set, &wire.BackupSetMember{Table: t.name, TableId: t.id})
		} else {
			_, err = c.Backups.Create(job.Id, t.name, t.name, new(wire.Backup))
		}
		if err != nil {
			return nil
		}
		job.Backup, a.job = &wire.Backup{Table: &wire.Table{Id: t.id}}, job
	}
	cut, _, err := c.BackupCuts.Take(c.now(), a.job)
	must(err)
	return cut
}

func (a *archivist) holdings(t *table) []holding {
	return slices.DeleteFunc(slices.Concat(a.accounts, a.wares, a.players), func(h holding) bool { return h.table != t.name })
}

func (a *archivist) take(t *table, s *partition.Snapshot) {
	byKey := map[string]holding{}
	for _, h := range a.holdings(t) {
		byKey[string(encoded(h.key))] = h
	}
	s.Each(func(e item.Entry, _ int) bool {
		if h, ok := byKey[string(e.Key)]; ok {
			a.items[h] = valueOf(e.Item)
		}
		return true
	})
	s.EachRecord(s.Hashes().Last, func(e item.Entry) bool {
		a.records[recordName{t.name, [16]byte(e.Key)}] = true
		return true
	})
	a.next = s.Hashes().Last + 1
	if a.next != 0 {
		return
	}
	a.endJob()
	if a.copied == len(a.tables) {
		a.check()
		a.end()
	}
}

// lose gives up a backup whose cut a partition has released. Only full disks excuse that.
func (a *archivist) lose() {
	if !slices.ContainsFunc(a.w.history.Faults, func(f history.Fault) bool { return f.Kind == "full disk" }) {
		a.w.breach(BackupsEnd, "hash %x of %s has lost its cut", a.next, a.tables[a.copied].name)
	}
	a.endJob()
	a.end()
}

func (a *archivist) endJob() {
	a.w.control.Backups.Finish(a.job)
	a.w.control.flush()
	a.job, a.next, a.copied = nil, 0, a.copied+1
}

func (a *archivist) end() {
	if a.set != nil {
		a.w.control.BackupSets.Save(nil)
		a.w.control.flush()
	}
	a.id, a.copied = 0, 0
}

// check puts a finished backup into the history, and looks at what a history doesn't have.
func (a *archivist) check() {
	w := a.w
	w.counts["backups"]++
	covered := map[holding]bool{}
	for _, t := range a.tables {
		for _, h := range a.holdings(t) {
			covered[h] = true
			w.clients.lastOp++
			read := history.Request{Op: w.clients.lastOp, Table: h.table, Key: h.key, Kind: history.BackupRead, Backup: a.id}
			w.history.Attempts = append(w.history.Attempts, history.Attempt{Request: read, Sent: a.began, Ended: w.now, Outcome: history.Done, Saw: a.items[h]})
		}
	}
	for _, attempt := range w.history.Attempts {
		for _, p := range attempt.Items() {
			if h := (holding{p.Table, p.Key}); attempt.Kind.Writes() && covered[h] {
				a.checkID(h, attempt.Op)
			}
		}
	}
	var gold int64
	for _, h := range a.accounts {
		gold += a.items[h].Gold
	}
	if a.set != nil && gold != 0 {
		w.breach(history.GoldKept, "the accounts add up to %d in the set that began at %v", gold, a.began)
	}
}

// checkID can tell that a record is one too many only for players, whose writes never fail and are never overwritten.
func (a *archivist) checkID(h holding, op uint64) {
	held, known := slices.Contains(a.items[h].List, op), a.records[recordName{h.table, wire.WriteName(encoded(h.key), fmt.Append(nil, "op", op))}]
	if held && !known || known && !held && slices.Contains(a.players, h) {
		a.w.breach(BackupsKnowIDs, "of op %d on %v, the backup that began at %v has the write: %t, and the ID: %t", op, h, a.began, held, known)
	}
}

// unfinishedBackups returns "" if all have ended, and no disk keeps anything for one.
func (b *bank) unfinishedBackups() (complaint string) {
	for _, a := range b.archivists {
		if a.id != 0 {
			return fmt.Sprintf("the backup that began at %v has only reached hash %x of %s", a.began, a.next, a.tables[a.copied].name)
		}
	}
	for _, m := range b.w.machines {
		m.disk.Scan(store.Under(store.Undo.Key()), false, func(key, _ []byte) bool {
			complaint = fmt.Sprintf("%s still has %x", m.address, key)
			return false
		})
	}
	return complaint
}
