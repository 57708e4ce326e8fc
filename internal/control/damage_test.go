package control_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
)

// The files of a control process, as patterns under its folder.
const (
	database = "etcd-*/member/snap/db"
	log      = "etcd-*/member/wal/*.wal"
)

// misspell changes one bit of the newest table's name wherever the files have it. All else about them stays sound.
func (r *rig) misspell(m *cluster.Member, pattern string) (changed int) {
	return r.flip(m, pattern, []byte(r.tables[len(r.tables)-1]), 0)
}

// flip changes one bit at an offset from each place where the files have the text.
func (r *rig) flip(m *cluster.Member, pattern string, text []byte, offset int) (changed int) {
	paths, err := filepath.Glob(filepath.Join(m.Dir, pattern))
	r.must(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		r.must(err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		r.must(err)
		for at := bytes.Index(data, text); at >= 0; at = bytes.Index(data, text) {
			_, err = file.WriteAt([]byte{data[at+offset] ^ 1}, int64(at+offset))
			r.must(err)
			data[at] ^= 1 // so that the search goes on
			changed++
		}
		r.must(file.Close())
	}
	return changed
}

// damage waits until the newest table has reached the member's files, and misspells it there.
func (r *rig) damage(m *cluster.Member, pattern string) {
	time.Sleep(brief / 4) // or only a superseded version might be there yet
	r.await("damaged", func() bool {
		m.Pause()
		defer m.Resume()
		return r.misspell(m, pattern) > 0
	})
}

func TestACorruptCopyOfTheCatalogIsNeverUsed(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	for _, pattern := range []string{database, log} {
		for _, m := range r.controls { // so that it strikes the one that would found
			r.create()
			r.wantAllTables()
			r.damage(m, pattern)
			r.cutPower(r.controls...)
			for _, m := range r.controls {
				r.must(m.Start())
			}
			r.awaitReady(r.controls...)
			r.wantAllTables()
		}
	}
}

func TestAProcessThatIsElectedOnACorruptCopyRejoins(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.wantAllTables()
	_, others := r.elected()
	r.await("it was elected, and noticed", func() bool {
		r.misspell(others[0], database) // each time, since etcd writes its database a little after its log
		elected, _ := r.elected()
		elected.Pause()
		time.Sleep(brief)
		elected.Resume()
		r.wantAllTables()
		return strings.Contains(others[0].LogTail(1000), "don't match their digest")
	})
	r.awaitReady(r.controls...)
	r.wantAllTables()
}

func TestALostLogDoesNotPassForAnEmptyDisk(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 1})
	r.create()
	m := r.controls[0]
	r.must(m.Restart()) // which leaves the table in the database
	r.wantAllTables()
	m.Kill()
	segments, err := filepath.Glob(filepath.Join(m.Dir, log))
	r.must(err)
	r.must(os.Remove(segments[0]))
	r.must(m.Start())
	r.await("it says so", func() bool {
		_, err := m.Get(r.ctx, "/readyz")
		if err == nil {
			t.Fatal("it serves an empty catalog")
		}
		return strings.Contains(err.Error(), "is damaged")
	})
}

func TestTheOnlyCopyIsNotReplacedByAnEmptyCatalog(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 1})
	r.create()
	m := r.controls[0]
	backup := r.copyDisk(m)
	r.damage(m, log)
	r.must(m.Restart())
	r.await("it says so", func() bool {
		_, err := m.Get(r.ctx, "/readyz")
		return err != nil && strings.Contains(err.Error(), "is damaged")
	})
	r.wantNoAnswer()
	m.Kill()
	r.must(m.RestoreDisk(backup))
	r.must(m.Start())
	r.wantAllTables()
}

func TestAnotherClustersCatalogIsRefusedThoughItsClaimIsDestroyed(t *testing.T) {
	t.Parallel()
	r, other := start(t, cluster.Config{Controls: 1}), start(t, cluster.Config{Controls: 1})
	r.create()
	m := r.controls[0]
	r.await("its member's folder is claimed", func() bool {
		claims, err := filepath.Glob(filepath.Join(m.Dir, "etcd-*", "HEATSINK"))
		return err == nil && len(claims) > 0
	})
	m.Kill()
	r.must(os.WriteFile(filepath.Join(m.Dir, "HEATSINK"), make([]byte, 100), 0o600))
	r.must(m.Start("--secrets", other.Secrets()))
	r.await("it exits", func() bool {
		if _, err := m.Get(r.ctx, "/readyz"); err == nil {
			t.Fatal("another cluster serves the catalog")
		}
		return !m.Running()
	})
	if tail := m.LogTail(5); !strings.Contains(tail, "but this process needs") {
		t.Fatalf("it said:\n%s", tail)
	}
	r.must(m.Start())
	r.wantAllTables()
}
