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
	near, far := net.Pipe()
	defer far.Close()
	go func() {
		defer near.Close()
		_, _ = io.Copy(io.Discard, tls.Client(near, client))
	}()
	return tls.Server(far, server).Handshake()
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
