package importer

import (
	"errors"
	"fmt"
	"sync"
	"testing"
)

// wantNoneLands has the application delete every item, and a router then serve the writes that it held.
func wantNoneLands(t *testing.T, f *fakeCluster, held []fakeCall) {
	t.Helper()
	if len(held) == 0 {
		t.Fatal("no write was held")
	}
	clear(f.table.items)
	for range 16 {
		if f.release(held); len(f.table.items) > 0 {
			t.Fatalf("in minute %d, late writes brought back %d items", f.minute, len(f.table.items))
		}
		f.minute++
	}
}

// K11.
func TestNoLateWriteOfAStoppedRunLands(t *testing.T) {
	const all = 2 * windowItems
	dir, _ := writeExport(t, all)
	other, _ := writeExport(t, 10)
	for name, goOn := range map[string]func(t *testing.T, f *fakeCluster, folder string){
		"in its folder":  func(t *testing.T, f *fakeCluster, folder string) { loadWhole(t, f, dir, folder, all) },
		"in another":     func(t *testing.T, f *fakeCluster, _ string) { loadWhole(t, f, dir, t.TempDir(), all) },
		"12 minutes on":  func(t *testing.T, f *fakeCluster, _ string) { f.minute += 12; loadWhole(t, f, dir, t.TempDir(), all) },
		"in a new table": func(t *testing.T, f *fakeCluster, _ string) { f.table = nil; loadWhole(t, f, dir, t.TempDir(), all) },
		"another export": func(t *testing.T, f *fakeCluster, _ string) { f.table = nil; loadWhole(t, f, other, t.TempDir(), 10) },
		"given up":       func(_ *testing.T, f *fakeCluster, _ string) { f.create(f.table.description) },
	} {
		t.Run(name, func(t *testing.T) {
			f, folder := new(fakeCluster), t.TempDir()
			held := loadOnly(t, f, dir, folder, 0, windowItems)
			goOn(t, f, folder)
			wantNoneLands(t, f, held)
		})
	}
}

// The first run's checkpoint is past the items that the second was sending, and their IDs have been forgotten.
func TestACheckpointIsVoidOnceARunInAnotherFolderHasWritten(t *testing.T) {
	dir, _ := writeExport(t, 2*windowItems)
	f, folder := new(fakeCluster), t.TempDir()
	loadOnly(t, f, dir, folder, 0, windowItems)
	f.minute += 60
	held := loadUntilKilled(t, f, dir, t.TempDir(), 0)
	loadWhole(t, f, dir, folder, 2*windowItems)
	wantNoneLands(t, f, held)
}

func TestARunThatWakesAfterAnotherHasEndedTheImportWritesNothing(t *testing.T) {
	dir, _ := writeExport(t, 10)
	f := new(fakeCluster)
	f.before = func(c fakeCall) error {
		if !c.isWrite() {
			return nil
		}
		f.setBefore(nil)
		loadWhole(t, f, dir, t.TempDir(), 10)
		clear(f.table.items)
		f.minute += 60
		return nil
	}
	if _, err := load(t, f, dir, t.TempDir()); !errors.Is(err, errTakenOver) || len(f.table.items) > 0 {
		t.Errorf("it wrote %d items, and ended with %v", len(f.table.items), err)
	}
}

func TestARunThatBeginsAsAnotherEndsWritesNothing(t *testing.T) {
	dir, _ := writeExport(t, 10)
	f := new(fakeCluster)
	f.before = func(c fakeCall) error {
		if c.name == "TagResource" {
			f.setBefore(nil)
			loadWhole(t, f, dir, t.TempDir(), 10)
			clear(f.table.items)
			f.minute += 60
		}
		return nil
	}
	if _, err := load(t, f, dir, t.TempDir()); !errors.Is(err, errTakenOver) || len(f.table.items)+len(f.table.tags) > 0 {
		t.Errorf("it left %d items and the tags %v, and ended with %v", len(f.table.items), f.table.tags, err)
	}
}

func TestARunThatWasWritingAsAnotherEndedIsShutOut(t *testing.T) {
	dir, _ := writeExport(t, 10)
	f := new(fakeCluster)
	var held []fakeCall
	f.before = func(c fakeCall) error {
		if c.name == "UntagResource" {
			f.minute += 60
			held = loadUntilKilled(t, f, dir, t.TempDir(), 0)
		}
		return nil
	}
	_, err := load(t, f, dir, t.TempDir())
	check(t, err)
	wantNoneLands(t, f, held)
}

func TestEveryRunSendsTheSameBatchesUnderTheSameIDs(t *testing.T) {
	dir, _ := writeExport(t, windowItems+1000, 500)
	f, batches := new(fakeCluster), map[string]bool{}
	held := loadUntilKilled(t, f, dir, t.TempDir(), 0)
	var mu sync.Mutex
	f.before = func(c fakeCall) error {
		mu.Lock()
		defer mu.Unlock()
		batches[fmt.Sprint(c.id, string(c.body))] = true
		return nil
	}
	loadWhole(t, f, dir, t.TempDir(), windowItems+1500)
	for _, c := range held {
		if !batches[fmt.Sprint(c.id, string(c.body))] {
			t.Fatalf("the batch %s was not sent again as it was", c.id)
		}
	}
}

func TestARunThatIsKilledAsItTakesOverKeepsTheCheckpoint(t *testing.T) {
	dir, _ := writeExport(t, 2*windowItems)
	f, folder := new(fakeCluster), t.TempDir()
	loadOnly(t, f, dir, folder, 0, windowItems)
	f.killAt("UntagResource")
	if _, err := load(t, f, dir, folder); !errors.Is(err, errKilled) {
		t.Fatal(err)
	}
	f.setBefore(nil)
	if im, err := load(t, f, dir, folder); err != nil || im.Skipped.Load() != windowItems {
		t.Errorf("it went on after %d items: %v", im.Skipped.Load(), err)
	}
}

// D401.
func TestAnImportThatWasOvertakenDoesNotAdviseDeletingTheTable(t *testing.T) {
	dir, _ := writeExport(t, 10)
	f := new(fakeCluster)
	f.before = func(c fakeCall) error {
		if !c.isWrite() {
			return nil
		}
		f.setBefore(nil)
		loadWhole(t, f, dir, t.TempDir(), 10)
		return rejection("ValidationException") // as by an index that the application has added since
	}
	if _, err := load(t, f, dir, t.TempDir()); err != errTakenOver {
		t.Errorf("it ended with %v", err)
	}
}
