package clients

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/secrets"
)

// TestMisuse does its worst beside an honest client, which must notice nothing.
func TestMisuse(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	foreign := filepath.Join(t.TempDir(), "secrets")
	_, err := secrets.Init(foreign, "FOREIGNKEY", "the secret of another cluster")
	Check(t, err)
	rig.Under(t.Context(), Crowd(workload.Keys("player", 50), 50, workload.Sessions), func(context.Context) error {
		t.Run("bad starts", func(t *testing.T) { badStarts(t, rig, foreign) })
		t.Run("strangers", func(t *testing.T) { strangers(t, rig, foreign) })
		t.Run("bad requests", func(t *testing.T) { badRequests(t, rig) })
		t.Run("request IDs", func(t *testing.T) { requestIDs(t, rig) })
		t.Run("a captured request", func(t *testing.T) { capturedRequest(t, rig) })
		return nil
	})
	for outcome, n := range Verdict(t, rig).Outcomes {
		if outcome == history.Throttled || outcome == history.Unanswered {
			t.Errorf("%d of the honest client's attempts were %s", n, outcome)
		}
	}
}

// with returns the member's command line with other values for some flags.
func with(m *cluster.Member, changes ...string) []string {
	argv := slices.Clone(m.Argv)
	for change := range slices.Chunk(changes, 2) {
		if i := slices.Index(argv, change[0]); i >= 0 {
			argv[i+1] = change[1]
		} else {
			argv = append(argv, change...)
		}
	}
	return argv
}

func badStarts(t *testing.T, rig *torture.Rig, foreign string) {
	ports, err := cluster.ClaimPorts()
	Check(t, err)
	defer ports.Release()
	fails := func(says string, argv []string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), Patience/3)
		defer cancel()
		out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
		if err == nil || ctx.Err() != nil || !strings.Contains(string(out), says) || strings.Contains(string(out), "goroutine ") {
			t.Errorf("%v should fail, saying %q, but gave %v:\n%s", argv[1:], says, err, out)
		}
	}
	for _, role := range cluster.Roles {
		m := rig.Machines.Members(role)[0]
		spare := []string{"--listen", ports.Address(0), "--metrics", ports.Address(3)}
		fresh := spare
		if role != cluster.Router {
			fresh = slices.Concat(spare, []string{"--dir", t.TempDir()})
			fails(m.Dir, with(m, slices.Concat(spare, []string{"--secrets", foreign})...))
			fails(m.Dir, with(m, spare...)) // the folder is in use
		}
		fails("--no-such-flag", with(m, "--no-such-flag", "1"))
		fails("nonsense", with(m, slices.Concat(fresh, []string{"--listen", "nonsense"})...))
		fails("nowhere", with(m, slices.Concat(fresh, []string{"--secrets", filepath.Join(t.TempDir(), "nowhere")})...))
		fails("address already in use", with(m, slices.Concat(fresh, []string{"--listen", m.Listen})...))
		fails("address already in use", with(m, slices.Concat(fresh, []string{"--metrics", m.Metrics})...))
	}
}

// strangers tries every port between processes in plain text, with no certificate, and with another cluster's.
func strangers(t *testing.T, rig *torture.Rig, foreign string) {
	theirs, err := secrets.Load(foreign, secrets.Control)
	Check(t, err)
	ours, err := secrets.Load(rig.Machines.Secrets(), secrets.Control)
	Check(t, err)
	for _, m := range rig.Machines.Members(cluster.Control, cluster.Node) {
		if !answers(m.Listen, certificates(ours)) {
			t.Errorf("%s doesn't answer its own cluster, so this test proves nothing", m.Name)
		}
		listen := netip.MustParseAddrPort(m.Listen)
		for i := range uint16(3) {
			address := netip.AddrPortFrom(listen.Addr(), listen.Port()+i).String()
			if answers(address, nil) || answers(address, certificates(theirs)) {
				t.Errorf("%s talks to strangers on %s", m.Name, address)
			}
			plain := http.Client{Timeout: Patience}
			if response, err := plain.Get("http://" + address + "/version"); err == nil {
				if response.Body.Close(); response.StatusCode != http.StatusBadRequest {
					t.Errorf("%s answers plain HTTP on %s with %s", m.Name, address, response.Status)
				}
			}
		}
	}
}

