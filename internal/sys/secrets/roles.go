package secrets

import (
	"crypto/tls"
	"strings"
)

// A Role is what a certificate makes of whoever holds it. Package link says what each may do.
// A role's certificate names no address, so any process may move to any other. But see own_certificates.go.
type Role string

// The roles. An Operator is a person who calls nodes and control directly, as trust-disks does.
const (
	Control  Role = "control"
	Node     Role = "node"
	Router   Role = "router"
	Operator Role = "operator"
)

// Roles lists them all.
var Roles = []Role{Control, Node, Router, Operator}

const domain = ".heatsink.cluster"

// HostName is the name in the role's certificate.
func (r Role) HostName() string { return string(r) + domain }

// file holds the role's certificate and its key together, so that one rename replaces both.
func (r Role) file() string { return string(r) + ".pem" }

// nextFile holds what will replace it, during the first step of a rotation.
func (r Role) nextFile() string { return "next-" + r.file() }

// RoleOf returns the role of the other end of a connection that was made under [Secrets.TLS].
func RoleOf(state tls.ConnectionState) Role {
	if len(state.PeerCertificates) == 0 {
		return ""
	}
	return Role(strings.TrimSuffix(state.PeerCertificates[0].Subject.CommonName, domain))
}
