package secrets

import (
	"crypto/x509/pkix"
	"errors"
	"os"
	"testing"
)

func TestOnlyControlCanCertifyAndOnlyOneNode(t *testing.T) {
	whole := newSecrets(t)
	authorityPath, _ := whole.Files()
	authorities, _ := os.ReadFile(authorityPath)
	for _, by := range Roles {
		for _, role := range Roles {
			for _, address := range [][]string{nil, {"a:1"}} {
				s, _ := whole.As(by)
				signer := s.credentials.Current().certificate
				text, _ := newCertificate(pkix.Name{CommonName: role.HostName(), OrganizationalUnit: address}, signer.Leaf, signer.PrivateKey)
				for _, shown := range []*Secrets{s, whole} { // anybody can show control's certificate
					chain := string(text) + string(encode("CERTIFICATE", shown.credentials.Current().certificate.Leaf.Raw))
					if _, err := parseCredentials(string(authorities), chain, role); (err == nil) != (by == Control && role == Node && address != nil) {
						t.Errorf("a certificate by %s, for %s at %v, got %v", by, role, address, err)
					}
				}
			}
		}
	}
}

func TestANodesOwnCertificateStaysItsOwnThroughARotation(t *testing.T) {
	whole, part := newSecrets(t).dir, t.TempDir()
	if err := Export(whole, Node, "a:1", part); err != nil || Export(whole, Router, "a:1", t.TempDir()) == nil {
		t.Fatal("only a node should get one: ", err)
	}
	for _, step := range []Step{Begin, Switch, Finish} {
		revision, err1 := Rotate(whole, step)
		err2 := Export(whole, Node, "", part)
		node, err3 := Load(part, Node)
		if err := errors.Join(err1, err2, err3); err != nil {
			t.Fatal(err)
		}
		if node.Revision() != revision || node.MayAdvertise("a:1") != nil || !errors.Is(node.MayAdvertise("b:1"), ErrAnotherNode) {
			t.Errorf("after %s it is at revision %d of %d, and another address gets %v", step, node.Revision(), revision, node.MayAdvertise("b:1"))
		}
	}
}
