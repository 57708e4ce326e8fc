package link

import (
	"crypto/tls"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

func TestOtherVersionsAreTurnedAway(t *testing.T) {
	config := newCluster(t)
	_, address := serve(t, config)
	for version, want := range map[spoken]codes.Code{
		oldestUnderstood - 1: codes.Unavailable,
		Version:              codes.Unimplemented, // it got through to the echo, which has no such call
		newestUnderstood + 1: codes.Unavailable,
	} {
		conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithPerRPCCredentials(version)))
		defer conn.Close()
		_, err := wire.NewNodeClient(conn).Admin(t.Context(), &wire.AdminRequest{})
		if status.Code(err) != want || want == codes.Unavailable && !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("a call in version %d: %v", version, err)
		}
		stream, err := tls.Dial("tcp", address, offering(config, versioned(Requests.name, int(version))))
		if (err == nil) != (version == Version) {
			t.Errorf("a stream in version %d: %v", version, err)
		}
		if err == nil {
			stream.Close()
		}
	}
}

// Builds that write the formats of release 0.2, and can't read this one's, speak versions 2 and 3.
func TestNoBuildWithTheOldFormatsIsUnderstood(t *testing.T) {
	if oldestUnderstood <= 3 {
		t.Errorf("version %d is understood", oldestUnderstood)
	}
}
