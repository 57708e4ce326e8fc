package disk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
)

// An installation's records. Each key ends in its ID, and all are deleted at the next start.
const (
	intents  = string(store.Node) + "intent"  // logged before the ingestion. It holds the writes that go with it
	receipts = string(store.Node) + "receipt" // ingested with the data
	outcomes = string(store.Node) + "outcome" // logged after the ingestion, in place of the intent. It holds the number of files
)

// keptExtension marks a second name of a file that is being ingested.
const keptExtension = ".staged"

// installs recovers the installations of snapshots that come as files.
//
// Pebble may queue an ingestion behind a memtable, and then records it only in its own log, which the ring has replaced.
// So the files are kept under second names until the tree has them for good, and a replay can ingest them again.
type installs struct {
	engine *Engine
	kept   sync.Map // the number of files kept for each that has been ingested, and may not be durable yet
}

func (in *installs) stagedPath(id string, file int) string {
	return in.engine.path("staging", fmt.Sprintf("%s-%d.sst", id, file))
}

func (in *installs) keptPath(id string, file int) string {
	return in.engine.path("data", fmt.Sprintf("%s-%d%s", id, file, keptExtension))
}

func (in *installs) keep(id string, files int) error {
	e := in.engine
	for i := range files {
		if err := vfs.LinkOrCopy(e.fs, in.stagedPath(id, i), in.keptPath(id, i)); err != nil {
			return err
		}
	}
	return e.syncDir(e.path("data"))
}

func (in *installs) drop(id string, files int) {
	for i := range files {
		_ = in.engine.fs.Remove(in.keptPath(id, i)) // whatever stays goes at the next start
	}
}

// dropDurable removes the second names that no replay can need any more.
func (in *installs) dropDurable() {
	for id, files := range in.kept.Range {
		in.engine.keeper.scanDurable(store.Under([]byte(receipts+id.(string))), func([]byte) {
			in.drop(id.(string), files.(int))
			in.kept.Delete(id)
		})
	}
}

// installRecords has the IDs of the installations that have each kind of record.
type installRecords struct {
	*installs
	ids map[string]map[string]bool
}

func (in *installs) find() installRecords {
	found := installRecords{in, map[string]map[string]bool{intents: {}, receipts: {}, outcomes: {}}}
	for kind, ids := range found.ids {
		in.engine.Scan(store.Under([]byte(kind)), false, func(key, _ []byte) bool {
			ids[string(key[len(kind):])] = true
			return true
		})
	}
	return found
}

// follow notes what a batch does to the records. It calls redo for an ingestion that came before the batch, and that the tree lacks.
func (r installRecords) follow(batch []byte, redo func(id string, files int) error) error {
	for w := range writesOf(batch) {
		if store.Family(w.key[0]) != store.Node {
			continue
		}
		for _, kind := range [...]string{intents, receipts, outcomes} {
			id, ok := strings.CutPrefix(string(w.key), kind)
			if !ok {
				continue
			}
			if w.kind != pebble.InternalKeyKindSet {
				if kind == receipts && !r.ids[kind][id] { // a start found it, and may have completed the installation without an outcome
					return errDifferentMoments
				}
				delete(r.ids[kind], id)
				continue
			}
			if r.ids[kind][id] = true; kind == outcomes && !r.ids[receipts][id] {
				r.ids[receipts][id] = true
				files, err := strconv.Atoi(string(w.value))
				if err = errors.Join(err, redo(id, files)); err != nil {
					return r.engine.blame(err)
				}
			}
		}
	}
	return nil
}

// checkKept is a redo for an inspection.
func (in *installs) checkKept(id string, files int) error {
	for i := range files {
		if _, err := in.engine.fs.Stat(in.keptPath(id, i)); err != nil {
			return err
		}
	}
	return nil
}

// ingestAgain is a redo for a replay. The ingestion is durable when it returns.
func (in *installs) ingestAgain(id string, files int) error {
	e := in.engine
	var paths []string
	for i := range files { // Pebble removes the names that it is given
		paths = append(paths, in.stagedPath(id, i))
		if err := vfs.LinkOrCopy(e.fs, in.keptPath(id, i), paths[i]); err != nil {
			return err
		}
	}
	if err := e.db.Ingest(context.Background(), paths); err != nil {
		return err
	}
	return e.db.Flush()
}

// check does for ingestions what the [chain] does for batches. An ingestion is kept in
// Pebble's manifest and not in the log, so the two must tell of the same ones.
func (r installRecords) check() error {
	ingested := maps.Clone(r.ids[receipts])
	maps.DeleteFunc(ingested, func(id string, _ bool) bool { return r.ids[intents][id] }) // a crash came before the outcome
	if !maps.Equal(ingested, r.ids[outcomes]) {
		return errDifferentMoments
	}
	return nil
}

// settle completes each installation that a crash cut short after its ingestion, and forgets the others.
func (r installRecords) settle() error {
	e := r.engine
	b := e.newBatch()
	for id := range r.ids[intents] {
		if writes, _ := e.Get([]byte(intents + id)); r.ids[receipts][id] {
			b.redo(writes)
		}
	}
	for kind, ids := range r.ids {
		for id := range ids {
			b.Delete([]byte(kind + id))
		}
	}
	settled := !b.writes.Empty()
	if b.Commit(); settled {
		e.Sync()
	}
	names, err := e.fs.List(e.path("data"))
	for _, name := range names {
		if filepath.Ext(name) == keptExtension {
			err = errors.Join(err, e.fs.Remove(e.path("data", name)))
		}
	}
	return err
}
