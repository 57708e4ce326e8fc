package link

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"heatsink/internal/sys/secrets"
)

// A host name can lead to the wrong process for a while: an IP address is reused, and caches keep the old answer.
// A certificate that all processes of a role share doesn't show that, and a name is looked up again only for
// a new connection. So a dialler says whom it means, and any other process fails the handshake. Nothing is ever
// sent to the wrong one, and the dialler tries again as it would after any failure.
//
// It is said as one more protocol in the handshake's offer, which no server selects and an older one ignores.
const calleePrefix = "heatsink-to/"

// callee hashes the address, because a protocol's name is limited to 255 bytes.
func callee(address string) string {
	return fmt.Sprintf("%s%x", calleePrefix, sha256.Sum256([]byte(address)))
}

// To returns a config for reaching the process that advertises the address, and no other.
// A tool that is given an address by a person does without it, since that may be spelt in any way.
func To(address string, config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{callee(address)}
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error { return cmp.Or(verify(state), secrets.MayBe(state, address)) }
	return config
}

// As returns a config for a server that refuses whoever means another address than the one that it advertises.
func As(address string, config *tls.Config) *tls.Config {
	own := callee(address)
	return refusing(config, func(meant string) bool { return meant != own })
}

// AsOneOf is As for a server whose callers are configured with its address, and so may know it by an alias.
// It refuses only those who mean another process of its group.
func AsOneOf(group []string, address string, config *tls.Config) *tls.Config {
	var others []string
	for _, other := range group {
		if other != address {
			others = append(others, callee(other))
		}
	}
	return refusing(config, func(meant string) bool { return slices.Contains(others, meant) })
}

var misdials = rate.Sometimes{Interval: 10 * time.Second}

func refusing(config *tls.Config, isAnother func(meant string) bool) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		for _, offered := range hello.SupportedProtos {
			if strings.HasPrefix(offered, calleePrefix) && isAnother(offered) {
				err := fmt.Errorf("%s dialled another process's address, and reached this one", hello.Conn.RemoteAddr())
				misdials.Do(func() { slog.Warn("refused a connection; if this lasts, check DNS and --advertise", "err", err) })
				return nil, err
			}
		}
		return nil, nil
	}
	return config
}
