package memory

import (
	"math/rand/v2"
	"testing"

	"heatsink/internal/node/store/storetest"
)

func subject(e *Engine) storetest.Subject {
	return storetest.Subject{Engine: e, Crash: func(rng *rand.Rand) storetest.Subject {
		return subject(e.Crash(rng.IntN(e.Unsynced() + 1)))
	}}
}

func TestConformance(t *testing.T) {
	storetest.Run(t, func(*testing.T) storetest.Subject { return subject(New()) })
}

func TestACrashLosesExactlyWhatIsChosen(t *testing.T) {
	e := New()
	set := func(value string) {
		b := e.NewBatch()
		b.Set([]byte("k"), []byte(value))
		b.Commit()
	}
	set("synced")
	began := e.Committed()
	set("during the sync")
	e.SyncTo(began)
	backup := e.Clone()
	set("last")
	for _, c := range []struct {
		disk *Engine
		want string
	}{{e.Crash(0), "synced"}, {e.Crash(1), "during the sync"}, {e.Crash(2), "last"}, {backup, "during the sync"}} {
		if got, _ := c.disk.Get([]byte("k")); string(got) != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
