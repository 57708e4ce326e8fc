package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap/zapcore"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	// A failover takes one to two election timeouts. No request for items waits for it.
	heartbeatMs, electionMs = 50, 750
	// maxRequestBytes holds a commit that rewrites every record of the largest cluster.
	maxRequestBytes = 128 << 20
	// noQuota turns off etcd's limit on its file. At that limit it refuses every write, so nothing
	// could be revoked or deleted to mend matters. The controller bounds what each access key writes.
	noQuota = -1
	// logEntries is how many entries pass between snapshots, and how many stay in memory for a follower
	// that is behind. etcd can't bound either by bytes, and an entry can have megabytes.
	logEntries = 256
)

var errStopped = errors.New("etcd stopped")

// etcd is one run of one member. It has no client port: control calls it directly.
type etcd struct {
	*embed.Etcd
	dir    string
	marker *marker
	peers  *http.Server

	confirmed    atomic.Bool // a majority have had the same database, since it started
	shrinking    atomic.Bool // which shuts readers out for as long as it takes
	cannotShrink bool        // a try has failed; only stay uses it
}

func (m *Member) startFounder(best log, founding uint64) (*etcd, error) {
	// The folder gets its name only once it is whole, or what a crash left of it would pass for a damaged log.
	draft, dir := filepath.Join(m.cfg.Dir, draftFolder), newLogDir(m.cfg.Dir)
	if err := transplant(best, draft, peerURL(m.cfg.Advertise), firstTerm(founding)); err != nil {
		return nil, err
	}
	if err := syncFolders(draft); err != nil {
		return nil, err
	}
	if err := os.Rename(draft, dir); err != nil {
		return nil, err
	}
	return m.start(etcdConfig(m.cfg, m.marker, dir))
}

func (m *Member) startLearner(roster *wire.CatalogRoster) (*etcd, error) {
	c := etcdConfig(m.cfg, m.marker, newLogDir(m.cfg.Dir))
	for _, member := range roster.Members {
		if member.PeerUrl != peerURL(m.cfg.Advertise) {
			c.InitialCluster += fmt.Sprintf(",%x=%s", member.Id, member.PeerUrl)
		}
	}
	return m.start(c)
}

func (m *Member) start(c *embed.Config) (*etcd, error) {
	address, _ := peerAddress(m.cfg.Listen) // New has checked it
	listener, err := listenForPeers(address, c)
	if err != nil {
		return nil, err
	}
	embedded, err := embed.StartEtcd(c)
	if err != nil {
		_ = listener.Close() // the first error says more
		return nil, fmt.Errorf("starting etcd: %w", err)
	}
	e := &etcd{Etcd: embedded, dir: c.Dir, marker: m.marker, peers: servePeers(listener, embedded, m.isAnother, m.marker.advance, m.suspectLeader)}
	m.marker.member.Store(e)
	if err := syncFolders(c.Dir); err != nil {
		e.stop()
		return nil, err
	}
	return e, nil
}

func etcdConfig(cfg Config, marker *marker, dir string) *embed.Config {
	advertise, _ := peerAddress(cfg.Advertise) // New has checked it
	c := embed.NewConfig()
	c.Name, c.Dir = cfg.Advertise, dir
	c.ListenPeerUrls = nil // see servePeers
	c.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: advertise}}
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil
	c.InitialCluster, c.InitialClusterToken = c.Name+"="+peerURL(cfg.Advertise), cfg.Secrets.ClusterID
	c.ClusterState = embed.ClusterStateFlagExisting // or etcd would found a cluster over a log that it failed to list
	c.PeerTLSInfo = peerTLS(cfg.Secrets)
	c.TlsMinVersion = "TLS1.3"
	c.TickMs, c.ElectionMs = heartbeatMs, electionMs
	c.MaxRequestBytes, c.QuotaBackendBytes = maxRequestBytes, noQuota
	c.SnapshotCount, c.SnapshotCatchUpEntries = logEntries, logEntries
	c.AutoCompactionMode, c.AutoCompactionRetention = "revision", "100" // every five minutes; also see trimHistory
	// That check refuses changes for seconds after any member connects. Ours need no such
	// care: they remove only members that have stopped for good, and add learners, or stand-ins while a quorum runs.
	c.StrictReconfigCheck = false
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(etcdLogger(cfg, marker))
	return c
}

// stop hands the leadership over if it can. etcd would wait for seconds on a successor that is stopping too.
func (e *etcd) stop() {
	impatience := time.AfterFunc(electionMs*time.Millisecond, e.Server.HardStop)
	defer impatience.Stop()
	e.Close()
	_ = e.peers.Close() // it holds only sockets
}

func (e *etcd) awaitReady(ctx context.Context) error {
	select {
	case <-e.Server.ReadyNotify():
		return nil
	case <-e.Server.StopNotify():
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *etcd) leading() bool {
	select {
	case <-e.Server.StoppingNotify():
		return false
	default:
		return e.Server.Leader() == e.Server.MemberID()
	}
}

// whileLeading returns a context that ends soon after this member stops leading.
func (e *etcd) whileLeading(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for e.leading() && wait.For(ctx, lookEvery) {
		}
	}()
	return ctx, cancel
}

// redundant reports whether every write would reach a majority of this many processes.
func redundant(voters, processes int) bool { return voters/2 >= processes/2 }

func (e *etcd) voters() []*membership.Member {
	return slices.DeleteFunc(e.Server.Cluster().Members(), func(m *membership.Member) bool { return m.IsLearner })
}

// catchUp returns once this member has applied everything committed before the call.
func (e *etcd) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err := e.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(termKey)})
	return err
}

func peerAddress(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	n, err := strconv.ParseUint(port, 10, 16)
	if err != nil || n == 0 || n == 65535 {
		return "", fmt.Errorf("%s needs a port from 1 to 65534, since control also uses the next one", address)
	}
	return net.JoinHostPort(host, strconv.FormatUint(n+1, 10)), nil
}

func peerURL(address string) string {
	peer, _ := peerAddress(address) // a malformed address matches no member
	return "https://" + peer
}

// checkPeerPort reports a taken port at the start, rather than when etcd first needs it.
func checkPeerPort(listen string) error {
	address, err := peerAddress(listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("control also needs the port after --listen: %w", err)
	}
	return listener.Close()
}

// logBridge passes etcd's log to slog. Its warnings and errors are routine while members
// come and go, so only what ends the process is logged above the debug level.
type logBridge struct{ fields []zapcore.Field }

func slogLevel(level zapcore.Level) slog.Level {
	switch {
	case level > zapcore.ErrorLevel:
		return slog.LevelError
	case level >= zapcore.InfoLevel:
		return slog.LevelDebug
	}
	return slog.LevelDebug - 1 // these show requests, which hold secrets
}

func (logBridge) Enabled(level zapcore.Level) bool {
	return slog.Default().Enabled(context.Background(), slogLevel(level))
}

func (b logBridge) With(fields []zapcore.Field) zapcore.Core {
	return logBridge{append(b.fields[:len(b.fields):len(b.fields)], fields...)}
}

func (b logBridge) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if b.Enabled(entry.Level) {
		return checked.AddCore(entry, b)
	}
	return checked
}

func (b logBridge) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	values := zapcore.NewMapObjectEncoder()
	for _, field := range append(fields, b.fields...) {
		if !strings.HasPrefix(field.Key, "request") {
			field.AddTo(values)
		}
	}
	slog.Log(context.Background(), slogLevel(entry.Level), "etcd: "+entry.Message, "details", values.Fields)
	return nil
}

func (logBridge) Sync() error { return nil }
