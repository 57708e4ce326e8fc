package link

import (
	"context"
	"log/slog"
	"strconv"
	"time"

	"golang.org/x/time/rate"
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
	err := status.Errorf(codes.Unavailable, "the caller speaks version %d of Heatsink's wire format, and the callee understands only %d: upgrade the older one",
		version, Version)
	complaints.Do(func() { slog.Warn("refused a call", "call", call.FullMethodName, "err", err) })
	return err
}
