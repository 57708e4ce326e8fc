package secrets

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// Config holds the flags of `heatsink init`.
type Config struct {
	Secrets   string `required:"" placeholder:"DIR" help:"Folder to write. Give a copy to every process of the cluster."`
	AccessKey string `placeholder:"ID" help:"ID of the first access key (default: random)."`
	SecretKey string `placeholder:"SECRET" help:"Its secret (default: random)."`
}

// Run is `heatsink init`.
func Run(_ context.Context, c Config) error {
	s, err := Init(c.Secrets, c.AccessKey, c.SecretKey)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote the %s to %s.\nThe first access key is %s; its secret is in %s.\n",
		s, c.Secrets, s.AccessKey, filepath.Join(c.Secrets, identityFile))
	return nil
}

// A slash, comma, space or equals sign would break a SigV4 Authorization header.
var validAccessKey = regexp.MustCompile(`^[\w.@+-]{1,128}$`)

// Init makes the secrets of a new cluster, with a random first access key unless one is given.
// It never overwrites a cluster's: then the error is an fs.ErrExist.
func Init(dir, accessKey, secretKey string) (*Secrets, error) {
	if (accessKey == "") != (secretKey == "") {
		return nil, errors.New("give both --access-key and --secret-key, or neither")
	}
	if accessKey == "" {
		accessKey, secretKey = NewAccessKey()
	}
	if !validAccessKey.MatchString(accessKey) {
		return nil, errors.New("--access-key must be 1 to 128 letters, digits or _.@+-")
	}
	if _, err := os.Stat(filepath.Join(dir, identityFile)); err == nil {
		return nil, fmt.Errorf("%s holds a cluster's secrets, which its data needs; choose another folder: %w", dir, fs.ErrExist)
	}
	id := identity{Version: formatVersion, ClusterID: rand.Text()[:16], AccessKey: accessKey, SecretKey: secretKey}
	text, err := json.MarshalIndent(id, "", "  ")
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := writeCertificates(dir, id.ClusterID); err != nil {
		return nil, err
	}
	if err := WriteFile(filepath.Join(dir, identityFile), append(text, '\n')); err != nil {
		return nil, err
	}
	return Load(dir)
}

// NewAccessKey draws an ID and a secret of the lengths that AWS uses.
func NewAccessKey() (id, secret string) {
	return "HS" + rand.Text()[:18], (rand.Text() + rand.Text())[:40]
}

// writeCertificates makes an authority that signs one certificate and is then forgotten.
// Both are valid at any date, since no clock may be able to cut a member off.
func writeCertificates(dir, clusterID string) error {
	from, until := time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	authority := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Heatsink cluster " + clusterID},
		NotBefore: from, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}
	member := &x509.Certificate{
		Subject:   pkix.Name{CommonName: ServerName},
		NotBefore: from, NotAfter: until,
		DNSNames:    []string{ServerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	authorityKey, err1 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	memberKey, err2 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	write := func(name, kind string, der []byte) error {
		return WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	authorityDER, err1 := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	memberDER, err2 := x509.CreateCertificate(rand.Reader, member, authority, memberKey.Public(), authorityKey)
	keyDER, err3 := x509.MarshalPKCS8PrivateKey(memberKey)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	return errors.Join(
		write(authorityFile, "CERTIFICATE", authorityDER),
		write(certificateFile, "CERTIFICATE", memberDER),
		write(privateKeyFile, "PRIVATE KEY", keyDER))
}
