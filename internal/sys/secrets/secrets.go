// Package secrets owns the folder that `heatsink init` writes and every process reads:
// the cluster's identity, its certificates and its first access key.
package secrets

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"heatsink/internal/sys/reload"
)

// Besides these, each role has a file.
const (
	authorityFile = "ca.pem"
	identityFile  = "cluster.json" // written last: the folder is complete if it exists
)

// A Secret is a string that logs and format verbs don't reveal. Convert it to see it.
type Secret string

func (Secret) String() string { return "[secret]" }

// GoString hides the secret from %#v.
func (s Secret) GoString() string { return s.String() }

// LogValue hides the secret from slog.
func (s Secret) LogValue() slog.Value { return slog.StringValue(s.String()) }

// Secrets is a folder, as one role has loaded it.
type Secrets struct {
	ClusterID string
	// The first access key, which only control has. It enters it in the catalog once; it can be revoked there.
	AccessKey string
	SecretKey Secret

	escrowKey   *[32]byte // only control has it
	dir         string
	role        Role
	advertised  string
	credentials *reload.Value[credentials] // behind a pointer, where no format verb shows them
}

type identity struct {
	Version      int    `json:"version"`
	ClusterID    string `json:"cluster_id"`
	AccessKey    string `json:"access_key,omitempty"`
	SecretKey    string `json:"secret_key,omitempty"`
	EscrowSecret string `json:"escrow_secret,omitempty"`
}

const secretsVersion = 2

// Load reads the role's part of a folder that Init or Export wrote. If there is none, the error is an fs.ErrNotExist.
func Load(dir string, role Role) (*Secrets, error) {
	s, err := load(dir, role)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no %s secrets in %s (copy the cluster's there, or make new ones with `heatsink init`): %w", role, dir, err)
	} else if err != nil {
		return nil, fmt.Errorf("reading the secrets in %s: %w", dir, err)
	}
	return s, nil
}

// OperatorFolder returns what advice should name as an operator's --secrets. That is dir, unless it holds only another role's part.
func OperatorFolder(dir string) string {
	if _, err := os.Stat(filepath.Join(dir, Operator.file())); err != nil {
		return "FOLDER_THAT_INIT_WROTE"
	}
	return dir
}

func load(dir string, role Role) (*Secrets, error) {
	id, err := readIdentity(dir)
	if err != nil {
		return nil, err
	}
	if id.Version == 1 {
		return nil, errors.New("they are of release 0.1. " + fromRelease01)
	}
	if id.Version != secretsVersion {
		return nil, fmt.Errorf("%s is of version %d, not %d", identityFile, id.Version, secretsVersion)
	}
	s := &Secrets{ClusterID: id.ClusterID, dir: dir, role: role}
	if role == Control {
		s.AccessKey, s.SecretKey = id.AccessKey, Secret(id.SecretKey)
	}
	authorities, certificate := s.Files()
	s.credentials, err = reload.Open(func(texts []string) (*credentials, error) {
		c, err := parseCredentials(texts[0], texts[1], role)
		if err == nil && s.advertised != "" {
			err = mayBe(c.certificate.Leaf, s.advertised)
		}
		return c, err
	}, authorities, certificate)
	if err == nil && role == Control && (id.AccessKey == "" || id.SecretKey == "") {
		err = fmt.Errorf("%s lacks the first access key, which control needs", identityFile)
	}
	if err != nil || role != Control {
		return s, err
	}
	secret, err := s.escrowSecret(id)
	s.escrowKey = new(sha256.Sum256([]byte(secret)))
	return s, err
}

// ClusterID returns the ID in a folder of any role.
func ClusterID(dir string) (string, error) {
	id, err := readIdentity(dir)
	return id.ClusterID, err
}

func readIdentity(dir string) (id identity, err error) {
	text, err := os.ReadFile(filepath.Join(dir, identityFile))
	if err == nil && json.Unmarshal(text, &id) != nil {
		err = fmt.Errorf("%s is damaged", identityFile)
	}
	return id, err
}

func writeIdentity(dir string, id identity) error {
	text, err := json.MarshalIndent(id, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(filepath.Join(dir, identityFile), append(text, '\n'))
}

// EscrowKey encrypts what control leaves with the nodes. It outlasts rotations, and is nil for any other role.
func (s *Secrets) EscrowKey() *[32]byte { return s.escrowKey }

// Follow takes up each step of a rotation, until ctx ends.
func (s *Secrets) Follow(ctx context.Context) { s.credentials.Follow(ctx) }

// Next takes up one step, and reports whether that came before ctx ended.
func (s *Secrets) Next(ctx context.Context) bool { return s.credentials.Next(ctx) }

// Revision starts at 1, and goes up by one with each step of a rotation that has been taken up.
func (s *Secrets) Revision() int64 { return s.credentials.Current().revision() }

// TLS returns a configuration, for clients and servers alike, that talks only to members of this cluster
// with one of these roles. It follows rotations. Its VerifyConnection is cheap, and may be asked again later.
//
// Sessions aren't resumed. A ticket helps only if every node can open it, and then any node could write one that names it as control.
func (s *Secrets) TLS(peers ...Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: domain[1:], SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &s.credentials.Current().certificate, nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &s.credentials.Current().certificate, nil
		},
		// The library can verify only against authorities that never change, so both ends leave it to VerifyConnection.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, err := s.credentials.Current().verify(state.PeerCertificates); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			if role := RoleOf(state); !slices.Contains(peers, role) {
				return fmt.Errorf("the other end has the %s certificate, and should have one of %v", role, peers)
			}
			return nil
		},
	}
}

// Files returns the paths of the PEM files, for libraries that load them themselves. The second also holds the private key.
func (s *Secrets) Files() (authorities, certificate string) {
	return filepath.Join(s.dir, authorityFile), filepath.Join(s.dir, s.role.file())
}

func (s *Secrets) String() string { return "secrets of cluster " + s.ClusterID }

// LogValue keeps slog from looking inside.
func (s *Secrets) LogValue() slog.Value { return slog.StringValue(s.String()) }

// As loads another role's part of the same folder.
func (s *Secrets) As(role Role) (*Secrets, error) { return Load(s.dir, role) }
