package secrets

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"strings"
)

// fromRelease01 is the way forward for a cluster whose folders no later release opens.
const fromRelease01 = `Leave that cluster running on 0.1, start a new one, and copy its tables with "heatsink import --from ENDPOINT"`

// adviceOn follows the refusal of another cluster's claim. Release 0.1 wrote the same format as 0.2.
func adviceOn(claim string) string {
	if strings.HasSuffix(claim, "format 1") {
		return ". If release 0.1 wrote it, no later one opens it. " + fromRelease01
	}
	return ""
}

// differsInOneByte recognises a damaged claim of release 0.2, which has one line. Clusters' IDs are random, and never so alike.
func differsInOneByte(text []byte, claim string) bool {
	if len(text) != len(claim) {
		return false
	}
	differences := 0
	for i := range text {
		if text[i] != claim[i] {
			differences++
		}
	}
	return differences == 1
}

// escrowSecret falls back, in a folder from before 0.4, on control's private key: all control processes have that, and no node or client has.
func (s *Secrets) escrowSecret(id identity) (string, error) {
	if id.EscrowSecret != "" {
		return id.EscrowSecret, nil
	}
	key, err := x509.MarshalPKCS8PrivateKey(s.credentials.Current().certificate.PrivateKey)
	return fmt.Sprintf("%x", sha256.Sum256(append([]byte("escrow/"), key...))), err
}

// pinEscrowSecret writes such a folder's secret down, before a rotation replaces the key that it comes from.
func pinEscrowSecret(dir string) error {
	id, err := readIdentity(dir)
	if err != nil || id.EscrowSecret != "" {
		return err
	}
	s, err := Load(dir, Control)
	if err != nil {
		return err
	}
	if id.EscrowSecret, err = s.escrowSecret(id); err != nil {
		return err
	}
	return writeIdentity(dir, id)
}
