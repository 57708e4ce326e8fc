package secrets

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
)

// A node may have a certificate of its own, which names its address and passes for no other node.
//
// The authority's key is gone by then, so control's signs it, and it is shown together with control's certificate.
// That gives control's key no new power, and works with the secrets of any release. See journal/bugs/k25-one-nodes-certificate-passes-for-any.md.

// certifyNode returns the text of a node's own file. The secrets must be control's.
func (s *Secrets) certifyNode(address string) ([]byte, error) {
	control := s.credentials.Current().certificate
	text, err := newCertificate(pkix.Name{CommonName: Node.HostName(), OrganizationalUnit: []string{address}}, control.Leaf, control.PrivateKey)
	return append(text, encode("CERTIFICATE", control.Leaf.Raw)...), err
}

// checkOwn checks a node's own certificate against the one that came with it, which the authority must have signed.
func checkOwn(node, signer *x509.Certificate) error {
	if signer.Subject.CommonName != Control.HostName() || node.Subject.CommonName != Node.HostName() || addressIn(node) == "" {
		return errors.New("only control may sign a certificate, and only for one node")
	}
	return signer.CheckSignature(node.SignatureAlgorithm, node.RawTBSCertificate, node.Signature)
}

// addressIn returns nothing for a certificate that a whole role shares.
func addressIn(certificate *x509.Certificate) string {
	if units := certificate.Subject.OrganizationalUnit; len(units) > 0 {
		return units[0]
	}
	return ""
}

// ErrAnotherNode is wrapped by the errors of [MayBe].
var ErrAnotherNode = errors.New("the certificate is another node's")

func mayBe(certificate *x509.Certificate, address string) error {
	if own := addressIn(certificate); own != "" && own != address {
		return fmt.Errorf("%w: it names %s, and not %.300q", ErrAnotherNode, own, address)
	}
	return nil
}

// MayBe checks that the other end of a connection, which was made under [Secrets.TLS], may be the process that advertises the address.
func MayBe(state tls.ConnectionState, address string) error {
	return mayBe(state.PeerCertificates[0], address)
}

// Advertise does the same for this process, now and at each step of a rotation. It must come before Follow.
func (s *Secrets) Advertise(address string) error {
	s.advertised = address
	return mayBe(s.credentials.Current().certificate.Leaf, address)
}
