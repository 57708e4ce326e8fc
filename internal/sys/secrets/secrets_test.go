package secrets

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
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

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// handshake returns what either end had against the other.
func handshake(client, server *tls.Config) error {
	listener := must(net.Listen("tcp", "127.0.0.1:0")) // not a pipe: to refuse, both ends write at once
	defer listener.Close()
	near, far := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	defer near.Close()
	defer far.Close()
	verdict := make(chan error)
	go func() { verdict <- tls.Client(near, client).Handshake() }()
	return errors.Join(tls.Server(far, server).Handshake(), <-verdict)
}

func BenchmarkHandshake(b *testing.B) {
	config := must(Init(b.TempDir(), "", "")).TLS(Control)
	for b.Loop() {
		if err := handshake(config, config); err != nil {
			b.Fatal(err)
		}
	}
}

func TestOnlyMembersCanConnectWhateverTheDate(t *testing.T) {
	ours := newSecrets(t)
	for _, year := range []int{1970, 2026, 2500} {
		config := ours.TLS(Control)
		config.Time = func() time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
		if err := handshake(config, config); err != nil {
			t.Errorf("in %d: %v", year, err)
		}
	}
	stranger, nobody := newSecrets(t).TLS(), ours.TLS(Control)
	stranger.VerifyConnection, nobody.GetClientCertificate = nil, nil
	if handshake(stranger, ours.TLS(Control)) == nil || handshake(nobody, ours.TLS(Control)) == nil {
		t.Error("a client without the cluster's certificate was let in")
	}
	if handshake(ours.TLS(Control), stranger) == nil {
		t.Error("a server without the cluster's certificate was believed")
	}
}

func TestNoRoleCanPoseAsAnother(t *testing.T) {
	ours := newSecrets(t)
	for _, is := range Roles {
		for _, wanted := range Roles {
			subject, judge := must(ours.As(is)).TLS(Control), ours.TLS(wanted)
			if asClient, asServer := handshake(subject, judge), handshake(judge, subject); (asClient == nil) != (is == wanted) || (asServer == nil) != (is == wanted) {
				t.Errorf("%s for %s: %v as a client, %v as a server", is, wanted, asClient, asServer)
			}
		}
	}
}

func TestANodeIsGivenNothingButItsOwn(t *testing.T) {
	ours, dir := newSecrets(t), t.TempDir()
	if err := Export(ours.dir, Node, "", dir); err != nil {
		t.Fatal(err)
	}
	var all string
	for _, file := range must(os.ReadDir(dir)) {
		all += string(must(os.ReadFile(filepath.Join(dir, file.Name()))))
	}
	if strings.Contains(all, string(ours.SecretKey)) || strings.Count(all, "BEGIN PRIVATE KEY") != 1 {
		t.Errorf("a node has\n%s", all)
	}
	for _, role := range Roles {
		if _, err := Load(dir, role); (err == nil) != (role == Node) {
			t.Errorf("loading it as %s: %v", role, err)
		}
	}
	if Export(ours.dir, Node, "", ours.dir) == nil || Export(newSecrets(t).dir, Node, "", dir) == nil {
		t.Error("it wrote over the whole folder, or over another cluster's")
	}
}

func TestMembersOneStepApartAcceptEachOther(t *testing.T) {
	revisions, steps := []*Secrets{newSecrets(t)}, []Step{Begin, Switch, Finish}
	dir := revisions[0].dir
	for _, due := range slices.Repeat(steps, 2) {
		for _, step := range steps {
			if step == due {
				continue
			}
			if _, err := Rotate(dir, step); err == nil {
				t.Fatalf("%s was taken in place of %s", step, due)
			}
		}
		revision := must(Rotate(dir, due))
		before, now := revisions[len(revisions)-1], must(Load(dir, Control))
		if revisions = append(revisions, now); revision != int64(len(revisions)) || now.Revision() != revision {
			t.Errorf("after %s: revisions %d and %d, want %d", due, revision, now.Revision(), len(revisions))
		}
		if err := errors.Join(handshake(before.TLS(Control), now.TLS(Control)), handshake(now.TLS(Control), before.TLS(Control))); err != nil {
			t.Errorf("across %s: %v", due, err)
		}
	}
	stolen := revisions[0].TLS()
	if stolen.VerifyConnection = nil; handshake(stolen, revisions[3].TLS(Control)) == nil {
		t.Error("a certificate from before the rotation still works")
	}
}

func TestAdviceNamesOnlyAFolderThatAnOperatorCanUse(t *testing.T) {
	whole := newSecrets(t).dir
	folders := []string{whole}
	for _, role := range []Role{Control, Node, Operator} {
		part := filepath.Join(t.TempDir(), string(role))
		if err := Export(whole, role, "", part); err != nil {
			t.Fatal(err)
		}
		folders = append(folders, part)
	}
	for _, dir := range folders {
		_, err := Load(dir, Operator)
		if named := OperatorFolder(dir); (named == dir) != (err == nil) {
			t.Errorf("advice names %s for %s, where loading the operator's secrets gives: %v", named, dir, err)
		}
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	dir := t.TempDir()
	if _, err := Load(dir, Control); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("loading an empty folder: %v", err)
	}
	if _, err := Init(dir, "id", "secret"); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(dir, "", ""); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Init: %v", err)
	}
	if s, err := Load(dir, Control); err != nil || s.AccessKey != "id" || s.SecretKey != "secret" {
		t.Error(s, err)
	}
}

func TestClaim(t *testing.T) {
	ours, dir := newSecrets(t), t.TempDir()+"/new"
	if err := errors.Join(ours.Claim(dir), ours.Claim(dir)); err != nil {
		t.Fatal(err)
	}
	if must(ours.As(Node)).Claim(dir) == nil || newSecrets(t).Claim(dir) == nil {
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
