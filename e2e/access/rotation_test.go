package access

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

// A site is a cluster in which each role has only its own part of the secrets.
type site struct {
	*torture.Rig
	t     *testing.T
	whole string
}

func startSite(t *testing.T) site {
	cfg := cluster.Config{
		Binary: clustertest.Binary(t), Dir: Evidence(t), Controls: 3, Routers: 3, Ceiling: RoomyCeiling,
		AccessKey: "first", SecretKey: "the first secret", Flags: map[cluster.Role][]string{},
	}
	s := site{t: t, whole: filepath.Join(cfg.Dir, "secrets")}
	s.run("init", "--access-key", cfg.AccessKey, "--secret-key", cfg.SecretKey)
	s.distribute()
	for _, role := range cluster.Roles {
		cfg.Flags[role] = []string{"--secrets", s.folderOf(role)}
	}
	var err error
	s.Rig, err = torture.Start(Patiently(t), cfg, Seed())
	Check(t, err)
	t.Cleanup(s.Close)
	Check(t, s.AddTable(t.Context(), client.Table{Name: Table, ReadBudget: Roomy.ReadBudget, WriteBudget: Roomy.WriteBudget, Partitions: 3}))
	Check(t, s.AwaitHealth(t.Context()))
	return s
}

func (s site) folderOf(role cluster.Role) string { return s.whole + "-" + string(role) }

func (s site) run(args ...string) {
	if out, err := exec.Command(clustertest.Binary(s.t), append(args, "--secrets", s.whole)...).CombinedOutput(); err != nil {
		s.t.Errorf("heatsink %q: %v\n%s", args, err, out)
	}
}

func (s site) distribute() {
	for _, role := range cluster.Roles {
		s.run("secrets", "export", string(role), s.folderOf(role))
	}
}

// rotate does as docs/security.md says.
func (s site) rotate(ctx context.Context, step string, revision int) error {
	s.run("secrets", "rotate", step)
	s.distribute()
	for _, m := range s.Machines.Members() {
		if err := errors.Join(AwaitAtLeast(ctx, m, "heatsink_secrets_revision", float64(revision)), m.WaitReady(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func TestEveryCertificateIsRotatedWithoutAFailedRequest(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	door := s.addTLSRouter()

	// The thief has a router's certificate, a stream that is open already, and no scruples about whom it talks to.
	node, stolen := s.Machines.Members(cluster.Node)[0].Listen, must(secrets.Load(s.whole, secrets.Router)).TLS()
	stolen.VerifyConnection = func(tls.ConnectionState) error { return nil }
	stream := must(link.Requests.Open(t.Context(), node, stolen))
	Check(t, probe(stream))

	s.Under(t.Context(), Players(), func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 2*Patience)
		defer cancel()
		for i, step := range []string{"begin", "switch", "finish"} {
			if err := errors.Join(s.rotate(ctx, step, i+2), door.renew(ctx, int64(i+2))); err != nil {
				return err
			}
		}
		err := workload.Until(ctx, func() error {
			if probe(stream) == nil {
				return errors.New("the thief's stream is still served")
			}
			return nil
		})
		wait.For(ctx, 5*time.Second) // in which every other connection from before is made again
		return err
	}, door.use)

	if servesItems(Patiently(t), node, stolen) == nil {
		t.Error("the stolen certificate still opens streams")
	}
	for _, m := range s.Machines.Members(cluster.Control) {
		conn := must(link.Dial(m.Listen, stolen))
		defer conn.Close()
		if changes, _ := wire.NewControlClient(conn).Watch(Patiently(t), &wire.WatchRequest{}); changes != nil {
			t.Errorf("%s still gives the access keys to the stolen certificate", m.Name)
		}
	}
	ServedThroughout(t, Verdict(t, s.Rig))
}

// A tlsRouter is outside the rig's history, and has a client of its own.
type tlsRouter struct {
	t            *testing.T
	member       *cluster.Member
	dir          string
	certificates map[int64]tls.Certificate // by serial number
	seen         atomic.Int64              // the serial number in the latest handshake
}

func (s site) addTLSRouter() *tlsRouter {
	r := &tlsRouter{t: s.t, member: must(s.Machines.Add(Patiently(s.t), cluster.Router)), dir: s.t.TempDir(), certificates: map[int64]tls.Certificate{}}
	for serial := int64(1); serial <= 4; serial++ {
		key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
		der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
		r.certificates[serial] = tls.Certificate{Leaf: must(x509.ParseCertificate(der)), PrivateKey: key}
	}
	Check(s.t, errors.Join(r.writeCertificate(1), r.writeKey(1)))
	Check(s.t, r.member.Restart("--tls-cert", filepath.Join(r.dir, "cert.pem"), "--tls-key", filepath.Join(r.dir, "key.pem")))
	Check(s.t, r.member.WaitReady(Patiently(s.t)))
	Check(s.t, s.Operator.CreateTable(Patiently(s.t), client.Table{Name: "secure", ReadBudget: 1000, WriteBudget: 1000}))
	return r
}

func (r *tlsRouter) write(name, kind string, der []byte) error {
	return secrets.WriteFile(filepath.Join(r.dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func (r *tlsRouter) writeCertificate(serial int64) error {
	return r.write("cert.pem", "CERTIFICATE", r.certificates[serial].Leaf.Raw)
}

func (r *tlsRouter) writeKey(serial int64) error {
	return r.write("key.pem", "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(r.certificates[serial].PrivateKey)))
}

// renew is slow enough for the router to find a certificate beside the wrong key.
func (r *tlsRouter) renew(ctx context.Context, serial int64) error {
	err := r.writeCertificate(serial)
	wait.For(ctx, 1200*time.Millisecond)
	return errors.Join(err, r.writeKey(serial), workload.Until(ctx, func() error {
		if seen := r.seen.Load(); seen != serial {
			return fmt.Errorf("the router shows certificate %d, not %d", seen, serial)
		}
		return nil
	}))
}

// use calls a node and control by turns, each time on a new connection, and never tries again.
func (r *tlsRouter) use(ctx context.Context) {
	config := &tls.Config{RootCAs: x509.NewCertPool(), VerifyConnection: func(state tls.ConnectionState) error {
		r.seen.Store(state.PeerCertificates[0].SerialNumber.Int64())
		return nil
	}}
	for _, certificate := range r.certificates {
		config.RootCAs.AddCert(certificate.Leaf)
	}
	sdk := dynamodb.New(dynamodb.Options{
		BaseEndpoint: aws.String("https://" + r.member.Address), Region: "anywhere", Retryer: aws.NopRetryer{},
		HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: "first", SecretAccessKey: "the first secret"}, nil
		}),
	})
	for i := 0; wait.For(ctx, 50*time.Millisecond); i++ {
		item := map[string]types.AttributeValue{"pk": &types.AttributeValueMemberS{Value: fmt.Sprint(i)}}
		_, put := sdk.PutItem(r.t.Context(), &dynamodb.PutItemInput{TableName: aws.String("secure"), Item: item})
		_, described := sdk.DescribeTable(r.t.Context(), &dynamodb.DescribeTableInput{TableName: aws.String("secure")})
		if err := errors.Join(put, described); err != nil {
			r.t.Errorf("over TLS: %v", err)
		}
	}
}
