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
		Version - 1: codes.Unavailable,
		Version:     codes.Unimplemented, // it got through to the echo, which has no such call
		Version + 1: codes.Unavailable,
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

// Builds without levels speak versions up to 4. They would skip commands that they don't know.
func TestNoBuildWithTheOldFormatsIsUnderstood(t *testing.T) {
	if Version <= 4 {
		t.Errorf("version %d is understood", Version)
	}
}

func TestAProcessOfAnotherVersionIsNoReasonToTrustDisks(t *testing.T) {
	config := newCluster(t)
	_, ours := serve(t, config)
	listener := must(tls.Listen("tcp", "127.0.0.1:0", offering(config, versioned(Peer.name, Version-1))))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_ = conn.(*tls.Conn).Handshake()
			conn.Close()
		}
	}()
	theirs := listener.Addr().String()
	defer lastMismatch.Store(nil)
	for address, meet := range map[string]func(){
		theirs: func() { _, _ = Peer.Open(t.Context(), theirs, config) },
		ours: func() {
			conn := must(grpc.NewClient(ours, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithPerRPCCredentials(spoken(Version+1)), notingMismatches(ours)))
			defer conn.Close()
			_, _ = wire.NewNodeClient(conn).Admin(t.Context(), &wire.AdminRequest{})
		},
	} {
		lastMismatch.Store(nil)
		if remedy := Remedy("secrets", "here"); !strings.Contains(remedy, "trust-disks") {
			t.Errorf("before any such meeting, the remedy is: %s", remedy)
		}
		meet()
		if err, remedy := OtherVersion(), Remedy("secrets", "here"); err == nil || !strings.Contains(err.Error(), address) || strings.Contains(remedy, "trust-disks") {
			t.Errorf("%s: %v. %s", address, err, remedy)
		}
	}
}
