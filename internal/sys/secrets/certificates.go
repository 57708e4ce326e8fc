package secrets

import (
	"crypto"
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
	"slices"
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
		text, err := newCertificate(pkix.Name{CommonName: role.HostName()}, authority, key)
		if err == nil {
			err = WriteFile(filepath.Join(dir, file(role)), text)
		}
		if err != nil {
			return nil, err
		}
	}
	return authority, nil
}

// newCertificate returns one with its private key, as PEM.
func newCertificate(subject pkix.Name, signer *x509.Certificate, signersKey crypto.PrivateKey) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: subject, DNSNames: []string{subject.CommonName},
		NotBefore: validFrom, NotAfter: validUntil, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err1 := x509.CreateCertificate(rand.Reader, template, signer, key.Public(), signersKey)
	keyDER, err2 := x509.MarshalPKCS8PrivateKey(key)
	return append(encode("CERTIFICATE", der), encode("PRIVATE KEY", keyDER)...), errors.Join(err1, err2)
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
	verified    sync.Map // the issuer of each good certificate seen; an authority signs four, and control one for each node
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
		var chain []*x509.Certificate
		if chain, err = x509.ParseCertificates(slices.Concat(c.certificate.Certificate...)); err == nil {
			c.issuer, err = c.verify(chain)
		}
	}
	if err == nil {
		err = c.certificate.Leaf.VerifyHostname(role.HostName())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", role.file(), err)
	}
	return c, nil
}

// verify returns the trusted authority behind the first certificate of those that a process shows.
func (c *credentials) verify(shown []*x509.Certificate) (*x509.Certificate, error) {
	first, signed := shown[0], shown[0]
	if issuer, known := c.verified.Load(string(first.RawTBSCertificate)); known {
		return issuer.(*x509.Certificate), nil
	}
	if len(shown) > 1 {
		signed = shown[1]
		if err := checkOwn(first, signed); err != nil {
			return nil, err
		}
	}
	chains, err := signed.Verify(x509.VerifyOptions{Roots: c.roots, CurrentTime: validUntil})
	if err != nil {
		return nil, err
	}
	issuer := chains[0][len(chains[0])-1]
	c.verified.Store(string(first.RawTBSCertificate), issuer)
	return issuer, nil
}

// revision starts at 1. Each step of a rotation raises one of the three serial numbers by one.
func (c *credentials) revision() int64 {
	oldest, newest := c.authorities[0], c.authorities[len(c.authorities)-1]
	return newest.SerialNumber.Int64() + c.issuer.SerialNumber.Int64() + oldest.SerialNumber.Int64() - 2
}
