package link

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

// Version numbers the framing of streams and calls, and the way in which processes agree on a level. What the messages
// may hold goes by that level (package level), so a release that raises the version can't run beside the one before it.
const Version = 5

// versionHeader goes with every call.
const versionHeader = "heatsink-wire"

// versioned is what a stream offers in its handshake, which fails unless the server offers the same.
func versioned(protocol string, version int) string { return protocol + "/" + strconv.Itoa(version) }

// spoken puts a version in the header.
type spoken int

func (v spoken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{versionHeader: strconv.Itoa(int(v))}, nil
}

func (spoken) RequireTransportSecurity() bool { return true }

// A process of the wrong version tries again many times a second.
var complaints = rate.Sometimes{Interval: 10 * time.Second}

// checkVersion turns a call away before any of its messages is read. To the caller
// the server is then unavailable, which every caller knows how to live with.
func checkVersion(call *tap.Info) error {
	version := 0
	if values := call.Header.Get(versionHeader); len(values) == 1 {
		version, _ = strconv.Atoi(values[0])
	}
	if version == Version {
		return nil
	}
	err := status.Errorf(codes.Unavailable, "the caller speaks version %d of %s, and the callee understands only %d: upgrade the older one",
		version, wireFormat, Version)
	complaints.Do(func() { slog.Warn("refused a call", "call", call.FullMethodName, "err", err) })
	return err
}

// wireFormat is in every release's refusal of a call of another version.
const wireFormat = "Heatsink's wire format"

// mismatchLasts outlasts the pause between two tries to reach a process.
const mismatchLasts = 5 * time.Second

// A mismatch is a process of another version that this one has tried to reach.
type mismatch struct {
	address string
	at      time.Time
}

var lastMismatch atomic.Pointer[mismatch]

// noteMismatch takes the end of a call or a handshake. Both keep only the text of the other side's refusal.
func noteMismatch(address string, err error) {
	if err != nil && (strings.Contains(err.Error(), wireFormat) || strings.Contains(err.Error(), "tls: no application protocol")) {
		lastMismatch.Store(&mismatch{address, time.Now()})
	}
}

func notingMismatches(address string) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, conn, options...)
		noteMismatch(address, err)
		return err
	})
}

// OtherVersion returns an error if this process has just been turned away by one that speaks another Version.
func OtherVersion() error {
	if m := lastMismatch.Load(); m != nil && time.Since(m.at) < mismatchLasts {
		return fmt.Errorf("the process at %s runs a release that can't serve beside this one, which speaks version %d of %s", m.address, Version, wireFormat)
	}
	return nil
}

// Remedy says how to end a wait for a peer that doesn't answer. One of another version may
// well hold the latest changes, so vouching for the other disks would be the wrong thing to do.
func Remedy(secrets, address string) string {
	if OtherVersion() != nil {
		return "Start the newer release on every process"
	}
	return fmt.Sprintf("If no process was started on an old copy of its disk, this names what is at risk, and with --yes ends the wait: heatsink trust-disks --secrets %s %s", secrets, address)
}
