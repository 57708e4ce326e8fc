package catalog

import (
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

// A folder is the contents of a member's files, by their paths in it.
type folder map[string][]byte

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func copyFolder(dir string) folder {
	f := folder{}
	must(0, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			f[path], err = os.ReadFile(filepath.Join(dir, path))
		}
		return err
	}))
	return f
}

func (f folder) write(t *testing.T) (dir string) {
	dir = t.TempDir()
	for path, data := range f {
		must(0, os.MkdirAll(filepath.Join(dir, filepath.Dir(path)), 0o700))
		must(0, os.WriteFile(filepath.Join(dir, path), data, 0o600))
	}
	return dir
}

func (f folder) only(part string) folder {
	some := maps.Clone(f)
	maps.DeleteFunc(some, func(path string, _ []byte) bool { return !strings.Contains(path, part) })
	return some
}

// startAlone runs a member that takes snapshots often.
func startAlone(dir string) *embed.Etcd {
	c := embed.NewConfig()
	c.Dir, c.SnapshotCount, c.TickMs, c.ElectionMs, c.UnsafeNoFsync = dir, 10, 2, 10, true
	c.ListenPeerUrls, c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil, []url.URL{}
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	e := must(embed.StartEtcd(c))
	<-e.Server.ReadyNotify()
	return e
}

// keysIn starts the member, and returns how many keys it has. They must have no gap.
func keysIn(t *testing.T, dir string) int {
	e := startAlone(dir)
	defer e.Close()
	kvs := must(e.Server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})).Kvs
	for i, kv := range kvs {
		if string(kv.Key) != keyNumber(i) {
			t.Fatalf("it has %s, and not %s", kv.Key, keyNumber(i))
		}
	}
	return len(kvs)
}

func keyNumber(i int) string { return fmt.Sprintf("k%03d", i) }

// A folder that can be read may found the cluster, and with its mark it may resume. It must be fit for both.
func TestALogThatCanBeReadHasNoHole(t *testing.T) {
	defer func(size int64) { wal.SegmentSizeBytes = size }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = 16 << 10
	const keysBetween = 17
	var moments []folder
	dir := t.TempDir()
	for keys := 0; len(moments) < 3; {
		e := startAlone(dir)
		for range keysBetween {
			must(e.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte(keyNumber(keys)), Value: make([]byte, 1000)}))
			keys++
		}
		e.Close()
		moments = append(moments, copyFolder(dir))
	}
	latest := moments[len(moments)-1]
	whole := must(readLog(latest.write(t)))

	cases := map[string]folder{"untouched": latest, "without its log": latest.only("snap"), "without its database": latest.only("wal")}
	for path := range latest {
		rest := maps.Clone(latest)
		delete(rest, path)
		cases["without "+filepath.Base(path)] = rest
	}
	for i, earlier := range moments[:len(moments)-1] {
		for _, part := range []string{"member", "wal", "snap"} {
			mixed := maps.Clone(latest)
			maps.Copy(mixed, earlier.only(part))
			cases[fmt.Sprintf("with the %s of moment %d", part, i)] = mixed
		}
	}
	for name, f := range cases {
		t.Run(name, func(t *testing.T) {
			l, err := readLog(f.write(t))
			if err != nil {
				t.Log(err)
				return
			}
			if l.index == 0 {
				t.Fatal("it passes for an empty disk")
			}
			founded := t.TempDir()
			must(0, transplant(l, founded, embed.DefaultInitialAdvertisePeerURLs, firstTerm(1)))
			if keys := keysIn(t, founded); l.index == whole.index && keys != len(moments)*keysBetween {
				t.Errorf("its log is the latest, and it founds a catalog of %d keys", keys)
			}
			if l.index == whole.index && keysIn(t, l.dir) != len(moments)*keysBetween {
				t.Error("its log is the latest, and it resumes without some keys")
			}
		})
	}
}

// A founder makes its database before its log. Taken for the only copy of a catalog, that would keep every process waiting.
func TestACrashDuringTheFirstFoundingLeavesNothingToWaitFor(t *testing.T) {
	cfg := soleConfig(t)
	dir := newLogDir(cfg.Dir)
	must(0, transplant(log{}, dir, peerURL(cfg.Advertise), firstTerm(1)))
	must(0, os.RemoveAll(datadir.ToWALDir(dir)))
	if !runSoleMember(t, cfg, func(*etcd) {}) {
		t.Error("the next start founded no catalog")
	}
}
