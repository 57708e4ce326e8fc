package secrets

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"sync"
	"time"
)

// Certificates are valid at any date, since no clock may be able to cut a member off.
var validFrom, validUntil = time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// issue makes an authority, and writes a certificate from it for each role. The authority's key is then
// forgotten, so there is none to steal. Its serial number counts the cluster's authorities, from 1.
func issue(dir, clusterID string, serial int64, file func(Role) string) (*x509.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:      pkix.Name{CommonName: fmt.Sprintf("Heatsink cluster %s, authority %d", clusterID, serial)},
		SerialNumber: big.NewInt(serial), NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	authority, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	for _, role := range Roles {
		if err := writeCertificate(filepath.Join(dir, file(role)), role, authority, key); err != nil {
			return nil, err
		}
	}
	return authority, nil
}

func writeCertificate(path string, role Role, authority *x509.Certificate, authorityKey *ecdsa.PrivateKey) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: role.HostName()}, DNSNames: []string{role.HostName()},
		NotBefore: validFrom, NotAfter: validUntil, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err1 := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), authorityKey)
	keyDER, err2 := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	return WriteFile(path, append(encode("CERTIFICATE", der), encode("PRIVATE KEY", keyDER)...))
}

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

func writeAuthorities(dir string, authorities ...*x509.Certificate) error {
	var text []byte
	for _, authority := range authorities {
		text = append(text, encode("CERTIFICATE", authority.Raw)...)
	}
	return WriteFile(filepath.Join(dir, authorityFile), text)
}

// credentials are what a role shows and whom it believes, as its two files had them at one moment.
type credentials struct {
	certificate tls.Certificate
	issuer      *x509.Certificate
	authorities []*x509.Certificate // the oldest first
	roots       *x509.CertPool
	verified    sync.Map // the issuer of each good certificate seen; an authority signs only four
}

func parseCredentials(authorities, certificate string, role Role) (c *credentials, err error) {
	c = &credentials{roots: x509.NewCertPool()}
	for block, rest := pem.Decode([]byte(authorities)); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", authorityFile, err)
		}
		c.authorities = append(c.authorities, authority)
		c.roots.AddCert(authority)
	}
	if c.certificate, err = tls.X509KeyPair([]byte(certificate), []byte(certificate)); err == nil {
		c.issuer, err = c.verify(c.certificate.Leaf)
	}
	if err == nil {
		err = c.certificate.Leaf.VerifyHostname(role.HostName())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", role.file(), err)
	}
	return c, nil
}

// verify returns the trusted authority that signed the certificate.
func (c *credentials) verify(certificate *x509.Certificate) (*x509.Certificate, error) {
	if issuer, known := c.verified.Load(string(certificate.RawTBSCertificate)); known {
		return issuer.(*x509.Certificate), nil
	}
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: c.roots, CurrentTime: validUntil})
	if err != nil {
		return nil, err
	}
	issuer := chains[0][len(chains[0])-1]
	c.verified.Store(string(certificate.RawTBSCertificate), issuer)
	return issuer, nil
}

// revision starts at 1. Each step of a rotation raises one of the three serial numbers by one.
func (c *credentials) revision() int64 {
	oldest, newest := c.authorities[0], c.authorities[len(c.authorities)-1]
	return newest.SerialNumber.Int64() + c.issuer.SerialNumber.Int64() + oldest.SerialNumber.Int64() - 2
}
