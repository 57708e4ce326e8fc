package secrets

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"
)

func newSecrets(t *testing.T) *Secrets {
	t.Helper()
	s, err := Init(t.TempDir(), "", "")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// handshake returns the server's verdict on the client.
func handshake(client, server *tls.Config) error {
	_, err := meet(client, server)
	return err
}

// meet also says whether a session was resumed. By its return the client has its ticket.
func meet(client, server *tls.Config) (resumed bool, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // not a pipe: to resume, both ends write at once
	if err != nil {
		return false, err
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return false, err
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		defer near.Close()
		_, _ = io.Copy(io.Discard, tls.Client(near, client))
	})
	far, err := listener.Accept()
	if err != nil {
		return false, errors.Join(err, near.Close())
	}
	defer far.Close()
	conn := tls.Server(far, server)
	err = conn.Handshake()
	return conn.ConnectionState().DidResume, err
}

func TestATicketIsGoodAtEveryMemberAndNowhereElse(t *testing.T) {
	ours := newSecrets(t)
	other, err := Load(ours.dir)
	if err != nil {
		t.Fatal(err)
	}
	client := ours.TLS()
	if resumed, err := meet(client, ours.TLS()); resumed || err != nil {
		t.Fatalf("the first meeting: resumed %v, %v", resumed, err)
	}
	if resumed, err := meet(client, other.TLS()); !resumed || err != nil {
		t.Errorf("with another member: resumed %v, %v", resumed, err)
	}
	foreign := newSecrets(t).TLS()
	foreign.Certificates = client.Certificates // so that the client goes on, and the server has to judge
	if resumed, err := meet(client, foreign); resumed || err == nil {
		t.Errorf("with another cluster: resumed %v, %v", resumed, err)
	}
}

func BenchmarkHandshake(b *testing.B) {
	s, err := Init(b.TempDir(), "", "")
	if err != nil {
		b.Fatal(err)
	}
	for _, full := range []bool{true, false} {
		client, server := s.TLS(), s.TLS()
		client.SessionTicketsDisabled = full
		b.Run(fmt.Sprint("full=", full), func(b *testing.B) {
			for b.Loop() {
				if err := handshake(client, server); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestOnlyMembersCanConnectWhateverTheDate(t *testing.T) {
	ours := newSecrets(t)
	for _, year := range []int{1970, 2026, 2500} {
		config := ours.TLS()
		config.Time = func() time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
		if err := handshake(config, config); err != nil {
			t.Errorf("in %d: %v", year, err)
		}
	}
	stranger, nobody := newSecrets(t).TLS(), ours.TLS()
	stranger.RootCAs, nobody.Certificates = nobody.RootCAs, nil
	if handshake(stranger, ours.TLS()) == nil || handshake(nobody, ours.TLS()) == nil {
		t.Error("a client without the cluster's certificate was let in")
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	dir := t.TempDir()
	if _, err := Load(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("loading an empty folder: %v", err)
	}
	if _, err := Init(dir, "id", "secret"); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(dir, "", ""); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Init: %v", err)
	}
	if s, err := Load(dir); err != nil || s.AccessKey != "id" || s.SecretKey != "secret" {
		t.Error(s, err)
	}
}

func TestClaim(t *testing.T) {
	ours, dir := newSecrets(t), t.TempDir()+"/new"
	if err := errors.Join(ours.Claim(dir, "node"), ours.Claim(dir, "node")); err != nil {
		t.Fatal(err)
	}
	if ours.Claim(dir, "control") == nil || newSecrets(t).Claim(dir, "node") == nil {
		t.Error("the folder was taken by another role or cluster")
	}
}

func TestSecretsStayOutOfLogs(t *testing.T) {
	s := newSecrets(t)
	var out bytes.Buffer
	fmt.Fprintf(&out, "%v %+v %+v %#v %s", s, s, *s, s.SecretKey, s.SecretKey)
	slog.New(slog.NewJSONHandler(&out, nil)).Info("", "all", s, "key", s.SecretKey)
	if strings.Contains(out.String(), string(s.SecretKey)) {
		t.Error(out.String())
	}
}
