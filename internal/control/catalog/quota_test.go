package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"heatsink/internal/rpc/link"
	"heatsink/internal/sys/secrets"
)

// addressWithFreePeerPort returns an address whose port, and the next, were free a moment ago.
// They are below those of local clusters, and those that the kernel gives to outgoing connections.
func addressWithFreePeerPort(t *testing.T) string {
	for range 100 {
		first, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 2000+2*rand.N(2000)))
		if err != nil {
			continue
		}
		first.Close()
		if next, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first.Addr().(*net.TCPAddr).Port+1)); err == nil {
			next.Close()
			return first.Addr().String()
		}
	}
	t.Fatal("no two free ports")
	return ""
}

// runSoleMember runs a member until it has committed a record, and then calls after. It reports whether that was within 10 s.
func runSoleMember(t *testing.T, cfg Config, after func(*etcd)) (committed bool) {
	m := must(New(cfg, link.NewServer(cfg.Secrets.TLS(secrets.Control))))
	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	defer stop()
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	m.Lead(ctx, func(ctx context.Context, term *Term) {
		must(term.Load(ctx))
		if committed = term.Commit(ctx, map[string][]byte{"record": []byte("value")}) == nil; committed {
			after(term.etcd)
			stop()
		}
	})
	running.Wait()
	return committed
}

// When its file reached the quota of release 0.2, etcd logged an alarm, which every member stores. It refuses every write for as long as that is
// stored. The test logs the same entry, to spare writing 8 GiB. The catalog is tiny, as it would be after the next compaction.
func TestTheCatalogOutlivesItsQuota(t *testing.T) {
	cfg := soleConfig(t)
	if !runSoleMember(t, cfg, func(e *etcd) {
		must(e.Server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{
			Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: uint64(e.Server.MemberID()),
		}))
	}) {
		t.Fatal("a new catalog took no write")
	}
	if !runSoleMember(t, cfg, func(*etcd) {}) {
		t.Error("after a restart, no term begins")
	}
	must(0, os.Remove(cfg.Mark))
	if !runSoleMember(t, cfg, func(*etcd) {}) {
		t.Error("after founding the catalog anew, no term begins")
	}
}

func soleConfig(t *testing.T) Config {
	keys, address := filepath.Join(t.TempDir(), "secrets"), addressWithFreePeerPort(t)
	must(secrets.Init(keys, "", ""))
	return Config{
		Dir: t.TempDir(), Listen: address, Advertise: address, Controls: []string{address},
		Secrets: must(secrets.Load(keys, secrets.Control)), Mark: filepath.Join(t.TempDir(), "mark"),
	}
}

// The catalog holds 80 MiB for a while, and then one record that is written over and over.
func TestHistoryIsCompactedByItsBytesAndTheFileShrinks(t *testing.T) {
	cfg, value := soleConfig(t), make([]byte, 1<<20)
	m := must(New(cfg, link.NewServer(cfg.Secrets.TLS(secrets.Control))))
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute) // well short of a compaction by the clock
	defer stop()
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	size, shrunk := int64(0), false
	m.Lead(ctx, func(ctx context.Context, term *Term) {
		_, err := term.Load(ctx)
		for _, value := range [][]byte{value, nil} {
			for i := 0; i < 80 && err == nil; i++ {
				err = term.Commit(ctx, map[string][]byte{fmt.Sprint(i): value})
			}
		}
		for ; err == nil && !shrunk; time.Sleep(100 * time.Millisecond) {
			err = term.Commit(ctx, map[string][]byte{"record": value})
			size = term.etcd.Server.Backend().Size()
			shrunk = size < leastWaste
		}
		if shrunk {
			stop()
		}
	})
	running.Wait()
	if !shrunk {
		t.Errorf("the file has %d MiB", size>>20)
	}
}
