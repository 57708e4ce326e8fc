package catalog

import (
	"crypto/tls"
	"errors"
	"io"
	stdlog "log"
	"net"
	"net/http"
	"time"

	"heatsink/internal/sys/listen"
	"heatsink/internal/sys/secrets"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// snapshotTimeout is etcd's own limit on reading one request from a peer.
const snapshotTimeout = 5 * time.Minute

// peerTLS admits only control, at both ends: a peer is sent the whole catalog, with the secrets of the access keys.
func peerTLS(keys *secrets.Secrets) transport.TLSInfo {
	authorities, certificate := keys.Files()
	return transport.TLSInfo{
		TrustedCAFile: authorities, CertFile: certificate, KeyFile: certificate, MinVersion: tls.VersionTLS13,
		ClientCertAuth: true, SkipClientSANVerify: true,
		ServerName: secrets.Control.HostName(), AllowedHostnames: []string{secrets.Control.HostName()},
	}
}

func listenForPeers(address string, c *embed.Config) (net.Listener, error) {
	listener, err := listen.TCP(address, listen.ForMembers())
	if err != nil {
		return nil, err
	}
	return transport.NewTLSListener(timeoutListener{listener}, &c.PeerTLSInfo) // it accepts only after the handshake
}

// A timeoutListener gives each read and write the deadline by which etcd notices that a stream is dead.
// Its own can't be put over another listener.
type timeoutListener struct{ net.Listener }

func (l timeoutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return timeoutConn{conn}, nil
}

type timeoutConn struct{ net.Conn }

func (c timeoutConn) NetConn() net.Conn { return c.Conn }

func (c timeoutConn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(rafthttp.ConnReadTimeout)) // if it is closed, the read says so
	return c.Conn.Read(p)
}

func (c timeoutConn) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout))
	return c.Conn.Write(p)
}

// servePeers serves etcd's peer port in its place, so as to see each message before it leaves.
//
// A member sends Raft's messages in its responses to the streams that its peers have opened. While it has none
// it would post them instead, unseen, so posts are turned away; Raft takes them for lost. Snapshots are
// still posted, and promise nothing: they hold only what is committed, and their receiver keeps it too.
// Those are verified first (copies.go).
func servePeers(listener net.Listener, e *embed.Etcd, isAnother func(host string) bool, beforeSending func(), onBadCopy func(error)) *http.Server {
	handler := etcdhttp.NewPeerHandler(e.GetLogger(), e.Server)
	server := &http.Server{ReadTimeout: snapshotTimeout, ErrorLog: stdlog.New(io.Discard, "", 0)}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			listen.Trust(conn)
		}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isAnother(r.Host) {
			// As with link.To, the caller must look the name up again. etcd would keep this connection, and post its snapshots on it.
			w.Header().Set("Connection", "close")
			http.Error(w, "this is another process", http.StatusMisdirectedRequest)
			return
		}
		switch w := (watchedWriter{w, beforeSending}); r.URL.Path {
		case rafthttp.RaftPrefix:
			http.Error(w, "use a stream", http.StatusServiceUnavailable)
		case rafthttp.RaftSnapshotPrefix:
			err := receiveSnapshot(e.Config().Dir, handler, w, r)
			if errors.Is(err, errBadCopy) {
				onBadCopy(err)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		default:
			handler.ServeHTTP(w, r)
		}
	})
	go func() { _ = server.Serve(listener) }() // it returns only when it is closed
	return server
}

// isAnother reports whether a request's host is the peer port of another process than this one.
func (m *Member) isAnother(host string) bool {
	i := m.indexOf("https://" + host)
	return i >= 0 && i != m.self
}

type watchedWriter struct {
	http.ResponseWriter
	before func()
}

func (w watchedWriter) Write(p []byte) (int, error) {
	w.before()
	return w.ResponseWriter.Write(p)
}

func (w watchedWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }
