// Package secrets owns the folder that `heatsink init` writes and every process reads:
// the cluster's identity, its certificates and its first access key.
package secrets

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
)

// ServerName is the name in the cluster's certificate. Holding that certificate is
// what makes a process a member, so any process may move to any address.
const ServerName = "heatsink.cluster"

const (
	authorityFile   = "ca.pem"
	certificateFile = "member.pem"
	privateKeyFile  = "member-key.pem"
	identityFile    = "cluster.json" // written last: the folder is complete if it exists
)

// A Secret is a string that logs and format verbs don't reveal. Convert it to see it.
type Secret string

func (Secret) String() string { return "[secret]" }

// GoString hides the secret from %#v.
func (s Secret) GoString() string { return s.String() }

// LogValue hides the secret from slog.
func (s Secret) LogValue() slog.Value { return slog.StringValue(s.String()) }

// Secrets is a loaded folder.
type Secrets struct {
	ClusterID string
	// The first access key. Control enters it in the catalog once; it can be revoked there.
	AccessKey string
	SecretKey Secret

	dir         string
	authority   *x509.CertPool
	certificate tls.Certificate
	ticketKey   *[32]byte // behind a pointer, where no format verb shows it
}

type identity struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

const formatVersion = 1

// Load reads a folder that Init wrote. If there is none, the error is an fs.ErrNotExist.
func Load(dir string) (*Secrets, error) {
	s, err := load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no secrets in %s (copy the cluster's there, or make new ones with `heatsink init`): %w", dir, err)
	} else if err != nil {
		return nil, fmt.Errorf("reading the secrets in %s: %w", dir, err)
	}
	return s, nil
}

func load(dir string) (*Secrets, error) {
	text, err := os.ReadFile(filepath.Join(dir, identityFile))
	if err != nil {
		return nil, err
	}
	var id identity
	if json.Unmarshal(text, &id) != nil || id.Version != formatVersion {
		return nil, fmt.Errorf("%s is damaged, or isn't of version %d", identityFile, formatVersion)
	}
	s := &Secrets{ClusterID: id.ClusterID, AccessKey: id.AccessKey, SecretKey: Secret(id.SecretKey), dir: dir}
	authorityPath, certificatePath, keyPath := s.Files()
	if text, err = os.ReadFile(authorityPath); err != nil {
		return nil, err
	}
	if s.authority = x509.NewCertPool(); !s.authority.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", authorityFile)
	}
	if s.certificate, err = tls.LoadX509KeyPair(certificatePath, keyPath); err != nil {
		return nil, err
	}
	s.ticketKey, err = ticketKeyOf(s.certificate)
	return s, err
}

// ticketKeyOf derives the key that seals session tickets. Whoever replaces the private key replaces it too.
func ticketKeyOf(certificate tls.Certificate) (*[32]byte, error) {
	private, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, private, nil, "heatsink session tickets", sha256.Size)
	if err != nil {
		return nil, err
	}
	return (*[32]byte)(key), nil
}

// TLS returns a configuration, for clients and servers alike, under which only
// members of this cluster can talk to each other.
//
// A router meets hundreds of nodes, so only its first handshake uses the certificates: every member
// honours the tickets of every other. They all hold one private key, so that trusts nobody new,
// and a resumed session still exchanges fresh keys.
func (s *Secrets) TLS() *tls.Config {
	config := &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{s.certificate},
		ServerName:   ServerName,
		RootCAs:      s.authority,
		ClientCAs:    s.authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,

		ClientSessionCache: tls.NewLRUClientSessionCache(1), // all members go by one name
	}
	config.SetSessionTicketKeys([][32]byte{*s.ticketKey})
	return config
}

// Files returns the paths of the PEM files, for libraries that load them themselves.
func (s *Secrets) Files() (authority, certificate, privateKey string) {
	return filepath.Join(s.dir, authorityFile), filepath.Join(s.dir, certificateFile), filepath.Join(s.dir, privateKeyFile)
}

func (s *Secrets) String() string { return "secrets of cluster " + s.ClusterID }

// LogValue keeps slog from looking inside.
func (s *Secrets) LogValue() slog.Value { return slog.StringValue(s.String()) }