func certificates(s *secrets.Secrets) []tls.Certificate {
	certificate, _ := s.TLS().GetCertificate(nil) // it never fails
	return []tls.Certificate{*certificate}
}

// answers reports whether a server sends anything at all over TLS to a client with these certificates.
func answers(address string, certificates []tls.Certificate) bool {
	conn, err := tls.Dial("tcp", address, &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &append(certificates, tls.Certificate{})[0], nil
		},
	})
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(Patience))
	_, _ = io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n") // a refusal shows in the read
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

func badRequests(t *testing.T, rig *torture.Rig) {
	manifest := rig.Machines.Manifest()
	for _, router := range manifest.Endpoints() {
		for range 50 {
			slow, err := net.Dial("tcp", router)
			Check(t, err)
			defer slow.Close()
			_, err = io.WriteString(slow, "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 1000\r\n\r\n{")
			Check(t, err)
		}
	}
	for name, body := range map[string]string{
		"malformed JSON":   `{"TableName":`,
		"item over 400 KB": Put("bad", `{"S":"`+strings.Repeat("x", 401<<10)+`"}`),
		"deep nesting":     Put("bad", strings.Repeat(`{"L":[`, 50_000)+strings.Repeat(`]}`, 50_000)),
		"bad expression":   strings.Replace(Put("bad", `{"N":"1"}`), "{", `{"ConditionExpression":"((a = ",`, 1),
		"no such table":    strings.Replace(Put("bad", `{"N":"1"}`), Table, "missing", 1),
	} {
		if a := Send(rig.Operator, 0, "PutItem", "", body); a.Outcome != client.Rejected {
			t.Errorf("%s: %v, %v", name, a.Outcome, a.Err())
		}
	}
	// The router may hang up before it has read all of this one.
	if a := Send(rig.Operator, 0, "PutItem", "", Put("bad", `{"S":"`+strings.Repeat("x", 40<<20)+`"}`)); a.Outcome == client.Done {
		t.Error("a huge body was accepted")
	}
	for _, key := range [][2]string{{manifest.AccessKey, "a wrong secret"}, {"NOSUCHKEY", manifest.SecretKey}} {
		forger := client.New(manifest.Endpoints(), key[0], key[1])
		defer forger.Close()
		if a := Send(forger, 0, "PutItem", "", Put("bad", `{"N":"1"}`)); a.Outcome != client.Rejected {
			t.Errorf("a write signed with a wrong key: %v", a.Outcome)
		}
		if _, err := forger.Partitions(t.Context(), Table); err == nil {
			t.Error("an operator's call signed with a wrong key was answered")
		}
	}
	if a := rig.Insist(Patiently(t), rig.NewRequest(history.StrongRead, Table, "bad"), 0); a.Outcome != history.Done || a.Saw.Last() != 0 {
		t.Errorf("a rejected write had an effect: %v %s", &a, a.Detail)
	}
}

func requestIDs(t *testing.T, rig *torture.Rig) {
	router := 0
	expect := func(want, id, body string) {
		t.Helper()
		router++
		if got := string(Send(rig.Operator, router, "PutItem", id, body).Body()); !strings.Contains(got, want) {
			t.Errorf("%s under the ID %s: want %s, got %s", body, id, want, got)
		}
	}
	expect(`{}`, "one", Put("ids", `{"N":"1"}`))
	expect(`{"N":"1"}`, "two", Put("ids", `{"N":"2"}`))
	expect(`{}`, "one", Put("ids", `{"N":"1"}`))
	expect("IdempotentParameterMismatchException", "one", Put("ids", `{"N":"3"}`))
	expect(`{}`, "two", Put("other ids", `{"N":"4"}`))
	ahead := time.Now().Add(time.Hour).UnixMilli()
	expect("ValidationException", fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ahead>>16, ahead&0xffff), Put("ids", `{"N":"5"}`))
	expect(`{"N":"2"}`, "three", Put("ids", `{"N":"6"}`))
	expect(`{"N":"4"}`, "three", Put("other ids", `{"N":"7"}`))
}
