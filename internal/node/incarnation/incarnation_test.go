package incarnation

import (
	"testing"

	"pgregory.net/rapid"

	"heatsink/internal/node/store"
	"heatsink/internal/node/store/memory"
)

// A node makes promises, and is killed at any point. It restarts on its own disk, on a copy taken at
// any earlier point, or on an empty one. It must pass with its own, and only if it has every promise.
func TestOnlyADiskWithEveryPromisePasses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			disk, copies = memory.New(), []*memory.Engine{memory.New()}
			mark         []byte
			run          *Incarnation // nil while it is down
			promises     [][]byte     // of this incarnation
			swapped      = true
			announced    = map[uint64]bool{}
			serial       uint64
		)
		chance := func(of string) bool { return rapid.IntRange(0, 3).Draw(t, of) == 0 }
		sync := func() (survived bool) {
			next := run.Stamp(disk)
			if chance("a copy") {
				copies = append(copies, disk.Clone())
			}
			if chance("a kill") {
				disk, run = disk.Crash(rapid.IntRange(0, disk.Unsynced()).Draw(t, "kept")), nil
				return false
			}
			disk.Sync()
			mark = next
			return true
		}
		start := func() {
			serial++
			run = Begin(disk, mark, serial<<32)
			proved, boot := run.Boot != run.First, run.Boot
			if !proved && !swapped {
				t.Fatal("an untouched disk didn't pass")
			}
			for _, key := range promises {
				if _, kept := disk.Get(key); proved && !kept {
					t.Fatal("a disk passed without a promise")
				}
			}
			if !sync() {
				return
			}
			if announced[boot] {
				t.Fatalf("boot %x was used twice", boot)
			}
			if announced[boot], swapped = true, false; !proved {
				promises = nil
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"start or promise": func(*rapid.T) {
				if run == nil {
					start()
					return
				}
				serial++
				batch, key := disk.NewBatch(), encode(serial)
				batch.Set(key, nil)
				if batch.Commit(); sync() {
					promises = append(promises, key)
				}
			},
			"kill": func(*rapid.T) { disk, run = disk.Crash(0), nil },
			"swap the disk": func(t *rapid.T) {
				copies = append(copies, disk.Clone())
				disk, run, swapped = copies[rapid.IntRange(0, len(copies)-1).Draw(t, "copy")].Clone(), nil, true
			},
		})
	})
}

func TestTrustLastsAsLongAsTheIncarnation(t *testing.T) {
	disk := memory.New()
	run := Begin(disk, nil, 100)
	run.Trusted = true
	if mark := run.Stamp(disk); !Begin(disk, mark, 200).Trusted || Begin(memory.New(), mark, 200).Trusted {
		t.Error("a run is trusted if, and only if, it proves itself the successor of one that was")
	}
}

func TestADiskThatIsBehindItsMarkIsOldUntilItHasCaughtUp(t *testing.T) {
	var mark []byte
	boot := uint64(0)
	want := func(old bool, disk *memory.Engine, what string) {
		t.Helper()
		boot += 100
		run := Begin(disk, mark, boot)
		if run.IsOld(disk, mark) != old {
			t.Errorf("%s: old should be %v", what, old)
		}
		mark = run.Stamp(disk)
	}
	disk := memory.New()
	want(false, disk, "a first start")
	copied := disk.Clone()
	want(false, disk, "a restart")
	mark = nil
	want(false, disk, "a reboot")
	want(true, copied, "an old copy")
	want(true, copied, "its restart")
	mark = nil
	want(true, copied, "its reboot")
	CaughtUp(copied)
	want(false, copied, "once it has caught up")
	want(false, memory.New(), "an empty disk")
}

func TestAStoreThatIsPutBackIsOldOnlyIfItLacksAPromise(t *testing.T) {
	first := memory.New()
	run := Begin(first, nil, 100)
	run.Stamp(first)
	behind := first.Clone()
	mark := run.Stamp(first)
	second, third := memory.New(), memory.New()
	for i, empty := range []*memory.Engine{second, second, third} {
		run = Begin(empty, mark, uint64(200+100*i))
		mark = run.Stamp(empty)
	}
	want := func(old bool, disk *memory.Engine, what string) {
		t.Helper()
		if run := Begin(disk, mark, 900); run.IsOld(disk.Clone(), mark) != old || run.First != 900 {
			t.Errorf("%s: old should be %v, and it should have no proof", what, old)
		}
	}
	want(false, first, "the whole store")
	want(true, behind, "an earlier copy of it")
	batch := third.NewBatch()
	batch.Set(store.Replicas.Key(1, 1), []byte{1})
	batch.Commit()
	mark = run.Stamp(third)
	want(true, first, "the whole store, once another has held a replica")
}
